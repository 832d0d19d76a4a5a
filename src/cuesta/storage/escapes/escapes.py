"""Stores escapes and returns. Only this module sets or ends a contact's containment `escaped`."""

import math
from collections.abc import Mapping, Sequence
from itertools import groupby
from typing import Any

import msgspec

from cuesta.domain.clock_leads import ClockLead
from cuesta.domain.timestamps import MAX_WEBHOOK_DELAY_S, MAX_WEBHOOK_LATENCY_S
from cuesta.protocol.fence import convert_to_degrees
from cuesta.protocol.records import ContainmentReport
from cuesta.protocol.report import Containment
from cuesta.reports.authenticated.escape_log import CountedLog, get_lowest_number
from cuesta.reports.escapes import Escape
from cuesta.reports.legacy.escape_log import ContainmentLog, InferredEscape
from cuesta.reports.legacy.placement import get_earliest_time
from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.connection.primary import WRITE_WAL
from cuesta.storage.ranches.event_log import NewEvent

# Two owners of a ranch can write reports of one collar at once.
_LOCK_CONTACTS = "SELECT FROM contacts WHERE dev_eui = ANY ($1) ORDER BY dev_eui FOR NO KEY UPDATE"

_INSERT_REPORTS = """
    INSERT INTO containment_reports SELECT * FROM json_populate_recordset(NULL::containment_reports, $1) r
    WHERE NOT EXISTS (
        SELECT FROM pruned_reports WHERE dev_eui = r.dev_eui AND report_number >= r.report_number
    )
    ON CONFLICT DO NOTHING RETURNING dev_eui, digest
"""

_UPDATE_REPORT = """
    UPDATE containment_reports SET (reported_at, report) = ($3, $4) WHERE dev_eui = $1 AND digest = $2
"""

# The history begins with the last stored report before `start_time`.
_SELECT_HISTORY = """
    SELECT dev_eui, ARRAY(
        SELECT escape::jsonb || jsonb_build_object('incident_id', incident_id) FROM incidents
        WHERE dev_eui = c.dev_eui AND ended_at >= since AND kind = 'escaped' AND escape IS NOT NULL
    ), ARRAY(
        SELECT report FROM containment_reports WHERE dev_eui = c.dev_eui AND reported_at >= since
    ) FROM unnest($1::text[], $2::float8[]) AS c (dev_eui, earliest_time), LATERAL (
        SELECT least(earliest_time, min((escape ->> 'unproven_since')::float8)) AS start_time FROM incidents
        WHERE dev_eui = c.dev_eui AND ended_at = 'Infinity' AND kind = 'escaped'
    ) AS bound, LATERAL (
        SELECT coalesce(max(reported_at), start_time) AS since FROM containment_reports
        WHERE dev_eui = c.dev_eui AND reported_at < start_time
    ) AS history
"""

# The history begins with the last stored report before `lowest_number`.
_SELECT_COUNTED_HISTORY = """
    SELECT dev_eui, ARRAY(
        SELECT escape::jsonb || jsonb_build_object('incident_id', incident_id) FROM incidents
        WHERE dev_eui = c.dev_eui AND ended_at >= since AND kind = 'escaped' AND escape IS NOT NULL
    ), ARRAY(
        SELECT report FROM containment_reports WHERE dev_eui = c.dev_eui AND report_number >= first_number
    ) FROM unnest($1::text[], $2::int8[]) AS c (dev_eui, lowest_number), LATERAL (
        SELECT coalesce(min(report_number), 0) AS first_number, coalesce(min(reported_at), 0) AS since FROM (
            SELECT * FROM containment_reports WHERE dev_eui = c.dev_eui AND report_number < lowest_number
            ORDER BY report_number DESC LIMIT 1
        ) AS preceding_report
    ) AS history
"""

_SELECT_RECENT_ESCAPES = """
    SELECT dev_eui, escape::jsonb || jsonb_build_object('incident_id', incident_id), ARRAY(
        SELECT report FROM containment_reports
        WHERE dev_eui = i.dev_eui AND reported_at BETWEEN i.started_at AND i.ended_at
    ) FROM incidents i WHERE ended_at >= $1 AND escape IS NOT NULL
"""

_SELECT_FUTURE_REPORTS = """
    SELECT dev_eui, report FROM containment_reports WHERE dev_eui = ANY ($1) AND reported_at > $2
"""

_SELECT_FUTURE_ESCAPES = """
    SELECT dev_eui, escape::jsonb || jsonb_build_object('incident_id', incident_id) FROM incidents
    WHERE dev_eui = ANY ($1) AND ended_at > $2 AND escape IS NOT NULL
"""

_UPDATE_UNCERTAINTY = """
    UPDATE incidents i SET (escape, is_uncertain) = (r.escape, i.is_uncertain OR r.is_uncertain)
    FROM json_populate_recordset(NULL::incidents, $1) r WHERE i.incident_id = r.incident_id
"""

