"""P7: behind ChirpStack, a gateway that the backend does not predict has no duty cycle limit at all.

Steps: 12 collars at SF12 are heard by the ranch's gateway (SNR -13 dB) and better by another tenant's
gateway (SNR -2 dB) whose tenant has "Private gateways (downlink)" set. ChirpStack lists both in `rxInfo`,
and sends every answer through the ranch's gateway, as each `txack` says. The farmer saves one fence.
There is no fault. With `antennas`, both gateways are the ranch's own. The other one has two
antennas (SNR -2 and -24 dB), whose SNR ChirpStack averages, and the first has -11 dB.
Expected: the gateway that sends stays within 36 s in the 1% sub-band.
Bug: the backend checks only the predicted gateway's account, and enqueues every fragment while the API
shows utilization 1.
CONTROL=1: the ranch's gateway alone hears the collars.
"""

import os

import pytest

from tests.reproductions.support.chirpstack_mock import ChirpStackMock
from tests.reproductions.support.chirpstack_site import Site
from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.shapes import build_polygon
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster, variant, is_control=IS_CONTROL):
    site, other_gateway_id = Site(cluster, 12), os.urandom(8).hex()
    if variant == "antennas":
        receptions = [(other_gateway_id, -2.0), (site.gateway_id, -11.0), (other_gateway_id, -24.0)]
    else:
        cluster.mock.private_downlink_gateway_ids.add(other_gateway_id)
        receptions = [(other_gateway_id, -2.0), (site.gateway_id, -13.0)]
    for device in site.devices:
        device.receptions = receptions[1:2] if is_control else receptions
    site.send_round(spacing_s=0.5, min_duration_s=18)
    site.run_rollout(build_polygon(), max_round_count=3)
    return site.find_violations()


@pytest.mark.parametrize("variant", ["private", "antennas"])
def test_chirpstack_private_gateway(variant):
    with start_cluster(mock_class=ChirpStackMock) as cluster:
        assert_no_violations(find_violations(cluster, variant))
