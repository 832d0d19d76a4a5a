"""Selects the node for each webhook of one ingress process.

A wrong choice costs only time, because a node forwards what it does not own.
"""

import time
from collections.abc import Sequence
from contextlib import suppress
from functools import lru_cache

from cuesta.ingress.relay import TakeoverRelay, relay_statuses
from cuesta.service.connections.messages import Hints, NodeStatus
from cuesta.service.connections.outbound import (
    CallError,
    ConnectionSettings,
    OutboundConnection,
    build_unavailable_error,
)
from cuesta.service.http.asgi import HttpError
from cuesta.service.membership.peers import Peers
from cuesta.service.overload import HEARTBEAT_INTERVAL_S, SILENCE_TIMEOUT_S, TICK_INTERVAL_S
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.service.webhooks.outcomes import OutcomeCounts
from cuesta.service.webhooks.priorities import Classifier
from cuesta.service.webhooks.queue import WebhookQueue
from cuesta.service.webhooks.sources import SOURCES_PROCEDURE, SourceList, WebhookSources, import_adapters
from cuesta.service.webhooks.webhook import Webhook

MAX_SEND_COUNT = 2
_MAX_CACHED_ROUTE_COUNT = 2**16


@lru_cache(maxsize=1)  # An error is encoded once, so the webhooks of an outage must share one.
def _build_unrouted_error(failures: str, is_rejected: bool) -> HttpError:
    error = build_unavailable_error(f"no node is reachable ({failures})")
    if is_rejected:
        # The nodes may run another release, as during an upgrade. nginx can then post to them itself.
        error.headers = [*error.headers, (b"x-accel-redirect", b"@direct_webhook")]
    return error


class IngressRouter:
    """Learns of further nodes from those at `seed_addresses`."""

    def __init__(
        self,
        seed_addresses: Sequence[str],
        settings: ConnectionSettings,
        classifier: Classifier,
        outcomes: OutcomeCounts,
        sources: WebhookSources,
    ) -> None:
        self._sources = sources
        self._is_fetching_sources = False
        self.tasks = BackgroundTasks()
        self.peers = Peers(settings, self, outcomes, self.tasks)
        self._seed_addresses = seed_addresses
        self._classifier = classifier
        self._outcomes = outcomes
        # The keys are the DevEUIs of the collars whose URL does not name their ranch.
        self._ranch_ids: dict[str, str] = {}
        self._unrouted = WebhookQueue(self._refuse_unrouted)
        self._routable_addresses: set[str] = set()
        self._get_connection = lru_cache(_MAX_CACHED_ROUTE_COUNT)(self._select_connection)
        self._takeovers = TakeoverRelay(self._get_connection)
        self._applied_addresses: dict[str, list[str]] = {}  # The `peer_addresses` of each reachable node.

    def start_connections(self) -> None:
        self.peers.set_addresses(self._seed_addresses)
        self.tasks.start_periodic(self._check_timeouts, TICK_INTERVAL_S)
        self.tasks.start_periodic(self._report_outcomes, HEARTBEAT_INTERVAL_S)

    def get_batch_interval(self) -> float:
        """Return the time for which the busiest node asks to collect webhooks."""
        return max(
            (
                connection.batch_interval_s
                for connection in self.peers.connections.values()
                if connection.status
            ),
            default=0.0,
        )

    def route_webhook(self, webhook: Webhook) -> None:
        dev_eui = webhook.event.dev_eui
        webhook.ranch_id = self._ranch_ids.get(dev_eui, webhook.ranch_id)
        if connection := self._get_connection(webhook.ranch_id or dev_eui):
            connection.send_webhook(webhook)
        elif self._is_rejected():
            self._refuse_unrouted(webhook)
        else:
            self._unrouted.add_webhook(webhook)

    def reroute_webhook(self, webhook: Webhook) -> None:
        if webhook.send_count < MAX_SEND_COUNT:
            self.route_webhook(webhook)
        else:
            error = build_unavailable_error(f"{MAX_SEND_COUNT} nodes failed while they had the webhook")
            self._outcomes.refuse_webhook(error, webhook)

    def update_owners(self) -> None:
        # Without a live node, one that is not serving can at least state the reason.
        self._routable_addresses = set(
            self.peers.get_live_addresses() or self.peers.get_reachable_addresses()
        )
        self._get_connection.cache_clear()
        self._takeovers.resend_takeovers()
        self._update_addresses()
        for webhook in self._unrouted.take_all_webhooks():
            self.route_webhook(webhook)

    def record_heartbeat(self, connection: OutboundConnection, status: NodeStatus) -> None:
        if connection.peer_addresses is not self._applied_addresses.get(connection.address):
            self._update_addresses()
        relay_statuses(connection, self.peers.connections)
        if status.networks_revision <= self._sources.source_list.revision:
            self._sources.is_loaded = True
        elif not self._is_fetching_sources:
            self._is_fetching_sources = True
            self.tasks.start(self._fetch_sources(connection))

    async def _fetch_sources(self, connection: OutboundConnection) -> None:
        try:
            with suppress(CallError):  # The next status repeats the attempt.
                source_list = await connection.call(SOURCES_PROCEDURE, None, SourceList, SILENCE_TIMEOUT_S)
                await import_adapters(source_list.dialects.values())
                self._sources.set_source_list(source_list)
        finally:
            self._is_fetching_sources = False

    def record_takeovers(self, address: str, ages_s: dict[str, float]) -> None:
        self._takeovers.record_takeovers(address, ages_s)

    def record_hints(self, hints: Hints) -> None:
        self._classifier.update_pending(hints.is_pending)
        self._ranch_ids |= hints.ranch_ids

    def describe_failures(self) -> str:
        return "; ".join(
            f"{address}: {connection.failure_reason}"
            for address, connection in self.peers.connections.items()
        )

    def _update_addresses(self) -> None:
        """Connect to the seeds, and to every node that a reachable one knows of."""
        addresses = set(self._seed_addresses)
        self._applied_addresses = {}
        for address, connection in self.peers.connections.items():
            if connection.status:
                self._applied_addresses[address] = connection.peer_addresses
                addresses.update([connection.status.address], connection.peer_addresses)
        if self._applied_addresses:  # Otherwise any of the known nodes can be the first to return.
            self.peers.set_addresses(addresses)

    def _select_connection(self, ranch_id: str) -> OutboundConnection | None:
        if not self._routable_addresses:
            return None
        return self.peers.connections[self.peers.placement.find_owner(ranch_id, self._routable_addresses)]

    def _is_rejected(self) -> bool:
        return any(connection.is_rejected for connection in self.peers.connections.values())

    def _refuse_unrouted(self, webhook: Webhook) -> None:
        error = _build_unrouted_error(self.describe_failures(), self._is_rejected())
        self._outcomes.refuse_webhook(error, webhook)

    async def _check_timeouts(self) -> None:
        self.peers.check_connections()
        if self._unrouted.length and self._is_rejected():
            self.update_owners()
        self._unrouted.shed_late_webhooks(time.monotonic())

    async def _report_outcomes(self) -> None:
        if self._outcomes.counts and (addresses := self.peers.get_live_addresses()):
            self.peers.connections[min(addresses)].send_outcome_counts(self._outcomes.counts)
            self._outcomes.counts.clear()
