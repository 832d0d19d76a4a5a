"""Groups a collar's escaped reports into escapes, in whichever order they arrive.

An escape ends with the first inside report that certainly followed it. Two escaped reports therefore belong
to one escape exactly if the same report ends both, or if none ends either.
"""

from collections.abc import Collection, Iterable
from dataclasses import dataclass
from operator import attrgetter

from cuesta.protocol.fence import Point
from cuesta.protocol.records import ContainmentReport

_get_order = attrgetter("reported_at", "frame_counter")


@dataclass
class Escape:
    first: ContainmentReport
    last: ContainmentReport
    position: Point | None  # This is the first position that was reported. A small report has none.
    end: ContainmentReport | None = None
    incident_id: str | None = None  # This is None until the escape is stored.


def is_followed_by(report: ContainmentReport, other: ContainmentReport) -> bool:
    """Return whether the collar certainly sent `other` after `report`. A time alone does not show that."""
    if other.reported_at < report.reported_at:
        return False
    if other.answers_challenge:
        return True
    is_same_session = other.session == report.session
    frame_gap = other.frame_counter - report.frame_counter
    if not other.may_be_replay:
        return frame_gap > 0 or not is_same_session
    if other.version != report.version:
        return other.version > report.version
    return is_same_session and 0 < frame_gap <= ContainmentReport.MAX_FRAME_GAP


def update_escapes(
    escapes: list[Escape],
    escaped_reports: Iterable[ContainmentReport],
    stored_reports: Collection[ContainmentReport],
) -> None:
    """Split and end `escapes` at the inside ones of `stored_reports`, and add the new `escaped_reports`."""
    inside_reports = [each for each in stored_reports if _is_return(each, stored_reports)]

    def find_end(report: ContainmentReport) -> ContainmentReport | None:
        later_reports = (each for each in inside_reports if is_followed_by(report, each))
        return min(later_reports, key=_get_order, default=None)

    for each in escapes:  # The loop also visits the parts that it appends.
        if end := _find_intermediate_return(each, inside_reports, stored_reports):
            escapes.append(_split_escape(each, end, stored_reports))
        each.end = min(filter(None, [each.end, find_end(each.last)]), key=_get_order, default=None)
    for report in sorted(escaped_reports, key=_get_order):
        end = find_end(report)
        if escape := next((each for each in escapes if _is_same_escape(each, report, end)), None):
            escape.first = min(escape.first, report, key=_get_order)
            escape.last = max(report, escape.last, key=_get_order)
            if escape.first is report or escape.position is None:
                escape.position = report.position or escape.position
        else:
            escapes.append(Escape(report, report, report.position, end))


def _is_return(report: ContainmentReport, reports: Collection[ContainmentReport]) -> bool:
    """Return whether `report` can end an escape. A late one never decides where the animal is now."""
    if report.is_escaped:
        return False
    return not report.is_late or any(
        is_followed_by(report, other) for other in reports if other.is_escaped or not other.is_late
    )


def _find_intermediate_return(
    escape: Escape, inside_reports: Iterable[ContainmentReport], reports: Collection[ContainmentReport]
) -> ContainmentReport | None:
    """Return the first of `inside_reports` that lies between two reports of `escape`."""
    members = [each for each in reports if each.is_escaped and _get_order(each) > _get_order(escape.first)]
    for inside in sorted(inside_reports, key=_get_order):
        is_between = _get_order(escape.first) < _get_order(inside) < _get_order(escape.last)
        if (
            is_between
            and is_followed_by(inside, escape.last)
            and any(is_followed_by(member, inside) for member in (escape.first, *members))
        ):
            return inside
    return None


def _split_escape(escape: Escape, end: ContainmentReport, reports: Collection[ContainmentReport]) -> Escape:
    """Cut `escape` at `end`, and return its later part."""
    members = [escape.first, escape.last, *(each for each in reports if each.is_escaped)]
    first = min((each for each in members if _get_order(each) >= _get_order(end)), key=_get_order)
    later_part = Escape(first, escape.last, first.position or escape.last.position, escape.end)
    escape.last = max((each for each in members if _get_order(each) < _get_order(end)), key=_get_order)
    escape.end = end
    return later_part


def _is_same_escape(escape: Escape, report: ContainmentReport, end: ContainmentReport | None) -> bool:
    """Two late reports can have the same stored `end`, although an unstored report separates them."""
    if end is None or end != escape.end:
        return end == escape.end
    counters = {each.return_counter or end.frame_counter for each in (escape.last, report)}
    return len(counters) == 1 or min(counters) >= end.frame_counter
