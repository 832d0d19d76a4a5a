"""Applies a change to collars or map features at most once.

An attempt that timed out on a paused or partitioned node still executes when that node returns. By then the
client may have repeated it on another node and made later changes, which the late attempt must not undo.
"""

from cuesta.storage.connection.database import Connection


async def claim_request(connection: Connection, request_id: bytes | None) -> bool:
    """Record `request_id` in this transaction. Return False if another attempt has committed it."""
    query = "INSERT INTO applied_requests VALUES ($1) ON CONFLICT DO NOTHING RETURNING true"
    return request_id is None or bool(await connection.fetchval(query, request_id))
