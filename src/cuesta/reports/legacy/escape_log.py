"""Derives a collar's escapes from its log: the stored containment reports, in the order of their times.

An escape is a run of escaped reports that no return interrupts. The last escape ends only once every escaped
report has a proven successor, so a wrong position in the log cannot hide an escape. A report of a fence
that is not enforced ends no escape, because the animal is still out. It shows that the next one is new.
docs/reference/time.md states the rules.
"""

import math
from bisect import insort
from collections.abc import Collection, Iterable
from operator import attrgetter

from msgspec import structs

from cuesta.domain.timestamps import MAX_WEBHOOK_DELAY_S, MAX_WEBHOOK_LATENCY_S, have_equal_ages
from cuesta.protocol.intervals import IDLE_INTERVAL_S, INTERVAL_JITTER
from cuesta.protocol.records import Arrival, ContainmentReport
from cuesta.reports.escapes import Escape
from cuesta.reports.legacy.placement import find_predecessor, place_report
from cuesta.reports.legacy.report_order import (
    MAX_PROVEN_FRAME_GAP,
    fits_between,
    get_frame_gap,
    has_certain_order,
    is_ambiguous,
    is_certain_successor,
    is_in_sequence,
    is_near_successor,
    is_next_report,
    is_ordered,
    is_proven_later,
    is_successor,
)

_MAX_REPORT_INTERVAL_S = IDLE_INTERVAL_S * (1 + 2 * INTERVAL_JITTER)  # The jitter, and an equal margin.
_MIGRATED_SESSION = -1  # Releases before 0.3.0 stored no session or frame counter of an escape.
_get_sort_key = attrgetter("reported_at", "frame_counter", "digest")


