"""The immutable record of an edit."""

from collections.abc import Collection, Sequence, Set
from dataclasses import dataclass, fields
from functools import lru_cache

import msgspec
from asyncpg import Record
from cachetools import FIFOCache

from cuesta.domain.state import EditDraft, PlanState
from cuesta.protocol.fence import Fence
from cuesta.storage.connection.write_batches import WriteBatch, encode_bytea
from cuesta.storage.errors import NotFoundError
from cuesta.storage.ranches.transactions import LockedRanch, RanchSnapshot


@dataclass(frozen=True, kw_only=True)
class Edit(EditDraft):
    """`submitted_geometry` is stored for audits, and not read back."""

    edit_id: str
    change_id: str | None  # None for most edits of schema 1.
    version: int
    herd_key: str | None
    herd_id: str | None  # This was the herd's id when the edit was saved.
    author: str
    saved_at: float
    collar_count: int  # This was the collar count when the edit was saved.
    is_copy: bool = False
    previous_fence: Fence | None = None  # The previous fence of the handover of `version`.

    def __hash__(self) -> int:
        return hash(self.edit_id)


_FIELD_NAMES = [field.name for field in fields(Edit) if field.name != "previous_fence"]
_JSON_NAMES = "submitted_geometry", "warnings"
_PLAIN_COLUMNS = ", ".join(name for name in _FIELD_NAMES if name not in _JSON_NAMES)
EDIT_COLUMNS = _PLAIN_COLUMNS + (
    ", warnings::text, coalesce(pruned_previous_fence, (SELECT previous_fence FROM versions v"
    " WHERE v.ranch_id = edits.ranch_id AND v.version = edits.version LIMIT 1)) AS previous_fence"
)
# The JSON values are nested as text, because `json_populate_recordset` refuses a string with a NUL.
_INSERT_EDITS = f"""
    inserted_edits AS (
        INSERT INTO edits (ranch_id, {_PLAIN_COLUMNS}, submitted_geometry, warnings)
        SELECT $1, {_PLAIN_COLUMNS}, (submitted_geometry #>> '{{}}')::json, (warnings #>> '{{}}')::json
        FROM json_populate_recordset(NULL::edits, $2)
    )
"""
_COPY_EDITS = """
    INSERT INTO edits (edit_id, herd_key, herd_id, is_copy, ranch_id, {0})
    SELECT copy.edit_id, copy.herd_key, copy.herd_id, true, ranch_id, {0}
    FROM unnest($1::text[], $2::text[], $3::text[], $4::text[])
        AS copy (edit_id, source_id, herd_key, herd_id)
    JOIN edits e ON e.edit_id = source_id ON CONFLICT DO NOTHING
""".format(", ".join(sorted(set(_FIELD_NAMES) - {"edit_id", "herd_key", "herd_id", "is_copy"})))

# Plans repeat their paddocks, and consoles poll them. An entry takes up to 5 KiB.
decode_fence = lru_cache(maxsize=2048)(Fence.from_bytes)
_planned_edits: FIFOCache[str, Edit] = FIFOCache(2048)


def parse_edit(row: Record) -> Edit:
    """Convert a row of `EDIT_COLUMNS`."""
    values = dict(row.items())
    values["warnings"] = msgspec.json.decode(row["warnings"])
    values["fence"] = decode_fence(row["fence"])
    values["previous_fence"] = row["previous_fence"] and decode_fence(row["previous_fence"])
    return Edit(**values)


async def fetch_edits(ranch: RanchSnapshot, edit_ids: Collection[str]) -> dict[str, Edit]:
    """Return those of `edit_ids` that exist, by id."""
    query = f"SELECT {EDIT_COLUMNS} FROM edits WHERE ranch_id = $1 AND edit_id = ANY ($2)"
    rows = await ranch.connection.fetch(query, ranch.ranch_id, edit_ids) if edit_ids else []
    return {row["edit_id"]: parse_edit(row) for row in rows}


async def fetch_planned_edits(ranch: RanchSnapshot, edit_ids: Set[str]) -> dict[str, Edit]:
    """Act like `fetch_edits` with a cache. The ranch's plans must have `edit_ids`, so that none is pruned."""
    edits = {edit_id: _planned_edits[edit_id] for edit_id in edit_ids if edit_id in _planned_edits}
    fetched_edits = await fetch_edits(ranch, edit_ids - edits.keys())
    _planned_edits.update(fetched_edits)
    return edits | fetched_edits


async def fetch_edit(ranch: RanchSnapshot, edit_id: str) -> Edit:
    if not (edits := await fetch_edits(ranch, [edit_id])):
        raise NotFoundError(f"ranch {ranch.ranch_id!r} has no edit {edit_id!r}")
    return edits[edit_id]


def insert_edits(writes: WriteBatch, ranch_id: str, edits: Sequence[Edit]) -> None:
    writes.add(_INSERT_EDITS, ranch_id, list(map(_describe_row, edits)))


def _describe_row(edit: Edit) -> dict[str, object]:
    row = {name: getattr(edit, name) for name in _FIELD_NAMES}
    texts = {name: msgspec.json.encode(row[name]).decode() for name in _JSON_NAMES if row[name] is not None}
    return row | texts | {"fence": encode_bytea(edit.fence.to_bytes())}


async def copy_edits(ranch: LockedRanch, state: PlanState) -> None:
    if copies := [(*copy, state.herds[copy.herd_key].herd_id) for copy in state.edit_copies]:
        await ranch.connection.execute(_COPY_EDITS, *zip(*copies, strict=True))
