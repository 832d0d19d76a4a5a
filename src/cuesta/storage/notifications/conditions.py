"""Events for the states of a collar that matter only when they last.

A state has a row for as long as it holds, and yields one event after it has held for its delay.
"""

from collections.abc import Mapping

from cuesta.domain.status import SILENCE_S
from cuesta.protocol.fence import GRID_UNITS_PER_DEGREE
from cuesta.protocol.report import Containment, HandoverState
from cuesta.storage.collars.collar_states import REPORTED_CONTAINMENT
from cuesta.storage.collars.selections import (
    SELECTED_DEV_EUIS,
    Selections,
    build_collar_join,
    encode_selections,
)
from cuesta.storage.connection.database import Database
from cuesta.storage.gateways import links
from cuesta.storage.ranches.event_log import NewEvent, append_events

ENTRY_TIMEOUT_S = 7200
LOW_BATTERY_PERCENT = 15
RECHARGED_BATTERY_PERCENT = 25  # A solar collar's charge varies during a day.
_MAX_STATUS_INTERVAL_S = 1800  # A collar with small reports states its open fences within this time.
_HAS_NOT_ENTERED = f"({REPORTED_CONTAINMENT} = {Containment.NOT_ENTERED} OR handover <> {HandoverState.NONE})"
_KEY = "ranch_id, dev_eui, type"
_CHECKED_DEV_EUIS = f"""
    {SELECTED_DEV_EUIS} UNION SELECT dev_eui FROM collar_conditions WHERE ranch_id = ranch.ranch_id
"""

# A silence only defers `animal_not_entered`, unless another fence is due, which starts another walk.
# A collar's silence starts to count at the age at which a gateway is announced as silent, and only while its
# gateway is not. So neither a gateway's failure nor its recovery yields an event for each collar.
# OFFSET 0 keeps each lookup an index scan, whatever the statistics say.
_UPDATE_CONDITIONS = f"""
    WITH present AS (
        SELECT c.ranch_id, c.dev_eui, type, now + delay_s AS due_at, may_start
        FROM {build_collar_join(_CHECKED_DEV_EUIS)},
        LATERAL (SELECT * FROM contacts WHERE dev_eui = c.dev_eui OFFSET 0) AS contact,
        LATERAL (SELECT seen_at < now - {links.SILENCE_S} AS is_unheard) AS silence,
        LATERAL (VALUES
            ('collar_silent', {SILENCE_S - links.SILENCE_S}, is_unheard,
                is_unheard AND NOT EXISTS (
                    SELECT FROM gateways g
                    WHERE gateway_id = contact.gateway_id AND g.last_seen_at < now - {links.SILENCE_S}
                    OFFSET 0
                )),
            ('animal_not_entered', {ENTRY_TIMEOUT_S},
                {_HAS_NOT_ENTERED} AND (NOT is_unheard OR reported_version = (
                    SELECT versions[1] FROM cohorts WHERE cohort_id = c.cohort_id OFFSET 0
                )), true),
            ('battery_low', 0, battery_percent <= {RECHARGED_BATTERY_PERCENT},
                battery_percent <= {LOW_BATTERY_PERCENT})
        ) AS states (type, delay_s, holds, may_start)
        WHERE holds
    ), ended AS (
        DELETE FROM collar_conditions c WHERE ranch_id = ANY ($1) AND CASE
            WHEN due_at IS NULL THEN (ranch_id, dev_eui, type) NOT IN (SELECT {_KEY} FROM present)
            ELSE (ranch_id, dev_eui, type) NOT IN (SELECT {_KEY} FROM present WHERE may_start)
        END
    ), started AS (
        INSERT INTO collar_conditions SELECT {_KEY}, due_at FROM present WHERE may_start
        ORDER BY 1, 2, 3 ON CONFLICT DO NOTHING
    )
    SELECT DISTINCT ranch_id FROM present
"""

# The first reports after a silence can be too small to show that a handover has ended.
_POSTPONE_HANDOVERS = f"""
    UPDATE collar_conditions c SET due_at = now + {_MAX_STATUS_INTERVAL_S}
    FROM unnest($1::text[], $2::float8[]) AS times (ranch_id, now)
    WHERE c.ranch_id = ANY ($1) AND c.ranch_id = times.ranch_id AND type = 'animal_not_entered'
        AND due_at < now + {_MAX_STATUS_INTERVAL_S} AND EXISTS (
            SELECT FROM contacts WHERE dev_eui = c.dev_eui AND seen_at < now - {links.SILENCE_S}
                AND {REPORTED_CONTAINMENT} IS DISTINCT FROM {Containment.NOT_ENTERED} OFFSET 0
        )
"""

_CLAIM_DUE_CONDITIONS = f"""
    UPDATE collar_conditions c SET due_at = NULL
    FROM unnest($1::text[], $2::float8[]) AS times (ranch_id, now)
    WHERE c.ranch_id = ANY ($1) AND c.ranch_id = times.ranch_id AND due_at <= now AND (
        SELECT type <> 'animal_not_entered' OR (
            {_HAS_NOT_ENTERED} AND seen_at >= now - {links.SILENCE_S}
            -- A later small report with the stored version has no containment.
            AND (stored_reported_at > reported_at) IS NOT TRUE
        ) FROM contacts WHERE dev_eui = c.dev_eui
    )
    RETURNING c.ranch_id, type, now, dev_eui, NULL, (
        SELECT jsonb_strip_nulls(jsonb_build_object(
            'battery_percent', battery_percent,
            'position', CASE WHEN longitude IS NOT NULL THEN ARRAY[
                longitude::float8 / {GRID_UNITS_PER_DEGREE}, latitude::float8 / {GRID_UNITS_PER_DEGREE}
            ] END
        )) FROM contacts WHERE dev_eui = c.dev_eui
    )
"""


async def announce_conditions(
    database: Database, times: Mapping[str, float], selections: Selections
) -> set[str]:
    """Check the selected collars, and those with a state in progress. Return the ranches that have one."""
    arguments = encode_selections(times, selections)
    async with database.write(reuses_plans=True, is_poll=True) as connection:
        if ranch_ids := {row[0] for row in await connection.fetch(_UPDATE_CONDITIONS, *arguments)}:
            await connection.execute(_POSTPONE_HANDOVERS, *arguments[:2])
            rows = await connection.fetch(_CLAIM_DUE_CONDITIONS, *arguments[:2])
            await append_events(connection, [NewEvent(*row) for row in rows])
    return ranch_ids
