"""During an upgrade, the nodes of the previous release keep serving until the last of them stops."""

from cuesta.storage.connection.database import Database
from cuesta.storage.connection.nodes import list_nodes
from cuesta.storage.errors import StoreUnavailableError
from cuesta.storage.maintenance.schema import get_schema_version, migrate, read_migrations

NODE_TIMEOUT_S = 45  # Above the longest failover, during which no node can renew its registration.


async def upgrade_schema(database: Database, own_address: str | None = None) -> None:
    """Migrate, or raise StoreUnavailableError while that would break a node other than `own_address`."""
    if addresses := [address for address in await list_outdated_nodes(database) if address != own_address]:
        raise StoreUnavailableError(
            f"the migration waits until the previous release stops on {', '.join(sorted(addresses))}"
        )
    await migrate(database)


async def is_schema_current(database: Database) -> bool:
    return await _fetch_schema_version(database) == len(read_migrations())


async def list_outdated_nodes(database: Database) -> list[str]:
    """Return the running nodes that a migration would break. A node registers only after it has migrated."""
    if not 0 < await _fetch_schema_version(database) < len(read_migrations()):
        return []
    return [address for address, age_s in (await list_nodes(database)).items() if age_s < NODE_TIMEOUT_S]


async def _fetch_schema_version(database: Database) -> int:
    async with database.read() as connection:
        has_schema = await connection.fetchval("SELECT to_regclass('schema_migrations') IS NOT NULL")
        return await get_schema_version(connection) if has_schema else 0
