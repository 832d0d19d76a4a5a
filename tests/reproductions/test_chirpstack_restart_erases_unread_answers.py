"""P7, NET6: a node's stop or crash erases the answers whose counter read is still due.

Steps: three nodes, and 6 known collars at SF12 on one gateway. Four collars report 1.5 s apart, and
ChirpStack answers each with 11 bytes of MAC commands. The ranch's owner gets SIGTERM
before the counter reads are due, 7 s after each uplink. The next owner hears all collars, and
the farmer saves a fence.
Expected: "Until the read succeeds, it assumes that the uplink was answered", whichever nodes fail, so at
most 36 s.
Bug: the assumption was only in the owner's memory. The next owner sees no gap in the frame counters, and
never charges them.
CONTROL=1: the signal comes 15 s later, after the reads.
"""

import os
import signal
import time

from tests.reproductions.support.chirpstack_mock import ChirpStackMock
from tests.reproductions.support.chirpstack_site import Site
from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.responses import send_request
from tests.reproductions.support.shapes import build_polygon
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster, is_control=IS_CONTROL):
    site = Site(cluster, 6)
    site.send_round(spacing_s=0.5, min_duration_s=18)
    nodes = cluster.read_descriptor()["nodes"]
    owner_pid = find_owner_pid(nodes)
    for device in site.devices[:4]:
        device.pending_mac_bytes = 11
    site.send_round(site.devices[:4], spacing_s=1.5, min_duration_s=21 if is_control else 0)
    os.kill(owner_pid, signal.SIGTERM)
    time.sleep(15)
    site.send_round(spacing_s=0.5, min_duration_s=18)
    site.run_rollout(build_polygon())
    return site.find_violations()


def find_owner_pid(nodes):
    """Only the owner of the one ranch has handled uplinks."""
    for node in nodes:
        metrics = send_request(node["url"], "", "GET", "/metrics")[1]
        if any(
            line.startswith("cuesta_webhooks_total")
            and 'outcome="handled"' in line
            and float(line.split()[-1])
            for line in metrics.splitlines()
        ):
            return node["pid"]
    raise AssertionError("no node's metrics show a handled webhook")


def test_chirpstack_restart_erases_unread_answers():
    with start_cluster(mock_class=ChirpStackMock, node_count=3) as cluster:
        assert_no_violations(find_violations(cluster))
