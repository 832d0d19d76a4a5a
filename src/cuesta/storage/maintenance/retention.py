"""Deletes history from before a cutoff, in short transactions.

A version expires only when each of its collars had confirmed a later version, or had left service, before the
cutoff. Every fence that a collar can have enforced since then therefore keeps its proof, however old it is.
An edit expires with its last version, unless a plan or the undo of its due move needs it.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from math import inf, nextafter

from cuesta.domain.timelines import Move, list_due_moves
from cuesta.storage.connection.database import BULK_TIMEOUT_S, Database
from cuesta.storage.connection.nodes import read_database_time
from cuesta.storage.contacts.first_contacts import DELETE_EXPIRED_FIRST_CONTACTS
from cuesta.storage.errors import PreemptedError
from cuesta.storage.grazing.stays import archive_stays
from cuesta.storage.maintenance.receipt_packing import build_block_trim, write_receipt_history
from cuesta.storage.plans.change_records import fetch_last_changes, fetch_patches
from cuesta.storage.plans.loading import load_plans
from cuesta.storage.ranches.ranch_records import COOPERATIVE_ID
from cuesta.storage.ranches.transactions import LockedRanch, write_ranch

CONCURRENT_RANCH_COUNT = 3
VERSION_BATCH_SIZE = 200
EVENT_BATCH_SIZE = 50_000

# This selects the lowest version of each cohort that was due, or that a collar may have enforced, at the
# cutoff. It also selects the ranges of versions that collars which have left can still hold. The warnings for
# a collar that returns to service depend on those. $3 is the last time before the cutoff $2.
_SELECT_THRESHOLDS = """
    SELECT cohort_id, least(
        min(greatest(first_version, confirmed)) FILTER (WHERE confirmed <= last_version AND NOT has_left),
        min(first_version) FILTER (WHERE started_at >= $2),
        (SELECT versions[1] FROM cohorts WHERE cohort_id = p.cohort_id)
    ), array_agg(DISTINCT int8range(greatest(first_version, confirmed), last_version, '[]')) FILTER (
        WHERE has_left AND greatest(first_version, confirmed) <= last_version
            AND (confirmed > 0 OR EXISTS (SELECT FROM contacts WHERE dev_eui = p.dev_eui))
    ) FROM periods p, LATERAL (
        -- A handover can keep the fence of each version open since the one then settled.
        SELECT least(
            coalesce((SELECT version FROM find_latest_receipts(p.dev_eui, 'confirmed', $3, 1)), 0),
            (
                SELECT coalesce((SELECT version FROM find_latest_receipts(p.dev_eui, 'settled', $3, 1)), 0)
                FROM contacts WHERE dev_eui = p.dev_eui AND (capabilities, settled_version) IS NOT NULL
            )
        ) AS confirmed OFFSET 0
    ) r, LATERAL (
        -- A transferred collar keeps this ranch's fences until it has confirmed one of its new ranch.
        SELECT max(ended_at) < $2 AS has_left FROM periods
        WHERE dev_eui = p.dev_eui AND (ranch_id || '' = $1 OR first_version > confirmed)
    ) l WHERE ranch_id = $1
        AND (SELECT assigned_at FROM versions WHERE cohort_id = p.cohort_id ORDER BY version LIMIT 1) < $2
    GROUP BY cohort_id
"""

_DELETE_VERSIONS = """
    WITH deleted AS (
        DELETE FROM versions WHERE cohort_id = $1 AND version = ANY (ARRAY(
            SELECT version FROM versions WHERE cohort_id = $1 AND (version < $2 OR $2 IS NULL)
                AND (version::bigint <@ ANY ($4::int8range[])) IS NOT TRUE
            ORDER BY 1 LIMIT $3
        )) RETURNING *
    ), handovers AS (
        UPDATE edits e SET pruned_previous_fence = previous_fence FROM deleted d
        WHERE (e.edit_id, e.version) = (d.edit_id, d.version) AND previous_fence IS NOT NULL
    )
    SELECT version FROM deleted
