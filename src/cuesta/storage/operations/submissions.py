"""A request to change plans: its author, its idempotency key, and whether it is a dry run.

Only a request that saved a change stores its key, in the transaction of that change.
"""

from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager
from dataclasses import dataclass

from cuesta.storage.connection.database import TIMEOUT_S, Database
from cuesta.storage.connection.preemption import Priority
from cuesta.storage.connection.write_batches import WriteBatch
from cuesta.storage.errors import AlreadyAppliedError, IdempotencyKeyReusedError
from cuesta.storage.plans.change_records import ChangeHeader, ChangeRecord, ChangeSummary, fetch_change
from cuesta.storage.plans.edit_records import Edit, fetch_edits
from cuesta.storage.ranches.attempts import Attempt, claim_request
from cuesta.storage.ranches.transactions import LockedRanch, RanchSnapshot, lock_plans, roll_back_if


@dataclass(frozen=True, slots=True)
class Submission:
    author: str
    idempotency_key: str | None = None
    request_hash: bytes = b""
    is_dry_run: bool = False
    expected_digest: str | None = None  # The expected digest of the change set.
    attempt: Attempt | None = None
    priority: Priority = "preemptible"
    is_sole_change: bool = False  # Its transaction changes the ranch only through one `save_change`.
    reuses_plans: bool = False  # See `Database.write`. No statement before `save_change` may list collars.


@dataclass(frozen=True, slots=True)
class Outcome:
    change: ChangeRecord
    edits: Sequence[Edit]  # The new edits.


@asynccontextmanager
async def begin_submission(
    database: Database, ranch_id: str, now: float, submission: Submission, timeout_s: float = TIMEOUT_S
) -> AsyncIterator[LockedRanch]:
    async with (
        database.write(
            timeout_s,
            ranch_id,
            submission.reuses_plans,
            lock_timeout_s=timeout_s,
            priority=submission.priority,
        ) as connection,
        roll_back_if(connection, submission.is_dry_run),
    ):
        yield await lock_plans(connection, ranch_id, now, submission.reuses_plans)


async def claim_submission(ranch: LockedRanch, submission: Submission) -> Outcome | None:
    """Return what an earlier attempt saved, or else make this attempt the one that saves."""
    outcome = await find_outcome(ranch, submission)
    if outcome is None and not await claim_request(ranch.connection, submission.attempt, is_serialized=True):
        raise AlreadyAppliedError
    return outcome


async def find_outcome(ranch: RanchSnapshot, submission: Submission) -> Outcome | None:
    """Return what an earlier attempt of `submission` saved."""
    if submission.idempotency_key is None:
        return None
    row = await ranch.connection.fetchrow(
        "SELECT request_hash, edit_ids, change_id FROM idempotency_keys WHERE ranch_id = $1 AND key = $2",
        ranch.ranch_id,
        submission.idempotency_key,
    )
    if row is None:
        return None
    request_hash, edit_ids, change_id = row
    if request_hash != submission.request_hash:
        raise IdempotencyKeyReusedError(
            f"Idempotency-Key {submission.idempotency_key!r} was used for a different request"
        )
    edits_by_id = await fetch_edits(ranch, edit_ids)
    edits = [edits_by_id[edit_id] for edit_id in edit_ids]
    if change_id is None:  # Schema 1 recorded no changes.
        header = ChangeHeader(edits[0].edit_id, "edit", edits[0].author, edits[0].saved_at)
        return Outcome(ChangeRecord(header, 0, ChangeSummary()), edits)
    return Outcome(await fetch_change(ranch, change_id), edits)


def record_outcome(writes: WriteBatch, ranch_id: str, submission: Submission, outcome: Outcome) -> None:
    if submission.idempotency_key is not None:
        writes.add(
            "inserted_key AS (INSERT INTO idempotency_keys VALUES ($1, $2, $3, $4, $5))",
            ranch_id,
            submission.idempotency_key,
            submission.request_hash,
            [edit.edit_id for edit in outcome.edits],
            outcome.change.header.id,
        )
