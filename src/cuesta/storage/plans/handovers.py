"""Saves and reads the fence that each version keeps open. Tags cover it, so it never changes."""

from collections.abc import Collection, Mapping

from cuesta.domain.handovers import VersionFence, choose_previous_fences
from cuesta.protocol.fence import Fence
from cuesta.storage.connection.threads import compute_in_transaction
from cuesta.storage.edits.edit_records import decode_fence
from cuesta.storage.ranches.transactions import LockedRanch, RanchSnapshot


async def write_handovers(ranch: LockedRanch, preceding_versions: Mapping[int, int]) -> dict[int, Fence]:
    """Complete the versions that this transaction has inserted, and return their previous fences."""
    if not preceding_versions:
        return {}
    versions = await fetch_version_fences(ranch, {*preceding_versions, *preceding_versions.values()})
    fences = await compute_in_transaction(
        ranch.connection, choose_previous_fences, versions, preceding_versions
    )
    await ranch.connection.executemany(
        "UPDATE versions SET previous_fence = $3 WHERE ranch_id = $1 AND version = $2",
        [(ranch.ranch_id, version, fence.to_bytes()) for version, fence in fences.items()],
    )
    return fences


async def fetch_version_fences(ranch: RanchSnapshot, versions: Collection[int]) -> dict[int, VersionFence]:
    rows = await ranch.connection.fetch(
        """
        SELECT keys.version, fence, previous_fence, handover, urgent, e.version <> keys.version, paddock_name
        FROM unnest($2::integer[]) AS keys (version), LATERAL (
            SELECT edit_id, previous_fence FROM versions
            WHERE ranch_id = $1 AND version = keys.version LIMIT 1
        ) v JOIN edits e USING (edit_id)
        """,
        *(ranch.ranch_id, versions),
    )
    return {
        version: VersionFence(decode_fence(fence), previous_fence and decode_fence(previous_fence), *values)
        for version, fence, previous_fence, *values in rows
    }
