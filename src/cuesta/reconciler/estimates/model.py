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

from cuesta.protocol.intervals import IDLE_INTERVAL_S
from cuesta.reconciler.estimates.gateway_queues import GatewayQueues
from cuesta.reconciler.estimates.workload import Workload
from cuesta.reconciler.groups.completion import estimate_group_completion_s
from cuesta.reconciler.links.survey import LinkCounts
from cuesta.reconciler.settings import DeliverySettings

TYPICAL_LOSS = 0.09
PRIOR_FRAME_COUNT = 400.0
TYPICAL_PERSISTENCE = 0.5  # The probability that a loss follows a loss.
PRIOR_LOSS_COUNT = 10.0
# This many uplinks collide per uplink heard, for each unit of load on a gateway's channel.
COLLISION_FACTOR = 3.0
OVERTAKING_FACTOR = 9.5  # This scales the share of later work that precedes a version's last collars.
RECENT_EDIT_S = 340.0  # The time constant of an edit's weight in the extrapolation.
RUSH_FACTOR = 12.5  # This many collars are expected to get an edit, for each collar that recently got one.
LAST_QUEUE_WEIGHT = 1.2
RANGE_START = 0.61  # The range of the last collar is relative to its median time.
RANGE_END = 1.82
_MAX_PERSISTENCE = 0.9
_TYPICAL_COLLARS_PER_GATEWAY = 143
_MIN_CHANNEL_COUNT = 3


class Estimate(NamedTuple):
    """Seconds from now."""

    p90_s: float
    last_s: float  # The median time for the last collar.
    last_min_s: float
    last_max_s: float


class CellSummary(NamedTuple):
    collar_count: int
    gateway_count: int  # This counts only the gateways that have received an uplink.
    channel_count: int
    link_counts: LinkCounts


def estimate_workloads(
    settings: DeliverySettings, cell: CellSummary, workloads: Sequence[Workload], now: float
) -> list[Estimate]:
    """Return an estimate for each of `workloads`, which are all of the cell's, in the scheduler's order."""
    collars_per_gateway = (
        cell.collar_count / cell.gateway_count if cell.gateway_count else _TYPICAL_COLLARS_PER_GATEWAY
    )
    airtime_s = fmean(workload.uplink_airtime_s for workload in workloads)
    channel_load = (
        collars_per_gateway * airtime_s / IDLE_INTERVAL_S / max(cell.channel_count, _MIN_CHANNEL_COUNT)
    )
    congestion = COLLISION_FACTOR * channel_load
    link_loss, persistence = _estimate_loss(cell.link_counts)
    # An uplink that has collided says nothing about downlinks.
    delivery_ratio = 1 - max(link_loss - congestion / (1 + congestion), 0)
    queues = GatewayQueues(settings, congestion, delivery_ratio)
    services = [queues.add_workload(workload) for workload in workloads]
    unicast_workloads = [workload for workload in workloads if not workload.burst_delays_s]
    expected_collar_count = collars_per_gateway * _predict_edited_fraction(cell, unicast_workloads, now)
    overtaking_share = 1 - exp(-OVERTAKING_FACTOR * congestion)
    estimates = []
    for workload, service in zip(workloads, services, strict=True):
        p90_fraction = min(workload.total_count / 10 / workload.collar_count, 1)
        # This fraction of the collars is expected to be late at the median time of the last one.
        last_fraction = 1 - exp(log(0.5) / workload.collar_count)
        if workload.burst_delays_s:
            p90_s, last_s = (
                estimate_group_completion_s(workload, service.end_s, delivery_ratio, congestion, fraction)
                for fraction in (p90_fraction, last_fraction)
            )
        else:
            later_s = queues.get_busy_s(service.shares) - service.busy_s
            later_s += expected_collar_count * workload.fragments_per_collar / service.fragment_rate
            # Slots are kept free for an urgent version, which helps unless its uplinks are lost.
            queue_s = service.end_s + later_s * overtaking_share ** (3 if workload.is_urgent else 1)
            failure = min(
                1 - delivery_ratio * workload.success_probability / (1 + congestion), _MAX_PERSISTENCE
            )
            p90_wait_s = _compute_report_wait_s(p90_fraction, failure, persistence)
            last_wait_s = _compute_report_wait_s(last_fraction, failure, persistence)
            p90_s = hypot(queue_s * (1 - p90_fraction) / 0.9, p90_wait_s)
            last_s = hypot(LAST_QUEUE_WEIGHT * queue_s, last_wait_s)
        last_s = max(last_s, p90_s)
        # However soon its burst is, one member can lose a whole cycle.
        last_max_s = max(RANGE_END * last_s, last_s + bool(workload.burst_delays_s) * IDLE_INTERVAL_S)
        estimates.append(Estimate(p90_s, last_s, RANGE_START * last_s, last_max_s))
    return estimates


def _compute_report_wait_s(late_fraction: float, failure: float, persistence: float) -> float:
    """Return when all but `late_fraction` of the collars have their first fragment on idle gateways."""
    if late_fraction >= failure:
        return IDLE_INTERVAL_S * (1 - late_fraction) / (1 - failure)
    return IDLE_INTERVAL_S * (1 + log(late_fraction / failure, max(persistence, failure)))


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


def _predict_edited_fraction(cell: CellSummary, workloads: Sequence[Workload], now: float) -> float:
    """Return the share of the cell's collars that will soon get an edit. The newest edit is not evidence."""
    recent_count = sum(
        workload.total_count * exp(min(workload.assigned_at - now, 0) / RECENT_EDIT_S)
        for workload in sorted(workloads, key=lambda each: each.assigned_at)[:-1]
    )
    idle_count = max(cell.collar_count - sum(workload.total_count for workload in workloads), 1)
    return idle_count / cell.collar_count * (1 - exp(-RUSH_FACTOR * recent_count / idle_count))
