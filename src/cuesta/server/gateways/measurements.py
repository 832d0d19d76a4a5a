"""Reads the network server's records of the gateways whose assumed airtime could delay a downlink."""

import asyncio
from math import inf

from cuesta.domain.airtime import FRAME_CHARGE_DURATION_S, Charge
from cuesta.domain.clock import Clock
from cuesta.lorawan.duty_cycle import HOUR_S
from cuesta.lorawan.regions import MAX_MAC_COMMAND_BYTES, REGIONS, SubBand
from cuesta.lorawan.server_records import GatewayHour, GatewayLog
from cuesta.protocol.capabilities import MAX_DOWNLINK_BYTES
from cuesta.reconciler.airtime.assumptions import Measurement
from cuesta.reconciler.airtime.charges import Charges
from cuesta.reconciler.airtime.ledger import AirtimeAccount
from cuesta.reconciler.links.windows import find_window
from cuesta.reconciler.settings import DeliverySettings
from cuesta.server.network_server import NetworkServer
from cuesta.server.ranches.registry import Ranches
from cuesta.storage.connection.database import Database
from cuesta.storage.gateways.airtime import fetch_max_downlink_bytes

MEASUREMENT_INTERVAL_S = 2.0
_MAX_CONCURRENT_GATEWAY_COUNT = 64  # Reading a frame log takes at least 5 s.
# This long after the start of a clock hour, the statistics of a gateway that hears a collar have an uplink.
_FIRST_UPLINK_TIMEOUT_S = 420.0


async def measure_airtime(
    settings: DeliverySettings, database: Database, ranches: Ranches, server: NetworkServer, clock: Clock
) -> None:
    due: dict[str, tuple[str, set[AirtimeAccount]]] = {}
    for ranch_id, gateways in ranches.gateways.items():
        for account in gateways.account_use_times:
            if account.needs_measurement("statistics", clock.get_time(ranch_id)):
                due.setdefault(account.gateway_id, (ranch_id, set()))[1].add(account)
    if not due:
        return
    fragment_bytes = (
        MAX_DOWNLINK_BYTES if settings.large_fragments else await fetch_max_downlink_bytes(database)
    ) + MAX_MAC_COMMAND_BYTES
    slots = asyncio.Semaphore(_MAX_CONCURRENT_GATEWAY_COUNT)

    async def measure_gateway(gateway_id: str, ranch_id: str, accounts: set[AirtimeAccount]) -> None:
        async with slots:
            now = clock.get_time(ranch_id)
            hours = await server.fetch_gateway_hours(ranch_id, gateway_id, now - FRAME_CHARGE_DURATION_S, now)
        if hours is None or _awaits_first_uplink(hours, now):
            return
        statistics = {
            each: _convert_statistics(settings, each.sub_band, hours, fragment_bytes, now)
            for each in accounts
        }
        for account, measurement in statistics.items():
            if measurement.is_complete:  # Otherwise a release would not wait for the log.
                account.assumptions.measurements["statistics"] = measurement
        if any(each.needs_measurement("log", now) for each in accounts):
            async with slots:
                log = await server.fetch_gateway_log(ranch_id, gateway_id)
            for account, measurement in statistics.items():
                # Group frames bypass the server, so then its log only adds to what the statistics count.
                counted = measurement if server.has_broker else None
                account.assumptions.measurements["log"] = _convert_log(
                    settings, account.sub_band, log, counted, fragment_bytes, now, clock.get_time(ranch_id)
                )
        for account, measurement in statistics.items():
            account.assumptions.measurements["statistics"] = measurement

    await asyncio.gather(*(measure_gateway(key, *value) for key, value in due.items()))


def _awaits_first_uplink(hours: list[GatewayHour], now: float) -> bool:
    return (
        any(hour.uplink_count for hour in hours)
        and not hours[-1].uplink_count
        and now < hours[-1].ends_at - HOUR_S + _FIRST_UPLINK_TIMEOUT_S
    )


def _convert_statistics(
    settings: DeliverySettings, sub_band: SubBand, hours: list[GatewayHour], fragment_bytes: int, now: float
) -> Measurement:
    """A gateway that has just heard a collar, and has counted no uplink, reports no statistics."""
    if not (hours and hours[-1].uplink_count):
        return Measurement(now)

    def list_charges(payload_bytes: int) -> list[Charge]:
        return [
            (
                min(hour.ends_at, now) + FRAME_CHARGE_DURATION_S,
                hour.compute_max_airtime_s(REGIONS[settings.region], sub_band, payload_bytes),
            )
            for hour in hours
        ]

    return Measurement(now, list_charges(MAX_DOWNLINK_BYTES), list_charges(fragment_bytes), is_complete=True)


def _convert_log(
    settings: DeliverySettings,
    sub_band: SubBand,
    log: GatewayLog | None,
    counted: Measurement | None,
    fragment_bytes: int,
    requested_at: float,
    now: float,
) -> Measurement:
    """The last entry counts as sent at `now`, so no error of the server's clock ends a charge early."""
    if log is None or (counted and not counted.is_complete):
        return Measurement(requested_at)
    offset_s = now - log.last_timestamp + FRAME_CHARGE_DURATION_S
    charges = Charges(counted.listed_charges if counted else ())
    for frame in log.downlinks:
        if (window := find_window(settings, frame.channel)) and window.sub_band == sub_band:
            counted_s = window.compute_airtime_s(fragment_bytes) if counted else 0.0
            airtime_s = max(window.compute_airtime_s(frame.payload_bytes) - counted_s, 0.0)
            charges.add_charge(frame.timestamp + offset_s, airtime_s)
    listed = charges.list_charges(now)
    # Any airtime can have been spent just before the first entry.
    unlogged_until = log.first_timestamp + offset_s
    return Measurement(
        requested_at, [(unlogged_until, inf), *listed], listed, is_complete=unlogged_until <= now
    )
