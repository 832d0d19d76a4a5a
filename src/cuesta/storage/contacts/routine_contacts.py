"""Writes the contacts that repeat their collar's stored status, at half the cost of the upsert.

The result must equal that of the upsert, which tests/storage/test_routine_contacts.py compares with it.
"""

from collections.abc import Sequence
from operator import attrgetter

import msgspec

from cuesta.domain.status import SILENCE_S
from cuesta.protocol.records import Contact
from cuesta.protocol.report import Containment
from cuesta.storage.collars.animals import AWAITS_UNFENCED_CHECK
from cuesta.storage.collars.status_log import SUSPEND_STATUS_LOG, encode_batch
from cuesta.storage.connection.database import Database
from cuesta.storage.escapes.incidents import HAS_UNFENCED_CHANGE

# A node that has not learned of an upgrade to protocol 3 still accepts reports without a tag.
IS_DOWNGRADE = "(stored.is_authenticated AND {}.report_number IS NULL)".format
# A new owner can have loaded the ranch before the former one's last batch, and then takes a duplicate of one
# of that batch's uplinks for a new uplink.
IS_NEWER = f"""CASE
    WHEN {{is_authenticated}} THEN excluded.report_number > coalesce(stored.report_number, -1)
    ELSE excluded.seen_at > stored.seen_at AND NOT {IS_DOWNGRADE("excluded")}
        AND (position(excluded.uplink_fingerprint IN stored.uplink_order) > 0) IS NOT TRUE
END""".format

_COPIED_TYPES = {
    "dev_eui": "text",
    "seen_at": "float8",
    "reported_at": "float8",
    "battery_percent": "int2",
    "gateway_id": "text",
    "uplink_order": "bytea",
    "uplink_fingerprint": "bytea",
    "report_number": "int8",
}
_PARAMETER_TYPES = _COPIED_TYPES | {"longitude": "int4", "latitude": "int4", "status": "bytea"}
_TELEMETRY_FIELDS = {*_COPIED_TYPES, "position", "position_at", "position_sent_at", "stored_reported_at"}
_LOG_FIELDS = {"containment_reports", "inside_reports"}
_get_copied_values = attrgetter(*_COPIED_TYPES)
# A field that is added to `Contact` is a part of the status, unless it is named above.
_get_status = attrgetter(
    *(name for name in Contact.__struct_fields__ if name not in {*_TELEMETRY_FIELDS, *_LOG_FIELDS, "status"})
)
_encode = msgspec.msgpack.Encoder().encode

_COLUMNS = ", ".join(
    f"unnest(${index}::{type_name}[]) AS {name}"
    for index, (name, type_name) in enumerate(_PARAMETER_TYPES.items(), 1)
)
# The conditions after the first two exclude each row that another kind of write has changed since its
# contact, and each contact that starts or ends an incident.
_UPDATE_CONTACTS = f"""
    WITH written AS (
        UPDATE contacts stored SET
            (seen_at, position_at, previous_seen_at) = (excluded.seen_at, excluded.seen_at, stored.seen_at),
            (longitude, latitude) = (excluded.longitude, excluded.latitude),
            reported_at = greatest(excluded.reported_at, stored.reported_at),
            stored_reported_at = greatest(excluded.reported_at, stored.stored_reported_at),
            battery_percent = coalesce(excluded.battery_percent, stored.battery_percent),
            report_number = coalesce(excluded.report_number, stored.report_number),
            (gateway_id, uplink_order) = (excluded.gateway_id, excluded.uplink_order)
        FROM (SELECT {_COLUMNS} WHERE ({SUSPEND_STATUS_LOG}) NOTNULL) AS excluded
        WHERE stored.dev_eui = excluded.dev_eui AND stored.status = excluded.status
            AND {IS_NEWER(is_authenticated="stored.is_authenticated")}
            AND excluded.seen_at > greatest(stored.seen_at, position_at) AND stored.longitude NOTNULL
            AND excluded.seen_at - stored.seen_at <= {SILENCE_S}
            AND (stored.seen_at <= unknown_until) IS NOT TRUE
            AND (reported_version, reported_stored_version) IS NOT NULL
            AND containment = reported_containment AND containment <> {Containment.ESCAPED}
            AND NOT ({HAS_UNFENCED_CHANGE} OR {AWAITS_UNFENCED_CHECK}) IS TRUE
        RETURNING stored.dev_eui
    ), logged AS (
        INSERT INTO contact_log (dev_euis) SELECT ${len(_PARAMETER_TYPES) + 1} WHERE EXISTS (TABLE written)
    )
    SELECT ARRAY(SELECT unnest($1) EXCEPT TABLE written)
"""


def encode_status(contact: Contact) -> bytes:
    return _encode(_get_status(contact))


async def write_routine_contacts(
    database: Database, contacts: Sequence[Contact], lock_timeout_s: float | None
) -> list[Contact]:
    """Return the contacts that need the upsert. `contacts` has one for each collar, in DevEUI order."""
    candidates = [
        contact
        for contact in contacts
        if contact.position
        and contact.position_at == contact.seen_at
        and contact.stored_reported_at == contact.reported_at
        and not contact.containment_reports
    ]
    if not candidates:
        return list(contacts)
    dev_euis, *columns = zip(*map(_get_copied_values, candidates), strict=True)
    coordinates = zip(*[contact.position or () for contact in candidates], strict=True)
    statuses = list(map(_encode, map(_get_status, candidates)))
    arguments = dev_euis, *columns, *coordinates, statuses, encode_batch(candidates)
    [(unwritten,)] = await database.commit(_UPDATE_CONTACTS, *arguments, lock_timeout_s=lock_timeout_s)
    written = set(dev_euis).difference(unwritten)
    return [contact for contact in contacts if contact.dev_eui not in written]
