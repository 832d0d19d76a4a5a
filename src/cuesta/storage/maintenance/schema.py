"""Applies the SQL files of `migrations/` in the order of their names. File N leads to schema version N."""

from importlib.resources import files

import asyncpg

from cuesta.storage.connection.database import Connection
from cuesta.storage.errors import SchemaError

_MIGRATION_LOCK_KEY = int.from_bytes(b"cuesta")


def read_migrations() -> list[str]:
    paths = sorted((files("cuesta.storage") / "migrations").iterdir(), key=lambda path: path.name)
    return [path.read_text(encoding="utf-8") for path in paths]


async def lock_migrations(connection: Connection) -> None:
    await connection.execute("SELECT pg_advisory_xact_lock($1)", _MIGRATION_LOCK_KEY)


async def apply_migrations(connection: Connection, migrations: list[str]) -> None:
    await lock_migrations(connection)
    try:
        await connection.execute("CREATE SCHEMA IF NOT EXISTS cuesta")
        await connection.execute(
            "CREATE TABLE IF NOT EXISTS cuesta.schema_migrations (version integer PRIMARY KEY)"
        )
    except asyncpg.InsufficientPrivilegeError as error:
        raise SchemaError(f"the database user needs the CREATE privilege: {error}") from error
    schema_version = await get_schema_version(connection)
    if schema_version > len(migrations):
        raise SchemaError(
            f"the database has schema version {schema_version}, but this release supports versions up to "
            f"{len(migrations)}; upgrade cuesta"
        )
    for version, migration in enumerate(migrations[schema_version:], schema_version + 1):
        await connection.execute(migration)
        await connection.execute("INSERT INTO schema_migrations VALUES ($1)", version)


async def get_schema_version(connection: Connection) -> int:
    """Return 0 for an empty database."""
    # Unlike `to_regclass`, this query sees a table that was created while the transaction waited for a lock.
    if not await connection.fetchval(
        "SELECT true FROM pg_tables WHERE schemaname = 'cuesta' AND tablename = 'schema_migrations'"
    ):
        return 0
    version: int = await connection.fetchval("SELECT coalesce(max(version), 0) FROM schema_migrations")
    return version
