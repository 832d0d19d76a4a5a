"""What a restore keeps of the database that it replaces.

That is keys, access, notification destinations, networks, airtime and the order of each collar's uplinks.
"""

from dataclasses import dataclass
from typing import Self

from cuesta.storage.connection.database import Connection
from cuesta.storage.maintenance.keys import FleetKeyError, verify_fleet_key
from cuesta.storage.restore.replaced_rows import ReplacedRows
from cuesta.storage.restore.restored_airtime import keep_replaced_airtime
from cuesta.storage.restore.restored_destinations import (
    compare_access_logs,
    suspend_unknown_destinations,
)
from cuesta.storage.restore.restored_keys import copy_changed_keys, keep_changed_keys
from cuesta.storage.restore.restored_networks import keep_replaced_networks
from cuesta.storage.restore.restored_tokens import suspend_unknown_tokens


@dataclass(frozen=True)
class ReplacedState:
    """The rows of these tables as JSON, which is independent of the schema version."""

    installation: str
    signing_keys: str
    tokens: str
    access_log: str
    destinations: str
    airtime_charges: str
    airtime_reserves: str
    networks: str
    ranches: str

    @classmethod
    async def fetch(cls, connection: Connection) -> Self:
        await _copy_uplink_orders(connection)
        await copy_changed_keys(connection)
        return cls(*[await _dump_table(connection, table) for table in cls.__dataclass_fields__])

    async def apply_to_restored_data(self, connection: Connection, fleet_key: bytes | None) -> None:
        if fleet_key is not None:
            await verify_fleet_key(connection, fleet_key)
        elif await connection.fetchval(
            """SELECT restored.fleet_key_fingerprint <> replaced.fleet_key_fingerprint
            FROM installation restored,
                json_populate_recordset(NULL::installation, $1::text::json) replaced""",
            self.installation,
        ):
            raise FleetKeyError
        await _insert_missing_rows(connection, "signing_keys", self.signing_keys)
        await connection.execute(
            """UPDATE installation i
            SET signing_generation = greatest(i.signing_generation, replaced.signing_generation)
            FROM json_populate_recordset(NULL::installation, $1::text::json) replaced""",
            self.installation,
        )
        await keep_changed_keys(connection, self.access_log)
        is_replaced_later = await compare_access_logs(connection, self.access_log)
        await _insert_missing_rows(connection, "access_log", self.access_log)
        await connection.execute(
            """UPDATE contacts c SET uplink_order = r.uplink_order FROM replaced_uplink_orders r
            WHERE r.dev_eui = c.dev_eui AND r.uplink_order <> ''
            """
        )
        await connection.execute(
            """UPDATE installation SET has_uplink_orders = EXISTS (
                SELECT FROM replaced_uplink_orders,
                    json_populate_recordset(NULL::installation, $1::text::json) replaced
                WHERE replaced.has_uplink_orders IS NOT FALSE
            )""",
            self.installation,
        )
        # Another installation's tokens get no access. Before release 0.3.0, no token had a person.
        adds_rows = await connection.fetchval(
            """SELECT EXISTS (
                SELECT FROM json_populate_recordset(NULL::installation, $1::text::json) replaced
                JOIN installation USING (created_at) WHERE replaced.has_uplink_orders IS NOT NULL
            )""",
            self.installation,
        )
        if adds_rows:
            await keep_replaced_networks(connection, self.networks, self.ranches)
        await suspend_unknown_tokens(connection, ReplacedRows(self.tokens, adds_rows))
        await suspend_unknown_destinations(
            connection, ReplacedRows(self.destinations, adds_rows), is_replaced_later
        )
        await keep_replaced_airtime(
            connection, self.installation, self.airtime_charges, self.airtime_reserves
        )


async def _insert_missing_rows(connection: Connection, table: str, rows: str) -> None:
    await connection.execute(
        f"""INSERT INTO {table} SELECT * FROM json_populate_recordset(NULL::{table}, $1::text::json)
        ON CONFLICT DO NOTHING""",
        rows,
    )


async def _copy_uplink_orders(connection: Connection) -> None:
    """With these, a duplicate of an uplink from the lost period is recognised whatever its timestamp."""
    await connection.execute(
        "CREATE TEMPORARY TABLE replaced_uplink_orders (dev_eui text, uplink_order bytea) ON COMMIT DROP"
    )
    if await connection.fetchval("SELECT to_regclass('contacts') IS NOT NULL"):
        await connection.execute(
            """INSERT INTO replaced_uplink_orders
            SELECT dev_eui, (to_jsonb(contacts) ->> 'uplink_order')::bytea FROM contacts"""
        )


async def _dump_table(connection: Connection, table: str) -> str:
    if await connection.fetchval("SELECT to_regclass($1) IS NULL", table):
        return "[]"
    rows: str = await connection.fetchval(f"SELECT coalesce(json_agg({table}), '[]')::text FROM {table}")
    return rows
