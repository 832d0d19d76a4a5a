"""NOT3: each recipient gets every event at least once.

Steps: add an ntfy destination whose server answers 308 or 307, which keep the method and the body, as
Caddy and Traefik do for http to https. Report an escape.
Expected: the alert arrives at the redirect's target, as with 0.3.0.
Bug: every attempt fails, and no alert arrives.
Control: the destination names the target itself.
"""

from tests.reproductions.support.ranch_actions import create_fenced_ranch, report_escapes
from tests.reproductions.support.receivers import Receiver, add_destination, get_destination
from tests.reproductions.support.times import wait_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    for status in (308, 307):
        target = Receiver()
        redirector = Receiver(
            lambda handler: (status, {"Location": f"http://{target.address}{handler.path}"})
        )
        ranch = create_fenced_ranch(cluster)
        assert (
            add_destination(
                ranch, f"ntfy://{(target if IS_CONTROL else redirector).address}/alerts?mode=private"
            )
            == 200
        )
        report_escapes(ranch, ranch.animals)
        if not wait_until(lambda: any(ranch.ranch_id in body for body in target.list_bodies()), 8):
            yield (
                f"{status=}: no alert after {len(redirector.requests)} attempts; "
                f"{get_destination(ranch)['recipients']}"
            )


def test_preserving_redirect_stops_alerts(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
