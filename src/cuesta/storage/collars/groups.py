"""Counts collars in groups of equal facts, so that a status is derived once for each group."""

from collections.abc import Collection, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from cuesta.domain.clock import Clock
from cuesta.domain.status import CollarFacts
from cuesta.protocol.report import Containment
from cuesta.storage.collars.collar_states import FACT_COLUMNS, FACT_NAMES
from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.plans.queue import QUEUE_EXPIRY_S
from cuesta.storage.ranches.ranch_records import RanchRecord, fetch_ranch, fetch_ranches

_COUNT_COLLARS = f"""
    SELECT cohort_id, count(*), count(*) FILTER (WHERE containment = {Containment.ESCAPED}),
        count(*) FILTER (WHERE queued_at > $2 - {QUEUE_EXPIRY_S}), {FACT_NAMES}
    FROM (
        SELECT cohort_id, containment, queued_at, {FACT_COLUMNS}
        FROM collars c LEFT JOIN contacts USING (dev_eui)
        WHERE c.ranch_id = $1 AND (herd_id = ANY ($3) OR $3 IS NULL) AND retired_at IS NULL
    ) AS facts GROUP BY cohort_id, {FACT_NAMES}
"""


class CollarGroup(NamedTuple):
    cohort_id: str
    collar_count: int
    escaped_count: int
    queued_count: int
    facts: CollarFacts


@dataclass(frozen=True, slots=True)
class RanchSummary:
    ranch_id: str
    name: str
    time_zone: str
    queue_limit: int
    queue_length: int
    collar_count: int
    synced_count: int
    unreachable_count: int


async def fetch_collar_groups(
    connection: Connection, ranch_id: str, now: float, herd_ids: Collection[str] | None = None
) -> list[CollarGroup]:
    rows = await connection.fetch(_COUNT_COLLARS, ranch_id, now, herd_ids)
    return [CollarGroup(row[0], row[1], row[2], row[3], CollarFacts(*row[4:])) for row in rows]


async def get_ranch_summary(database: Database, ranch_id: str, clock: Clock) -> RanchSummary:
    async with database.read() as connection:
        [summary] = await _summarize_ranches(connection, [await fetch_ranch(connection, ranch_id)], clock)
    return summary


async def list_ranch_summaries(
    database: Database, clock: Clock, *, after: str | None = None, limit: int
) -> list[RanchSummary]:
    async with database.read() as connection:
        return await _summarize_ranches(connection, await fetch_ranches(connection, after, limit), clock)


async def _summarize_ranches(
    connection: Connection, ranches: Sequence[RanchRecord], clock: Clock
) -> list[RanchSummary]:
    summaries = []
    for ranch in ranches:
        groups = await fetch_collar_groups(connection, ranch.ranch_id, clock.get_time(ranch.ranch_id))
        summary = RanchSummary(
            *(ranch.ranch_id, ranch.name, ranch.time_zone, ranch.queue_limit),
            queue_length=sum(group.queued_count for group in groups),
            collar_count=sum(group.collar_count for group in groups),
            synced_count=sum(group.collar_count for group in groups if group.facts.is_synced),
            unreachable_count=sum(group.collar_count for group in groups if group.facts.is_unreachable),
        )
        summaries.append(summary)
    return summaries


async def sample_herd(database: Database, ranch_id: str, herd_id: str, count: int) -> list[str]:
    """Return the DevEUIs of up to `count` of the herd's collars."""
    rows = await database.fetch(
        """
        SELECT dev_eui FROM collars WHERE ranch_id = $1 AND herd_id = $2 AND retired_at IS NULL
        ORDER BY hashtext(dev_eui) LIMIT $3
        """,
        *(ranch_id, herd_id, count),
    )
    return [row["dev_eui"] for row in rows]
