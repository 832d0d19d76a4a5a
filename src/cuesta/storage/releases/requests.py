"""Selects the herds of a release, and saves the staff's requests. Nothing here waits for a ranch's lock."""

import asyncio
import uuid
from collections import defaultdict
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

from cuesta.geometry.areas import Area
from cuesta.storage.connection.database import BULK_TIMEOUT_S, Connection, Database
from cuesta.storage.errors import ConflictError, InvalidInputError
from cuesta.storage.ranches.attempts import Attempt, claim_request
from cuesta.storage.releases.progress import GetTime, fetch_progress
from cuesta.storage.releases.records import ReleaseRecord, fetch_release, insert_herds
from cuesta.storage.releases.selection import SurveyedHerd, count_collars, survey_herds

_NOW = "date_part('epoch', clock_timestamp())"
_SELECT_ANSWERED = "SELECT release_id FROM releases WHERE $1 = ANY (request_ids)"
_ADD_REQUEST_ID = "UPDATE releases SET request_ids = request_ids || $2::bytea WHERE release_id = $1"
_INSERT_TASKS = f"""
    WITH release AS (UPDATE releases SET last_step = last_step + 1 WHERE release_id = $1 RETURNING last_step)
    INSERT INTO release_tasks (
        release_id, step, author, requested_at, ranch_id, scope, ranch_revision,
        herd_keys, other_keys, conflicts
    )
    SELECT $1, last_step, $2, {_NOW}, ranch_id, scope, revision, coalesce(herd_keys, '{{}}'),
        coalesce(other_keys, '{{}}'), coalesce(conflicts, '[]')
    FROM release, json_to_recordset($3) AS task (
        ranch_id text, scope text, revision bigint, herd_keys text[], other_keys text[], conflicts jsonb
    )
"""


class Target(NamedTuple):
    """What a request names. A herd is selected if any of the three selects it."""

    area: Area | None = None
    ranch_ids: Collection[str] = ()
    herds: Collection[tuple[str, str]] = ()  # Each is a ranch id and a herd id.


@dataclass(frozen=True, slots=True)
class Selection:
    target: Target
    herds: list[SurveyedHerd]  # To be released.
    other_herds: list[SurveyedHerd]  # All others of the surveyed ranches.
    unlocated_herds: list[SurveyedHerd]
    approaching_herds: list[SurveyedHerd]  # Their next move leads into the area.
    revisions: dict[str, int]  # The key is the ranch id.
    whole_ranch_ids: Collection[str]


class ReleaseUndoneError(ConflictError):
    def __init__(self, release: ReleaseRecord) -> None:
        message = f"{release.undone_by} has undone release {release.id}; start a new release"
        super().__init__(message, "release_undone", author=release.undone_by)


async def select_herds(
    database: Database, target: Target, get_time: GetTime, release_id: str | None = None
) -> Selection:
    """Select herds for a new release, or those that `target` adds to the release `release_id`.

    A herd that has a new fence, pen or scheduled move is selected again only if it or its ranch is named, or
    if the new part of the area touches it. One whose ranch failed is always selected again.
    """
    async with database.read(BULK_TIMEOUT_S) as connection:
        states, area, added_area = {}, target.area, target.area
        if release_id:
            if (release := await fetch_release(connection, release_id)).undone_at:
                raise ReleaseUndoneError(release)
            states = {
                herd.key: herd for herd in (await fetch_progress(connection, release_id, get_time)).herds
            }
            if target.area and release.area:
                earlier_area = Area.from_bytes(release.area)
                area = await asyncio.to_thread(earlier_area.add, target.area)
                added_area = await asyncio.to_thread(target.area.subtract, earlier_area)
        ranch_ids = {*target.ranch_ids, *(ranch_id for ranch_id, _ in target.herds)}
        ranch_ids.update(state.ranch_id for state in states.values() if state.state == "failed")
        revisions = await _fetch_revisions(connection, ranch_ids, is_every_ranch=bool(target.area))
        herds = await survey_herds(
            connection,
            {ranch_id: get_time(ranch_id) for ranch_id in revisions},
            area,
            is_every_ranch=True,
            added_area=added_area,
            listed_keys=states.keys(),
        )
        whole_ranch_ids, named_herds = set(target.ranch_ids), set(target.herds)
        if missing := named_herds - {(herd.ranch_id, herd.herd_id) for herd in herds}:
            ranch_id, herd_id = min(missing)
            message = f"ranch {ranch_id!r} has no herd {herd_id!r}; nothing was released"
            raise InvalidInputError(message, "unknown_herd", ranch_id=ranch_id, herd_id=herd_id)
        for herd in herds:
            state = states[herd.key].state if herd.key in states else None
            if state and states[herd.key].is_covered:
                herd.reason = None
            elif state == "failed" or (herd.ranch_id, herd.herd_id) in named_herds:
                herd.reason = herd.reason or "named"
            elif herd.ranch_id in whole_ranch_ids:
                herd.reason = "ranch"
        selected = [herd for herd in herds if herd.reason]
        others = [herd for herd in herds if target.area and not herd.reason and herd.key not in states]
        unlocated = [herd for herd in others if not herd.is_located]
        approaching = [herd for herd in herds if herd.conflict and not herd.reason]
        await count_collars(connection, [*selected, *unlocated, *approaching])
    unlocated = [herd for herd in unlocated if herd.collar_count]
    whole_ranch_ids -= {state.ranch_id for state in states.values()} - {herd.ranch_id for herd in selected}
    return Selection(
        target,
        selected,
        [herd for herd in herds if not herd.reason],
        unlocated,
        approaching,
        revisions,
        whole_ranch_ids,
    )


