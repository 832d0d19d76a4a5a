"""Stores what the staff's overview shows of each ranch, for a fleet that is too large to count on request.

Any process can renew the summaries. It first claims some, so that others take different ones.
"""

from collections.abc import Collection, Sequence
from typing import NamedTuple

from cuesta.storage.connection.database import Connection, Database

# A smaller fleet is counted for each request, in about half a second.
MAX_LIVE_COLLAR_COUNT = 70_000
MAX_LIVE_RANCH_COUNT = 1000
_CLAIM_DURATION_S = 20

_NOW = "date_part('epoch', now())"
# Registration follows a ranch's creation, so the first change of an empty ranch makes its summary due.
_CLAIM_RANCHES = f"""
    INSERT INTO ranch_overviews AS stored (ranch_id, claimed_at)
    SELECT ranch_id, {_NOW} FROM (
        SELECT ranch_id FROM ranches r LEFT JOIN ranch_overviews o USING (ranch_id)
        WHERE o.ranch_id IS NULL OR (
            (summarized_at = claimed_at OR abs({_NOW} - claimed_at) > {_CLAIM_DURATION_S})
            AND abs({_NOW} - summarized_at) > CASE
                WHEN r.revision = o.revision THEN $1::float8 WHEN collar_count = 0 THEN 0 ELSE $2::float8
            END
        )
        ORDER BY summarized_at NULLS FIRST LIMIT $3
    ) AS due ORDER BY ranch_id
    ON CONFLICT (ranch_id) DO UPDATE SET claimed_at = excluded.claimed_at
    WHERE abs(excluded.claimed_at - stored.claimed_at) > {_CLAIM_DURATION_S}
        OR stored.summarized_at = stored.claimed_at
    RETURNING ranch_id, claimed_at, (SELECT revision FROM ranches WHERE ranch_id = stored.ranch_id)
"""


class Claim(NamedTuple):
    ranch_id: str
    claimed_at: float
    revision: int


class Overview(NamedTuple):
    """The last three fields are encoded by the API."""

    collar_count: int
    heading: bytes  # This selects and orders the ranch.
    delay: bytes
    gateways: bytes


async def is_fleet_large(database: Database) -> bool:
    [[is_large]] = await database.poll(
        "SELECT EXISTS (SELECT FROM ranches OFFSET $1) OR EXISTS (SELECT FROM collars OFFSET $2)",
        MAX_LIVE_RANCH_COUNT,
        MAX_LIVE_COLLAR_COUNT,
    )
    return bool(is_large)


async def claim_ranches(
    database: Database, max_age_s: float, max_edited_age_s: float, limit: int
) -> list[Claim]:
    """Claim the oldest summaries. `max_edited_age_s` applies to a ranch whose revision has risen since."""
    async with database.write(is_poll=True) as connection:
        rows = await connection.fetch(_CLAIM_RANCHES, max_age_s, max_edited_age_s, limit)
    return list(map(Claim._make, rows))


async def save_overviews(database: Database, entries: Sequence[tuple[Claim, Overview]]) -> None:
    """A summary whose claim has passed to another process is discarded, so none replaces a later one."""
    async with database.write() as connection:
        await connection.executemany(
            """
            UPDATE ranch_overviews SET (summarized_at, revision, collar_count, heading, delay, gateways)
                = ($2, $3, $4, $5, $6, $7)
            WHERE ranch_id = $1 AND claimed_at = $2
            """,
            sorted((*claim, *overview) for claim, overview in entries),
        )


async def fetch_headings(connection: Connection) -> tuple[list[bytes], int, float | None]:
    """Return the headings, the number of ranches, and the time of the oldest summary."""
    [(headings, ranch_count, summarized_at)] = await connection.fetch(
        """SELECT array_agg(heading), (SELECT count(*) FROM ranches), min(summarized_at) FROM ranch_overviews
        WHERE heading NOTNULL"""
    )
    return headings or [], ranch_count, summarized_at


async def fetch_details(connection: Connection, ranch_ids: Collection[str]) -> dict[str, tuple[bytes, bytes]]:
    """Return the delay and the gateways of each of `ranch_ids`."""
    query = "SELECT ranch_id, delay, gateways FROM ranch_overviews WHERE ranch_id = ANY ($1)"
    return {row[0]: (row[1], row[2]) for row in await connection.fetch(query, ranch_ids)}
