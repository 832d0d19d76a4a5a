"""The clients of each network's server. No connection or circuit breaker serves two networks.

A request goes to the network that its queue address names, so a collar is answered where it last reported.
"""

from collections.abc import Awaitable, Callable

from msgspec import structs

from cuesta.domain.network_ids import DEFAULT_NETWORK_ID, split_qualified_id
from cuesta.integrations.dialect import Dialect
from cuesta.integrations.errors import NetworkServerError, NotFoundError
from cuesta.integrations.multicast_client import MulticastClient
from cuesta.integrations.queue_client import QueueClient
from cuesta.lorawan.events import QueueUpdate
from cuesta.lorawan.multicast import MulticastFrame, MulticastSession
from cuesta.node.networks.table import NetworkTable
from cuesta.service.networks import Network
from cuesta.service.runtime.tasks import BackgroundTasks

# The timeout applies to each request. With the recommended RX1 delay, an enqueue that takes longer has missed
# both receive windows.
ENQUEUE_TIMEOUT_S = 5.5


class _Clients:
    def __init__(self, network: Network) -> None:
        self.network = network
        dialect = Dialect(network.delivery.network_server)
        self.multicast = MulticastClient(
            dialect,
            network.url,
            network.ranch_urls,
            network.key,
            ENQUEUE_TIMEOUT_S,
            region=network.delivery.region,
            broker_url=network.broker_url,
            ranch_broker_urls=network.ranch_broker_urls,
            max_eirp_dbm=network.delivery.max_eirp_dbm,
        )
        self.queues = QueueClient(dialect, network.url, network.ranch_urls, network.key, ENQUEUE_TIMEOUT_S)

    async def aclose(self) -> None:
        await self.queues.aclose()
        await self.multicast.aclose()


class NetworkClients:
    """Construction raises ValueError for an invalid URL or key of the default network."""

    def __init__(self, networks: NetworkTable, tasks: BackgroundTasks) -> None:
        self._networks = networks
        self._tasks = tasks
        self._clients = {DEFAULT_NETWORK_ID: _Clients(networks.by_id[DEFAULT_NETWORK_ID])}
        networks.listeners.append(self._close_clients)

    def get_queue_client(self, network_id: str) -> QueueClient:
        return self._get_clients(network_id).queues

    def locate_gateway(self, gateway_id: str) -> tuple[QueueClient, str]:
        """Return the client of the only server that uses the gateway, and that server's id of it."""
        if gateway_id in self._networks.shared_gateway_ids:
            raise NetworkServerError(f"gateway {gateway_id} is shared, so no server has all of its records")
        network_id, local_id = split_qualified_id(gateway_id)
        return self._get_clients(network_id).queues, local_id

    async def update_queue(self, ranch_id: str, update: QueueUpdate) -> None:
        network_id, address = split_qualified_id(update.queue_address)
        if network_id != DEFAULT_NETWORK_ID:
            update = structs.replace(update, queue_address=address)
        await self._get_clients(network_id).queues.update_queue(ranch_id, update)

    def get_unsupported_reason(self, ranch_id: str) -> str | None:
        network_id = self._networks.get_ranch_network(ranch_id).network_id
        return self._get_clients(network_id).multicast.get_unsupported_reason(ranch_id)

    async def ensure_session(self, ranch_id: str, session: MulticastSession) -> None:
        await self._update_sessions(MulticastClient.ensure_session, ranch_id, session)

    async def delete_session(self, ranch_id: str, session: MulticastSession) -> None:
        await self._update_sessions(MulticastClient.delete_session, ranch_id, session)

    async def send_frame(self, ranch_id: str, frame: MulticastFrame) -> None:
        for clients, session in self._locate_sessions(ranch_id, frame.session):
            if local_ids := tuple(
                filter(None, map(clients.network.find_local_gateway_id, frame.gateway_ids))
            ):
                frame = structs.replace(frame, session=session, gateway_ids=local_ids)
                return await clients.multicast.send_frame(ranch_id, frame)
        raise NetworkServerError(f"none of {frame.gateway_ids} is on a network of ranch {ranch_id!r}")

    async def aclose(self) -> None:
        while self._clients:
            await self._clients.popitem()[1].aclose()

    async def _update_sessions(
        self,
        update: Callable[[MulticastClient, str, MulticastSession], Awaitable[None]],
        ranch_id: str,
        session: MulticastSession,
    ) -> None:
        """Raise only if all networks fail, so that an outage of one does not stop groups on the other."""
        sessions = self._locate_sessions(ranch_id, session)
        errors = []
        for clients, local_session in sessions:
            try:
                await update(clients.multicast, ranch_id, local_session)
            except NetworkServerError as error:
                errors.append(error)
        if len(errors) == len(sessions):
            raise (
                errors[0]
                if errors
                else NetworkServerError(f"ranch {ranch_id!r} has no uplink since its move")
            )

    def _locate_sessions(
        self, ranch_id: str, session: MulticastSession
    ) -> list[tuple[_Clients, MulticastSession]]:
        """Return the session on each of the ranch's networks. A group outlives a move of its ranch."""
        queue_addresses = [*self._networks.list_queue_addresses(ranch_id), session.queue_address]
        addresses = dict(map(split_qualified_id, filter(None, queue_addresses)))
        return [
            (self._get_clients(network_id), structs.replace(session, queue_address=addresses[network_id]))
            for network_id in self._networks.list_ranch_network_ids(ranch_id)
            if network_id in addresses
        ]

    def _get_clients(self, network_id: str) -> _Clients:
        clients = self._clients.get(network_id)
        if clients is None:
            if network_id not in self._networks.by_id:
                raise NotFoundError(f"network {network_id!r} was deleted")
            clients = self._clients[network_id] = _Clients(self._networks.by_id[network_id])
        return clients

    def _close_clients(self, network_ids: set[str]) -> None:
        for network_id in network_ids & self._clients.keys():
            self._tasks.start(self._clients.pop(network_id).aclose())
