"""The collars that were in service in the database that a restore replaced, but are not in the backup.

Their reports are discarded until they are registered again, so nothing else shows that they have a fence.
"""

from typing import NamedTuple

from cuesta.storage.collars.collar_states import RESTORED_AT
from cuesta.storage.connection.database import Connection, Database

_COLUMNS = "ranch_id, herd_id, dev_eui, animal_id"
_IS_REGISTERED = f"""EXISTS (
    SELECT FROM collars c WHERE (c.ranch_id, c.dev_eui) = (lost.ranch_id, lost.dev_eui)
        AND coalesce(retired_at, 'Infinity') > {RESTORED_AT}
)"""
_SELECT_LOST_COLLARS = f"SELECT {_COLUMNS} FROM lost_collars lost WHERE NOT {_IS_REGISTERED} ORDER BY 1, 2, 3"


class LostCollar(NamedTuple):
    ranch_id: str
    herd_id: str
    dev_eui: str
    animal_id: str | None


async def fetch_replaced_collars(connection: Connection) -> list[LostCollar]:
    """Return the collars in service, including those that an earlier restore has lost."""
    rows = []
    for table, query in [
        ("lost_collars", _SELECT_LOST_COLLARS),
        ("collars", f"SELECT {_COLUMNS} FROM collars WHERE retired_at IS NULL"),
    ]:
        if await connection.fetchval("SELECT to_regclass($1) IS NOT NULL", table):
            rows += await connection.fetch(query)
    return list({row["dev_eui"]: LostCollar(*row) for row in rows}.values())


async def record_lost_collars(connection: Connection, replaced_collars: list[LostCollar]) -> None:
    rows = await connection.fetch("SELECT ranch_id, dev_eui FROM collars WHERE retired_at IS NULL")
    restored_keys = set(map(tuple, rows))
    await connection.execute("DELETE FROM lost_collars")
    await connection.executemany(
        f"INSERT INTO lost_collars ({_COLUMNS}) VALUES ($1, $2, $3, $4)",
        [collar for collar in replaced_collars if (collar.ranch_id, collar.dev_eui) not in restored_keys],
    )


async def list_lost_collars(database: Database) -> list[LostCollar]:
    return [LostCollar(*row) for row in await database.fetch(_SELECT_LOST_COLLARS)]
