"""Decides whether this node may keep its ranches: it must know the time, and reach what its peers reach."""

from collections.abc import Callable
from contextlib import suppress
from functools import partial

from cuesta.node.delivery.network_server import NetworkServer
from cuesta.node.membership.dependencies import DATABASE, Dependencies
from cuesta.node.membership.ownership import Ownership
from cuesta.service.logs import logger
from cuesta.service.membership.peers import Peers
from cuesta.service.overload import HEARTBEAT_INTERVAL_S
from cuesta.service.runtime.clock import MEASUREMENT_INTERVAL_S, VerifiedClock
from cuesta.service.runtime.loop_monitor import LoopMonitor
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.storage.connection.database import Database
from cuesta.storage.errors import StoreUnavailableError


class NodeHealth:
    """`handle_change` is called whenever `is_healthy` can have changed."""

    def __init__(
        self,
        database: Database,
        network_server: NetworkServer,
        ownership: Ownership,
        peers: Peers,
        loop_monitor: LoopMonitor,
        tasks: BackgroundTasks,
        clock: VerifiedClock,
        handle_change: Callable[[], None],
    ) -> None:
        self.dependencies = Dependencies(tasks)
        self._database = database
        self._network_server = network_server
        self._ownership = ownership
        self._peers = peers
        self._loop_monitor = loop_monitor
        self._tasks = tasks
        self._clock = clock
        self._handle_change = handle_change
        self._has_clock_fault = False

    @property
    def is_healthy(self) -> bool:
        return not (self._has_clock_fault or self.dependencies.missing_names)

    def start_tasks(self) -> None:
        self._tasks.start_periodic(self._measure_clock_skew, MEASUREMENT_INTERVAL_S)
        self._tasks.start_periodic(self._compare_dependencies, HEARTBEAT_INTERVAL_S)

    async def _measure_clock_skew(self) -> None:
        """Hand this node's ranches to its peers for as long as it does not know the time."""
        with suppress(StoreUnavailableError):
            await self._clock.measure_skew(self._database.urgent)
        fault = self._clock.find_fault()
        if bool(fault) != self._has_clock_fault:
            self._has_clock_fault = bool(fault)
            self._handle_change()
            if fault:
                logger.error("clock_skew", reason=fault)
            else:
                logger.info("clock_valid")

    async def _compare_dependencies(self) -> None:
        """Hand this node's ranches to its peers for as long as only they can serve them."""
        if not self._peers.connections:
            return
        dependencies = self.dependencies
        dependencies.start_probe(DATABASE, self._probe_database)
        self._network_server.add_probes(self._ownership.take_new_ranch_ids())
        for name in self._network_server.probes:
            dependencies.start_probe(name, partial(self._network_server.is_reachable, name))
        previous_names = set(dependencies.missing_names)
        dependencies.compare_with_peers()
        if dependencies.missing_names != previous_names:
            self._handle_change()
            for name in dependencies.missing_names - previous_names:
                logger.error("dependency_unreachable", dependency=name)
            if not dependencies.missing_names:
                logger.info("ranches_reclaimed")

    async def _probe_database(self) -> bool:
        """A slow link fails too, but a slow commit does not."""
        can_commit = await self._database.can_commit()
        self.dependencies.database_round_trip_s = self._database.round_trip_s
        return can_commit and (self._loop_monitor.is_busy or not self.dependencies.has_slow_database_link())
