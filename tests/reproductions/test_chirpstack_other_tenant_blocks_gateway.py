"""P4: following the manual for another tenant's application stops all delivery through an idle gateway, even
a release.

docs/operator/chirpstack.md prescribes a tenant's API key, and docs/reference/airtime.md says "To count
another application on the same gateways, add Cuesta's webhook to it". ChirpStack refuses that key's
`GetActivation` for another tenant's device.
Steps: 3 collars at SF12 confirm a fence. 14 sensors of another tenant send one uplink each at SF12, which
nothing answers. The farmer starts an emergency release, and the collars report three more times.
Expected: the collars get the release, because the gateway has used a sixth of its allowance.
Bug: no downlink. Each sensor uplink counts as 2.8 s of airtime for an hour, so 13 an hour block the
sub-band for good.
CONTROL=1: the sensors belong to the key's tenant.
"""

import time

from tests.reproductions.support.chirpstack_mock import ChirpStackMock
from tests.reproductions.support.chirpstack_site import Site
from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.ranches import Animal
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster, is_control=IS_CONTROL):
    site = Site(cluster, 3)
    site.send_round(spacing_s=0.5)
    site.run_rollout(build_paddock(0), max_round_count=2)
    assert site.ranch.get_herd()["readiness"] == "ready", "the first fence was not confirmed"
    sensors = [site.add_device(Animal(), frame_counter=500) for _ in range(14)]
    for sensor in sensors:
        sensor.is_of_other_tenant = not is_control
    site.send_round(sensors, spacing_s=0.3, min_duration_s=18)
    site.ranch.call_api("POST", "/release", {})
    time.sleep(2)
    for _ in range(3):
        site.send_round()
    fenced_count = sum(not device.animal.is_enforcing(None) for device in site.devices)
    trace = site.ranch.call_api("GET", f"/collars/{site.devices[0].animal.dev_eui}/trace")
    summary = (
        f"{fenced_count} of 3 collars still enforce the fence; waiting_reason={trace.get('waiting_reason')}; "
        f"the gateway has sent {sum(each.airtime_s for each in site.list_frames()):.1f} s of 36 s"
    )
    print(summary)
    return [summary] if fenced_count else []


def test_chirpstack_other_tenant_blocks_gateway():
    with start_cluster(mock_class=ChirpStackMock) as cluster:
        assert_no_violations(find_violations(cluster))
