"""Loads the plans of a ranch's herds."""

import uuid
from collections.abc import Collection
from dataclasses import replace

import msgspec

from cuesta.domain.reverting import list_release_ids
from cuesta.domain.schedules import Schedule
from cuesta.domain.state import Cohort, Herd, PlanState
from cuesta.domain.timelines import Timeline
from cuesta.storage.plans.change_records import fetch_patches
from cuesta.storage.ranches.transactions import RanchSnapshot

decode_timeline = msgspec.json.Decoder(Timeline).decode

_SELECT_PLANS = """
    SELECT last_version, herd_key, herd_id, moves::text, version, source_keys, ARRAY(
        WITH members AS MATERIALIZED (
            SELECT cohort_id, string_agg(dev_eui, ' ') AS dev_euis FROM collars
            WHERE $2 AND ranch_id = $1 AND herd_id = h.herd_id GROUP BY cohort_id
        )
        SELECT (
            cohort_id, herd_key, coalesce(dev_euis, ''), individual_moves::text,
            versions, start_times, move_keys
        ) FROM cohorts LEFT JOIN members USING (cohort_id) WHERE ranch_id = $1 AND herd_key = h.herd_key
    ) AS cohorts
    FROM ranches r LEFT JOIN herds h ON h.ranch_id = $1 AND {} WHERE r.ranch_id = $1 ORDER BY herd_id
"""


async def load_plans(
    ranch: RanchSnapshot, herd_ids: Collection[str | None] | None = None, *, with_collars: bool = True
) -> PlanState:
    """Load the herds of `herd_ids` that exist, or all herds. Without collars, no cohort has a DevEUI."""
    rows = await ranch.connection.fetch(
        _SELECT_PLANS.format("$3::text[] IS NULL" if herd_ids is None else "herd_id = ANY ($3)"),
        ranch.ranch_id,
        with_collars,
        herd_ids,
    )
    herds = {
        key: Herd(key, herd_id, decode_timeline(moves), version, source_keys)
        for _, key, herd_id, moves, version, source_keys, _ in rows
        if key is not None
    }
    cohorts = [
        Cohort(cohort_id, herd_key, frozenset(dev_euis.split()), Schedule(*schedule), decode_timeline(moves))
        for cohort_id, herd_key, dev_euis, moves, *schedule in sorted(
            cohort for row in rows for cohort in row["cohorts"]
        )
    ]
    last_version = rows[0]["last_version"]
    state = PlanState(str(uuid.uuid4()), ranch.plan_time, last_version, herds, cohorts).drop_past_moves()
    return replace(state, release_patches=await fetch_patches(ranch, list_release_ids(state)))


async def load_collar_plans(
    ranch: RanchSnapshot, dev_euis: Collection[str], herd_ids: Collection[str | None] = ()
) -> PlanState:
    """Load the herds of the active collars among `dev_euis`, and those of `herd_ids`."""
    rows = await ranch.connection.fetch(
        "SELECT DISTINCT herd_id FROM collars WHERE ranch_id = $1 AND dev_eui = ANY ($2) AND cohort_id <> ''",
        ranch.ranch_id,
        dev_euis,
    )
    return await load_plans(ranch, {*herd_ids, *(row["herd_id"] for row in rows)})
