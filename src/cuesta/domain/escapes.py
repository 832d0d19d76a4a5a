"""Derives a collar's escapes from its log: the stored containment reports, in the order of their times.

An escape is a run of escaped reports that no return interrupts. A report that can be a replay never ends the
last escape, but it separates two escapes if the frame counters allow that. Where the order is undecidable,
there is thus one more escape. docs/reference/time.md states the rules.
"""

import math
from bisect import insort
from collections.abc import Collection, Iterable
from dataclasses import dataclass
from itertools import pairwise
from operator import attrgetter

from msgspec import structs

from cuesta.protocol.fence import Point
from cuesta.protocol.records import MAX_FRAME_GAP, Arrival, ContainmentReport

_get_sort_key = attrgetter("reported_at", "frame_counter", "digest")


@dataclass
class Escape:
    first: ContainmentReport
    last: ContainmentReport
    position: Point | None = None  # This is the first position that was reported. A small report has none.
    end: ContainmentReport | None = None
    # This is the time of `end` or, if no return is known, that of the next escape.
    ended_at: float | None = None
    incident_id: str | None = None  # This is None until the escape is stored.

    @property
    def is_uncertain(self) -> bool:
        """Return whether the escape can have had other times, or can be a part of an adjacent one."""
        reports = filter(None, (self.first, self.last, self.end))
        if any(each.is_time_estimated or each.arrival is Arrival.UNORDERED for each in reports):
            return True
        if self.end is None:
            return self.ended_at is not None
        follows_reset = self.end.arrival in (Arrival.ANSWER, Arrival.LATEST)
        return self.may_end_before(self.end) or (follows_reset and _get_frame_gap(self.last, self.end) != 1)

    def may_end_before(self, report: ContainmentReport) -> bool:
        """Return whether the backend can have accepted and forgotten a return between `last` and `report`."""
        was_unknown = self.first.may_precede_lost_return and self.last.may_precede_lost_return
        return was_unknown and _get_frame_gap(self.last, report) != 1

    def is_continued_by(self, report: ContainmentReport) -> bool:
        """Return whether the escaped `report`, which follows `last` in the log, belongs to this escape."""
        estimated_arrivals = {each.arrival for each in (self.last, report) if each.is_time_estimated}
        # If the highest counters continue, the unordered reports were old ones and no counter reset.
        were_old = (
            self.first.arrival is self.last.arrival is Arrival.UNORDERED
            and report.arrival is Arrival.HIGHEST
            and report.session == self.last.session
        )
        if were_old or Arrival.UNORDERED in estimated_arrivals or self.may_end_before(report):
            return _get_frame_gap(self.last, report) == 1
        return Arrival.LATEST not in estimated_arrivals or _is_successor(self.last, report)

    def is_ended_by(self, report: ContainmentReport) -> bool:
        """Return whether the collar certainly sent the inside `report` after `last`."""
        match report.arrival:
            case Arrival.HIGHEST:
                return report.session != self.last.session or _get_frame_gap(self.last, report) > 0
            case Arrival.LATEST:
                is_successor = _is_successor(self.last, report) and not report.is_time_estimated
                return is_successor or report.version > self.last.version
        return report.arrival is Arrival.ANSWER


