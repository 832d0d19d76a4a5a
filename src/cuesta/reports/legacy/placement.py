"""Chooses a report's time in its collar's log: the one that needs the fewest faults to explain.

The result is an estimate, and ends no escape by itself. A report that it leaves ambiguous proves nothing
and, if it is an escaped one, needs a proven successor (`report_order`).
"""

import math
from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import NamedTuple

from msgspec import structs

from cuesta.domain.timestamps import MAX_WEBHOOK_DELAY_S, MAX_WEBHOOK_LATENCY_S, have_equal_ages
from cuesta.protocol.records import Arrival, ContainmentReport
from cuesta.reports.legacy.report_order import (
    fits_between,
    get_frame_gap,
    has_certain_order,
    is_ambiguous,
    is_near_successor,
    is_ordered,
    is_proven_later,
    is_successor,
)

# Each cost is proportional to the negative logarithm of a rough probability (journal/undecidable-order.md).
_FAULT_COST = 1.0  # The cost of a rejoin, a counter reset, a clock step or a replay.
_DELAY_COST = 0.5
_UNKNOWN_OFFSET_COST = 0.4  # No known clock offset converts the timestamp to the chosen time.
_MISSING_FRAME_COST = 0.2
_MAX_MISSING_FRAME_COUNT = 8  # Losses come in bursts, and the log omits most inside reports.


class _Placement(NamedTuple):
    cost: float
    time: float
    is_time_estimated: bool
    before: ContainmentReport | None
    after: ContainmentReport | None


def place_report(log: Sequence[ContainmentReport], report: ContainmentReport) -> ContainmentReport:
    """Return `report` with its time in the sorted `log`, and with the `arrival` that its neighbours prove."""
    arrival = report.arrival
    if arrival not in (Arrival.OLD, Arrival.LATE) and _is_prompt((), report):
        return report
    best = min(
        _list_placements(log, report), key=lambda placement: (round(placement.cost, 3), -placement.time)
    )
    if arrival is Arrival.HIGHEST:
        if best.after and best.time < report.reported_at:
            arrival = Arrival.LATE
    elif arrival is not Arrival.OLD and (best.after or arrival is Arrival.LATE):
        if best.time >= report.arrived_at:
            arrival = Arrival.UNORDERED
        else:
            arrival = Arrival.OLD if _fills_gap(log, best, report) else Arrival.LATE
    return structs.replace(
        report, reported_at=best.time, arrival=arrival, is_time_estimated=best.is_time_estimated
    )


def get_earliest_time(report: ContainmentReport) -> float:
    """Return the earliest time that `place_report` can choose. Its `log` must be complete from then on."""
    time = min(report.reported_at, report.timestamp) if report.is_time_estimated else report.reported_at
    return time - MAX_WEBHOOK_DELAY_S


def find_predecessor(log: Sequence[ContainmentReport], report: ContainmentReport) -> ContainmentReport:
    """Return the report whose frame counter `report` most probably continues. `log` ends before `report`."""
    sequence_ends = [log[-1]]
    for later, earlier in pairwise(reversed(log)):
        if earlier.reported_at < report.reported_at - MAX_WEBHOOK_DELAY_S:
            break
        if not is_near_successor(earlier, later):
            sequence_ends.append(earlier)
    return min(sequence_ends, key=lambda entry: _compute_counter_cost(entry, report))


def _list_placements(log: Sequence[ContainmentReport], report: ContainmentReport) -> Iterator[_Placement]:
    # An unordered inside report is probably a replay, unless `report` belongs to its sequence.
    anchors = [
        entry
        for entry in log
        if entry.is_escaped
        or entry.arrival is not Arrival.UNORDERED
        or is_near_successor(entry, report)
        or is_near_successor(report, entry)
    ]
    is_old, is_prompt = report.arrival is Arrival.OLD, _is_prompt(log, report)
    earliest_time, latest_time = _find_time_range(anchors, report, is_prompt and not is_old)
    for before, after in pairwise([None, *anchors, None]):
        min_time = max(math.nextafter(before.reported_at, math.inf) if before else 0, earliest_time)
        max_time = min(math.nextafter(after.reported_at, 0) if after else math.inf, latest_time)
        if min_time > latest_time:
            return
        if max_time < earliest_time:
            continue
        counter_cost = _compute_counter_cost(before, report, after) - _compute_counter_cost(before, after)
        step_count = _count_clock_steps(before, report, after) - _count_clock_steps(before, after)
        cost = counter_cost + _FAULT_COST * step_count
        times = _convert_timestamp(before, report, after)
        time = next((time for time in times if min_time <= time <= max_time), times[0])
        is_exact = min_time <= time <= max_time
        time = min(max(time, min_time), max_time)

        # The webhook was delayed.
        is_replay = not is_old and time < latest_time - MAX_WEBHOOK_DELAY_S
        delay_cost = _DELAY_COST + _FAULT_COST * is_prompt if max_time < latest_time else 0
        delay_cost += _FAULT_COST * is_replay + _UNKNOWN_OFFSET_COST * (not is_exact)
        has_equal_clocks = not _count_clock_steps(before, report, after)
        is_just_before = (
            after and not is_replay and 0 <= after.timestamp - report.timestamp < MAX_WEBHOOK_DELAY_S
        )
        if is_exact or (before and after and has_equal_clocks and is_ordered(before, report, after)):
            yield _Placement(cost + delay_cost, time, False, before, after)
        elif is_near_successor(report, after) and (is_near_successor(before, report) or is_just_before):
            yield _Placement(cost + delay_cost, time, True, before, after)

        if is_old:  # A replay gave it a new timestamp.
            if fits_between(before, report, after):
                yield _Placement(counter_cost + _FAULT_COST, time, True, before, after)
            yield _Placement(math.inf, report.reported_at, True, before, after)
        elif max_time == latest_time and (is_replay or not is_exact):  # The clock is wrong.
            is_estimated = not (is_prompt or report.arrival is Arrival.HIGHEST)
            cost += _UNKNOWN_OFFSET_COST * (not is_prompt)
            yield _Placement(cost, latest_time, is_estimated, before, None)


