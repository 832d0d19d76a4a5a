"""P7, NET6: the answers to missed uplinks are not charged once a collar's frame counter exceeds 65,535.

ChirpStack's frame log has only the low 16 bits of `f_cnt`, and the webhook has all 32. A collar that
reports every five minutes passes 65,535 after 228 days in one session.
Steps: 6 collars at SF12 with frame counters near 70,000. While no node gets their webhooks, ChirpStack
answers two uplinks of each with a MAC command. The owner then hears each collar, and reads its counter
and frame log. The farmer saves a fence.
Expected (docs/reference/airtime.md#other-downlinks): the node charges the answers in the log, and the
gateway stays within 36 s.
Bug: none is charged, and the fragments take the whole allowance again.
CONTROL=1: the frame counters are near 60,000.
"""

from tests.reproductions.support.chirpstack_mock import ChirpStackMock
from tests.reproductions.support.chirpstack_site import Site
from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.shapes import build_polygon
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster, is_control=IS_CONTROL):
    site = Site(cluster, 6, frame_counter=60_000 if is_control else 70_000)
    for _ in range(2):
        for device in site.devices:
            device.pending_mac_bytes = 5
        site.send_round(spacing_s=1.6, min_duration_s=14, is_webhook_lost=True)
    site.send_round(spacing_s=0.5, min_duration_s=20)
    site.run_rollout(build_polygon())
    return site.find_violations()


def test_chirpstack_frame_counter_16_bits():
    with start_cluster(mock_class=ChirpStackMock) as cluster:
        assert_no_violations(find_violations(cluster))
