"""Decides whose escape a collar reports after it was retired, or given to another animal."""

from collections.abc import Mapping, Sequence

from asyncpg import Record
from msgspec import structs

from cuesta.domain.timestamps import MAX_WEBHOOK_LATENCY_S, have_equal_ages
from cuesta.protocol.fence import NO_FENCE, Fence, convert_to_degrees
from cuesta.protocol.records import ContainmentReport
from cuesta.protocol.report import Containment
from cuesta.storage.connection.database import Connection
from cuesta.storage.plans.versions import fetch_assignments
from cuesta.storage.ranches.event_log import NewEvent

# True if the collar has another animal in the period `p` than in the period `former` before it.
IS_REUSE = """(
    former.end_reason IN ('retired', 'replaced', 'transferred') OR former.animal_key <> p.animal_key
)"""
# Another ear tag in the same herd can also be a correction, after which the animal is the same.
MAY_BE_CORRECTION = "(former.end_reason = 'retagged' AND former.herd_key = p.herd_key)"

# A reuse erases the contact's containment, so a stored one is that of the present animal.
_SELECT_WEARERS = f"""
    SELECT dev_eui, ranch_id, retired_at, reuse.*, (
        SELECT reported_version FROM contacts
        WHERE dev_eui = c.dev_eui AND containment >= {Containment.CONTAINED}
    ) AS entered_version, (SELECT versions[1] FROM cohorts WHERE cohort_id = c.cohort_id) AS due_version,
    EXISTS (  -- A report without a fix replaces the containment that showed an entry.
        SELECT FROM incidents i WHERE dev_eui = c.dev_eui AND kind = 'unfenced'
            AND i.started_at >= reuse.started_at
    ) AS may_have_entered
    FROM collars c LEFT JOIN LATERAL (
        SELECT p.started_at, p.first_version, former.ranch_id AS former_ranch_id, former.ended_at,
            former.end_reason = 'retagged' AS is_retagged, {MAY_BE_CORRECTION} AS may_be_correction
        FROM periods p JOIN periods former ON (former.dev_eui, former.index) = (p.dev_eui, p.index - 1)
        WHERE p.dev_eui = c.dev_eui AND {IS_REUSE}
        ORDER BY p.index DESC LIMIT 1
    ) AS reuse ON true
    WHERE dev_eui = ANY ($1) AND (retired_at NOTNULL OR started_at NOTNULL)
"""

_INSERT_FORMER_ESCAPE = """
    INSERT INTO incidents (dev_eui, kind, started_at, ended_at, version, position, is_uncertain)
    SELECT $1::text, 'escaped', $2::float8, $3::float8, $4, $5, true WHERE NOT EXISTS (
        SELECT FROM incidents WHERE dev_eui = $1 AND kind = 'escaped' AND ended_at >= $2
            AND (started_at <= $2 OR ended_at = $3)
    ) AND NOT EXISTS (SELECT FROM containment_reports WHERE dev_eui = $1 AND digest = $6)
    RETURNING true
"""


async def select_own_reports(
    connection: Connection, reports: Mapping[str, Sequence[ContainmentReport]]
) -> tuple[dict[str, Sequence[ContainmentReport]], list[NewEvent]]:
    """Return `reports` without the escapes that are not of a collar's present animal.

    Store those of a former animal, and also return their events. The keys are DevEUIs.
    """
    own_reports, events = dict(reports), []
    dev_euis = [dev_eui for dev_eui in reports if any(entry.is_escaped for entry in reports[dev_eui])]
    for row in await connection.fetch(_SELECT_WEARERS, dev_euis) if dev_euis else ():
        collar_reports = reports[row["dev_eui"]]
        key = row["ranch_id"], row["due_version"] or 0
        assignment = (await fetch_assignments(connection, {key})).get(key)
        due_fence = assignment.fence if assignment else NO_FENCE
        selected = []
        for report in collar_reports:
            if own_report := _select_own_report(row, due_fence, report, collar_reports):
                selected.append(own_report)
            elif (
                not report.is_unreported
                and _estimate_earliest_time(report, collar_reports) <= (row["ended_at"] or 0)
                and (event := await _record_former_escape(connection, row, report))
            ):
                events.append(event)
        own_reports[row["dev_eui"]] = selected
    return own_reports, events


def _estimate_time(report: ContainmentReport, reports: Sequence[ContainmentReport]) -> float:
    """A timestamp that is as old as that of another report is probably from a slow clock."""
    is_prompt = any(entry.digest != report.digest and have_equal_ages(entry, report) for entry in reports)
    is_old = report.arrived_at - report.reported_at > MAX_WEBHOOK_LATENCY_S
    return report.arrived_at if is_prompt and is_old else report.reported_at


def _estimate_earliest_time(report: ContainmentReport, reports: Sequence[ContainmentReport]) -> float:
    """A constant backlog also has timestamps of equal age. Only a proven slow clock rules it out."""
    return _estimate_time(report, reports) if report.has_slow_clock else report.reported_at


def _select_own_report(
    row: Record, due_fence: Fence, report: ContainmentReport, reports: Sequence[ContainmentReport]
) -> ContainmentReport | None:
    if not report.is_escaped:
        return report
    if report.is_unreported and (row["retired_at"] or report.previous_reported_at < row["started_at"]):
        return None  # The count also rises while a collar is carried from one animal to the next.
    sent_at = _estimate_time(report, reports)
    uncertain_report = structs.replace(report, may_be_carried=True)
    if row["retired_at"] and sent_at > row["retired_at"]:
        # A timestamp that is over an hour old is not the report's time, but can be from a backlog too.
        is_carried = report.has_slow_clock or min(report.reported_at, report.timestamp) > row["retired_at"]
        return None if is_carried else uncertain_report
    if row["started_at"] is None:
        return report
    if row["first_version"] <= report.version:  # A change of ear tag can keep the former animal's version.
        return uncertain_report if row["is_retagged"] and sent_at < row["started_at"] else report
    if sent_at < row["started_at"]:
        return uncertain_report if row["may_be_correction"] else None
    inside_reports = (entry for entry in reports if entry.is_inside and entry.version == report.version)
    if row["entered_version"] == report.version or any(
        _estimate_time(entry, reports) >= row["started_at"] for entry in inside_reports
    ):
        return report
    # The collar was carried out of its former fence only if it is now inside the animal's due one.
    is_in_due_fence = report.position and due_fence.rings and due_fence.contains(report.position)
    if is_in_due_fence and not (row["may_have_entered"] or row["may_be_correction"]):
        return None
    return uncertain_report


async def _record_former_escape(
    connection: Connection, row: Record, report: ContainmentReport
) -> NewEvent | None:
    """The log belongs to the present animal, so the escape lasts until the former one lost the collar."""
    values = report.reported_at, row["ended_at"], report.version, report.position, report.digest
    if not await connection.fetchval(_INSERT_FORMER_ESCAPE, row["dev_eui"], *values):
        return None
    details = {"position": convert_to_degrees(report.position)} if report.position else {}
    return NewEvent(
        row["former_ranch_id"], "animal_outside", report.reported_at, row["dev_eui"], None, details
    )
