"""The periods in which an animal was not known to be contained."""

from collections.abc import Collection, Mapping, Sequence
from typing import Literal, NamedTuple

from cuesta.domain.status import SILENCE_S
from cuesta.domain.timestamps import is_delayed_walk
from cuesta.protocol.fence import MAX_VERSION
from cuesta.protocol.records import ContainmentReport
from cuesta.protocol.report import Containment
from cuesta.storage.collars.collar_states import REPORTED_CONTAINMENT
from cuesta.storage.connection.database import Connection
from cuesta.storage.escapes.escapes import record_lost_returns
from cuesta.storage.escapes.recording_gaps import SELECT_GAPS

IncidentKind = Literal["escaped", "unfenced", "silent", "unknown", "unrecorded", "unknown_fence"]

_IS_UNFENCED = f"""(
    {REPORTED_CONTAINMENT} IN ({Containment.NO_FENCE}, {Containment.NOT_ENTERED})
    OR is_pulse_limit_reached IS TRUE
)"""
# True for a row of `contacts` whose unfenced period has started or ended.
HAS_UNFENCED_CHANGE = f"({_IS_UNFENCED}) = (unfenced_since IS NULL)"
_NO_DETAILS = "NULL, NULL, NULL, NULL, false"  # The fields of `Incident` from `version` on.
# A collar can have reported during a recording gap. $4 is the current time less `SILENCE_S`.
_IS_UNPROVEN_SILENCE = f"""(kind = 'silent' AND (
    SELECT least(periods.ended_at, $4 + {SILENCE_S}) - periods.started_at - sum(
        least(g.ended_at, periods.ended_at, $4 + {SILENCE_S}) - greatest(g.started_at, periods.started_at)
    ) <= {SILENCE_S}
    FROM gaps g WHERE g.started_at < periods.ended_at AND g.ended_at > periods.started_at
) IS TRUE)"""

# This selects the time by which the collar `c` enforced no fence that a restore has lost. A handover keeps
# such a fence open, and continues through a version without a handover that repeats the lost active fence.
# A collar without capabilities runs protocol 1, which has no handovers and reports no closed fences.
_SELECT_KNOWN_AT = f"""
    SELECT greatest(coalesce(min(received_at) FILTER (WHERE kind = 'confirmed'), 'Infinity'), coalesce(
        min(received_at) FILTER (WHERE kind = 'settled' OR kind = 'confirmed' AND NOT has_handover
            AND NOT EXISTS (SELECT FROM contacts WHERE dev_eui = c.dev_eui AND capabilities NOTNULL)),
        'Infinity'
    )) AS known_at FROM find_receipts(c.dev_eui, version_floor + 1, {MAX_VERSION})
"""

_UPDATE_UNFENCED_PERIODS = f"""
    WITH changed AS (
        UPDATE contacts SET unfenced_since = CASE WHEN {_IS_UNFENCED} THEN seen_at END
        WHERE dev_eui = ANY ($1) AND {HAS_UNFENCED_CHANGE}
        RETURNING *, CASE WHEN position_at = seen_at AND longitude NOTNULL THEN ARRAY[longitude, latitude] END
            AS position
    ), ended AS (
        UPDATE incidents i SET ended_at = seen_at, end_position = c.position, end_containment = containment
        FROM changed c
        WHERE i.dev_eui = c.dev_eui AND ended_at = 'Infinity' AND kind = 'unfenced'
    )
    INSERT INTO incidents (dev_eui, kind, started_at, version, position)
    SELECT dev_eui, 'unfenced', seen_at, reported_version, position FROM changed WHERE unfenced_since NOTNULL
"""

# A period that is derived from the contacts starts when its first webhook arrives, or is missing entirely.
_RECORD_DELAYED_PERIODS = """
    WITH uncovered AS (
        SELECT DISTINCT ON (dev_eui, version) * FROM json_populate_recordset(NULL::incidents, $1) r
        WHERE NOT EXISTS (
            SELECT FROM incidents WHERE dev_eui = r.dev_eui AND kind = 'unfenced'
                AND r.started_at BETWEEN started_at AND ended_at
        ) AND NOT EXISTS (  -- Such a time is from a slow clock.
            SELECT FROM find_assignment(r.dev_eui, r.version) v
            WHERE r.started_at < greatest(v.assigned_at, v.activate_at)
        ) ORDER BY dev_eui, version, started_at
    ), extended AS (
        UPDATE incidents i
        SET (started_at, position, is_uncertain) = (r.started_at, coalesce(r.position, i.position), true)
        FROM uncovered r
        WHERE i.incident_id = (
            SELECT incident_id FROM incidents WHERE (dev_eui, version) = (r.dev_eui, r.version)
                AND kind = 'unfenced' AND ended_at > r.started_at ORDER BY started_at LIMIT 1
        ) RETURNING i.dev_eui, i.version
    )
    INSERT INTO incidents (dev_eui, kind, started_at, ended_at, version, position, is_uncertain)
    SELECT dev_eui, 'unfenced', started_at, greatest(started_at, seen_at), version, position, true
    FROM uncovered JOIN contacts USING (dev_eui) WHERE (dev_eui, version) NOT IN (TABLE extended)
"""


