"""Bounds, by the network server's records of a gateway, the airtime that the backend has no record of.

That is the airtime from before a restore, and that of the answers to devices which the API key cannot read.
"""

import asyncio

from cuesta.domain.airtime import STATISTICS_DELAY_S, Charge, MeasuredAirtime, combine_bounds, sum_charges
from cuesta.domain.clock import Clock
from cuesta.lorawan.regions import MAX_MAC_COMMAND_BYTES, REGIONS
from cuesta.lorawan.server_records import GatewayHour, GatewayLog
from cuesta.protocol.capabilities import MAX_DOWNLINK_BYTES
from cuesta.reconciler.airtime.ledger import FRAME_CHARGE_DURATION_S, AirtimeAccount, Charges
from cuesta.reconciler.links.windows import find_window
from cuesta.reconciler.settings import DeliverySettings
from cuesta.server.network_server import NetworkServer
from cuesta.server.ranches.registry import Ranches
from cuesta.storage.connection.database import Database
from cuesta.storage.gateways.airtime import fetch_max_downlink_bytes

MEASUREMENT_INTERVAL_S = 5.0
_MAX_CONCURRENT_GATEWAY_COUNT = 64  # Reading a frame log takes at least 5 s.
_LOG_THRESHOLD_FRACTION = 0.5  # The frame log is read unless the statistics show less of an allowance.


async def measure_lost_airtime(
    settings: DeliverySettings, database: Database, ranches: Ranches, server: NetworkServer, clock: Clock
) -> None:
    due: dict[tuple[str, str], list[AirtimeAccount]] = {}
    for ranch_id, gateways in ranches.gateways.items():
        for account in gateways.account_use_times:
            if account.needs_measurement or account.needs_statistics:
                due.setdefault((ranch_id, account.gateway_id), []).append(account)
    if not due:
        return
    # The statistics have no lengths, so each frame counts as the longest that the backend can have caused.
    fragment_bytes = (
        MAX_DOWNLINK_BYTES if settings.large_fragments else await fetch_max_downlink_bytes(database)
    )
    payload_bytes = fragment_bytes + MAX_MAC_COMMAND_BYTES
    slots = asyncio.Semaphore(_MAX_CONCURRENT_GATEWAY_COUNT)

    async def measure_gateway(ranch_id: str, gateway_id: str, accounts: list[AirtimeAccount]) -> None:
        async with slots:
            now = clock.get_time(ranch_id)
            hours = await server.fetch_gateway_hours(ranch_id, gateway_id, now - FRAME_CHARGE_DURATION_S, now)
            counted = {
                each: _bound_by_statistics(settings, each, hours, payload_bytes, now) for each in accounts
            }
            needs_log = any(
                not charges or sum_charges(charges, now) > _LOG_THRESHOLD_FRACTION * account.allowance_s
                for account, charges in counted.items()
                if account.needs_measurement
            )
            log = await server.fetch_gateway_log(ranch_id, gateway_id) if needs_log else None
        for account, charges in counted.items():
            # The account's next report tells whether to try again.
            account.needs_measurement = account.needs_statistics = False
            logged = _bound_by_log(settings, account, log, clock.get_time(ranch_id)) if log else []
            if bounds := list(filter(None, (charges, logged))):
                covered_until = now - STATISTICS_DELAY_S + FRAME_CHARGE_DURATION_S
                account.record_measurement(MeasuredAirtime(now, covered_until, combine_bounds(bounds, now)))

    await asyncio.gather(*(measure_gateway(*key, accounts) for key, accounts in due.items()))


def _bound_by_statistics(
    settings: DeliverySettings,
    account: AirtimeAccount,
    hours: list[GatewayHour],
    payload_bytes: int,
    now: float,
) -> list[Charge]:
    """Return no charge if the gateway, which has just heard a collar, has reported no uplink."""
    if not (hours and hours[-1].uplink_count):
        return []
    return [
        (
            min(hour.ends_at, now) + FRAME_CHARGE_DURATION_S,
            hour.compute_max_airtime_s(REGIONS[settings.region], account.sub_band, payload_bytes),
        )
        for hour in hours
    ]


def _bound_by_log(
    settings: DeliverySettings, account: AirtimeAccount, log: GatewayLog, now: float
) -> list[Charge]:
    """The last entry counts as sent at `now`, so no error of the server's clock ends a charge early."""
    offset_s = now - log.last_timestamp + FRAME_CHARGE_DURATION_S
    # The whole allowance can have been spent just before the first entry.
    charges = Charges([(log.first_timestamp + offset_s, account.allowance_s)])
    for frame in log.downlinks:
        if (window := find_window(settings, frame.channel)) and window.sub_band == account.sub_band:
            charges.add_charge(frame.timestamp + offset_s, window.compute_airtime_s(frame.payload_bytes))
    return charges.list_charges(now) or [(now, 0.0)]
