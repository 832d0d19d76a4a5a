"""Collects the pending versions of all ranches that share gateways, and caches their estimates."""

from collections.abc import Collection, Sequence, Sized
from math import inf
from statistics import fmean

from cuesta.domain.status import SILENCE_S
from cuesta.reconciler.estimates.model import CellSummary, Estimate, estimate_workloads
from cuesta.reconciler.estimates.workload import Workload, summarize_deliveries
from cuesta.reconciler.groups.coordinator import GroupCoordinator
from cuesta.reconciler.links.survey import LinkSurvey, sum_counts
from cuesta.reconciler.scheduling.dispatcher import Dispatcher
from cuesta.reconciler.settings import DeliverySettings
from cuesta.reconciler.transfers.delivery import Delivery

SAMPLE_SIZE = 28  # This many collars are sampled for each batch of versions.
# More versions than this are estimated in batches, which bounds the time on the event loop.
MAX_BATCH_COUNT = 64
_CACHE_LIFETIME_S = 10.0
_SILENCE_S = 3600.0  # A collar unheard for this long since its assignment is not waited for.
# A move that an unresponsive collar lacks is at risk from this long before its time.
_UNRESPONSIVE_NOTICE_S = 12 * 3600.0


class CompletionEstimator:
    def __init__(
        self,
        settings: DeliverySettings,
        dispatcher: Dispatcher,
        groups: GroupCoordinator,
        survey: LinkSurvey,
        collars: Sized,
    ) -> None:
        self._settings = settings
        self._dispatcher = dispatcher
        self._groups = groups
        self._survey = survey
        self._collars = collars
        self._batch_ids: dict[int, int] = {}  # This maps each version to the first one of its batch.
        # The keys of these are batch ids.
        self._batches: dict[int, tuple[list[int], list[Workload]]] = {}
        self._estimates: dict[int, Estimate] = {}
        self._computed_at = -inf
        dispatcher.gateways.table.estimators[id(dispatcher.gateways)] = self

    def estimate_version(self, version: int, now: float) -> Estimate | None:
        """Return None if no responsive collar awaits `version`."""
        if version not in self._dispatcher.backlog.by_version:
            return None
        self._expire_cache(now)
        if version not in self._batch_ids:
            self._describe_versions(now)
        batch_id = self._batch_ids[version]
        _, workloads = self._batches[batch_id]
        if workloads and batch_id not in self._estimates:
            self._estimates = self._serve_versions(self._describe_versions(now), now)
        return self._estimates.get(self._batch_ids[version])

    def estimate_proposal(self, sample: Sequence[Delivery], collar_count: int, now: float) -> Estimate | None:
        """Estimate an edit that is not saved. It replaces the deliveries in progress to its collars."""
        proposal = self._describe_deliveries(sample, collar_count, collar_count, now)
        if not proposal:
            return None
        replaced = [
            self._dispatcher.backlog.by_collar.get(delivery.collar.record.dev_eui) for delivery in sample
        ]
        pending = self._describe_versions(now)
        replaced_ids = [self._batch_ids[delivery.assignment.version] for delivery in replaced if delivery]
        versions = {
            batch_id: parts
            for batch_id, parts in pending.items()
            if sum(part.collar_count for part in parts) / 2
            > collar_count * replaced_ids.count(batch_id) / len(sample)
        }
        return self._serve_versions(versions | {0: proposal}, now)[0]

    def list_versions_at_risk(self, now: float) -> list[int]:
        """List the scheduled versions that some collar will probably not have stored by their time."""
        versions = []
        for version, deliveries in self._dispatcher.backlog.by_version.items():
            remaining_s = (next(iter(deliveries.values())).assignment.activate_at or 0) - now
            if remaining_s > 0:
                estimate = self.estimate_version(version, now)
                is_stalled = any(_is_stalled(delivery, now) for delivery in deliveries.values())
                if max(estimate.last_s if estimate else 0, is_stalled * _UNRESPONSIVE_NOTICE_S) > remaining_s:
                    versions.append(version)
        return versions

    def _serve_versions(self, versions: dict[int, list[Workload]], now: float) -> dict[int, Estimate]:
        gateways = self._dispatcher.gateways
        neighbours = [
            other
            for other in gateways.table.estimators.values()
            if other is not self and not gateways.keys().isdisjoint(other._dispatcher.gateways)
        ]
        entries: list[tuple[int | None, Workload]] = [
            (version, part) for version, parts in versions.items() for part in parts
        ]
        for other in neighbours:
            entries += [(None, part) for parts in other._describe_versions(now).values() for part in parts]
        entries.sort(
            key=lambda entry: (not entry[1].burst_delays_s, not entry[1].is_urgent, entry[1].queued_at)
        )
        ranches = [self, *neighbours]
        links = (link for ranch in ranches for link in ranch._dispatcher.gateways.values())
        cell = CellSummary(
            sum(len(ranch._collars) for ranch in ranches),
            len({link.gateway for link in links if link.last_seen_at}),
            max(len(ranch._survey.frequencies_hz) for ranch in ranches),
            sum_counts(ranch._survey.counts for ranch in ranches),
        )
        estimates = estimate_workloads(self._settings, cell, [workload for _, workload in entries], now)
        results: dict[int, Estimate] = {}
        for (version, _), estimate in zip(entries, estimates, strict=True):
            if version is not None:  # A version is complete when its slower part is.
                results[version] = Estimate._make(map(max, estimate, results.get(version, estimate)))
        return results

    def _expire_cache(self, now: float) -> None:
        if abs(now - self._computed_at) > _CACHE_LIFETIME_S or len(self._batches) > 2 * MAX_BATCH_COUNT:
            self._batch_ids, self._batches, self._estimates = {}, {}, {}
            self._computed_at = now

    def _describe_versions(self, now: float) -> dict[int, list[Workload]]:
        """Return the workloads of the pending versions, by batch id."""
        backlog = self._dispatcher.backlog
        self._expire_cache(now)
        for versions in self._split_versions(backlog.by_version.keys() - self._batch_ids.keys()):
            group = [delivery for version in versions for delivery in backlog.by_version[version].values()]
            heard = [delivery for delivery in group if delivery.collar.receptions] or group
            sample = heard[:: -(-len(heard) // SAMPLE_SIZE)]
            total_count = sum(backlog.peak_counts[version] for version in versions)
            workloads = self._describe_deliveries(sample, len(group), total_count, now)
            self._batches[versions[0]] = versions, workloads
            self._batch_ids |= dict.fromkeys(versions, versions[0])
        return {
            batch_id: workloads
            for batch_id, (versions, workloads) in self._batches.items()
            if workloads and not backlog.by_version.keys().isdisjoint(versions)
        }

    def _split_versions(self, versions: Collection[int]) -> list[list[int]]:
        """Urgent versions are served first, so they share no batch with the others."""
        by_urgency: tuple[list[int], list[int]] = [], []
        for version in sorted(versions):
            delivery = next(iter(self._dispatcher.backlog.by_version[version].values()))
            by_urgency[delivery.assignment.urgent].append(version)
        size = len(versions) // MAX_BATCH_COUNT + 1
        return [
            deliveries[start : start + size]
            for deliveries in by_urgency
            for start in range(0, len(deliveries), size)
        ]

    def _describe_deliveries(
        self, sample: Sequence[Delivery], pending_count: int, total_count: int, now: float
    ) -> list[Workload]:
        """Describe the responsive collars that unicast serves, and those that group frames serve."""
        unicast_sample = []
        group_sample = []
        bursts = []
        for delivery in sample:
            if not (pending_count and _is_responsive(delivery, now)):
                continue
            if next_burst := self._groups.find_next_burst(delivery, now):
                group_sample.append(delivery)
                bursts.append(next_burst)
            else:
                unicast_sample.append(delivery)

        def describe_part(part: list[Delivery]) -> Workload:
            collar_count = pending_count * len(part) / len(sample)
            return summarize_deliveries(self._settings, self._dispatcher, part, collar_count, total_count)

        parts = [describe_part(unicast_sample)] if unicast_sample else []
        if group_sample:
            part = describe_part(group_sample)
            parts.append(
                part._replace(
                    fragments_per_collar=fmean(burst.missing_count for burst in bursts),
                    collars_per_frame=part.collar_count / len({burst.address for burst in bursts}),
                    burst_delays_s=[burst.uplink_at - now for burst in bursts],
                )
            )
        return parts


def _is_stalled(delivery: Delivery, now: float) -> bool:
    """Return whether the collar is flagged, or silent since before or after its assignment."""
    return not _is_responsive(delivery, now) or 0 < delivery.collar.last_seen_at < now - SILENCE_S


def _is_responsive(delivery: Delivery, now: float) -> bool:
    silence_s = now - max(delivery.collar.last_seen_at, delivery.assignment.assigned_at)
    return delivery.condition is None and silence_s < _SILENCE_S
