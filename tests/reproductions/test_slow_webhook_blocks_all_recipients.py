"""NOT4: one failing recipient blocks no other, and NOT3: each recipient gets every event.

Steps: on one node, SLOW_RANCH_COUNT ranches (default 6; 1 takes 11 minutes) have a signed webhook behind
a proxy that delays its response: it writes one byte of the response head every 5 s. Each has one event.
Then an animal of another ranch, whose webhook answers 200 at once, escapes.
Expected: each slow attempt fails after 15 s, and the healthy webhook gets the escape within 60 s.
Bug: no attempt ends or counts as a failure, each expired lease starts another, and at 32 the node sends
nothing to anyone.
Control: the proxy sends no byte at all, so the read timeout applies.
"""

import time

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.ranch_actions import create_fenced_ranch, report_escapes
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.receivers import Receiver, add_destination, get_destination
from tests.reproductions.support.responses import select_fields
from tests.reproductions.support.times import wait_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

SLOW_RANCH_COUNT = 6
SLOT_COUNT, LEASE_S = 32, 21


def delay_response(handler):
    for byte in b"HTTP/1.1 200 OK\r\nX-Padding: " + b"x" * 1000 + b"\r\nContent-Length: 0\r\n\r\n":
        time.sleep(5)
        if not IS_CONTROL:
            handler.wfile.write(bytes([byte]))


def find_violations(cluster):
    slow_receiver, healthy_receiver = Receiver(delay_response), Receiver()
    ranch = create_fenced_ranch(cluster)
    assert add_destination(ranch, f"http://{healthy_receiver.address}/alerts") == 200
    slow_ranches = [Ranch(cluster) for _ in range(SLOW_RANCH_COUNT)]
    for slow_ranch in slow_ranches:
        assert (
            add_destination(slow_ranch, f"http://{slow_receiver.address}/alerts", ["ranch_released"]) == 200
        )
        slow_ranch.call_api("POST", "/release")
    wait_until(
        lambda: len(slow_receiver.requests) >= SLOT_COUNT, (SLOT_COUNT / SLOW_RANCH_COUNT + 1) * LEASE_S
    )
    assert slow_receiver.requests, "the slow receiver got no request"
    report_escapes(ranch, ranch.animals)
    if not wait_until(healthy_receiver.list_bodies, 60):
        yield (
            f"the healthy webhook got no request in 60 s; slow_request_count={len(slow_receiver.requests)}; "
            "slow destination: "
            f"{select_fields(get_destination(slow_ranches[0]), 'failure_count is_failing')}; "
            "healthy destination: "
            f"{select_fields(get_destination(ranch), 'failure_count is_failing last_delivered_at')}"
        )


def test_slow_webhook_blocks_all_recipients():
    with start_cluster() as cluster:
        assert_no_violations(find_violations(cluster))
