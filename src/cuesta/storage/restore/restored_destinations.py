"""A restore must not send events to a destination that was removed after the backup.

A destination keeps the settings that it had in the replaced database, unless the backup has a later change.
Any other is suspended: its cursor retains the later events until the operator reinstates or removes it.
"""

import json
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.errors import NotFoundError
from cuesta.storage.notifications.recipients import add_placeholders, delete_unused_recipients
from cuesta.storage.people.access_log import NewEntry, append_entries
from cuesta.storage.people.entitlement import HAS_ACCESS, IS_WITHHELD
from cuesta.storage.people.tokens import ADMINISTRATOR_NAME
from cuesta.storage.restore.replaced_rows import IS_UNSUSPENDED, NO_ROWS, ReplacedRows

_KEY_COLUMNS = ["ranch_id", "destination_id"]
_QUALIFIED_ID = "ranch_id || '/' || destination_id"


class SuspendedDestination(NamedTuple):
    qualified_id: str  # The format is RANCH/NAME.
    service: str


class StoppedDestination(NamedTuple):
    qualified_id: str
    service: str
    has_access: bool  # If this is true, its events are withheld. Otherwise they are discarded.


async def compare_access_logs(connection: Connection, replaced_log: str) -> dict[str, bool]:
    """Return whether `replaced_log` has a later change than the restored log, by qualified id.

    A destination whose latest entry is the same in both logs is omitted.
    """
    rows = await connection.fetch(
        """
        SELECT ranch_id || '/' || subject, (array_agg(is_replaced ORDER BY entry_id DESC))[1] FROM (
            SELECT *, false AS is_replaced FROM access_log
            UNION ALL SELECT *, true FROM json_populate_recordset(NULL::access_log, $1::text::json)
        ) AS entries WHERE starts_with(action, 'destination_') GROUP BY 1
        HAVING max(entry_id) FILTER (WHERE is_replaced)
            IS DISTINCT FROM max(entry_id) FILTER (WHERE NOT is_replaced)
        """,
        replaced_log,
    )
    return {row[0]: row[1] for row in rows}


async def suspend_unknown_destinations(
    connection: Connection, replaced: ReplacedRows = NO_ROWS, is_replaced_later: Mapping[str, bool] = {}
) -> None:
    """`is_replaced_later` is the result of `compare_access_logs`."""
    # The rows of release 0.2.0, which have no person, lack the event types that later migrations add.
    rows = json.loads(replaced.content)
    for row in rows:
        if "person_id" in row:  # The column's name up to release 0.4.2.
            row["membership_id"] = row.pop("person_id")
        if "membership_id" not in row:
            del row["event_types"]

    async def merge_rows(condition: str, *, is_later: bool | None) -> list[str]:
        selected_rows = [
            row
            for row in rows
            if is_replaced_later.get(f"{row['ranch_id']}/{row['destination_id']}") is is_later
        ]
        selected = replaced._replace(content=json.dumps(selected_rows))
        return await selected.merge_into_table(connection, "destinations", _KEY_COLUMNS, condition)

    known_ids = await merge_rows("true", is_later=True) + await merge_rows(IS_UNSUSPENDED, is_later=None)
    # The operator has reinstated these, possibly without knowing of the backup's removal.
    await merge_rows(f"{IS_UNSUSPENDED} AND restored.url IS NULL", is_later=False)
    await connection.execute(
        f"UPDATE destinations SET is_suspended = true WHERE url IS NOT NULL AND {_QUALIFIED_ID} <> ALL ($1)",
        known_ids,
    )
    await delete_unused_recipients(connection)
    await add_placeholders(connection)


async def list_suspended_destinations(database: Database) -> list[SuspendedDestination]:
    query = f"SELECT {_QUALIFIED_ID}, service FROM destinations WHERE is_suspended ORDER BY 1"
    return [SuspendedDestination(*row) for row in await database.fetch(query)]


async def list_stopped_destinations(database: Database) -> list[StoppedDestination]:
    """Return the destinations that get no alerts, although they are not suspended."""
    query = f"""SELECT {_QUALIFIED_ID}, service, {HAS_ACCESS} FROM destinations d
        WHERE url IS NOT NULL AND NOT is_suspended AND (NOT {HAS_ACCESS} OR {IS_WITHHELD}) ORDER BY 1"""
    return [StoppedDestination(*row) for row in await database.fetch(query)]


async def reinstate_destinations(database: Database, qualified_ids: Sequence[str]) -> None:
    """Reinstate all of `qualified_ids`, or none."""
    async with database.write() as connection:
        rows = await connection.fetch(
            f"""UPDATE destinations SET is_suspended = false
            WHERE is_suspended AND {_QUALIFIED_ID} = ANY ($1) RETURNING {_QUALIFIED_ID}""",
            qualified_ids,
        )
        if unknown_ids := set(qualified_ids) - {row[0] for row in rows}:
            raise NotFoundError(f"no suspended destination is named {', '.join(sorted(unknown_ids))}")


async def remove_suspended_destinations(database: Database) -> None:
    async with database.write() as connection:
        rows = await connection.fetch(
            """UPDATE destinations SET url = NULL, webhook_secret = NULL, is_suspended = false
            WHERE is_suspended RETURNING ranch_id, destination_id"""
        )
        entries = [NewEntry(row[0], ADMINISTRATOR_NAME, "destination_removed", row[1], {}) for row in rows]
        await append_entries(connection, entries)
        await delete_unused_recipients(connection)
