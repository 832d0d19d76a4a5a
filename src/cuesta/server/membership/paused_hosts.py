"""Infers a pause of a load balancer, which cannot notice one, from the nodes on its host."""

import asyncio
import time
from math import inf
from typing import NamedTuple

from cuesta.server.connections.messages import NodeStatus
from cuesta.server.membership.peers import Peers
from cuesta.server.overload import SILENCE_TIMEOUT_S, TICK_INTERVAL_S

_RETURN_TIMEOUT_S = 2.5  # A resumed node is heard within this time, even if that takes a new connection.


class _Peer(NamedTuple):
    host_name: str
    heard_at: float
    resumed_at: float


class PausedHosts:
    def __init__(self, peers: Peers) -> None:
        self._connections = peers.connections
        self._peers: dict[str, _Peer] = {}  # The key is the address.

    def record_status(self, status: NodeStatus) -> None:
        now = time.monotonic()
        self._peers[status.address] = _Peer(status.host_name, now, now - status.running_duration_s)

    async def find_resumption_time(self, host_name: str) -> float:
        """Return when a peer on that host last resumed. Its load balancer can be heard before it is."""
        deadline = time.monotonic() + _RETURN_TIMEOUT_S
        while self._has_silent_peer(host_name) and time.monotonic() < deadline:  # noqa: ASYNC110
            await asyncio.sleep(TICK_INTERVAL_S)
        return max(
            (each.resumed_at for each in self._peers.values() if each.host_name == host_name), default=-inf
        )

    def _has_silent_peer(self, host_name: str) -> bool:
        silent_since = time.monotonic() - SILENCE_TIMEOUT_S
        return any(
            peer.host_name == host_name and peer.heard_at < silent_since and not connection.is_closed_by_host
            for address, connection in self._connections.items()
            if (peer := self._peers.get(address))
        )
