"""Stores escapes and returns. Only this module sets or ends a contact's containment `escaped`."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import Any

import msgspec

from cuesta.domain.escapes import Escape, update_escapes
from cuesta.protocol.fence import convert_to_degrees
from cuesta.protocol.records import ContainmentReport
from cuesta.protocol.report import Containment
from cuesta.storage.connection.database import Connection
from cuesta.storage.ranches.event_log import NewEvent

_INSERT_REPORTS = """
    INSERT INTO containment_reports SELECT * FROM json_populate_recordset(NULL::containment_reports, $1)
    ON CONFLICT DO NOTHING RETURNING dev_eui, digest
"""

# The history starts one stored report before the new ones, which is the one that a late return can follow.
_SELECT_HISTORY = """
    SELECT dev_eui, ARRAY(
        SELECT escape::jsonb || jsonb_build_object('incident_id', incident_id) FROM incidents
        WHERE dev_eui = c.dev_eui AND ended_at >= since AND kind = 'escaped' AND escape IS NOT NULL
    ), ARRAY(
        SELECT report FROM containment_reports WHERE dev_eui = c.dev_eui AND reported_at >= since
    ) FROM unnest($1::text[], $2::float8[]) AS c (dev_eui, start_time), LATERAL (
        SELECT coalesce(max(reported_at), start_time) AS since FROM containment_reports
        WHERE dev_eui = c.dev_eui AND reported_at < start_time
    ) AS history
"""

_UPSERT_ESCAPES = """
    INSERT INTO incidents
    SELECT coalesce(incident_id, gen_random_uuid()::text), dev_eui, 'escaped', started_at,
        coalesce(ended_at, 'Infinity'), version, position, end_position, end_containment, escape
    FROM json_populate_recordset(NULL::incidents, $1)
    ON CONFLICT (incident_id) DO UPDATE SET started_at = excluded.started_at, ended_at = excluded.ended_at,
        version = excluded.version, position = excluded.position, end_position = excluded.end_position,
        end_containment = excluded.end_containment, escape = excluded.escape
"""

# The report can be one that is not known to be the collar's latest, and whose position no contact has.
_UPDATE_CONTACTS = f"""
    UPDATE contacts c SET
        containment = CASE
            WHEN r.containment = {Containment.ESCAPED} OR version = reported_version THEN r.containment
        END,
        (longitude, latitude, position_at) = (
            SELECT * FROM (
                VALUES (longitude, latitude, position_at), (position[1], position[2], r.reported_at)
            ) AS candidates ORDER BY 3 DESC NULLS LAST, 1 LIMIT 1
        )
    FROM json_to_recordset($1)
        AS r (dev_eui text, containment int2, version int4, position int4[], reported_at float8)
    WHERE c.dev_eui = r.dev_eui RETURNING c.dev_eui, longitude, latitude
"""


async def record_escapes(
    connection: Connection, reports: Mapping[str, Sequence[ContainmentReport]], ranch_ids: Mapping[str, str]
) -> tuple[set[str], list[NewEvent]]:
    """Apply `reports`. Return the DevEUIs with an escape in progress, and an event for each new escape.

    Both mappings have DevEUIs as keys. The transaction must hold the locks of these collars' contacts.
    """
    if not reports:
        return set(), []
    escaped_reports = await _insert_reports(connection, reports)
    start_times = [min(each.reported_at for each in collar_reports) for collar_reports in reports.values()]
    escapes: dict[str, list[Escape]] = {}
    states = []
    for dev_eui, stored_escapes, stored_reports in await connection.fetch(
        _SELECT_HISTORY, list(reports), start_times
    ):
        escapes[dev_eui] = msgspec.convert(stored_escapes, list[Escape])
        previous = _find_open_escape(escapes[dev_eui])
        update_escapes(
            escapes[dev_eui],
            escaped_reports[dev_eui],
            msgspec.convert(stored_reports, list[ContainmentReport]),
        )
        if current := _find_open_escape(escapes[dev_eui]):
            states.append(_describe_state(dev_eui, current.last))
        elif previous and previous.end:
            states.append(_describe_state(dev_eui, previous.end))
    rows = [_describe_escape(dev_eui, escape) for dev_eui in escapes for escape in escapes[dev_eui]]
    await connection.execute(_UPSERT_ESCAPES, rows)
    positions = {
        dev_eui: (longitude, latitude)
        for dev_eui, longitude, latitude in await connection.fetch(_UPDATE_CONTACTS, states)
        if longitude is not None
    }

    def build_event(dev_eui: str, escape: Escape) -> NewEvent:
        details: dict[str, Any] = {"has_returned": True} if escape.end else {}
        if position := escape.position or positions.get(dev_eui):
            details["position"] = convert_to_degrees(position)
        return NewEvent(
            ranch_ids[dev_eui], "animal_outside", escape.first.reported_at, dev_eui, None, details
        )

    escaped_dev_euis = {dev_eui for dev_eui in escapes if _find_open_escape(escapes[dev_eui])}
    return escaped_dev_euis, [
        build_event(dev_eui, escape)
        for dev_eui in escapes
        for escape in escapes[dev_eui]
        if escape.incident_id is None
    ]


async def _insert_reports(
    connection: Connection, reports: Mapping[str, Sequence[ContainmentReport]]
) -> defaultdict[str, list[ContainmentReport]]:
    """Return each collar's escaped reports that were not stored before."""
    rows = [
        {
            "dev_eui": dev_eui,
            "digest": report.digest,
            "reported_at": report.reported_at,
            "report": report,
        }
        for dev_eui in reports
        for report in reports[dev_eui]
    ]
    inserted_keys = set(map(tuple, await connection.fetch(_INSERT_REPORTS, rows)))
    escaped_reports = defaultdict(list)
    for dev_eui in reports:
        for report in reports[dev_eui]:
            if report.is_escaped and (dev_eui, report.digest) in inserted_keys:
                escaped_reports[dev_eui].append(report)
    return escaped_reports


def _find_open_escape(escapes: Sequence[Escape]) -> Escape | None:
    return next((escape for escape in escapes if escape.end is None), None)


def _describe_state(dev_eui: str, report: ContainmentReport) -> dict[str, Any]:
    return {
        "dev_eui": dev_eui,
        "containment": report.containment,
        "version": report.version,
        "position": report.position,
        "reported_at": report.reported_at if report.position else None,
    }


def _describe_escape(dev_eui: str, escape: Escape) -> dict[str, Any]:
    row = {
        "incident_id": escape.incident_id,
        "dev_eui": dev_eui,
        "started_at": escape.first.reported_at,
        "version": escape.first.version,
        "position": escape.position,
        "escape": escape,
    }
    if end := escape.end:
        row |= {"ended_at": end.reported_at, "end_position": end.position, "end_containment": end.containment}
    return row
