"""Idempotency keys. Only a request that saved edits is stored, in the transaction of those edits."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.edits.edit_records import Edit, parse_edit
from cuesta.storage.edits.versions import LockedRanch, write_ranch
from cuesta.storage.errors import IdempotencyKeyReusedError


@dataclass(frozen=True, slots=True)
class Submission:
    author: str
    idempotency_key: str | None = None
    request_hash: bytes = b""


async def find_saved_edits(database: Database, ranch_id: str, submission: Submission) -> list[Edit]:
    """Return the edits that an earlier attempt of `submission` saved, if any."""
    async with database.read() as connection:
        return await _fetch_saved_edits(connection, ranch_id, submission)


async def save_once(
    database: Database,
    ranch_id: str,
    submission: Submission,
    save: Callable[[LockedRanch], Awaitable[list[Edit]]],
) -> list[Edit]:
    """Call `save` in a transaction, unless an earlier attempt of `submission` succeeded."""
    async with write_ranch(database, ranch_id) as ranch:
        if edits := await _fetch_saved_edits(ranch.connection, ranch_id, submission):
            return edits
        edits = await save(ranch)
        if submission.idempotency_key is not None:
            await ranch.connection.execute(
                "INSERT INTO idempotency_keys VALUES ($1, $2, $3, $4)",
                *(ranch_id, submission.idempotency_key, submission.request_hash),
                [edit.edit_id for edit in edits],
            )
        return edits


async def _fetch_saved_edits(connection: Connection, ranch_id: str, submission: Submission) -> list[Edit]:
    rows = await connection.fetch(
        """
        SELECT request_hash, e.* FROM idempotency_keys k JOIN edits e ON edit_id = ANY (edit_ids)
        WHERE k.ranch_id = $1 AND key = $2 ORDER BY version
        """,
        ranch_id,
        submission.idempotency_key,
    )
    if rows and rows[0]["request_hash"] != submission.request_hash:
        raise IdempotencyKeyReusedError(
            f"Idempotency-Key {submission.idempotency_key!r} was used for a different request"
        )
    return [parse_edit(row) for row in rows]
