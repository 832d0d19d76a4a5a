"""Edits with the progress of their rollouts."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal

from cuesta.storage.collars.collar_states import COLLAR_COLUMNS, Collar
from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.edits.edit_records import Edit, fetch_edit, parse_edit
from cuesta.storage.ranches.ranch_records import fetch_ranch

AssignmentState = Literal["confirmed", "stored", "superseded", "pending", "unreachable"]


@dataclass(frozen=True, slots=True)
class Progress:
    confirmed: int = 0
    stored: int = 0
    superseded: int = 0
    pending: int = 0
    unreachable: int = 0


@dataclass(frozen=True, slots=True)
class EditStatus:
    edit: Edit
    progress: Progress
    versions: list[int]  # The edit's own version, then those that reissued it.


@dataclass(frozen=True, slots=True)
class CollarProgress:
    dev_eui: str
    version: int
    state: AssignmentState
    stored_at: float | None
    confirmed_at: float | None
    may_still_switch: bool  # The move was withdrawn, and the collar has acknowledged nothing since.
    collar: Collar | None  # None if the collar now belongs to another ranch.


async def get_edit(database: Database, ranch_id: str, edit_id: str) -> EditStatus:
    async with database.read() as connection:
        [status] = await fetch_edit_statuses(connection, [await fetch_edit(connection, ranch_id, edit_id)])
    return status


async def list_edits(
    database: Database, ranch_id: str, *, herd_id: str | None = None, after: int | None = None, limit: int
) -> list[EditStatus]:
    """Return edits, newest first. `after` is the version of the previous page's last edit."""
    async with database.read() as connection:
        await fetch_ranch(connection, ranch_id)
        rows = await connection.fetch(
            """
            SELECT * FROM edits
            WHERE ranch_id = $1 AND (herd_id = $2 OR $2 IS NULL) AND (version < $3 OR $3 IS NULL)
            ORDER BY version DESC LIMIT $4
            """,
            *(ranch_id, herd_id, after, limit),
        )
        return await fetch_edit_statuses(connection, [parse_edit(row) for row in rows])


async def fetch_edit_statuses(connection: Connection, edits: Sequence[Edit]) -> list[EditStatus]:
    rows = await connection.fetch(
        """
        SELECT
            (SELECT json_object_agg(state, count)
                FROM (SELECT state, count(*) FROM list_assignment_states(id) GROUP BY state) AS counts),
            ARRAY(SELECT version FROM versions WHERE edit_id = id ORDER BY version)
        FROM unnest($1::text[]) WITH ORDINALITY AS ids (id, index) ORDER BY index
        """,
        [edit.edit_id for edit in edits],
    )
    return [
        EditStatus(edit, Progress(**counts or {}), versions)
        for edit, (counts, versions) in zip(edits, rows, strict=True)
    ]


async def list_collar_progress(
    database: Database,
    ranch_id: str,
    edit_id: str,
    *,
    states: Sequence[AssignmentState] | None = None,
    may_still_switch: bool | None = None,
    after: str | None = None,
    limit: int,
) -> list[CollarProgress]:
    """Return an edit's collars in DevEUI order."""
    async with database.read() as connection:
        await fetch_edit(connection, ranch_id, edit_id)
        rows = await connection.fetch(
            """
            SELECT dev_eui, version, state, stored_at, confirmed_at, may_still_switch
            FROM list_assignment_states($1)
            WHERE dev_eui > $2 AND (state = ANY ($3) OR $3 IS NULL) AND (may_still_switch = $4 OR $4 IS NULL)
            ORDER BY dev_eui LIMIT $5
            """,
            *(edit_id, after or "", states, may_still_switch, limit),
        )
        collar_rows = await connection.fetch(
            f"SELECT {COLLAR_COLUMNS} FROM collar_states WHERE ranch_id = $1 AND dev_eui = ANY ($2)",
            ranch_id,
            [row["dev_eui"] for row in rows],
        )
    collars = {row["dev_eui"]: Collar(*row) for row in collar_rows}
    return [CollarProgress(**row, collar=collars.get(row["dev_eui"])) for row in rows]