class Incident(NamedTuple):
    dev_eui: str
    kind: IncidentKind
    started_at: float
    ended_at: float  # Infinite while the incident lasts.
    version: int | None
    position: list[int] | None
    end_position: list[int] | None
    end_containment: int | None
    is_uncertain: bool


async def update_unfenced_periods(connection: Connection, dev_euis: Collection[str]) -> None:
    """Make the unfenced periods of `dev_euis` agree with their contacts."""
    await connection.execute(_UPDATE_UNFENCED_PERIODS, dev_euis)


async def record_delayed_unfenced_periods(
    connection: Connection, reports: Mapping[str, Sequence[ContainmentReport]]
) -> None:
    """Make an unfenced period cover each delayed `NOT_ENTERED` report. The keys are DevEUIs."""
    rows = [
        {
            "dev_eui": dev_eui,
            "started_at": report.reported_at,
            "version": report.version,
            "position": report.position,
        }
        for dev_eui in reports
        for report in filter(is_delayed_walk, reports[dev_eui])
    ]
    if rows:
        await connection.execute(_RECORD_DELAYED_PERIODS, rows)


async def record_lost_period(connection: Connection, started_at: float) -> None:
    """Record that a restore has lost what happened since `started_at`. Set `version_floor` first."""
    await record_lost_returns(connection, started_at)
    await connection.execute(
        """
        WITH restore AS (INSERT INTO restores SELECT $1, version_floor FROM installation),
            watermarks AS (DELETE FROM recording_watermarks)
        INSERT INTO incidents (dev_eui, kind, started_at, ended_at)
        SELECT dev_eui, 'unrecorded', $1, date_part('epoch', clock_timestamp())
        FROM collars WHERE retired_at IS NULL
        """,
        started_at,
    )


async def fetch_incidents(
    connection: Connection,
    ranch_id: str,
    dev_euis: Collection[str],
    start: float,
    end: float,
    now: float,
    limit: int,
) -> list[Incident]:
    """Return up to `limit` incidents that overlap `start` to `end`, except those of `fetch_fitting_gaps`."""
    rows = await connection.fetch(
        f"""
        WITH gaps AS MATERIALIZED (SELECT started_at, ended_at FROM ({SELECT_GAPS}) AS g WHERE ranch_id = $6)
        SELECT * FROM (
            SELECT {", ".join(Incident._fields)} FROM incidents WHERE ended_at >= $2 AND kind <> 'unknown'
            UNION ALL
            SELECT dev_eui, 'silent', coalesce(seen_at, registered_at), 'Infinity', {_NO_DETAILS}
            FROM collars LEFT JOIN contacts USING (dev_eui) WHERE coalesce(seen_at, registered_at) < $4
            UNION ALL
            SELECT dev_eui, 'unrecorded', started_at, ended_at, {_NO_DETAILS}
            FROM gaps, unnest($1::text[]) AS dev_eui WHERE ended_at >= $2
            UNION ALL
            SELECT dev_eui, 'unknown_fence', min(lost_since), known_at, {_NO_DETAILS}
            FROM collars c, restores, LATERAL ({_SELECT_KNOWN_AT}) AS known
            WHERE known_at > greatest(lost_since, $2) GROUP BY dev_eui, known_at
        ) AS periods WHERE dev_eui = ANY ($1) AND started_at <= $3 AND NOT {_IS_UNPROVEN_SILENCE}
        ORDER BY started_at, dev_eui, kind LIMIT $5
        """,
        dev_euis,
        start,
        end,
        now - SILENCE_S,
        limit,
        ranch_id,
    )
    return [Incident(*row) for row in rows]


async def fetch_fitting_gaps(
    connection: Connection, dev_euis: Collection[str], start: float, end: float
) -> list[Incident]:
    """Return each time between two reports of a containment in which the collar was put on or taken off."""
    # A report without a containment divides the stored gap, so adjacent rows are joined.
    rows = await connection.fetch(
        f"""
        SELECT dev_eui, 'unknown', min(started_at), max(ended_at), {_NO_DETAILS} FROM (
            SELECT *, count(*) FILTER (WHERE started_at > previous_end) OVER collar AS gap_index FROM (
                SELECT *, lag(ended_at) OVER (PARTITION BY dev_eui ORDER BY started_at) AS previous_end FROM (
                    SELECT dev_eui, started_at, ended_at FROM incidents WHERE kind = 'unknown'
                    UNION ALL
                    SELECT dev_eui, coalesce(seen_at, registered_at), 'Infinity'
                    FROM collars LEFT JOIN contacts USING (dev_eui)
                    WHERE seen_at IS NULL OR seen_at <= greatest(unknown_until, retired_at)
                ) AS parts WHERE dev_eui = ANY ($1)
            ) AS ordered WINDOW collar AS (PARTITION BY dev_eui ORDER BY started_at)
        ) AS numbered GROUP BY dev_eui, gap_index
        HAVING max(ended_at) >= $2 AND min(started_at) <= $3 ORDER BY 3, 1
        """,
        dev_euis,
        start,
        end,
    )
    return [Incident(*row) for row in rows]
