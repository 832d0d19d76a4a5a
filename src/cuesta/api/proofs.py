"""Routes for proofs of arrival."""

import asyncio
import datetime as dt
import math
import re
from collections.abc import AsyncIterator
from typing import Annotated, get_args

from fastapi import Depends, Header, Query, Response
from fastapi.responses import HTMLResponse

from cuesta.api.context import ApiContext, Context
from cuesta.api.downloads import build_download
from cuesta.api.local_times import localize_time
from cuesta.api.problems import ProblemError
from cuesta.api.proof_views import build_statement
from cuesta.api.route_class import RANCH_PATH, create_router
from cuesta.domain.history import Period
from cuesta.domain.stimuli import get_local_date
from cuesta.proof.page import render_page
from cuesta.proof.signing import derive_public_key, sign_statement
from cuesta.schema.base import (
    REQUIRE_DATE_TIME_TEXT,
    REQUIRE_SUPPORTED_YEAR,
    CollarName,
    Name,
    RanchId,
    ResourceId,
)
from cuesta.schema.features import ProofFeatureKind
from cuesta.schema.notifications import Language
from cuesta.schema.proof import Proof, ProofSubject, PublicKeys
from cuesta.storage.connection.database import BULK_TIMEOUT_S
from cuesta.storage.maintenance.keys import list_public_keys
from cuesta.storage.proofs import history, proofs
from cuesta.storage.ranches.features import fetch_features
from cuesta.storage.ranches.ranch_records import RanchRecord, fetch_ranch
from cuesta.storage.ranches.transactions import RanchSnapshot
from cuesta.storage.welfare.reading import AnimalDay, DayRange, Selection, list_animal_days
from cuesta.time_zones import load_time_zone

router = create_router("proofs", prefix="")

MAX_STIMULUS_DAY_COUNT = 50_000  # Of all animals together

Time = Annotated[
    Annotated[dt.datetime, REQUIRE_DATE_TIME_TEXT, REQUIRE_SUPPORTED_YEAR] | None,
    Query(description="Without an offset, in the ranch's time zone."),
]


async def _parse_subject(
    edit_id: ResourceId | None = None,
    dev_eui: CollarName | None = None,
    animal_id: Name | None = None,
    animal_key: ResourceId | None = None,
    herd_id: ResourceId | None = None,
    herd_key: ResourceId | None = None,
    date: Annotated[
        Annotated[dt.date, REQUIRE_SUPPORTED_YEAR] | None, Query(description="In the ranch's time zone.")
    ] = None,
    at: Time = None,
    start: Time = None,
    end: Time = None,
) -> ProofSubject:
    if sum(map(bool, [edit_id, dev_eui, animal_id, animal_key, herd_id, herd_key])) != 1:
        detail = (
            "a proof requires exactly one of edit_id, dev_eui, animal_id, animal_key, herd_id and herd_key"
        )
        raise ProblemError(422, "invalid_request", detail)
    if sum(map(bool, [edit_id, date, at, start])) > 1 or (end and not start):
        detail = "edit_id, date, at and start are mutually exclusive, and end requires start"
        raise ProblemError(422, "invalid_request", detail)
    return ProofSubject(
        edit_id=edit_id,
        dev_eui=dev_eui,
        animal_id=animal_id,
        animal_key=animal_key,
        herd_id=herd_id,
        herd_key=herd_key,
        date=date,
        at=at,
        start=start,
        end=end,
    )


async def _hold_ranch_slot(context: Context, ranch_id: RanchId) -> AsyncIterator[None]:
    """Hold the slot until the response is sent, so that a slow client cannot accumulate responses."""
    async with context.proof_slots.acquire_ranch_slot(ranch_id):
        yield


async def _select_language(
    language: Annotated[Language | None, Query(description="By default, from Accept-Language.")] = None,
    accept_language: Annotated[str, Header(include_in_schema=False)] = "",
) -> Language:
    """Browsers list their languages in the order of preference."""
    accepted = re.findall(r"(?:^|,)\s*([a-z]+)", accept_language.lower())
    return language or next((code for code in accepted if code in get_args(Language)), "en")


Subject = Annotated[ProofSubject, Depends(_parse_subject)]
IncludesStimuli = Annotated[bool, Query(description="Include each animal's cues and pulses, by day.")]


