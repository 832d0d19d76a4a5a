"""Gives all attempts of one request the same outcome: it is applied once, or it is refused.

An attempt that timed out on a paused or partitioned machine still executes when that machine returns. By then
the client may have repeated it elsewhere, or given up. The late attempt must neither undo the changes that
followed it, nor succeed after a refusal (journal/late-attempts.md, journal/stale-writes.md).
"""

import hashlib
from collections.abc import Awaitable, Callable
from math import inf
from typing import Any, NamedTuple

import asyncpg

from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.errors import (
    IdempotencyKeyReusedError,
    OvertakenAttemptError,
    RecordedRefusalError,
    StaleAttemptError,
)

MAX_TRANSIT_TIME_S = 2.0  # Requests that were sent within this time of each other count as concurrent.
BACKLOG_DURATION_S = 1.0  # A resumed process reads all waiting requests within this time.
UNKEYED_ID_BYTES = 16  # The id of a request with a key is longer.
_MAX_DELAY_S = 30 * 86400.0  # No connection outlasts this, so an older send time comes from an unset clock.

_RETURN_TIME = "RETURNING date_part('epoch', clock_timestamp())"
_INSERT_REQUEST = f"""
    INSERT INTO decided_requests (request_id, ranch_id, received_at, key_id) VALUES ($1, $2, $3, $4)
    ON CONFLICT (request_id) DO UPDATE SET decided_at = now() WHERE false {_RETURN_TIME}
"""  # A conflict only locks the row.
_COMPLETE_REQUEST = f"""
    UPDATE decided_requests
    SET ranch_id = $2, received_at = $3, key_id = $4, decided_at = now(), refusal = NULL, refused_until = NULL
    WHERE request_id = $1 {_RETURN_TIME}
"""
# A request without a key is never repeated, so only the arrival of the latest one matters.
_DELETE_PREVIOUS_UNKEYED = f"""
    DELETE FROM decided_requests WHERE request_id = (
        SELECT request_id FROM decided_requests
        WHERE ranch_id = $1 AND received_at < $2 AND length(request_id) = {UNKEYED_ID_BYTES}
        ORDER BY received_at DESC LIMIT 1 FOR UPDATE SKIP LOCKED
    )
"""
_RECORD_REFUSAL = f"""
    INSERT INTO decided_requests AS stored (request_id, refusal, refused_until, received_at, clock_ids)
    VALUES ($1, $2, $3, $4, ARRAY[$5]) ON CONFLICT (request_id) DO UPDATE
    SET refusal = CASE WHEN $3 > stored.refused_until THEN $2 ELSE stored.refusal END,
        received_at = CASE WHEN $3 > stored.refused_until THEN $4 ELSE stored.received_at END,
        refused_until = greatest(
            stored.refused_until, $3,
            CASE WHEN $5 <> ALL (stored.clock_ids) THEN $3 + {BACKLOG_DURATION_S} END
        ),
        clock_ids = array_remove(stored.clock_ids, $5) || excluded.clock_ids
    WHERE stored.refusal IS NOT NULL RETURNING true
"""
_PIN_VERSION = """
    INSERT INTO decided_requests AS stored (request_id, pinned_version)
    SELECT $1, last_version FROM ranches WHERE ranch_id = $2
    ON CONFLICT (request_id) DO UPDATE SET decided_at = now() RETURNING stored.pinned_version
"""


class Attempt(NamedTuple):
    request_id: bytes  # The id is equal for all attempts of a request.
    sent_at: float  # This time orders the attempts of a request.
    # This names the load balancer that supplied `sent_at`. The attempt can have waited for it before.
    clock_id: str = ""
    ranch_id: str = ""
    received_at: float = 0.0
    is_send_time_binding: bool = False  # If so, `sent_at` also orders it among the ranch's requests.
    max_wait_s: float = 0.0  # It can have waited this long in a paused process before `received_at`.
    # Given the database's time, this returns a reason if the client has given up, or if a process on the
    # attempt's path has been paused.
    find_interruption: Callable[[float], Awaitable[str | None]] | None = None
    key_id: bytes | None = None  # Unlike `request_id`, this omits the query and the body.


