"""Asks the network server which gateways it uses for a ranch, where no sent event has shown that.

Until it is known, a fragment needs the airtime of every gateway that hears its collar, however faintly.
"""

import asyncio
import time

from cuesta.node.delivery.network_server import NetworkServer
from cuesta.node.ranches.registry import Ranches

LOOKUP_INTERVAL_S = 1.0
_RETRY_INTERVAL_S = 120.0


async def look_up_senders(ranches: Ranches, server: NetworkServer) -> None:
    async def look_up_links(ranch_id: str, dev_eui: str) -> None:
        for gateway_id, link in list(ranches.gateways[ranch_id].items()):
            if link.is_sender is None and time.monotonic() > link.sender_requested_at + _RETRY_INTERVAL_S:
                link.sender_requested_at = time.monotonic()
                if (is_sender := await server.fetch_gateway_use(ranch_id, gateway_id, dev_eui)) is not None:
                    link.is_sender = is_sender

    await asyncio.gather(
        *(
            look_up_links(ranch.ranch_id, dev_eui)
            for ranch in ranches.list_all()
            if ranch.is_active
            and ranch.network.delivery.reads_downlink_counters
            and len(ranches.gateways[ranch.ranch_id]) > 1
            and (dev_eui := next(iter(ranch.reconciler.groups.roster.collars), None))
        )
    )
