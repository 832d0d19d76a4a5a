"""Sends queue updates through a peer while this node cannot reach their network server.

Handing over the node's ranches instead would also move those of every other network. A server is probed only
after a request has failed, so healthy networks cost nothing.
"""

import asyncio
import random
from contextlib import closing
from typing import Any
from urllib.parse import urljoin

from cuesta.integrations.dialect import Dialect
from cuesta.integrations.reachability import ServerProbe
from cuesta.lorawan.events import QueueUpdate
from cuesta.node.membership.dependencies import PROBE_INTERVAL_S
from cuesta.node.networks.clients import ENQUEUE_TIMEOUT_S
from cuesta.node.networks.table import NetworkTable
from cuesta.reconciler.downlinks.machine import Signal
from cuesta.service.connections.outbound import CallError
from cuesta.service.logs import logger
from cuesta.service.membership.peers import Peers
from cuesta.service.runtime.tasks import BackgroundTasks

RELAY_PROCEDURE = "update_queue"

RequestResult = tuple[Signal, str | None]  # The second element is any error message.
_RESULT_TYPE: Any = RequestResult
ServerKey = tuple[str, str | None]  # The network's id, and the URL for a ranch.


class Relay:
    def __init__(self, networks: NetworkTable, peers: Peers, tasks: BackgroundTasks) -> None:
        self.unreachable_servers: set[ServerKey] = set()
        self._networks = networks
        self._peers = peers
        self._tasks = tasks
        self._probed_servers: set[ServerKey] = set()

    def record_failure(self, server: ServerKey) -> None:
        """With only the default network, `Dependencies` hands over the ranches."""
        if len(self._networks.by_id) > 1 and server not in self._probed_servers:
            self._probed_servers.add(server)
            self._tasks.start(self._probe_until_reachable(server))

    async def send_update(self, ranch_id: str, update: QueueUpdate) -> RequestResult | None:
        """Return None if no peer is live."""
        if not (addresses := self._peers.get_live_addresses()):
            return None
        try:
            signal, error_message = await self._peers.call(
                random.choice(addresses),
                RELAY_PROCEDURE,
                (ranch_id, update),
                _RESULT_TYPE,
                ENQUEUE_TIMEOUT_S,
            )
        except CallError as error:
            return Signal.WRITE_UNANSWERED, str(error)
        return signal, error_message

    async def _probe_until_reachable(self, server: ServerKey) -> None:
        network_id, url = server
        network = self._networks.by_id.get(network_id)
        try:
            if network and url:
                dialect = Dialect(network.delivery.network_server)
                with closing(ServerProbe(dialect, urljoin(url, "/").rstrip("/"), network.key)) as probe:
                    while self._networks.by_id.get(network_id) == network and not await probe.is_reachable():
                        if server not in self.unreachable_servers:
                            self.unreachable_servers.add(server)
                            logger.error("network_unreachable", network_id=network_id)
                        await asyncio.sleep(PROBE_INTERVAL_S)
            self.unreachable_servers.discard(server)
            await asyncio.sleep(PROBE_INTERVAL_S)  # A server that is only slow fails many requests at once.
        finally:
            self.unreachable_servers.discard(server)
            self._probed_servers.remove(server)
