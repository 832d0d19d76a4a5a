"""Converts a ranch's history of grazing into the records and the summary of a period."""

import math
from collections import defaultdict
from collections.abc import Sequence
from datetime import datetime

from cuesta.api.periods import convert_time
from cuesta.domain.grazing import DAY_S, Occupancy, find_rest_start, measure_animal_days
from cuesta.domain.history import Span, join_spans
from cuesta.schema.grazing import GrazingRecord, GrazingRecords, GrazingSummary, PaddockGrazing
from cuesta.storage.grazing.history import GrazingHistory

_DECIMAL_COUNT = 4


def build_records(
    history: GrazingHistory, span: Span, paddock_id: str | None = None, herd_id: str | None = None
) -> GrazingRecords:
    history.check_ids(paddock_id, herd_id)
    items = [
        _build_record(history, occupancy, span)
        for occupancy in _select_occupancies(history, span)
        if paddock_id in (None, occupancy.paddock_id)
        and herd_id in (None, history.herd_ids.get(occupancy.herd_key))
    ]
    return GrazingRecords(items=items, known_since=_convert_optional_time(history.known_since))


def build_summary(history: GrazingHistory, span: Span) -> GrazingSummary:
    """List the paddocks of the present map, and the others that were grazed within `span`."""
    span = Span(span.start, min(span.end, history.now))
    occupancies = defaultdict(list)
    for each in _select_occupancies(history, span):
        occupancies[each.paddock_id].append(each)
    items = [
        _summarize_paddock(history, paddock_id, occupancies[paddock_id], span)
        for paddock_id in sorted(history.paddock_ids)
        if paddock_id in occupancies or _is_on_map(history, paddock_id)
    ]
    unfenced_days = sum(measure_animal_days(stay, span) for stay in history.stays if not stay.land.fence)
    return GrazingSummary(
        items=items,
        unfenced_animal_days=round(unfenced_days, _DECIMAL_COUNT),
        known_since=_convert_optional_time(history.known_since),
    )


def _select_occupancies(history: GrazingHistory, span: Span) -> list[Occupancy]:
    return [
        occupancy
        for occupancy in history.occupancies
        if occupancy.started_at <= span.end and occupancy.ended_at > span.start
    ]


def _build_record(history: GrazingHistory, occupancy: Occupancy, span: Span) -> GrazingRecord:
    started_at, ended_at, paddock_id, herd_key, animal_count = occupancy
    area_ha = history.get_outline(paddock_id, started_at).area_ha
    animal_days = measure_animal_days(occupancy, span)
    rest_start = find_rest_start(history.grazed_spans[paddock_id], started_at)
    return GrazingRecord(
        paddock_id=paddock_id,
        paddock_name=history.get_outline(paddock_id).name,
        herd_id=history.herd_ids.get(herd_key),
        started_at=convert_time(started_at),
        ended_at=convert_time(ended_at) if ended_at < history.now else None,
        animal_count=animal_count,
        area_ha=round(area_ha, _DECIMAL_COUNT),
        animal_days=round(animal_days, _DECIMAL_COUNT),
        animal_days_per_ha=round(animal_days / area_ha, _DECIMAL_COUNT),
        rest_days=_measure_rest_days(rest_start, started_at),
        is_uncertain=history.is_uncertain(rest_start or started_at, ended_at),
    )


def _summarize_paddock(
    history: GrazingHistory, paddock_id: str, occupancies: Sequence[Occupancy], span: Span
) -> PaddockGrazing:
    outline = history.get_outline(paddock_id)
    periods = join_spans(
        Span(max(occupancy.started_at, span.start), min(occupancy.ended_at, span.end))
        for occupancy in occupancies
    )
    animal_days = [measure_animal_days(occupancy, span) for occupancy in occupancies]
    areas_ha = [history.get_outline(paddock_id, occupancy.started_at).area_ha for occupancy in occupancies]
    rest_start = find_rest_start(history.grazed_spans.get(paddock_id, ()), span.end)
    return PaddockGrazing(
        paddock_id=paddock_id,
        paddock_name=outline.name,
        is_on_map=_is_on_map(history, paddock_id),
        geometry=outline.geometry,
        area_ha=round(outline.area_ha, _DECIMAL_COUNT),
        herd_ids=sorted({history.herd_ids.get(occupancy.herd_key, "") for occupancy in occupancies} - {""}),
        period_count=len(periods),
        grazed_days=round(sum(end - start for start, end in periods) / DAY_S, _DECIMAL_COUNT),
        animal_days=round(sum(animal_days), _DECIMAL_COUNT),
        animal_days_per_ha=round(
            sum(days / area for days, area in zip(animal_days, areas_ha, strict=True)), _DECIMAL_COUNT
        ),
        animal_count=sum(
            occupancy.animal_count
            for occupancy in occupancies
            if occupancy.started_at < span.end <= occupancy.ended_at
        ),
        last_grazed_at=_convert_optional_time(rest_start),
        rest_days=_measure_rest_days(rest_start, span.end),
        is_uncertain=history.is_uncertain(min(span.start, rest_start or math.inf), span.end),
    )


def _is_on_map(history: GrazingHistory, paddock_id: str) -> bool:
    outline = history.get_outline(paddock_id)
    return outline.is_mapped and outline.replaced_at == math.inf


def _measure_rest_days(rest_start: float | None, time: float) -> float | None:
    return None if rest_start is None else round((time - rest_start) / DAY_S, _DECIMAL_COUNT)


def _convert_optional_time(time: float | None) -> datetime | None:
    return None if time is None else convert_time(time)
