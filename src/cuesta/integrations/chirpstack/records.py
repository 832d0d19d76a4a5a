"""Reads ChirpStack's own records of what it has transmitted."""

import time
from collections.abc import AsyncGenerator, Iterable
from contextlib import aclosing
from math import inf
from typing import Any

import msgspec
from chirpstack_api import api

from cuesta.integrations.chirpstack.api import ChirpStackApi
from cuesta.integrations.chirpstack.stream_lag import POLL_INTERVAL_S, StreamLag
from cuesta.integrations.errors import NetworkServerError
from cuesta.lorawan.airtime import DataRate
from cuesta.lorawan.duty_cycle import HOUR_S
from cuesta.lorawan.regions import Channel
from cuesta.lorawan.server_records import FrameLog, GatewayHour, GatewayLog, LoggedDownlink

# The stream never ends. The server sends one batch of stored entries a second, by default of ten.
_LOG_IDLE_TIMEOUT_S = 1.5
_GATEWAY_LOG_IDLE_TIMEOUT_S = 5.0
_FOLLOWED_LOG_IDLE_TIMEOUT_S = 600.0
MAX_LOG_READ_DURATION_S = 120.0
_JOIN_ACCEPT_PAYLOAD_BYTES = 20  # A data frame with this payload is as long as an accept with a channel list.
_MAX_MAC_COMMAND_BYTES = 6  # The log has the commands on port 0 decoded, without their length.


async def read_device_entries(server: ChirpStackApi, dev_eui: str) -> list[Any]:
    request = api.StreamDeviceFramesRequest(dev_eui=dev_eui.lower())
    method = api.InternalServiceStub(server.channel).StreamDeviceFrames
    return await _read_log(server, method, request, _LOG_IDLE_TIMEOUT_S)


async def read_gateway_entries(server: ChirpStackApi, gateway_id: str) -> list[Any]:
    request = api.StreamGatewayFramesRequest(gateway_id=gateway_id)
    method = api.InternalServiceStub(server.channel).StreamGatewayFrames
    return await _read_log(server, method, request, _GATEWAY_LOG_IDLE_TIMEOUT_S)


async def fetch_frame_log(server: ChirpStackApi, dev_eui: str) -> FrameLog:
    return _parse_entries(await read_device_entries(server, dev_eui), dev_eui)


async def fetch_gateway_log(server: ChirpStackApi, gateway_id: str) -> GatewayLog:
    if not (entries := await read_gateway_entries(server, gateway_id)):
        raise NetworkServerError(f"the frame log of {gateway_id} is empty")
    downlinks = _list_downlinks(entries, gateway_id)
    return GatewayLog(get_timestamp(entries[0]), get_timestamp(entries[-1]), downlinks)


async def follow_gateway_log(server: ChirpStackApi, gateway_id: str) -> AsyncGenerator[GatewayLog, None]:
    """Yield the log of the last two hours after each new entry, until the stream ends or is long idle.

    Nothing is yielded for the stored entries, or while the stream is behind.
    """
    request = api.StreamGatewayFramesRequest(gateway_id=gateway_id)
    method = api.InternalServiceStub(server.channel).StreamGatewayFrames
    first_timestamp = inf
    lag = StreamLag(_GATEWAY_LOG_IDLE_TIMEOUT_S)
    downlinks: list[LoggedDownlink] = []
    async with aclosing(server.read_stream(method, request, _FOLLOWED_LOG_IDLE_TIMEOUT_S)) as stream:
        async for entry in stream:
            now, timestamp = time.time(), get_timestamp(entry)
            first_timestamp = max(min(first_timestamp, timestamp), timestamp - 2 * HOUR_S)
            downlinks += _list_downlinks([entry], gateway_id)
            if (age_s := lag.record_entry(timestamp, now)) is not None:
                downlinks = [downlink for downlink in downlinks if downlink.timestamp >= first_timestamp]
                yield GatewayLog(
                    first_timestamp, timestamp, downlinks.copy(), max(age_s - POLL_INTERVAL_S, 0.0)
                )