async def find_answered_release(database: Database, attempt: Attempt) -> str | None:
    """Return the id of the release with which another attempt of the request was answered."""
    if attempt.key_id is None:
        return None
    rows = await database.fetch(_SELECT_ANSWERED, attempt.request_id)
    return rows[0][0] if rows else None


class Request(NamedTuple):
    author: str
    attempt: Attempt
    get_time: GetTime


async def save_release(
    database: Database, request: Request, name: str, digest: bytes, selection: Selection
) -> str:
    """Return the id of the new release, or of an earlier one with the same `digest` and the same result."""
    area = selection.target.area
    hazards = await asyncio.to_thread(area.build_hazards) if area else None
    async with database.write(BULK_TIMEOUT_S) as connection:
        await connection.execute(
            "SELECT pg_advisory_xact_lock(hashtext('releases'), hashtext($1))", digest.hex()
        )
        request_id = request.attempt.request_id
        if not await claim_request(connection, request.attempt):
            answered_id: str | None = await connection.fetchval(_SELECT_ANSWERED, request_id)
            if answered_id is None:
                raise ConflictError("the release of this request has been pruned", "already_applied")
            return answered_id
        if release_id := await _find_equal_release(connection, digest, selection, request.get_time):
            await connection.execute(_ADD_REQUEST_ID, release_id, request_id)
            return release_id
        release_id = str(uuid.uuid4())
        await connection.execute(
            f"""INSERT INTO releases
                (release_id, name, author, created_at, request_digest, request_ids, area, hazards)
            VALUES ($1, $2, $3, {_NOW}, $4, ARRAY[$5::bytea], $6, $7)""",
            release_id,
            name,
            request.author,
            digest,
            request_id,
            area and area.to_bytes(),
            hazards,
        )
        await _insert_selection(connection, release_id, request.author, selection)
    return release_id


async def extend_release(database: Database, request: Request, release_id: str, selection: Selection) -> None:
    async with database.write(BULK_TIMEOUT_S) as connection:
        release = await fetch_release(connection, release_id, locks=True)
        if not await claim_request(connection, request.attempt):
            return
        if release.undone_at:
            raise ReleaseUndoneError(release)
        await connection.execute(_ADD_REQUEST_ID, release_id, request.attempt.request_id)
        if area := selection.target.area:
            if release.area:
                area = await asyncio.to_thread(Area.from_bytes(release.area).add, area)
            await connection.execute(
                """UPDATE releases SET area = $2, hazards = $3, hazard_revision = DEFAULT, ended_at = NULL,
                ended_by = NULL WHERE release_id = $1""",
                release_id,
                area.to_bytes(),
                await asyncio.to_thread(area.build_hazards),
            )
        # A concurrent extension can have selected the same herds.
        progress = await fetch_progress(connection, release_id, request.get_time)
        keys = {herd.key for herd in progress.herds if herd.is_covered}
        await _insert_selection(connection, release_id, request.author, selection, keys)


