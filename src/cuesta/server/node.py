"""Assembles one backend node, and takes it into and out of the cluster.

A node opens its port only after it has loaded its ranches, so it never answers from an empty state. It hands
its ranches to its peers before it closes the port, so a restart fails no request.
"""

import asyncio
from contextlib import suppress
from math import nan

from cuesta.domain.clock import Clock
from cuesta.server.gateways import leases, links
from cuesta.server.gateways.counter_reads import CounterReads
from cuesta.server.membership.ownership import Ownership
from cuesta.server.membership.peers import NodeStatus, Peers
from cuesta.server.network_server import NetworkServer
from cuesta.server.observability.gauges import StateCollector
from cuesta.server.observability.logs import ThrottledWarning, logger
from cuesta.server.observability.metrics import Metrics
from cuesta.server.overload import DELIVERY_POOL_SIZE
from cuesta.server.ranches import periodic_writes
from cuesta.server.ranches.foreign_versions import FOREIGN_VERSION_INTERVAL_S, check_foreign_versions
from cuesta.server.ranches.owner_view import OwnerView
from cuesta.server.ranches.registry import POLL_INTERVAL_S, Ranches
from cuesta.server.runtime.clock import MEASUREMENT_INTERVAL_S, VerifiedClock
from cuesta.server.runtime.loop_monitor import TICK_INTERVAL_S, LoopMonitor
from cuesta.server.runtime.store_monitor import STORE_CHECK_INTERVAL_S, StoreMonitor
from cuesta.server.runtime.tasks import BackgroundTasks
from cuesta.server.settings import NodeSettings
from cuesta.server.webhooks.directory import Directory
from cuesta.server.webhooks.downlinks import QueueWriters
from cuesta.server.webhooks.endpoint import WEBHOOK_PREFIX, WebhookEndpoint
from cuesta.server.webhooks.forwarding import WebhookRouter
from cuesta.server.webhooks.ingestion import Ingestion
from cuesta.server.webhooks.pacing import BatchPacer
from cuesta.server.webhooks.receipts import Receipts
from cuesta.storage.connection.database import Database
from cuesta.storage.connection.nodes import list_nodes, register_node, remove_node
from cuesta.storage.connection.replication import count_streaming_standbys
from cuesta.storage.errors import StoreUnavailableError

REGISTRATION_INTERVAL_S = 5.0
REGISTRATION_LIFETIME_S = 3600.0  # A failed node is listed as down for this long, and is then forgotten.
STANDBY_POLL_INTERVAL_S = 5.0
STARTUP_RETRY_INTERVAL_S = 0.2
SHUTDOWN_WRITE_TIMEOUT_S = 2.0


