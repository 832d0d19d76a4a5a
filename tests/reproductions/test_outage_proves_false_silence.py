"""PRF4, ST14: a `silent` incident is a period of more than 30 minutes without a report. Takes 34 minutes.

Steps: three collars confirm a fence. PostgreSQL is paused for 31 minutes (CONTROL=1: not paused). No node
fails. Each collar reports once a minute, and each webhook gets 204. PostgreSQL resumes, and the proofs
are read.
Expected: no `silent` incident and no `collar_silent` or `gateway_silent` event, or webhooks that got 503.
Bug: the signed proof of each collar has a `silent` incident that covers all the accepted reports.
"""

import time
from collections import defaultdict

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.processes import pause_database
from tests.reproductions.support.proofs import list_incidents
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.times import format_time, parse_time
from tests.reproductions.support.violations import assert_no_violations, mark_long_running

OUTAGE_DURATION_S = 31 * 60


def find_violations(cluster):
    started_at, ranch = time.time(), Ranch(cluster, (2, 2, 1))
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    ranch.exchange_frames(3)
    accepted_times = defaultdict(list)
    with pause_database(cluster):
        deadline = time.time() + OUTAGE_DURATION_S
        while time.time() < deadline:
            time.sleep(60)
            for animal in ranch.animals:
                if ranch.post_webhook(animal.build_uplink()) == 204:
                    accepted_times[animal.dev_eui].append(time.time())
    for _ in range(7):
        time.sleep(10)
        ranch.exchange_frames(1)
    event_types = ranch.list_event_types()
    print("event_types:", event_types, "accepted_counts:", [len(times) for times in accepted_times.values()])
    for animal in ranch.animals:
        for incident in list_incidents(ranch, animal, started_at):
            start, end = (
                parse_time(incident["started_at"]),
                parse_time(incident["ended_at"] or format_time(time.time())),
            )
            report_count = sum(start + 5 < each < end - 5 for each in accepted_times[animal.dev_eui])
            if incident["kind"] == "silent" and report_count:
                yield (
                    f"{animal.dev_eui}: silent for {end - start:.0f} s, "
                    f"although {report_count} reports in that period got 204"
                )
    if accepted_times and (false_types := {"collar_silent", "gateway_silent"}.intersection(event_types)):
        yield f"events {sorted(false_types)} were raised, although the reports got 204"


@mark_long_running
def test_outage_proves_false_silence():
    with start_cluster() as cluster:
        assert_no_violations(find_violations(cluster))
