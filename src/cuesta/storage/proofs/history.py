"""Reads the periods in which collars were on an animal and in a herd."""

from asyncpg import Record

from cuesta.domain.ear_tags import normalize_ear_tag
from cuesta.domain.history import Membership, Period, Span, merge_periods
from cuesta.storage.errors import NotFoundError
from cuesta.storage.ranches.transactions import RanchSnapshot


async def find_periods(
    ranch: RanchSnapshot, *, dev_eui: str | None, animal_id: str | None, herd_id: str | None
) -> list[Period]:
    """Return all periods of a collar, an animal or a herd. `dev_eui` may be an ear tag."""
    if dev_eui is not None and (periods := await fetch_periods(ranch, "dev_eui = $2", dev_eui.upper())):
        return periods
    if tag := animal_id or dev_eui:
        periods = await fetch_periods(ranch, "build_ear_tag_key(animal_id) = build_ear_tag_key($2)", tag)
        key = normalize_ear_tag(tag)
        periods = [each for each in periods if each.animal_id and normalize_ear_tag(each.animal_id) == key]
        if not periods:
            raise NotFoundError(f"ranch {ranch.ranch_id!r} has never had a collar or an ear tag {tag}")
        return periods
    query = "SELECT herd_key FROM herds WHERE ranch_id = $1 AND herd_id = $2"
    herd_key = await ranch.connection.fetchval(query, ranch.ranch_id, herd_id) or ""
    periods = await fetch_periods(ranch, "(herd_id = $2 OR herd_key = $3)", herd_id, herd_key)
    if not herd_key and not periods:
        raise NotFoundError(f"ranch {ranch.ranch_id!r} has never had a herd {herd_id!r}")
    return [period for period in periods if period.herd_id == herd_id or period.herd_key == herd_key]


async def fetch_periods(ranch: RanchSnapshot, condition: str, *arguments: object) -> list[Period]:
    """Return the ranch's periods of each collar that has one that meets `condition`."""
    rows = await ranch.connection.fetch(
        f"""
        SELECT dev_eui, animal_id, herd_key, herd_id, end_reason, {", ".join(Membership._fields)}, coalesce(
            (SELECT started_at FROM periods WHERE dev_eui = p.dev_eui AND index = p.index + 1), 'Infinity'
        ) FROM periods p
        WHERE dev_eui = ANY (ARRAY(SELECT dev_eui FROM periods WHERE ranch_id = $1 AND {condition}))
            AND ranch_id || '' = $1  -- Only the index on dev_eui is selective.
        ORDER BY dev_eui, index
        """,
        ranch.ranch_id,
        *arguments,
    )
    return merge_periods(map(_parse_period, rows))


def _parse_period(row: Record) -> Period:
    membership = Membership(*row[5:-1])
    span = Span(membership.started_at, membership.ended_at)
    return Period._make([*row[:5], (membership,), max(row[-1], span.end), span])
