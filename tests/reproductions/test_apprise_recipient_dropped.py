"""A URL that names two mailboxes must be refused, or must have two recipients. The control has two plain
addresses.
"""

from tests.reproductions.support.ranch_actions import report_escape
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.receivers import MailServer, get_destination
from tests.reproductions.support.responses import select_fields
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

QUERIES = (
    ["to=ana@farm.test,luis@farm.test"]
    if IS_CONTROL
    else [
        "to=ana@farm.test&to=luis@farm.test",
        "to=ana@farm.test,luis@cañada.test",
        "to=ana@farm.test,luis.farm.test",
    ]
)


def find_violations(cluster):
    for query in QUERIES:
        ranch, server = Ranch(cluster), MailServer()
        status, response = server.add_destination(ranch, query)
        if status == 422 and not IS_CONTROL:
            continue
        assert status == 200, f"{status=}: {response}"
        report_escape(ranch)
        assert ranch.exchange_until(lambda: server.delivered_addresses), "the SMTP server got no message"
        ranch.exchange_until(lambda: len(server.delivered_addresses) == 2, 4)
        destination = get_destination(ranch)
        if len(destination["recipients"]) < 2:
            yield (
                f"{query}: delivered to {server.delivered_addresses}; "
                f"got recipient_count={len(destination['recipients'])}, "
                f"{select_fields(destination, 'failure_count is_failing')}"
            )


def test_apprise_recipient_dropped(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
