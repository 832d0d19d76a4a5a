"""Runs the periodic work on this node's gateways: their links, airtime reports and measurements."""

import time

from cuesta.domain.clock import Clock
from cuesta.node.delivery.network_server import NetworkServer
from cuesta.node.gateways import leases, links, measurements, reserve, senders, shared_gateways
from cuesta.node.gateways.counter_reads import OVERDUE_READ_INTERVAL_S, CounterReads
from cuesta.node.gateways.followed_logs import FollowedLogs
from cuesta.node.membership.coordinator import Coordinator
from cuesta.node.membership.ownership import Ownership
from cuesta.node.ranches.registry import Ranches
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.storage.connection.database import Database

# Where the network server keeps the duty cycle, a report only helps another node to plan.
_UNLEASED_REPORT_INTERVAL_S = 5.0


class GatewayMaintenance:
    def __init__(
        self,
        database: Database,
        ranches: Ranches,
        ownership: Ownership,
        coordinator: Coordinator,
        server: NetworkServer,
        tasks: BackgroundTasks,
        clock: Clock,
    ) -> None:
        self._reserve = reserve.AirtimeReserve(database.urgent, ranches.gateway_table, ownership)
        self.leases = leases.AirtimeLeases(database.urgent, ranches, self._reserve, tasks, clock)
        self.counter_reads = CounterReads(ranches, server, tasks, clock)
        self._links = links.GatewayLinks(database, ranches, coordinator, clock)
        self._followed_logs = FollowedLogs(ranches, server, tasks, clock)
        self._shared_gateways = shared_gateways.SharedGateways(ranches, server, clock)
        self._database = database
        self._ranches = ranches
        self._server = server
        self._tasks = tasks
        self._clock = clock
        self._are_measurements_started = False
        self._unleased_report_at = 0.0
        self._measured_network_ids: set[str] = set()

    def start_tasks(self) -> None:
        self._tasks.start_periodic(self._report_airtime, leases.REPORT_INTERVAL_S)
        self._tasks.start_periodic(self._reserve.renew_due_shares, reserve.CHECK_INTERVAL_S)
        self._tasks.start_periodic(self._links.write_new_links, links.NEW_LINK_INTERVAL_S)
        self._tasks.start_periodic(self._links.poll_store, links.POLL_INTERVAL_S)
        self._start_measurements()

    async def write_final_state(self) -> None:
        """Call after the last enqueue."""
        await self._links.write_contacts(min_interval_s=0.0)
        await self.leases.release_leases()

    def _start_measurements(self) -> None:
        """They are needed only once the backend has to keep the duty cycle of some network."""
        if self._ranches.gateway_table.is_leased and not self._are_measurements_started:
            self._are_measurements_started = True
            self._tasks.start_periodic(self._read_overdue_devices, OVERDUE_READ_INTERVAL_S)
            self._tasks.start_periodic(self._shared_gateways.read_statistics, shared_gateways.READ_INTERVAL_S)
            self._tasks.start_periodic(self._look_up_senders, senders.LOOKUP_INTERVAL_S)
            self._tasks.start_periodic(self._measure_airtime, measurements.MEASUREMENT_INTERVAL_S)
            self._tasks.start_periodic(
                self._followed_logs.update_streams, measurements.MEASUREMENT_INTERVAL_S
            )

    async def _report_airtime(self) -> None:
        self._start_measurements()
        if self._ranches.gateway_table.is_leased or time.monotonic() >= self._unleased_report_at:
            self._unleased_report_at = time.monotonic() + _UNLEASED_REPORT_INTERVAL_S
            await self.leases.report_airtime()

    # These three do not wait for their reads, so that a slow network server delays no other one's.
    async def _read_overdue_devices(self) -> None:
        self._tasks.start(self.counter_reads.read_overdue_devices())

    async def _look_up_senders(self) -> None:
        self._tasks.start(senders.look_up_senders(self._ranches, self._server))

    async def _measure_airtime(self) -> None:
        self._tasks.start(
            measurements.measure_airtime(
                self._database, self._ranches, self._server, self._clock, self._measured_network_ids
            )
        )
