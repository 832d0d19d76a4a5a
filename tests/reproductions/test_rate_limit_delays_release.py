"""PLAN14: under a rate limit of the downlink API, an emergency release must not wait for ordinary fences.

Steps: two ranches share an application of The Things Stack, which admits 30 pushes a minute,
with a burst of 10, and answers the others with 429. One ranch moves 60 collars. The other then releases its
5. Each collar reports every 15 s.
Expected: the limit admits 7 pushes in each round, so the 5 collars have the release after two reports.
CONTROL=1 has the same limit and release, and no ordinary move.
"""

import random
import threading
import time

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.times import sleep_until
from tests.reproductions.support.tts_mock import MockHandler
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

PUSH_INTERVAL_S, BURST_SIZE, REPORT_INTERVAL_S, MAX_REPORT_COUNT = 2.0, 10, 15, 2


class RateLimiter:
    """The generic cell rate algorithm."""

    def __init__(self):
        self.lock, self.next_arrival_at, self.admitted_count = threading.Lock(), 0.0, 0

    def admit_request(self):
        with self.lock:
            arrival_at = max(self.next_arrival_at, time.time())
            if arrival_at - time.time() > PUSH_INTERVAL_S * (BURST_SIZE - 1):
                return False
            self.next_arrival_at, self.admitted_count = arrival_at + PUSH_INTERVAL_S, self.admitted_count + 1
            return True


class LimitedHandler(MockHandler):
    def do_POST(self):
        if not (self.path.endswith("/push") and self.server.limiter) or self.server.limiter.admit_request():
            return super().do_POST()
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response(429)
        self.send_header("X-Rate-Limit-Retry", "1")
        self.send_header("Content-Length", "0")
        self.end_headers()
        return None


def send_round(reporters):
    started_at = time.time()
    for index, (ranch, animal) in enumerate(reporters, 1):
        ranch.send_uplink(animal)
        sleep_until(started_at + REPORT_INTERVAL_S * index / len(reporters))


def find_violations(cluster):
    cluster.mock.RequestHandlerClass, cluster.mock.limiter = LimitedHandler, None
    moving_ranch, released_ranch = Ranch(cluster, (2,) * 60), Ranch(cluster, (2,) * 5)
    released_ranch.save_edit(build_paddock(0))
    released_ranch.wait_until_ready()
    moving_ranch.exchange_frames(1)
    reporters = [(ranch, animal) for ranch in (moving_ranch, released_ranch) for animal in ranch.animals]
    random.Random(1).shuffle(reporters)
    limiter = cluster.mock.limiter = RateLimiter()
    if not IS_CONTROL:
        moving_ranch.save_edit(build_paddock(0))
    send_round(reporters)
    released_ranch.call_api("POST", "/release", {})
    time.sleep(1)
    earlier_count, released_counts = limiter.admitted_count, []
    while len(released_counts) < 10 and released_counts[-1:] != [5]:
        send_round(reporters)
        released_counts.append(sum(animal.is_enforcing(None) for animal in released_ranch.animals))
    if len(released_counts) > MAX_REPORT_COUNT:
        yield (
            f"released collars after each report: {released_counts} of 5; "
            f"the server admitted {limiter.admitted_count - earlier_count} pushes meanwhile"
        )


def test_rate_limit_delays_release():
    with start_cluster() as cluster:
        assert_no_violations(find_violations(cluster))
