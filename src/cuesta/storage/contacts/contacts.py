"""Writes the latest uplink of each collar, in batches. An older uplink never replaces a newer one."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from operator import attrgetter

from asyncpg import Record
from msgspec import structs

from cuesta.domain.status import SILENCE_S
from cuesta.domain.timestamps import MAX_WEBHOOK_LATENCY_S
from cuesta.protocol.fence import convert_to_degrees
from cuesta.protocol.records import CollarDetails, Contact, ContainmentReport, Rejection
from cuesta.protocol.report import Containment, HandoverState
from cuesta.storage.collars.animals import AWAITS_UNFENCED_CHECK, find_unfenced_events
from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.contacts.routine_contacts import (
    IS_DOWNGRADE,
    IS_NEWER,
    encode_status,
    write_routine_contacts,
)
from cuesta.storage.escapes.escapes import record_escapes
from cuesta.storage.escapes.incidents import (
    HAS_UNFENCED_CHANGE,
    record_delayed_unfenced_periods,
    update_unfenced_periods,
)
from cuesta.storage.escapes.wearers import IS_REUSE, select_own_reports
from cuesta.storage.ranches.event_log import NewEvent, append_events
from cuesta.storage.welfare.alerts import HAS_WELFARE_CHANGE, find_welfare_events

_COPIED_COLUMNS = """
    dev_eui, seen_at, reported_at, position_at, battery_percent, reported_version, reported_stored_version,
    gateway_id, fragment_count, condition, has_valid_time, handover, late_activation_s, stored_reported_at,
    report_number
