"""Loads the state that a ranch's owner delivers from.

A ranch's revision rises, under the ranch lock, with every assignment and registration, but not with receipts
or contacts: the owner learns those from uplinks. Polling `list_revisions` repairs a missed notification.
"""

from collections.abc import Mapping
from dataclasses import dataclass

from asyncpg import Record

from cuesta.protocol.fence import Assignment
from cuesta.protocol.records import KNOWN_FENCE_COUNT, CollarRecord
from cuesta.storage.assignments import fetch_assignments
from cuesta.storage.collars import resolve_key
from cuesta.storage.database import Database
from cuesta.storage.ranches import RanchNotFoundError

# The receipts searched for held fences. A scheduled move has two, and a fence can repeat.
RECENT_RECEIPT_COUNT = 4 * KNOWN_FENCE_COUNT

_SELECT_COLLARS = f"""
    SELECT dev_eui, key, retired_at, confirmed_version, confirmed_at, stored_version, seen_at,
        ARRAY(SELECT version FROM unnest(live_versions) version WHERE version > confirmed_version) AS pending,
        ARRAY(
            SELECT version FROM (
                SELECT * FROM receipts r WHERE r.dev_eui = c.dev_eui AND desired_version > confirmed_version
                ORDER BY version DESC LIMIT {RECENT_RECEIPT_COUNT}
            ) r WHERE r.ranch_id = $1 AND received_at > coalesce(storage_lost_at, 0)
        ) AS held
    FROM collars c LEFT JOIN contacts USING (dev_eui) WHERE ranch_id = $1 AND revision > $2
"""


@dataclass(frozen=True, slots=True)
class RanchChanges:
    revision: int
    # True for the first load, and after a restore: `collars` then replaces all that is known of the ranch.
    is_complete: bool
    collars: list[CollarRecord]
    removed_dev_euis: list[str]
    now: float  # The stored ranch clock.


async def list_revisions(database: Database) -> dict[str, int]:
    """Return the revision of every ranch, by ranch id."""
    return {row[0]: row[1] for row in await database.fetch("SELECT ranch_id, revision FROM ranches")}


async def load_ranch(
    database: Database, ranch_id: str, fleet_key: bytes, since_revision: int = 0
) -> RanchChanges:
    """Return what has changed after `since_revision`, which is 0 or an earlier result's `revision`."""
    async with database.read() as connection:
        ranch = await connection.fetchrow(
            """
            SELECT revision, now, $2 <= counter_floor AS is_complete, ARRAY(
                SELECT dev_eui FROM departures d WHERE ranch_id = $1 AND d.revision > $2
            ) AS departed
            FROM ranches JOIN ranch_times USING (ranch_id), installation WHERE ranch_id = $1
            """,
            ranch_id,
            since_revision,
        )
        if ranch is None:
            raise RanchNotFoundError(ranch_id)
        rows = await connection.fetch(
            _SELECT_COLLARS, ranch_id, 0 if ranch["is_complete"] else since_revision
        )
        versions = {version for row in rows for version in (*row["pending"], *row["held"])}
        assignments = await fetch_assignments(connection, {(ranch_id, version) for version in versions})

    by_version = {assignment.version: assignment for assignment in assignments.values()}
    collars = [_build_record(row, by_version, fleet_key) for row in rows if row["retired_at"] is None]
    removed = {*ranch["departed"], *(row["dev_eui"] for row in rows)} - {each.dev_eui for each in collars}
    return RanchChanges(ranch["revision"], ranch["is_complete"], collars, sorted(removed), ranch["now"])


def _build_record(row: Record, assignments: Mapping[int, Assignment], fleet_key: bytes) -> CollarRecord:
    held_fences = dict.fromkeys(assignments[version].fence for version in row["held"])
    return CollarRecord(
        dev_eui=row["dev_eui"],
        key=resolve_key(row["key"], fleet_key, row["dev_eui"]),
        confirmed_version=row["confirmed_version"],
        confirmed_at=row["confirmed_at"] or 0.0,
        stored_version=row["stored_version"],
        last_seen_at=row["seen_at"] or 0.0,
        assignments=tuple(assignments[version] for version in row["pending"]),
        held_fences=tuple(fence for fence in held_fences if fence.rings)[:KNOWN_FENCE_COUNT],
    )
