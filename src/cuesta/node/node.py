"""Assembles one backend node, and takes it into and out of the cluster.

A node opens its port only after it has loaded its ranches, so it never answers from an empty state. It hands
its ranches to its peers before it closes the port, so a restart fails no request.
"""

import asyncio
from contextlib import suppress
from math import inf

from cuesta.api.load_balancers import STAMP_PROCEDURE, LoadBalancers, Stamp
from cuesta.domain.clock import Clock
from cuesta.integrations.dialect import Dialect
from cuesta.lorawan.events import QueueUpdate
from cuesta.node.checks.runner import Checks
from cuesta.node.commits import contact_writes, stimulus_writes, track_writes
from cuesta.node.commits.first_contacts import FirstContacts
from cuesta.node.commits.late_reports import LateReports
from cuesta.node.commits.receipts import Receipts
from cuesta.node.delivery.downlinks import QueueWriters
from cuesta.node.delivery.groups import GroupRunner
from cuesta.node.delivery.network_server import NetworkServer
from cuesta.node.gateways.maintenance import GatewayMaintenance
from cuesta.node.inbound import InboundConnections
from cuesta.node.membership import coordinator
from cuesta.node.membership.cold_start import ColdStart
from cuesta.node.membership.dependencies import DATABASE
from cuesta.node.membership.health import NodeHealth
from cuesta.node.membership.ownership import Ownership
from cuesta.node.membership.registration import Registration
from cuesta.node.networks.relay import RELAY_PROCEDURE, Relay
from cuesta.node.networks.table import NetworkTable
from cuesta.node.observability.gauges import StateCollector, WebhookCollector
from cuesta.node.observability.metrics import Metrics
from cuesta.node.ranches import clock_corrections
from cuesta.node.ranches.owner_view import RANCH_VIEW_PROCEDURE, SURVEY_PROCEDURE, OwnerView, RanchQuery
from cuesta.node.ranches.registry import POLL_INTERVAL_S, STANDBY_LOAD_TIME_S, LoadedRanch, Ranches
from cuesta.node.runtime.store_monitor import STORE_CHECK_INTERVAL_S, StoreMonitor
from cuesta.node.webhooks.admission import Admission
from cuesta.node.webhooks.directory import LOOKUP_PROCEDURE, Directory
from cuesta.node.webhooks.forwarding import WebhookRouter, build_clock_error
from cuesta.node.webhooks.ingestion import Ingestion
from cuesta.node.webhooks.pending import build_store_error
from cuesta.node.workers.admission import ApiAdmission
from cuesta.service.connections.messages import PLACEMENT_PROCEDURE, Hints, NodeAddress, NodeStatus, Request
from cuesta.service.connections.outbound import (
    ConnectionSettings,
    OutboundConnection,
    build_unavailable_error,
)
from cuesta.service.http.asgi import HttpError
from cuesta.service.logs import ThrottledWarning, logger
from cuesta.service.membership.peers import Peers
from cuesta.service.networks import build_default_network
from cuesta.service.overload import (
    DELIVERY_POOL_SIZE,
    HEARTBEAT_INTERVAL_S,
    LOOKUP_TIMEOUT_S,
    SILENCE_TIMEOUT_S,
    TICK_INTERVAL_S,
)
from cuesta.service.runtime.clock import VerifiedClock
from cuesta.service.runtime.loop_monitor import CpuContention, LoopMonitor
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.service.settings import AcceptedTokens, NodeSettings
from cuesta.service.webhooks.endpoint import WebhookEndpoint
from cuesta.service.webhooks.outcomes import OutcomeCounts
from cuesta.service.webhooks.priorities import Classifier
from cuesta.service.webhooks.sources import SOURCES_PROCEDURE, WebhookSources
from cuesta.service.webhooks.webhook import Webhook
from cuesta.storage.connection.database import Database
from cuesta.storage.errors import StoreUnavailableError
from cuesta.storage.maintenance.schema import compute_compatibility_digest
from cuesta.storage.networks.records import NETWORKS_CHANGE_ID
from cuesta.storage.ranches.ranch_records import list_ranch_ids

STARTUP_RETRY_INTERVAL_S = 0.2
SHUTDOWN_WRITE_TIMEOUT_S = 2.0
# A node of an incompatible release does not answer this path, so nothing is forwarded to it.
PEER_PATH = f"/internal/schema-{compute_compatibility_digest()}/peer"
_CONNECT_PROCEDURE = "connect_peer"
_USED_RANCHES_PROCEDURE = "list_recently_used"