"""
_DETAIL_TYPES = dict(zip(CollarDetails.__struct_fields__, ("int4", "bool", "bool", "int4"), strict=True))
_DETAIL_VALUES = ", ".join(
    f"details[{index}]::{name}" for index, name in enumerate(_DETAIL_TYPES.values(), 1)
)
_DETAIL_UPDATES = ", ".join(
    f"{name} = CASE WHEN excluded.is_authenticated THEN coalesce(excluded.{name}, stored.{name}) END"
    for name in _DETAIL_TYPES
)
# A contact has capabilities of 0 if a report has shown protocol 1, and none if its node does not know them.
_IS_PROTOCOL_1 = "stored.dev_eui IN (SELECT dev_eui FROM batch WHERE capabilities = 0)"
# A delayed webhook has the `position_at` of its arrival, and must not bring back an erased position.
_HAS_NEW_POSITION = f"""excluded.longitude NOTNULL AND (
    excluded.position_at <= stored.position_at OR CASE
        WHEN stored.longitude IS NULL AND stored.position_at NOTNULL THEN stored.position_at
            > {MAX_WEBHOOK_LATENCY_S} + (SELECT position_sent_at FROM batch WHERE dev_eui = stored.dev_eui)
    END
) IS NOT TRUE"""
_HAS_LEFT_RANCH = """EXISTS (
    SELECT FROM departures d WHERE (d.ranch_id, d.dev_eui) = (batch.ranch_id, batch.dev_eui)
        AND d.ranch_id <> (SELECT ranch_id FROM collars WHERE dev_eui = d.dev_eui) OFFSET 0
)"""
# $1 is a list of `Contact`s. As JSON, it costs a node a third as much as an array per column.
# $2 maps the DevEUIs that have containment reports to their ranch ids.
_UPSERT_CONTACTS = f"""
    WITH batch AS (
        SELECT * FROM json_to_recordset($1) AS batch (
            dev_eui text, ranch_id text, seen_at float8, containment int2, position int4[],
            battery_percent int2, reported_version int4, reported_stored_version int4, gateway_id text,
            fragment_count int2, condition text, status text,
            uplink_order text, capabilities int4, has_valid_time bool, handover int2, position_at float8,
            late_activation_s int4, reported_at float8, stored_reported_at float8, uplink_fingerprint text,
            position_sent_at float8, report_number int8, details text[]
        )
    ), written AS (
        INSERT INTO contacts AS stored (
            {_COPIED_COLUMNS}, longitude, latitude, uplink_order, containment, straggling_at, settled_version,
            reported_containment, uplink_fingerprint, capabilities, unknown_until, is_authenticated,
            status, {", ".join(_DETAIL_TYPES)}
        )
        SELECT {_COPIED_COLUMNS}, position[1], position[2], decode(uplink_order, 'base64'),
            nullif(containment, {Containment.ESCAPED}),
            CASE WHEN handover = {HandoverState.STRAGGLING} THEN seen_at END,
            CASE WHEN handover = {HandoverState.NONE} THEN reported_version END,
            containment, decode(uplink_fingerprint, 'base64'), nullif(capabilities, 0),
            CASE WHEN containment IS NULL THEN seen_at END, details NOTNULL, decode(status, 'base64'),
            {_DETAIL_VALUES}
        FROM batch WHERE NOT {_HAS_LEFT_RANCH}
        ON CONFLICT (dev_eui) DO UPDATE SET
            seen_at = greatest(excluded.seen_at, stored.seen_at),
            report_number = coalesce(excluded.report_number, stored.report_number),
            is_authenticated = excluded.is_authenticated,
            {_DETAIL_UPDATES},
            previous_seen_at = stored.seen_at,
            unknown_until = greatest(
                stored.unknown_until,
                CASE WHEN stored.seen_at <= stored.unknown_until THEN excluded.unknown_until END
            ),
            containment = CASE
                WHEN stored.containment = {Containment.ESCAPED} THEN stored.containment
                WHEN excluded.reported_version <> stored.reported_version THEN excluded.containment
                ELSE coalesce(excluded.containment, stored.containment)
            END,
            reported_containment = CASE
                WHEN excluded.reported_version <> stored.reported_version THEN excluded.reported_containment
                ELSE coalesce(excluded.reported_containment, stored.reported_containment)
            END,
            reported_at = CASE
                WHEN excluded.reported_version <> stored.reported_version THEN excluded.reported_at
                ELSE greatest(excluded.reported_at, stored.reported_at)
            END,
            longitude = CASE WHEN {_HAS_NEW_POSITION} THEN excluded.longitude ELSE stored.longitude END,
            latitude = CASE WHEN {_HAS_NEW_POSITION} THEN excluded.latitude ELSE stored.latitude END,
            position_at = CASE
                WHEN {_HAS_NEW_POSITION} THEN excluded.position_at ELSE stored.position_at
            END,
            uplink_order = excluded.uplink_order,
            uplink_fingerprint = excluded.uplink_fingerprint,
            -- Another version starts another walk, even if no saved report has ended the previous one.
            checked_unfenced_since = CASE
                WHEN excluded.reported_version > stored.reported_version THEN NULL
                ELSE stored.checked_unfenced_since
            END,
            battery_percent = coalesce(excluded.battery_percent, stored.battery_percent),
            reported_version = coalesce(excluded.reported_version, stored.reported_version),
            reported_stored_version = coalesce(
                excluded.reported_stored_version, stored.reported_stored_version
            ),
            stored_reported_at = greatest(excluded.stored_reported_at, stored.stored_reported_at),
            gateway_id = excluded.gateway_id,
            status = excluded.status,
            fragment_count = excluded.fragment_count,
            condition = excluded.condition,
            late_activation_s = excluded.late_activation_s,
            capabilities = coalesce(
                excluded.capabilities,
                CASE WHEN stored.capabilities NOTNULL AND NOT {_IS_PROTOCOL_1}
                    AND (excluded.is_authenticated OR NOT stored.is_authenticated) THEN stored.capabilities
                END
            ),
            has_valid_time = coalesce(
                excluded.has_valid_time, stored.has_valid_time IS NOT FALSE OR {_IS_PROTOCOL_1}
            ),
            handover = CASE
                WHEN excluded.capabilities IS NULL OR excluded.reported_version <> stored.reported_version
                    THEN excluded.handover
                ELSE coalesce(excluded.handover, stored.handover)
            END,
            settled_version = coalesce(excluded.settled_version, stored.settled_version),
            previous_settled_version = stored.settled_version,
            straggling_at = CASE
                WHEN stored.handover = {HandoverState.STRAGGLING} THEN stored.straggling_at
                ELSE excluded.straggling_at
            END
        WHERE {IS_NEWER(is_authenticated="excluded.is_authenticated")}
        RETURNING dev_eui, seen_at, previous_seen_at, unknown_until, longitude, latitude,
            nullif(settled_version, previous_settled_version) AS new_settled_version,
            straggling_at = seen_at AS is_new_straggler, containment = {Containment.ESCAPED} AS is_escaped,
            {HAS_UNFENCED_CHANGE} OR {AWAITS_UNFENCED_CHECK} AS has_unfenced_change,
            {HAS_WELFARE_CHANGE} AS has_welfare_change, previous_seen_at IS NULL AS is_first
    ), overtaken AS (  -- A new owner's contact can lack the position that the former one had not written.
        UPDATE contacts stored
        SET (longitude, latitude, position_at) = (position[1], position[2], batch.position_at)
        FROM batch WHERE stored.dev_eui = batch.dev_eui
            AND stored.dev_eui = ANY (ARRAY(SELECT dev_eui FROM batch EXCEPT SELECT dev_eui FROM written))
            AND batch.seen_at < stored.seen_at AND position NOTNULL AND NOT {_HAS_LEFT_RANCH}
            AND NOT {IS_DOWNGRADE("batch")} AND (batch.report_number <= stored.report_number) IS NOT FALSE
            AND least(batch.position_at, position_sent_at) > coalesce(stored.position_at, 0)
    ), settled AS (
        INSERT INTO settled_versions SELECT dev_eui, new_settled_version, seen_at FROM written
        WHERE new_settled_version IS NOT NULL ON CONFLICT DO NOTHING
    ), silences AS (
        INSERT INTO incidents (dev_eui, kind, started_at, ended_at)
        SELECT dev_eui, 'silent', started_at, seen_at FROM written w, coalesce(
            previous_seen_at, (SELECT registered_at FROM collars WHERE dev_eui = w.dev_eui)
        ) AS started_at
        WHERE seen_at - coalesce(previous_seen_at, 0) > {SILENCE_S} AND seen_at - started_at > {SILENCE_S}
    ), first_reports AS (  -- Nothing is known of an animal until its collar has reported a containment.
        INSERT INTO incidents (dev_eui, kind, started_at, ended_at)
        SELECT dev_eui, 'unknown', started_at, seen_at FROM written w, coalesce(
            previous_seen_at, (SELECT registered_at FROM collars WHERE dev_eui = w.dev_eui)
        ) AS started_at
        WHERE (previous_seen_at IS NULL OR previous_seen_at <= unknown_until) AND started_at < seen_at
    )
    SELECT *, (SELECT ranch_id FROM collars WHERE dev_eui = changed.dev_eui) FROM (
        SELECT * FROM (
            SELECT * FROM written WHERE is_new_straggler OR is_escaped OR has_unfenced_change OR is_first
                OR has_welfare_change
        ) AS w
        FULL JOIN (
            SELECT dev_eui FROM json_each_text($2) AS batch (dev_eui, ranch_id) WHERE NOT {_HAS_LEFT_RANCH}
                AND NOT EXISTS (
                    SELECT FROM batch latest WHERE latest.dev_eui = batch.dev_eui AND (
                        SELECT {IS_DOWNGRADE("latest")} FROM contacts stored WHERE dev_eui = latest.dev_eui
                    )
                )
        ) AS escaping USING (dev_eui)
    ) AS changed
