"""Estimates when the members of groups will have confirmed. Their burst times are known exactly."""

from collections.abc import Sequence
from itertools import count

from cuesta.reconciler.groups.roster import CYCLE_S

_MAX_CYCLE_FAILURE = 0.9


def compute_completion_s(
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
