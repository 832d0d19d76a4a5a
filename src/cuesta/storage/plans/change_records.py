"""The immutable record of a change: one saved operation."""

from collections.abc import Collection
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
from asyncpg import Record
from msgspec import Struct

from cuesta.domain.change_sets import ChangeKind, ChangeSet
from cuesta.domain.regrouping import regroup_patch
from cuesta.domain.state import PlanState
from cuesta.domain.timelines import Patch
from cuesta.risk.warnings import RiskWarning
from cuesta.storage.connection.database import Database
from cuesta.storage.connection.write_batches import WriteBatch
from cuesta.storage.errors import ConflictError, NotFoundError
from cuesta.storage.ranches.transactions import LockedRanch, RanchSnapshot


class EditSummary(Struct, frozen=True):
    kind: str
    paddock_name: str | None
    fence: bytes


class ChangeHeader(NamedTuple):
    id: str
    kind: ChangeKind
    author: str
    created_at: float


class ChangeSummary(Struct, frozen=True):
    """It does not depend on the edits, which data retention may delete first."""

    change_set: ChangeSet = ChangeSet()
    edits: dict[str, EditSummary] = {}  # The edits that `change_set` names, by id.
    is_urgent: bool = False
    dev_eui: str = ""  # Set for a change of one collar.
    created_count: int = 0  # This counts the created collars.
    warnings: list[RiskWarning] = []
    reverted_changes: list[ChangeHeader] = []  # An undo reverted these changes. The latest is first.


@dataclass(frozen=True, slots=True)
class ChangeRecord:
    header: ChangeHeader
    revision: int
    summary: ChangeSummary


_HEADER_COLUMNS = "change_id, kind, author, saved_at"
_SELECT = f"SELECT {_HEADER_COLUMNS}, revision, summary::text FROM changes WHERE ranch_id = $1"
_decode_summary = msgspec.json.Decoder(ChangeSummary).decode
_decode_patch = msgspec.json.Decoder(Patch).decode


def insert_change(writes: WriteBatch, ranch_id: str, change: ChangeRecord, patch: Patch | None) -> None:
    writes.add(
        f"""
        inserted_change AS (
            INSERT INTO changes (
                ranch_id, {_HEADER_COLUMNS}, revision, herd_keys, summary, patch, reverted_change_ids
            ) VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9, $10)
        ), changed_herds AS (UPDATE herds SET last_change_id = $2 WHERE herd_key = ANY ($7) AND $9 NOTNULL)
        """,
        ranch_id,
        *change.header,
        change.revision,
        change.summary.change_set.herd_keys,
        change.summary,
        patch,
        [header.id for header in change.summary.reverted_changes],
    )


async def find_change(ranch: RanchSnapshot, change_id: str | None) -> ChangeRecord | None:
    """There is no record for an edit of release 0.1.0, or for one that the backend issued by itself."""
    row = await ranch.connection.fetchrow(f"{_SELECT} AND change_id = $2", ranch.ranch_id, change_id)
    return _parse_change(row) if row else None


async def fetch_change(ranch: RanchSnapshot, change_id: str) -> ChangeRecord:
    if (change := await find_change(ranch, change_id)) is None:
        raise NotFoundError(f"ranch {ranch.ranch_id!r} has no change {change_id!r}")
    return change


async def list_changes(
    ranch: RanchSnapshot, *, herd_id: str | None, after: int | None, limit: int
) -> list[ChangeRecord]:
    """Return changes, newest first. `after` is the revision of the previous page's last change."""
    rows = await ranch.connection.fetch(
        f"""
        {_SELECT} AND (revision < $3 OR $3 IS NULL) AND (
            (SELECT herd_key FROM herds WHERE ranch_id = $1 AND herd_id = $2) = ANY (herd_keys) OR $2 IS NULL
        ) ORDER BY revision DESC LIMIT $4
        """,
        ranch.ranch_id,
        herd_id,
        after,
        limit,
    )
    return [_parse_change(row) for row in rows]


async def fetch_patches(ranch: RanchSnapshot, change_ids: Collection[str]) -> dict[str, Patch]:
    """Return the patch of each of `change_ids` that can be undone."""
    if not change_ids:
        return {}
    rows = await ranch.connection.fetch(
        "SELECT change_id, patch::text FROM changes WHERE ranch_id = $1 AND change_id = ANY ($2)",
        ranch.ranch_id,
        change_ids,
    )
    return {change_id: _decode_patch(patch) for change_id, patch in rows if patch is not None}


async def replace_collar_in_patches(ranch: LockedRanch, dev_eui: str, new_dev_eui: str) -> None:
    """Make undo apply the earlier changes of `dev_eui` to `new_dev_eui`, instead of its own."""
    await ranch.connection.execute(
        """
        UPDATE changes SET patch = replace(replace(patch::text, $3, '""'), $2, $3)::json
        WHERE ranch_id = $1 AND (strpos(patch::text, $2) > 0 OR strpos(patch::text, $3) > 0)
        """,
        ranch.ranch_id,
        f'"{dev_eui}"',
        f'"{new_dev_eui}"',
    )


