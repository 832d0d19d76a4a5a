"""Reads the state of collars. The view `collar_states` defines status, reachability and flags."""

from collections.abc import Sequence
from typing import Literal

from msgspec import Struct

from cuesta.protocol.fence import Point
from cuesta.protocol.tags import derive_collar_key
from cuesta.storage.connection.batches import BATCH_SIZE
from cuesta.storage.connection.database import Database
from cuesta.storage.errors import NotFoundError
from cuesta.storage.ranches.ranch_records import fetch_ranch

CollarStatus = Literal["unassigned", "pending", "stored", "unreachable", "synced"]
CollarFlag = Literal[
    "never_heard",
    "silent",
    "unknown_version",
    "not_receiving",
    "key_mismatch",
    "malformed_report",
    "storage_lost",
]


class Collar(Struct, frozen=True, gc=False):
    dev_eui: str
    herd_id: str
    animal_id: str | None
    retired_at: float | None
    status: CollarStatus
    desired_version: int
    stored_version: int
    confirmed_version: int
    confirmed_at: float | None
    is_unreachable: bool  # Independent of `status`: a synced collar can be unreachable.
    flags: list[CollarFlag]  # The most probable cause of a delay comes first.
    last_seen_at: float | None
    longitude: int | None
    latitude: int | None
    battery_percent: int | None
    containment: int | None  # A `Containment` value, for the fence of `reported_version`.
    reported_version: int | None
    gateway_id: str | None
    rssi_dbm: float | None
    received_fragment_count: int
    fragment_count: int

    @property
    def position(self) -> Point | None:
        return None if self.longitude is None or self.latitude is None else (self.longitude, self.latitude)


COLLAR_COLUMNS = ", ".join(Collar.__struct_fields__)
_SELECT_COLLAR = f"SELECT {COLLAR_COLUMNS} FROM collar_states WHERE ranch_id = $1 AND dev_eui = $2"


class CollarNotFoundError(NotFoundError):
    def __init__(self, ranch_id: str, dev_eui: str) -> None:
        super().__init__(f"ranch {ranch_id!r} has no collar {dev_eui}")


async def get_collar(database: Database, ranch_id: str, dev_eui: str) -> Collar:
    """Return a collar, even a retired one."""
    rows = await database.fetch(_SELECT_COLLAR, ranch_id, dev_eui)
    if not rows:
        raise CollarNotFoundError(ranch_id, dev_eui)
    return Collar(*rows[0])


def resolve_key(stored_key: bytes | None, fleet_key: bytes, dev_eui: str) -> bytes:
    return stored_key or derive_collar_key(fleet_key, dev_eui)


async def list_collars(
    database: Database,
    ranch_id: str,
    *,
    herd_id: str | None = None,
    statuses: Sequence[CollarStatus] | None = None,
    is_unreachable: bool | None = None,
    search: str | None = None,
    include_retired: bool = False,
    after: str | None = None,
    limit: int,
) -> list[Collar]:
    """Return collars in DevEUI order. `search` is a part of an ear tag or a DevEUI, in any case."""
    async with database.read() as connection:
        await fetch_ranch(connection, ranch_id)
        rows = connection.cursor(
            f"""
            SELECT {COLLAR_COLUMNS} FROM collar_states
            WHERE ranch_id = $1 AND dev_eui > $2 AND (retired_at IS NULL OR $8)
                AND (herd_id = $3 OR $3 IS NULL)
                AND (status = ANY ($4) OR $4 IS NULL)
                AND (is_unreachable = $5 OR $5 IS NULL)
                AND (strpos(lower(animal_id), lower($6)) > 0 OR strpos(dev_eui, upper($6)) > 0 OR $6 IS NULL)
            ORDER BY dev_eui LIMIT $7
            """,
            *(ranch_id, after or "", herd_id, statuses, is_unreachable, search, limit, include_retired),
            prefetch=BATCH_SIZE,
        )
        return [Collar(*row) async for row in rows]


async def list_positions(
    database: Database, ranch_id: str, *, herd_id: str | None = None, dev_euis: Sequence[str] | None = None
) -> dict[str, Point]:
    """Return the last known positions of the active collars in `herd_id` or in `dev_euis`, by DevEUI."""
    rows = await database.fetch(
        """
        SELECT dev_eui, longitude, latitude FROM collars JOIN contacts USING (dev_eui)
        WHERE ranch_id = $1 AND (herd_id = $2 OR dev_eui = ANY ($3))
            AND retired_at IS NULL AND longitude IS NOT NULL
        ORDER BY dev_eui
        """,
        *(ranch_id, herd_id, dev_euis),
    )
    return {dev_eui: (longitude, latitude) for dev_eui, longitude, latitude in rows}


async def find_ranch_ids(database: Database, dev_euis: Sequence[str]) -> dict[str, str]:
    """Return the ranch of each active collar among `dev_euis`."""
    query = "SELECT dev_eui, ranch_id FROM collars WHERE dev_eui = ANY ($1) AND retired_at IS NULL"
    return {row["dev_eui"]: row["ranch_id"] for row in await database.fetch(query, dev_euis)}
