"""P7, NET6: the join accepts of a collar from which the owner has no uplink are never charged.

Steps: 6 collars at SF12 on one gateway, and a seventh, newly fitted, that does not hear its join accepts
and so joins eight times. Each accept has a `join` event and an entry in the frame log. The farmer saves a
fence.
Expected (docs/reference/airtime.md#other-downlinks): the accepts are charged, and the gateway stays
within 36 s.
Bug: none is charged.
CONTROL=1: the seventh collar has sent one uplink before it starts to join.
"""

import time

from tests.reproductions.support.chirpstack_mock import ChirpStackMock
from tests.reproductions.support.chirpstack_site import Site
from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.shapes import build_polygon
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster, is_control=IS_CONTROL):
    site = Site(cluster, 7)
    joining_device = site.devices.pop()
    site.send_round(site.devices + [joining_device] * is_control, spacing_s=0.5)
    for _ in range(8):
        site.send_join_request(joining_device)
        time.sleep(7)
    time.sleep(8)
    site.run_rollout(build_polygon())
    return site.find_violations()


def test_chirpstack_join_accepts_uncharged():
    with start_cluster(mock_class=ChirpStackMock) as cluster:
        assert_no_violations(find_violations(cluster))
