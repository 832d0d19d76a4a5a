"""PLAN14, P4: behind ChirpStack, an idle gateway sends no release while a neighbour's full gateway faintly
hears the collars.

Steps: 3 collars at SF12 are heard by their ranch's idle gateway (SNR -2 dB) and by a neighbour's (SNR -19
dB), which ChirpStack never selects for them. The neighbour saves a fence for 13 collars, which uses that
gateway's allowance. The first ranch starts an emergency release, and its collars report twice. With
`is_restarted`, the cluster restarts before the release.
Expected: the idle gateway sends the release, as with 0.3.0.
Bug: no downlink, until the neighbour's gateway has airtime again, which takes an hour.
CONTROL=1: the neighbour's gateway does not hear the collars.
"""

import time

import pytest

from tests.reproductions.support.chirpstack_mock import ChirpStackMock
from tests.reproductions.support.chirpstack_site import Site
from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.shapes import build_paddock, build_polygon
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster, is_restarted, is_control=IS_CONTROL):
    site, neighbour = Site(cluster, 3), Site(cluster, 13)
    for device in site.devices:
        device.receptions = [(site.gateway_id, -2.0)] + (
            [] if is_control else [(neighbour.gateway_id, -19.0)]
        )
    site.ranch.save_edit(build_paddock(0))
    neighbour.ranch.save_edit(build_polygon())
    time.sleep(2)
    site.send_round(min_duration_s=12)
    assert all(device.animal.is_enforcing(build_paddock(0)) for device in site.devices), (
        "the first fence did not arrive"
    )
    neighbour.send_round(spacing_s=3.3)
    if is_restarted:
        cluster.stop_cluster()
        cluster.start_cluster()
    site.ranch.call_api("POST", "/release", {})
    time.sleep(8)
    for _ in range(2):
        site.send_round()
    fenced_count = sum(not device.animal.is_enforcing(None) for device in site.devices)
    trace = site.ranch.call_api("GET", f"/collars/{site.devices[0].animal.dev_eui}/trace")
    own_s, other_s = (sum(frame.airtime_s for frame in each.list_frames()) for each in (site, neighbour))
    summary = (
        f"{fenced_count} of 3 collars still enforce the fence; waiting_reason={trace.get('waiting_reason')}; "
        f"their gateway has sent {own_s:.1f} s of 36 s, and the neighbour's {other_s:.1f} s"
    )
    print(summary, flush=True)
    return [summary] if fenced_count else []


@pytest.mark.parametrize("is_restarted", [False, True])
def test_full_neighbour_gateway_blocks_release(is_restarted):
    with start_cluster(mock_class=ChirpStackMock) as cluster:
        assert_no_violations(find_violations(cluster, is_restarted))
