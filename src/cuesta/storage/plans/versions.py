"""Versions: what they assign, and a ranch's counter.

The version ceiling depends only on the time, and a restore sets every counter to it. That
is at or above every version issued before, whichever backup is restored, provided that the database's clock
does not go backwards. Only after a restore is a counter near the ceiling. So that farmers can then restore
their plans at once, it may also be up to `VERSION_BURST` above a baseline. That starts at the restored
counter, and rises half as fast as the ceiling, which overtakes it (journal/versions-after-restore.md).
"""

from collections.abc import Collection
from dataclasses import replace

from asyncpg import Record

from cuesta.domain.handovers import Handover, VersionFence
from cuesta.domain.schedules import VERSION_BURST
from cuesta.protocol.fence import Assignment
from cuesta.protocol.handover import MAX_OPEN_FENCE_COUNT
from cuesta.storage.connection.database import Connection
from cuesta.storage.plans.edit_records import decode_fence
from cuesta.storage.ranches.transactions import LockedRanch, RanchSnapshot

LOADED_RECEIPT_COUNT = 2 * MAX_OPEN_FENCE_COUNT  # An owner reads this many, up to the confirmed version.

# A later release may raise the ceiling, but must never lower it.
INITIAL_VERSION_CEILING = 500_000
VERSION_INTERVAL_S = 4  # The ceiling reaches MAX_VERSION after 34 years.
# No installation is older, so the ceiling also bounds the versions that a collar has from another database.
_CEILING_START = "least(created_at, '2026-01-01 00:00Z')"
VERSION_CEILING = (
    f"({INITIAL_VERSION_CEILING} + "
    f"floor(date_part('epoch', clock_timestamp() - {_CEILING_START}) / {VERSION_INTERVAL_S}))::integer"
)
# A rate-limited operation may raise a ranch's counter up to this version.
SELECT_VERSION_LIMIT = f"""
    SELECT greatest({VERSION_CEILING}, version_offset + {VERSION_CEILING} / 2 + {VERSION_BURST})
    FROM installation
"""

_PREDECESSORS = """(
    SELECT fences FROM predecessor_sets s WHERE s.ranch_id = v.ranch_id AND set_id = predecessor_set_id
) AS predecessors"""


async def skip_versions(ranch: LockedRanch, last_version: int) -> None:
    """Raise the counter and the baseline to at least `last_version`, which another database has issued."""
    await ranch.connection.execute(
        f"""
        WITH raised AS (UPDATE ranches SET last_version = greatest(last_version, $2) WHERE ranch_id = $1)
        UPDATE installation SET version_offset = $2 - {VERSION_CEILING} / 2
        WHERE version_offset < $2 - {VERSION_CEILING} / 2
        """,
        ranch.ranch_id,
        last_version,
    )


async def fetch_assignments(
    connection: Connection, keys: set[tuple[str, int]]
) -> dict[tuple[str, int], Assignment]:
    """Return what each (ranch id, version) of `keys` assigns."""
    if not keys:
        return {}
    rows = await connection.fetch(
        f"""
        SELECT keys.*, fence, v.activate_at, urgent, assigned_at, previous_fence, is_correction, kind,
            {_PREDECESSORS}
        FROM unnest($1::text[], $2::integer[]) AS keys (ranch_id, version), LATERAL (
            SELECT * FROM versions WHERE ranch_id = keys.ranch_id AND version = keys.version LIMIT 1
        ) v JOIN edits USING (edit_id)
        """,
        *zip(*keys, strict=True),
    )
    return {(row["ranch_id"], row["version"]): _decode_assignment(row) for row in rows}


async def fetch_version_fences(ranch: RanchSnapshot, versions: Collection[int]) -> dict[int, VersionFence]:
    """Return the fence and the handover of those of `versions` that exist."""
    if not versions:
        return {}
    rows = await ranch.connection.fetch(
        f"""
        SELECT keys.version, fence, previous_fence, {_PREDECESSORS}, is_correction, handover, urgent,
            e.version <> keys.version AS is_reissue, paddock_name, kind
        FROM unnest($2::integer[]) AS keys (version), LATERAL (
            SELECT * FROM versions WHERE ranch_id = $1 AND version = keys.version LIMIT 1
        ) v JOIN edits e USING (edit_id)
        """,
        ranch.ranch_id,
        versions,
    )
    return {
        row["version"]: VersionFence(
            fence=decode_fence(row["fence"]),
            handover=_decode_handover(row),
            requested_handover=row["handover"],
            urgent=row["urgent"],
            kind=row["kind"],
            is_reissue=row["is_reissue"],
            paddock_name=row["paddock_name"],
        )
        for row in rows
    }


def _decode_handover(row: Record) -> Handover:
    previous_fence = row["previous_fence"] and decode_fence(row["previous_fence"])
    predecessors = map(decode_fence, row["predecessors"] or filter(None, [row["previous_fence"]]))
    return Handover(tuple(predecessors), previous_fence, row["is_correction"])


def _decode_assignment(row: Record) -> Assignment:
    fence = decode_fence(row["fence"])
    # An undo, a cancellation or a rejoin can restate a release that has not arrived yet.
    is_release = row["urgent"] and not fence.rings and row["kind"] != "removal"
    move = Assignment(
        row["version"], fence, row["activate_at"], row["urgent"], row["assigned_at"], is_release=is_release
    )
    handover = _decode_handover(row)
    fingerprints = tuple(fence.fingerprint for fence in handover.predecessors)
    if handover.needs_set:
        return replace(move, predecessor_set=fingerprints, is_correction=handover.is_correction)
    return move.name_predecessor(next(iter(fingerprints), None))
