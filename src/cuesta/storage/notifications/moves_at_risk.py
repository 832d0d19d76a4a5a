"""The event for a scheduled move that will probably not be stored in time. An edit gets at most one."""

from collections.abc import Sequence

from cuesta.storage.connection.database import Database
from cuesta.storage.ranches.event_log import NewEvent, append_events

_SELECT_UNANNOUNCED = """
    SELECT DISTINCT edit_id,
        jsonb_build_object('herd_id', h.herd_id, 'paddock_name', paddock_name, 'activate_at', v.activate_at)
    FROM versions v JOIN edits USING (ranch_id, edit_id) LEFT JOIN herds h USING (ranch_id, herd_key)
    WHERE ranch_id = $1 AND v.version = ANY ($2)
        AND edit_id NOT IN (SELECT edit_id FROM events WHERE ranch_id = $1 AND type = 'move_at_risk')
"""


async def announce_moves_at_risk(
    database: Database, ranch_id: str, versions: Sequence[int], now: float
) -> None:
    async with database.write() as connection:
        rows = await connection.fetch(_SELECT_UNANNOUNCED, ranch_id, versions)
        await append_events(connection, [NewEvent(ranch_id, "move_at_risk", now, None, *row) for row in rows])
