"""The completion times of a cell's versions, from their workloads and the observed loss.

A version waits for its gateways, and for its collars' own reports: one interval for each lost attempt. Where
uplinks collide, its last collars are heard so rarely that later versions take most slots first. So those
count too, with further edits extrapolated from the last minutes. The constants are fitted in
journal/completion-estimate.md.
"""

from collections.abc import Sequence
from math import exp, hypot, log
from statistics import fmean
from typing import NamedTuple

from cuesta.reconciler.estimates.gateway_queues import GatewayQueues
from cuesta.reconciler.estimates.workload import Workload
from cuesta.reconciler.groups.completion import compute_completion_s
from cuesta.reconciler.links.survey import LinkCounts
from cuesta.reconciler.scheduling.expected_uplinks import IDLE_INTERVAL_S, TRANSFER_INTERVAL_S
from cuesta.reconciler.settings import DeliverySettings

TYPICAL_LOSS = 0.09
PRIOR_FRAME_COUNT = 400.0
TYPICAL_PERSISTENCE = 0.5  # This is the probability that a loss follows a loss.
PRIOR_LOSS_COUNT = 10.0
# This many uplinks collide per uplink heard, for each unit of load on a gateway's channel.
COLLISION_FACTOR = 3.0
OVERTAKING_FACTOR = 9.5  # This scales the share of later work that precedes a version's last collars.
RECENT_EDIT_S = 340.0  # This is the time constant of an edit's weight in the extrapolation.
RUSH_FACTOR = 12.5  # This many collars are expected to get an edit, for each collar that recently got one.
RETRY_EXPONENT = 2.0  # Losses come in bursts, and slow the poll hints.
POLL_S = 7.5  # Each fragment takes this time in addition to its time in the queue.
P90_QUEUE_WEIGHT = 0.93
LAST_QUEUE_WEIGHT = 1.2
LAST_TAIL_WEIGHT = 0.95
GROUP_LOSS_WEIGHT = 0.3
GROUP_CONGESTION_WEIGHT = 0.7
GROUP_FREE_QUEUE_S = 450.0  # Group frames that their gateways can send within this time do not wait.
GROUP_QUEUE_WEIGHT = 1.0
RANGE_START = 0.61
RANGE_RATIO = 2.99
_MAX_PERSISTENCE = 0.9
_TYPICAL_COLLARS_PER_GATEWAY = 143
_MIN_CHANNEL_COUNT = 3


class Estimate(NamedTuple):
    """Seconds from now."""

    p90_s: float
    last_s: float  # This is the median time for the last collar.
    last_min_s: float
    last_max_s: float


class QueuedVersion(NamedTuple):
    """The collars of a version that get it by unicast, or those that get it by group frames."""

    is_urgent: bool
    queued_at: float
    workload: Workload
    total_count: int  # This counts the version's collars, including those that already have it.
    age_s: float
    # With group frames, these are the times until each sampled member's burst.
    burst_delays_s: tuple[float, ...] = ()


class CellSummary(NamedTuple):
    collar_count: int
    gateway_count: int  # This counts only the gateways that have received an uplink.
    channel_count: int
    link_counts: LinkCounts


def estimate_versions(
    settings: DeliverySettings, cell: CellSummary, versions: Sequence[QueuedVersion]
) -> list[Estimate]:
    """Return an estimate for each of `versions`, which are all of the cell's, in the scheduler's order."""
    collars_per_gateway = (
        cell.collar_count / cell.gateway_count if cell.gateway_count else _TYPICAL_COLLARS_PER_GATEWAY
    )
    airtime_s = fmean([each.workload.uplink_airtime_s for each in versions if each.workload.reaches] or [0])
    channel_load = (
        collars_per_gateway * airtime_s / IDLE_INTERVAL_S / max(cell.channel_count, _MIN_CHANNEL_COUNT)
    )
    congestion = COLLISION_FACTOR * channel_load
    link_loss, persistence = _estimate_loss(cell.link_counts)
    # An uplink that has collided says nothing about downlinks.
    delivery_ratio = 1 - max(link_loss - congestion / (1 + congestion), 0)
    queues = GatewayQueues(settings, cell.gateway_count, congestion, delivery_ratio)
    services = [queues.add_workload(each.workload) for each in versions]
    expected_collar_count = collars_per_gateway * _predict_edited_fraction(
        cell, [each for each in versions if not each.burst_delays_s]
    )
    overtaking_share = 1 - exp(-OVERTAKING_FACTOR * congestion)
    estimates = []
    for version, service in zip(versions, services, strict=True):
        workload = version.workload
        if version.burst_delays_s:
            estimates.append(_estimate_group_delivery(version, service.end_s, 1 - delivery_ratio, congestion))
            continue
        later_s = queues.get_busy_s(service.shares) - service.busy_s
        later_s += expected_collar_count * workload.fragments_per_collar / service.fragment_rate
        if version.is_urgent:  # Slots are kept free for it, which helps unless its uplinks are lost.
            later_s *= overtaking_share**2
        frames_per_uplink = max(workload.frames_per_uplink, 1 + congestion)
        failure = min(1 - delivery_ratio * workload.success_probability / frames_per_uplink, _MAX_PERSISTENCE)
        estimates.append(
            _combine_waits(version, service.end_s, overtaking_share * later_s, failure, persistence)
        )
    return estimates


