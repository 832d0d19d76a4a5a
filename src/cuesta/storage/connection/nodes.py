"""The directory through which backend nodes find each other."""

from cuesta.storage.connection.database import Database
from cuesta.storage.connection.preemption import TERMINATE_ABANDONED_SESSIONS


async def register_node(database: Database, address: str, schema_number: int) -> None:
    """Add a node, or renew its registration."""
    statement = """
        INSERT INTO nodes VALUES ($1, now(), $2)
        ON CONFLICT (address) DO UPDATE SET (seen_at, schema_number) = (now(), $2)
    """
    await database.commit(statement, address, schema_number)


async def list_nodes(database: Database) -> dict[str, float]:
    """Return the seconds since each node's last registration, by address."""
    rows = await database.fetch("SELECT address, date_part('epoch', now() - seen_at) FROM nodes ORDER BY 1")
    return {row[0]: row[1] for row in rows}


async def read_database_time(database: Database) -> float:
    [(now,)] = await database.poll("SELECT date_part('epoch', clock_timestamp())")
    return float(now)


async def terminate_abandoned_sessions(database: Database) -> None:
    """Release the locks of the nodes that have failed in the middle of a statement."""
    await database.poll(TERMINATE_ABANDONED_SESSIONS)


async def remove_node(database: Database, address: str) -> None:
    async with database.write() as connection:
        await connection.execute("DELETE FROM nodes WHERE address = $1", address)


async def fetch_placement(database: Database, known_version: int) -> tuple[int, bytes] | None:
    """Return the version and encoded cells of the placement table, if it is newer than `known_version`."""
    rows = await database.fetch("SELECT version, cells FROM placement WHERE version > $1", known_version)
    return (rows[0]["version"], rows[0]["cells"]) if rows else None


async def fetch_capacities(database: Database) -> dict[str, float]:
    """Return the capacities by which the placement table was last written, by address."""
    rows = await database.fetch("SELECT node_capacities FROM placement")
    return dict(rows[0][0]) if rows else {}


async def replace_placement(
    database: Database, known_version: int, cells: bytes, capacities: dict[str, float]
) -> int | None:
    """Store `cells` and return their version, or return None if the table is newer than `known_version`.

    A version is at least the time in microseconds, so it exceeds those that are cached from before a restore.
    """
    async with database.write() as connection:
        version: int | None = await connection.fetchval(
            """
            INSERT INTO placement (version, cells, node_capacities)
            VALUES (greatest($1::bigint + 1, (1e6 * date_part('epoch', now()))::bigint), $2, $3)
            ON CONFLICT (is_only_row) DO UPDATE
            SET version = excluded.version, cells = excluded.cells, node_capacities = $3
            WHERE placement.version <= $1 RETURNING version
            """,
            known_version,
            cells,
            capacities,
        )
    return version
