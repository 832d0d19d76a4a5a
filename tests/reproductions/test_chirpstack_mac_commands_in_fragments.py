"""P7, NET6: MAC commands that share a frame with a fragment are never charged.

Steps: 24 collars at SF12 on one gateway. The farmer saves a four-corner paddock, which is one short
fragment. ChirpStack has 11 bytes of MAC commands for each collar (LinkADRReq, RXParamSetupReq and
DevStatusReq), and puts them in FOpts of that frame. MAC_BYTES=6 (LinkADRReq and DevStatusReq) also
exceeds the allowance, by less. There is no fault, and every frame has a `txack` and an entry in the frame
log.
Expected: the gateway stays within 36 s in the 1% sub-band.
Bug: the backend charges only the fragment's own length, and the gateway exceeds the allowance.
CONTROL=1: the server has no MAC commands.
"""

from tests.reproductions.support.chirpstack_mock import ChirpStackMock
from tests.reproductions.support.chirpstack_site import Site
from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

MAC_BYTES = 11


def find_violations(cluster, is_control=IS_CONTROL):
    site = Site(cluster, 24)
    site.send_round(spacing_s=0.5, min_duration_s=24)
    for device in site.devices:
        device.pending_mac_bytes = 0 if is_control else MAC_BYTES
    site.run_rollout(build_paddock(0), max_round_count=1)
    print(
        "PHYPayload sizes:",
        sorted({(each.kind, each.phy_bytes, each.mac_bytes) for each in site.list_frames()}),
    )
    return site.find_violations()


def test_chirpstack_mac_commands_in_fragments():
    with start_cluster(mock_class=ChirpStackMock) as cluster:
        assert_no_violations(find_violations(cluster))
