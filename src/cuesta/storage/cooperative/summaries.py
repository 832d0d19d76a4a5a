"""Ranches with the counts of their collars."""

from collections.abc import Collection
from dataclasses import dataclass

from cuesta.domain.clock import Clock
from cuesta.storage.collars.status_counts import fetch_collar_groups
from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.ranches.ranch_records import RanchRecord, fetch_ranch, fetch_ranches

_MAX_PAGE_COLLAR_COUNT = 50_000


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
    network_id: str
    previous_network_id: str | None


async def get_ranch_summary(database: Database, ranch_id: str, clock: Clock) -> RanchSummary:
    async with database.read(reuses_plans=True) as connection:
        return await _summarize_ranch(connection, await fetch_ranch(connection, ranch_id), clock)


async def get_ranch_summaries(
    database: Database, ranch_ids: Collection[str] | None, clock: Clock
) -> list[RanchSummary]:
    """Return the summaries of `ranch_ids`, or of all ranches."""
    async with database.read(reuses_plans=True) as connection:
        ranches = await fetch_ranches(connection, None, None, ranch_ids)
        return [await _summarize_ranch(connection, ranch, clock) for ranch in ranches]


async def list_ranch_summaries(
    database: Database, clock: Clock, *, after: str | None = None, limit: int
) -> tuple[list[RanchSummary], bool]:
    """Return a page, and whether more ranches follow it."""
    summaries: list[RanchSummary] = []
    collar_count = 0
    async with database.read(reuses_plans=True) as connection:
        ranches = await fetch_ranches(connection, after, limit + 1)
        for ranch in ranches[:limit]:
            if collar_count < _MAX_PAGE_COLLAR_COUNT:
                summaries.append(await _summarize_ranch(connection, ranch, clock))
                collar_count += summaries[-1].collar_count
    return summaries, len(ranches) > len(summaries)


async def _summarize_ranch(connection: Connection, ranch: RanchRecord, clock: Clock) -> RanchSummary:
    groups = await fetch_collar_groups(connection, ranch.ranch_id, clock.get_time(ranch.ranch_id))
    return RanchSummary(
        ranch.ranch_id,
        ranch.name,
        ranch.time_zone,
        ranch.queue_limit,
        network_id=ranch.network_id,
        previous_network_id=ranch.previous_network_id,
        queue_length=sum(group.queued_count for group in groups),
        collar_count=sum(group.collar_count for group in groups),
        synced_count=sum(group.collar_count for group in groups if group.facts.is_synced),
        unreachable_count=sum(group.collar_count for group in groups if group.facts.is_unreachable),
    )