async def claim_request(connection: Connection, attempt: Attempt | None, is_serialized: bool = False) -> bool:
    """Record in this transaction that the request is applied. Return False if another attempt applied it.

    Call it with the locks that order the write, so that no later write can commit after the checks.
    `is_serialized` states that those locks exclude the other attempts of the request.
    """
    if attempt is None:
        return True
    stored = None
    # Concurrent insertions of one request could conflict in `key_id` before they do in `request_id`.
    key_id = attempt.key_id if is_serialized else None
    database_time = await _write_request(connection, _INSERT_REQUEST, attempt._replace(key_id=key_id))
    if database_time is None:
        query = """
            SELECT refusal, refused_until, received_at, clock_ids FROM decided_requests WHERE request_id = $1
        """
        [stored] = await connection.fetch(query, attempt.request_id)
        if not stored["refusal"]:
            return False
        if attempt.sent_at <= stored["refused_until"] or attempt.clock_id not in [
            "",
            *(stored["clock_ids"] or ()),
        ]:
            raise RecordedRefusalError(stored["refusal"])
    if database_time is None or key_id != attempt.key_id:
        database_time = await _write_request(connection, _COMPLETE_REQUEST, attempt)
    if not attempt.key_id:
        await connection.execute(_DELETE_PREVIOUS_UNKEYED, attempt.ranch_id, attempt.received_at)
    await _reject_stale_attempt(connection, attempt, stored, database_time)
    return True


async def _reject_stale_attempt(
    connection: Connection, attempt: Attempt, refused: asyncpg.Record | None, database_time: float
) -> None:
    """An attempt is stale if, since it was sent, its path was interrupted or a later write overtook it.

    One that has only queued in running processes is concurrent with later writes, since its client waits.
    """
    if attempt.find_interruption and (reason := await attempt.find_interruption(database_time)):
        raise StaleAttemptError(reason)
    if attempt.max_wait_s:
        sent_at, error_type = attempt.received_at - attempt.max_wait_s, StaleAttemptError
    elif attempt.is_send_time_binding and _was_delayed(attempt, refused):
        sent_at, error_type = attempt.sent_at + MAX_TRANSIT_TIME_S, OvertakenAttemptError
    else:
        return
    query = "SELECT true FROM decided_requests WHERE request_id <> $1 AND ranch_id = $2 AND received_at > $3"
    if await connection.fetchval(query, attempt.request_id, attempt.ranch_id, sent_at):
        raise error_type("it was delayed, and a later change is already saved")


async def _write_request(connection: Connection, statement: str, attempt: Attempt) -> Any:
    """Return the database's time, or None if `statement` has written no row."""
    try:
        return await connection.fetchval(
            statement, attempt.request_id, attempt.ranch_id, attempt.received_at, attempt.key_id
        )
    except asyncpg.UniqueViolationError:
        raise IdempotencyKeyReusedError("the Idempotency-Key was used for a different request") from None


def _was_delayed(attempt: Attempt, refused: asyncpg.Record | None) -> bool:
    """A slow clock looks like a delay, until two attempts arrive about as far apart as they were sent."""
    if refused and refused["received_at"]:
        send_interval_s = attempt.sent_at - refused["refused_until"]
        if abs(attempt.received_at - refused["received_at"] - send_interval_s) < send_interval_s / 2:
            return False
    return MAX_TRANSIT_TIME_S < attempt.received_at - attempt.sent_at < _MAX_DELAY_S


async def record_refusal(database: Database, attempt: Attempt, refusal: Any, is_final: bool) -> bool:
    """Refuse the attempts sent until `attempt`, or all if `is_final`. Return False if one was applied."""
    refused_until = inf if is_final else attempt.sent_at
    async with database.write() as connection:
        is_recorded = await connection.fetchval(
            _RECORD_REFUSAL, attempt.request_id, refusal, refused_until, attempt.received_at, attempt.clock_id
        )
    return bool(is_recorded)


async def pin_version(database: Database, ranch_id: str, attempt: Attempt | None) -> int:
    """Return the ranch's last version at the request's first attempt, whichever node received that."""
    if attempt and attempt.key_id:
        # The row of `request_id` itself would decide the request, and a running attempt has it locked.
        pin_id = hashlib.sha256(attempt.request_id).digest()
        async with database.write() as connection:
            rows = await connection.fetch(_PIN_VERSION, pin_id, ranch_id)
    else:
        rows = await database.fetch("SELECT last_version FROM ranches WHERE ranch_id = $1", ranch_id)
    return int(rows[0][0]) if rows else 0
