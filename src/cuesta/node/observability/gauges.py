"""Metrics that are computed from the node's state when Prometheus scrapes it."""

from collections.abc import Iterator
from dataclasses import dataclass

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from cuesta.domain.clock import Clock
from cuesta.node.inbound import InboundConnections
from cuesta.node.ranches.registry import Ranches
from cuesta.reconciler.airtime.gateways import GatewayLink
from cuesta.service.membership.peers import Peers
from cuesta.service.runtime.clock import VerifiedClock
from cuesta.service.runtime.loop_monitor import LoopMonitor
from cuesta.service.webhooks.outcomes import OutcomeCounts
from cuesta.storage.connection.database import Database

_GATEWAYS_PER_PART = 64  # `encode_metrics` joins the parts of a family.
# Each entry maps a metric name to a field of GatewayLoad and a description.
_GATEWAY_GAUGES = {
    "pending_fragments": ("pending_fragment_count", "Fragments to deliver through this gateway."),
    "backlog_seconds": ("backlog_s", "Time that the fragments of all ranches take on this gateway."),
    "utilization_ratio": ("utilization", "Used fraction of the gateway's tightest downlink limit."),
    "uplink_delivery_ratio": ("uplink_delivery_ratio", "Fraction of its collars' uplinks that are heard."),
    "last_seen_timestamp_seconds": ("last_seen_at", "Time of the latest uplink through this gateway."),
}


@dataclass(eq=False)
class StateCollector(Collector):
    database: Database
    ranches: Ranches
    peers: Peers
    loop_monitor: LoopMonitor
    clock: Clock
    verified_clock: VerifiedClock

    def collect(self) -> Iterator[Metric]:
        owned = self.ranches.list_owned()
        is_disk_full = self.database.is_disk_full
        is_throttled = self.database.background.is_throttled
        is_available = self.ranches.is_store_available and not is_disk_full
        for name, description, value in [
            ("store_available", "1 if the database answers and can write.", is_available),
            ("store_disk_full", "1 if a write recently failed for lack of disk space.", is_disk_full),
            ("store_throttled", "1 while a slow database defers background work.", is_throttled),
            ("clock_valid", "0 while clock skew stops this node.", not self.verified_clock.find_fault()),
            ("clock_skew_seconds", "Lead over the database's clock.", self.verified_clock.get_skew_s()),
            ("event_loop_lag_seconds", "Mean delay of the event loop.", self.loop_monitor.mean_lag_s),
            ("queued_webhooks", "Mean length of the admission queue.", self.loop_monitor.mean_queue_length),
            ("overloaded", "1 while webhooks are shed, or nearly so.", self.loop_monitor.is_overloaded),
            ("placement_version", "Changes when a cell is placed or moved.", self.peers.placement.version),
            ("owned_ranches", "Ranches that this node owns.", len(owned)),
            ("owned_collars", "Collars of the owned ranches.", sum(r.reconciler.collar_count for r in owned)),
        ]:
            yield GaugeMetricFamily(f"cuesta_{name}", description, value)
        description = "Loads of all collars of a ranch, as after a takeover."
        yield CounterMetricFamily(
            "cuesta_complete_ranch_loads", description, self.ranches.complete_load_count
        )
        peers = GaugeMetricFamily("cuesta_peer_up", "1 if this node reaches the peer.", labels=["peer"])
        for address, status in self.peers.get_statuses().items():
            peers.add_metric([address], status is not None)
        yield peers
        pending = GaugeMetricFamily("cuesta_pending_collars", "Collars that await a fence.", labels=["ranch"])
        for ranch in owned:
            pending.add_metric([ranch.ranch_id], ranch.reconciler.pending_count)
        yield pending
        links = [
            (ranch.ranch_id, link)
            for ranch in owned
            for link in self.ranches.gateways[ranch.ranch_id].values()
        ]
        for start in range(0, len(links), _GATEWAYS_PER_PART):
            yield from self._collect_gateways(links[start : start + _GATEWAYS_PER_PART])

    def _collect_gateways(self, links: list[tuple[str, GatewayLink]]) -> Iterator[GaugeMetricFamily]:
        loads = [(ranch_id, link.build_load(self.clock.get_time(ranch_id))) for ranch_id, link in links]
        for name, (field_name, description) in _GATEWAY_GAUGES.items():
            family = GaugeMetricFamily(f"cuesta_gateway_{name}", description, labels=["ranch", "gateway"])
            for ranch_id, load in loads:
                if (value := getattr(load, field_name)) is not None:
                    family.add_metric([ranch_id, load.gateway_id], value)
            yield family


@dataclass(eq=False)
class WebhookCollector(Collector):
    outcomes: OutcomeCounts
    connections: InboundConnections

    def collect(self) -> Iterator[Metric]:
        webhooks = CounterMetricFamily("cuesta_webhooks", "Webhooks received.", labels=["outcome"])
        # The alert CuestaNoWebhooks needs its series before the first webhook.
        for outcome, count in {"handled": 0, **self.outcomes.counts}.items():
            webhooks.add_metric([outcome], count)
        yield webhooks
        description = "Connections accepted from ingresses and peers."
        yield CounterMetricFamily("cuesta_accepted_connections", description, self.connections.opened_count)
