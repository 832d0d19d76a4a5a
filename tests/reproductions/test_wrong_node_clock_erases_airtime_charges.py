"""P7, ST5: the duty cycle holds whichever nodes fail, and a node with a wrong clock decides nothing.

Steps: behind ChirpStack, a rollout at SF12 spends a gateway's allowance. The node's clock, but not the
database's, is two hours ahead for 7 s, during which Prometheus reads `/metrics` once. The clock is
corrected, and the collars report again.
Expected: the gateway stays within 36 s.
Bug: the read has expired every charge, so the node spends a second allowance.
CONTROL=1: nothing reads `/metrics` during the step.
"""

import time

from tests.reproductions.support.chirpstack_mock import ChirpStackMock
from tests.reproductions.support.chirpstack_site import Site
from tests.reproductions.support.clocks import set_clock_offset, start_cluster_with_clock
from tests.reproductions.support.responses import send_request
from tests.reproductions.support.shapes import build_polygon
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    site = Site(cluster, 8)
    site.send_round(spacing_s=0.5, min_duration_s=18)
    site.run_rollout(build_polygon(), max_round_count=2)
    node_url = cluster.descriptor["nodes"][0]["url"]
    set_clock_offset(cluster, 7200)
    time.sleep(7)
    assert send_request(node_url, "", "GET", "/readyz")[0] == 503, "the node did not detect its clock skew"
    if not IS_CONTROL:
        assert send_request(node_url, "", "GET", "/metrics")[0] == 200
    set_clock_offset(cluster, 0)
    time.sleep(7)
    site.send_round()
    time.sleep(3)
    return site.find_violations()


def test_wrong_node_clock_erases_airtime_charges():
    with start_cluster_with_clock(
        mock_class=ChirpStackMock, variables={"FAKETIME_SKIP_CMDS": "postgres"}
    ) as cluster:
        assert_no_violations(find_violations(cluster))
