"""What frame counters, timestamps and challenges prove about the order of a collar's reports.

The owner's choice of the latest uplink and the log of escapes both use these limits.
"""

from itertools import pairwise

from cuesta.domain.timestamps import MAX_WEBHOOK_LATENCY_S, MIN_RESTART_DURATION_S
from cuesta.protocol.records import MAX_FRAME_GAP, Arrival, ContainmentReport

_MIN_LIVE_DURATION_S = 2 * MIN_RESTART_DURATION_S  # Ending an escape must tolerate more lost uplinks.
# After a longer gap, a higher counter can be an old one from before a counter reset that went unnoticed.
MAX_PROVEN_FRAME_GAP = 4


def is_ambiguous(report: ContainmentReport) -> bool:
    """Return whether `report` can be a replay as well as a live report after a counter reset."""
    return report.arrival not in (Arrival.HIGHEST, Arrival.OLD)


def is_in_sequence(earlier: ContainmentReport, later: ContainmentReport) -> bool:
    return get_frame_gap(earlier, later) > 0 and later.timestamp >= earlier.timestamp


def has_certain_order(report: ContainmentReport) -> bool:
    """Return whether no counter reset, restore or estimate leaves the time of `report` in doubt."""
    may_be_lost_report = report.may_be_lost_report and not report.is_answer
    return not (is_ambiguous(report) or report.is_time_estimated or may_be_lost_report)


def is_certain_successor(earlier: ContainmentReport, later: ContainmentReport) -> bool:
    """Return whether the session, the counters and the server's clock are unbroken up to `later`."""
    step_s = later.timestamp - earlier.timestamp - (later.reported_at - earlier.reported_at)
    return (
        is_in_sequence(earlier, later) and abs(step_s) <= MAX_WEBHOOK_LATENCY_S and has_certain_order(later)
    )


def is_ordered(
    before: ContainmentReport | None, report: ContainmentReport, after: ContainmentReport | None
) -> bool:
    """Return whether this order needs no counter reset, no clock step and no session that resumes."""
    if before and after and before.session == after.session != report.session:
        return False
    return all(
        is_in_sequence(first, second)
        if first.session == second.session
        else first.timestamp < second.timestamp
        for first, second in pairwise(filter(None, (before, report, after)))
    )


def is_proven_later(escaped: ContainmentReport, report: ContainmentReport, live_since: float) -> bool:
    """Return whether `report`, whose sequence began to arrive at `live_since`, was sent after `escaped`."""
    if report.version > escaped.version or (report.is_answer and report.arrived_at > escaped.arrived_at):
        return True
    is_later = is_in_sequence(escaped, report)
    if report.arrived_at - max(live_since, escaped.arrived_at) >= _MIN_LIVE_DURATION_S:
        return is_later or report.arrival is Arrival.HIGHEST
    if report.may_be_lost_report:
        return False
    if escaped.arrival is Arrival.OLD:  # Its timestamp can be that of a replay.
        is_later = get_frame_gap(escaped, report) > 0
    # An escaped successor ends nothing, and needs a successor of its own.
    is_continued = report.is_escaped and escaped.arrival is report.arrival is Arrival.HIGHEST
    is_near = get_frame_gap(escaped, report) <= (MAX_FRAME_GAP if is_continued else MAX_PROVEN_FRAME_GAP)
    return is_later and is_near and not (is_ambiguous(escaped) or is_ambiguous(report))


def get_frame_gap(earlier: ContainmentReport, later: ContainmentReport) -> int:
    """Return the difference of the frame counters, or 0 if the sessions differ."""
    return later.frame_counter - earlier.frame_counter if later.session == earlier.session else 0


def is_next_report(earlier: ContainmentReport, later: ContainmentReport) -> bool:
    """Return whether the owner has accepted every counter in between, so that none is a lost report's."""
    return 0 < get_frame_gap(earlier, later) <= later.preceding_report_count + 1


def is_successor(
    earlier: ContainmentReport | None, later: ContainmentReport | None, max_gap: int = MAX_FRAME_GAP
) -> bool:
    if earlier is None or later is None:
        return False
    return 0 < get_frame_gap(earlier, later) <= max_gap and later.version >= earlier.version


def is_near_successor(earlier: ContainmentReport | None, later: ContainmentReport | None) -> bool:
    return is_successor(earlier, later, MAX_PROVEN_FRAME_GAP)


def _count_restarts(*reports: ContainmentReport | None) -> int:
    return sum(get_frame_gap(earlier, later) <= 0 for earlier, later in pairwise(filter(None, reports)))


def fits_between(
    before: ContainmentReport | None, report: ContainmentReport, after: ContainmentReport | None
) -> bool:
    """Return whether `report` is in sequence with a neighbour, and implies no further rejoin or reset."""
    is_later = is_successor(before, report) or is_successor(report, after)
    return is_later and _count_restarts(before, report, after) == _count_restarts(before, after)
