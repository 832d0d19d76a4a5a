"""Applies a ranch's pending tasks, in the transaction that holds its lock."""

import hashlib
from collections.abc import Set
from typing import Any, NamedTuple

from cuesta.domain.timelines import get_due_move
from cuesta.geometry.areas import Area
from cuesta.storage.collars.collar_states import RESTORED_AT
from cuesta.storage.errors import ConflictError, RequestError
from cuesta.storage.operations import editing, reverting
from cuesta.storage.operations.submissions import Outcome, Submission
from cuesta.storage.plans.loading import load_plans
from cuesta.storage.ranches.attempts import UNKEYED_ID_BYTES
from cuesta.storage.ranches.event_log import NewEvent, append_events
from cuesta.storage.ranches.transactions import LockedRanch, lock_ranch
from cuesta.storage.releases.records import fetch_release, insert_herds
from cuesta.storage.releases.selection import count_collars, survey_herds

# A restore can bring back a task that was applied, and even undone, long ago.
MAX_RESTORED_TASK_AGE_S = 3600

_SELECT_TASKS = f"""
    SELECT release_id, step, scope, t.author, name, requested_at, ranch_revision, herd_keys, other_keys,
        conflicts,
        {RESTORED_AT} - requested_at > CASE scope WHEN 'undo' THEN 0 ELSE {MAX_RESTORED_TASK_AGE_S} END,
        ARRAY(SELECT (herd_key, herd_id) FROM herds WHERE ranch_id = $1)
    FROM release_tasks t, LATERAL (
        SELECT name, created_at FROM releases WHERE release_id = t.release_id OFFSET 0
    ) AS release
    WHERE ranch_id = $1 AND is_pending ORDER BY created_at, release_id, step
"""
# The request makes an attempt stale that was sent before the task, and has waited in a paused process.
_FINISH_TASK = """
    WITH request AS (
        INSERT INTO decided_requests (request_id, ranch_id, received_at)
        SELECT $8, $2, $9 WHERE $5::text NOTNULL ON CONFLICT DO NOTHING
    )
    UPDATE release_tasks SET is_pending = false, herd_keys = $4, change_id = $5, error_code = $6,
        error_message = $7
    WHERE release_id = $1 AND ranch_id = $2 AND step = $3
"""
_SELECT_HERD_ORIGINS = """
    SELECT herd_key, source_keys, EXISTS (
        SELECT FROM release_herds WHERE release_id = $1 AND herd_key = h.herd_key AND reason NOTNULL
    ) FROM herds h WHERE ranch_id = $2
"""
_SELECT_UNDONE_CHANGES = """
    SELECT change_id, release_id = $2 FROM releases JOIN release_tasks USING (release_id)
    WHERE undone_at NOTNULL AND ranch_id = $1 AND scope <> 'undo' AND change_id NOTNULL
"""


class _Task(NamedTuple):
    release_id: str
    step: int
    scope: str
    author: str
    name: str
    requested_at: float
    ranch_revision: int | None
    herd_keys: list[str]
    other_keys: list[str]
    conflicts: list[dict[str, Any]]
    is_outdated: bool
    herds: list[tuple[str, str]]  # The key and the id of each herd of the ranch.


async def apply_tasks(ranch: LockedRanch, reuses_plans: bool) -> bool:
    """Return whether the ranch had a task. If so, `ranch` is outdated, and a further change must lock again.

    A refused task is recorded as failed, so that it cannot block the ranch's other operations.
    """
    connection = ranch.connection
    tasks = list(map(_Task._make, await connection.fetch(_SELECT_TASKS, ranch.ranch_id)))
    for index, task in enumerate(tasks):
        if index:  # Each change has its own revision.
            ranch = await lock_ranch(connection, ranch.ranch_id, ranch.now)
        submission = Submission(task.author, priority="urgent", reuses_plans=reuses_plans)
        herd_keys: Set[str] = set(task.herd_keys)
        outcome, error_code, error_message = None, None, None
        await connection.execute("SAVEPOINT release_task")
        try:
            if task.is_outdated:
                raise ConflictError(
                    "a restore has brought back this request; repeat it if it still holds", "restored"
                )
            apply_task = _undo_release if task.scope == "undo" else _release_herds
            herd_keys, outcome = await apply_task(ranch, submission, task)
        except RequestError as error:
            await connection.execute("ROLLBACK TO release_task")
            error_code, error_message = error.code or "conflict", str(error)
        request_id = hashlib.sha256(f"{task.release_id} {task.step} {ranch.ranch_id}".encode()).digest()
        await connection.execute(
            _FINISH_TASK,
            task.release_id,
            ranch.ranch_id,
            task.step,
            herd_keys,
            outcome and outcome.change.header.id,
            error_code,
            error_message,
            request_id[:UNKEYED_ID_BYTES],
            task.requested_at,
        )
    return bool(tasks)


