"""Airtime after a restore. A backup lacks what nodes have spent and leased since it was taken.

The database that the restore replaces knows it. Without that database, every allowance counts as leased in
full at `installation.airtime_lost_at`.
"""

from datetime import datetime

from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.errors import BackupError


async def mark_airtime_lost(connection: Connection) -> None:
    await connection.execute("UPDATE installation SET airtime_lost_at = clock_timestamp()")


async def keep_replaced_airtime(
    connection: Connection, installation: str, charges: str, reserves: str
) -> None:
    """The arguments are the replaced database's rows, as JSON."""
    # Nodes of release 0.1.0 recorded no airtime, and their schema lacks the column.
    replaced = await connection.fetchrow(
        """SELECT (replaced ->> 'airtime_lost_at')::timestamptz
        FROM installation, jsonb_array_elements($1::text::jsonb) replaced
        WHERE (replaced ->> 'created_at')::timestamptz = created_at AND replaced ? 'airtime_lost_at'""",
        installation,
    )
    if replaced is None:
        await mark_airtime_lost(connection)
        return
    await connection.execute("UPDATE installation SET airtime_lost_at = $1", replaced[0])
    for table, rows in (("airtime_charges", charges), ("airtime_reserves", reserves)):
        await connection.execute(f"DELETE FROM {table}")
        await connection.execute(
            f"INSERT INTO {table} SELECT * FROM json_populate_recordset(NULL::{table}, $1::text::json)", rows
        )


async def fetch_airtime_lost_at(database: Database) -> datetime | None:
    async with database.read() as connection:
        lost_at: datetime | None = await connection.fetchval("SELECT airtime_lost_at FROM installation")
    return lost_at


async def backdate_airtime_loss(database: Database, lost_at: datetime) -> None:
    """Record the operator's statement that the former database has served no node since `lost_at`."""
    async with database.write() as connection:
        if await connection.fetchval("SELECT $1 > now()", lost_at):
            raise BackupError(f"{lost_at:%Y-%m-%d %H:%M %z} is in the future")
        await connection.execute(
            "UPDATE installation SET airtime_lost_at = $1 WHERE airtime_lost_at IS NOT NULL", lost_at
        )