class InferredEscape(Escape):
    def may_precede_forgotten_report(self, report: ContainmentReport) -> bool:
        """Return whether a crash or a restore can have lost a report between `last` and `report`."""
        may_be_overtaken = not have_equal_ages(self.last, report)
        return all(
            entry.may_precede_lost_return
            or (may_be_overtaken and entry.reported_at < entry.returns_known_since)
            for entry in (self.first, self.last)
        )

    def is_known_until(self, report: ContainmentReport) -> bool:
        """Return whether the log certainly has every accepted report between `last` and `report`."""
        return is_certain_successor(self.last, report) and not self.may_precede_forgotten_report(report)

    def record_lost_period(self, lost_since: float, frame_counters: Collection[int]) -> None:
        """Record that a restore has lost the reports that arrived after `lost_since`.

        `frame_counters` are those in the log during this escape. A missing one can be a delayed return's.
        """
        if self.ended_at is None and self.last.session == _MIGRATED_SESSION:
            self.is_uncertain = True  # No counter could show that it continues, so each would be divided.
        elif self.ended_at is None:
            self.first = structs.replace(self.first, may_precede_lost_return=True)
            self.last = structs.replace(self.last, may_precede_lost_return=True)
        elif self.ended_at < lost_since - MAX_WEBHOOK_DELAY_S:
            return
        expected = range(self.first.frame_counter + 1, (self.end or self.last).frame_counter)
        self.is_uncertain |= any(counter not in frame_counters for counter in expected)

    def is_continued_by(self, report: ContainmentReport) -> bool:
        """Return whether the escaped `report`, which follows `last` in the log, belongs to this escape."""
        last = self.last
        # If the highest counters continue, the reports before were old ones and no counter reset.
        were_old = is_ambiguous(self.first) and is_ambiguous(last) and report.arrival is Arrival.HIGHEST
        max_gap = 1 if self.first.arrival is last.arrival is Arrival.UNORDERED else MAX_PROVEN_FRAME_GAP
        if were_old and get_frame_gap(last, report) > max_gap and not is_next_report(last, report):
            return False
        if self.may_precede_forgotten_report(report) and not is_next_report(last, report):
            # No return was forgotten if the collar needed all missing counters for its reports since then.
            known_since = max(last.returns_known_since, report.returns_known_since)
            min_report_count = _count_min_reports(known_since, report.reported_at)
            is_known = known_since > last.reported_at or last.may_be_lost_report
            return is_known and 0 < get_frame_gap(last, report) <= min_report_count + 1
        if any(entry.is_time_estimated for entry in (last, report)):
            return is_near_successor(last, report)
        if self.first.arrival is last.arrival is Arrival.UNORDERED and last.session != report.session:
            return False
        is_restart = report.frame_counter <= MAX_PROVEN_FRAME_GAP and not is_ambiguous(last)
        return is_successor(last, report) or not last.may_be_lost_report or is_restart

    def is_contradicted_by(self, report: ContainmentReport) -> bool:
        """Return whether `report` has one of this escape's frame counters, but a time outside the escape."""
        first, final = self.first, self.end or self.last
        is_during = _get_sort_key(first) <= _get_sort_key(report) <= _get_sort_key(final)
        return first.frame_counter <= report.frame_counter <= final.frame_counter and not is_during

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
        self, stored_escapes: Collection[InferredEscape], stored_reports: Iterable[ContainmentReport]
    ) -> None:
        reports = {entry.digest: entry for entry in stored_reports}
        recent_digests = reports.keys() | {
            escape.last.digest for escape in stored_escapes if escape.ended_at is None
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
            (
                entry
                for key, entry in reports.items()
                if key in self._escapes_by_digest or not entry.is_escaped
            ),
            key=_get_sort_key,
        )

    def add_reports(self, reports: Iterable[ContainmentReport]) -> list[ContainmentReport]:
        """Add `reports`, which must be new. Return them with the times that they have in the log."""
        added_reports = []
        for report in sorted(reports, key=lambda entry: entry.arrived_at):
            added_reports.append(place_report(self._reports, report))
            insort(self._reports, added_reports[-1], key=_get_sort_key)
        return added_reports

    def list_escapes(self) -> list[InferredEscape]:
        """Return the escapes in order. Only the last can be in progress. A new one has no `incident_id`."""
        escapes: list[InferredEscape] = []
        current: InferredEscape | None = None
        possible_returns: list[ContainmentReport] = []
        possibly_newest: list[ContainmentReport] = []  # These escaped reports have no proven successor.
        # The last escaped report, and the latest unenforced one that is proven to follow it.
        outside_reports: list[ContainmentReport] = []
        live_since = 0.0  # The reports have been in sequence since this arrival time.
        for previous, report in zip([None, *self._reports], self._reports, strict=False):
            if not (
                previous and is_in_sequence(previous, report) and previous.is_escaped == report.is_escaped
            ):
                live_since = report.arrived_at
            possibly_newest = [
                entry
                for entry in possibly_newest
                if not is_proven_later(entry, report, live_since)
                and (entry is escapes[-1].last or _is_recent(entry, report.arrived_at))
            ]
            is_later = any(is_proven_later(entry, report, live_since) for entry in outside_reports)
            outside_reports = _update_outside_reports(outside_reports, report, is_later)
            if not report.is_escaped and (
                possibly_newest
                or (current and not self._can_end(report, is_later, current, possible_returns))
            ):
                possible_returns.append(report)
                continue
            if current:
                last = current.last
                if last.digest in self._settled_digests and self._share_stored_escape(last, report):
                    # The reports after `last` are not loaded, so the earlier decisions remain.
                    possible_returns = [
                        entry for entry in possible_returns if entry.digest not in self._stored_digests
                    ]
                returns = (entry for entry in possible_returns if _is_probable_return(last, entry, report))
                current.end = next(returns, None if report.is_escaped else report)
                first_inside = next((entry for entry in possible_returns if entry.is_inside), current.end)
                current.is_uncertain |= current.end is not first_inside
                may_have_returned = any(_may_separate(last, entry, report) for entry in possible_returns)
                if current.end or may_have_returned or not self._is_member(report, current):
                    current.ended_at = (current.end or report).reported_at
                    current = None
            possible_returns = []
            if report.is_escaped:
                if report.digest not in self._settled_digests:
                    possibly_newest.append(report)
                if current is None:
                    may_continue_previous = bool(escapes) and escapes[-1].end is None
                    escapes.append(
                        current := InferredEscape(report, report, is_uncertain=may_continue_previous)
                    )
                self._add_member(report, current)
        if current:
            now = max(entry.arrived_at for entry in self._reports)
            times = (entry.reported_at for entry in possibly_newest if _is_recent(entry, now))
            current.unproven_since = min(times, default=None)
        for escape in escapes:
            escape.is_uncertain |= self._is_uncertain(escape)
        return escapes

    def _can_end(
        self,
        report: ContainmentReport,
        is_later: bool,
        escape: InferredEscape,
        earlier: list[ContainmentReport],
    ) -> bool:
        """Return whether `escape` ends at `report` or an `earlier` one. Both need `is_later`."""
        last = escape.last
        if last.digest in self._settled_digests:
            ended_at = self._escapes_by_digest[last.digest].ended_at or math.inf
            return report.is_inside and report.reported_at >= ended_at
        return is_later and (
            report.is_inside or any(_is_probable_return(last, entry, report) for entry in earlier)
        )

    def _is_uncertain(self, escape: InferredEscape) -> bool:
        if end := escape.end:
            if not (is_near_successor(escape.last, end) and escape.is_known_until(end)):
                return True
        elif escape.ended_at is not None:
            return True
        if escape.first.arrival is Arrival.OLD and (index := self._reports.index(escape.first)):
            # An old report that does not continue its predecessor is a replay of one that a restore has lost.
            previous = self._reports[index - 1]
            gap = get_frame_gap(previous, escape.first)
            is_prompt = escape.first.arrived_at - escape.first.reported_at <= MAX_WEBHOOK_LATENCY_S
            if gap < 0 or (is_prompt and (gap == 0 or previous.arrival is not Arrival.HIGHEST)):
                return True
        return any(
            escape.may_include(entry)
            for entry in self._reports
            if entry.is_time_estimated or is_ambiguous(entry) or escape.is_contradicted_by(entry)
        )

    def _share_stored_escape(self, first: ContainmentReport, second: ContainmentReport) -> bool:
        stored = self._escapes_by_digest.get(first.digest)
        return stored is not None and stored is self._escapes_by_digest.get(second.digest)

    def _is_member(self, report: ContainmentReport, escape: InferredEscape) -> bool:
        """Only a new report divides a stored escape, and two stored escapes never merge."""
        if self._share_stored_escape(escape.last, report):
            return True
        stored = self._escapes_by_digest.get(report.digest)
        starts_other = stored and stored.first == report and escape.incident_id
        if starts_other:
            return False
        # If an earlier sequence continues, the old or ambiguous reports since were replays.
        last = escape.last
        if last.arrival is not Arrival.HIGHEST and get_frame_gap(last, report) != 1:
            predecessor = find_predecessor(self._reports[: self._reports.index(report)], report)
            if predecessor is not last and is_ambiguous(last) and not is_near_successor(last, report):
                return predecessor.is_escaped and _get_sort_key(predecessor) >= _get_sort_key(escape.first)
            is_burst = abs(last.arrived_at - escape.first.arrived_at) <= MAX_WEBHOOK_LATENCY_S
            is_next = get_frame_gap(predecessor, report) == 1 and not _count_min_reports(
                predecessor.reported_at, report.reported_at
            )
            if is_burst and is_next and predecessor.is_inside:
                return False
        return escape.is_continued_by(report)

    def _add_member(self, report: ContainmentReport, escape: InferredEscape) -> None:
        if report is not escape.first:
            escape.is_uncertain |= not escape.is_known_until(report)
        escape.is_uncertain |= report.may_be_carried or not has_certain_order(report)
        escape.last = report
        escape.position = escape.position or report.position
        if stored := self._escapes_by_digest.get(report.digest):
            escape.is_uncertain |= stored.is_uncertain  # The loaded reports need not show the cause.
            if stored.first == report:
                escape.incident_id = stored.incident_id
                escape.position = escape.position or stored.position


