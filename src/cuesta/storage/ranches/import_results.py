"""The response of each saved import. A repetition cannot derive it, because its entries are now unchanged."""

import zlib

from cuesta.storage.connection.database import Connection
from cuesta.storage.connection.threads import compute_in_transaction
from cuesta.storage.errors import AlreadyAppliedError
from cuesta.storage.ranches.attempts import Attempt


async def record_import_result(connection: Connection, attempt: Attempt, response: str) -> None:
    content = await compute_in_transaction(connection, zlib.compress, response.encode(), zlib.Z_BEST_SPEED)
    query = "UPDATE decided_requests SET import_result = $2 WHERE request_id = $1"
    await connection.execute(query, attempt.request_id, content)


async def fetch_import_result(connection: Connection, attempt: Attempt) -> bytes:
    query = "SELECT import_result FROM decided_requests WHERE request_id = $1"
    if (content := await connection.fetchval(query, attempt.request_id)) is None:
        raise AlreadyAppliedError  # An earlier release saved the import.
    return await compute_in_transaction(connection, zlib.decompress, content)
