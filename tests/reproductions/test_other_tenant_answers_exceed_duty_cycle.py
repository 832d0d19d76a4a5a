"""P7, NET6: the answers to another tenant's devices count for at most half an allowance.

Steps: the gateway reports no statistics. 19 sensors of another tenant, whose application has Cuesta's
webhook, each get 15 bytes of MAC commands at SF12 (28.2 s). The farmer then saves a fence for 8 collars
at SF12.
Expected: no fragment takes the sub-band above 36 s, as with 0.3.0.
Bug: 45.0 s. VARIANT=statistics, in which the gateway reports statistics without any delay, passes.
CONTROL=1: the sensors belong to the key's tenant.
"""

import time
from collections import Counter

from chirpstack_api import api

from tests.reproductions.support.chirpstack_mock import ChirpStackMock
from tests.reproductions.support.chirpstack_site import ALLOWANCE_S, Site
from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.ranches import Animal
from tests.reproductions.support.shapes import build_polygon
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


class GatewayService(api.GatewayServiceServicer):
    def __init__(self, mock):
        self.mock, self.reporting_gateway_ids = mock, set()
        api.add_GatewayServiceServicer_to_server(self, mock.server)

    def GetMetrics(self, request, context):
        has_statistics = request.gateway_id in self.reporting_gateway_ids
        frames = self.mock.frames[request.gateway_id] if has_statistics else []
        print(f"GetMetrics: {has_statistics=}, downlink_count={len(frames)}", flush=True)
        response = api.GetGatewayMetricsResponse()
        for metric, counts in [
            (response.rx_packets, {"rx_count": 30 * has_statistics}),
            (response.tx_packets, {"tx_count": len(frames)}),
            (response.tx_packets_per_freq, Counter(str(each.frequency_hz) for each in frames)),
            (response.tx_packets_per_dr, {"0": len(frames)}),
        ]:
            metric.timestamps.add().FromSeconds(int(time.time()) // 3600 * 3600)
            for label, count in counts.items():
                metric.datasets.add(label=label, data=[count])
        return response


def find_violations(cluster, is_control=IS_CONTROL, variant="no_statistics", service=None):
    site, service = Site(cluster, 8), service or GatewayService(cluster.mock)
    if variant != "no_statistics":
        service.reporting_gateway_ids.add(site.gateway_id)
    site.send_round(spacing_s=0.3, min_duration_s=10)
    sensors = [site.add_device(Animal()) for _ in range(19)]
    for sensor in sensors:
        sensor.is_of_other_tenant, sensor.pending_mac_bytes = not is_control, 15
    site.send_round(sensors, spacing_s=1.8, min_duration_s=44)
    site.ranch.save_edit(build_polygon())
    time.sleep(1)
    site.send_round(min_duration_s=28)
    totals_s = {
        kind: round(sum(each.airtime_s for each in site.list_frames(kind)), 1) for kind in ("mac", "fragment")
    }
    summary = (
        f"{variant=}, {is_control=}: the sub-band carried {sum(totals_s.values()):.1f} s of {ALLOWANCE_S} "
        f"s: {totals_s}"
    )
    print(summary, flush=True)
    return [summary] if totals_s["fragment"] and sum(totals_s.values()) > ALLOWANCE_S else []


def test_other_tenant_answers_exceed_duty_cycle():
    with start_cluster(mock_class=ChirpStackMock) as cluster:
        assert_no_violations(find_violations(cluster))
