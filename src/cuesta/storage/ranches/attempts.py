"""Gives all attempts of one request the same outcome: it is applied once, or it is refused.

An attempt that timed out on a paused or partitioned node still executes when that node returns. By then the
client may have repeated it on another node. The late attempt must neither undo the changes that followed a
success, nor succeed after a refusal (journal/late-attempts.md).
"""

from math import inf
from typing import Any, NamedTuple

from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.errors import RecordedRefusalError

_CLAIM_REQUEST = """
    INSERT INTO decided_requests AS stored VALUES ($1) ON CONFLICT (request_id) DO UPDATE
    SET decided_at = now(), refusal = NULL, refused_until = NULL WHERE stored.refused_until < $2
    RETURNING true
"""
_RECORD_REFUSAL = """
    INSERT INTO decided_requests AS stored (request_id, refusal, refused_until) VALUES ($1, $2, $3)
    ON CONFLICT (request_id) DO UPDATE
    SET refusal = CASE WHEN $3 > stored.refused_until THEN $2 ELSE stored.refusal END,
        refused_until = greatest(stored.refused_until, $3)
    WHERE stored.refusal IS NOT NULL RETURNING true
"""


class Attempt(NamedTuple):
    request_id: bytes  # The id is equal for all attempts of a request.
    sent_at: float  # This time orders the attempts of a request.


async def claim_request(connection: Connection, attempt: Attempt | None) -> bool:
    """Record in this transaction that the request is applied. Return False if another attempt applied it."""
    if attempt is None or await connection.fetchval(_CLAIM_REQUEST, *attempt):
        return True
    query = "SELECT refusal FROM decided_requests WHERE request_id = $1"
    if refusal := await connection.fetchval(query, attempt.request_id):
        raise RecordedRefusalError(refusal)
    return False


async def record_refusal(database: Database, attempt: Attempt, refusal: Any, is_final: bool) -> bool:
    """Refuse the attempts sent until `attempt`, or all if `is_final`. Return False if one was applied."""
    refused_until = inf if is_final else attempt.sent_at
    async with database.write() as connection:
        is_recorded = await connection.fetchval(_RECORD_REFUSAL, attempt.request_id, refusal, refused_until)
    return bool(is_recorded)
