"""Derives a collar's escapes from the escape counts in its log. The result is the same in any arrival order.

All entries with one odd count are one escape. It ends at the first report with a later, even count.
"""

from bisect import bisect_left, insort
from collections.abc import Collection, Iterable
from dataclasses import replace
from itertools import pairwise

from msgspec import structs

from cuesta.protocol.records import ContainmentReport
from cuesta.protocol.v3.report import ESCAPE_COUNT_MODULUS
from cuesta.reports.escapes import Escape

_MAX_CERTAIN_REPORT_GAP = 4  # After more lost reports, the time of a return is uncertain.


def _get_report_number(report: ContainmentReport) -> int:
    assert report.report_number is not None
    return report.report_number


def get_lowest_number(report: ContainmentReport) -> int:
    """Return the report number from which the log must be complete for `report` to be added."""
    return report.previous_report_number if report.is_unreported else _get_report_number(report)


class CountedLog:
    """The end of one collar's log. `stored_escapes` must have all escapes that overlap `stored_reports`."""

    def __init__(
        self, stored_escapes: Collection[Escape], stored_reports: Iterable[ContainmentReport]
    ) -> None:
        self._stored_escapes = stored_escapes
        bounds = (report for escape in stored_escapes for report in (escape.first, escape.last, escape.end))
        reports = {
            report.digest: report
            for report in (*stored_reports, *bounds)
            if report and report.report_number is not None
        }
        self._reports = sorted(reports.values(), key=_get_report_number)
        self._new_reports: list[ContainmentReport] = []

    def add_reports(self, reports: Iterable[ContainmentReport]) -> list[ContainmentReport]:
        """Add `reports`, which must be new. Return them with times that agree with their order."""
        for report in sorted(reports, key=lambda report: report.arrived_at):
            index = bisect_left(self._reports, _get_report_number(report), key=_get_report_number)
            time = report.reported_at
            if index < len(self._reports):
                time = min(time, self._reports[index].reported_at)
            if index:
                time = max(time, self._reports[index - 1].reported_at)
            if time != report.reported_at:
                report = structs.replace(report, reported_at=time, is_time_estimated=True)
            insort(self._reports, report, key=_get_report_number)
            self._new_reports.append(report)
        return self._new_reports

    def list_escapes(self) -> list[Escape]:
        """Return the escapes in order. Only the last can be in progress. A new one has no `incident_id`."""
        counts = self._unwrap_counts()
        new_reports = sorted(
            self._new_reports, key=lambda report: (counts[report.digest], report.report_number)
        )
        escapes: dict[float, Escape] = {}
        for escape in self._stored_escapes:
            if escape.last.report_number is not None:
                escapes[counts[escape.last.digest]] = replace(escape)
            elif escape.ended_at is None:  # The firmware was upgraded during this escape.
                first = new_reports[0]
                escapes[counts[first.digest] - (0 if first.is_escaped else 0.5)] = replace(escape)
        for report in new_reports:
            if report.is_escaped:
                _add_member(escapes.setdefault(counts[report.digest], Escape(report, report)), report)
        for count, next_count in pairwise([*sorted(escapes), float("inf")]):
            returns = (
                report
                for report in self._reports
                if count < counts[report.digest] < next_count and _shows_return(escapes[count], report)
            )
            _end_escape(escapes[count], next(returns, None), escapes.get(next_count))
        return [escapes[count] for count in sorted(escapes)]

    def _unwrap_counts(self) -> dict[int, int]:
        """Return, by digest, the escape count that each entry would have if the count did not wrap."""
        counts, total = {}, 0
        for report in self._reports:
            total += (report.escape_count - total) % ESCAPE_COUNT_MODULUS
            counts[report.digest] = total - report.change_lag
        return counts


def _get_member_order(report: ContainmentReport) -> int:
    """A report of protocol 1 or 2 precedes the upgrade."""
    return -1 if report.report_number is None else report.report_number


def _shows_return(escape: Escape, later: ContainmentReport) -> bool:
    """After an upgrade, the count is even until the first valid fix, wherever the animal is."""
    return later.is_inside or not (later.is_escaped or escape.last.report_number is None)


def _add_member(escape: Escape, report: ContainmentReport) -> None:
    if report.is_unreported and report is not escape.first:
        return  # The escape is already known.
    if _get_member_order(report) < _get_member_order(escape.first):
        escape.first = report
        escape.position = report.position or escape.position
    if escape.last.change_lag or _get_member_order(report) > _get_member_order(escape.last):
        escape.last = report
    escape.position = escape.position or report.position
    escape.is_uncertain |= report.may_be_carried or report.is_unreported or escape.first.is_time_estimated


def _end_escape(escape: Escape, end: ContainmentReport | None, next_escape: Escape | None) -> None:
    if escape.end and escape.end.report_number is None:
        return  # The firmware was rolled back during this escape.
    escape.end = end
    if following := end or (next_escape and next_escape.first):
        escape.ended_at = max(following.reported_at, escape.last.reported_at)
        escape.is_uncertain |= (
            end is None
            or end.is_time_estimated
            or _get_member_order(end) - _get_member_order(escape.last) > _MAX_CERTAIN_REPORT_GAP
        )
