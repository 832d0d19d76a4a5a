"""The event for lagging collars that are about to deviate from their plan. A herd gets one for each time."""

from collections import defaultdict
from collections.abc import Mapping
from dataclasses import replace

from cuesta.domain.state import PlanState
from cuesta.domain.timelines import list_due_moves
from cuesta.risk.deviations import find_imminent_deviations
from cuesta.risk.fence_graphs import DELIVERY_TIME_S
from cuesta.storage.collars.selections import Selections, build_collar_join, encode_selections
from cuesta.storage.connection.database import Database
from cuesta.storage.connection.threads import compute_in_transaction
from cuesta.storage.plans.loading import load_plans
from cuesta.storage.ranches.event_log import NewEvent, append_events
from cuesta.storage.ranches.transactions import read_ranch
from cuesta.storage.risks.assessments import load_assessment_inputs
from cuesta.storage.risks.holdings import fetch_holdings

LAG_TIMEOUT_S = 1800

# A collar lags if it has made no progress with a change, or has lacked its due version, for `LAG_TIMEOUT_S`.
_SELECT_LAGGING_COLLARS = f"""
    SELECT c.ranch_id, dev_eui, herd_id FROM {build_collar_join()} WHERE (
        SELECT queued_at < now - {LAG_TIMEOUT_S} OR greatest(confirmed_version, stored_version) < versions[1]
            AND start_times[1] < now - {LAG_TIMEOUT_S}
        FROM cohorts WHERE cohort_id = c.cohort_id
    ) AND EXISTS (SELECT FROM contacts WHERE dev_eui = c.dev_eui OFFSET 0)
"""
_SELECT_ANNOUNCED = f"""
    SELECT details ->> 'herd_id', (details ->> 'activate_at')::float8 FROM events
    WHERE ranch_id = $1 AND type = 'collars_off_plan' AND occurred_at >= $2::float8 - {DELIVERY_TIME_S}
"""


async def poll_lagging_collars(
    database: Database, times: Mapping[str, float], selections: Selections
) -> dict[str, dict[str, str]]:
    """Return the herd ids of the selected collars that lag, by ranch id and DevEUI."""
    lagging: defaultdict[str, dict[str, str]] = defaultdict(dict)
    if selections := {key: dev_euis for key, dev_euis in selections.items() if dev_euis != []}:
        arguments = encode_selections(times, selections)
        for ranch_id, dev_eui, herd_id in await database.poll(
            _SELECT_LAGGING_COLLARS, *arguments, reuses_plans=True
        ):
            lagging[ranch_id][dev_eui] = herd_id
    return lagging


async def announce_off_plan_collars(
    database: Database, ranch_id: str, herd_ids: Mapping[str, str], now: float
) -> None:
    """`herd_ids` is the ranch's entry in the result of `poll_lagging_collars`."""
    async with read_ranch(database, ranch_id, lambda: now) as ranch:
        plans = await load_plans(ranch, set(herd_ids.values()), with_collars=False)
        holdings = await fetch_holdings(ranch, list(herd_ids))
        plans, circumstances = await load_assessment_inputs(ranch, _drop_distant_moves(plans), holdings)
        dev_euis = await compute_in_transaction(
            ranch.connection, find_imminent_deviations, plans, circumstances
        )
    if not dev_euis:
        return
    async with database.write() as connection:
        announced = set(map(tuple, await connection.fetch(_SELECT_ANNOUNCED, ranch_id, now)))
        events = []
        for (herd_id, activate_at), collars in sorted(dev_euis.items()):
            if (herd_id, activate_at) not in announced:
                details = {"herd_id": herd_id, "activate_at": activate_at, "collar_count": len(collars)}
                events.append(NewEvent(ranch_id, "collars_off_plan", now, None, None, details))
        await append_events(connection, events)


def _drop_distant_moves(plans: PlanState) -> PlanState:
    """This runs in the process that answers uplinks, which must not decode the fences of a whole season."""
    until = plans.now + DELIVERY_TIME_S
    return plans.put_herds(
        replace(herd, moves=list_due_moves(herd.moves, until)) for herd in plans.herds.values()
    )
