"""The route that orders all ranches by how late they will finish, and names each one's cause."""

import time
from collections.abc import Iterable, Mapping, Sequence
from datetime import UTC, datetime
from operator import attrgetter
from typing import Annotated

import msgspec
from fastapi import Query, Response
from msgspec import Raw

from cuesta.api.access import STAFF_ONLY
from cuesta.api.context import ApiContext, Context
from cuesta.api.paging import encode_response
from cuesta.api.ranch_delays import Heading, build_overviews, renew_overviews
from cuesta.api.route_class import create_router
from cuesta.schema.base import Name
from cuesta.schema.dawn import Dawn
from cuesta.storage.cooperative import overview
from cuesta.storage.cooperative.summaries import get_ranch_summaries

router = create_router("ranches", prefix="")

# While the overview is read, the summaries of a large fleet are renewed at this rate. It takes about a core.
_RENEWED_COLLARS_PER_S = 50_000
_MIN_RENEWAL_AGE_S = 4.0

_decode_heading = msgspec.msgpack.Decoder(Heading).decode


@router.get("/dawn", response_model=Dawn, dependencies=STAFF_ONLY)
async def get_dawn(
    context: Context,
    limit: Annotated[
        int | None, Query(ge=1, description="The most ranches to list. By default, all.")
    ] = None,
    search: Annotated[Name | None, Query(description="Part of the name or id of a ranch or gateway.")] = None,
) -> Response:
    """List the ranches, the last to finish first, each with the cause of its delay, and their gateways."""
    if await overview.is_fleet_large(context.database):
        return await _read_stored_overview(context, limit, search)
    summarized_at = time.time()
    overviews = await build_overviews(
        context, await get_ranch_summaries(context.database, None, context.clock)
    )
    headings = [_decode_heading(overview.heading) for overview in overviews.values()]
    details = {ranch_id: (overview.delay, overview.gateways) for ranch_id, overview in overviews.items()}
    ranch_ids = _select_ranches(headings, limit, search)
    return _encode_dawn(headings, len(headings), summarized_at, ranch_ids, details)


async def _read_stored_overview(context: ApiContext, limit: int | None, search: str | None) -> Response:
    async with context.database.read() as connection:
        encoded_headings, ranch_count, summarized_at = await overview.fetch_headings(connection)
        headings = list(map(_decode_heading, encoded_headings))
        ranch_ids = _select_ranches(headings, limit, search)
        details = await overview.fetch_details(connection, ranch_ids)
    max_age_s = max(
        sum(heading.collar_count for heading in headings) / _RENEWED_COLLARS_PER_S, _MIN_RENEWAL_AGE_S
    )
    if context.delegate_renewal:
        context.delegate_renewal(max_age_s)
    else:
        context.tasks.start(renew_overviews(context, max_age_s))
    return _encode_dawn(headings, ranch_count, summarized_at, ranch_ids, details)


def _select_ranches(headings: Iterable[Heading], limit: int | None, search: str | None) -> list[str]:
    text = (search or "").casefold()
    matches = sorted((heading for heading in headings if text in heading.search_text), key=attrgetter("rank"))
    return [match.ranch_id for match in matches[:limit]]


def _encode_dawn(
    headings: Sequence[Heading],
    ranch_count: int,
    summarized_at: float | None,
    ranch_ids: Sequence[str],
    details: Mapping[str, tuple[bytes, bytes]],
) -> Response:
    gateways = (details[ranch_id][1] for ranch_id in sorted(ranch_ids))
    dawn = {
        "time": datetime.now(UTC),
        "summarized_at": summarized_at and datetime.fromtimestamp(summarized_at, UTC),
        "totals": {
            "ranch_count": ranch_count,
            "unsummarized_count": ranch_count - len(headings),
            "collar_count": sum(heading.collar_count for heading in headings),
            "queue_length": sum(heading.queue_length for heading in headings),
            "silent_gateway_count": len(
                {name for heading in headings for name in heading.silent_gateway_ids}
            ),
        },
        "ranches": [Raw(details[ranch_id][0]) for ranch_id in ranch_ids],
        "gateways": Raw(b"[%b]" % b",".join(filter(None, gateways))),
    }
    return encode_response(dawn)
