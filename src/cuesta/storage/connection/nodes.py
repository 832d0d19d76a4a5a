"""The directory through which backend nodes find each other."""

from cuesta.storage.connection.database import Database


async def register_node(database: Database, address: str) -> None:
    """Add a node, or renew its registration."""
    async with database.write() as connection:
        await connection.execute(
            "INSERT INTO nodes VALUES ($1, now()) ON CONFLICT (address) DO UPDATE SET seen_at = now()",
            address,
        )


async def list_nodes(database: Database) -> dict[str, float]:
    """Return the seconds since each node's last registration, by address."""
    rows = await database.fetch("SELECT address, date_part('epoch', now() - seen_at) FROM nodes ORDER BY 1")
    return {row[0]: row[1] for row in rows}


async def read_database_time(database: Database) -> float:
    [(now,)] = await database.fetch("SELECT date_part('epoch', clock_timestamp())")
    return float(now)


async def remove_node(database: Database, address: str) -> None:
    async with database.write() as connection:
        await connection.execute("DELETE FROM nodes WHERE address = $1", address)
