"""Decides whether a clock that steps back had been ahead, and corrects the times that it gave."""

from collections.abc import Sequence
from typing import NamedTuple

from msgspec import structs

from cuesta.domain.timestamps import MAX_WEBHOOK_LATENCY_S
from cuesta.protocol.records import ContainmentReport

MIN_STEP_S = (
    120.0  # A ranch's time stands still for a smaller step. A request in progress can be half this old.
)
_MAX_BRIEF_LEAD_DURATION_S = 600.0
_COMPRESSED_DURATION_S = 0.1


class ClockSegment(NamedTuple):
    """The clock had `offset_s` from the monotonic clock between these two readings of that clock."""

    offset_s: float
    started_at: float
    ended_at: float


class ClockLead(NamedTuple):
    """The clock was `lead_s` ahead, and gave no wrong time before `first_wrong_time`."""

    first_wrong_time: float
    lead_s: float

    def correct_time(self, time: float, now: float) -> float:
        """Only future times change, so a second correction changes nothing. Their order is kept."""
        if time <= now:
            return time
        if self.first_wrong_time > now:
            return min(now, max(time, self.first_wrong_time) - self.lead_s)
        # The earlier times of this lead are not in the future, and must still precede the corrected ones.
        return now - _COMPRESSED_DURATION_S * self.lead_s / (self.lead_s + time - now)

    def correct_report(self, report: ContainmentReport, now: float) -> ContainmentReport:
        return structs.replace(
            report,
            reported_at=self.correct_time(report.reported_at, now),
            arrived_at=self.correct_time(report.arrived_at, now),
            returns_known_since=self.correct_time(report.returns_known_since, now),
            previous_reported_at=self.correct_time(report.previous_reported_at, now),
        )


def find_clock_lead(segments: Sequence[ClockSegment], offset_s: float) -> ClockLead | None:
    """Return the lead that a step back to `offset_s` has ended, or None if that offset can be the wrong one.

    A clock that alternates between two offsets returns to both. The right one has lasted longer, or is the
    initial one, which the clock has left only briefly.
    """
    tolerance_s = MIN_STEP_S / 2
    indices = [
        index for index, segment in enumerate(segments) if abs(segment.offset_s - offset_s) < tolerance_s
    ]
    if not indices:
        return None
    ahead = [segment for segment in segments[indices[-1] + 1 :] if segment.offset_s > offset_s]
    own_duration_s = sum(segments[index].ended_at - segments[index].started_at for index in indices)
    other_duration_s = sum(segment.ended_at - segment.started_at for segment in segments) - own_duration_s
    is_brief = indices[0] == 0 and other_duration_s < _MAX_BRIEF_LEAD_DURATION_S
    if not (ahead and (is_brief or other_duration_s < own_duration_s)):
        return None
    first_wrong_time = min(segment.started_at + segment.offset_s for segment in ahead) - MAX_WEBHOOK_LATENCY_S
    return ClockLead(first_wrong_time, ahead[-1].offset_s - offset_s)
