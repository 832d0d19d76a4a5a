"""Reads the edits, assignments and receipts that a proof of arrival states, from one snapshot."""

from dataclasses import dataclass

import asyncpg

from cuesta.protocol.fence import Fence, Ring
from cuesta.storage.collars.collar_states import CollarNotFoundError, resolve_key
from cuesta.storage.connection.batches import iterate_batches
from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.errors import NotFoundError
from cuesta.storage.ranches.ranch_records import fetch_ranch

# A collar that has since moved to another ranch has no ear tag here: its current one is that ranch's data.
_SELECT_ASSIGNMENTS = """
SELECT edit_id, dev_eui, animal_id, version,
    coalesce(array_agg((kind, encode(tag, 'hex'), received_at, gateway_ids) ORDER BY received_at)
        FILTER (WHERE kind IS NOT NULL), '{{}}') AS receipts
FROM versions
JOIN assignments USING (ranch_id, version)
LEFT JOIN receipts USING (ranch_id, dev_eui, version)
LEFT JOIN collars USING (ranch_id, dev_eui)
WHERE ranch_id = $1 AND {condition}
GROUP BY edit_id, dev_eui, animal_id, version
ORDER BY dev_eui, version
"""
_OF_EDIT = _SELECT_ASSIGNMENTS.format(condition="edit_id = $2")
_OF_COLLAR = _SELECT_ASSIGNMENTS.format(
    condition="""dev_eui = $2 AND assigned_at < $4 AND version >= (
        SELECT coalesce(max(version), 0) FROM receipts
        WHERE ranch_id = $1 AND dev_eui = $2 AND kind = 'confirmed' AND received_at < $3)"""
)
_SELECT_EDITS = """
SELECT edit_id AS id, version, kind, herd_id, paddock_name, author, saved_at AS created_at, activate_at, fence
FROM edits WHERE ranch_id = $1 AND edit_id = ANY ($2) ORDER BY version
"""


@dataclass(frozen=True, slots=True)
class ReceiptEvidence:
    kind: str
    tag: str
    received_at: float
    gateway_ids: list[str]


@dataclass(frozen=True, slots=True)
class AssignmentEvidence:
    dev_eui: str
    animal_id: str | None
    version: int
    activate_at: int | None
    receipts: list[ReceiptEvidence]


@dataclass(frozen=True, slots=True)
class EditEvidence:
    id: str
    version: int
    kind: str
    herd_id: str | None
    paddock_name: str | None
    author: str
    created_at: float
    activate_at: int | None
    fence: bytes
    assignments: list[AssignmentEvidence]

    @property
    def rings(self) -> tuple[Ring, ...]:
        return Fence.from_bytes(self.fence).rings


async def get_edit_evidence(database: Database, ranch_id: str, edit_id: str) -> EditEvidence:
    async with database.read() as connection:
        rows = await connection.fetch(_OF_EDIT, ranch_id, edit_id)
        edits = await _load_edits(connection, ranch_id, [edit_id], rows)
        if not edits:
            raise NotFoundError(f"edit {edit_id!r} does not exist in ranch {ranch_id!r}")
    return edits[0]


async def list_collar_evidence(
    database: Database, ranch_id: str, dev_eui: str, start: float, end: float
) -> list[EditEvidence]:
    """Return the fence that the collar had confirmed at `start`, and each later one assigned before `end`."""
    async with database.read() as connection:
        rows = await connection.fetch(_OF_COLLAR, ranch_id, dev_eui, start, end)
        query = "SELECT true FROM collars WHERE ranch_id = $1 AND dev_eui = $2"
        if not rows and not await connection.fetchval(query, ranch_id, dev_eui):
            raise CollarNotFoundError(ranch_id, dev_eui)
        return await _load_edits(connection, ranch_id, [row["edit_id"] for row in rows], rows)


async def list_collar_keys(
    database: Database, ranch_id: str, fleet_key: bytes, after: str, limit: int
) -> dict[str, bytes]:
    """Return the keys that verify receipt tags, of retired collars too, in DevEUI order."""
    query = "SELECT dev_eui, key FROM collars WHERE ranch_id = $1 AND dev_eui > $2 ORDER BY dev_eui LIMIT $3"
    async with database.read() as connection:
        await fetch_ranch(connection, ranch_id)
        rows = await connection.fetch(query, ranch_id, after, limit)
    return {
        dev_eui: resolve_key(key, fleet_key, dev_eui)
        async for batch in iterate_batches(rows)
        for dev_eui, key in batch
    }


async def _load_edits(
    connection: Connection, ranch_id: str, edit_ids: list[str], assignment_rows: list[asyncpg.Record]
) -> list[EditEvidence]:
    edit_rows = await connection.fetch(_SELECT_EDITS, ranch_id, edit_ids)
    edits = {row["id"]: EditEvidence(**row, assignments=[]) for row in edit_rows}
    for edit_id, dev_eui, animal_id, version, receipt_rows in assignment_rows:
        edit = edits[edit_id]
        receipts = [ReceiptEvidence(*row) for row in receipt_rows]
        edit.assignments.append(AssignmentEvidence(dev_eui, animal_id, version, edit.activate_at, receipts))
    return list(edits.values())