class Node:
    """Construction performs no I/O, and raises ValueError for an invalid setting."""

    def __init__(self, settings: NodeSettings, clock: Clock) -> None:
        self.settings = settings
        # Every decision uses the verified clock. Estimates and gauges read `clock` itself.
        self.clock = VerifiedClock(clock)
        self.is_serving = False
        self.metrics = metrics = Metrics()
        self._is_draining = False
        self.database = database = Database(settings.database_url, DELIVERY_POOL_SIZE)
        self.tasks = tasks = BackgroundTasks(metrics.registry)
        self.networks = networks = NetworkTable(build_default_network(settings), settings.fleet_key)
        self.network_server = NetworkServer(networks, tasks, metrics, self.clock)
        self._store_monitor = StoreMonitor(database, settings, metrics)
        self._ownership = ownership = Ownership(settings.node_address)
        self._cold_start = ColdStart()
        self._hints = Hints()
        self._classifier = Classifier()
        outcomes = OutcomeCounts()
        self.ranches = ranches = Ranches(
            settings,
            database.urgent,
            ownership,
            tasks,
            self._hints,
            self._handle_ranch_change,
            clock,
            networks,
        )
        tls_context = settings.tls.create_client_context() if settings.tls else None
        peer_settings = ConnectionSettings(
            PEER_PATH, settings.node_token, tls_context, settings.tls_server_name
        )
        self.peers = peers = Peers(peer_settings, self, outcomes, tasks, self.reaches_database)
        self.network_server.relay = Relay(networks, peers, tasks)
        self.load_balancers = LoadBalancers(settings.load_balancer_urls, peers)
        self._directory = Directory(database, ranches, peers, tasks)
        self._admission = Admission(self._handle_batch, outcomes, settings.batch_interval_s)
        self.connections = InboundConnections(
            self._admission, outcomes, tasks, self.get_status, self._record_news
        )
        self._loop_monitor = LoopMonitor(
            self._admission.queue, self.connections.is_shedding, self._recover_from_pause
        )
        self._health = NodeHealth(
            database,
            self.network_server,
            ownership,
            peers,
            self._loop_monitor,
            tasks,
            self.clock,
            self.update_owners,
        )
        self._registration = Registration(database, settings.node_address, peers, tasks)
        self.get_latest_pause = self._loop_monitor.get_latest_pause
        self.live_view = OwnerView(ownership, ranches, peers, self.get_status, self._loop_monitor, clock)
        self._coordinator = coordinator.Coordinator(database, ownership, ranches, peers, self._loop_monitor)
        self.checks = Checks(database, ranches, ownership, tasks, self._loop_monitor, self.clock)
        self._clock_corrections = clock_corrections.ClockCorrections(database, ranches, clock, self.clock)
        first_contacts = FirstContacts(database, ranches, tasks)
        self._contact_writes = contact_writes.ContactWrites(
            database.urgent, ranches, first_contacts, self._loop_monitor
        )
        self._stimulus_writes = stimulus_writes.StimulusWrites(database, ranches)
        self._track_writes = track_writes.TrackWrites(database, ranches, self.clock)
        late_reports = LateReports(database.urgent, settings.fleet_key, self.clock, tasks)
        receipts = Receipts(
            database.urgent,
            settings.fleet_key,
            tasks,
            metrics,
            settings.batch_interval_s,
            self._contact_writes,
            self.checks.rollouts.request_poll,
        )
        self._gateways = GatewayMaintenance(
            database, ranches, ownership, self._coordinator, self.network_server, tasks, self.clock
        )
        self.queue_writers: QueueWriters = QueueWriters(
            self.network_server,
            self._gateways.leases,
            first_contacts,
            self.clock,
            tasks,
            metrics,
        )
        self._group_runner = GroupRunner(
            database, ranches, self.queue_writers, self.network_server.multicast, self.clock, tasks
        )
        ingestion = Ingestion(
            ranches,
            receipts,
            self.queue_writers,
            self._group_runner,
            self._gateways.counter_reads,
            self._loop_monitor,
            self.clock,
        )
        contention = CpuContention()
        self.api_admission = ApiAdmission(
            lambda: max(
                self.connections.late_receipts_reported_at,
                min(ingestion.deadlines.late_commit_at, self._loop_monitor.overloaded_at),
            ),
            # With idle CPUs, the API's workers do not cause the overload, and limiting them would not end it.
            lambda: self._loop_monitor.overloaded_at if contention.is_contended() else -inf,
        )
        self._router = WebhookRouter(
            ownership, ranches, ingestion, self._directory, late_reports, peers, outcomes, self._hints
        )
        webhook_tokens = AcceptedTokens(settings.webhook_token, settings.webhook_token_alternate)
        self.webhook_endpoint = WebhookEndpoint(
            WebhookSources(Dialect(settings.delivery.network_server), webhook_tokens),
            self._classifier,
            self._admission.add_webhook,
            outcomes,
        )
        database.add_change_listener(self.announce_change)
        networks.listeners.append(self._announce_networks)
        self._add_procedures()
        metrics.registry.register(self.checks.health)
        metrics.registry.register(WebhookCollector(outcomes, self.connections))
        metrics.registry.register(
            StateCollector(database, ranches, peers, self._loop_monitor, clock, self.clock)
        )

    def _add_procedures(self) -> None:
        add_procedure = self.connections.add_procedure
        add_procedure(PLACEMENT_PROCEDURE, int, self.peers.build_placement_update)
        add_procedure(coordinator.UPDATE_PROCEDURE, None, lambda _: self._coordinator.request_update())
        add_procedure(coordinator.LOAD_PROCEDURE, None, lambda _: self._coordinator.build_load_report())
        add_procedure(coordinator.COPY_PROCEDURE, list[str], self.ranches.load_copies)
        add_procedure(
            _CONNECT_PROCEDURE, NodeAddress, lambda address: self.peers.add_address(address).connect_now()
        )
        add_procedure(_USED_RANCHES_PROCEDURE, float, self.ranches.list_recently_used)
        add_procedure(SOURCES_PROCEDURE, None, lambda _: self.networks.source_list)
        add_procedure(
            RELAY_PROCEDURE,
            tuple[str, QueueUpdate],
            lambda call: self.network_server.send_request(call[0], call[1], may_relay=False),
        )
        add_procedure(STAMP_PROCEDURE, Stamp, self.load_balancers.is_stamp_verified)
        add_procedure(LOOKUP_PROCEDURE, list[str], self._directory.find_in_memory)
        add_procedure(RANCH_VIEW_PROCEDURE, RanchQuery, self.live_view.build_ranch_view)
        add_procedure(SURVEY_PROCEDURE, str, self.live_view.build_survey)

    def find_api_refusal(self) -> HttpError | None:
        """Return why another node must serve the API."""
        if fault := self.clock.find_fault():
            return build_clock_error(fault)
        if DATABASE in self._health.dependencies.missing_names:
            return build_store_error("use another node, which reaches it")
        return None

    def get_status(self) -> NodeStatus:
        ranch_count, collar_count = self.ranches.owned_counts
        return NodeStatus(
            address=self.settings.node_address,
            is_serving=self.is_serving and self._health.is_healthy,
            ranch_count=ranch_count,
            collar_count=collar_count,
            has_clock_skew=self.clock.detect_skew(),
            placement_version=self.peers.placement.version,
            unheard_addresses=self.peers.list_unheard_addresses(),
            reachable_dependencies=self._health.dependencies.list_reachable(),
            database_round_trip_s=self._health.dependencies.database_round_trip_s,
            is_database_unreachable=not self.reaches_database(),
            is_database_overloaded=self.database.is_throttled,
            has_database_clock_stepped=self.clock.has_database_clock_stepped(),
            networks_revision=self.networks.source_list.revision,
        )

    def reaches_database(self) -> bool:
        return not self._health.dependencies.is_unreachable(DATABASE)

    def update_owners(self) -> None:
        own_address = self.settings.node_address
        addresses = self.peers.get_live_addresses()
        self._cold_start.update_awaited(addresses)
        if self._is_draining or not self._health.is_healthy:
            addresses = addresses or [own_address]
        elif self.is_serving:
            addresses += own_address, *self._cold_start.awaited_addresses
        else:  # Peers that are starting too are not live yet. Counting them avoids loading their ranches.
            addresses = [own_address, *self.peers.connections, *self._cold_start.awaited_addresses]
        self.ranches.set_placement(self.peers.placement, addresses)
        self._send_status()

    def _send_status(self) -> None:
        self.connections.send_status(list(self.peers.connections), self.ranches.get_takeover_times())

    def record_heartbeat(self, connection: OutboundConnection, status: NodeStatus) -> None:
        self._record_status(status)

    def record_takeovers(self, address: str, ages_s: dict[str, float]) -> None:
        if address != self.settings.node_address:
            self.ranches.record_takeovers(ages_s)

    def _record_news(self, request: Request) -> None:
        for status in request.peer_statuses:
            self._record_status(status)
        if request.takeover_ages_s:
            self.ranches.record_takeovers(request.takeover_ages_s)
        for ranch_id in request.changed_ranch_ids:
            self._handle_notification(ranch_id)

    def _handle_notification(self, ranch_id: str) -> None:
        if ranch_id == NETWORKS_CHANGE_ID:
            self.tasks.start(self._poll_networks())
        else:
            self.ranches.handle_notification(ranch_id)

    def _announce_networks(self, _network_ids: set[str]) -> None:
        self.webhook_endpoint.sources.set_source_list(self.networks.source_list)
        self._send_status()

    async def _poll_networks(self) -> None:
        with suppress(StoreUnavailableError):
            await self.networks.poll_store(self.database)

    def _record_status(self, status: NodeStatus) -> None:
        if status.address != self.settings.node_address:  # An ingress can know this node by two addresses.
            self.clock.record_peer_report(
                status.address, status.has_clock_skew, status.has_database_clock_stepped
            )
            self._health.dependencies.record_peer_status(status)

    def announce_change(self, ranch_id: str) -> None:
        """Notify the holders of a ranch that this node or one of its workers has changed."""
        if ranch_id == NETWORKS_CHANGE_ID:
            holders = [self.settings.node_address, *self.peers.connections]
        else:
            holders = self._ownership.find_holders(ranch_id)
        for address in self.peers.connections.keys() & holders:
            self.peers.connections[address].send_change(ranch_id)
        if self.settings.node_address in holders:
            self._handle_notification(ranch_id)

    def record_hints(self, hints: Hints) -> None:
        self._classifier.update_pending(hints.is_pending)

    def reroute_webhook(self, webhook: Webhook) -> None:
        """`forwarding` sends the webhook to the next owner."""
        webhook.respond(
            build_unavailable_error(
                f"the node is no longer live, and cannot serve ranch {webhook.ranch_id!r}"
            )
        )

    async def load_initial_state(self) -> None:
        """Migrate the database and load this node's ranches, retrying while the database is unavailable."""
        self.tasks.start_periodic(self._run_tick, TICK_INTERVAL_S)
        self.load_balancers.start_probes(self.tasks)
        warning = ThrottledWarning("waiting_for_store")
        while True:
            try:
                await self._store_monitor.open_store()
                await self.clock.measure_skew(self.database)
                await self._registration.exchange_registrations()
                await self.networks.poll_store(self.database)
                await self._coordinator.load_placement()
                await self._load_ranches()
                if self.ranches.is_store_available:
                    await self.peers.connect_now()
                    return
            except StoreUnavailableError as error:
                warning.log(reason=str(error))
            await asyncio.sleep(STARTUP_RETRY_INTERVAL_S)

    async def _load_ranches(self) -> None:
        await self.peers.connect_now()
        # A node that stops removes its registration, and one that is starting may not have renewed it yet.
        placed = self.peers.placement.list_addresses()
        self._cold_start.begin(placed - {self.settings.node_address}, self.peers.get_live_addresses())
        self.update_owners()
        self._ownership.add_ranches(await list_ranch_ids(self.database))
        with self.ranches.use_load_slots(self._cold_start.load_concurrency):
            await self.ranches.poll_store(self._cold_start.standby_load_time_s)
        await self._registration.exchange_registrations()
        self._cold_start.finish_loading(self.peers.connections, self.ranches.owned_counts[1])
        self.update_owners()
        await self.ranches.poll_store(self._cold_start.standby_load_time_s)

    async def join_cluster(self) -> None:
        """Call once the port is open."""
        self._loop_monitor.forget_pause()
        self.is_serving = True
        self.update_owners()
        for function, interval_s in [
            (self._send_heartbeats, HEARTBEAT_INTERVAL_S),
            (self._update_placement, coordinator.UPDATE_INTERVAL_S),
            (self._poll_store, POLL_INTERVAL_S),
            (self._clock_corrections.rewind_ranches, clock_corrections.CHECK_INTERVAL_S),
            (self._store_monitor.poll_standbys, STORE_CHECK_INTERVAL_S),
            (self._store_monitor.check_store, STORE_CHECK_INTERVAL_S),
            (self._contact_writes.write_due_contacts, contact_writes.WRITE_INTERVAL_S),
            (self._contact_writes.retain_contacts, contact_writes.WRITE_INTERVAL_S),
            (self._stimulus_writes.write_readings, stimulus_writes.WRITE_INTERVAL_S),
            (self._track_writes.write_due_positions, track_writes.CHECK_INTERVAL_S),
        ]:
            self.tasks.start_periodic(function, interval_s)
        self._health.start_tasks()
        self._registration.start_tasks()
        self.checks.start_tasks()
        self._gateways.start_tasks()
        await self._registration.renew_registration()
        await self.peers.connect_now()
        await self.peers.call_reachable(
            _CONNECT_PROCEDURE, self.settings.node_address, object, SILENCE_TIMEOUT_S
        )
        logger.info("node_started", address=self.settings.node_address)
        if not any(each.url or each.ranch_urls for each in self.networks.by_id.values()):
            logger.warning("delivery_disabled", reason="CUESTA_NETWORK_SERVER_URL is not set")

    async def leave_cluster(self) -> None:
        """Hand over all ranches. Until its port closes, this node forwards the webhooks that it receives."""
        logger.info("node_draining")
        with suppress(StoreUnavailableError, TimeoutError):
            # The successors load these contacts, and so recognise copies of uplinks that were handled here.
            await asyncio.wait_for(self._contact_writes.write_contacts(), SHUTDOWN_WRITE_TIMEOUT_S)
        self.is_serving = False
        self._is_draining = True
        self.update_owners()

    async def aclose(self) -> None:
        await self.tasks.aclose()
        with suppress(StoreUnavailableError, TimeoutError):
            async with asyncio.timeout(SHUTDOWN_WRITE_TIMEOUT_S):
                await self._contact_writes.write_contacts()
                await self._gateways.write_final_state()
                await self._track_writes.write_positions()
                await self._stimulus_writes.write_readings()
                await self._registration.remove_registration()
        await self.database.close()
        await self.tasks.aclose()  # A change notification may have started a load.
        await self.network_server.aclose()

    def _handle_batch(self, batch: list[Webhook]) -> None:
        self._router.handle_batch(batch)

    async def _run_tick(self) -> None:
        self._loop_monitor.record_tick()
        self._admission.update_flow_control(self._loop_monitor.is_overloaded)
        self.peers.check_connections()
        if self.is_serving and self._cold_start.is_overdue():
            self.update_owners()
        self.ranches.may_be_isolated = not self.reaches_database() and not all(
            each.status for each in self.peers.connections.values()
        )
        if self._hints.is_pending or self._hints.ranch_ids:
            hints = Hints(self._hints.is_pending, self._hints.ranch_ids)
            self._hints.is_pending = {}
            self._hints.ranch_ids = {}
            self.record_hints(hints)
            self.connections.send_hints(hints)

    async def _send_heartbeats(self) -> None:
        self._send_status()

    async def _update_placement(self) -> None:
        if self.is_serving and self._health.is_healthy and self.ranches.is_store_available:
            await self._coordinator.update_placement()

    def _recover_from_pause(self, pause_s: float) -> None:
        if self.ranches.list_all():  # A starting node can stall before the database is migrated.
            self.ranches.recover_from_pause(self._list_used_ranches(pause_s))

    async def _list_used_ranches(self, pause_s: float) -> list[str]:
        """List the ranches whose webhooks a peer may have handled during a pause of this node."""
        replies = await self.peers.call_reachable(
            _USED_RANCHES_PROCEDURE, pause_s + LOOKUP_TIMEOUT_S, list[str], LOOKUP_TIMEOUT_S
        )
        if replies.keys() != self.peers.connections.keys():
            return self._ownership.list_ranch_ids()
        return [ranch_id for ranch_ids in replies.values() for ranch_id in ranch_ids]

    async def _poll_store(self) -> None:
        is_overloaded = self.database.is_throttled or self._loop_monitor.is_overloaded
        await self.ranches.poll_store(0.0 if is_overloaded else STANDBY_LOAD_TIME_S)
        statuses = self.peers.get_statuses().values()
        if not self.ranches.is_store_available and statuses and not any(statuses):
            self.ranches.invalidate_all()  # Nothing answers, so this node is probably the partitioned one.

    def _handle_ranch_change(self, ranch: LoadedRanch) -> None:
        self.queue_writers.start_removals(ranch)
        self._group_runner.start_timer(ranch)
        self.checks.rollouts.request_poll(ranch.ranch_id)
