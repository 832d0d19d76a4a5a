"""Node-to-node requests, and failure detection that does not depend on the database.

A peer is live from a successful heartbeat until a request to it fails or it announces that it is draining.
Only requests that this node sent count as evidence, because that is the direction in which it forwards.
Nodes may disagree about who is live. That gives a ranch two owners, which wastes airtime and nothing else.
"""

import asyncio
import zlib
from collections.abc import Callable, Collection
from dataclasses import dataclass
from functools import partial
from http import HTTPStatus
from typing import Annotated, TypeVar

import msgspec

from cuesta.network.http1 import Http1Client
from cuesta.server.observability.logs import logger
from cuesta.server.runtime.tasks import BackgroundTasks
from cuesta.server.settings import NODE_ADDRESS_PATTERN, NodeSettings
from cuesta.storage.maintenance.schema import list_migration_ids

# A paused or partitioned peer is detected within the sum of these two. A killed one refuses the next request.
HEARTBEAT_INTERVAL_S = 0.5
HEARTBEAT_TIMEOUT_S = 1.5
# A node of another schema version does not answer this path, so nothing is forwarded to it.
HEARTBEAT_PATH = f"/internal/schema-{zlib.crc32(' '.join(list_migration_ids()).encode()):08x}/heartbeat"

Reply = TypeVar("Reply")


class NodeStatus(msgspec.Struct, frozen=True):
    """Both the request and the response of a heartbeat."""

    address: Annotated[str, msgspec.Meta(pattern=NODE_ADDRESS_PATTERN)]
    is_serving: bool
    is_overloaded: bool
    ranch_count: int
    collar_count: int
    has_clock_skew: bool = False


class PeerError(Exception):
    """A peer gave no valid response."""


@dataclass
class _Peer:
    client: Http1Client
    heartbeat_task: asyncio.Task[None]
    status: NodeStatus | None = None  # None unless the peer is live.


class Peers:
    def __init__(
        self,
        settings: NodeSettings,
        tasks: BackgroundTasks,
        get_own_status: Callable[[], NodeStatus],
        on_change: Callable[[], None],
    ) -> None:
        self.is_any_overloaded = False
        self._tasks = tasks
        self._get_own_status = get_own_status
        self._on_change = on_change
        self._peers: dict[str, _Peer] = {}
        self._token = settings.node_token
        self._tls_context = settings.tls.create_client_context() if settings.tls else None

    def get_statuses(self) -> dict[str, NodeStatus | None]:
        return {address: peer.status for address, peer in self._peers.items()}

    def get_live_addresses(self) -> list[str]:
        return [address for address, peer in self._peers.items() if peer.status]

    def set_addresses(self, addresses: Collection[str]) -> None:
        """Monitor the registered peers `addresses`, and forget every other peer that is not live."""
        for address in addresses:
            self._add_peer(address)
        for address, status in self.get_statuses().items():
            if status is None and address not in addresses:
                peer = self._peers.pop(address)
                peer.heartbeat_task.cancel()
                peer.client.close()

    async def send_heartbeats(self) -> None:
        """Exchange statuses with every peer now."""
        await asyncio.gather(*map(self._send_heartbeat, self._peers))

    def receive_heartbeat(self, status: NodeStatus) -> NodeStatus:
        peer = self._add_peer(status.address)
        if not status.is_serving:
            self._set_status(status.address, None, "the peer is not serving")
        elif peer.status is None:
            self._tasks.start(self._send_heartbeat(status.address))
        return self._get_own_status()

    async def post(
        self, address: str, target: bytes, body: bytes, content_type: bytes, timeout_s: float
    ) -> tuple[int, bytes]:
        """Return the status and body of the response. A connection failure marks the peer as failed."""
        try:
            response = await self._add_peer(address).client.send_request(
                b"POST", target, content_type, body, timeout_s
            )
        except TimeoutError:
            raise PeerError(f"{address} did not answer within {timeout_s} s") from None
        except OSError as error:
            self._set_status(address, None, str(error))
            raise PeerError(f"request to {address} failed: {error}") from error
        return response.status, response.body

    async def call(
        self, address: str, path: str, message: object, reply_type: type[Reply], timeout_s: float
    ) -> Reply:
        status, body = await self.post(
            address, path.encode(), msgspec.json.encode(message), b"application/json", timeout_s
        )
        if status != HTTPStatus.OK:
            raise PeerError(f"{address}{path} returned {status}")
        try:
            return msgspec.json.decode(body, type=reply_type)
        except ValueError as error:
            raise PeerError(f"{address}{path} returned an invalid body: {error}") from error

    async def aclose(self) -> None:
        for peer in self._peers.values():
            peer.client.close()

    def _add_peer(self, address: str) -> _Peer:
        if address not in self._peers:
            task = self._tasks.start_periodic(partial(self._send_heartbeat, address), HEARTBEAT_INTERVAL_S)
            url = f"{'https' if self._tls_context else 'http'}://{address}"
            self._peers[address] = _Peer(Http1Client(url, self._token, self._tls_context), task)
        return self._peers[address]

    async def _send_heartbeat(self, address: str) -> None:
        try:
            own_status = self._get_own_status()
            status = await self.call(address, HEARTBEAT_PATH, own_status, NodeStatus, HEARTBEAT_TIMEOUT_S)
        except PeerError as error:
            self._set_status(address, None, str(error))
        else:
            is_live = status.is_serving and status.address == address
            self._set_status(address, status if is_live else None, "the peer is not serving")

    def _set_status(self, address: str, status: NodeStatus | None, failure_reason: str) -> None:
        peer = self._peers.get(address)
        if peer is None:
            return
        was_live, peer.status = peer.status is not None, status
        self.is_any_overloaded = any(
            each.status and each.status.is_overloaded for each in self._peers.values()
        )
        if was_live == (status is not None):
            return
        if was_live:
            logger.warning("peer_down", peer=address, reason=failure_reason)
        else:
            logger.info("peer_up", peer=address)
        self._on_change()
