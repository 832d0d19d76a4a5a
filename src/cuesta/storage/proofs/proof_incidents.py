"""Attributes a collar's incidents to the animals that wore it."""

from collections import defaultdict
from collections.abc import Mapping

from cuesta.domain.history import Period, Span
from cuesta.domain.status import SILENCE_S
from cuesta.storage.connection.batches import iterate_batches
from cuesta.storage.escapes.incidents import Incident, fetch_incidents
from cuesta.storage.proofs.intervals import MAX_ENTRY_COUNT, check_entry_count
from cuesta.storage.ranches.transactions import RanchSnapshot


async def fetch_period_incidents(
    ranch: RanchSnapshot, spans: Mapping[Period, Span]
) -> list[tuple[Period, Incident]]:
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
    check_entry_count(len(incidents))
    result: list[tuple[Period, Incident]] = []
    async for batch in iterate_batches(incidents):
        for incident in batch:
            parts: dict[float, tuple[Period, Incident]] = {}
            for period, first, last in periods[incident.dev_eui]:
                part = _clip_to_animal(incident, period)
                if part and max(part.started_at, first) <= min(part.ended_at, last):
                    parts.setdefault(period.animal_span.end, (period, part))
            result += _select_silences(list(parts.values())) if incident.kind == "silent" else parts.values()
    return result


def _clip_to_animal(incident: Incident, period: Period) -> Incident | None:
    """Return the part that concerns the animal of `period`, without the positions from outside that part."""
    part = incident
    start, end = period.animal_span
    if part.started_at < start:
        part = part._replace(started_at=start, position=None)
    if part.ended_at > end:
        part = part._replace(ended_at=end, end_position=None, end_containment=None)
    return part if part is incident or part.started_at < part.ended_at else None


def _select_silences(parts: list[tuple[Period, Incident]]) -> list[tuple[Period, Incident]]:
    """Return the parts of one silence that exceed `SILENCE_S` alone, or else all if they do together."""
    durations_s = [part.ended_at - part.started_at for _, part in parts]
    long_parts = [each for each, duration_s in zip(parts, durations_s, strict=True) if duration_s > SILENCE_S]
    return long_parts or (parts if sum(durations_s) > SILENCE_S else [])
