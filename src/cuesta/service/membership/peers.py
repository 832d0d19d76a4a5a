"""The nodes as one process sees them: its connection to each, which are live, and the newest placement.

None of this depends on the database. Nodes may disagree about who is live. That gives a ranch two owners,
which wastes airtime and nothing else.
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable, Collection
from contextlib import suppress
from typing import Protocol

from cuesta.service.connections.messages import PLACEMENT_PROCEDURE, Hints, NodeStatus
from cuesta.service.connections.outbound import CallError, ConnectionSettings, OutboundConnection, Result
from cuesta.service.logs import logger
from cuesta.service.membership.placement import Placement, PlacementUpdate
from cuesta.service.overload import SILENCE_TIMEOUT_S
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.service.webhooks.outcomes import OutcomeCounts
from cuesta.service.webhooks.queue import WebhookQueue
from cuesta.service.webhooks.webhook import Webhook

_KEPT_PLACEMENT_COUNT = 8  # A process with an older version gets the whole table.


class PeerListener(Protocol):
    def update_owners(self) -> None:
        """The reachable nodes, the live nodes or the placement have changed."""

    def record_heartbeat(self, connection: OutboundConnection, status: NodeStatus) -> None: ...

    def record_takeovers(self, address: str, ages_s: dict[str, float]) -> None: ...

    def record_hints(self, hints: Hints) -> None: ...

    def reroute_webhook(self, webhook: Webhook) -> None:
        """Take back a webhook whose node is no longer live."""


class Peers:
    def __init__(
        self,
        settings: ConnectionSettings,
        listener: PeerListener,
        outcomes: OutcomeCounts,
        tasks: BackgroundTasks,
        reaches_database: Callable[[], bool] = lambda: False,
    ) -> None:
        """`reaches_database` describes this process, if it is a node."""
        self._reaches_database = reaches_database
        self.placement = Placement()
        self.connections: dict[str, OutboundConnection] = {}
        self._settings = settings
        self._listener = listener
        self._outcomes = outcomes
        self._tasks = tasks
        self._connection_tasks: dict[str, asyncio.Task[None]] = {}
        self._is_live_by_address: dict[str, bool] = {}  # This holds only the reachable nodes.
        self._is_fetching_placement = False
        self._previous_placements: deque[Placement] = deque(maxlen=_KEPT_PLACEMENT_COUNT)
        self._placement_updates: dict[int, PlacementUpdate] = {}  # The key is the base version.

    def get_statuses(self) -> dict[str, NodeStatus | None]:
        """Return each known node's status, or None if it is not live."""
        is_live = self._is_live_by_address.get
        return {
            key: connection.status if is_live(key) else None for key, connection in self.connections.items()
        }

    def get_live_addresses(self) -> list[str]:
        return [address for address, is_live in self._is_live_by_address.items() if is_live]

    def get_reachable_addresses(self) -> list[str]:
        return list(self._is_live_by_address)

    def list_unheard_addresses(self) -> list[str]:
        return [address for address, peer in self.connections.items() if peer.is_heartbeat_overdue]

    def is_any_silent(self) -> bool:
        """Return whether a node's heartbeats are overdue, although its host has not closed the connection."""
        return any(
            connection.is_heartbeat_overdue and not connection.is_closed_by_host
            for connection in self.connections.values()
        )

    def are_all_silent(self) -> bool:
        """Return whether there are other nodes, and none of their hosts answers."""
        connections = self.connections.values()
        return bool(connections) and not any(
            connection.status or connection.is_closed_by_host for connection in connections
        )

    def add_address(self, address: str) -> OutboundConnection:
        if address not in self.connections:
            connection = OutboundConnection(address, self._settings, self, self._outcomes)
            self.connections[address] = connection
            self._connection_tasks[address] = self._tasks.start(connection.maintain_connection())
        return self.connections[address]

    def set_addresses(self, addresses: Collection[str]) -> None:
        """Connect to `addresses`, and forget every other node that is not reachable."""
        for address in addresses:
            self.add_address(address)
        for address in self.connections.keys() - addresses - self._is_live_by_address.keys():
            del self.connections[address]
            self._connection_tasks.pop(address).cancel()

    def adopt_placement(self, placement: Placement) -> None:
        if placement.version > self.placement.version:
            self._previous_placements.append(self.placement)
            self._placement_updates.clear()
            self.placement = placement
            self._listener.update_owners()

    def build_placement_update(self, known_version: int) -> PlacementUpdate:
        base = next(
            (kept for kept in self._previous_placements if kept.version == known_version), Placement()
        )
        if base.version not in self._placement_updates:
            self._placement_updates[base.version] = self.placement.build_update(base)
        return self._placement_updates[base.version]

    async def connect_now(self) -> None:
        await asyncio.gather(*(connection.connect_now() for connection in self.connections.values()))

    def check_connections(self) -> None:
        """Call once per tick."""
        now = time.monotonic()
        WebhookQueue.limit_total_length([connection.queue for connection in self.connections.values()], now)
        for connection in list(self.connections.values()):
            connection.record_tick(now)
        # This runs second, so that a silent node's webhooks are sent to its standby before they count as
        # late.
        for connection in list(self.connections.values()):
            connection.check_silence(now)

    def send_webhook(self, address: str, webhook: Webhook) -> None:
        if address in self._is_live_by_address:
            self.connections[address].send_webhook(webhook)
        else:
            self._listener.reroute_webhook(webhook)

    async def call(
        self, address: str, procedure: str, argument: object, result_type: type[Result], timeout_s: float
    ) -> Result:
        """Raise CallError unless the node replies within `timeout_s`."""
        return await self.add_address(address).call(procedure, argument, result_type, timeout_s)

    async def call_reachable(
        self, procedure: str, argument: object, result_type: type[Result], timeout_s: float
    ) -> dict[str, Result]:
        """Call every reachable node, and return the results of those that reply, by address."""
        results = {}

        async def call_node(address: str) -> None:
            with suppress(CallError):
                results[address] = await self.call(address, procedure, argument, result_type, timeout_s)

        await asyncio.gather(*map(call_node, self._is_live_by_address))
        return results

    def handle_hints(self, hints: Hints) -> None:
        self._listener.record_hints(hints)

    def handle_takeovers(self, address: str, ages_s: dict[str, float]) -> None:
        self._listener.record_takeovers(address, ages_s)

    def handle_status(self, connection: OutboundConnection) -> None:
        address, status = connection.address, connection.status
        was_live = self._is_live_by_address.pop(address, None)
        is_live = connection.is_live and (was_live or self._may_return(connection))
        if status:
            self._is_live_by_address[address] = is_live
            self._listener.record_heartbeat(connection, status)
            if status.placement_version > self.placement.version and not self._is_fetching_placement:
                self._is_fetching_placement = True
                self._tasks.start(self._fetch_placement(connection))
        if was_live == self._is_live_by_address.get(address):
            return
        if is_live:
            logger.info("peer_up", peer=address)
        elif was_live:
            logger.warning("peer_down", peer=address, reason=connection.failure_reason)
        self._listener.update_owners()
        if not is_live:
            for webhook in connection.withdraw_webhooks():
                self._listener.reroute_webhook(webhook)

    def _may_return(self, connection: OutboundConnection) -> bool:
        """After a partition, a node can be heard seconds before its database connections work again."""
        if connection.status and connection.status.is_database_unreachable:
            statuses = filter(None, self.get_statuses().values())
            return not self._reaches_database() and all(status.is_database_unreachable for status in statuses)
        return True

    async def _fetch_placement(self, connection: OutboundConnection) -> None:
        try:
            with suppress(CallError):  # The next status repeats the attempt.
                update = await connection.call(
                    PLACEMENT_PROCEDURE, self.placement.version, PlacementUpdate, SILENCE_TIMEOUT_S
                )
                self.adopt_placement(self.placement.apply_update(update))
        finally:
            self._is_fetching_placement = False