"""

# $1 is a cohort, and $2 has some of its versions.
_SELECT_BLOCKS = """
    SELECT b.* FROM (SELECT DISTINCT dev_eui FROM periods WHERE cohort_id = $1) p, LATERAL (
        SELECT ctid, * FROM receipt_blocks WHERE dev_eui = p.dev_eui AND kind IN ('confirmed', 'stored')
            AND first_version <= (SELECT max(version) FROM unnest($2::integer[]) AS version)
            AND versions && $2
        OFFSET 0
    ) b
"""

_IS_UNASSIGNED = "NOT EXISTS (SELECT FROM find_assignment(b.dev_eui, version))"
_DELETE_RECEIPTS = f"DELETE FROM receipts b WHERE ranch_id = $1 AND version = ANY ($2) AND {_IS_UNASSIGNED}"
_TRIM_RECEIPTS = build_block_trim(_SELECT_BLOCKS, f"version = ANY ($2) AND {_IS_UNASSIGNED}")

# The expired receipts for the versions that are kept only because another collar can hold them.
_SELECT_SHARED_VERSIONS = """
    SELECT ARRAY(SELECT version FROM versions WHERE cohort_id = $1 AND (version < $2 OR $2 IS NULL))
"""
_IS_SHARED = """
    version = ANY ($2) AND version < (SELECT confirmed_version FROM collars WHERE dev_eui = b.dev_eui)
    AND $1 IN (SELECT cohort_id FROM find_assignment(b.dev_eui, version))
"""
_DELETE_SHARED_RECEIPTS = f"DELETE FROM receipts b WHERE ranch_id = $3 AND {_IS_SHARED}"
_TRIM_SHARED_RECEIPTS = build_block_trim(_SELECT_BLOCKS, _IS_SHARED)

_DELETE_PREDECESSOR_SETS = """
    DELETE FROM predecessor_sets WHERE ranch_id = $1 AND set_id = ANY (ARRAY(
        SELECT set_id FROM predecessor_sets WHERE ranch_id = $1
        EXCEPT SELECT predecessor_set_id FROM versions WHERE ranch_id = $1
    ))
"""

_IS_RANCH_EDIT = "ranch_id = $1 AND (is_copy OR NOT is_copy)"  # Each alternative has a partial index.
_DELETE_EDITS = f"""
    DELETE FROM edits e WHERE {_IS_RANCH_EDIT} AND greatest(saved_at, activate_at) < $2
        AND edit_id <> ALL ($3) AND NOT EXISTS (SELECT FROM versions WHERE edit_id = e.edit_id)
    RETURNING edit_id
"""

_DELETE_CHANGES = f"""
    WITH deleted AS (
        DELETE FROM changes WHERE ranch_id = $1 AND saved_at < $2 AND change_id <> ALL ($3)
            AND change_id NOT IN (SELECT change_id FROM edits WHERE {_IS_RANCH_EDIT} AND change_id NOTNULL)
        RETURNING change_id
    )
    DELETE FROM idempotency_keys WHERE ranch_id = $1 AND (
        change_id IN (TABLE deleted) OR EXISTS (SELECT FROM unnest(edit_ids) AS id WHERE id = ANY ($4))
    )
"""

_DELETE_EVENTS = f"""
    DELETE FROM events WHERE ranch_id = $1
        AND sequence IN (SELECT sequence FROM events WHERE ranch_id = $1 AND occurred_at < $2 LIMIT $3)
        AND sequence <= ALL (SELECT delivered_sequence FROM recipients WHERE ranch_id = $1)
        AND stream_sequence <= ALL (
            SELECT delivered_sequence FROM recipients WHERE ranch_id = '{COOPERATIVE_ID}'
        )
"""

# An escape keeps its reports until it is deleted itself, so that their replays remain duplicates.
_DELETE_INCIDENTS = """
    WITH reports AS (
        DELETE FROM containment_reports r
        WHERE dev_eui IN (SELECT dev_eui FROM collars WHERE ranch_id = $1) AND reported_at < $2
            AND NOT EXISTS (
                SELECT FROM incidents WHERE dev_eui = r.dev_eui AND kind = 'escaped'
                    AND started_at <= r.reported_at AND ended_at >= $2
            )
        RETURNING dev_eui, report_number
    ), pruned AS (
        INSERT INTO pruned_reports AS stored
        SELECT dev_eui, max(report_number) FROM reports WHERE report_number NOTNULL GROUP BY dev_eui
        ON CONFLICT (dev_eui) DO UPDATE
        SET report_number = greatest(excluded.report_number, stored.report_number)
    ), gaps AS (DELETE FROM recording_gaps WHERE ranch_id = $1 AND ended_at < $2),
    stimuli AS (
        DELETE FROM stimulus_days
        WHERE dev_eui IN (SELECT dev_eui FROM collars WHERE ranch_id = $1) AND counted_until < $2
    )
    DELETE FROM incidents WHERE dev_eui IN (SELECT dev_eui FROM collars WHERE ranch_id = $1) AND ended_at < $2
