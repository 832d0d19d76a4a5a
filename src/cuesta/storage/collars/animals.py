"""Finds the animals that are unfenced without a warning."""

from collections import defaultdict
from collections.abc import Collection

from asyncpg import Record

from cuesta.protocol.fence import convert_to_degrees
from cuesta.protocol.report import Containment
from cuesta.storage.collars.collar_states import (
    HAS_FIX_WHILE_UNFENCED,
    IS_FENCE_DUE,
    IS_REPORT_CURRENT,
    IS_UNENFORCED,
    REPORTED_CONTAINMENT,
)
from cuesta.storage.connection.database import Connection
from cuesta.storage.plans.announcements import list_announced_collars
from cuesta.storage.ranches.event_log import NewEvent

_IS_UNCHECKED = "unfenced_since > coalesce(checked_unfenced_since, 0)"
# True for a row of `contacts` that `find_unfenced_events` must see again, because its fix was
# invalid.
AWAITS_UNFENCED_CHECK = f"({REPORTED_CONTAINMENT} = {Containment.NOT_ENTERED} AND {_IS_UNCHECKED})"

# A collar without a fence counts only if it has lost one: a farmer knows of a removal, and of a new collar.
# The move of a version that has been superseded is the one that preceded its successor.
_CLAIM_UNFENCED_PERIODS = f"""
    WITH claimed AS (
        UPDATE contacts SET checked_unfenced_since = unfenced_since FROM collars c
        WHERE contacts.dev_eui = ANY ($1) AND c.dev_eui = contacts.dev_eui
            AND {_IS_UNCHECKED} AND {IS_REPORT_CURRENT} AND {IS_UNENFORCED}
            AND ({REPORTED_CONTAINMENT} = {Containment.NOT_ENTERED} OR reported_version < confirmed_version)
        RETURNING c.dev_eui, ranch_id, cohort_id, seen_at, longitude, latitude, reported_version, CASE
            WHEN {REPORTED_CONTAINMENT} = {Containment.NO_FENCE} THEN 'storage_lost'
            WHEN {HAS_FIX_WHILE_UNFENCED} THEN 'not_entered'
            ELSE 'no_valid_fix'
        END AS cause
    )
    SELECT claimed.*, coalesce(
        move_keys[array_position(versions, reported_version)],
        (
            SELECT preceding_key FROM versions v
            WHERE v.cohort_id = claimed.cohort_id AND version > reported_version ORDER BY version LIMIT 1
        ),
        move_keys[1]
    ) AS move_key
    FROM claimed JOIN cohorts USING (cohort_id) WHERE {IS_FENCE_DUE} ORDER BY dev_eui
"""


async def find_unfenced_events(connection: Connection, dev_euis: Collection[str]) -> list[NewEvent]:
    """Return an event for each of `dev_euis` whose animal has become unfenced without a warning.

    Call this in the transaction that writes their contacts. It marks each unfenced period as checked.
    """
    rows = await connection.fetch(_CLAIM_UNFENCED_PERIODS, dev_euis)
    walking: defaultdict[tuple[str, int], list[str]] = defaultdict(list)
    for row in rows:
        if row["cause"] == "not_entered":
            walking[row["ranch_id"], row["move_key"]].append(row["dev_eui"])
    announced: set[str] = set()
    for (ranch_id, move_key), members in walking.items():
        announced |= await list_announced_collars(connection, ranch_id, move_key, members)
    return [_build_event(row) for row in rows if row["dev_eui"] not in announced]


def _build_event(row: Record) -> NewEvent:
    details = {"cause": row["cause"]}
    if row["longitude"] is not None:
        details["position"] = convert_to_degrees((row["longitude"], row["latitude"]))
    return NewEvent(row["ranch_id"], "animal_unfenced", row["seen_at"], row["dev_eui"], details=details)
