"""P7, PLAN14: behind ChirpStack, airtime that no webhook shows stops fences, but no idle gateway's release.

CONTROL=1 omits the restart, the restore, the loss of webhooks or the neighbour.
"""

import pytest

from tests.reproductions.support.chirpstack_mock import ChirpStackMock
from tests.reproductions.support.chirpstack_records import RecordingChirpStackMock
from tests.reproductions.support.chirpstack_site import Site
from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.commands import restore_backup, write_backup
from tests.reproductions.support.ranches import Animal
from tests.reproductions.support.shapes import build_paddock, build_polygon
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def deliver_fence(site, geometry, max_round_count=16):
    """Return whether every collar enforces `geometry` within `max_round_count` uplinks."""
    for _ in range(max_round_count):
        site.send_round(min_duration_s=12)
        if all(device.animal.is_enforcing(geometry) for device in site.devices):
            return True
    return False


def test_a_restart_keeps_the_answers_to_the_devices_of_another_tenant():
    with start_cluster(mock_class=ChirpStackMock) as cluster:
        site = Site(cluster, 10)
        sensors = [site.add_device(Animal()) for _ in range(8)]
        for sensor in sensors:
            sensor.is_of_other_tenant, sensor.pending_mac_bytes = True, 15
        site.send_round(sensors, spacing_s=1.8, min_duration_s=26)
        if not IS_CONTROL:
            cluster.stop_cluster()
            cluster.start_cluster()
        site.run_rollout(build_polygon(), max_round_count=2, spacing_s=3.3)
        assert_no_violations(site.find_violations())


@pytest.mark.parametrize("has_records", [False, True])
def test_an_idle_gateway_sends_a_release_after_a_restore_without_the_former_database(has_records):
    with start_cluster(mock_class=RecordingChirpStackMock if has_records else ChirpStackMock) as cluster:
        site = Site(cluster, 2)
        site.ranch.save_edit(build_paddock(0))
        assert deliver_fence(site, build_paddock(0)), "the first fence did not arrive"
        site.send_round(min_duration_s=12)
        if not IS_CONTROL:
            backup_path = write_backup(cluster)
            cluster.lose_database()
            restore_backup(cluster, backup_path)
        site.ranch.call_api("POST", "/release", {})
        assert_no_violations([] if deliver_fence(site, None) else ["the release did not arrive"])


def test_answers_to_uplinks_whose_webhooks_are_lost_are_charged_before_the_next_webhook():
    with start_cluster(mock_class=ChirpStackMock) as cluster:
        site = Site(cluster, 12)
        sensors = [site.add_device(Animal()) for _ in range(6)]
        for _ in range(2):
            site.send_round(sensors, spacing_s=0.2, min_duration_s=12)
        for sensor in sensors:
            sensor.pending_mac_bytes = 15
        site.send_round(sensors, spacing_s=1.8, min_duration_s=40, is_webhook_lost=not IS_CONTROL)
        site.run_rollout(build_polygon(), max_round_count=1, spacing_s=3.3)
        assert_no_violations(site.find_violations())


def test_a_full_distant_gateway_does_not_delay_the_first_fence_of_a_ranch():
    with start_cluster(mock_class=RecordingChirpStackMock) as cluster:
        site, neighbour = Site(cluster, 2), Site(cluster, 13)
        for device in () if IS_CONTROL else site.devices:
            device.receptions = [(site.gateway_id, 5.0), (neighbour.gateway_id, -18.0)]
        neighbour.run_rollout(build_polygon(), max_round_count=1, spacing_s=3.3)
        site.ranch.save_edit(build_paddock(0))
        assert_no_violations([] if deliver_fence(site, build_paddock(0)) else ["the fence did not arrive"])
