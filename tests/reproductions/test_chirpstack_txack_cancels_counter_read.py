"""P7, NET6: a fragment's `txack` cancels the counter read that would reveal the answers to lost uplinks.

Steps: 6 known collars at SF12 on one gateway. The webhooks of two uplinks of each are lost (refused with
503, or dropped), and ChirpStack answers those uplinks with a MAC command. The farmer saves a fence of two
fragments, so every later uplink gets a fragment and a `txack`.
Expected: the node sees the gap in the frame counter, reads the downlink counter, and the gateway stays
within 36 s.
Bug: no counter is read until the fragments have taken the whole allowance.
CONTROL=1: each collar sends one idle uplink before the edit, which causes the read.
"""

from tests.reproductions.support.chirpstack_mock import ChirpStackMock
from tests.reproductions.support.chirpstack_site import Site
from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.shapes import build_polygon
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster, is_control=IS_CONTROL):
    site = Site(cluster, 6)
    site.send_round(spacing_s=0.5)
    for _ in range(2):
        for device in site.devices:
            device.pending_mac_bytes = 5
        site.send_round(spacing_s=1.6, min_duration_s=12, is_webhook_lost=True)
    if is_control:
        site.send_round(spacing_s=0.5, min_duration_s=18)
    site.run_rollout(build_polygon())
    return site.find_violations()


def test_chirpstack_txack_cancels_counter_read():
    with start_cluster(mock_class=ChirpStackMock) as cluster:
        assert_no_violations(find_violations(cluster))
