"""PRF4, ST14: after a machine's clock was ahead and is corrected, later proofs must be true again.

Steps: the machine's clock is OFFSET_S ahead while a contained collar reports twice. The clock is corrected.
The animal then escapes for 10 s and returns, with a right clock.
Expected: the proof from the correction on has that escape with its times, and no silence.
CONTROL=1: the clock stays right.
"""

import os
import time

from tests.reproductions.support.clocks import set_clock_offset, start_cluster_with_clock
from tests.reproductions.support.proofs import list_incidents
from tests.reproductions.support.ranch_actions import create_fenced_ranch, list_events
from tests.reproductions.support.shapes import get_center
from tests.reproductions.support.times import parse_time, wait_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

OFFSET_S = 0 if IS_CONTROL else int(os.environ.get("OFFSET_S", 7200))


def send_reports(ranch, report_count):
    for _ in range(report_count):
        uplink = ranch.animals[0].build_uplink()
        url = ranch.cluster.descriptor["webhook_url"]
        assert wait_until(lambda: ranch.post_webhook(uplink, url) == 204, 30)
        ranch.transmit_item(ranch.animals[0])
        time.sleep(2)


def find_violations(cluster):
    ranch = create_fenced_ranch(cluster)
    [animal] = ranch.animals
    send_reports(ranch, 2)
    set_clock_offset(cluster, OFFSET_S)
    time.sleep(7)
    send_reports(ranch, 2)
    set_clock_offset(cluster, 0)
    time.sleep(10)
    send_reports(ranch, 3)
    escaped_at = time.time()
    assert animal.walk_to((-300, 150)) == "escaped"
    send_reports(ranch, 5)
    assert animal.walk_to(get_center(0)) == "contained"
    send_reports(ranch, 5)
    incidents = list_incidents(ranch, animal, escaped_at - 2)
    summary = [(each["kind"], each["started_at"], each["ended_at"]) for each in incidents]
    if "escaped" not in [each["kind"] for each in incidents]:
        yield f"the proof omits the escape: incidents={summary}"
    if "silent" in [each["kind"] for each in incidents]:
        yield f"the proof states a silence during 10 accepted reports: incidents={summary}"
    errors_s = [
        round(parse_time(each["occurred_at"]) - escaped_at) for each in list_events(ranch, "animal_outside")
    ]
    if len(errors_s) != 1 or abs(errors_s[0]) > 5:
        yield f"occurred_at of animal_outside minus the time of the escape: {errors_s} s"


def test_clock_ahead_falsifies_later_proofs():
    with start_cluster_with_clock() as cluster:
        assert_no_violations(find_violations(cluster))
