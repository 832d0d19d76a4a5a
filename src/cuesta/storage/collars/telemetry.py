"""Reads the part of a collar's state that a routine contact changes."""

from collections.abc import Collection
from itertools import starmap

from msgspec import Struct

from cuesta.protocol.fence import Point
from cuesta.storage.connection.database import Connection


class Telemetry(Struct, frozen=True, gc=False):
    dev_eui: str
    seen_at: float
    longitude: int | None
    latitude: int | None
    position_at: float | None
    battery_percent: int | None
    gateway_id: str | None

    @property
    def position(self) -> Point | None:
        return None if self.longitude is None or self.latitude is None else (self.longitude, self.latitude)


# OFFSET 0 keeps each lookup an index scan, whatever the statistics say.
_SELECT_TELEMETRY = f"""
    SELECT c.* FROM string_to_table($1, ',') AS listed (id), LATERAL (
        SELECT {", ".join(Telemetry.__struct_fields__)} FROM contacts WHERE dev_eui = listed.id OFFSET 0
    ) c
"""


async def fetch_telemetry(connection: Connection, dev_euis: Collection[str]) -> list[Telemetry]:
    rows = await connection.fetch(_SELECT_TELEMETRY, ",".join(dev_euis)) if dev_euis else []
    return list(starmap(Telemetry, rows))
