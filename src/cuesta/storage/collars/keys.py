"""The keys that verify collars' receipt tags."""

from functools import lru_cache

from cuesta.protocol.tags import derive_collar_key
from cuesta.storage.connection.batches import iterate_batches
from cuesta.storage.connection.database import Database
from cuesta.storage.people.access_log import NewEntry, append_entries
from cuesta.storage.ranches.transactions import RanchSnapshot

_SELECT_KEYS = """
    SELECT dev_eui, key, former_keys FROM collars WHERE ranch_id = $1 AND dev_eui > $2
    UNION
    SELECT dev_eui, key, former_keys FROM departures d JOIN collars USING (dev_eui)
    WHERE d.ranch_id = $1 AND dev_eui > $2
    ORDER BY dev_eui LIMIT $3
"""


@lru_cache(maxsize=8192)  # Each edit loads its collars again.
def resolve_key(stored_key: bytes | None, fleet_key: bytes, dev_eui: str) -> bytes:
    return stored_key or derive_collar_key(fleet_key, dev_eui)


async def list_collar_keys(
    ranch: RanchSnapshot, fleet_key: bytes, after: str, limit: int
) -> dict[str, list[bytes]]:
    """Return the present and then the former keys of each collar that the ranch has had, in DevEUI order."""
    rows = await ranch.connection.fetch(_SELECT_KEYS, ranch.ranch_id, after, limit)
    return {
        dev_eui: [resolve_key(stored_key, fleet_key, dev_eui) for stored_key in (key, *(former_keys or ()))]
        async for batch in iterate_batches(rows)
        for dev_eui, key, former_keys in batch
    }


async def log_key_export(database: Database, ranch_id: str, author: str, dev_euis: list[str]) -> None:
    """Log the export for `ranch_id`, and for each ranch to which one of the collars was transferred."""
    async with database.write() as connection:
        query = "SELECT ranch_id, count(*) FROM collars WHERE dev_eui = ANY ($1) GROUP BY ranch_id"
        counts = {row["ranch_id"]: row["count"] for row in await connection.fetch(query, dev_euis)}
        entries = [
            NewEntry(exported_ranch_id, author, "keys_exported", exported_ranch_id, {"count": count})
            for exported_ranch_id, count in (counts | {ranch_id: len(dev_euis)}).items()
        ]
        await append_entries(connection, entries)
