"""Writes the latest uplink of each collar, in batches. An older uplink never replaces a newer one."""

from collections.abc import Iterable
from operator import attrgetter

from cuesta.protocol.fence import convert_to_degrees
from cuesta.protocol.records import Contact
from cuesta.protocol.report import Containment
from cuesta.storage.connection.database import Database
from cuesta.storage.ranches.event_log import NewEvent, append_events

_UPSERT_CONTACTS = f"""
    WITH written AS (
        INSERT INTO contacts AS stored (
            dev_eui, seen_at, containment, longitude, latitude, battery_percent, reported_version, gateway_id,
            rssi_dbm, received_fragment_count, fragment_count, condition, reported_stored_version,
            position_at, uplink_order, escaped_at
        )
        SELECT *, CASE WHEN containment = {Containment.ESCAPED} THEN seen_at END FROM unnest(
            $1::text[], $2::float8[], $3::int2[], $4::int4[], $5::int4[], $6::int2[], $7::int4[], $8::text[],
            $9::float8[], $10::int2[], $11::int2[], $12::text[], $13::int4[], $14::float8[], $15::bytea[]
        ) AS batch (dev_eui, seen_at, containment)
        ON CONFLICT (dev_eui) DO UPDATE SET
            seen_at = excluded.seen_at,
            containment = coalesce(excluded.containment, stored.containment),
            longitude = coalesce(excluded.longitude, stored.longitude),
            latitude = coalesce(excluded.latitude, stored.latitude),
            position_at = coalesce(excluded.position_at, stored.position_at),
            uplink_order = excluded.uplink_order,
            battery_percent = coalesce(excluded.battery_percent, stored.battery_percent),
            reported_version = coalesce(excluded.reported_version, stored.reported_version),
            reported_stored_version = coalesce(
                excluded.reported_stored_version, stored.reported_stored_version
            ),
            gateway_id = excluded.gateway_id,
            rssi_dbm = excluded.rssi_dbm,
            received_fragment_count = excluded.received_fragment_count,
            fragment_count = excluded.fragment_count,
            condition = excluded.condition,
            escaped_at = CASE
                WHEN stored.containment = {Containment.ESCAPED} THEN stored.escaped_at
                ELSE excluded.escaped_at
            END
        WHERE excluded.seen_at > stored.seen_at
        RETURNING dev_eui, seen_at, escaped_at, longitude, latitude
    )
    SELECT ranch_id, seen_at, dev_eui, longitude, latitude
    FROM written JOIN collars USING (dev_eui) WHERE escaped_at = seen_at
"""


async def write_contacts(database: Database, contacts: Iterable[Contact]) -> None:
    """Store the contacts of any number of ranches, with an event for each animal that has just escaped."""
    latest = {each.dev_eui: each for each in sorted(contacts, key=attrgetter("dev_eui", "seen_at"))}
    if not latest:
        return
    columns = list(zip(*map(_build_row, latest.values()), strict=True))
    async with database.write() as connection:
        escapes = await connection.fetch(_UPSERT_CONTACTS, *columns)
        await append_events(connection, [_build_escape_event(*row) for row in escapes])


def _build_escape_event(
    ranch_id: str, time: float, dev_eui: str, longitude: int | None, latitude: int
) -> NewEvent:
    details = {} if longitude is None else {"position": convert_to_degrees((longitude, latitude))}
    return NewEvent(ranch_id, "animal_outside", time, dev_eui, details=details)


def _build_row(contact: Contact) -> tuple[object, ...]:
    return (
        contact.dev_eui,
        contact.seen_at,
        contact.containment,
        *(contact.position or (None, None)),
        contact.battery_percent,
        contact.reported_version,
        contact.gateway_id,
        contact.rssi_dbm,
        contact.received_fragment_count,
        contact.fragment_count,
        contact.condition and contact.condition.value,
        contact.reported_stored_version,
        contact.position_at,
        contact.uplink_order,
    )
