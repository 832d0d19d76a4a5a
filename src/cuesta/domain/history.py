"""Reads the past as it was: which animal wore a collar, and which of its versions was due when."""

import math
from collections.abc import Iterable, Mapping, Sequence
from itertools import groupby
from typing import Literal, NamedTuple

EndReason = Literal["regrouped", "renamed", "retagged", "retired", "replaced", "transferred"]


class Span(NamedTuple):
    start: float
    end: float


class Membership(NamedTuple):
    """A collar was assigned the versions of a cohort within this range."""

    cohort_id: str
    first_version: int
    last_version: int
    started_at: float
    ended_at: float  # Infinite while the membership lasts, like every end time in this module.


class Period(NamedTuple):
    """A collar was in service on one animal and in one herd."""

    dev_eui: str
    animal_key: str
    animal_id: str | None
    herd_key: str | None
    herd_id: str | None
    end_reason: EndReason | None  # None if only the cohort changed.
    memberships: tuple[Membership, ...]
    # The collar's next period, in any ranch, starts at this time. Until then it can be on this animal.
    reassigned_at: float
    wearing: Span  # Includes the adjacent periods in which the collar was on the same animal.

    @property
    def is_retired(self) -> bool:
        return self.end_reason in ("retired", "replaced")

    @property
    def has_left_service(self) -> bool:
        return self.is_retired or self.end_reason == "transferred"

    @property
    def started_at(self) -> float:
        return self.memberships[0].started_at

    @property
    def ended_at(self) -> float:
        return self.memberships[-1].ended_at


class CohortVersion(NamedTuple):
    version: int
    edit_id: str
    activate_at: int | None
    assigned_at: float
    withdrawn_at: float


class Interval(NamedTuple):
    """When a version was due in a period. It never was unless `due_from` < `due_until`."""

    version: int
    edit_id: str
    activate_at: int | None
    due_from: float = math.inf
    due_until: float = math.inf
    withdrawn_at: float = math.inf
    is_reissued: bool = False  # The version was withdrawn, but a higher version has the same edit.
    assigned_at: float = 0.0  # The version was assigned to this collar at this time.

    def was_due(self, start: float, end: float) -> bool:
        return self.due_from <= end and self.due_until > max(start, self.due_from)

    def was_cancelled(self, start: float, end: float) -> bool:
        """Return whether this is a dropped move that would have become due between `start` and `end`."""
        return self.withdrawn_at < math.inf and not self.is_reissued and start <= self.due_from <= end


def join_spans(spans: Iterable[Span]) -> list[Span]:
    """Return the union of `spans`, in time order."""
    joined: list[Span] = []
    for span in sorted(spans):
        if joined and span.start <= joined[-1].end:
            joined[-1] = Span(joined[-1].start, max(joined[-1].end, span.end))
        else:
            joined.append(span)
    return joined


def merge_periods(periods: Iterable[Period]) -> list[Period]:
    """Join each period that ended without a reason with the next, and extend each `wearing`.

    `periods` are in order for each collar.
    """
    wearings: list[list[Period]] = []
    for _, animal_periods in groupby(periods, lambda period: (period.dev_eui, period.animal_key)):
        last = None
        for period in animal_periods:
            if last is None or last.has_left_service:
                wearings.append([])
            elif last.end_reason is None:
                period = period._replace(memberships=wearings[-1].pop().memberships + period.memberships)
            wearings[-1].append(last := period)
    return [
        period._replace(wearing=Span(wearing[0].started_at, wearing[-1].ended_at))
        for wearing in wearings
        for period in wearing
    ]


def list_uncovered_spans(periods: Iterable[Period], start: float, end: float) -> list[Span]:
    """Return the parts of `start` to `end` that none of `periods`, which all overlap that time, covers."""
    spans = []
    covered_until = None
    for started_at, ended_at in sorted((period.started_at, period.ended_at) for period in periods):
        if started_at > (gap_start := covered_until or start):
            spans.append(Span(gap_start, started_at))
        covered_until = max(gap_start, ended_at)
    if covered_until is None or covered_until < end:
        spans.append(Span(covered_until or start, end))
    return spans


def list_release_intervals(period: Period, retired_versions: Iterable[CohortVersion]) -> dict[int, Interval]:
    """Return the interval of each release that was assigned during the retirement that follows `period`."""
    intervals = {}
    due_until = period.reassigned_at
    for version, edit_id, _, assigned_at, withdrawn_at in sorted(retired_versions, reverse=True):
        if version > period.memberships[-1].last_version and assigned_at <= due_until:
            intervals[version] = Interval(
                version, edit_id, None, assigned_at, min(due_until, withdrawn_at), assigned_at=assigned_at
            )
            due_until = assigned_at
    return intervals


def list_intervals(
    memberships: Sequence[Membership], cohort_versions: Mapping[str, Sequence[CohortVersion]]
) -> dict[int, Interval]:
    """Return the interval of each version that was assigned during consecutive `memberships`."""
    intervals: dict[int, Interval] = {}
    for cohort_id, first_version, last_version, started_at, ended_at in memberships:
        for version, edit_id, activate_at, assigned_at, withdrawn_at in cohort_versions.get(cohort_id, ()):
            if first_version <= version <= last_version and withdrawn_at >= started_at:
                received_from = max(assigned_at, started_at)
                known = intervals.get(version) or Interval(
                    version,
                    edit_id,
                    activate_at,
                    max(activate_at or 0, received_from),
                    assigned_at=received_from,
                )
                intervals[version] = known._replace(withdrawn_at=min(withdrawn_at, ended_at))

    period_end = due_until = memberships[-1].ended_at
    later_edit_ids = set()
    for version, interval in sorted(intervals.items(), reverse=True):
        is_withdrawn = interval.withdrawn_at < min(interval.due_from, period_end)
        intervals[version] = interval._replace(
            due_until=min(due_until, interval.due_from) if is_withdrawn else due_until,
            withdrawn_at=interval.withdrawn_at if is_withdrawn else math.inf,
            is_reissued=is_withdrawn and interval.edit_id in later_edit_ids,
        )
        due_until = min(due_until, interval.due_from)
        later_edit_ids.add(interval.edit_id)
    return intervals