def _update_outside_reports(
    reports: list[ContainmentReport], report: ContainmentReport, is_later: bool
) -> list[ContainmentReport]:
    if report.is_escaped:
        return [report]
    if report.is_inside or not is_later:
        return reports
    version = max(report.version, reports[0].version)  # A storage loss lowers the version.
    return [reports[0], structs.replace(report, version=version)]


def _is_recent(report: ContainmentReport, now: float) -> bool:
    return now - report.arrived_at <= MAX_WEBHOOK_DELAY_S


def _count_min_reports(start_time: float, end_time: float) -> float:
    """Return how many reports a running collar sends at least between these times."""
    return (end_time - start_time) // _MAX_REPORT_INTERVAL_S


def _is_probable_return(last: ContainmentReport, inside: ContainmentReport, after: ContainmentReport) -> bool:
    if not inside.is_inside or inside.version < last.version:
        return False
    if is_ambiguous(inside):  # No further inside report can replace it if the next fence is not enforced.
        return not (after.is_inside or after.is_escaped) and fits_between(last, inside, after)
    is_in_order = not inside.is_time_estimated and is_ordered(last, inside, after)
    return is_in_order or fits_between(last, inside, after)


def _may_separate(last: ContainmentReport, inside: ContainmentReport, after: ContainmentReport) -> bool:
    """Return False if `inside` is taken for a replay, because the escape's own counters continue."""
    if last.session == after.session != inside.session:
        return False
    if not inside.is_inside:  # A collar enforces a new fence only once its animal has entered that.
        is_continued = is_near_successor(last, after) and not (is_ambiguous(last) or is_ambiguous(after))
        if is_continued and not (inside.version or fits_between(last, inside, after)):
            return False  # It precedes the collar's first fence, and shows no storage loss.
        has_same_fence = (
            last.fence_fingerprint is not None and last.fence_fingerprint == inside.fence_fingerprint
        )
        if has_same_fence and inside.position is None:
            return False  # A collar without a fix reports the same, and a reissue leaves its fence enforced.
        return last.version < (inside.version or after.version) <= after.version
    if fits_between(last, inside, after):
        return True
    repeats_counter = (inside.session, inside.frame_counter) == (last.session, last.frame_counter)
    if repeats_counter or inside.arrival is Arrival.HIGHEST:
        return True
    if not (is_ambiguous(last) or is_ambiguous(after)):
        is_complete = get_frame_gap(last, after) >= _count_min_reports(last.reported_at, after.reported_at)
        return not is_successor(last, after) or (is_near_successor(inside, after) and not is_complete)
    return (
        is_near_successor(last, inside)
        or is_near_successor(inside, after)
        or not is_near_successor(last, after)
    )
