"""PRF4: a proof has each period in which a collar reported no fence, no valid fix, or a fence that was not
entered.

Steps: a collar confirms a fence. PostgreSQL is paused for about 25 s (CONTROL=1: not paused); no node
fails. In that time the collar reports three times that it has no valid fix, and then that its animal is
contained. Every webhook gets 204.
Expected: the proof has an `unfenced` incident for these reports, or their webhooks got 503.
Bug: the signed proof has no incident, and so states that the animal was contained all the time.
"""

import time

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.processes import pause_database
from tests.reproductions.support.proofs import list_incidents
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import assert_no_violations


def build_uplink_without_fix(animal):
    build_report = animal.collar.build_report
    animal.collar.build_report = lambda position, *arguments: build_report(None, *arguments)
    try:
        return animal.build_uplink()
    finally:
        del animal.collar.build_report


def find_violations(cluster):
    ranch = Ranch(cluster, (2,))
    [animal] = ranch.animals
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    ranch.exchange_frames(4)
    started_at, statuses = time.time(), []
    with pause_database(cluster):
        time.sleep(8)
        for build_uplink in [lambda: build_uplink_without_fix(animal)] * 3 + [animal.build_uplink] * 2:
            statuses.append(ranch.post_webhook(build_uplink()))
            time.sleep(3)
    ranch.get_herd()
    ranch.exchange_frames(8)
    incidents = list_incidents(ranch, animal, started_at)
    print(f"{statuses=} {incidents=}")
    if 204 in statuses[:3] and not any(
        incident["kind"] in ("unfenced", "unrecorded") for incident in incidents
    ):
        yield (
            f"three reports without a valid fix got {statuses[:3]}, but the proof's incidents are {incidents}"
        )


def test_outage_drops_unfenced_period():
    with start_cluster() as cluster:
        assert_no_violations(find_violations(cluster))