async def remove_collar_from_patches(ranch: LockedRanch, dev_eui: str) -> None:
    """Make undo ignore the earlier changes of a collar that leaves service."""
    await ranch.connection.execute(
        """
        UPDATE changes SET patch = replace(patch::text, $2, '""')::json
        WHERE ranch_id = $1 AND strpos(patch::text, $2) > 0
        """,
        ranch.ranch_id,
        f'"{dev_eui}"',
    )


async def regroup_collars_in_patches(ranch: LockedRanch, former: PlanState, dev_euis: frozenset[str]) -> None:
    """Make the individual moves that undo restores for `dev_euis` follow the herds that they now join."""
    if not dev_euis:
        return
    rows = await ranch.connection.fetch(
        "SELECT change_id, patch::text FROM changes WHERE ranch_id = $1 AND patch::text LIKE '%ends_after%'",
        ranch.ranch_id,
    )
    updates = []
    for change_id, text in rows:
        patch = _decode_patch(text)
        if (regrouped := regroup_patch(patch, former, dev_euis)) != patch:
            updates.append((change_id, regrouped))
    await update_patches(ranch, updates)


async def update_patches(ranch: LockedRanch, patches: Collection[tuple[str, Patch]]) -> None:
    """Each of `patches` is a change id and its new patch."""
    if patches:
        await ranch.connection.executemany("UPDATE changes SET patch = $2 WHERE change_id = $1", patches)


async def fetch_last_changes(ranch: RanchSnapshot, herd_keys: Collection[str]) -> dict[str, ChangeHeader]:
    """Return each herd's latest change that can be undone, by herd key."""
    rows = await ranch.connection.fetch(
        f"""
        SELECT herd_key, {_HEADER_COLUMNS} FROM herds JOIN changes ON change_id = last_change_id
        WHERE herd_key = ANY ($1)
        """,
        list(herd_keys),
    )
    return {herd_key: ChangeHeader(*header) for herd_key, *header in rows}


async def fetch_change_headers(ranch: RanchSnapshot, change_ids: Collection[str]) -> list[ChangeHeader]:
    """Return those of `change_ids` that exist, the latest first."""
    rows = await ranch.connection.fetch(
        f"SELECT {_HEADER_COLUMNS} FROM changes WHERE change_id = ANY ($1) ORDER BY revision DESC", change_ids
    )
    return [ChangeHeader(*row) for row in rows]


async def list_changes_to_undo(ranch: RanchSnapshot, herd_key: str) -> list[str]:
    """Return the ids of the herd's undoable changes that are neither undone nor undos, the latest first."""
    rows = await ranch.connection.fetch(
        """
        SELECT change_id, kind, reverted_change_ids FROM changes
        WHERE ranch_id = $1 AND $2 = ANY (herd_keys) AND patch IS NOT NULL ORDER BY revision DESC
        """,
        ranch.ranch_id,
        herd_key,
    )
    undone_ids = set()
    change_ids = []
    for change_id, kind, reverted_change_ids in rows:
        if change_id in undone_ids:
            continue
        if kind != "undo":  # The undo of one move of a plan has no `reverted_change_ids`.
            change_ids.append(change_id)
        undone_ids.update(reverted_change_ids)
    return change_ids


async def build_conflict(
    ranch: RanchSnapshot, herd_keys: Collection[str], code: str, message: str
) -> ConflictError:
    """Return an error that says who last changed one of the herds."""
    row = await ranch.connection.fetchrow(
        f"{_SELECT} AND herd_keys && $2 ORDER BY revision DESC LIMIT 1", ranch.ranch_id, list(herd_keys)
    )
    if row is None:
        return ConflictError(message, code)
    change = _parse_change(row)
    header = change.header
    change_set = change.summary.change_set
    edits = change.summary.edits
    edit_ids = [fence.after.edit_id for fence in change_set.fences]
    edit_ids += [move.edit_id for move in change_set.added_moves + change_set.dropped_moves]
    return ConflictError(
        f"{message}; the latest change ({header.kind}) is by {header.author}",
        code,
        author=header.author,
        kind=header.kind,
        changed_at=header.created_at,
        paddock_name=next((edits[edit_id].paddock_name for edit_id in edit_ids if edit_id in edits), None),
    )


def _parse_change(row: Record) -> ChangeRecord:
    *header, revision, summary = row
    return ChangeRecord(ChangeHeader(*header), revision, _decode_summary(summary))


async def find_changed_herd_id(database: Database, change_id: str) -> str | None:
    """Return the present id of the one herd that a change concerned, unless it has been deleted."""
    rows = await database.fetch(
        "SELECT herd_id FROM changes JOIN herds ON herd_key = ANY (herd_keys) WHERE change_id = $1", change_id
    )
    return rows[0]["herd_id"] if rows else None
