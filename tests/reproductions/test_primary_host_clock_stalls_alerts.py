"""NOT3, ST5: each recipient gets every event, and service resumes 3 s after the clocks agree.

Steps: an event awaits its notification while the clock of the database's machine is a day ahead for 5 s.
The clock is corrected. An animal then escapes.
Expected: the alert arrives within the 20 s lease and the 10 s message interval.
Bug: no alert for as long as the clock was ahead, and the destination shows no failure.
CONTROL=1: the clock stays right.
"""

import time

from tests.reproductions.support.clocks import set_clock_offset, start_cluster_with_clock
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock, get_center
from tests.reproductions.support.times import wait_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster, (2, 2, 2))
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    ranch.call_api("PUT", "/destinations/receiver", {"url": f"{cluster.mock.url}/notifications"})

    def report_escape(animal):
        assert (animal.walk_to(get_center(0)), animal.walk_to((-300, 0))) == ("contained", "escaped")
        assert wait_until(lambda: ranch.post_webhook(animal.build_uplink()) == 204, 30)

    def is_notified(animal):
        return any(
            event.get("dev_eui") == animal.dev_eui for event in cluster.mock.notifications[ranch.ranch_id]
        )

    first, second, third = ranch.animals
    report_escape(first)
    assert wait_until(lambda: is_notified(first), 40)
    report_escape(second)
    set_clock_offset(cluster, 0 if IS_CONTROL else 86400)
    time.sleep(5)
    set_clock_offset(cluster, 0)
    time.sleep(7)
    report_escape(third)
    if not wait_until(lambda: is_notified(third), 45):
        yield (
            f"no alert 45 s after the escape; destinations={ranch.call_api('GET', '/destinations')['items']}"
        )


def test_primary_host_clock_stalls_alerts():
    with start_cluster_with_clock() as cluster:
        assert_no_violations(find_violations(cluster))