async def _release_herds(
    ranch: LockedRanch, submission: Submission, task: _Task
) -> tuple[Set[str], Outcome | None]:
    herd_ids = dict(task.herds)
    herd_keys = herd_ids.keys() & task.herd_keys
    if ranch.has_due_moves or ranch.revision - 1 != task.ranch_revision:
        herd_keys |= await _select_further_herds(ranch, task)
    outcome = None
    if herd_keys or task.scope == "ranch":
        is_whole_ranch = len(herd_keys) == len(herd_ids)
        selected_ids = sorted(herd_ids[key] for key in herd_keys)
        before = await load_plans(ranch, None if is_whole_ranch else selected_ids)
        details: dict[str, Any] = {"release_id": task.release_id, "release_name": task.name}
        details |= {} if is_whole_ranch else {"herd_ids": selected_ids}
        outcome = await editing.release_herds(ranch, submission, before, herd_keys, event_details=details)
    events = []
    for conflict in task.conflicts:
        edit_id, details = conflict.pop("edit_id"), conflict | {"hazard_name": task.name}
        events.append(NewEvent(ranch.ranch_id, "hazard_conflict", ranch.now, None, edit_id, details))
    await append_events(ranch.connection, events)
    return herd_keys, outcome


async def _select_further_herds(ranch: LockedRanch, task: _Task) -> set[str]:
    """Add the herds that have come to match the task, through a change since its selection."""
    connection = ranch.connection
    area_bytes = (await fetch_release(connection, task.release_id)).area if task.scope == "area" else None
    area = Area.from_bytes(area_bytes) if area_bytes else None
    herds = await survey_herds(connection, {ranch.ranch_id: ranch.plan_time}, area)
    rows = await connection.fetch(_SELECT_HERD_ORIGINS, task.release_id, ranch.ranch_id)
    listed_keys = {key for key, _, is_listed in rows if is_listed}
    known_keys = {*task.herd_keys, *task.other_keys}
    # This maps each new herd to the herd of the selection from which it was split, if any.
    origins = {
        key: next(filter(known_keys.__contains__, source_keys), None)
        for key, source_keys, _ in rows
        if key not in known_keys
    }
    for herd in (herd for herd in herds if herd.key in origins):
        if task.scope == "ranch":
            herd.reason = "ranch"
        elif origins[herd.key] in task.herd_keys:
            herd.reason = herd.reason or "named"
    herds = [herd for herd in herds if herd.reason and herd.key not in listed_keys]
    if herds:
        await count_collars(connection, herds)
        await insert_herds(connection, task.release_id, herds)
    return {herd.key for herd in herds}


async def _undo_release(
    ranch: LockedRanch, submission: Submission, task: _Task
) -> tuple[Set[str], Outcome | None]:
    rows = await ranch.connection.fetch(_SELECT_UNDONE_CHANGES, ranch.ranch_id, task.release_id)
    own_ids = {change_id for change_id, is_own in rows if is_own}
    before = await load_plans(ranch)
    herd_keys = {
        key
        for key, herd in before.herds.items()
        if get_due_move(herd.moves, before.now).release_id in own_ids
    }
    if not herd_keys:
        return herd_keys, None
    # A release that was undone while this one covered it must not come back.
    undone_ids = {change_id for change_id, _ in rows}
    return herd_keys, await reverting.revert_releases(ranch, submission, before, herd_keys, undone_ids)
