"""An escape, as the log of either protocol derives it."""

from dataclasses import dataclass

from cuesta.domain.clock_leads import ClockLead
from cuesta.protocol.fence import Point
from cuesta.protocol.records import ContainmentReport


@dataclass
class Escape:
    first: ContainmentReport
    last: ContainmentReport
    position: Point | None = None  # The first position that was reported. A small report has none.
    end: ContainmentReport | None = None
    ended_at: float | None = None  # The time of `end` or, if no return is known, that of the next escape
    incident_id: str | None = None  # None until the escape is stored
    is_uncertain: bool = False  # It can have had other times or a return, or be a part of an adjacent escape.
    # While it is in progress, the legacy log is needed from this time on, for its unproven reports.
    unproven_since: float | None = None

    @property
    def started_at(self) -> float:
        """Return the time of `first`, or the earliest possible one if only a count has shown the escape."""
        first = self.first
        return (
            min(first.previous_reported_at, first.reported_at) if first.is_unreported else first.reported_at
        )

    @property
    def has_returned(self) -> bool:
        """A collar raises its escape count again only after the animal has entered a fence."""
        return self.end is not None or (self.ended_at is not None and self.last.report_number is not None)

    def correct_times(self, lead: ClockLead, now: float) -> None:
        self.first, self.last = lead.correct_report(self.first, now), lead.correct_report(self.last, now)
        self.end = self.end and lead.correct_report(self.end, now)
        self.ended_at = self.ended_at and lead.correct_time(self.ended_at, now)
        self.unproven_since = self.unproven_since and lead.correct_time(self.unproven_since, now)
        self.is_uncertain = True