"""

_SELECT_SETTLED_BOUNDS = """
    SELECT dev_eui, version FROM collars c, find_latest_receipts(dev_eui, 'settled', $2, 1)
    WHERE ranch_id = $1 AND registered_at <= $2
"""
_SETTLED_BOUNDS = "unnest($1::text[], $2::integer[]) AS bounds (dev_eui, kept_version)"
_DELETE_SETTLED_VERSIONS = f"""
    DELETE FROM settled_versions s USING {_SETTLED_BOUNDS}
    WHERE s.dev_eui = ANY (ARRAY[bounds.dev_eui]) AND version < kept_version
"""
_TRIM_SETTLED_VERSIONS = build_block_trim(
    f"""
    SELECT b.*, kept_version FROM {_SETTLED_BOUNDS}, LATERAL (
        SELECT ctid, * FROM receipt_blocks
        WHERE dev_eui = bounds.dev_eui AND kind = 'settled' AND first_version < kept_version OFFSET 0
    ) b
    """,
    "version < kept_version",
)

# A release across ranches outlives its changes, which are kept while a herd can return to them.
_DELETE_RELEASES = """
    DELETE FROM releases r WHERE hazards IS NULL AND greatest(created_at, ended_at, undone_at) < $1
        AND NOT EXISTS (
            SELECT FROM release_tasks t WHERE t.release_id = r.release_id
                AND (is_pending OR EXISTS (SELECT FROM changes WHERE change_id = t.change_id))
        )
"""
_DELETE_REQUESTS = "DELETE FROM decided_requests WHERE date_part('epoch', now() - decided_at) > $1"


@dataclass
class PruneResult:
    edit_count: int = 0
    event_count: int = 0


async def prune_history(database: Database, retention_s: float, now: float | None = None) -> PruneResult:
    """Delete what expired more than `retention_s` before `now`, which is the database's time by default."""
    result = PruneResult()
    cutoff = (now or await read_database_time(database)) - retention_s
    ranch_ids = [row["ranch_id"] for row in await database.fetch("SELECT ranch_id FROM ranches")]

    async def prune_ranch(ranch_id: str) -> None:
        edit_count = await _prune_plans(database, ranch_id, cutoff)
        event_count = await _prune_events(database, ranch_id, cutoff)
        result.edit_count += edit_count
        result.event_count += event_count

    await _run_for_each(prune_ranch, ranch_ids)
    # A transferred collar also has incidents of its former ranch, which must have `pruned_until` by now.
    await _run_for_each(partial(_prune_reports, database, cutoff), ranch_ids)
    async with database.write(BULK_TIMEOUT_S) as connection:
        await connection.execute(_DELETE_REQUESTS, retention_s)
        await connection.execute(DELETE_EXPIRED_FIRST_CONTACTS)
        await connection.execute(_DELETE_RELEASES, cutoff)
    return result


async def _run_for_each(function: Callable[[str], Awaitable[None]], ranch_ids: Sequence[str]) -> None:
    remaining_ids = iter(ranch_ids)

    async def run_remaining() -> None:
        for ranch_id in remaining_ids:
            await function(ranch_id)

    try:
        async with asyncio.TaskGroup() as tasks:
            for _ in range(CONCURRENT_RANCH_COUNT):
                tasks.create_task(run_remaining())
    except ExceptionGroup as errors:
        raise errors.exceptions[0] from None


