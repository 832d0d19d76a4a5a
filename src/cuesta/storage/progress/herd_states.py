"""Reads herds with their readiness and the progress of their plans. The cost does not depend on history."""

from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from itertools import takewhile
from math import inf
from typing import NamedTuple

from cuesta.domain.state import Cohort, Herd, PlanState
from cuesta.domain.status import (
    AnimalState,
    CollarFacts,
    Readiness,
    get_collar_readiness,
    get_delivery_state,
    get_herd_readiness,
)
from cuesta.domain.timelines import Move, Timeline, get_due_move, list_pending_moves
from cuesta.storage.collars.animal_states import AnimalReport, fetch_animal_states
from cuesta.storage.collars.status_counts import AnimalGroup, fetch_animal_groups
from cuesta.storage.plans.loading import load_plans
from cuesta.storage.progress.edit_progress import Progress
from cuesta.storage.ranches.transactions import RanchSnapshot


class Member(NamedTuple):
    """All that one collar contributes to the status of its herd."""

    cohort_id: str | None
    facts: CollarFacts
    animal_state: AnimalState | None


class _CohortPlan(NamedTuple):
    versions: Mapping[tuple[float, int], int]  # The key is the start time and the move key of a step.
    horizon_at: float  # The herd's moves after this time apply to the cohort, but have no version yet.
    collar_counts: Counter[CollarFacts]


@dataclass(frozen=True, slots=True)
class HerdStatus:
    herd: Herd
    plans: PlanState  # The plans of all herds that were read together, without their collars.
    cohort_plans: Sequence[_CohortPlan]
    readiness_counts: Counter[Readiness]
    synced_count: int
    penned_count: int
    animal_counts: Counter[AnimalState | None]

    @property
    def now(self) -> float:
        return self.plans.now

    @property
    def due_move(self) -> Move:
        return get_due_move(self.herd.moves, self.now)

    @property
    def pending_moves(self) -> Timeline:
        return list_pending_moves(self.herd.moves, self.now)

    @property
    def readiness(self) -> Readiness:
        return get_herd_readiness(self.readiness_counts, bool(self.due_move.fence_digest))

    @property
    def stored_until(self) -> float | None:
        stored = takewhile(
            lambda move: self.count_progress(move).counts.keys() == {"stored"}, self.pending_moves
        )
        return max((move.starts_at for move in stored), default=None)

    def count_progress(self, move: Move) -> Progress:
        """Count the collars to which the herd's due or pending `move` applies."""
        progress = Progress()
        step = (max(move.starts_at, self.now), move.key)
        for versions, horizon_at, collar_counts in self.cohort_plans:
            if (version := 0 if move.starts_at > horizon_at else versions.get(step)) is not None:
                for facts, count in collar_counts.items():
                    state = get_delivery_state(facts, version, move.starts_at <= self.now)
                    progress.add(state, version, count)
        return progress


async def list_herd_ids(ranch: RanchSnapshot, *, after: str | None = None, limit: int) -> list[str]:
    query = "SELECT herd_id FROM herds WHERE ranch_id = $1 AND herd_id > $2 ORDER BY herd_id LIMIT $3"
    rows = await ranch.connection.fetch(query, ranch.ranch_id, after or "", limit)
    return [row["herd_id"] for row in rows]


async def fetch_herds(ranch: RanchSnapshot, herd_ids: Collection[str] | None) -> list[HerdStatus]:
    """Return the herds of `herd_ids` that exist, or all herds, in the order of their ids."""
    state = await load_plans(ranch, herd_ids, with_collars=False)
    groups = await fetch_animal_groups(ranch.connection, ranch.ranch_id, ranch.now, list(state.herds_by_id))
    return await summarize_herds(ranch, state, groups)


async def summarize_herds(
    ranch: RanchSnapshot, state: PlanState, groups: Sequence[AnimalGroup]
) -> list[HerdStatus]:
    cohorts = {cohort.cohort_id: cohort for cohort in state.cohorts}
    reports = [
        AnimalReport(
            ranch.ranch_id,
            cohort.schedule.versions[0],
            bool(state.list_steps(cohort)[0].move.fence_digest),
            group.animal_facts,
        )
        for group in groups
        for cohort in [cohorts[group.cohort_id]]
    ]
    animal_states = await fetch_animal_states(ranch.connection, reports)
    members: defaultdict[str, Counter[Member]] = defaultdict(Counter)
    for group, report in zip(groups, reports, strict=True):
        member = Member(group.cohort_id, group.facts, animal_states[report])
        members[cohorts[group.cohort_id].herd_key][member] += group.collar_count
    return [summarize_herd(state, herd, cohorts, members[herd.key]) for herd in state.herds.values()]


def summarize_herd(
    state: PlanState, herd: Herd, cohorts: Mapping[str | None, Cohort], members: Mapping[Member, int]
) -> HerdStatus:
    """`cohorts` has those of `state` by id, and `members` the number of the herd's collars of each kind."""
    counts_by_cohort: defaultdict[str | None, Counter[CollarFacts]] = defaultdict(Counter)
    animal_counts: Counter[AnimalState | None] = Counter()
    for (cohort_id, facts, animal_state), count in members.items():
        counts_by_cohort[cohort_id][facts] += count
        animal_counts[animal_state] += count
    plans = []
    readiness_counts: Counter[Readiness] = Counter()
    synced_count = penned_count = 0
    for cohort_id, collar_counts in counts_by_cohort.items():
        cohort = cohorts[cohort_id]
        steps = state.list_steps(cohort)
        versions = cohort.schedule.versions
        step_keys = ((step.starts_at, step.move.key) for step in steps)
        horizon_at = cohort.schedule.start_times[-1] if len(versions) < len(steps) else inf
        plans.append(_CohortPlan(dict(zip(step_keys, versions, strict=False)), horizon_at, collar_counts))
        for facts, count in collar_counts.items():
            readiness_counts[get_collar_readiness(facts, versions[0])] += count
            synced_count += count * facts.is_synced
            penned_count += count * steps[0].is_individual
    return HerdStatus(herd, state, plans, readiness_counts, synced_count, penned_count, animal_counts)