async def _build_proof(context: ApiContext, ranch_id: str, subject: ProofSubject, has_stimuli: bool) -> Proof:
    if has_stimuli and subject.edit_id is not None:
        raise ProblemError(
            422, "invalid_request", "stimuli requires a collar, an animal or a herd, not edit_id"
        )
    stimuli = None
    async with context.read_ranch(ranch_id, BULK_TIMEOUT_S) as ranch:
        record = await fetch_ranch(ranch.connection, ranch_id)
        now = ranch.plan_time
        if subject.edit_id is not None:
            start = record.pruned_until
            end = now
            evidence = await proofs.fetch_edit_evidence(ranch, subject.edit_id)
        else:
            start, end = _resolve_times(record, subject, now)
            periods = await _find_periods(ranch, subject)
            evidence = await proofs.fetch_period_evidence(ranch, periods, start, end)
            if has_stimuli:
                stimuli = await _list_stimuli(ranch, record, subject, periods, start, end)
            earlier_periods = [period for period in periods if period.ended_at <= start]
            if earlier_periods and not evidence.periods and not (subject.herd_id or subject.herd_key):
                evidence.periods.append(max(earlier_periods, key=lambda period: period.ended_at))
        features = await fetch_features(ranch.connection, ranch_id, get_args(ProofFeatureKind))
    return await asyncio.to_thread(
        lambda: sign_statement(
            build_statement(record, subject, evidence, features, start, end, now, stimuli),
            context.settings.signing_key,
        )
    )


async def _list_stimuli(
    ranch: RanchSnapshot,
    record: RanchRecord,
    subject: ProofSubject,
    periods: list[Period],
    start: float,
    end: float,
) -> list[AnimalDay]:
    time_zone = load_time_zone(record.time_zone)
    herd_key = periods[0].herd_key if periods and (subject.herd_id or subject.herd_key) else None
    days = DayRange(get_local_date(start, time_zone), get_local_date(math.floor(end), time_zone), time_zone)
    return await list_animal_days(
        ranch, Selection.from_periods(periods, herd_key), days, MAX_STIMULUS_DAY_COUNT
    )


async def _find_periods(ranch: RanchSnapshot, subject: ProofSubject) -> list[Period]:
    if subject.dev_eui:
        return await history.find_collar_periods(ranch, subject.dev_eui)
    if subject.animal_id:
        return await history.find_animal_periods(
            ranch, await history.find_animal_keys(ranch, subject.animal_id)
        )
    if subject.animal_key:
        return await history.find_animal_periods(ranch, [subject.animal_key])
    herd_key = subject.herd_key or await history.find_herd_key(ranch, subject.herd_id or "")
    return await history.find_herd_periods(ranch, herd_key)


def _resolve_times(ranch: RanchRecord, subject: ProofSubject, now: float) -> tuple[float, float]:
    """Return the first and the last instant that the proof covers."""
    time_zone = load_time_zone(ranch.time_zone)
    if subject.date is not None:
        midnight = dt.datetime.combine(subject.date, dt.time.min, time_zone)
        start = midnight.timestamp()
        end = math.nextafter((midnight + dt.timedelta(days=1)).timestamp(), 0)
    else:
        times = subject.at or subject.start, subject.at or subject.end
        start, end = (localize_time(time, time_zone).timestamp() if time else now for time in times)
    if start > now:
        raise ProblemError(422, "future_time", "a proof cannot start in the future")
    if end < start:
        raise ProblemError(422, "end_before_start", "end is before start")
    if end < (ranch.pruned_until or 0):
        raise ProblemError(422, "history_unavailable", "data retention has deleted the history of that time")
    return max(start, ranch.pruned_until or 0), min(end, now)


@router.get(f"{RANCH_PATH}/proof", response_model=Proof, dependencies=[Depends(_hold_ranch_slot)])
async def get_proof(
    context: Context, ranch_id: RanchId, subject: Subject, stimuli: IncludesStimuli = False
) -> Response:
    """Return the signed proof of an edit, or of a collar, an animal or a herd at a time or over a period."""
    async with context.proof_slots.acquire_node_slot():
        proof = await _build_proof(context, ranch_id, subject, stimuli)
        return build_download(await asyncio.to_thread(proof.model_dump_json), "application/json")


@router.get(f"{RANCH_PATH}/proof.html", response_class=HTMLResponse, dependencies=[Depends(_hold_ranch_slot)])
async def get_proof_page(
    context: Context,
    ranch_id: RanchId,
    subject: Subject,
    language: Annotated[Language, Depends(_select_language)],
    stimuli: IncludesStimuli = False,
) -> Response:
    """Return the same proof as a printable page."""
    async with context.proof_slots.acquire_node_slot():
        proof = await _build_proof(context, ranch_id, subject, stimuli)
        return build_download(await asyncio.to_thread(render_page, proof, language), "text/html")


@router.get("/proof-key")
async def get_proof_key(context: Context) -> PublicKeys:
    public_key = derive_public_key(context.settings.signing_key)
    previous_keys = [key for key in await list_public_keys(context.database) if key != public_key]
    return PublicKeys(public_key=public_key, previous_keys=previous_keys)
