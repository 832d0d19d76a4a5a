"""NOT3: each recipient gets every event at least once.

Steps: a ranch has an ntfy destination. The proxy in front of ntfy starts to answer 301, as one does that
redirects HTTP to HTTPS or to a new host name. As the real ntfy does, the target answers `GET /` with 200.
An animal escapes.
Expected: the target gets the message, or the destination shows a failure (and keeps the event).
Bug: the node repeats the POST as a GET without a body, records a delivery, and `cuesta notifications
test` exits 0.
Control: the proxy answers 308, which keeps the method and the body.
"""

from tests.reproductions.support.commands import run_command
from tests.reproductions.support.ranch_actions import create_fenced_ranch, report_escapes
from tests.reproductions.support.receivers import Receiver, add_destination, get_destination
from tests.reproductions.support.responses import select_fields
from tests.reproductions.support.times import wait_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    target = Receiver()
    proxy = Receiver(
        lambda handler: (308 if IS_CONTROL else 301, {"Location": f"http://{target.address}{handler.path}"})
    )
    ranch = create_fenced_ranch(cluster)
    assert add_destination(ranch, f"ntfy://{proxy.address}/alerts") == 200
    report_escapes(ranch, ranch.animals)
    assert wait_until(
        lambda: any(select_fields(get_destination(ranch), "last_delivered_at failure_count").values()), 40
    )
    destination = get_destination(ranch)
    if not (destination["failure_count"] or any("Animal escaped" in body for body in target.list_bodies())):
        result = run_command(ranch, "notifications", "test", "office")
        yield (
            f"ntfy got only {target.requests}; "
            f"{select_fields(destination, 'last_delivered_at failure_count')}; "
            f"notifications test: exit status {result.returncode}, {result.stdout.strip()!r}"
        )


def test_push_redirect_counts_as_delivery(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