async def undo_release(database: Database, request: Request, release_id: str) -> None:
    """A further request only repeats the undo in the ranches where it has failed."""
    async with database.write(BULK_TIMEOUT_S) as connection:
        release = await fetch_release(connection, release_id, locks=True)
        if not await claim_request(connection, request.attempt):
            return
        rows = await connection.fetch(
            """SELECT DISTINCT ON (ranch_id) ranch_id, scope <> 'undo' OR error_code NOTNULL
            FROM release_tasks WHERE release_id = $1 ORDER BY ranch_id, step DESC""",
            release_id,
        )
        tasks = [{"ranch_id": ranch_id, "scope": "undo"} for ranch_id, is_needed in rows if is_needed]
        await connection.execute(_INSERT_TASKS, release_id, request.author, tasks)
        if not release.undone_at:
            query = f"UPDATE releases SET undone_at = {_NOW}, undone_by = $2 WHERE release_id = $1"
            await connection.execute(query, release_id, request.author)


async def end_hazard(database: Database, request: Request, release_id: str) -> None:
    async with database.write() as connection:
        await fetch_release(connection, release_id, locks=True)
        if await claim_request(connection, request.attempt):
            await connection.execute(
                f"""UPDATE releases SET hazards = NULL, ended_at = {_NOW}, ended_by = $2
                WHERE release_id = $1 AND hazards NOTNULL""",
                release_id,
                request.author,
            )


async def _fetch_revisions(
    connection: Connection, ranch_ids: set[str], *, is_every_ranch: bool
) -> dict[str, int]:
    query = "SELECT ranch_id, revision FROM ranches WHERE ranch_id = ANY ($1) OR $2"
    revisions = {row[0]: row[1] for row in await connection.fetch(query, ranch_ids, is_every_ranch)}
    if missing_ids := ranch_ids - revisions.keys():
        ranch_id = min(missing_ids)
        message = f"ranch {ranch_id!r} does not exist; nothing was released"
        raise InvalidInputError(message, "unknown_ranch", ranch_id=ranch_id)
    return revisions


async def _find_equal_release(
    connection: Connection, digest: bytes, selection: Selection, get_time: GetTime
) -> str | None:
    """Return the latest release with `digest`, if it still covers all that `selection` would release."""
    release_id: str | None = await connection.fetchval(
        """SELECT release_id FROM releases WHERE request_digest = $1 AND undone_at IS NULL
        AND ended_at IS NULL ORDER BY created_at DESC LIMIT 1""",
        digest,
    )
    if release_id is None:
        return None
    herds = (await fetch_progress(connection, release_id, get_time)).herds
    keys = {herd.key for herd in herds if herd.is_covered}
    return release_id if all(herd.key in keys for herd in selection.herds) else None


async def _insert_selection(
    connection: Connection,
    release_id: str,
    author: str,
    selection: Selection,
    omitted_keys: Collection[str] = (),
) -> None:
    herds: Sequence[SurveyedHerd] = [herd for herd in selection.herds if herd.key not in omitted_keys]
    await insert_herds(connection, release_id, [*herds, *selection.unlocated_herds])
    tasks: defaultdict[str, dict[str, list[Any]]] = defaultdict(lambda: {"herd_keys": [], "conflicts": []})
    for herd in herds:
        tasks[herd.ranch_id]["herd_keys"].append(herd.key)
    for herd in selection.approaching_herds:
        tasks[herd.ranch_id]["conflicts"].append(herd.conflict)
    other_keys = defaultdict(list)
    for herd in selection.other_herds:
        other_keys[herd.ranch_id].append(herd.key)
    default_scope = "area" if selection.target.area else "herds"
    rows = [
        {
            "ranch_id": ranch_id,
            "scope": "ranch" if ranch_id in selection.whole_ranch_ids else default_scope,
            "revision": selection.revisions[ranch_id],
            "other_keys": other_keys[ranch_id],
            **tasks[ranch_id],
        }
        for ranch_id in sorted({*tasks, *selection.whole_ranch_ids})
    ]
    await connection.execute(_INSERT_TASKS, release_id, author, rows)
