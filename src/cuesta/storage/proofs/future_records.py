"""Dates the records that a clock which was ahead has left in the future.

Their reports have arrived, so their true times are in the past. Nothing shows by how much the clock was
ahead, except that its step forward recorded a silence, unless it was too small for that.
"""

from collections.abc import Collection

from cuesta.domain.status import SILENCE_S
from cuesta.domain.timestamps import MAX_WEBHOOK_LATENCY_S
from cuesta.storage.connection.database import Connection
from cuesta.storage.escapes.incidents import Incident

# $2 is the present, and $3 the latest time that a correct clock can have recorded.
_SELECT_FUTURE_RECORDS = f"""
    SELECT dev_eui, kind, earliest_time, 'Infinity'::float8, version, position, NULL, NULL, true
    FROM contacts c, LATERAL (
        SELECT coalesce(
            min(started_at) FILTER (WHERE started_at <= $2 AND ended_at > $2),
            $2 - greatest(max(ended_at - started_at), {SILENCE_S})
        ) AS earliest_time FROM incidents WHERE dev_eui = c.dev_eui AND kind = 'silent'
    ) AS bound, LATERAL (
        SELECT kind, version, position FROM incidents
        WHERE dev_eui = c.dev_eui AND kind IN ('escaped', 'unfenced') AND started_at > $3
        UNION ALL SELECT 'unknown', NULL, NULL
    ) AS records WHERE dev_eui = ANY ($1) AND seen_at > $3
"""


async def replace_future_records(
    connection: Connection, dev_euis: Collection[str], incidents: list[Incident], now: float
) -> list[Incident]:
    """Return `incidents`, with each future record of `dev_euis` from its earliest possible time on."""
    latest_time = now + MAX_WEBHOOK_LATENCY_S
    rows = await connection.fetch(_SELECT_FUTURE_RECORDS, dev_euis, now, latest_time)
    affected_dev_euis = {row["dev_eui"] for row in rows}

    def is_replaced(incident: Incident) -> bool:
        is_false_silence = incident.kind == "silent" and incident.ended_at > now
        return incident.dev_eui in affected_dev_euis and (
            incident.started_at > latest_time or is_false_silence
        )

    return [incident for incident in incidents if not is_replaced(incident)] + list(map(Incident._make, rows))