def _find_time_range(
    anchors: Sequence[ContainmentReport], report: ContainmentReport, is_recent: bool
) -> tuple[float, float]:
    latest_time = max(report.arrived_at, report.reported_at)
    while any(entry.reported_at == latest_time for entry in anchors):  # It must be inside a gap.
        latest_time = math.nextafter(latest_time, math.inf)
    bounds = [latest_time - MAX_WEBHOOK_DELAY_S if is_recent else get_earliest_time(report)]
    # Costs must not put an escaped report before one that it is proven to follow. The same bound on an inside
    # report could let an old one from before a counter reset end the escape.
    bounds += (
        anchor.reported_at
        for anchor in anchors
        if anchor.is_escaped and anchor.reported_at < latest_time
        if report.is_answer
        or (report.is_escaped and has_certain_order(anchor) and is_proven_later(anchor, report, math.inf))
    )
    return max(bounds), latest_time


def _convert_timestamp(
    before: ContainmentReport | None, report: ContainmentReport, after: ContainmentReport | None
) -> list[float]:
    """Return the time of `report` by each known clock offset, the most probable first."""
    times = []
    if not report.is_time_estimated and report.reported_at < report.arrived_at:
        times.append(report.reported_at)
    for neighbour in filter(None, (before, after)):
        if not neighbour.is_time_estimated or neighbour.reported_at >= neighbour.arrived_at:
            times.append(report.timestamp + (neighbour.reported_at - neighbour.timestamp))
    return [*times, report.timestamp]


def _is_prompt(log: Sequence[ContainmentReport], report: ContainmentReport) -> bool:
    """Return whether the timestamp's age is 0, or that of another recent report and so a clock's error."""
    return abs(report.arrived_at - report.timestamp) <= MAX_WEBHOOK_LATENCY_S or any(
        have_equal_ages(entry, report)
        for entry in log
        if MAX_WEBHOOK_LATENCY_S < report.arrived_at - entry.arrived_at < MAX_WEBHOOK_DELAY_S
    )


def _compute_counter_cost(*reports: ContainmentReport | None) -> float:
    """Return the cost of the restarts and the missing frames that this order implies."""
    cost = 0.0
    for earlier, later in pairwise(filter(None, reports)):
        gap = get_frame_gap(earlier, later)
        missing_count = max((gap if gap > 0 else later.frame_counter) - 1, 0)
        cost += _MISSING_FRAME_COST * min(missing_count, _MAX_MISSING_FRAME_COUNT)
        cost += _FAULT_COST * ((gap <= 0) + (later.version < earlier.version))
    return cost


def _count_clock_steps(*reports: ContainmentReport | None) -> int:
    step_count = 0
    for earlier, later in pairwise(filter(None, reports)):
        max_elapsed_s = max(later.arrived_at - earlier.reported_at, 0) + MAX_WEBHOOK_DELAY_S
        step_count += not 0 <= later.timestamp - earlier.timestamp <= max_elapsed_s
    return step_count


def _fills_gap(log: Sequence[ContainmentReport], placement: _Placement, report: ContainmentReport) -> bool:
    """Return whether both the frame counter and the timestamp of `report` show that it was delayed."""
    _, time, is_time_estimated, before, after = placement
    # A counter reset with a clock step also gives a lower counter and an earlier timestamp.
    if before and have_equal_ages(before, report):
        is_paced = report.arrived_at - before.arrived_at > MAX_WEBHOOK_LATENCY_S
        if is_ambiguous(before) or (before.arrival is Arrival.OLD and report.is_escaped and is_paced):
            return False
    may_continue_reset = any(
        is_ambiguous(entry) and is_successor(entry, report) and entry.reported_at > time for entry in log
    )
    is_enclosed = is_successor(before, report) and is_successor(report, after) and not may_continue_reset
    return (
        not is_time_estimated
        and is_ordered(before, report, after)
        and report.arrived_at - min(time, report.reported_at) < MAX_WEBHOOK_DELAY_S
        and (is_enclosed or (before is not None and not report.is_escaped))
    )
