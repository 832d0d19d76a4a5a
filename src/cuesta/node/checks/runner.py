"""Assembles the periodic checks of a node's ranches."""

from cuesta.domain.clock import Clock
from cuesta.node.checks import packing, rollouts, screening, signals
from cuesta.node.checks.conditions import ConditionChecks
from cuesta.node.membership.ownership import Ownership
from cuesta.node.observability.ranch_health import RanchHealthMonitor
from cuesta.node.ranches.registry import Ranches
from cuesta.service.runtime.loop_monitor import LoopMonitor
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.storage.connection.database import Database


class Checks:
    def __init__(
        self,
        database: Database,
        ranches: Ranches,
        ownership: Ownership,
        tasks: BackgroundTasks,
        loop_monitor: LoopMonitor,
        clock: Clock,
    ) -> None:
        self.signals = signals.SignalPolls(database, ranches, ownership, tasks, clock)
        self.rollouts = rollouts.RolloutChecks(database.background, ranches, tasks, clock)
        self.health = RanchHealthMonitor(database.background, ranches, tasks, clock)
        self._conditions = ConditionChecks(database.background, ranches, tasks, loop_monitor, clock)
        self._packing = packing.Packing(database.background, ranches, tasks, clock)
        self._tasks = tasks

    def start_tasks(self) -> None:
        self._tasks.start_periodic(self.signals.poll_signals, signals.INTERVAL_S)
        self._tasks.start_periodic(self.rollouts.poll_due_ranches, rollouts.INTERVAL_S)
        self._tasks.start_periodic(self.health.measure_health, screening.STEP_INTERVAL_S)
        self._tasks.start_periodic(self._conditions.check_conditions, screening.STEP_INTERVAL_S)
        self._tasks.start_periodic(self._packing.pack_due_ranches, packing.INTERVAL_S)
        self._tasks.start_periodic(self._packing.erase_transferred_positions, packing.INTERVAL_S)
