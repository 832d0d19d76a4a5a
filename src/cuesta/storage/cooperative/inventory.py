"""The firmware, protocol and battery of the collars in service, in one ranch or in all."""

from typing import Any, NamedTuple

from cuesta.storage.connection.database import BULK_TIMEOUT_S, Database

WEAK_BATTERY_PERCENT = 25  # This precedes the event `battery_low`.
LONG_SILENCE_S = 3 * 86_400

_COLLARS = f"""(
    SELECT c.*, seen_at AS last_contact_at, battery_percent, firmware_version,
        CASE WHEN is_authenticated THEN 3 WHEN capabilities NOTNULL THEN 2 WHEN seen_at NOTNULL THEN 1 END
            AS protocol,
        CASE
            WHEN battery_percent <= {WEAK_BATTERY_PERCENT} THEN 'low_battery'
            WHEN seen_at < $2::float8 - {LONG_SILENCE_S} THEN 'silent'
            WHEN condition IN ('not_receiving', 'implausible_position') THEN condition
        END AS replacement_reason
    FROM collars c LEFT JOIN contacts USING (dev_eui)
    WHERE retired_at IS NULL AND (ranch_id = $1 OR $1 IS NULL)
) AS inventory"""
_SELECT_COLLARS = f"""
    SELECT dev_eui, animal_id, herd_id, ranch_id,
        (SELECT name FROM ranches WHERE ranch_id = inventory.ranch_id) AS ranch_name, protocol,
        firmware_version, battery_percent, last_contact_at, replacement_reason
    FROM {_COLLARS}
    WHERE (firmware_version = $3 OR $3 IS NULL) AND (battery_percent <= $4 OR $4 IS NULL)
        AND (protocol = $5 OR $5 IS NULL) AND ((replacement_reason NOTNULL) = $6 OR $6 IS NULL)
        AND dev_eui > $7
    ORDER BY dev_eui LIMIT $8
"""
_COUNT_COLLARS = f"""
    SELECT protocol, firmware_version, count(*), count(replacement_reason) FROM {_COLLARS}
    GROUP BY protocol, firmware_version ORDER BY protocol DESC NULLS LAST, firmware_version DESC NULLS LAST
"""


class InventoryFilter(NamedTuple):
    """None selects any value. Any other value selects no collar that has not reported one."""

    firmware_version: int | None = None
    max_battery_percent: int | None = None
    protocol: int | None = None
    needs_replacement: bool | None = None


class FirmwareCount(NamedTuple):
    protocol: int | None
    firmware_version: int | None
    collar_count: int
    replacement_count: int


async def list_inventory(
    database: Database, ranch_id: str | None, now: float, selection: InventoryFilter, after: str, limit: int
) -> list[dict[str, Any]]:
    """Return collars in DevEUI order. A `ranch_id` of None selects all ranches."""
    async with database.read(BULK_TIMEOUT_S) as connection:
        rows = await connection.fetch(_SELECT_COLLARS, ranch_id, now, *selection, after, limit)
    return list(map(dict, rows))


async def count_inventory(database: Database, ranch_id: str | None, now: float) -> list[FirmwareCount]:
    async with database.read(BULK_TIMEOUT_S) as connection:
        return list(map(FirmwareCount._make, await connection.fetch(_COUNT_COLLARS, ranch_id, now)))
