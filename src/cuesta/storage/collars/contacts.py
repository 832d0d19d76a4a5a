"""Writes the latest uplink of each collar, in batches. An older uplink never replaces a newer one."""

from collections.abc import Iterable
from operator import attrgetter

from cuesta.event_types import EventType
from cuesta.protocol.fence import convert_to_degrees
from cuesta.protocol.records import Contact
from cuesta.protocol.report import Containment, HandoverState
from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.ranches.event_log import NewEvent, append_events

_COLUMNS = """
    dev_eui, seen_at, containment, longitude, latitude, battery_percent, reported_version, gateway_id,
    rssi_dbm, received_fragment_count, fragment_count, condition, reported_stored_version, position_at,
    uplink_order, capabilities, has_valid_time, handover
"""
_UPSERT_CONTACTS = f"""
    WITH written AS (
        INSERT INTO contacts AS stored ({_COLUMNS}, escaped_at, straggling_at)
        SELECT *, CASE WHEN containment = {Containment.ESCAPED} THEN seen_at END,
            CASE WHEN handover = {HandoverState.STRAGGLING} THEN seen_at END
        FROM unnest(
            $1::text[], $2::float8[], $3::int2[], $4::int4[], $5::int4[], $6::int2[], $7::int4[], $8::text[],
            $9::float8[], $10::int2[], $11::int2[], $12::text[], $13::int4[], $14::float8[], $15::bytea[],
            $16::int4[], $17::bool[], $18::int2[]
        ) AS batch ({_COLUMNS})
        WHERE dev_eui NOT IN (
            SELECT dev_eui FROM unnest($1::text[], $19::text[]) AS source (dev_eui, ranch_id)
            JOIN departures d USING (dev_eui, ranch_id)
            WHERE d.ranch_id <> (SELECT ranch_id FROM collars WHERE dev_eui = source.dev_eui)
        )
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
            capabilities = excluded.capabilities,
            has_valid_time = coalesce(
                excluded.has_valid_time, stored.has_valid_time OR excluded.capabilities IS NULL
            ),
            handover = coalesce(
                excluded.handover, CASE WHEN excluded.capabilities IS NOT NULL THEN stored.handover END
            ),
            straggling_at = CASE
                WHEN stored.handover = {HandoverState.STRAGGLING} THEN stored.straggling_at
                ELSE excluded.straggling_at
            END,
            escaped_at = CASE
                WHEN stored.containment = {Containment.ESCAPED} THEN stored.escaped_at
                ELSE excluded.escaped_at
            END
        WHERE excluded.seen_at > stored.seen_at
        RETURNING dev_eui, seen_at, escaped_at, straggling_at, longitude, latitude
    )
    SELECT ranch_id, event_type, seen_at, dev_eui, longitude, latitude
    FROM written JOIN collars USING (dev_eui), LATERAL (
        VALUES ('animal_outside', escaped_at), ('animal_straggling', straggling_at)
    ) AS event (event_type, started_at)
    WHERE seen_at IN (escaped_at, straggling_at) AND started_at = seen_at
"""


async def write_contacts(
    database: Database, contacts: Iterable[Contact], lock_timeout_s: float | None = None
) -> None:
    """Store the contacts of any number of ranches, with an event for each new escape or straggler.

    A contact is discarded if its collar has been transferred out of `contact.ranch_id`.
    """
    latest = {each.dev_eui: each for each in sorted(contacts, key=attrgetter("dev_eui", "seen_at"))}
    if not latest:
        return
    columns = list(zip(*map(_build_row, latest.values()), strict=True))
    ranch_ids = [contact.ranch_id for contact in latest.values()]
    async with database.write(lock_timeout_s=lock_timeout_s) as connection:
        # A separate statement, so that the snapshot of the upsert includes a transfer that held the lock.
        await connection.execute(
            """SELECT pg_advisory_xact_lock_shared(hashtext('contacts'), hashtext(ranch_id))
            FROM unnest($1::text[]) AS ranch_id""",
            sorted(set(ranch_ids)),
        )
        rows = await connection.fetch(_UPSERT_CONTACTS, *columns, ranch_ids)
        await append_events(connection, [_build_event(*row) for row in rows])


async def erase_position(connection: Connection, ranch_id: str, dev_eui: str) -> None:
    """Wait for the contact writes of `ranch_id` in progress, and block later ones until the commit."""
    await connection.execute("SELECT pg_advisory_xact_lock(hashtext('contacts'), hashtext($1))", ranch_id)
    await connection.execute(
        """UPDATE contacts SET (longitude, latitude, position_at, gateway_id) = (NULL, NULL, NULL, NULL)
        WHERE dev_eui = $1""",
        dev_eui,
    )


def _build_event(
    ranch_id: str, event_type: EventType, time: float, dev_eui: str, longitude: int | None, latitude: int
) -> NewEvent:
    details = {} if longitude is None else {"position": convert_to_degrees((longitude, latitude))}
    return NewEvent(ranch_id, event_type, time, dev_eui, details=details)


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
        contact.capabilities,
        contact.has_valid_time,
        contact.handover,
    )
