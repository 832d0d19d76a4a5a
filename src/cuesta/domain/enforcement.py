"""Finds each version that a collar can have enforced between two of its receipts.

A missing receipt proves nothing: the collar can have received the version, and activated it out of coverage.
Only a receipt for a later version that arrived before the activation time rules that out.
"""

import math
from collections.abc import Mapping, Sequence

from cuesta.domain.history import Interval
from cuesta.domain.status import EARLY_ACTIVATION_S


def find_earliest_activations(
    intervals: Sequence[Interval], confirmed_times: Mapping[int, float], stored_times: Mapping[int, float]
) -> dict[int, float]:
    """Return the earliest time at which the collar can have activated each version that it can have.

    `intervals` are its versions in ascending order, and the mappings have the times of its receipts. A move
    that was reissued unchanged before it had a receipt is represented by its new version.
    """
    activation_times: dict[int, float] = {}
    # These describe the versions from the present one up to the next confirmed one.
    next_confirmed_at = math.inf
    has_fast_clock = False
    stored_intervals: list[Interval] = []
    possible_moves: set[tuple[str, float]] = set()
    for interval in reversed(intervals):
        version = interval.version
        move = (interval.edit_id, interval.due_from)
        if version in confirmed_times:
            next_confirmed_at = min(next_confirmed_at, confirmed_times[version])
            has_fast_clock = (interval.activate_at or 0) > next_confirmed_at + EARLY_ACTIVATION_S
            stored_intervals = []
            possible_moves = set()
        earliest_time = interval.assigned_at if has_fast_clock else interval.due_from
        if version in confirmed_times or (
            earliest_time <= next_confirmed_at
            and (version in stored_times or move not in possible_moves)
            and not any(
                later.assigned_at >= interval.withdrawn_at and stored_times[later.version] < earliest_time
                for later in stored_intervals
            )
        ):
            activation_times[version] = min(earliest_time, next_confirmed_at)
            possible_moves.add(move)
        if version in stored_times:
            stored_intervals.append(interval)
    return activation_times
