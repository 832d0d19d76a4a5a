"""Derives a collar's escapes from its log: the stored containment reports, in the order of their times.

An escape is a run of escaped reports that no return interrupts. The last escape ends only once every escaped
report has a proven successor, so a wrong position in the log cannot hide an escape. A report of a fence
that is not enforced ends no escape, because the animal is still out. It shows that the next one is new.
docs/reference/time.md states the rules.
"""

import math
from bisect import insort
from collections.abc import Collection, Iterable
from dataclasses import dataclass
from itertools import pairwise
from operator import attrgetter

from msgspec import structs

from cuesta.domain.report_order import (
    MAX_PROVEN_FRAME_GAP,
    MAX_WEBHOOK_DELAY_S,
    MAX_WEBHOOK_LATENCY_S,
    find_sequence_start,
    fits_between,
    get_frame_gap,
    is_ambiguous,
    is_in_sequence,
    is_ordered,
    is_proven_later,
    is_successor,
)
from cuesta.protocol.fence import Point
from cuesta.protocol.records import Arrival, ContainmentReport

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
    is_uncertain: bool = False  # It can have had other times or a return, or be a part of an adjacent escape.

    def may_end_before(self, report: ContainmentReport) -> bool:
        """Return whether the backend can have accepted and forgotten a return between `last` and `report`."""
        was_unknown = self.first.may_precede_lost_return and self.last.may_precede_lost_return
        return was_unknown and get_frame_gap(self.last, report) != 1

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
            return get_frame_gap(self.last, report) == 1
        if estimated_arrivals & {Arrival.OLD, Arrival.LATEST}:
            return 0 < get_frame_gap(self.last, report) <= MAX_PROVEN_FRAME_GAP
        return self.last.arrival is not Arrival.LATEST or is_successor(self.last, report)

    def may_include(self, report: ContainmentReport) -> bool:
        """Return whether the collar can have sent `report`, whose order is unknown, during this escape."""
        return (
            report.session == self.last.session
            and max(report.arrived_at, report.reported_at) >= self.first.reported_at
            and report.reported_at <= (self.ended_at or math.inf) + MAX_WEBHOOK_DELAY_S
        )


