"""Reads the periods in which collars were on an animal and in a herd."""

import math
from collections.abc import Collection
from operator import attrgetter

from asyncpg import Record

from cuesta.domain.ear_tags import normalize_ear_tag
from cuesta.domain.history import Membership, Period, Span, merge_periods
from cuesta.storage.collars.animal_keys import find_tagged_animals
from cuesta.storage.errors import NotFoundError
from cuesta.storage.ranches.transactions import RanchSnapshot


async def find_collar_periods(ranch: RanchSnapshot, name: str) -> list[Period]:
    """Return all periods of the collar whose DevEUI is `name`, or else of the animal with that ear tag.

    A DevEUI is the only name of an animal without an ear tag, so such an animal's earlier collars count too.
    """
    if not (periods := await fetch_periods(ranch, "dev_eui = $2", name.upper())):
        return await find_animal_periods(ranch, await find_animal_keys(ranch, name))
    start_times = {period.animal_key: period.started_at for period in periods if period.animal_id is None}
    earlier_periods = [
        period
        for period in await _fetch_animal_periods(ranch, start_times)
        if period.dev_eui != name.upper() and period.ended_at <= start_times[period.animal_key]
    ]
    return earlier_periods + periods


async def find_animal_keys(ranch: RanchSnapshot, name: str) -> list[str]:
    """Return the animal that has or last had the ear tag `name`, or else that last wore the collar `name`.

    There are several only if an ear tag was on several collars at once, or was corrected to a former one.
    """
    if animal_keys := (await find_tagged_animals(ranch, [name])).get(name):
        return animal_keys
    periods = [
        period
        for period in await fetch_periods(ranch, "build_ear_tag_key(animal_id) = build_ear_tag_key($2)", name)
        if period.animal_id and normalize_ear_tag(period.animal_id) == normalize_ear_tag(name)
    ] or await fetch_periods(ranch, "dev_eui = $2", name.upper())
    if not periods:
        raise NotFoundError(f"ranch {ranch.ranch_id!r} has never had a collar or an ear tag {name}")
    return [max(reversed(periods), key=attrgetter("ended_at")).animal_key]


async def find_animal_periods(ranch: RanchSnapshot, animal_keys: Collection[str]) -> list[Period]:
    if not (periods := await _fetch_animal_periods(ranch, animal_keys)):
        raise NotFoundError(f"ranch {ranch.ranch_id!r} has never had an animal with key {min(animal_keys)!r}")
    return periods


async def find_herd_key(ranch: RanchSnapshot, herd_id: str) -> str:
    """Return the herd that has the id `herd_id`, or else the last one with collars that had it."""
    herd_key: str | None = await ranch.connection.fetchval(
        """
        SELECT coalesce(
            (SELECT herd_key FROM herds WHERE ranch_id = $1 AND herd_id = $2),
            (SELECT herd_key FROM periods WHERE ranch_id = $1 AND herd_id = $2 ORDER BY ended_at DESC LIMIT 1)
        )
        """,
        ranch.ranch_id,
        herd_id,
    )
    if herd_key is None:
        raise NotFoundError(f"ranch {ranch.ranch_id!r} has no herd {herd_id!r}, and no collar was in one")
    return herd_key


async def find_herd_periods(ranch: RanchSnapshot, herd_key: str) -> list[Period]:
    periods = await fetch_periods(ranch, "herd_key = $2", herd_key)
    query = "SELECT true FROM herds WHERE ranch_id = $1 AND herd_key = $2"
    if not (periods or await ranch.connection.fetchval(query, ranch.ranch_id, herd_key)):
        raise NotFoundError(f"ranch {ranch.ranch_id!r} has never had a herd with key {herd_key!r}")
    return [period for period in periods if period.herd_key == herd_key]


async def fetch_herd_departures(
    ranch: RanchSnapshot, herd_key: str, times: Collection[float]
) -> dict[float, list[dict[str, str | None]]]:
    """Return the `dev_eui` and `animal_id` of each collar that left the herd at one of `times`, by time."""
    rows = await ranch.connection.fetch(
        """
        SELECT ended_at,
            json_agg(json_build_object('dev_eui', dev_eui, 'animal_id', animal_id) ORDER BY dev_eui)
        FROM periods WHERE ranch_id = $1 AND herd_key = $2 AND ended_at = ANY ($3)
            AND end_reason IN ('regrouped', 'retired', 'replaced', 'transferred') GROUP BY ended_at
        """,
        ranch.ranch_id,
        herd_key,
        times,
    )
    return {row[0]: row[1] for row in rows}


async def fetch_periods(ranch: RanchSnapshot, condition: str, *arguments: object) -> list[Period]:
    """Return the ranch's periods of each collar that has one that meets `condition`."""
    rows = await ranch.connection.fetch(
        f"""
        SELECT dev_eui, animal_key, animal_id, herd_key, herd_id, end_reason, {", ".join(Membership._fields)},
            (SELECT started_at FROM periods WHERE dev_eui = p.dev_eui AND index = p.index + 1)
        FROM periods p
        WHERE dev_eui = ANY (ARRAY(SELECT dev_eui FROM periods WHERE ranch_id = $1 AND {condition}))
            AND ranch_id || '' = $1  -- Only the index on dev_eui is selective.
        ORDER BY dev_eui, index
        """,
        ranch.ranch_id,
        *arguments,
    )
    return merge_periods(map(_parse_period, rows))


async def _fetch_animal_periods(ranch: RanchSnapshot, animal_keys: Collection[str]) -> list[Period]:
    periods = await fetch_periods(ranch, "animal_key = ANY ($2)", list(animal_keys)) if animal_keys else []
    return sorted(
        (period for period in periods if period.animal_key in animal_keys), key=attrgetter("started_at")
    )


def _parse_period(row: Record) -> Period:
    membership = Membership(*row[6:-1])
    span = Span(membership.started_at, membership.ended_at)
    return Period._make([*row[:6], (membership,), max(row[-1] or math.inf, span.end), span])
