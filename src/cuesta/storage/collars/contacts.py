"""Writes the latest uplink of each collar, in batches. An older uplink never replaces a newer one."""

from collections.abc import Iterable
from operator import attrgetter

from cuesta.event_types import EventType
from cuesta.protocol.fence import convert_to_degrees
from cuesta.protocol.records import Contact
from cuesta.protocol.report import Containment, HandoverState
from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.ranches.event_log import NewEvent, append_events

_COPIED_COLUMNS = """
    dev_eui, seen_at, containment, position_at, battery_percent, reported_version, reported_stored_version,
    gateway_id, rssi_dbm, received_fragment_count, fragment_count, condition, capabilities, has_valid_time,
    handover, late_activation_s
"""
# The parameter is a list of `Contact`s. As JSON, it costs a node a third as much as an array per column.
_UPSERT_CONTACTS = f"""
    WITH batch AS (
        SELECT * FROM json_to_recordset($1) AS batch (
            dev_eui text, ranch_id text, seen_at float8, containment int2, position int4[],
            battery_percent int2, reported_version int4, reported_stored_version int4, gateway_id text,
            rssi_dbm float8, received_fragment_count int2, fragment_count int2, condition text,
            uplink_order text, capabilities int4, has_valid_time bool, handover int2, position_at float8,
            late_activation_s int4
        )
    ), written AS (
        INSERT INTO contacts AS stored (
            {_COPIED_COLUMNS}, longitude, latitude, uplink_order, escaped_at, straggling_at
        )
        SELECT {_COPIED_COLUMNS}, position[1], position[2], decode(uplink_order, 'base64'),
            CASE WHEN containment = {Containment.ESCAPED} THEN seen_at END,
            CASE WHEN handover = {HandoverState.STRAGGLING} THEN seen_at END
        FROM batch
        WHERE dev_eui NOT IN (
            SELECT dev_eui FROM batch AS source JOIN departures d USING (dev_eui, ranch_id)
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
            late_activation_s = excluded.late_activation_s,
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
    async with database.write(lock_timeout_s=lock_timeout_s) as connection:
        # A separate statement, so that the snapshot of the upsert includes a transfer that held the lock.
        await connection.execute(
            """SELECT pg_advisory_xact_lock_shared(hashtext('contacts'), hashtext(ranch_id))
            FROM unnest($1::text[]) AS ranch_id""",
            sorted({contact.ranch_id for contact in latest.values()}),
        )
        rows = await connection.fetch(_UPSERT_CONTACTS, list(latest.values()))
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
