"""The real delivery path of one node: ingestion, ranches, leases, queue writers and adapters."""

import asyncio
from contextlib import suppress
from contextvars import Context
from types import SimpleNamespace

from cuesta.integrations.errors import NetworkServerError
from cuesta.node.delivery.downlinks import QueueWriters
from cuesta.node.delivery.groups import GroupRunner
from cuesta.node.delivery.network_server import NetworkServer
from cuesta.node.gateways.counter_reads import CounterReads
from cuesta.node.gateways.leases import AirtimeLeases
from cuesta.node.gateways.reserve import AirtimeReserve
from cuesta.node.membership.ownership import Ownership
from cuesta.node.networks.table import NetworkTable
from cuesta.node.observability.metrics import Metrics
from cuesta.node.ranches.registry import Ranches
from cuesta.node.webhooks.ingestion import Ingestion, await_handling
from cuesta.protocol.records import ClaimResult
from cuesta.service.connections.messages import Hints
from cuesta.service.http.asgi import HttpError
from cuesta.service.networks import build_default_network
from cuesta.service.runtime.clock import SystemClock
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.storage.errors import StoreUnavailableError
from tests.downlinks.store import current_node

RANCH_ID = "north"
_METRICS = Metrics()


class Node:
    def __init__(self, world):
        self.loaded_records = {}  # The records as the store last returned them to this node.
        self.is_running = True
        self._world = world
        self._context = Context()
        self._context.run(current_node.set, self)
        self._tasks = tasks = BackgroundTasks()
        tasks.record_failure = self._record_failure
        settings = SimpleNamespace(
            delivery=world.settings,
            fleet_key=bytes(32),
            # Nothing connects to this URL, because the transports are replaced.
            network_server_url="http://127.0.0.1:1",
            network_server_urls={},
            network_server_key="key",
            gateway_broker_url=None,
            gateway_broker_urls={},
        )
        database = SimpleNamespace(create_view=lambda _: None)  # The store's functions are replaced.
        clock = SystemClock()
        networks = NetworkTable(build_default_network(settings), settings.fleet_key)
        server = NetworkServer(networks, tasks, _METRICS)
        server.multicast = world.server
        self.ranches = ranches = Ranches(
            settings,
            database,
            Ownership("node:1"),
            tasks,
            Hints(),
            lambda ranch: self.writers.start_removals(ranch),
            networks=networks,
        )
        self._reserve = AirtimeReserve(database, ranches.gateway_table, Ownership("node:1"))
        self.leases = AirtimeLeases(database, ranches, self._reserve, tasks, clock)
        first_contacts = SimpleNamespace(save_contact=self._save_first_contact)
        self.writers = QueueWriters(server, self.leases, first_contacts, clock, tasks, _METRICS)
        self.counter_reads = CounterReads(ranches, server, tasks, clock)
        self._ingestion = Ingestion(
            ranches,
            SimpleNamespace(start_commits=self._commit_receipts),
            self.writers,
            GroupRunner(database, ranches, self.writers, server.multicast, clock, tasks),
            self.counter_reads,
            SimpleNamespace(detect_pause=lambda _: None, is_overloaded=False),
            clock,
        )

    def start_task(self, function, *arguments):
        if self.is_running:
            self._context.copy().run(self._tasks.start, function(*arguments))

    async def ingest_event(self, event):
        with suppress(HttpError):
            await await_handling(self._ingestion.ingest_event(RANCH_ID, event))

    async def load_changes(self):
        for ranch in self.ranches.list_all():
            if ranch.is_stale or ranch.revision != self._world.store.revision:
                await asyncio.wait([self.ranches.start_load(ranch)])

    async def report_airtime(self):
        await self._reserve.renew_due_shares()
        await self.leases.report_airtime()

    async def crash(self):
        self.is_running = False
        await self._tasks.aclose()

    def _commit_receipts(self, ranch, commands):
        for claim in commands.claims:
            ranch.reconciler.resolve_claim(claim, ClaimResult.RECORDED)
        return []

    async def _save_first_contact(self, ranch, contact):
        ranch.reconciler.resolve_first_contact(contact)
        return True

    def _record_failure(self, task_name, error, **fields):
        if not isinstance(error, NetworkServerError | StoreUnavailableError):
            self._world.violations.append(f"task {task_name} raised {error!r}")