_UPSERT_ESCAPES = """
    INSERT INTO incidents
    SELECT coalesce(incident_id, gen_random_uuid()::text), dev_eui, 'escaped', started_at,
        coalesce(ended_at, 'Infinity'), version, position, end_position, end_containment, escape,
        is_uncertain, (SELECT ranch_id FROM collars WHERE dev_eui = r.dev_eui)
    FROM json_populate_recordset(NULL::incidents, $1) r
    ON CONFLICT (incident_id) DO UPDATE SET started_at = excluded.started_at, ended_at = excluded.ended_at,
        escape_ranch_id = excluded.escape_ranch_id,
        version = excluded.version, position = excluded.position, end_position = excluded.end_position,
        end_containment = excluded.end_containment, escape = excluded.escape,
        is_uncertain = excluded.is_uncertain
"""

# The report can be one that is not known to be the collar's latest, and whose position no contact has.
_UPDATE_CONTACTS = f"""
    UPDATE contacts c SET
        containment = CASE
            WHEN r.containment = {Containment.ESCAPED} THEN r.containment
            WHEN reported_containment <> {Containment.ESCAPED} THEN reported_containment
            WHEN version = reported_version THEN r.containment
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
    escaped_dev_euis: set[str] = set()
    events: list[NewEvent] = []
    # In a database outage, a collar can have reported in the protocols from before and after an upgrade.
    runs = {
        dev_eui: [list(run) for _, run in groupby(entries, lambda entry: entry.report_number is None)] or [[]]
        for dev_eui, entries in reports.items()
    }
    while batch := {dev_eui: remaining.pop(0) for dev_eui, remaining in runs.items() if remaining}:
        batch_dev_euis, batch_events = await _apply_reports(connection, batch, ranch_ids)
        escaped_dev_euis = escaped_dev_euis.difference(batch) | batch_dev_euis
        events += batch_events
    return escaped_dev_euis, events


async def _apply_reports(
    connection: Connection, reports: Mapping[str, Sequence[ContainmentReport]], ranch_ids: Mapping[str, str]
) -> tuple[set[str], list[NewEvent]]:
    await connection.execute(_LOCK_CONTACTS, list(reports))
    new_reports = await _insert_reports(connection, reports)
    escapes: dict[str, Sequence[Escape]] = {}
    rows: list[dict[str, Any]] = []
    states = []
    for dev_eui, stored_escapes, log in await _load_logs(connection, new_reports):
        if not new_reports[dev_eui]:
            escapes[dev_eui] = stored_escapes
            continue
        for report in set(log.add_reports(new_reports[dev_eui])).difference(new_reports[dev_eui]):
            await connection.execute(_UPDATE_REPORT, dev_eui, report.digest, report.reported_at, report)
        escapes[dev_eui] = log.list_escapes()
        rows += (
            _describe_escape(dev_eui, escape) for escape in escapes[dev_eui] if escape not in stored_escapes
        )
        if _is_in_progress(stored_escapes) or _is_in_progress(escapes[dev_eui]):
            latest = escapes[dev_eui][-1]
            states.append(_describe_state(dev_eui, latest.end or latest.last))
    await connection.execute(_UPSERT_ESCAPES, rows)
    positions = {
        dev_eui: (longitude, latitude)
        for dev_eui, longitude, latitude in await connection.fetch(_UPDATE_CONTACTS, states)
        if longitude is not None
    }

    def build_event(dev_eui: str, escape: Escape) -> NewEvent:
        details: dict[str, Any] = {"has_returned": True} if escape.has_returned else {}
        if position := escape.position or positions.get(dev_eui):
            details["position"] = convert_to_degrees(position)
        return NewEvent(
            ranch_ids[dev_eui], "animal_outside", escape.first.reported_at, dev_eui, None, details
        )

    escaped_dev_euis = {dev_eui for dev_eui in escapes if _is_in_progress(escapes[dev_eui])}
    return escaped_dev_euis, [
        build_event(dev_eui, escape)
        for dev_eui in escapes
        for escape in escapes[dev_eui]
        if escape.incident_id is None
    ]


def build_escape_filter(parameter: str) -> str:
    """Return an SQL array of those DevEUIs of the array `parameter` that have an escape in progress."""
    return f"""ARRAY(
        SELECT dev_eui FROM incidents
        WHERE ended_at = 'Infinity' AND kind = 'escaped' AND dev_eui = ANY ({parameter})
    )"""


async def filter_escaped_collars(database: Database, dev_euis: Sequence[str]) -> set[str]:
    """Return those of `dev_euis` that have an escape in progress. Unlike a poll, this is never stale."""
    [(escaped_dev_euis, _)] = await database.commit(
        f"SELECT {build_escape_filter('$1')}, ({WRITE_WAL})", dev_euis
    )
    return set(escaped_dev_euis)


async def record_lost_returns(connection: Connection, lost_since: float) -> None:
    """Mark each escape whose return can have arrived after `lost_since`, and been lost in a restore."""
    rows = []
    for dev_eui, escape_row, report_rows in await connection.fetch(
        _SELECT_RECENT_ESCAPES, lost_since - MAX_WEBHOOK_DELAY_S
    ):
        escape = msgspec.convert(escape_row, InferredEscape)
        if escape.last.report_number is not None:
            continue  # The next escape count shows what was lost.
        reports = msgspec.convert(report_rows, list[ContainmentReport])
        escape.record_lost_period(lost_since, {report.frame_counter for report in reports})
        rows.append(_describe_escape(dev_eui, escape))
    await connection.execute(_UPDATE_UNCERTAINTY, rows)


async def correct_escape_times(
    connection: Connection, dev_euis: Sequence[str], lead: ClockLead, now: float
) -> None:
    """Correct the future times in the logs and escapes of `dev_euis`, whose contacts must be locked."""
    report_rows = []
    for dev_eui, row in await connection.fetch(_SELECT_FUTURE_REPORTS, dev_euis, now):
        report = lead.correct_report(msgspec.convert(row, ContainmentReport), now)
        report_rows.append((dev_eui, report.digest, report.reported_at, report))
    await connection.executemany(_UPDATE_REPORT, report_rows)
    rows = []
    for dev_eui, row in await connection.fetch(_SELECT_FUTURE_ESCAPES, dev_euis, now):
        escape = msgspec.convert(row, Escape)
        if (escape.ended_at or escape.last.reported_at) > now:
            escape.correct_times(lead, now)
            rows.append(_describe_escape(dev_eui, escape))
    await connection.execute(_UPSERT_ESCAPES, rows)


async def _load_logs(
    connection: Connection, new_reports: Mapping[str, Sequence[ContainmentReport]]
) -> list[tuple[str, Sequence[Escape], CountedLog | ContainmentLog]]:
    """Return each DevEUI with its stored escapes and the part of its log that `new_reports` can change."""
    lowest_numbers, start_times = {}, {}
    for dev_eui, reports in new_reports.items():
        if reports and reports[0].report_number is not None:
            lowest_numbers[dev_eui] = min(map(get_lowest_number, reports))
        else:
            start_times[dev_eui] = min(map(get_earliest_time, reports), default=math.inf)
    logs: list[tuple[str, Sequence[Escape], CountedLog | ContainmentLog]] = []
    for query, bounds, escape_type, log_type in (
        (_SELECT_COUNTED_HISTORY, lowest_numbers, Escape, CountedLog),
        (_SELECT_HISTORY, start_times, InferredEscape, ContainmentLog),
    ):
        rows = await connection.fetch(query, list(bounds), list(bounds.values())) if bounds else ()
        for dev_eui, escape_rows, report_rows in rows:
            escapes: list[Any] = [msgspec.convert(row, escape_type) for row in escape_rows]
            new_digests = {report.digest for report in new_reports[dev_eui]}
            stored_reports = msgspec.convert(report_rows, list[ContainmentReport])
            earlier_reports = (report for report in stored_reports if report.digest not in new_digests)
            logs.append((dev_eui, escapes, log_type(escapes, earlier_reports)))
    return logs


async def _insert_reports(
    connection: Connection, reports: Mapping[str, Sequence[ContainmentReport]]
) -> dict[str, list[ContainmentReport]]:
    """Return each collar's reports that were not stored before."""
    rows = [
        {
            "dev_eui": dev_eui,
            "digest": report.digest,
            "reported_at": report.reported_at,
            "report": report,
            "report_number": report.report_number,
        }
        for dev_eui in reports
        for report in reports[dev_eui]
    ]
    inserted_keys = set(map(tuple, await connection.fetch(_INSERT_REPORTS, rows)))
    new_reports: dict[str, list[ContainmentReport]] = {dev_eui: [] for dev_eui in reports}
    for dev_eui in reports:
        for report in reports[dev_eui]:
            if (dev_eui, report.digest) in inserted_keys:
                inserted_keys.remove((dev_eui, report.digest))
                new_reports[dev_eui].append(report)
    return new_reports


def _is_in_progress(escapes: Sequence[Escape]) -> bool:
    return any(escape.ended_at is None for escape in escapes)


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
        "started_at": escape.started_at,
        "ended_at": escape.ended_at,
        "version": escape.first.version,
        "position": escape.position,
        "escape": escape,
        "is_uncertain": escape.is_uncertain,
    }
    if 0 < escape.first.arrived_at < escape.first.reported_at - MAX_WEBHOOK_LATENCY_S:
        # A clock has stepped back, and either time can be the wrong one.
        row |= {"started_at": escape.first.arrived_at, "is_uncertain": True}
    if (end := escape.end) and end.is_inside:
        row |= {"end_position": end.position, "end_containment": end.containment}
    elif end:  # Only the count of a report without an enforced fence shows the return.
        row |= {"end_containment": Containment.CONTAINED, "is_uncertain": True}
    return row
