"""Makes the nodes load a collar's first contact. Other contacts change no revision."""

from collections.abc import Collection

from cuesta.storage.connection.database import Database
from cuesta.storage.ranches.transactions import lock_ranch

_MARK_COLLARS = """
    UPDATE collars SET revision = $3 WHERE dev_eui = ANY (ARRAY(
        SELECT dev_eui FROM collars WHERE ranch_id = $1 AND dev_eui = ANY ($2) ORDER BY 1 FOR NO KEY UPDATE
    ))
"""


async def publish_first_contacts(
    database: Database, ranch_id: str, dev_euis: Collection[str], lock_timeout_s: float
) -> None:
    async with database.write(lock_timeout_s=lock_timeout_s) as connection:
        ranch = await lock_ranch(connection, ranch_id, now=0)  # This leaves the ranch's time as it is.
        await connection.execute(_MARK_COLLARS, ranch_id, dev_euis, ranch.revision)
