"""Checks that ChirpStack has the records without which an emergency release can exceed a duty cycle."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from typing import TypeVar

import msgspec

from cuesta.integrations.chirpstack import records
from cuesta.integrations.chirpstack.api import ChirpStackApi
from cuesta.integrations.errors import NetworkServerError
from cuesta.integrations.findings import Finding
from cuesta.lorawan.duty_cycle import HOUR_S

_MAX_CHECKED_DEVICE_COUNT = 200
_MAX_CONCURRENT_REQUEST_COUNT = 50
_MAX_NAMED_GATEWAY_COUNT = 5
_MAX_STATISTICS_AGE_S = 70.0
_RECOMMENDED_LOG_LENGTH = 10_000
_END_OF_LOG_DELAY_S = 20.0  # A reader recognizes the end of the stored entries within this time.
_STATISTICS_ADVICE = (
    "An emergency release can exceed the duty cycle there. Let each gateway report statistics every 30 s. "
    "Only a global API key can read another tenant's gateway."
)
_PRIVACY_ADVICE = (
    "The nodes cannot predict which gateway sends a release. "
    "Make that tenant's gateways private for uplinks too, or public for downlinks."
)
_GATEWAY_LOG_RISK = "Fences can wait an hour after a restore, and a release can exceed the duty cycle."
_GATEWAY_LOG_ADVICE = (
    f"{_GATEWAY_LOG_RISK} Raise per_gateway_frame_log_max_history, and check again in an hour."
)
_LOG_RATE_ADVICE = f"{_GATEWAY_LOG_RISK} Set gateway_frame_log_read_batch_size = 1000."

_Result = TypeVar("_Result")


async def check_records(server: ChirpStackApi, tenant_id: str, dev_euis: Sequence[str]) -> list[Finding]:
    """Check the gateways that have heard a sample of `dev_euis`, all of which have sent an uplink."""
    if not dev_euis:
        return [Finding("Gateway statistics", "unknown", "no device has reported", "Check again later.")]
    sample = dev_euis[:: math.ceil(len(dev_euis) / _MAX_CHECKED_DEVICE_COUNT)]
    heard_timestamps = await _fetch_heard_timestamps(server, sample)
    if not heard_timestamps:
        advice = "Set per_device_frame_log_max_history to 10 or more."
        return [Finding("Device frame logs", "change", "empty or unreadable", advice)]

    async def count_uplinks(gateway_id: str) -> int:
        timestamp = heard_timestamps[gateway_id]
        hours = await records.fetch_gateway_hours(server, gateway_id, timestamp - HOUR_S, timestamp)
        return sum(
            hour.uplink_count for hour in hours if timestamp < hour.reported_timestamp + _MAX_STATISTICS_AGE_S
        )

    gateway_ids = sorted(heard_timestamps)
    counts = await _fetch_each(count_uplinks, gateway_ids)
    owner_ids = await _fetch_each(lambda each: records.fetch_exclusive_tenant_id(server, each), gateway_ids)
    results = []
    if missing_ids := [gateway_id for gateway_id in gateway_ids if not counts.get(gateway_id)]:
        value = f"missing, late or unreadable for {_name_gateways(missing_ids)}"
        results.append(Finding("Gateway statistics", "change", value, _STATISTICS_ADVICE))
    else:
        results.append(Finding("Gateway statistics", "ok", f"readable for {_name_gateways(gateway_ids)}"))
    if skipped_ids := [
        gateway_id for gateway_id in gateway_ids if owner_ids.get(gateway_id) not in (None, tenant_id)
    ]:
        results.append(Finding("Private gateways", "change", _name_gateways(skipped_ids), _PRIVACY_ADVICE))
    if counts:
        busiest_id = max(counts, key=counts.__getitem__)
        results.append(await _check_gateway_log(server, busiest_id, counts[busiest_id]))
    return results


async def _fetch_each(fetch: Callable[[str], Awaitable[_Result]], keys: Sequence[str]) -> dict[str, _Result]:
    """Omit the keys for which `fetch` fails."""
    results = {}
    slots = asyncio.Semaphore(_MAX_CONCURRENT_REQUEST_COUNT)

    async def fetch_one(key: str) -> None:
        async with slots:
            with suppress(NetworkServerError):
                results[key] = await fetch(key)

    await asyncio.gather(*map(fetch_one, keys))
    return results


async def _fetch_heard_timestamps(server: ChirpStackApi, dev_euis: Sequence[str]) -> dict[str, float]:
    """Return when each gateway last heard one of `dev_euis`."""
    logs = await _fetch_each(lambda each: records.read_device_entries(server, each), dev_euis)
    return {
        reception["gatewayId"]: records.get_timestamp(entry)
        for entry in sorted((entry for log in logs.values() for entry in log), key=records.get_timestamp)
        for reception in msgspec.json.decode(entry.body).get("rx_info", ())
    }


async def _check_gateway_log(server: ChirpStackApi, gateway_id: str, uplink_count: int) -> Finding:
    """All gateways' logs have the same limit. A new gateway's log is short, but has all of its uplinks."""
    started_at = time.monotonic()
    logs = await _fetch_each(lambda each: records.read_gateway_entries(server, each), [gateway_id])
    read_duration_s = time.monotonic() - started_at
    entries = logs.get(gateway_id, [])
    max_duration_s = records.MAX_LOG_READ_DURATION_S
    if entries:  # At a lower rate, reads time out before the log reaches its recommended length.
        max_duration_s = _END_OF_LOG_DELAY_S + max_duration_s * len(entries) / _RECOMMENDED_LOG_LENGTH
    if read_duration_s > max_duration_s:
        value = f"read for {read_duration_s:.0f} s ({gateway_id})"
        return Finding("Gateway frame log's rate", "change", value, _LOG_RATE_ADVICE)
    if not entries:
        return Finding(
            "Gateway frame log", "change", f"empty or unreadable ({gateway_id})", _GATEWAY_LOG_ADVICE
        )
    duration_s = records.get_timestamp(entries[-1]) - records.get_timestamp(entries[0])
    value = f"{len(entries)} frames in {duration_s // 60:.0f} min ({gateway_id})"
    if duration_s < HOUR_S and len(entries) < uplink_count:
        return Finding("Gateway frame log", "change", value, _GATEWAY_LOG_ADVICE)
    if duration_s < HOUR_S:
        return Finding("Gateway frame log", "unknown", value, "Check again in an hour.")
    return Finding("Gateway frame log", "ok", value)


def _name_gateways(gateway_ids: Sequence[str]) -> str:
    other_count = len(gateway_ids) - _MAX_NAMED_GATEWAY_COUNT
    return ", ".join(gateway_ids[:_MAX_NAMED_GATEWAY_COUNT]) + f" and {other_count} more" * (other_count > 0)
