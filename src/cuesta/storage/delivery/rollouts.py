"""Detects completed edits, overdue collars and ready herds, and appends their events exactly once.

A rollout is open from when its edit becomes due until each of its collars has confirmed the edit or no longer
needs it. A poll stops at the first collar that still lacks it, so a rollout is read whole only when it ends.
"""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Mapping, Sequence
from contextlib import suppress
from itertools import accumulate
from math import inf

from asyncpg import Record

from cuesta.storage.connection.database import BULK_TIMEOUT_S, Database, set_plan_reuse
from cuesta.storage.errors import PreemptedError
from cuesta.storage.operations.repairs import find_slow_clocks, record_wrong_clocks
from cuesta.storage.progress.edit_progress import fetch_assignment_groups
from cuesta.storage.progress.ready_herds import HAS_AWAITED_CHANGE, IS_CONFIRMED, find_ready_herds
from cuesta.storage.ranches.event_log import NewEvent, append_events
from cuesta.storage.ranches.transactions import RanchSnapshot, lock_ranch

# These bound how long one transaction holds a ranch's lock to about 10 ms, unless a single edit is larger.
BATCH_SIZE = 50
BATCH_COLLAR_COUNT = 1000
RECHECK_INTERVAL_S = 300  # While a collar lacks a scheduled version, in case its clock is slow.
_REPORT_POLL_INTERVAL_S = 0.001  # No revision shows a report, so a herd that awaits one is in every poll.

# These expressions need a row `r` of `rollouts`. OFFSET 0 keeps each lookup an index scan.
# An immediate edit has a scheduled version too, if a collar returns to it at the end of a pen.
_IS_SCHEDULED = "EXISTS (SELECT FROM versions WHERE edit_id = r.edit_id AND activate_at IS NOT NULL OFFSET 0)"
# As in `fetch_assignment_groups`, a collar that was assigned the edit awaits the edit's lowest version in its
# present schedule. That can be in another herd, which has a copy of the edit with the same versions.
_HAS_WAITING_COLLAR = """EXISTS (
    SELECT FROM (
        SELECT cohort_id, herd_key, min(version) AS version FROM versions v, LATERAL (
            SELECT herd_key FROM cohorts WHERE cohort_id = v.cohort_id AND v.version = ANY (versions) OFFSET 0
        ) AS cohort
        WHERE ranch_id = r.ranch_id
            AND version = ANY (ARRAY(SELECT version FROM versions WHERE edit_id = r.edit_id))
        GROUP BY 1, 2
    ) AS live WHERE EXISTS (
        SELECT FROM collars c WHERE ranch_id = r.ranch_id
            AND herd_id = (SELECT herd_id FROM herds WHERE herd_key = live.herd_key)
            AND cohort_id = live.cohort_id AND confirmed_version <> live.version AND EXISTS (
                SELECT FROM (SELECT * FROM versions WHERE edit_id = r.edit_id OFFSET 0) AS own, LATERAL (
                    SELECT * FROM periods WHERE dev_eui = c.dev_eui AND last_version >= own.version OFFSET 0
                ) AS p
                WHERE p.cohort_id = own.cohort_id AND first_version <= own.version
                    AND started_at <= withdrawn_at OFFSET 0
            )
        OFFSET 0
    )
)"""
# `recheck_at` is NULL until the first check after a version has become due.
_CHECK_TIME = f"""CASE
    WHEN NOT {_HAS_WAITING_COLLAR} OR recheck_at IS NULL AND {_IS_SCHEDULED} THEN '-Infinity'
    ELSE least(r.due_at, recheck_at)
END"""

_SELECT_ROLLOUTS = f"""
    SELECT edit_id, due_at, {_IS_SCHEDULED} AS is_scheduled, fence = '' AS is_removal, collar_count
    FROM rollouts r JOIN edits USING (ranch_id, edit_id)
    WHERE ranch_id = $1 AND edit_id <> ALL ($4) AND {_CHECK_TIME} <= $2 ORDER BY due_at LIMIT $3
"""
_SELECT_CHECK_TIMES = f"""
    SELECT ranch_id, least(
        (SELECT next_due_at FROM ranches WHERE ranch_id = t.ranch_id),
        (SELECT min({_CHECK_TIME}) FROM rollouts r WHERE ranch_id = t.ranch_id),
        (
            SELECT min(CASE WHEN {HAS_AWAITED_CHANGE} THEN now ELSE now + {_REPORT_POLL_INTERVAL_S} END)
            FROM herds h WHERE ranch_id = t.ranch_id AND {IS_CONFIRMED}
        )
    ) FROM unnest($1::text[], $2::float8[]) AS t (ranch_id, now)
"""


