"""The values of a ranch's row by which a view detects that more than a collar's status has changed."""

from collections.abc import Collection
from typing import NamedTuple

from cuesta.storage.connection.database import Connection
from cuesta.storage.ranches.release_hazards import MAP_REVISION


class RanchMark(NamedTuple):
    revision: int
    next_due_at: float
    map_revision: str
    name: str
    time_zone: str


async def fetch_ranch_marks(connection: Connection, ranch_ids: Collection[str]) -> dict[str, RanchMark]:
    rows = await connection.fetch(
        f"""SELECT ranch_id, revision, coalesce(next_due_at, 'Infinity'), {MAP_REVISION}::text, name,
        time_zone FROM ranches WHERE ranch_id = ANY ($1)""",
        ranch_ids,
    )
    return {row[0]: RanchMark._make(row[1:]) for row in rows}