def _estimate_loss(counts: LinkCounts) -> tuple[float, float]:
    """Return the loss and its persistence. Unlike totals, transitions are unbiased in a short survey."""
    repeated_count = counts.lost_count - counts.burst_count
    persistence = (repeated_count + TYPICAL_PERSISTENCE * PRIOR_LOSS_COUNT) / (
        repeated_count + counts.ended_burst_count + PRIOR_LOSS_COUNT
    )
    persistence = min(persistence, _MAX_PERSISTENCE)
    entry = counts.burst_count / (counts.heard_count - counts.ended_burst_count + counts.burst_count + 1)
    losses = entry / (entry + 1 - persistence), TYPICAL_LOSS
    return fmean(losses, (counts.heard_count, PRIOR_FRAME_COUNT)), persistence


def _predict_edited_fraction(cell: CellSummary, versions: Sequence[QueuedVersion]) -> float:
    """Return the share of the cell's collars that will soon get an edit. The newest edit is not evidence."""
    earlier_versions = sorted(versions, key=lambda each: each.age_s)[1:]
    recent_count = sum(each.total_count * exp(-each.age_s / RECENT_EDIT_S) for each in earlier_versions)
    idle_count = max(cell.collar_count - sum(each.total_count for each in versions), 1)
    return idle_count / cell.collar_count * (1 - exp(-RUSH_FACTOR * recent_count / idle_count))


def _combine_waits(
    version: QueuedVersion, queue_s: float, overtaking_s: float, failure: float, persistence: float
) -> Estimate:
    def count_intervals(late_fraction: float) -> float:
        """Return when all but `late_fraction` of the collars have their first fragment on idle gateways."""
        if late_fraction >= failure:
            return (1 - late_fraction) / (1 - failure)
        return 1 + log(late_fraction / failure, max(persistence, failure))

    workload = version.workload
    polling_s = POLL_S * workload.fragments_per_collar / (1 - failure) ** RETRY_EXPONENT
    late_fraction = _get_p90_late_fraction(version)
    p90_s = hypot(
        (P90_QUEUE_WEIGHT * queue_s + overtaking_s) * (1 - late_fraction) / 0.9,
        IDLE_INTERVAL_S * count_intervals(late_fraction) + polling_s * (late_fraction < 1),
    )
    last_interval_count = count_intervals(_get_last_late_fraction(version))
    tail_s = LAST_TAIL_WEIGHT * IDLE_INTERVAL_S * last_interval_count
    last_s = max(hypot(LAST_QUEUE_WEIGHT * (queue_s + overtaking_s), tail_s + polling_s), p90_s)
    return _build_estimate(p90_s, last_s)


def _estimate_group_delivery(
    version: QueuedVersion, queue_s: float, loss: float, congestion: float
) -> Estimate:
    """A member loses a cycle if it misses both first windows, or if its receipts collide."""
    workload = version.workload
    transfer_s = TRANSFER_INTERVAL_S * workload.fragments_per_collar / (1 - loss) ** RETRY_EXPONENT
    times_s = [delay_s + transfer_s for delay_s in version.burst_delays_s]
    cycle_failure = GROUP_LOSS_WEIGHT * loss + GROUP_CONGESTION_WEIGHT * congestion
    backlog_s = GROUP_QUEUE_WEIGHT * max(queue_s - GROUP_FREE_QUEUE_S, 0)
    p90_s = compute_completion_s(times_s, cycle_failure, _get_p90_late_fraction(version))
    last_s = compute_completion_s(times_s, cycle_failure, _get_last_late_fraction(version))
    return _build_estimate(p90_s + backlog_s, max(p90_s, last_s) + backlog_s)


def _get_p90_late_fraction(version: QueuedVersion) -> float:
    return min(version.total_count / 10 / version.workload.collar_count, 1)


def _get_last_late_fraction(version: QueuedVersion) -> float:
    """Return the share of collars that is expected to be late at the median time of the last one."""
    return 1 - exp(log(0.5) / version.workload.collar_count)


def _build_estimate(p90_s: float, last_s: float) -> Estimate:
    last_min_s = RANGE_START * last_s
    return Estimate(p90_s, last_s, last_min_s, last_min_s * RANGE_RATIO)
