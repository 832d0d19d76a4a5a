"""Asks the network server which gateways it uses for a ranch, where no sent event has shown that.

Until it is known, a fragment needs the airtime of every gateway that hears its collar, however faintly.
"""

import asyncio
import time

from cuesta.node.delivery.network_server import NetworkServer
from cuesta.node.ranches.registry import Ranches
from cuesta.reconciler.airtime.gateways import GatewayLink, RanchGateways

LOOKUP_INTERVAL_S = 1.0
_RETRY_INTERVAL_S = 120.0


async def look_up_senders(ranches: Ranches, server: NetworkServer) -> None:
    async def look_up_links(ranch_id: str, links: list[GatewayLink], dev_eui: str) -> None:
        for link in links:
            link.sender_requested_at = time.monotonic()
            is_sender = await server.fetch_gateway_use(ranch_id, link.gateway.gateway_id, dev_eui)
            if is_sender is not None:
                link.is_sender = is_sender

    retry_before = time.monotonic() - _RETRY_INTERVAL_S
    await asyncio.gather(
        *(
            look_up_links(ranch.ranch_id, links, dev_eui)
            for ranch in ranches.list_all()
            if ranch.is_active
            and (links := _list_unknown_links(ranches.gateways[ranch.ranch_id], retry_before))
            and ranch.network.delivery.reads_downlink_counters
            and (dev_eui := next(iter(ranch.reconciler.groups.roster.collars), None))
        )
    )


def _list_unknown_links(gateways: RanchGateways, retry_before: float) -> list[GatewayLink]:
    links = gateways.values() if len(gateways) > 1 else ()
    return [link for link in links if link.is_sender is None and link.sender_requested_at < retry_before]
