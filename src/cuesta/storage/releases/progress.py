"""Reads how far a release has come: in its ranches, its herds and its collars."""

from collections import defaultdict
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass
from typing import Literal, NamedTuple

from asyncpg import Record

from cuesta.domain.timelines import NO_MOVE, list_due_moves
from cuesta.geometry.areas import Area
from cuesta.storage.collars.collar_states import IS_FENCE_DUE, Collar, fetch_collars_at
from cuesta.storage.connection.database import Connection
from cuesta.storage.connection.threads import compute_in_transaction
from cuesta.storage.gateways import links
from cuesta.storage.plans.loading import decode_timeline
from cuesta.storage.releases.records import ReleaseRecord
from cuesta.storage.releases.selection import Reason, SurveyedHerd, count_collars, survey_herds

GetTime = Callable[[str], float]  # The argument is a ranch id.
HerdState = Literal["pending", "failed", "released", "fenced_again", "no_fence", "resumed", "deleted"]

_SELECT_TASKS = """
    SELECT ranch_id, scope, herd_keys, is_pending, change_id, error_code, error_message
    FROM release_tasks WHERE release_id = $1 ORDER BY step
"""
_SELECT_UNDONE_CHANGES = """
    SELECT change_id FROM releases JOIN release_tasks USING (release_id)
    WHERE undone_at >= (SELECT created_at FROM releases WHERE release_id = $1) AND scope <> 'undo'
        AND change_id NOTNULL
"""
_SELECT_HERDS = """
    WITH present AS (
        SELECT herd_key, ranch_id, herd_id, moves::text, plan_time, EXISTS (
            SELECT FROM cohorts
            WHERE ranch_id = h.ranch_id AND herd_key = h.herd_key AND individual_moves::text <> '[]' OFFSET 0
        ) AS has_pens
        FROM herds h JOIN ranches USING (ranch_id)
        WHERE ranch_id IN (SELECT ranch_id FROM release_tasks WHERE release_id = $1)
    ), listed AS (SELECT * FROM release_herds WHERE release_id = $1 AND reason NOTNULL)
    SELECT herd_key, coalesce(present.ranch_id, listed.ranch_id) AS ranch_id,
        coalesce(present.herd_id, listed.herd_id) AS herd_id,
        moves, plan_time, has_pens, reason, longitude, latitude
    FROM present FULL JOIN listed USING (herd_key) ORDER BY 2, 3
"""
# A collar counts as fenced until it has confirmed a due version that has no fence.
_JOIN_COLLARS = f"""
    unnest($1::text[], $2::text[], $3::text[]) AS listed (ranch_id, herd_id, herd_key), LATERAL (
        SELECT array_agg(cohort_id) AS cohort_ids, array_agg(versions[1]) AS due_versions FROM cohorts
        WHERE ranch_id = listed.ranch_id AND herd_key = listed.herd_key AND NOT {IS_FENCE_DUE} OFFSET 0
    ) AS unfenced, LATERAL (
        SELECT dev_eui,
            (confirmed_version = due_versions[array_position(cohort_ids, cohort_id)]) IS NOT TRUE AS is_fenced
        FROM collars c WHERE ranch_id = listed.ranch_id AND herd_id = listed.herd_id AND retired_at IS NULL
        OFFSET 0
    ) AS collar
"""
_COUNT_COLLARS = f"""
    SELECT herd_key, count(*), count(*) FILTER (WHERE is_fenced) FROM {_JOIN_COLLARS} GROUP BY herd_key
"""
_SELECT_FENCED_COLLARS = f"""
    SELECT dev_eui, listed.ranch_id, herd_key FROM {_JOIN_COLLARS}
    WHERE is_fenced AND dev_eui > $4 ORDER BY dev_eui LIMIT $5
"""


@dataclass(slots=True)
class ListedHerd:
    ranch_id: str
    key: str
    herd_id: str
    reason: Reason | Literal["split"]
    state: HerdState
    location: tuple[float, float] | None
    is_resumable: bool  # An undo of the release would leave it under no other release.
    is_covered: bool  # It is pending, or it is released and has no pen and no scheduled move.
    collar_count: int = 0  # Only `count_fenced_collars` sets the counts.
    fenced_count: int = 0


class RanchFailure(NamedTuple):
    ranch_id: str
    code: str
    message: str


class ReleaseProgress(NamedTuple):
    herds: list[ListedHerd]
    pending_ranch_ids: list[str]
    failures: list[RanchFailure]


async def fetch_progress(connection: Connection, release_id: str, get_time: GetTime) -> ReleaseProgress:
    tasks = await connection.fetch(_SELECT_TASKS, release_id)
    rows = await connection.fetch(_SELECT_HERDS, release_id)
    undone_ids = {row[0] for row in await connection.fetch(_SELECT_UNDONE_CHANGES, release_id)}
    herds = await compute_in_transaction(connection, _list_herds, tasks, rows, undone_ids, get_time)
    last_tasks = {task["ranch_id"]: task for task in tasks}
    failed_ids = {herd.ranch_id for herd in herds if herd.state == "failed"}
    failed_ids.update(
        key for key, task in last_tasks.items() if task["scope"] == "undo" and task["error_code"]
    )
    errors = {task["ranch_id"]: task for task in tasks if task["error_code"]}
    return ReleaseProgress(
        herds,
        sorted({task["ranch_id"] for task in tasks if task["is_pending"]}),
        [
            RanchFailure(key, errors[key]["error_code"], errors[key]["error_message"])
            for key in sorted(failed_ids)
        ],
    )