def _list_downlinks(entries: Iterable[Any], gateway_id: str) -> list[LoggedDownlink]:
    log = _parse_entries((entry for entry in entries if not entry.description.endswith("DataUp")), gateway_id)
    return log.join_accepts + log.answers


async def _read_log(server: ChirpStackApi, method: Any, request: Any, idle_timeout_s: float) -> list[Any]:
    """Return all stored entries, or raise NetworkServerError. The newest come last, so a part is of no use.

    A busy stream never pauses. It is complete once its entries are current.
    """
    started_at = time.time()
    lag = StreamLag(idle_timeout_s)
    entries = []
    async with aclosing(server.read_stream(method, request, idle_timeout_s)) as stream:
        async for entry in stream:
            entries.append(entry)
            now = time.time()
            if lag.record_entry(get_timestamp(entry), now) is not None:
                break
            if now > started_at + MAX_LOG_READ_DURATION_S:
                raise NetworkServerError(
                    f"{type(request).__name__} returned {len(entries)} entries "
                    f"in {MAX_LOG_READ_DURATION_S} s without reaching the end of the log: "
                    "raise the log's read_batch_size under [monitoring]"
                )
    return entries


def get_timestamp(entry: Any) -> float:
    return float(entry.time.ToMicroseconds() / 1e6)


def _parse_entries(entries: Iterable[Any], name: str) -> FrameLog:
    try:
        return parse_frame_log(entries)
    except (ValueError, LookupError, TypeError) as error:
        raise NetworkServerError(f"the frame log of {name} has an unknown format: {error!r}") from None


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
            first_uplink_counter = uplink_counter if first_uplink_counter == inf else first_uplink_counter
        elif entry.description == "JoinAccept":
            first_uplink_counter = inf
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
    return LoggedDownlink(get_timestamp(entry), dict(entry.properties)["Gateway ID"], channel, payload_bytes)


async def fetch_gateway_hours(
    server: ChirpStackApi, gateway_id: str, start: float, end: float
) -> list[GatewayHour]:
    """Return the statistics of the server's clock hours that overlap the Unix times `start` to `end`."""
    gateway = await _fetch_gateway(server, gateway_id)  # Only statistics update its `last_seen_at`.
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
            reported_timestamp=gateway.last_seen_at.seconds,
        )
        for index, timestamp in enumerate(metrics.tx_packets.timestamps)
    ]


async def _fetch_gateway(server: ChirpStackApi, gateway_id: str) -> Any:
    request = api.GetGatewayRequest(gateway_id=gateway_id)
    return await server.send_request(api.GatewayServiceStub(server.channel).Get, request)


def _read_counts(metric: Any, index: int) -> dict[int, int]:
    return {int(dataset.label): int(dataset.data[index]) for dataset in metric.datasets}


async def fetch_exclusive_tenant_id(server: ChirpStackApi, gateway_id: str) -> str | None:
    """Return the only tenant whose downlinks the gateway sends, or None if it sends those of all."""
    gateway = (await _fetch_gateway(server, gateway_id)).gateway
    request = api.GetTenantRequest(id=gateway.tenant_id)
    tenant = (await server.send_request(api.TenantServiceStub(server.channel).Get, request)).tenant
    return gateway.tenant_id if tenant.private_gateways_down else None


async def fetch_gateway_use(server: ChirpStackApi, gateway_id: str, dev_eui: str) -> bool:
    """Return whether the server may send the device's downlinks through the gateway."""
    if (tenant_id := await fetch_exclusive_tenant_id(server, gateway_id)) is None:
        return True
    device = (
        await server.send_request(server.devices.Get, api.GetDeviceRequest(dev_eui=dev_eui.lower()))
    ).device
    request = api.GetApplicationRequest(id=device.application_id)
    response = await server.send_request(api.ApplicationServiceStub(server.channel).Get, request)
    return bool(response.application.tenant_id == tenant_id)
