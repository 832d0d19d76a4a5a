"""Adds the gateways' statistics and frame logs to the ChirpStack mock."""

import json
import time
from collections import Counter

import grpc
from chirpstack_api import api

from tests.reproductions.support.chirpstack_mock import ChirpStackMock, InternalService


class RecordingChirpStackMock(ChirpStackMock):
    def __init__(self):
        super().__init__()
        self.statistics_delay_s, self.gateway_log_length = 30, 10_000
        self.gateway_log_batch_size = 10_000
        self.silent_gateway_ids, self.unreadable_gateway_ids = set(), set()

    def add_services(self):
        api.add_InternalServiceServicer_to_server(GatewayLogService(self), self.server)
        api.add_GatewayServiceServicer_to_server(GatewayService(self), self.server)
        api.add_TenantServiceServicer_to_server(TenantService(), self.server)

    def list_gateway_entries(self, gateway_id, context):
        if gateway_id in self.unreadable_gateway_ids:
            context.abort(grpc.StatusCode.UNAUTHENTICATED, "")
        entries = [
            each
            for device in list(self.devices.values())
            for each in device.log
            if each.properties.get("Gateway ID") == gateway_id or gateway_id in each.body
        ]
        return sorted(entries, key=lambda each: each.time.ToMicroseconds())


class GatewayLogService(InternalService):
    def StreamGatewayFrames(self, request, context):
        """As in stream/frame.rs, the stream stays open, and sends the new entries once a second."""
        sent_ids = set()
        while context.is_active():
            entries = self.server.list_gateway_entries(request.gateway_id, context)
            unsent = [each for each in entries[-self.server.gateway_log_length :] if id(each) not in sent_ids]
            for entry in unsent[: self.server.gateway_log_batch_size]:
                sent_ids.add(id(entry))
                yield entry
            time.sleep(1)


class TenantService(api.TenantServiceServicer):
    def Get(self, request, context):
        return api.GetTenantResponse(tenant=api.Tenant(private_gateways_down=request.id == "private"))


class GatewayService(api.GatewayServiceServicer):
    def __init__(self, server):
        self.server = server

    def Get(self, request, context):
        is_private = request.gateway_id in self.server.private_downlink_gateway_ids
        return api.GetGatewayResponse(
            gateway=api.Gateway(tenant_id="private" if is_private else ""),
            last_seen_at={"seconds": int(time.time() - self.server.statistics_delay_s)},
        )

    def GetMetrics(self, request, context):
        entries = [
            each
            for each in self.server.list_gateway_entries(request.gateway_id, context)
            if each.time.seconds <= time.time() - self.server.statistics_delay_s
            and request.gateway_id not in self.server.silent_gateway_ids
        ]
        hours = range(request.start.seconds // 3600, request.end.seconds // 3600 + 1)
        # uplink/stats.rs counts a data rate once for each statistics message, which covers 30 s.
        samples = {
            (
                each.time.seconds // 3600,
                name,
                label,
                each.time.seconds // 30 if name == "tx_packets_per_dr" else index,
            )
            for index, each in enumerate(entries)
            for name, label in list_datasets(each)
        }
        counts = Counter(each[:3] for each in samples)
        response = api.GetGatewayMetricsResponse()
        for name, label in {
            ("rx_packets", "rx_count"),
            ("tx_packets", "tx_count"),
            *(key[1:] for key in counts),
        }:
            getattr(response, name).datasets.add(
                label=label, data=[counts[hour, name, label] for hour in hours]
            )
        for hour in hours:
            response.tx_packets.timestamps.add(seconds=hour * 3600)
        return response


def list_datasets(entry):
    """Return the metric and the label of each dataset that counts `entry`."""
    if "Gateway ID" not in entry.properties:
        return [("rx_packets", "rx_count")]
    tx_info = json.loads(entry.body)["tx_info"]
    return [
        ("tx_packets", "tx_count"),
        ("tx_packets_per_freq", str(tx_info["frequency"])),
        ("tx_packets_per_dr", str(12 - tx_info["modulation"]["lora"]["spreadingFactor"])),
    ]
