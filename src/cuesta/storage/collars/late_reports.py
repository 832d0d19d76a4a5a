"""Stores the reports that reach the backend after their collar was retired."""

from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

from cuesta.protocol.records import ContainmentReport
from cuesta.storage.collars.escapes import record_escapes
from cuesta.storage.connection.database import Database
from cuesta.storage.ranches.event_log import append_events


class Retirement(NamedTuple):
    ranch_id: str
    retired_at: float
    pruned_until: float  # A report from before this time cannot be told from a duplicate.


async def fetch_retirements(database: Database, dev_euis: Collection[str]) -> dict[str, Retirement]:
    """Return the retirement of each retired collar among `dev_euis`."""
    rows = await database.fetch(
        """
        SELECT dev_eui, ranch_id, retired_at, coalesce(pruned_until, 0) FROM collars
        JOIN ranches USING (ranch_id) WHERE dev_eui = ANY ($1) AND retired_at IS NOT NULL
        """,
        dev_euis,
    )
    return {dev_eui: Retirement(*values) for dev_eui, *values in rows}


async def record_late_escapes(
    database: Database,
    reports: Mapping[str, Sequence[ContainmentReport]],
    retirements: Mapping[str, Retirement],
) -> None:
    ranch_ids = {dev_eui: retirements[dev_eui].ranch_id for dev_eui in reports}
    async with database.write() as connection:
        _, events = await record_escapes(connection, reports, ranch_ids)
        await append_events(connection, events)