async def count_fenced_collars(connection: Connection, herds: Collection[ListedHerd]) -> None:
    """Set the counts of `herds`."""
    herds_by_key = {herd.key: herd for herd in herds if herd.state != "deleted"}
    for key, *counts in await connection.fetch(_COUNT_COLLARS, *_list_columns(herds_by_key.values())):
        herds_by_key[key].collar_count, herds_by_key[key].fenced_count = counts


async def list_fenced_collars(
    connection: Connection, herds: Collection[ListedHerd], get_time: GetTime, after: str, limit: int
) -> list[tuple[ListedHerd, Collar]]:
    """Return the collars of `herds` that may still hold their animals, in the order of their DevEUIs."""
    herds_by_key = {herd.key: herd for herd in herds if herd.state != "deleted"}
    rows = await connection.fetch(_SELECT_FENCED_COLLARS, *_list_columns(herds_by_key.values()), after, limit)
    collars = await fetch_collars_at(connection, {row[0]: get_time(row[1]) for row in rows})
    collars_by_dev_eui = {collar.dev_eui: collar for collar in collars}
    return [(herds_by_key[key], collars_by_dev_eui[dev_eui]) for dev_eui, _, key in rows]


async def find_silent_gateways(
    connection: Connection, collars: Collection[Collar], get_time: GetTime
) -> set[str]:
    """Return those of the gateways that last heard `collars` which have since fallen silent."""
    times = {collar.gateway_id: get_time(collar.ranch_id) for collar in collars if collar.gateway_id}
    query = (
        "SELECT gateway_id, last_seen_at FROM gateways WHERE gateway_id = ANY ($1) AND last_seen_at NOTNULL"
    )
    rows = await connection.fetch(query, list(times))
    return {key for key, last_seen_at in rows if last_seen_at < times[key] - links.SILENCE_S}


async def list_unlocated_herds(
    connection: Connection, release: ReleaseRecord, get_time: GetTime
) -> list[SurveyedHerd]:
    """Return the herds that were not selected for lack of a position, until one shows them to be outside.

    Such a herd has a reason if the area has come to touch it.
    """
    query = "SELECT herd_key, ranch_id FROM release_herds WHERE release_id = $1 AND reason IS NULL"
    ranch_ids = {row[0]: row[1] for row in await connection.fetch(query, release.id)}
    if not (ranch_ids and release.area):
        return []
    times = {ranch_id: get_time(ranch_id) for ranch_id in ranch_ids.values()}
    herds = await survey_herds(connection, times, Area.from_bytes(release.area))
    herds = [herd for herd in herds if herd.key in ranch_ids and (herd.reason or not herd.is_located)]
    await count_collars(connection, herds)
    return [herd for herd in herds if herd.collar_count]


def _list_columns(herds: Collection[ListedHerd]) -> tuple[list[str], ...]:
    return [herd.ranch_id for herd in herds], [herd.herd_id for herd in herds], [herd.key for herd in herds]


def _list_herds(
    tasks: Sequence[Record], rows: Sequence[Record], undone_ids: set[str], get_time: GetTime
) -> list[ListedHerd]:
    change_ids = {task["change_id"] for task in tasks if task["scope"] != "undo"} - {None}
    reverted_ids = change_ids | undone_ids
    task_states: defaultdict[str, HerdState | None] = defaultdict(lambda: None)
    for task in tasks:
        state: HerdState | None = (
            "pending" if task["is_pending"] else "failed" if task["error_code"] else None
        )
        task_states.update(dict.fromkeys(task["herd_keys"], "resumed" if task["scope"] == "undo" else state))
    herds = []
    for key, ranch_id, herd_id, moves, plan_time, has_pens, reason, longitude, latitude in rows:
        state = task_states[key]
        is_resumable = is_covered = state == "pending"
        if moves is None:
            state = "deleted"
        else:
            timeline = decode_timeline(moves)
            due_moves = NO_MOVE, *list_due_moves(timeline, max(plan_time, get_time(ranch_id)))
            due_move = due_moves[-1]
            if not (reason or state or due_move.release_id in change_ids):
                continue
            if is_resumable or due_move.release_id in change_ids:
                kept_moves = [move for move in due_moves if move.release_id not in reverted_ids]
                is_resumable = not kept_moves[-1].release_id
            if due_move.release_id and state != "pending":
                state, is_covered = "released", due_move == timeline[-1] and not has_pens
            state = state or ("fenced_again" if due_move.fence_digest else "no_fence")
        location = None if longitude is None else (longitude, latitude)
        herds.append(
            ListedHerd(ranch_id, key, herd_id, reason or "split", state, location, is_resumable, is_covered)
        )
    return herds
