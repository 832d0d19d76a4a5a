"""Bounds the airtime whose record a restore has lost, by the gateways' statistics at the network server."""

from cuesta.domain.airtime import STATISTICS_DELAY_S, MeasuredAirtime
from cuesta.domain.clock import Clock
from cuesta.lorawan.regions import MAX_MAC_COMMAND_BYTES, REGIONS
from cuesta.protocol.capabilities import MAX_DOWNLINK_BYTES
from cuesta.reconciler.airtime.ledger import FRAME_CHARGE_DURATION_S, AirtimeAccount
from cuesta.reconciler.settings import DeliverySettings
from cuesta.server.network_server import NetworkServer
from cuesta.server.ranches.registry import Ranches
from cuesta.storage.connection.database import Database
from cuesta.storage.gateways.airtime import fetch_max_downlink_bytes

MEASUREMENT_INTERVAL_S = 5.0


async def measure_lost_airtime(
    settings: DeliverySettings, database: Database, ranches: Ranches, server: NetworkServer, clock: Clock
) -> None:
    due: dict[tuple[str, str], list[AirtimeAccount]] = {}
    for ranch_id, gateways in ranches.gateways.items():
        for account in gateways.account_use_times:
            if account.needs_measurement:
                due.setdefault((ranch_id, account.gateway_id), []).append(account)
    if not due:
        return
    # The statistics have no lengths, so each frame counts as the longest that the backend can have caused.
    fragment_bytes = (
        MAX_DOWNLINK_BYTES if settings.large_fragments else await fetch_max_downlink_bytes(database)
    )
    payload_bytes = fragment_bytes + MAX_MAC_COMMAND_BYTES
    for (ranch_id, gateway_id), accounts in due.items():
        now = clock.get_time(ranch_id)
        hours = await server.fetch_gateway_hours(ranch_id, gateway_id, now - FRAME_CHARGE_DURATION_S, now)
        # The gateway has just heard a collar. If its statistics show no uplink, it does not report them.
        has_statistics = bool(hours) and hours[-1].uplink_count > 0
        for account in accounts:
            account.needs_measurement = False  # The account's next report tells whether to try again.
            if has_statistics:
                charges = [
                    (
                        min(hour.ends_at, now) + FRAME_CHARGE_DURATION_S,
                        hour.compute_max_airtime_s(REGIONS[settings.region], account.sub_band, payload_bytes),
                    )
                    for hour in hours
                ]
                covered_until = now - STATISTICS_DELAY_S + FRAME_CHARGE_DURATION_S
                account.record_measurement(MeasuredAirtime(now, covered_until, charges))
