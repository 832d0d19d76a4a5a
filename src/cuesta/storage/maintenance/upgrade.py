"""A migration waits until every node whose release it would break has stopped (journal/rolling-upgrades.md).

A node delivers its cached fences without the database, so a paused or partitioned one would deliver stale
fences after such a migration. Its registration therefore blocks the migration, whatever its age. A node
removes its registration when it exits; after a crash, a caller that knows of the exit does.
"""

from collections.abc import Callable, Collection
from math import inf

from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.connection.nodes import list_nodes, remove_node
from cuesta.storage.errors import SchemaError
from cuesta.storage.maintenance.schema import (
    LaterSchemaError,
    apply_migrations,
    find_min_schema_number,
    get_schema_number,
    list_applied_migration_ids,
    list_migration_ids,
    list_unknown_migration_ids,
    lock_migrations,
)

# Every statement on a table queues behind a migration that waits for it, so this bounds their delay.
_SERVING_LOCK_TIMEOUT = "200ms"
# The column is missing before its own migration.
_SELECT_OUTDATED_NODES = """
    SELECT ARRAY(
        SELECT address FROM nodes WHERE coalesce((to_jsonb(nodes) ->> 'schema_number')::int, 0) < $1::float8
    )
"""


class OutdatedNodesError(SchemaError):
    def __init__(self, addresses: Collection[str]) -> None:
        super().__init__(
            f"the migration waits for the previous release on {', '.join(sorted(addresses))}; "
            "upgrade or stop each node, or run `cuesta forget-node ADDRESS` if it has crashed or lost power"
        )


async def migrate(database: Database) -> None:
    """Bring the schema up to date in one transaction. Any number of nodes may call this concurrently.

    The duration grows with the data, so only an idle session times out. That releases a paused node's locks.
    Beside serving nodes, it raises `LockTimeoutError` instead of waiting for a long transaction.
    """
    async with database.write(timeout_s=None) as connection:
        await connection.execute("SET LOCAL idle_in_transaction_session_timeout TO DEFAULT")
        await exclude_outdated_nodes(connection)
        applied_ids = await list_applied_migration_ids(connection)
        if _supports_schema(applied_ids):
            return
        if _find_required_number(applied_ids) < inf:
            await connection.execute(f"SET LOCAL lock_timeout = '{_SERVING_LOCK_TIMEOUT}'")
        await apply_migrations(connection, list_migration_ids())


async def exclude_outdated_nodes(connection: Connection) -> None:
    """Raise OutdatedNodesError, or keep such nodes from registering until the transaction ends."""
    await lock_migrations(connection)
    if required_number := _find_required_number(await list_applied_migration_ids(connection)):
        await connection.execute("LOCK nodes IN EXCLUSIVE MODE")
        if addresses := await connection.fetchval(_SELECT_OUTDATED_NODES, required_number):
            raise OutdatedNodesError(addresses)


async def list_outdated_nodes(database: Database) -> dict[str, float]:
    """Act like `list_nodes`, but list only the nodes for which this release's migrations wait."""
    async with database.read() as connection:
        if not (required_number := _find_required_number(await list_applied_migration_ids(connection))):
            return {}
        addresses = await connection.fetchval(_SELECT_OUTDATED_NODES, required_number)
    ages_s = await list_nodes(database)
    return {address: age_s for address, age_s in ages_s.items() if address in addresses}


async def remove_outdated_nodes(database: Database, has_exited: Callable[[str], bool]) -> None:
    """Remove the registration of each outdated node for whose address `has_exited` is true."""
    for address in filter(has_exited, await list_outdated_nodes(database)):
        await remove_node(database, address)


async def is_schema_current(database: Database) -> bool:
    """Return whether this release can use the database as it is."""
    async with database.read() as connection:
        return _supports_schema(await list_applied_migration_ids(connection))


async def verify_schema(database: Database) -> None:
    """Call after a node's first registration. Until then, no migration has waited for that node."""
    async with database.read() as connection:
        applied_ids = await list_applied_migration_ids(connection)
    if not _supports_schema(applied_ids):
        raise LaterSchemaError(list_unknown_migration_ids(applied_ids))


def _supports_schema(applied_ids: list[str]) -> bool:
    is_complete = set(applied_ids) >= set(list_migration_ids())
    return (
        is_complete and find_min_schema_number(list_unknown_migration_ids(applied_ids)) <= get_schema_number()
    )


def _find_required_number(applied_ids: list[str]) -> float:
    """Return the schema number that a node needs in order to run through the pending migrations, or 0."""
    if not applied_ids or list_unknown_migration_ids(applied_ids):
        return 0
    return find_min_schema_number(set(list_migration_ids()).difference(applied_ids))