async def _prune_reports(database: Database, cutoff: float, ranch_id: str) -> None:
    async with database.write(BULK_TIMEOUT_S) as connection:
        await connection.execute(_DELETE_INCIDENTS, ranch_id, cutoff)
    while True:
        with suppress(PreemptedError):
            async with write_receipt_history(database, ranch_id) as connection:
                if bounds := await connection.fetch(
                    _SELECT_SETTLED_BOUNDS, ranch_id, nextafter(cutoff, -inf)
                ):
                    for statement in (_DELETE_SETTLED_VERSIONS, _TRIM_SETTLED_VERSIONS):
                        await connection.execute(statement, *zip(*bounds, strict=True))
            return


async def _prune_plans(database: Database, ranch_id: str, cutoff: float) -> int:
    """Return the number of deleted edits."""
    while True:
        with suppress(PreemptedError):
            await _prune_versions(database, ranch_id, cutoff)
            async with write_ranch(database, ranch_id, cutoff, BULK_TIMEOUT_S, "preemptible") as ranch:
                return await _prune_edits(ranch, cutoff)


async def _prune_versions(database: Database, ranch_id: str, cutoff: float) -> None:
    async with write_ranch(database, ranch_id, cutoff, BULK_TIMEOUT_S, "preemptible") as ranch:
        await archive_stays(ranch, cutoff)
        query = "UPDATE ranches SET pruned_until = greatest(pruned_until, $2) WHERE ranch_id = $1"
        await ranch.connection.execute(query, ranch_id, cutoff)
    async with database.read(BULK_TIMEOUT_S) as connection:
        thresholds = await connection.fetch(_SELECT_THRESHOLDS, ranch_id, cutoff, nextafter(cutoff, -inf))
    for cohort_id, threshold, held_ranges in thresholds:
        count = VERSION_BATCH_SIZE
        while count == VERSION_BATCH_SIZE:
            async with write_receipt_history(database, ranch_id) as connection:
                rows = await connection.fetch(
                    _DELETE_VERSIONS, cohort_id, threshold, VERSION_BATCH_SIZE, held_ranges
                )
                if versions := [row["version"] for row in rows]:
                    await connection.execute(_DELETE_RECEIPTS, ranch_id, versions)
                    await connection.execute(_TRIM_RECEIPTS, cohort_id, versions)
            count = len(rows)
        if held_ranges:
            async with write_receipt_history(database, ranch_id) as connection:
                versions = await connection.fetchval(_SELECT_SHARED_VERSIONS, cohort_id, threshold)
                await connection.execute(_DELETE_SHARED_RECEIPTS, cohort_id, versions, ranch_id)
                await connection.execute(_TRIM_SHARED_RECEIPTS, cohort_id, versions)


async def _prune_edits(ranch: LockedRanch, cutoff: float) -> int:
    state = await load_plans(ranch, with_collars=False)
    moves: list[Move] = []
    for timeline in [herd.moves for herd in state.herds.values()] + [
        cohort.individual_moves for cohort in state.cohorts
    ]:
        due_moves = list_due_moves(timeline, state.now)
        indexes = [index for index, move in enumerate(due_moves) if not move.release_id and not move.transit]
        moves += timeline[indexes[-2] if len(indexes) > 1 else 0 :]
    change_ids = {move.release_id for move in moves if move.release_id}
    change_ids.update(change.id for change in (await fetch_last_changes(ranch, state.herds)).values())
    for patch in (await fetch_patches(ranch, change_ids)).values():
        for part in [*patch.herds.values(), *(part for _, part in patch.collars)]:
            moves += part.removed_moves
    rows = await ranch.connection.fetch(
        _DELETE_EDITS, ranch.ranch_id, cutoff, {move.edit_id for move in moves}
    )
    edit_ids = [row["edit_id"] for row in rows]
    await ranch.connection.execute(_DELETE_CHANGES, ranch.ranch_id, cutoff, change_ids, edit_ids)
    await ranch.connection.execute(_DELETE_PREDECESSOR_SETS, ranch.ranch_id)
    return len(edit_ids)


async def _prune_events(database: Database, ranch_id: str, cutoff: float) -> int:
    total_count = 0
    count = EVENT_BATCH_SIZE
    while count == EVENT_BATCH_SIZE:
        async with database.write(BULK_TIMEOUT_S) as connection:
            status = await connection.execute(_DELETE_EVENTS, ranch_id, cutoff, EVENT_BATCH_SIZE)
        count = int(status.removeprefix("DELETE "))
        total_count += count
    return total_count
