"""Reads ChirpStack's own records of what it has transmitted."""

from collections.abc import Iterable
from math import inf
from typing import Any

import msgspec
from chirpstack_api import api

from cuesta.integrations.chirpstack.api import ChirpStackApi
from cuesta.integrations.errors import NetworkServerError
from cuesta.lorawan.airtime import DataRate
from cuesta.lorawan.duty_cycle import HOUR_S
from cuesta.lorawan.regions import Channel
from cuesta.lorawan.server_records import FrameLog, GatewayHour, LoggedDownlink

# The stream never ends. The server sends the stored entries ten at a time, one second apart.
_LOG_IDLE_TIMEOUT_S = 1.5
_MAX_LOG_ENTRY_COUNT = 200
_JOIN_ACCEPT_PAYLOAD_BYTES = 20  # A data frame with this payload is as long as an accept with a channel list.
_MAX_MAC_COMMAND_BYTES = 6  # The log has the commands on port 0 decoded, without their length.


async def fetch_frame_log(server: ChirpStackApi, dev_eui: str) -> FrameLog:
    request = api.StreamDeviceFramesRequest(dev_eui=dev_eui.lower())
    method = api.InternalServiceStub(server.channel).StreamDeviceFrames
    entries = await server.read_stream(method, request, _LOG_IDLE_TIMEOUT_S, _MAX_LOG_ENTRY_COUNT)
    try:
        return parse_frame_log(entries)
    except (ValueError, LookupError, TypeError) as error:
        raise NetworkServerError(f"the frame log of {dev_eui} has an unknown format: {error!r}") from None


def parse_frame_log(entries: Iterable[Any]) -> FrameLog:
    """`entries` are the `LogItem` messages of one device, oldest first."""
    join_accepts, answers = [], []
    first_uplink_counter = inf
    uplink_counter = -1
    for entry in entries:
        body = msgspec.json.decode(entry.body)
        payload = body["phy_payload"]["payload"]
        if entry.description.endswith("DataUp"):
            uplink_counter = payload["fhdr"]["f_cnt"]
            first_uplink_counter = min(first_uplink_counter, uplink_counter)
        elif entry.description == "JoinAccept":
            join_accepts.append(_build_downlink(entry, body["tx_info"], _JOIN_ACCEPT_PAYLOAD_BYTES))
        elif entry.description.endswith("DataDown"):
            data = payload["frm_payload"] or ""
            length = len(data) // 2 if isinstance(data, str) else len(data) * _MAX_MAC_COMMAND_BYTES
            downlink = _build_downlink(
                entry, body["tx_info"], length + payload["fhdr"]["f_ctrl"]["f_opts_len"]
            )
            downlink.uplink_counter, downlink.counter = uplink_counter, payload["fhdr"]["f_cnt"]
            downlink.port = payload["f_port"] or 0
            answers.append(downlink)
    return FrameLog(first_uplink_counter, join_accepts, answers)


def _build_downlink(entry: Any, tx_info: Any, payload_bytes: int) -> LoggedDownlink:
    lora = tx_info["modulation"]["lora"]
    channel = Channel(tx_info["frequency"], DataRate(lora["spreadingFactor"], lora["bandwidth"]))
    return LoggedDownlink(
        entry.time.ToMicroseconds() / 1e6, dict(entry.properties)["Gateway ID"], channel, payload_bytes
    )


async def fetch_gateway_hours(
    server: ChirpStackApi, gateway_id: str, start: float, end: float
) -> list[GatewayHour]:
    """Return the statistics of the server's clock hours that overlap the Unix times `start` to `end`."""
    request = api.GetGatewayMetricsRequest(gateway_id=gateway_id, aggregation="HOUR")
    request.start.FromSeconds(int(start))
    request.end.FromSeconds(int(end))
    metrics = await server.send_request(api.GatewayServiceStub(server.channel).GetMetrics, request)
    return [
        GatewayHour(
            ends_at=timestamp.seconds + HOUR_S,
            uplink_count=int(metrics.rx_packets.datasets[0].data[index]),
            downlink_count=int(metrics.tx_packets.datasets[0].data[index]),
            counts_by_frequency=_read_counts(metrics.tx_packets_per_freq, index),
            counts_by_data_rate=_read_counts(metrics.tx_packets_per_dr, index),
        )
        for index, timestamp in enumerate(metrics.tx_packets.timestamps)
    ]


def _read_counts(metric: Any, index: int) -> dict[int, int]:
    return {int(dataset.label): int(dataset.data[index]) for dataset in metric.datasets}
