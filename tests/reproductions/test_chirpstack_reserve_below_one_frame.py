"""NET5, CL3: the reserve cannot pay for one fragment at SF10 or above, so a database outage stops delivery
at once.

Steps: 5 known collars at SF12 on an idle gateway behind ChirpStack. The farmer saves a fence, and the
owner has 5 s to load it and to lease airtime. The database is then paused for about 15 s, the length of a
failover, while each collar reports.
Expected (docs/reference/airtime.md#the-duty-cycle): "Each node can spend a quarter of it without the
database, so delivery continues through a failover". The test requires only one fragment.
Bug: none. A node's share is 0.4 s and its first lease 0.72 s, and the fragment takes 2.8 s. Each collar
waits five minutes.
CONTROL=1: the collars use SF7.
"""

import os
import signal
import time
from pathlib import Path

from tests.reproductions.support.chirpstack_mock import ChirpStackMock
from tests.reproductions.support.chirpstack_site import Site
from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.shapes import build_polygon
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def list_process_tree(pid):
    child_pids = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    return [pid] + [each for child_pid in child_pids for each in list_process_tree(int(child_pid))]


def find_violations(cluster, is_control=IS_CONTROL):
    site = Site(cluster, 5, spreading_factor=7 if is_control else 12)
    site.send_round(spacing_s=0.5, min_duration_s=18)
    site.ranch.save_edit(build_polygon())
    time.sleep(5)
    pids = list_process_tree(cluster.read_descriptor()["pids"]["database-0"])
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        site.send_round(min_duration_s=17)
        outage_count = len(site.list_frames("fragment"))
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    time.sleep(10)
    site.send_round(min_duration_s=18)
    assert len(site.list_frames("fragment")) > outage_count, "no fragment was sent after the outage"
    summary = (
        f"{outage_count} of 5 uplinks got a fragment during the outage; "
        f"failed_webhook_count={site.failed_webhook_count}"
    )
    print(summary)
    return [] if outage_count else [summary]


def test_chirpstack_reserve_below_one_frame():
    with start_cluster(mock_class=ChirpStackMock) as cluster:
        assert_no_violations(find_violations(cluster))