async def poll_check_times(database: Database, times: Mapping[str, float]) -> dict[str, float]:
    """Return when `check_rollouts` can have work, unless an operation or a receipt comes first.

    `times` has the present time of each ranch, by id. The result omits the ranches that have no such time.
    """
    rows = await database.poll(_SELECT_CHECK_TIMES, list(times), list(times.values()), reuses_plans=True)
    return {ranch_id: check_at for ranch_id, check_at in rows if check_at not in (None, inf)}


async def check_rollouts(database: Database, ranch_id: str, now: float) -> None:
    """Activate the ranch's due moves, and append its events."""
    checked_edit_ids: set[str] = set()
    has_more = True
    with suppress(PreemptedError):
        while has_more:
            has_more = await _check_batch(database, ranch_id, now, checked_edit_ids)


async def _check_batch(database: Database, ranch_id: str, now: float, checked_edit_ids: set[str]) -> bool:
    """Extend `checked_edit_ids`, and return whether rollouts remain for another batch."""
    async with database.write(BULK_TIMEOUT_S, reuses_plans=True, priority="preemptible") as connection:
        # Unlike `lock_ranch`, this neither waits for a long import nor makes the nodes load the ranch.
        row = await connection.fetchrow(
            """
            SELECT greatest(plan_time, $2), next_due_at <= $2 FROM ranches
            WHERE ranch_id = $1 FOR NO KEY UPDATE SKIP LOCKED
            """,
            ranch_id,
            now,
        )
        if row is None:
            return False
        plan_time, has_due_moves = row
        if has_due_moves:
            await set_plan_reuse(connection, False)  # A reissue can have any number of collars.
            await lock_ranch(connection, ranch_id, now)
        ranch = RanchSnapshot(connection, ranch_id, now, plan_time)
        candidates = await connection.fetch(_SELECT_ROLLOUTS, ranch_id, now, BATCH_SIZE, checked_edit_ids)
        totals = list(accumulate(candidate["collar_count"] for candidate in candidates))
        rows = candidates[: max(bisect_right(totals, BATCH_COLLAR_COUNT), 1)]
        checked_edit_ids.update(row["edit_id"] for row in rows)
        events = await _update_rollouts(ranch, rows)
        if any(row["is_scheduled"] for row in rows) and (versions := await find_slow_clocks(ranch)):
            await set_plan_reuse(connection, False)
            await record_wrong_clocks(await lock_ranch(connection, ranch_id, now), versions)
        await append_events(connection, events + await find_ready_herds(ranch))
    return len(rows) < len(candidates)


async def _update_rollouts(ranch: RanchSnapshot, rows: Sequence[Record]) -> list[NewEvent]:
    if not rows:
        return []
    connection, ranch_id, now = ranch.connection, ranch.ranch_id, ranch.now
    groups = defaultdict(list)
    for group in await fetch_assignment_groups(ranch, [row["edit_id"] for row in rows], with_dev_euis=True):
        groups[group.edit_id].append(group)
    events, closed_ids, updates = [], [], []
    for edit_id, due_at, is_scheduled, is_removal, *_ in rows:
        states = {group.state for group in groups[edit_id]}
        waiting = [group for group in groups[edit_id] if group.state not in ("confirmed", "superseded")]
        if not waiting:
            closed_ids.append(edit_id)
            is_complete = states == {"confirmed"}
            events.append(
                NewEvent(ranch_id, "edit_complete" if is_complete else "edit_superseded", now, None, edit_id)
            )
            continue
        if is_overdue := due_at is not None and due_at <= now:
            dev_euis = sorted(dev_eui for group in waiting if group.is_due for dev_eui in group.dev_euis)
            details = {"is_removal": is_removal}
            events += [
                NewEvent(ranch_id, "collar_overdue", now, dev_eui, edit_id, details) for dev_eui in dev_euis
            ]
        recheck_at = now + RECHECK_INTERVAL_S if is_scheduled else inf
        updates.append((edit_id, None if is_overdue else due_at, recheck_at))
    if closed_ids:
        await connection.execute("DELETE FROM rollouts WHERE edit_id = ANY ($1)", closed_ids)
    if updates:
        query = "UPDATE rollouts SET (due_at, recheck_at) = ($2, $3) WHERE edit_id = $1"
        await connection.executemany(query, updates)
    return events
