"""ST1, ST8, NET1, P8, PRF1: a receipt or an escape counts however late it arrives, and 204 means that it is
durable.

Steps: a collar confirms a fence and then reports an escape. The network server delays both webhooks. The
farmer replaces the collar, and the webhooks then arrive.
Expected: the animal's proof has the receipt and the escape, and `animal_outside` is raised.
Bug: both webhooks get 204 and are discarded. The signed proof says that the collar never confirmed, and
has no escape.
CONTROL=1: the delayed webhooks arrive just before the replacement.
"""

import time

from tests.reproductions.support.proofs import get_statement, list_assignments
from tests.reproductions.support.ranch_actions import list_events, register_animal
from tests.reproductions.support.ranches import Animal, Ranch
from tests.reproductions.support.shapes import build_paddock, get_center
from tests.reproductions.support.times import format_time
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster)
    animal = register_animal(ranch, "cows", "17")
    started_at = time.time()
    ranch.save_edit(build_paddock(0))
    assert ranch.exchange_until(lambda: animal.is_enforcing(build_paddock(0)))
    assert animal.walk_to(get_center(0)) == "contained"
    uplinks = [animal.build_uplink()]
    assert animal.walk_to((-200, 150)) == "escaped"
    uplinks.append(animal.build_uplink())
    time.sleep(1)
    statuses = [ranch.post_webhook(uplink) for uplink in uplinks] if IS_CONTROL else []
    spare = Animal()
    ranch.call_api("POST", "/collars/17/replace", {"dev_eui": spare.dev_eui, "key": spare.key.hex()})
    time.sleep(2)
    assert (statuses or [ranch.post_webhook(uplink) for uplink in uplinks]) == [204, 204]
    time.sleep(2)
    statement = get_statement(ranch, f"animal_id=17&start={format_time(started_at)}")
    if not any(each["receipts"] for each in list_assignments(statement)):
        yield "the receipt got 204, and is not in the animal's proof"
    kinds = [each["kind"] for each in statement["incidents"]]
    if "escaped" not in kinds or not list_events(ranch, "animal_outside"):
        yield f"the escape got 204; incidents={kinds} events={ranch.list_event_types()}"


def test_late_reports_of_replaced_collar_dropped(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
