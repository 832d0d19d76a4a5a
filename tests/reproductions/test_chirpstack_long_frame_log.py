"""P7, NET6: with a long frame log, the node reads only its oldest 200 entries, and charges none of the
missed answers.

docs/operator/chirpstack.md says to leave `per_device_frame_log_max_history` "at 10 or more". The stream
starts at the oldest entry.
Steps: the setting is 500, and 6 collars at SF12 have 300 logged uplinks each, which is one day. While no
node gets their webhooks, ChirpStack answers two more uplinks of each with a MAC command. The owner then
hears each collar, and reads its counter and frame log. The farmer saves a fence.
Expected: the node charges those answers, or estimates them, and the gateway stays within 36 s.
Bug: it takes the truncated log for a complete one, and charges nothing.
CONTROL=1: the setting has its default.
"""

from tests.reproductions.support.chirpstack_mock import (
    ChirpStackMock,
    append_log_entry,
    build_mac_payload,
    build_tx_info,
)
from tests.reproductions.support.chirpstack_site import Site
from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.shapes import build_polygon
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster, is_control=IS_CONTROL):
    if not is_control:
        cluster.mock.log_length = 500
    site = Site(cluster, 6, frame_counter=1000)
    for device in site.devices:
        for counter in range(700, 1000):
            append_log_entry(
                device,
                "UnconfirmedDataUp",
                build_mac_payload(device, counter, 10, bytes(20), 0),
                build_tx_info(868_100_000, 12),
            )
    for _ in range(2):
        for device in site.devices:
            device.pending_mac_bytes = 5
        site.send_round(spacing_s=1.6, min_duration_s=14, is_webhook_lost=True)
    site.send_round(spacing_s=0.5, min_duration_s=45)
    site.run_rollout(build_polygon())
    return site.find_violations()


def test_chirpstack_long_frame_log():
    with start_cluster(mock_class=ChirpStackMock) as cluster:
        assert_no_violations(find_violations(cluster))
