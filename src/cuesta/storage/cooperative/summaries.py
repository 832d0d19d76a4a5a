"""Ranches with the counts of their collars."""

from collections.abc import Sequence
from dataclasses import dataclass

from cuesta.domain.clock import Clock
from cuesta.storage.collars.status_counts import fetch_collar_groups
from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.ranches.ranch_records import RanchRecord, fetch_ranch, fetch_ranches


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
    async with database.read() as connection:
        [summary] = await _summarize_ranches(connection, [await fetch_ranch(connection, ranch_id)], clock)
    return summary


async def list_ranch_summaries(
    database: Database, clock: Clock, *, after: str | None = None, limit: int
) -> list[RanchSummary]:
    async with database.read(reuses_plans=True) as connection:
        return await _summarize_ranches(connection, await fetch_ranches(connection, after, limit), clock)


async def _summarize_ranches(
    connection: Connection, ranches: Sequence[RanchRecord], clock: Clock
) -> list[RanchSummary]:
    summaries = []
    for ranch in ranches:
        groups = await fetch_collar_groups(connection, ranch.ranch_id, clock.get_time(ranch.ranch_id))
        summary = RanchSummary(
            ranch.ranch_id,
            ranch.name,
            ranch.time_zone,
            ranch.queue_limit,
            queue_length=sum(group.queued_count for group in groups),
            collar_count=sum(group.collar_count for group in groups),
            synced_count=sum(group.collar_count for group in groups if group.facts.is_synced),
            unreachable_count=sum(group.collar_count for group in groups if group.facts.is_unreachable),
            network_id=ranch.network_id,
            previous_network_id=ranch.previous_network_id,
        )
        summaries.append(summary)
    return summaries
