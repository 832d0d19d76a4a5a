"""Reads the network server's records of the gateways whose assumed airtime could delay a downlink."""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from math import inf

from cuesta.domain.airtime import FRAME_CHARGE_DURATION_S, Charge
from cuesta.domain.clock import Clock
from cuesta.domain.network_ids import split_qualified_id
from cuesta.lorawan.duty_cycle import HOUR_S
from cuesta.lorawan.regions import MAX_MAC_COMMAND_BYTES, REGIONS, SubBand
from cuesta.lorawan.server_records import GatewayHour, GatewayLog
from cuesta.node.delivery.network_server import NetworkServer
from cuesta.node.ranches.registry import Ranches
from cuesta.protocol.capabilities import MAX_DOWNLINK_BYTES
from cuesta.reconciler.airtime.assumptions import STATISTICS_DELAY_S, Measurement
from cuesta.reconciler.airtime.charges import Charges
from cuesta.reconciler.airtime.ledger import AirtimeAccount
from cuesta.reconciler.groups.coverage import list_group_windows
from cuesta.reconciler.links.windows import find_window
from cuesta.reconciler.settings import DeliverySettings
from cuesta.storage.connection.database import Database
from cuesta.storage.gateways.airtime import fetch_max_downlink_bytes

MEASUREMENT_INTERVAL_S = 2.0
_MAX_CONCURRENT_GATEWAY_COUNT = 64  # Reading a frame log takes at least 5 s.
# This long after the start of a clock hour, the statistics of a gateway that hears a collar have an uplink.
_FIRST_UPLINK_TIMEOUT_S = 420.0
_RECORDING_DELAY_S = 20.0  # An answer is logged, and counted by its gateway, within this time of its uplink.
_MAX_LOG_LAG_S = 5.0  # This covers RX2, a frame that is logged at its end, and the stream's poll interval.
_MAX_FRAME_AIRTIME_S = 2.8  # 51 bytes at SF12.


async def measure_airtime(
    database: Database, ranches: Ranches, server: NetworkServer, clock: Clock, busy_network_ids: set[str]
) -> None:
    """Calls may overlap. Each skips the networks that an earlier one is still reading."""
    due = _find_due_accounts(ranches, clock)
    gateway_ids = defaultdict(list)
    for gateway_id in due:
        if (network_id := split_qualified_id(gateway_id)[0]) not in busy_network_ids:
            gateway_ids[network_id].append(gateway_id)
    if not gateway_ids:
        return
    busy_network_ids.update(gateway_ids)
    try:
        max_announced_bytes = await fetch_max_downlink_bytes(database)
    finally:
        busy_network_ids.difference_update(gateway_ids)

    async def measure_network(network_id: str) -> None:
        slots = asyncio.Semaphore(_MAX_CONCURRENT_GATEWAY_COUNT)
        busy_network_ids.add(network_id)
        try:
            await asyncio.gather(
                *(measure_gateway(gateway_id, slots) for gateway_id in gateway_ids[network_id])
            )
        finally:
            busy_network_ids.discard(network_id)

    async def measure_gateway(gateway_id: str, slots: asyncio.Semaphore) -> None:
        ranch_id, accounts = due[gateway_id]
        network = server.networks.get_gateway_network(gateway_id)
        settings = network.delivery
        fragment_bytes = (
            MAX_DOWNLINK_BYTES if settings.large_fragments else max_announced_bytes
        ) + MAX_MAC_COMMAND_BYTES
        async with slots:
            now = clock.get_time(ranch_id)
            hours = await server.fetch_gateway_hours(ranch_id, gateway_id, now - FRAME_CHARGE_DURATION_S, now)
        if hours is None or _awaits_first_uplink(hours, now):
            return
        if not (hours and hours[-1].uplink_count):
            hours = []  # The gateway has just heard a collar, so it reports no statistics.
        # The log can show more than a release takes from the statistics, so neither applies before the other.
        if any(account.needs_measurement("log", now) for account in accounts):
            async with slots:
                log = await server.fetch_gateway_log(ranch_id, gateway_id)
            for account in accounts:
                read_at = clock.get_time(ranch_id)
                account.assumptions.record_log(
                    convert_log(settings, account.sub_band, log, hours, network.has_broker, now, read_at)
                )
        for account in accounts:
            account.assumptions.measurements["statistics"] = _convert_statistics(
                settings, account.sub_band, hours, fragment_bytes, now
            )

    await asyncio.gather(*map(measure_network, gateway_ids))


