"""What the import of a collar list compares its rows with."""

from collections.abc import Sequence

from asyncpg import Record

from cuesta.storage.connection.database import Connection, Database


async def list_ranch_names(database: Database, ranch_id: str | None) -> dict[str, str]:
    """Return the name of one ranch, or for None of all, by id."""
    query = "SELECT ranch_id, name FROM ranches WHERE $1::text IS NULL OR ranch_id = $1"
    return {row["ranch_id"]: row["name"] for row in await database.fetch(query, ranch_id)}


async def fetch_herd_ids(connection: Connection, ranch_ids: Sequence[str]) -> list[tuple[str, str]]:
    query = "SELECT ranch_id, herd_id FROM herds WHERE ranch_id = ANY ($1)"
    return [(row["ranch_id"], row["herd_id"]) for row in await connection.fetch(query, ranch_ids)]


async def fetch_registered_collars(
    connection: Connection, ranch_ids: Sequence[str], dev_euis: Sequence[str]
) -> list[Record]:
    """Return the collars of `ranch_ids`, and those of `dev_euis` that other ranches have."""
    select = "SELECT dev_eui, ranch_id, herd_id, animal_id, key, retired_at IS NOT NULL FROM collars"
    query = f"{select} WHERE ranch_id = ANY ($1) UNION {select} WHERE dev_eui = ANY ($2) ORDER BY dev_eui"
    return await connection.fetch(query, ranch_ids, dev_euis)