class ContainmentLog:
    """The end of one collar's log. `stored_escapes` must have all escapes that overlap `stored_reports`."""

    def __init__(
        self, stored_escapes: Collection[Escape], stored_reports: Iterable[ContainmentReport]
    ) -> None:
        reports = {each.digest: each for each in stored_reports}
        recent_digests = reports.keys() | {
            each.last.digest for each in stored_escapes if each.ended_at is None
        }
        for escape in stored_escapes:
            reports |= {escape.first.digest: escape.first, escape.last.digest: escape.last}
        self._stored_digests = set(reports)
        self._settled_digests = reports.keys() - recent_digests  # Their successors need not be loaded.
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
        for report in sorted(reports, key=lambda each: (_is_movable(each), -each.reported_at)):
            added_reports.append(self._correct_time(report) if _is_movable(report) else report)
            insort(self._reports, added_reports[-1], key=_get_sort_key)
        return added_reports

    def _correct_time(self, report: ContainmentReport) -> ContainmentReport:
        """Move `report` to where its frame counter and timestamp fit, or else to the time of its arrival."""
        anchors = [each for each in self._reports if each.is_escaped or each.arrival is not Arrival.UNORDERED]
        is_old = report.arrival is Arrival.OLD
        is_restamped = is_old and report.is_time_estimated
        is_recent = report.arrived_at - report.reported_at < MAX_WEBHOOK_DELAY_S
        may_continue_reset = any(
            is_ambiguous(each) and is_successor(each, report) and each.reported_at > report.reported_at
            for each in self._reports
        )
        candidates = []
        for before, after in pairwise([None, *anchors, None]):
            neighbours = list(filter(None, (before, after)))
            min_time = math.nextafter(before.reported_at, math.inf) if before else 0
            max_time = math.nextafter(after.reported_at, 0) if after else math.inf
            time = min(max(report.reported_at, min_time), max_time)
            is_in_order = not is_restamped and is_ordered(before, report, after)
            # A counter reset with a clock step also gives a lower counter and an earlier timestamp.
            fills_gap = (
                is_successor(before, report) and is_successor(report, after) and not may_continue_reset
            )
            is_confirmed = is_old or (is_in_order and is_recent and (fills_gap or not report.is_escaped))
            arrival = Arrival.OLD if is_confirmed else Arrival.LATE
            # The clock can have stepped just before `report`. It stays ambiguous, so it hides no escape.
            follows_step = (
                report.is_escaped and not is_old and fills_gap and after and is_in_sequence(report, after)
            )
            is_plausible = (is_in_order or follows_step) and (is_old or is_recent)
            if is_plausible and time == report.reported_at and report.arrival is not Arrival.UNORDERED:
                return structs.replace(report, arrival=arrival)
            fits_counters = (is_old or not report.is_escaped) and fits_between(before, report, after)
            if (is_in_order or fits_counters) and (is_old or (before and after)):
                distance = min(abs(get_frame_gap(report, each)) or math.inf for each in neighbours)
                candidates.append((not is_in_order, distance, time, arrival))
        if not candidates:
            time = report.reported_at if is_old else max(report.reported_at, report.arrived_at)
            return structs.replace(
                report, reported_at=time, arrival=Arrival.UNORDERED, is_time_estimated=True
            )
        is_estimated, _, time, arrival = min(candidates)
        return structs.replace(report, reported_at=time, arrival=arrival, is_time_estimated=is_estimated)

    def list_escapes(self) -> list[Escape]:
        """Return the escapes in order. Only the last can be in progress. A new one has no `incident_id`."""
        escapes: list[Escape] = []
        current: Escape | None = None
        possible_returns: list[ContainmentReport] = []
        possibly_newest: list[ContainmentReport] = []  # These escaped reports have no proven successor.
        for report in self._reports:
            live_since = find_sequence_start([*possible_returns, report])
            possibly_newest = [
                each for each in possibly_newest if not is_proven_later(each, report, live_since)
            ]
            if not report.is_escaped and (
                possibly_newest or (current and not self._can_end(report, current, possible_returns))
            ):
                possible_returns.append(report)
                continue
            if current:
                last = current.last
                if last.digest in self._settled_digests and self._share_stored_escape(last, report):
                    # The reports after `last` are not loaded, so the earlier decisions remain.
                    possible_returns = [
                        each for each in possible_returns if each.digest not in self._stored_digests
                    ]
                returns = (each for each in possible_returns if _is_probable_return(last, each, report))
                current.end = next(returns, None if report.is_escaped else report)
                first_inside = next((each for each in possible_returns if each.is_inside), current.end)
                current.is_uncertain |= current.end is not first_inside
                may_have_returned = any(_may_separate(last, each, report) for each in possible_returns)
                if current.end or may_have_returned or not self._is_member(report, current):
                    current.ended_at = (current.end or report).reported_at
                    current = None
            possible_returns = []
            if report.is_escaped:
                if report.digest not in self._settled_digests:
                    possibly_newest.append(report)
                if current is None:
                    may_continue_previous = bool(escapes) and escapes[-1].end is None
                    escapes.append(current := Escape(report, report, is_uncertain=may_continue_previous))
                self._add_member(report, current)
        for escape in escapes:
            escape.is_uncertain |= self._is_uncertain(escape)
        return escapes

    def _can_end(self, report: ContainmentReport, escape: Escape, earlier: list[ContainmentReport]) -> bool:
        """Return whether `escape` ends at its proven successor `report`, or at an `earlier` one."""
        last = escape.last
        if last.digest in self._settled_digests:
            ended_at = self._escapes_by_digest[last.digest].ended_at or math.inf
            return report.is_inside and report.reported_at >= ended_at
        return report.is_inside or any(_is_probable_return(last, each, report) for each in earlier)

    def _is_uncertain(self, escape: Escape) -> bool:
        if end := escape.end:
            # After a clock step, the reports in a gap can be elsewhere in the log.
            step_s = end.timestamp - escape.last.timestamp - (end.reported_at - escape.last.reported_at)
            max_gap = MAX_PROVEN_FRAME_GAP if abs(step_s) <= MAX_WEBHOOK_LATENCY_S else 1
            is_near = get_frame_gap(escape.last, end) <= max_gap
            if escape.may_end_before(end) or not (is_near and is_in_sequence(escape.last, end)):
                return True
        elif escape.ended_at is not None:
            return True
        return any(
            escape.may_include(each) for each in self._reports if each.is_time_estimated or is_ambiguous(each)
        )

    def _share_stored_escape(self, first: ContainmentReport, second: ContainmentReport) -> bool:
        stored = self._escapes_by_digest.get(first.digest)
        return stored is not None and stored is self._escapes_by_digest.get(second.digest)

    def _is_member(self, report: ContainmentReport, escape: Escape) -> bool:
        """Only a new report divides a stored escape, and two stored escapes never merge."""
        if self._share_stored_escape(escape.last, report):
            return True
        stored = self._escapes_by_digest.get(report.digest)
        starts_other = stored and stored.first == report and escape.incident_id
        return not starts_other and escape.is_continued_by(report)

    def _add_member(self, report: ContainmentReport, escape: Escape) -> None:
        escape.is_uncertain |= report is not escape.first and not is_in_sequence(escape.last, report)
        escape.last = report
        escape.position = escape.position or report.position
        if (stored := self._escapes_by_digest.get(report.digest)) and stored.first == report:
            escape.incident_id = stored.incident_id
            escape.position = escape.position or stored.position
            escape.is_uncertain |= stored.is_uncertain  # The cause can precede the loaded reports.


def _is_movable(report: ContainmentReport) -> bool:
    is_undated = report.arrival is Arrival.UNORDERED and report.is_time_estimated
    return is_undated or report.arrival in (Arrival.OLD, Arrival.LATE)


def _is_probable_return(last: ContainmentReport, inside: ContainmentReport, after: ContainmentReport) -> bool:
    if not inside.is_inside:
        return False
    if is_ambiguous(inside):  # No further inside report can replace it if the next fence is not enforced.
        return not (after.is_inside or after.is_escaped) and fits_between(last, inside, after)
    is_in_order = not inside.is_time_estimated and is_ordered(last, inside, after)
    return is_in_order or fits_between(last, inside, after)


def _may_separate(last: ContainmentReport, inside: ContainmentReport, after: ContainmentReport) -> bool:
    """Return False if `inside` is taken for a replay, because the escape's own counters continue."""
    if not inside.is_inside:  # A collar enforces a new fence only once its animal has entered that.
        has_same_fence = (
            last.fence_fingerprint is not None and last.fence_fingerprint == inside.fence_fingerprint
        )
        if has_same_fence and inside.position is None:
            return False  # A collar without a fix reports the same, and a reissue leaves its fence enforced.
        return last.version < (inside.version or after.version) <= after.version
    if last.session == after.session != inside.session:
        return False
    if fits_between(last, inside, after):
        return True
    repeats_counter = (inside.session, inside.frame_counter) == (last.session, last.frame_counter)
    return repeats_counter or inside.arrival is Arrival.HIGHEST or is_ambiguous(last) or is_ambiguous(after)