"""
# `record_refitting` finds no row while a collar's first contact is still unwritten.
_RECORD_EARLIER_REFITTINGS = f"""
    UPDATE contacts c SET unknown_until = greatest(unknown_until, refitted_at)
    FROM unnest($1::text[]) AS first (dev_eui), LATERAL (
        SELECT max(p.started_at) AS refitted_at
        FROM periods p JOIN periods former ON (former.dev_eui, former.index) = (p.dev_eui, p.index - 1)
        WHERE p.dev_eui = first.dev_eui AND {IS_REUSE}
    ) AS latest WHERE c.dev_eui = ANY ($1) AND c.dev_eui = first.dev_eui AND seen_at <= refitted_at
"""


async def write_contacts(
    database: Database, contacts: Iterable[Contact], lock_timeout_s: float | None = None
) -> set[str]:
    """Store the contacts of any number of ranches, with the events of their animals.

    A contact is discarded if its collar has been transferred out of `contact.ranch_id`. Return the DevEUIs
    whose containment reports leave an escape in progress.
    """
    ordered = sorted(contacts, key=attrgetter("dev_eui", "seen_at"))
    if len({contact.dev_eui for contact in ordered}) == len(ordered):
        ordered = await write_routine_contacts(database, ordered, lock_timeout_s)
    return await upsert_contacts(database, ordered, lock_timeout_s) if ordered else set()


async def upsert_contacts(
    database: Database, contacts: Sequence[Contact], lock_timeout_s: float | None
) -> set[str]:
    """Act like `write_contacts`, on `contacts` that are sorted by DevEUI and time."""
    latest: dict[str, Contact] = {}
    reports: defaultdict[str, list[ContainmentReport]] = defaultdict(list)
    reporting_ranch_ids = {}
    for contact in contacts:
        latest[contact.dev_eui] = contact
        reports[contact.dev_eui] += contact.inside_reports + contact.containment_reports
        if contact.containment_reports:
            reporting_ranch_ids[contact.dev_eui] = contact.ranch_id
    batch = [
        structs.replace(contact, containment_reports=(), inside_reports=(), status=encode_status(contact))
        for contact in latest.values()
    ]
    async with database.write(reuses_plans=True, lock_timeout_s=lock_timeout_s) as connection:
        # A separate statement, so that the snapshot of the upsert includes a transfer that held the
        # lock.
        await connection.execute(
            """SELECT pg_advisory_xact_lock_shared(hashtext('contacts'), hashtext(ranch_id))
            FROM unnest($1::text[]) AS ranch_id""",
            sorted({contact.ranch_id for contact in latest.values()}),
        )
        rows = await connection.fetch(_UPSERT_CONTACTS, batch, reporting_ranch_ids)
        rows = [row for row in rows if row["ranch_id"]]
        ranch_ids = {row["dev_eui"]: row["ranch_id"] for row in rows}
        dev_euis = ranch_ids.keys() & reporting_ranch_ids.keys() | {
            row["dev_eui"] for row in rows if row["is_escaped"]
        }
        relevant_reports = {dev_eui: reports[dev_eui] for dev_eui in sorted(dev_euis) if reports[dev_eui]}
        own_reports, former_events = await select_own_reports(connection, relevant_reports)
        escaped_dev_euis, events = await record_escapes(connection, own_reports, ranch_ids)
        events += former_events
        if first_dev_euis := [row["dev_eui"] for row in rows if row["is_first"]]:
            await connection.execute(_RECORD_EARLIER_REFITTINGS, first_dev_euis)
        if rows:
            await update_unfenced_periods(connection, list(ranch_ids))
            await record_delayed_unfenced_periods(connection, own_reports)
            events += await find_unfenced_events(connection, list(ranch_ids))
        if welfare_dev_euis := [row["dev_eui"] for row in rows if row["has_welfare_change"]]:
            events += await find_welfare_events(connection, welfare_dev_euis)
        events += [_build_straggler_event(row) for row in rows if row["is_new_straggler"]]
        await append_events(connection, events)
    return escaped_dev_euis


async def record_rejections(
    database: Database, rejections: Sequence[Rejection], lock_timeout_s: float
) -> None:
    """Give each collar its condition, until its next contact."""
    async with database.write(lock_timeout_s=lock_timeout_s) as connection:
        await connection.execute(
            """
            UPDATE collars c SET (rejection, rejected_after) = (r.condition, r.contact_at)
            FROM json_to_recordset($1) AS r (dev_eui text, condition text, contact_at float8)
            WHERE c.dev_eui = r.dev_eui AND c.dev_eui = ANY (ARRAY(
                SELECT dev_eui FROM collars WHERE dev_eui = ANY ($2) ORDER BY dev_eui FOR NO KEY UPDATE
            ))
            """,
            rejections,
            [rejection.dev_eui for rejection in rejections],
        )


async def record_refitting(connection: Connection, dev_euis: Collection[str], now: float) -> None:
    """Record that the last contacts of `dev_euis` say nothing about the animals that now wear them."""
    await connection.execute(
        """
        UPDATE contacts SET unknown_until = $2 WHERE dev_eui = ANY (ARRAY(
            SELECT dev_eui FROM contacts WHERE dev_eui = ANY ($1) ORDER BY dev_eui FOR NO KEY UPDATE
        ))
        """,
        dev_euis,
        now,
    )


async def forget_animals(connection: Connection, dev_euis: Collection[str], now: float) -> None:
    """Erase the positions of collars that have left their animals, and end their incidents.

    `position_at` becomes `now`, so that no later contact brings back an earlier position.
    """
    await connection.execute(
        """
        WITH erased AS (
            UPDATE contacts
            SET (longitude, latitude, position_at, containment, unfenced_since) = (NULL, NULL, $2, NULL, NULL)
            WHERE dev_eui = ANY (ARRAY(
                SELECT dev_eui FROM contacts WHERE dev_eui = ANY ($1) ORDER BY dev_eui FOR NO KEY UPDATE
            )) RETURNING dev_eui
        )
        UPDATE incidents SET ended_at = greatest(started_at, $2), escape = NULL
        WHERE dev_eui = ANY (ARRAY(TABLE erased)) AND ended_at = 'Infinity'
        """,
        dev_euis,
        now,
    )


async def erase_position(connection: Connection, ranch_id: str, dev_eui: str) -> None:
    """Wait for the contact writes of `ranch_id` in progress, and block later ones until the commit."""
    await connection.execute("SELECT pg_advisory_xact_lock(hashtext('contacts'), hashtext($1))", ranch_id)
    await connection.execute(
        """UPDATE contacts SET (longitude, latitude, position_at, gateway_id) = (NULL, NULL, NULL, NULL)
        WHERE dev_eui = $1""",
        dev_eui,
    )


def _build_straggler_event(row: Record) -> NewEvent:
    position = row["longitude"], row["latitude"]
    details = {} if row["longitude"] is None else {"position": convert_to_degrees(position)}
    return NewEvent(row["ranch_id"], "animal_straggling", row["seen_at"], row["dev_eui"], details=details)
