"""ST9, PRF4: each escape has one event.

Steps: an animal escapes. The farmer cancels tomorrow's move, which assigns the same fence again. The
escaped collar sends one report without a GPS fix under the new version, and then reports the escape
again. The animal never returns.
Expected: one `animal_outside`, and one escape in the proof.
Bug: two of each.
CONTROL=1: every report has a fix.
"""

import time

from tests.reproductions.support.proofs import get_statement
from tests.reproductions.support.ranch_actions import list_events, send_uplink_without_fix
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import select_fields
from tests.reproductions.support.shapes import build_paddock, get_center
from tests.reproductions.support.times import format_time
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch, started_at = Ranch(cluster), time.time()
    [animal] = ranch.animals
    ranch.save_edit(build_paddock(0))
    pending = ranch.save_edit(build_paddock(1), time.time() + 86400)
    assert ranch.exchange_until(lambda: ranch.get_collar(animal)["stored_version"] == pending["version"])
    assert animal.walk_to(get_center(0)) == "contained" and animal.walk_to((-200, 150)) == "escaped"
    ranch.exchange_frames(2)
    ranch.call_api("POST", f"/edits/{pending['id']}/cancel")
    assert ranch.exchange_until(lambda: animal.collar.flash.active.version > pending["version"])
    if not IS_CONTROL:
        send_uplink_without_fix(ranch, animal)
    ranch.exchange_frames(4)
    assert animal.take_fix() == "escaped"
    incidents = get_statement(ranch, f"dev_eui={animal.dev_eui}&start={format_time(started_at)}")["incidents"]
    if (event_count := len(list_events(ranch, "animal_outside"))) != 1:
        yield (
            f"event_count={event_count} "
            f"incidents={[select_fields(each, 'kind version is_uncertain') for each in incidents]}"
        )


def test_reissued_fence_repeats_escape(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
