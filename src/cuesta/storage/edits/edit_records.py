"""The immutable record of an edit."""

import uuid
from collections.abc import Sequence
from dataclasses import dataclass, fields
from typing import Any, Literal

from asyncpg import Record

from cuesta.protocol.fence import Fence
from cuesta.storage.connection.database import Connection
from cuesta.storage.edits.assignments import insert_version
from cuesta.storage.edits.versions import LockedRanch, allocate_version
from cuesta.storage.errors import NotFoundError

EditKind = Literal["fence", "removal", "undo", "cancellation", "transit"]


@dataclass(frozen=True, kw_only=True)
class EditDraft:
    kind: EditKind
    fence: Fence  # As snapped. NO_FENCE removes the fence.
    submitted_geometry: Any = None  # JSON.
    activate_at: int | None = None
    urgent: bool = False
    warnings: Sequence[Any] = ()  # JSON.
    paddock_name: str | None = None
    reverted_edit_id: str | None = None


@dataclass(frozen=True, kw_only=True)
class Edit(EditDraft):
    edit_id: str
    ranch_id: str
    version: int
    herd_id: str | None
    author: str
    saved_at: float
    collar_count: int  # When it was saved.
    replaced_dev_euis: Sequence[str]  # Collars whose individual fence this herd edit replaced.


_FIELD_NAMES = [field.name for field in fields(Edit)]
_INSERT_EDIT = "INSERT INTO edits ({}) VALUES ({}) RETURNING *".format(
    ", ".join(_FIELD_NAMES), ", ".join(f"${index + 1}" for index in range(len(_FIELD_NAMES)))
)


def parse_edit(row: Record) -> Edit:
    """Convert a row that has all columns of the `edits` table."""
    values = {name: row[name] for name in _FIELD_NAMES}
    values["fence"] = Fence.from_bytes(row["fence"])
    return Edit(**values)


async def fetch_edit(connection: Connection, ranch_id: str, edit_id: str) -> Edit:
    query = "SELECT * FROM edits WHERE ranch_id = $1 AND edit_id = $2"
    if (row := await connection.fetchrow(query, ranch_id, edit_id)) is None:
        raise NotFoundError(f"ranch {ranch_id!r} has no edit {edit_id!r}")
    return parse_edit(row)


async def insert_edit(
    ranch: LockedRanch,
    draft: EditDraft,
    author: str,
    collar_count: int,
    *,
    herd_id: str | None = None,
    replaced_dev_euis: Sequence[str] = (),
) -> Edit:
    """Store `draft` under a new version. The caller assigns that version."""
    values = vars(draft) | {
        "edit_id": str(uuid.uuid4()),
        "ranch_id": ranch.ranch_id,
        "version": await allocate_version(ranch),
        "fence": draft.fence.to_bytes(),
        "herd_id": herd_id,
        "author": author,
        "saved_at": ranch.now,
        "collar_count": collar_count,
        "replaced_dev_euis": replaced_dev_euis,
    }
    [row] = await ranch.connection.fetch(_INSERT_EDIT, *(values[name] for name in _FIELD_NAMES))
    await insert_version(ranch, row["version"], row["edit_id"])
    return parse_edit(row)
