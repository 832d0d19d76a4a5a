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


async def load_plans(
    ranch: RanchSnapshot, herd_ids: Collection[str | None] | None = None, *, with_collars: bool = True
) -> PlanState:
    """Load the herds of `herd_ids` that exist, or all herds. Without collars, no cohort has a DevEUI."""
    connection, ranch_id = ranch.connection, ranch.ranch_id
    herd_rows = await connection.fetch(
        """
        SELECT last_version, herd_key, herd_id, moves::text, version, source_keys FROM ranches r
        LEFT JOIN herds h ON h.ranch_id = $1 AND (herd_id = ANY ($2) OR $2 IS NULL)
        WHERE r.ranch_id = $1 ORDER BY herd_id
        """,
        ranch_id,
        herd_ids,
    )
    herds = {
        key: Herd(key, herd_id, decode_timeline(moves), version, source_keys)
        for _, key, herd_id, moves, version, source_keys in herd_rows
        if key is not None
    }
    cohort_rows = await connection.fetch(
        """
        WITH members AS MATERIALIZED (
            SELECT cohort_id, array_agg(dev_eui) AS dev_euis FROM collars
            WHERE ranch_id = $1 AND herd_id = ANY ($3) GROUP BY cohort_id
        )
        SELECT cohort_id, herd_key, dev_euis, individual_moves::text, versions, start_times, move_keys
        FROM cohorts LEFT JOIN members USING (cohort_id)
        WHERE ranch_id = $1 AND herd_key = ANY ($2) ORDER BY cohort_id
        """,
        ranch_id,
        list(herds),
        [herd.herd_id for herd in herds.values() if with_collars],
    )
    cohorts = [
        Cohort(cohort_id, herd_key, frozenset(dev_euis or ()), Schedule(*schedule), decode_timeline(moves))
        for cohort_id, herd_key, dev_euis, moves, *schedule in cohort_rows
    ]
    last_version = herd_rows[0]["last_version"]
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
