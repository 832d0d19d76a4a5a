"""Finds the due and pending fences that newly saved hazards meet."""

import asyncio
from collections import Counter
from collections.abc import Sequence
from functools import cache

from cuesta.geometry.landmarks import Landmark
from cuesta.geometry.warnings import list_nearby_hazards
from cuesta.schema.changes import HazardConflict
from cuesta.server.api.context import ApiContext
from cuesta.storage.edits.edit_records import fetch_edits
from cuesta.storage.plans.loading import load_plans
from cuesta.storage.ranches.event_log import NewEvent
from cuesta.storage.ranches.features import FeatureRecord


async def find_hazard_conflicts(
    context: ApiContext, ranch_id: str, features: Sequence[FeatureRecord]
) -> tuple[list[HazardConflict], list[NewEvent]]:
    """Return each conflict with the hazards among `features`, and one event per herd and hazard."""
    if not (
        hazards := [
            Landmark(each.name, "hazard", each.geometry) for each in features if each.kind == "hazard"
        ]
    ):
        return [], []
    async with context.read_ranch(ranch_id) as ranch:
        state = await load_plans(ranch)
        plans = [(herd, state.list_herd_steps(herd), 0) for herd in state.herds.values()]
        plans += [
            (state.get_herd_of(each), state.list_steps(each), len(each.dev_euis)) for each in state.cohorts
        ]
        counts: Counter[tuple[float, str, str]] = Counter()
        for herd, steps, count in plans:
            counts.update(
                {(time, herd.herd_id, move.edit_id): count for time, move, _ in steps if move.fence_digest}
            )
        edits = await fetch_edits(ranch, {edit_id for _, _, edit_id in counts})

    def list_conflicts() -> list[HazardConflict]:
        list_names = cache(lambda fence: list_nearby_hazards(fence, hazards))
        return [
            HazardConflict.model_validate(
                {
                    **vars(edits[edit_id]),
                    "herd_id": herd_id,
                    "activate_at": time if time > state.now else None,
                    "has_fence": True,
                    "collar_count": count,
                    "hazard_name": name,
                }
            )
            for (time, herd_id, edit_id), count in sorted(counts.items())
            for name in list_names(edits[edit_id].fence)
        ]

    conflicts = await asyncio.to_thread(list_conflicts)
    first_conflicts = {(each.herd_id, each.hazard_name): each for each in reversed(conflicts)}
    events = []
    for each in reversed(first_conflicts.values()):
        details = each.model_dump(include={"herd_id", "paddock_name", "hazard_name"})
        details["activate_at"] = each.activate_at and each.activate_at.timestamp()
        events.append(NewEvent(ranch_id, "hazard_conflict", ranch.now, None, each.edit_id, details))
    return conflicts, events
