"""Applies the SQL files of `migrations/`. A migration's id is its file name without the extension.

The database records each id that it has applied. Every other migration is applied in the order of the ids,
even if its id sorts before an applied one. A released file must therefore never be renamed or edited.
"""

import re
from collections.abc import Iterable, Sequence
from importlib.resources import files
from math import inf
from zlib import crc32

import asyncpg

from cuesta.storage.connection.database import Connection
from cuesta.storage.errors import SchemaError

MIGRATION_DIRECTORY = files("cuesta.storage") / "migrations"

_MIGRATION_LOCK_KEY = int.from_bytes(b"cuesta")
# Releases whose last migration is 0390 or later keep working during and after 0400_name.from-0390.sql.
_COMPATIBILITY_PATTERN = re.compile(r"\.from-(\d+)$")

# Releases 0.1.0 and 0.2.0 recorded only a schema version. Version N consists of the first N of these ids.
NUMBERED_MIGRATION_IDS = (
    "0001_initial",
    "0002_contacts",
    "0002_event_details",
    "0002_plan_model",
    "0003_gateways",
    "0004_keys",
    "0005_protocol_2",
    "0006_people",
    "0007_notifications",
    "0010_forecasts",
)


class LaterSchemaError(SchemaError):
    def __init__(self, unknown_ids: Iterable[str]) -> None:
        super().__init__(
            f"the database has migrations of a later release ({', '.join(unknown_ids)}); upgrade cuesta"
        )


def list_migration_ids() -> list[str]:
    names = [path.name for path in MIGRATION_DIRECTORY.iterdir()]
    return sorted(name.removesuffix(".sql") for name in names if name.endswith(".sql"))


def get_schema_number() -> int:
    """Return the number of this release's last migration."""
    return int(list_migration_ids()[-1].partition("_")[0])


def find_min_schema_number(migration_ids: Iterable[str]) -> float:
    """Return the lowest `get_schema_number` of a release that keeps working after `migration_ids`."""
    matches = map(_COMPATIBILITY_PATTERN.search, migration_ids)
    return max((int(match[1]) if match else inf for match in matches), default=0)


def compute_compatibility_digest() -> str:
    """Return a value that is equal for all releases whose nodes can run together."""
    ids = [
        migration_id
        for migration_id in list_migration_ids()
        if not _COMPATIBILITY_PATTERN.search(migration_id)
    ]
    return f"{crc32(' '.join(ids).encode()):08x}"


def list_first_migration_ids(count: int) -> list[str]:
    """Return the migrations of a released schema of which only their `count` is known.

    The backup command of release 0.2.0 records no more, even of a database that a later release has migrated.
    """
    migration_ids = list(dict.fromkeys([*NUMBERED_MIGRATION_IDS, *list_migration_ids()]))
    return migration_ids[:count] + [f"number {index + 1}" for index in range(len(migration_ids), count)]


def list_unknown_migration_ids(migration_ids: Sequence[str]) -> list[str]:
    """Return those of `migration_ids` that this release does not contain."""
    return sorted(set(migration_ids) - set(list_migration_ids()))


async def lock_migrations(connection: Connection) -> None:
    await connection.execute("SELECT pg_advisory_xact_lock($1)", _MIGRATION_LOCK_KEY)


async def apply_migrations(connection: Connection, migration_ids: Sequence[str]) -> None:
    """Apply each of `migration_ids` that the database lacks, in the given order."""
    await lock_migrations(connection)
    applied_ids = await list_applied_migration_ids(connection)
    if unknown_ids := list_unknown_migration_ids(applied_ids):
        raise LaterSchemaError(unknown_ids)
    pending_ids = [migration_id for migration_id in migration_ids if migration_id not in applied_ids]
    if pending_ids:
        await _create_migration_table(connection)
    # `version` keeps the order of application. An earlier release refuses a version above its own.
    for version, migration_id in enumerate(pending_ids, len(applied_ids) + 1):
        await connection.execute((MIGRATION_DIRECTORY / f"{migration_id}.sql").read_text(encoding="utf-8"))
        await connection.execute(
            "INSERT INTO cuesta.schema_migrations VALUES ($1, $2)", version, migration_id
        )


async def list_applied_migration_ids(connection: Connection) -> list[str]:
    """Return the ids in the order of their application, which determines the order of a table's columns."""
    # Unlike `to_regclass`, this query sees a table that was created while the transaction waited for a lock.
    if not await connection.fetchval(
        "SELECT true FROM pg_tables WHERE schemaname = 'cuesta' AND tablename = 'schema_migrations'"
    ):
        return []
    # The table of an earlier release has no column `id`, so the query reads it from the row's JSON form.
    rows = await connection.fetch(
        "SELECT version, to_jsonb(m) ->> 'id' FROM cuesta.schema_migrations m ORDER BY version"
    )
    return [migration_id or NUMBERED_MIGRATION_IDS[version - 1] for version, migration_id in rows]


async def _create_migration_table(connection: Connection) -> None:
    try:
        await connection.execute(
            """
            CREATE SCHEMA IF NOT EXISTS cuesta;
            CREATE TABLE IF NOT EXISTS cuesta.schema_migrations (version integer PRIMARY KEY);
            ALTER TABLE cuesta.schema_migrations ADD IF NOT EXISTS id text UNIQUE
            """
        )
    except asyncpg.InsufficientPrivilegeError as error:
        raise SchemaError(f"the database user needs the CREATE privilege: {error}") from error
