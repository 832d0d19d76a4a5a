"""Stores the reports that reach the backend after their collar was retired."""

from collections.abc import Collection, Mapping, Sequence

from asyncpg import Record

from cuesta.protocol.fence import Assignment
from cuesta.protocol.records import CollarRecord, ContainmentReport
from cuesta.protocol.retirement_records import Retirement
from cuesta.storage.collars.collar_states import JOIN_CONTACTS
from cuesta.storage.collars.keys import resolve_key
from cuesta.storage.connection.database import Database
from cuesta.storage.escapes.escapes import record_escapes
from cuesta.storage.plans.versions import fetch_assignments
from cuesta.storage.ranches.event_log import append_events

_SELECT_RETIREMENTS = f"""
    SELECT dev_eui, active_version, ranch_id, retired_at, pruned_until, confirmed_version, seen_at,
        key, uplink_order, contacts.longitude, contacts.latitude,
        (SELECT version FROM find_assignment(c.dev_eui, active_version) v WHERE v.ranch_id = c.ranch_id)
            AS assigned_version
    FROM unnest($1::text[], $2::int4[]) AS reports (dev_eui, active_version)
    JOIN collars c USING (dev_eui) JOIN ranches USING (ranch_id) {JOIN_CONTACTS}
    WHERE retired_at IS NOT NULL
"""


async def fetch_retirements(
    database: Database, keys: Collection[tuple[str, int]], fleet_key: bytes
) -> dict[tuple[str, int], Retirement]:
    """Each key is a DevEUI and the active version that it reports. Omit those of no retired collar."""
    rows = await database.fetch(_SELECT_RETIREMENTS, *zip(*keys, strict=True))
    if not rows:
        return {}
    versions = [(row["ranch_id"], row["assigned_version"] or 0) for row in rows]
    async with database.read() as connection:
        assignments = await fetch_assignments(connection, set(versions))
    return {
        (row["dev_eui"], row["active_version"]): _build_retirement(row, assignments.get(version), fleet_key)
        for row, version in zip(rows, versions, strict=True)
    }


def _build_retirement(row: Record, assignment: Assignment | None, fleet_key: bytes) -> Retirement:
    is_confirmed = row["active_version"] == row["confirmed_version"]
    record = CollarRecord(
        dev_eui=row["dev_eui"],
        key=resolve_key(row["key"], fleet_key, row["dev_eui"]),
        confirmed_version=row["confirmed_version"],
        confirmed_fence=assignment.fence if assignment and is_confirmed else None,
        superseded=(assignment,) if assignment else (),
        last_seen_at=row["seen_at"] or 0.0,
        uplink_order=row["uplink_order"] or b"",
    )
    position = None if row["longitude"] is None else (row["longitude"], row["latitude"])
    return Retirement(row["ranch_id"], row["retired_at"], row["pruned_until"] or 0.0, record, position)


async def record_late_escapes(
    database: Database, reports: Mapping[str, Sequence[ContainmentReport]], ranch_ids: Mapping[str, str]
) -> None:
    async with database.write() as connection:
        _, events = await record_escapes(connection, reports, ranch_ids)
        await append_events(connection, events)
