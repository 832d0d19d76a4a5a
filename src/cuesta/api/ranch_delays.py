"""Summarizes ranches for the staff's overview: how late each will finish, and why."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace
from math import inf

import msgspec
from msgspec import Struct
from pydantic_core import to_json

from cuesta.api.context import ApiContext
from cuesta.api.gateways import fetch_gateway_loads
from cuesta.api.ranches import convert_ranch
from cuesta.protocol.intervals import IDLE_INTERVAL_S
from cuesta.schema.dawn import DelayCause, RanchDelay
from cuesta.schema.gateways import GatewayLoad
from cuesta.schema.ranches import Ranch
from cuesta.storage.cooperative import overview
from cuesta.storage.cooperative.overview import Overview
from cuesta.storage.cooperative.summaries import RanchSummary, get_ranch_summaries

RENEWAL_INTERVAL_S = 5.0
# These apply while nobody reads the overview.
MAX_IDLE_AGE_S = 900.0
_MAX_IDLE_EDITED_AGE_S = 180.0
_BATCH_SIZE = 24


class Heading(Struct, array_like=True, gc=False):
    ranch_id: str
    rank: tuple[float, bool, bool, str]
    search_text: str
    collar_count: int
    queue_length: int
    silent_gateway_ids: list[str]


async def renew_overviews(context: ApiContext, max_age_s: float = MAX_IDLE_AGE_S) -> None:
    """Renew a large fleet's summaries that are older than `max_age_s`, for up to `RENEWAL_INTERVAL_S`."""
    if context.overview_lock.locked():
        return
    context = replace(context, database=context.database.background)
    deadline = time.monotonic() + RENEWAL_INTERVAL_S
    async with context.overview_lock:
        has_more = await overview.is_fleet_large(context.database)
        while has_more and time.monotonic() < deadline:
            has_more = await _renew_batch(context, max_age_s) == _BATCH_SIZE


async def _renew_batch(context: ApiContext, max_age_s: float) -> int:
    database, max_edited_age_s = context.database, min(max_age_s, _MAX_IDLE_EDITED_AGE_S)
    if claims := await overview.claim_ranches(database, max_age_s, max_edited_age_s, _BATCH_SIZE):
        summaries = await get_ranch_summaries(database, [claim.ranch_id for claim in claims], context.clock)
        overviews = await build_overviews(context, summaries)
        await overview.save_overviews(database, [(claim, overviews[claim.ranch_id]) for claim in claims])
    return len(claims)


async def build_overviews(context: ApiContext, summaries: Sequence[RanchSummary]) -> dict[str, Overview]:
    gateways: defaultdict[str, list[GatewayLoad]] = defaultdict(list)
    for gateway in await fetch_gateway_loads(context, [summary.ranch_id for summary in summaries]):
        gateways[gateway.ranch_id].append(gateway)
    delays = await asyncio.gather(
        *(_fetch_delay(context, convert_ranch(summary), gateways[summary.ranch_id]) for summary in summaries)
    )
    return {
        delay.id: Overview(
            delay.collar_count,
            msgspec.msgpack.encode(_build_heading(delay, gateways[delay.id])),
            to_json(delay),
            b",".join(map(to_json, gateways[delay.id])),
        )
        for delay in delays
    }


def find_delay_cause(
    ranch: Ranch, gateways: Sequence[GatewayLoad]
) -> tuple[DelayCause | None, GatewayLoad | None]:
    worst = max(
        (gateway for gateway in gateways if gateway.pending_collar_count),
        key=lambda gateway: (gateway.is_silent, gateway.backlog_s or 0),
        default=None,
    )
    if worst and worst.is_silent:
        return "gateway_silent", worst
    is_cut_off = bool(gateways) and all(gateway.is_silent for gateway in gateways)
    if is_cut_off and (ranch.queue_length or ranch.unreachable_count):
        return "gateway_silent", gateways[0]
    if ranch.queue_length <= ranch.unreachable_count:
        return "unreachable_collars" if ranch.unreachable_count else None, None
    if worst and (worst.backlog_s or 0) > IDLE_INTERVAL_S:
        return "gateway_backlog", worst
    return "awaiting_reports", None


async def _fetch_delay(context: ApiContext, ranch: Ranch, gateways: Sequence[GatewayLoad]) -> RanchDelay:
    cause, gateway = find_delay_cause(ranch, gateways)
    blocked_count = sum(gateway.pending_collar_count for gateway in gateways if gateway.is_silent)
    is_progressing = ranch.queue_length > max(blocked_count, ranch.unreachable_count)
    view = await context.live_view.get_ranch(ranch.id, with_completion=True) if is_progressing else None
    fields = {
        "estimated_completion_at": view and view.completion_time,
        "estimated_remaining_s": view and view.completion_time and view.completion_time - view.time,
        "cause": cause,
        "blocked_count": blocked_count,
        "gateway_id": gateway and gateway.gateway_id,
        "gateway_name": gateway and (gateway.name or gateway.gateway_id),
    }
    return RanchDelay.model_validate(dict(ranch) | fields)


def _build_heading(delay: RanchDelay, gateways: Sequence[GatewayLoad]) -> Heading:
    completion_time = delay.estimated_completion_at.timestamp() if delay.estimated_completion_at else 0
    silent_ids = [gateway.gateway_id for gateway in gateways if gateway.is_silent]
    rank = (
        -inf if delay.cause == "gateway_silent" else -completion_time,
        delay.cause is None,
        not silent_ids,
        delay.name,
    )
    names = [delay.id, delay.name, *(f"{gateway.gateway_id}\n{gateway.name or ''}" for gateway in gateways)]
    search_text = "\n".join(names).casefold()
    return Heading(delay.id, rank, search_text, delay.collar_count, delay.queue_length, silent_ids)
