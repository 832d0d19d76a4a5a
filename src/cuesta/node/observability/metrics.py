"""The Prometheus metrics of one node. `alerts.yml` holds the alert rules that use them."""

from math import nan

from prometheus_client import CollectorRegistry, Counter, Gauge, Histogram, ProcessCollector

# 0.1 s is ChirpStack's default enqueue deadline.
from cuesta.storage.connection.replication import Redundancy

_LATENCY_BUCKETS_S = (0.001, 0.005, 0.025, 0.05, 0.1, 0.25, 1.0)


class Metrics:
    def __init__(self) -> None:
        self.registry = CollectorRegistry()
        ProcessCollector(registry=self.registry)
        self.queue_updates = self._add_counter("queue_updates", "Requests to the downlink queue API.")
        self.network_failures = Counter(
            "cuesta_network_failures", "Failed requests to each network.", ["network"], registry=self.registry
        )
        self.group_frames = self._add_counter("group_frames", "Group frames given to the network.")
        self.receipt_claims = self._add_counter("receipt_claims", "Acknowledgements sent to the database.")
        self.load_balancer_checks = Counter(
            "cuesta_load_balancer_checks", "Checks by a load balancer.", registry=self.registry
        )
        self.api_responses = Counter(
            "cuesta_api_responses", "Responses of the public API.", ["status"], registry=self.registry
        )
        self.api_responses.labels(500)
        self.enqueue_duration = self._add_histogram("enqueue", "From reading an uplink to its enqueue.")
        self.commit_duration = self._add_histogram("commit", "One group commit of receipts.")
        self._streaming_standbys = Gauge(
            "cuesta_store_streaming_standbys",
            "Standbys that stream from the primary; NaN if the store is unreplicated or unavailable.",
            registry=self.registry,
        )
        self._healthy_etcd_members = Gauge(
            "cuesta_store_healthy_etcd_members",
            "Members of etcd that report a quorum and no alarm; NaN like the standbys.",
            registry=self.registry,
        )
        self._disk_free_ratio = Gauge(
            "cuesta_store_disk_free_ratio",
            "Free fraction of the fullest database disk; NaN like the standbys.",
            registry=self.registry,
        )
        self.record_redundancy(None)

    def record_redundancy(self, redundancy: Redundancy | None) -> None:
        standby_count, member_count, disk_free_ratio = redundancy or (nan, nan, nan)
        self._streaming_standbys.set(standby_count)
        self._healthy_etcd_members.set(member_count)
        self._disk_free_ratio.set(disk_free_ratio)

    def _add_counter(self, name: str, description: str) -> Counter:
        return Counter(f"cuesta_{name}", description, ["outcome"], registry=self.registry)

    def _add_histogram(self, name: str, description: str) -> Histogram:
        return Histogram(
            f"cuesta_{name}_duration_seconds", description, buckets=_LATENCY_BUCKETS_S, registry=self.registry
        )
