"""The herds whose fences are uncertain after a restore."""

from typing import NamedTuple

from cuesta.domain.status import SILENCE_S
from cuesta.storage.collars.collar_states import RESTORED_AT
from cuesta.storage.connection.database import Database
from cuesta.storage.connection.nodes import read_database_time
from cuesta.storage.progress.herd_states import fetch_herds
from cuesta.storage.ranches.transactions import read_ranch


class UnsettledHerd(NamedTuple):
    ranch_id: str
    herd_id: str
    ahead_count: int  # This counts the collars that report a version which the restore has lost.
    unreported_count: int  # This counts the collars that have not reported since the restore.
    needs_fence: bool  # A collar with a lost version still reports, so a farmer's edit would reach it.


async def is_restore_recent(database: Database) -> bool:
    """Return whether a working collar may still be about to report for the first time since the restore."""
    [(restored_at,)] = await database.fetch(f"SELECT {RESTORED_AT}")
    return bool(await read_database_time(database) < restored_at + SILENCE_S)


async def list_unsettled_herds(database: Database) -> list[UnsettledHerd]:
    now = await read_database_time(database)
    herds = []
    for [ranch_id] in await database.fetch("SELECT ranch_id FROM ranches ORDER BY ranch_id"):
        async with read_ranch(database, ranch_id, lambda: now) as ranch:
            statuses = await fetch_herds(ranch, None)
        for status in statuses:
            groups = [group for plan in status.cohort_plans for group in plan.collar_counts.items()]
            ahead_count = sum(count for facts, count in groups if facts.is_ahead_of_backup)
            unreported_count = sum(count for facts, count in groups if facts.awaits_report)
            needs_fence = any(facts.is_ahead_of_backup and not facts.is_silent for facts, _ in groups)
            if ahead_count or unreported_count:
                herds.append(
                    UnsettledHerd(ranch_id, status.herd.herd_id, ahead_count, unreported_count, needs_fence)
                )
    return herds
