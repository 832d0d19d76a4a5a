"""A restore must not send events to a destination that was removed after the backup.

A destination keeps the settings that it had in the replaced database. Any other is suspended: its cursor
stays where it is, and retains the later events, until the operator reinstates or removes it.
"""

import json
from collections.abc import Collection, Sequence
from typing import NamedTuple

from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.errors import NotFoundError
from cuesta.storage.maintenance.replaced_rows import IS_UNSUSPENDED, NO_ROWS, ReplacedRows
from cuesta.storage.notifications.entitlement import HAS_ACCESS, IS_WITHHELD
from cuesta.storage.notifications.recipients import add_placeholders, delete_unused_recipients

_KEY_COLUMNS = ["ranch_id", "destination_id"]
_QUALIFIED_ID = "ranch_id || '/' || destination_id"


class SuspendedDestination(NamedTuple):
    qualified_id: str  # The format is RANCH/NAME.
    service: str


class StoppedDestination(NamedTuple):
    qualified_id: str
    service: str
    has_access: bool  # If this is true, its events are withheld. Otherwise they are discarded.


async def fetch_latest_change_ids(connection: Connection) -> set[tuple[str, str]]:
    """Return each destination's qualified id, with the id of its latest entry in the access log."""
    rows = await connection.fetch(
        """SELECT ranch_id || '/' || subject, max(entry_id) FROM access_log
        WHERE starts_with(action, 'destination_') GROUP BY 1"""
    )
    return {(row[0], row[1]) for row in rows}


async def suspend_unknown_destinations(
    connection: Connection, replaced: ReplacedRows = NO_ROWS, changed_ids: Collection[str] = ()
) -> None:
    """`changed_ids` names those whose `replaced` row is the later one, even if it is suspended."""
    # The rows of release 0.2.0, which have no person, lack the event types that later migrations add.
    rows = json.loads(replaced.content)
    for row in rows:
        if "person_id" not in row:
            del row["event_types"]
    later_rows = [row for row in rows if f"{row['ranch_id']}/{row['destination_id']}" in changed_ids]
    await ReplacedRows(json.dumps(later_rows)).merge_into_table(connection, "destinations", _KEY_COLUMNS)
    replaced = replaced._replace(content=json.dumps(rows))
    await connection.execute(
        f"UPDATE destinations SET is_suspended = true WHERE url IS NOT NULL AND {_QUALIFIED_ID} <> ALL ($1)",
        await replaced.merge_into_table(connection, "destinations", _KEY_COLUMNS, IS_UNSUSPENDED),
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
        await connection.execute(
            """UPDATE destinations SET url = NULL, webhook_secret = NULL, is_suspended = false
            WHERE is_suspended"""
        )
        await delete_unused_recipients(connection)