class Node:
    """Construction performs no I/O, and raises ValueError for an invalid setting."""

    def __init__(self, settings: NodeSettings, clock: Clock) -> None:
        self.settings = settings
        self.clock = VerifiedClock(clock)  # For every decision. Estimates and gauges read `clock` itself.
        self.is_serving = False
        self.interactive_request_count = 0  # Those that this process is relaying to its API workers.
        self.metrics = metrics = Metrics()
        self._is_registered = self._is_draining = self._has_clock_fault = False
        self.database = database = Database(settings.database_url, DELIVERY_POOL_SIZE)
        self.tasks = tasks = BackgroundTasks(metrics.registry)
        self.network_server = NetworkServer(settings, tasks, metrics)
        self._store_monitor = StoreMonitor(database, settings, metrics)
        ownership = Ownership(settings.node_address)
        self.ranches = ranches = Ranches(
            settings, database, ownership, tasks, lambda ranch: self.queue_writers.start_removals(ranch)
        )
        self.peers = peers = Peers(settings, tasks, self.get_status, self._update_ring)
        self.directory = Directory(database, ranches, peers, tasks)
        self.live_view = OwnerView(ownership, ranches, peers, self.get_status, clock)
        self._loop_monitor = LoopMonitor(lambda: self.webhook_endpoint.queue.length, ranches.invalidate_all)
        self.get_running_duration = self._loop_monitor.get_running_duration
        self._writes = periodic_writes.PeriodicWrites(
            database, ranches, tasks, self._loop_monitor, self.clock
        )
        receipts = Receipts(database, settings.fleet_key, tasks, metrics, settings.batch_interval_s)
        self._leases = leases.AirtimeLeases(database, ranches, tasks, self.clock)
        self._links = links.GatewayLinks(database, ranches, self.clock)
        self.queue_writers: QueueWriters = QueueWriters(
            self.network_server, self._leases, self.clock, tasks, metrics
        )
        ingestion = Ingestion(
            ranches,
            receipts,
            self.queue_writers,
            CounterReads(settings.delivery, ranches, self.network_server, tasks, self.clock),
            self._loop_monitor,
            peers,
            self.clock,
        )
        webhook_path = WEBHOOK_PREFIX + settings.delivery.network_server
        router = WebhookRouter(webhook_path, ownership, ingestion, self.directory, peers)
        pacer = BatchPacer(settings.batch_interval_s, self._may_sleep)
        self.webhook_endpoint: WebhookEndpoint = WebhookEndpoint(settings, router, pacer, metrics)
        metrics.registry.register(
            StateCollector(database, ranches, peers, self._loop_monitor, clock, self.clock)
        )

    def get_status(self) -> NodeStatus:
        return NodeStatus(
            self.settings.node_address,
            self.is_serving and not self._has_clock_fault,
            self._loop_monitor.is_overloaded,
            *self.ranches.owned_counts,
            has_clock_skew=self.clock.detect_skew(),
        )

    async def prepare(self) -> None:
        """Migrate the database and load this node's ranches, retrying while the database is unavailable."""
        self.tasks.start_periodic(self._loop_monitor.record_tick, TICK_INTERVAL_S)
        warning = ThrottledWarning("waiting_for_store")
        while True:
            try:
                await self._store_monitor.open_store()
                await self.clock.measure_skew(self.database)
                addresses = await self._exchange_registrations()
                # Peers that are starting too are not live yet. Counting them avoids loading their ranches.
                self.ranches.set_nodes([self.settings.node_address, *addresses])
                await self._links.load_cells()
                await self._leases.renew_reserve()
                await self.ranches.poll_store()
                if self.ranches.is_store_available:
                    await self.peers.send_heartbeats()
                    return
            except StoreUnavailableError as error:
                warning.log(reason=str(error))
            await asyncio.sleep(STARTUP_RETRY_INTERVAL_S)

    async def join_cluster(self) -> None:
        """Call once the port is open."""
        self.is_serving = True
        self._update_ring()
        for function, interval_s in [
            (self._poll_store, POLL_INTERVAL_S),
            (self._measure_clock_skew, MEASUREMENT_INTERVAL_S),
            (self._renew_registration, REGISTRATION_INTERVAL_S),
            (self._check_foreign_versions, FOREIGN_VERSION_INTERVAL_S),
            (self._store_monitor.check_store, STORE_CHECK_INTERVAL_S),
            (self._poll_standbys, STANDBY_POLL_INTERVAL_S),
            (self._writes.write_contacts_unless_overloaded, periodic_writes.WRITE_INTERVAL_S),
            (self._writes.write_rollout_events, periodic_writes.ROLLOUT_INTERVAL_S),
            (self._writes.write_condition_events, periodic_writes.CONDITION_INTERVAL_S),
            (self._leases.report_airtime, leases.REPORT_INTERVAL_S),
            (self._links.write_new_links, links.NEW_LINK_INTERVAL_S),
            (self._links.poll_store, links.POLL_INTERVAL_S),
        ]:
            self.tasks.start_periodic(function, interval_s)
        await self._renew_registration()
        await self.peers.send_heartbeats()
        logger.info("node_started", address=self.settings.node_address)
        if not self.settings.network_server_url and not self.settings.network_server_urls:
            logger.warning("delivery_disabled", reason="CUESTA_NETWORK_SERVER_URL is not set")

    async def leave_cluster(self) -> None:
        """Hand over all ranches. Until its port closes, this node forwards the webhooks that it receives."""
        logger.info("node_draining")
        with suppress(StoreUnavailableError, TimeoutError):
            # The successors load these contacts, and so recognise copies of uplinks that were handled here.
            await asyncio.wait_for(self._writes.write_contacts(), SHUTDOWN_WRITE_TIMEOUT_S)
        self.is_serving, self._is_draining = False, True
        self._update_ring()
        await self.peers.send_heartbeats()

    async def aclose(self) -> None:
        await self.tasks.aclose()
        with suppress(StoreUnavailableError, TimeoutError):
            async with asyncio.timeout(SHUTDOWN_WRITE_TIMEOUT_S):
                await self._writes.write_contacts()
                await self._links.write_contacts(min_interval_s=0.0)
                await self._leases.release_leases()
                if self._is_registered:
                    await remove_node(self.database, self.settings.node_address)
        await self.database.close()
        await self.tasks.aclose()  # A change notification may have started a load.
        await self.network_server.aclose()
        await self.peers.aclose()

    def _may_sleep(self) -> bool:
        """A sleep between batches would delay each round trip of this work."""
        return not (
            self.database.operation_count
            or self.ranches.load_count
            or self.network_server.removal_count
            or self.interactive_request_count
        )

    def _update_ring(self) -> None:
        addresses = self.peers.get_live_addresses()
        if self.is_serving and not self._has_clock_fault:
            self.ranches.set_nodes([self.settings.node_address, *addresses])
        elif self._is_draining or self._has_clock_fault:
            self.ranches.set_nodes(addresses or [self.settings.node_address])

    async def _poll_store(self) -> None:
        await self.ranches.poll_store()
        statuses = self.peers.get_statuses().values()
        if not self.ranches.is_store_available and statuses and not any(statuses):
            self.ranches.invalidate_all()  # Nothing answers, so this node is probably the partitioned one.

    async def _measure_clock_skew(self) -> None:
        """Hand this node's ranches to its peers for as long as it does not know the time."""
        with suppress(StoreUnavailableError):
            await self.clock.measure_skew(self.database)
        fault = self.clock.find_fault()
        if bool(fault) != self._has_clock_fault:
            self._has_clock_fault = bool(fault)
            self._update_ring()
            if fault:
                logger.error("clock_skew", reason=fault)
            else:
                logger.info("clock_valid")

    async def _check_foreign_versions(self) -> None:
        await check_foreign_versions(self.database, self.ranches, self.clock)

    async def _poll_standbys(self) -> None:
        standby_count = None
        with suppress(StoreUnavailableError):
            standby_count = await count_streaming_standbys(self.database)
        self.metrics.streaming_standbys.set(nan if standby_count is None else standby_count)

    async def _renew_registration(self) -> None:
        with suppress(StoreUnavailableError):
            await self._exchange_registrations()

    async def _exchange_registrations(self) -> list[str]:
        """Register this node, and monitor and return the other registered nodes."""
        await register_node(self.database, self.settings.node_address)
        self._is_registered = True
        addresses = [
            address
            for address, age_s in (await list_nodes(self.database)).items()
            if age_s < REGISTRATION_LIFETIME_S and address != self.settings.node_address
        ]
        self.peers.set_addresses(addresses)
        return addresses
