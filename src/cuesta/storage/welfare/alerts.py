"""Raises an event when a collar reports that it has reached its pulse limit, or that it is motionless."""

from collections.abc import Collection

from cuesta.event_types import EventType
from cuesta.protocol.fence import convert_to_degrees
from cuesta.storage.connection.database import Connection
from cuesta.storage.ranches.event_log import NewEvent

_STATES = "is_pulse_limit_reached IS TRUE, is_motionless IS TRUE"
# True for a row of `contacts` that `find_welfare_events` must see.
HAS_WELFARE_CHANGE = f"(({_STATES}) <> (was_pulse_limit_reached, was_motionless))"

_CLAIM_CHANGES = f"""
    WITH changed AS (
        SELECT dev_eui, seen_at, longitude, latitude, array_remove(ARRAY[
            CASE WHEN is_pulse_limit_reached AND NOT was_pulse_limit_reached THEN 'pulse_limit_reached' END,
            CASE WHEN is_motionless AND NOT was_motionless THEN 'animal_motionless' END
        ], NULL) AS types FROM contacts WHERE dev_eui = ANY ($1) AND {HAS_WELFARE_CHANGE}
    ), claimed AS (
        UPDATE contacts SET (was_pulse_limit_reached, was_motionless) = ({_STATES})
        WHERE dev_eui = ANY (ARRAY(SELECT dev_eui FROM changed))
    )
    SELECT ranch_id, changed.* FROM changed, LATERAL (
        SELECT ranch_id FROM collars WHERE dev_eui = changed.dev_eui AND retired_at IS NULL OFFSET 0
    ) AS active ORDER BY dev_eui
"""


async def find_welfare_events(connection: Connection, dev_euis: Collection[str]) -> list[NewEvent]:
    """Return an event for each state that has begun. Call this in the transaction of the contacts."""
    events = []
    types: list[EventType]
    for ranch_id, dev_eui, seen_at, longitude, latitude, types in await connection.fetch(
        _CLAIM_CHANGES, dev_euis
    ):
        details = {} if longitude is None else {"position": convert_to_degrees((longitude, latitude))}
        events += [NewEvent(ranch_id, name, seen_at, dev_eui, details=details) for name in types]
    return events
