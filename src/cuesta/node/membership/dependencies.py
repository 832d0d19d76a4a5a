"""Decides whether a peer can do this node's job better, because only the peer reaches a dependency.

The dependencies are the database and each network server. An outage that affects every node moves no ranch.
"""

import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial
from math import inf

from cuesta.service.connections.messages import NodeStatus
from cuesta.service.overload import SILENCE_TIMEOUT_S
from cuesta.service.runtime.tasks import BackgroundTasks

DATABASE = "the database"
PROBE_INTERVAL_S = 1.0
_MAX_ROUND_TRIP_S = 0.1  # A load or a write of contacts needs dozens within its timeout of 5 s.
_MAX_ROUND_TRIP_RATIO = 10
_SUCCESS_LIFETIME_S = 2.5
# This exceeds `_SUCCESS_LIFETIME_S` and a heartbeat, by which nodes can disagree about a common outage.
SETTLING_TIME_S = 4.0
# An overloaded database fails any node's probes at random, and a handover would add the loads of its ranches.
OVERLOAD_SETTLING_TIME_S = 20.0

Probe = Callable[[], Awaitable[bool]]


@dataclass(slots=True)
class _Dependency:
    probed_since: float
    succeeded_at: float = -inf
    failed_at: float = -inf
    working_since: float = inf
    missing_since: float = inf  # Since this time, a peer has reached it and this node has not.

    @property
    def is_failing(self) -> bool:
        return self.failed_at > self.succeeded_at


class Dependencies:
    def __init__(self, tasks: BackgroundTasks) -> None:
        self.missing_names: set[str] = set()  # The node hands over its ranches unless this is empty.
        self.database_round_trip_s = inf
        self._tasks = tasks
        self._dependencies: dict[str, _Dependency] = {}
        self._peer_statuses: dict[str, tuple[float, NodeStatus]] = {}  # Each has its expiry time.

    def start_probe(self, name: str, probe: Probe) -> None:
        if name not in self._dependencies:
            dependency = self._dependencies[name] = _Dependency(time.monotonic())
            self._tasks.start_periodic(partial(_probe_dependency, dependency, probe), PROBE_INTERVAL_S)

    def list_reachable(self) -> list[str]:
        since = time.monotonic() - _SUCCESS_LIFETIME_S
        return [
            name
            for name, dependency in self._dependencies.items()
            if dependency.succeeded_at > max(since, dependency.failed_at)
        ]

    def is_unreachable(self, name: str) -> bool:
        """Return whether `name` is probed, and has failed or not answered for `_SUCCESS_LIFETIME_S`."""
        if (dependency := self._dependencies.get(name)) is None:
            return False
        expires_at = max(dependency.probed_since, dependency.succeeded_at) + _SUCCESS_LIFETIME_S
        return dependency.is_failing or time.monotonic() > expires_at

    def record_peer_status(self, status: NodeStatus) -> None:
        self._peer_statuses[status.address] = time.monotonic() + SILENCE_TIMEOUT_S, status

    def has_slow_database_link(self) -> bool:
        """Return whether the round trip is too long for this node's work, and far longer than a peer's."""
        return any(
            self.database_round_trip_s
            > max(_MAX_ROUND_TRIP_S, _MAX_ROUND_TRIP_RATIO * peer.database_round_trip_s)
            for peer in self._list_serving_peers()
            if DATABASE in peer.reachable_dependencies
        )

    def _is_reachable_only_by_peer(self, name: str) -> bool:
        """Return whether a serving peer reaches `name` and all that this node does, but this node fails."""
        if not self._dependencies[name].is_failing:
            return False
        names = {name, *self.list_reachable()}
        return any(names.issubset(status.reachable_dependencies) for status in self._list_serving_peers())

    def compare_with_peers(self) -> None:
        """Update `missing_names`. No ranch returns in a database outage, because it could not be loaded."""
        now = time.monotonic()
        peers = self._list_serving_peers()
        is_overloaded = 2 * sum(status.is_database_overloaded for status in peers) >= len(peers)
        for name, dependency in self._dependencies.items():
            settling_time_s = (
                OVERLOAD_SETTLING_TIME_S if is_overloaded and name == DATABASE else SETTLING_TIME_S
            )
            dependency.missing_since = (
                min(dependency.missing_since, now) if self._is_reachable_only_by_peer(name) else inf
            )
            if now - dependency.missing_since > settling_time_s:
                self.missing_names.add(name)
            elif _have_recovered(dependency, self._dependencies[DATABASE]):
                self.missing_names.discard(name)
        if not peers:
            self.missing_names.clear()

    def _list_serving_peers(self) -> list[NodeStatus]:
        now = time.monotonic()
        return [
            status
            for expires_at, status in self._peer_statuses.values()
            if status.is_serving and expires_at > now
        ]


async def _probe_dependency(dependency: _Dependency, probe: Probe) -> None:
    if await probe():
        dependency.succeeded_at = time.monotonic()
        dependency.working_since = min(dependency.working_since, dependency.succeeded_at)
    else:
        dependency.failed_at = time.monotonic()
        dependency.working_since = inf


def _have_recovered(*dependencies: _Dependency) -> bool:
    """Return whether probes have shown all of `dependencies` working together for `SETTLING_TIME_S`."""
    since = max(dependency.working_since for dependency in dependencies)
    return min(dependency.succeeded_at for dependency in dependencies) > since + SETTLING_TIME_S