def _find_due_accounts(ranches: Ranches, clock: Clock) -> dict[str, tuple[str, set[AirtimeAccount]]]:
    """Return, by gateway id, one of its ranches and its accounts."""
    due: dict[str, tuple[str, set[AirtimeAccount]]] = {}
    for ranch_id, gateways in ranches.gateways.items():
        for account in gateways.account_use_times:
            if account.needs_measurement("statistics", clock.get_time(ranch_id)):
                due.setdefault(account.gateway_id, (ranch_id, set()))[1].add(account)
    return due


def _awaits_first_uplink(hours: list[GatewayHour], now: float) -> bool:
    return (
        any(hour.uplink_count for hour in hours)
        and not hours[-1].uplink_count
        and now < hours[-1].ends_at - HOUR_S + _FIRST_UPLINK_TIMEOUT_S
    )


def _convert_statistics(
    settings: DeliverySettings, sub_band: SubBand, hours: list[GatewayHour], fragment_bytes: int, now: float
) -> Measurement:
    if not hours:
        return Measurement(now)
    region = REGIONS[settings.region]
    return Measurement(
        now,
        _list_charges(
            hours, lambda hour: hour.compute_airtime_s(region, sub_band, MAX_DOWNLINK_BYTES, max), now
        ),
        _list_charges(hours, lambda hour: hour.compute_airtime_s(region, sub_band, fragment_bytes, min), now),
        is_complete=True,
        delay_s=_compute_statistics_delay_s(hours, now),
    )


def _compute_statistics_delay_s(hours: list[GatewayHour], now: float) -> float:
    """The minimum allows for a server clock that is ahead."""
    return max(now - hours[-1].reported_timestamp + _RECORDING_DELAY_S, STATISTICS_DELAY_S)


def _list_charges(
    hours: list[GatewayHour], compute_airtime_s: Callable[[GatewayHour], float], now: float
) -> list[Charge]:
    return [(min(hour.ends_at, now) + FRAME_CHARGE_DURATION_S, compute_airtime_s(hour)) for hour in hours]


def convert_log(
    settings: DeliverySettings,
    sub_band: SubBand,
    log: GatewayLog | None,
    hours: list[GatewayHour],
    has_broker: bool,
    requested_at: float,
    now: float,
) -> Measurement:
    """The last entry counts as sent at `now`, so no error of the server's clock ends a charge early."""
    # Group frames bypass the server, so each frame that the statistics count in their sub-band may be one.
    group_window = list_group_windows(settings)[-1]
    has_group_frames = has_broker and group_window.sub_band == sub_band
    if log is None or (has_group_frames and not hours):
        return Measurement(requested_at)
    group_frame_s = group_window.compute_airtime_s(group_window.payload_limit) * has_group_frames
    charges = Charges(_list_charges(hours, lambda hour: hour.count_downlinks(sub_band) * group_frame_s, now))
    offset_s = now - log.last_timestamp + FRAME_CHARGE_DURATION_S
    counted_timestamp = (
        min(hours[-1].reported_timestamp, log.last_timestamp) - _RECORDING_DELAY_S if hours else -inf
    )
    is_gap_counted = counted_timestamp > log.first_timestamp
    unlogged_count = sum(hour.count_downlinks(sub_band) for hour in hours) if is_gap_counted else inf
    for frame in log.downlinks:
        if (window := find_window(settings, frame.channel)) and window.sub_band == sub_band:
            airtime_s = max(window.compute_airtime_s(frame.payload_bytes) - group_frame_s, 0.0)
            charges.add_charge(frame.timestamp + offset_s, airtime_s)
            unlogged_count -= frame.timestamp <= counted_timestamp
    listed = charges.list_charges(now)
    # The frames that a short log lacks can have been the longest, just before its first entry.
    unlogged_until = log.first_timestamp + offset_s
    unlogged_s = max(unlogged_count, 0) * _MAX_FRAME_AIRTIME_S
    return Measurement(
        requested_at,
        [(unlogged_until, unlogged_s), *listed],
        listed,
        is_complete=unlogged_until <= now,
        delay_s=_compute_statistics_delay_s(hours, requested_at) if has_group_frames else _RECORDING_DELAY_S,
        unlisted_since=-inf if has_group_frames else now - settings.rx1_delay_s - _MAX_LOG_LAG_S,
    )
