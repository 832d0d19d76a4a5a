"""Counts what The Things Stack has sent through a gateway that it shares with another network.

No event reports its MAC commands, but its statistics have the total of each sub-band. That includes the
backend's fragments, which therefore count twice (journal/networks.md).
"""

import asyncio

from cuesta.domain.airtime import FRAME_CHARGE_DURATION_S, Charge
from cuesta.domain.clock import Clock
from cuesta.lorawan.regions import REGIONS, SubBand
from cuesta.node.delivery.network_server import NetworkServer
from cuesta.node.ranches.registry import Ranches
from cuesta.reconciler.airtime.charges import Charges
from cuesta.service.networks import Network

READ_INTERVAL_S = 10.0


class SharedGateways:
    def __init__(self, ranches: Ranches, server: NetworkServer, clock: Clock) -> None:
        self._ranches = ranches
        self._server = server
        self._clock = clock
        # By gateway id and sub-band, and then by network id and connection. Each connection counts from 0.
        self._totals: dict[tuple[str, SubBand], dict[tuple[str, str], Charge]] = {}

    async def read_statistics(self) -> None:
        networks = self._server.networks
        ranch_ids = {
            gateway_id: ranch_id
            for ranch_id, gateways in (self._ranches.gateways.items() if networks.shared_gateway_ids else ())
            for gateway_id in gateways.keys() & networks.shared_gateway_ids
        }
        await asyncio.gather(
            *(
                self._read_gateway(ranch_id, gateway_id, network, local_id)
                for gateway_id, ranch_id in ranch_ids.items()
                for network in networks.by_id.values()
                if network.delivery.must_enforce_duty_cycle
                and not network.delivery.reads_downlink_counters
                and (local_id := network.find_local_gateway_id(gateway_id))
            )
        )

    async def _read_gateway(self, ranch_id: str, gateway_id: str, network: Network, local_id: str) -> None:
        """After a failed read, the previous totals stay charged for an hour."""
        totals = await self._server.fetch_gateway_totals(network.network_id, ranch_id, local_id)
        if totals is None:
            return
        now = self._clock.get_time(ranch_id)
        for sub_band in REGIONS[network.delivery.region].sub_bands:
            earlier = self._totals.get((gateway_id, sub_band), {})
            charges = {key: charge for key, charge in earlier.items() if charge[0] > now}
            charge = now + FRAME_CHARGE_DURATION_S, totals.sum_airtime_s(sub_band)
            charges[network.network_id, totals.connection_id] = charge
            self._totals[gateway_id, sub_band] = charges
            account = self._ranches.gateway_table[gateway_id].get_account(sub_band)
            account.server_totals = Charges(charges.values())
