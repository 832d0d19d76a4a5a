"""Estimates when the members of groups will have confirmed. Their burst times are known exactly."""

from collections.abc import Sequence
from itertools import count

from cuesta.protocol.intervals import TRANSFER_INTERVAL_S
from cuesta.reconciler.estimates.workload import Workload
from cuesta.reconciler.groups.roster import CYCLE_S

_MAX_CYCLE_FAILURE = 0.9
_LOSS_WEIGHT = 0.5  # Fitted in journal/completion-estimate.md.
_FREE_QUEUE_S = 450.0  # Group frames that their gateways can send within this time do not wait.


def estimate_group_completion_s(
    workload: Workload, queue_s: float, delivery_ratio: float, congestion: float, late_fraction: float
) -> float:
    """A member loses a cycle if it misses both first windows, or if both of its receipts collide."""
    transfer_s = TRANSFER_INTERVAL_S * workload.fragments_per_collar / delivery_ratio**2
    times_s = [delay_s + transfer_s for delay_s in workload.burst_delays_s]
    cycle_failure = _LOSS_WEIGHT * (1 - delivery_ratio) ** 2 + congestion**2
    return _compute_completion_s(times_s, cycle_failure, late_fraction) + max(queue_s - _FREE_QUEUE_S, 0)


def _compute_completion_s(
    lossless_times_s: Sequence[float], cycle_failure: float, late_fraction: float
) -> float:
    """Return when all but `late_fraction` of the members have confirmed.

    `lossless_times_s` has a sample's confirmation times without loss. Each cycle delays a member to the next
    with the probability `cycle_failure`.
    """
    cycle_failure = min(cycle_failure, _MAX_CYCLE_FAILURE)
    completions = []
    for cycle_index in count():
        remaining_fraction = cycle_failure**cycle_index
        fraction = remaining_fraction * (1 - cycle_failure) / len(lossless_times_s)
        completions += [(time_s + cycle_index * CYCLE_S, fraction) for time_s in lossless_times_s]
        if remaining_fraction < late_fraction:
            break
    completions.sort()
    waiting_fraction = 1.0
    for time_s, fraction in completions:
        waiting_fraction -= fraction
        if waiting_fraction <= late_fraction:
            return time_s
    return completions[-1][0]
