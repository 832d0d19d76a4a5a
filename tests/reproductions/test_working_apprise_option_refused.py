"""NOT1, NOT3: a URL whose recipients and options all work is accepted, and is not shown as failing.

Steps: add an email destination with `name=Cuesta`, one with a quoted name that has a comma, and an ntfy
one with `tags=cow`.
Expected: 200, and a test message arrives, as with 0.3.0.
Bug: 422 "a part of this URL is unusable".
Control: the same URLs with `from=`, `xtags=` and a name without a comma.
"""

from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.receivers import MailServer, Receiver, add_destination
from tests.reproductions.support.times import wait_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

QUERIES = (
    ["to=ana@farm.test", "to=Ana%20Ruiz%20<ana@farm.test>"]
    if IS_CONTROL
    else ["to=ana@farm.test&name=Cuesta", "to=%22Ruiz,%20Ana%22%20<ana@farm.test>"]
)


def find_violations(cluster):
    for query in QUERIES:
        ranch, server = Ranch(cluster), MailServer()
        status, response = server.add_destination(ranch, query)
        if status != 200:
            yield f"{query}: {status=}: {response['detail']}"
            continue
        ranch.call_api("POST", "/destinations/office/test")
        assert wait_until(lambda: server.delivered_addresses == ["ana@farm.test"], 10), (
            server.delivered_addresses
        )
    ranch, receiver = Ranch(cluster), Receiver()
    status = add_destination(
        ranch, f"ntfy://{receiver.address}/alerts?mode=private&{'xtags' if IS_CONTROL else 'tags'}=cow"
    )
    if status != 200:
        yield f"ntfy with tags=: {status=}"
        return
    ranch.call_api("POST", "/destinations/office/test")
    assert wait_until(receiver.list_bodies, 10), "the test message did not arrive"


def test_working_apprise_option_refused(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
