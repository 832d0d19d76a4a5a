"""A restore must not send events to a destination that was removed after the backup.

A destination keeps the URL and state that it had in the replaced database. Any other is suspended: its cursor
stays where it is, and retains the later events, until the operator reinstates or removes it.
"""

from collections.abc import Sequence
from typing import NamedTuple

from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.errors import NotFoundError
from cuesta.storage.notifications.recipients import add_placeholders, delete_unused_recipients

_QUALIFIED_ID = "ranch_id || '/' || destination_id"


class SuspendedDestination(NamedTuple):
    qualified_id: str  # The format is RANCH/NAME.
    service: str


async def suspend_unknown_destinations(connection: Connection, known_states: str = "[]") -> None:
    """`known_states` is a JSON array of the rows that the restore has replaced."""
    await connection.execute("UPDATE destinations SET is_suspended = true WHERE url IS NOT NULL")
    await connection.execute(
        """
        UPDATE destinations d SET url = known.url, service = known.service,
            webhook_secret = known.webhook_secret, is_suspended = known.is_suspended,
            person_id = coalesce(known.person_id, d.person_id),
            unassigned_since = coalesce(known.unassigned_since, d.unassigned_since)
        FROM json_populate_recordset(NULL::destinations, $1::text::json) known
        WHERE (d.ranch_id, d.destination_id) = (known.ranch_id, known.destination_id)
        """,
        known_states,
    )
    await delete_unused_recipients(connection)
    await add_placeholders(connection)


async def list_suspended_destinations(database: Database) -> list[SuspendedDestination]:
    query = f"SELECT {_QUALIFIED_ID}, service FROM destinations WHERE is_suspended ORDER BY 1"
    return [SuspendedDestination(*row) for row in await database.fetch(query)]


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
