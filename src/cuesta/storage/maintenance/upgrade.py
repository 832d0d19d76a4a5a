"""A migration waits until every node of the previous release has stopped (journal/upgrade.md).

A node delivers its cached fences without the database, so a paused or partitioned one would deliver stale
fences after the migration. Its registration therefore blocks the migration, whatever its age. A node removes
its registration when it exits; after a crash, a caller that knows of the exit does.
"""

from collections.abc import Callable, Collection

from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.connection.nodes import list_nodes, remove_node
from cuesta.storage.errors import SchemaError
from cuesta.storage.maintenance.schema import (
    apply_migrations,
    list_applied_migration_ids,
    list_migration_ids,
    lock_migrations,
)


class OutdatedNodesError(SchemaError):
    def __init__(self, addresses: Collection[str]) -> None:
        super().__init__(
            f"the migration waits for the previous release on {', '.join(sorted(addresses))}; "
            "upgrade or stop each node, or run `cuesta forget-node ADDRESS` if it has crashed or lost power"
        )


async def migrate(database: Database) -> None:
    """Bring the schema up to date in one transaction. Any number of nodes may call this concurrently.

    The duration grows with the data, so only an idle session times out. That releases a paused node's locks.
    """
    async with database.write(timeout_s=None) as connection:
        await connection.execute("SET LOCAL idle_in_transaction_session_timeout TO DEFAULT")
        await exclude_outdated_nodes(connection)
        await apply_migrations(connection, list_migration_ids())


async def exclude_outdated_nodes(connection: Connection) -> None:
    """Raise OutdatedNodesError, or keep such nodes from registering until the transaction ends."""
    await lock_migrations(connection)
    if await _is_schema_outdated(connection):
        await connection.execute("LOCK nodes IN EXCLUSIVE MODE")
        if addresses := await connection.fetchval("SELECT array_agg(address) FROM nodes"):
            raise OutdatedNodesError(addresses)


async def list_outdated_nodes(database: Database) -> dict[str, float]:
    """Act like `list_nodes`, but list none for the current schema. A node registers after it migrates."""
    async with database.read() as connection:
        is_outdated = await _is_schema_outdated(connection)
    return await list_nodes(database) if is_outdated else {}


async def remove_outdated_nodes(database: Database, has_exited: Callable[[str], bool]) -> None:
    """Remove the registration of each outdated node for whose address `has_exited` is true."""
    for address in filter(has_exited, await list_outdated_nodes(database)):
        await remove_node(database, address)


async def is_schema_current(database: Database) -> bool:
    async with database.read() as connection:
        return sorted(await list_applied_migration_ids(connection)) == list_migration_ids()


async def _is_schema_outdated(connection: Connection) -> bool:
    applied_ids = set(await list_applied_migration_ids(connection))
    return bool(applied_ids) and applied_ids < set(list_migration_ids())