class ContainmentLog:
    """The end of one collar's log. `stored_escapes` must have all escapes that overlap `stored_reports`."""

    def __init__(
        self, stored_escapes: Collection[Escape], stored_reports: Iterable[ContainmentReport]
    ) -> None:
        reports = {each.digest: each for each in stored_reports}
        for escape in stored_escapes:
            reports |= {escape.first.digest: escape.first, escape.last.digest: escape.last}
        self._escapes_by_digest = {
            report.digest: escape
            for escape in stored_escapes
            for report in reports.values()
            if _get_sort_key(escape.first) <= _get_sort_key(report) <= _get_sort_key(escape.last)
        }
        # An escaped report without an escape is from an animal that no longer wears the collar.
        self._reports = sorted(
            (each for key, each in reports.items() if key in self._escapes_by_digest or not each.is_escaped),
            key=_get_sort_key,
        )

    def add_reports(self, reports: Iterable[ContainmentReport]) -> list[ContainmentReport]:
        """Add `reports`, which must be new. Return them with the times that they have in the log."""
        added_reports = []
        for report in sorted(reports, key=lambda each: (each.arrival is Arrival.LATE, -each.reported_at)):
            # An undated escape stays at its arrival, where it is shown. An undated return can only add one.
            is_undated = report.arrival is Arrival.UNORDERED and report.is_time_estimated
            is_movable = report.arrival is Arrival.LATE or (is_undated and not report.is_escaped)
            added_reports.append(self._correct_time(report) if is_movable else report)
            insort(self._reports, added_reports[-1], key=_get_sort_key)
        return added_reports

    def _correct_time(self, report: ContainmentReport) -> ContainmentReport:
        """If the frame counter of `report` does not fit at its time, move it next to the nearest counter."""
        anchors = [each for each in self._reports if each.is_escaped or each.arrival is not Arrival.UNORDERED]
        candidates = []
        for before, after in pairwise([None, *anchors, None]):
            if _fits_between(before, report, after):
                min_time = math.nextafter(before.reported_at, math.inf) if before else 0
                max_time = math.nextafter(after.reported_at, 0) if after else math.inf
                if min_time <= report.reported_at <= max_time:
                    return report
                neighbours = filter(None, (before, after))
                distance = min(abs(_get_frame_gap(report, each)) or math.inf for each in neighbours)
                candidates.append((distance, min(max(report.reported_at, min_time), max_time)))
        if not candidates:
            is_contradicted = any(
                _get_frame_gap(each, report) * (report.reported_at - each.reported_at) < 0 for each in anchors
            )
            if not (is_contradicted or report.is_time_estimated):
                return report
            return structs.replace(report, arrival=Arrival.UNORDERED, is_time_estimated=True)
        _, time = min(candidates)
        return structs.replace(report, reported_at=time, is_time_estimated=True)

    def list_escapes(self) -> list[Escape]:
        """Return the escapes in order. Only the last can be in progress. A new one has no `incident_id`."""
        escapes: list[Escape] = []
        current: Escape | None = None
        possible_returns: list[ContainmentReport] = []
        for report in self._reports:
            if current and not (report.is_escaped or current.is_ended_by(report)):
                possible_returns.append(report)
                continue
            if current:
                returns = (each for each in possible_returns if _fits_between(current.last, each, report))
                current.end = next(returns, None if report.is_escaped else report)
                if current.end or not self._is_member(report, current):
                    current.ended_at = (current.end or report).reported_at
                    current = None
            possible_returns = []
            if report.is_escaped:
                if current is None:
                    escapes.append(current := Escape(report, report))
                self._add_member(report, current)
        return escapes

    def _is_member(self, report: ContainmentReport, escape: Escape) -> bool:
        """Only a new report divides a stored escape, and two stored escapes never merge."""
        stored = self._escapes_by_digest.get(report.digest)
        if stored and stored is self._escapes_by_digest.get(escape.last.digest):
            return True
        starts_other = stored and stored.first == report and escape.incident_id
        return not starts_other and escape.is_continued_by(report)

    def _add_member(self, report: ContainmentReport, escape: Escape) -> None:
        escape.last = report
        escape.position = escape.position or report.position
        if (stored := self._escapes_by_digest.get(report.digest)) and stored.first == report:
            escape.incident_id = stored.incident_id
            escape.position = escape.position or stored.position


def _get_frame_gap(earlier: ContainmentReport, later: ContainmentReport) -> int:
    """Return the difference of the frame counters, or 0 if the sessions differ."""
    return later.frame_counter - earlier.frame_counter if later.session == earlier.session else 0


def _is_successor(earlier: ContainmentReport | None, later: ContainmentReport | None) -> bool:
    if earlier is None or later is None:
        return False
    return 0 < _get_frame_gap(earlier, later) <= MAX_FRAME_GAP and later.version >= earlier.version


def _count_restarts(*reports: ContainmentReport | None) -> int:
    return sum(_get_frame_gap(earlier, later) <= 0 for earlier, later in pairwise(filter(None, reports)))


def _fits_between(
    before: ContainmentReport | None, report: ContainmentReport, after: ContainmentReport | None
) -> bool:
    """Return whether `report` is in sequence with a neighbour, and implies no further rejoin or reset."""
    is_in_sequence = _is_successor(before, report) or _is_successor(report, after)
    return is_in_sequence and _count_restarts(before, report, after) == _count_restarts(before, after)
