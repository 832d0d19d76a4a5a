"""Attributes a collar's incidents to the animals that wore it."""

import math
from collections import defaultdict
from collections.abc import Mapping
from typing import NamedTuple

from cuesta.domain.history import Period, Span
from cuesta.domain.status import SILENCE_S
from cuesta.storage.connection.batches import iterate_batches
from cuesta.storage.escapes.incidents import Incident, fetch_fitting_gaps, fetch_incidents
from cuesta.storage.proofs.future_records import replace_future_records
from cuesta.storage.proofs.intervals import MAX_ENTRY_COUNT, check_entry_count
from cuesta.storage.ranches.transactions import RanchSnapshot


class AnimalIncident(NamedTuple):
    """The part of a collar's incident in which it was on the animal of `period`."""

    period: Period
    incident: Incident

    @property
    def is_truncated(self) -> bool:
        """Return whether the collar left the animal before a report ended the incident."""
        is_at_end = self.incident.ended_at == self.period.wearing.end < math.inf
        return is_at_end and self.incident.end_containment is None

    @property
    def key(self) -> tuple[str, float, float]:
        return self.incident.dev_eui, self.incident.started_at, self.incident.ended_at


async def fetch_period_incidents(ranch: RanchSnapshot, spans: Mapping[Period, Span]) -> list[AnimalIncident]:
    """Return the incidents that overlap a period and its span, once for each animal that wore the collar."""
    if not spans:
        return []
    periods = defaultdict(list)
    for period, span in sorted(spans.items(), key=lambda item: item[0].started_at):
        periods[period.dev_eui].append(
            (period, max(span.start, period.started_at), min(span.end, period.ended_at))
        )
    start, end = min(span.start for span in spans.values()), max(span.end for span in spans.values())
    incidents = await fetch_incidents(
        ranch.connection, ranch.ranch_id, list(periods), start, end, ranch.now, MAX_ENTRY_COUNT + 1
    )
    incidents += await fetch_fitting_gaps(ranch.connection, list(periods), start, end)
    check_entry_count(len(incidents))
    incidents = await replace_future_records(ranch.connection, list(periods), incidents, ranch.plan_time)
    result: list[AnimalIncident] = []
    async for batch in iterate_batches(incidents):
        for incident in batch:
            parts: dict[Span, AnimalIncident] = {}
            for period, first, last in periods[incident.dev_eui]:
                part = _clip_to_wearing(incident, period.wearing)
                if part and max(part.started_at, first) <= min(part.ended_at, last):
                    parts.setdefault(period.wearing, AnimalIncident(period, part))
            is_silence = incident.kind == "silent"
            result += _select_silences(list(parts.values()), ranch.now) if is_silence else parts.values()
    silence_keys = {part.key for part in result if part.incident.kind == "silent"}
    result = [part for part in result if part.incident.kind != "unknown" or part.key not in silence_keys]
    return sorted(result, key=lambda part: part.incident.started_at)


def _clip_to_wearing(incident: Incident, wearing: Span) -> Incident | None:
    """Return the part of `incident` within `wearing`, without the positions from outside that part."""
    if incident.kind == "unknown" and wearing.start < incident.started_at and incident.ended_at < wearing.end:
        return None  # Both of its reports preceded the change of animal, but were written after it.
    part = incident
    if part.started_at < wearing.start:
        part = part._replace(started_at=wearing.start, position=None)
    if part.ended_at > wearing.end:
        part = part._replace(ended_at=wearing.end, end_position=None, end_containment=None)
    return part if part is incident or part.started_at < part.ended_at else None


def _select_silences(parts: list[AnimalIncident], now: float) -> list[AnimalIncident]:
    """Return the parts of one silence that exceed `SILENCE_S` alone, or else all if they do together."""
    durations = {part.key: min(part.incident.ended_at, now) - part.incident.started_at for part in parts}
    long_parts = [part for part in parts if durations[part.key] > SILENCE_S]
    return long_parts or (parts if sum(durations.values()) > SILENCE_S else [])
