"""Reads herds with their readiness and the progress of their plans. The cost does not depend on history."""

from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from itertools import takewhile

from cuesta.domain.state import Cohort, Herd, PlanState
from cuesta.domain.status import Readiness, get_collar_readiness, get_delivery_state, get_herd_readiness
from cuesta.domain.timelines import Move, list_live_moves
from cuesta.storage.collars.groups import CollarGroup, fetch_collar_groups
from cuesta.storage.edits.progress import Progress
from cuesta.storage.plans.loading import load_plans
from cuesta.storage.ranches.transactions import RanchSnapshot


@dataclass(frozen=True, slots=True)
class HerdStatus:
    herd: Herd
    moves: list[tuple[Move, Progress]]  # The due one, which may be `NO_MOVE`, and then the pending ones.
    readiness_counts: Counter[Readiness]
    synced_count: int
    penned_count: int
    escaped_count: int
    may_still_switch_count: int

    @property
    def due_move(self) -> Move:
        return self.moves[0][0]

    @property
    def readiness(self) -> Readiness:
        return get_herd_readiness(self.readiness_counts, bool(self.due_move.fence_digest))

    @property
    def stored_until(self) -> float | None:
        stored = takewhile(lambda entry: entry[1].counts.keys() == {"stored"}, self.moves[1:])
        return max((move.starts_at for move, _ in stored), default=None)


async def list_herds(ranch: RanchSnapshot, *, after: str | None = None, limit: int) -> list[HerdStatus]:
    query = "SELECT herd_id FROM herds WHERE ranch_id = $1 AND herd_id > $2 ORDER BY herd_id LIMIT $3"
    rows = await ranch.connection.fetch(query, ranch.ranch_id, after or "", limit)
    return await fetch_herds(ranch, [row["herd_id"] for row in rows])


async def fetch_herds(ranch: RanchSnapshot, herd_ids: Collection[str] | None) -> list[HerdStatus]:
    """Return the herds of `herd_ids` that exist, or all herds, in the order of their ids."""
    state = await load_plans(ranch, herd_ids, with_collars=False)
    cohorts = {cohort.cohort_id: cohort for cohort in state.cohorts}
    members = defaultdict(list)
    withdrawn_versions = set()
    for group in await fetch_collar_groups(ranch.connection, ranch.ranch_id, ranch.now, herd_ids):
        cohort, facts = cohorts[group.cohort_id], group.facts
        members[cohort.herd_key].append((cohort, group))
        if facts.confirmed_version < facts.stored_version not in cohort.schedule.versions:
            withdrawn_versions.add(facts.stored_version)
    withdrawn_edits = await _fetch_edit_ids(ranch, withdrawn_versions) if withdrawn_versions else {}
    return [_summarize_herd(state, herd, members[key], withdrawn_edits) for key, herd in state.herds.items()]


async def _fetch_edit_ids(ranch: RanchSnapshot, versions: Collection[int]) -> dict[int, set[str]]:
    query = """
        SELECT version, array_agg(edit_id) FROM versions
        WHERE ranch_id = $1 AND version = ANY ($2) GROUP BY 1
    """
    rows = await ranch.connection.fetch(query, ranch.ranch_id, versions)
    return {version: set(edit_ids) for version, edit_ids in rows}


def _summarize_herd(
    state: PlanState,
    herd: Herd,
    members: Sequence[tuple[Cohort, CollarGroup]],
    withdrawn_edits: Mapping[int, set[str]],
) -> HerdStatus:
    moves = [(move, Progress()) for move in list_live_moves(herd.moves, state.now)]
    progress_by_step = {(max(move.starts_at, state.now), move.key): progress for move, progress in moves}
    readiness_counts: Counter[Readiness] = Counter()
    synced_count = penned_count = switch_count = 0
    for cohort, (_, count, _, _, facts) in members:
        steps, versions = state.list_steps(cohort), cohort.schedule.versions
        for step, version in zip(steps, versions, strict=True):
            if progress := progress_by_step.get((step.starts_at, step.move.key)):
                progress.add(get_delivery_state(facts, version, step is steps[0]), version, count)
        readiness_counts[get_collar_readiness(facts, versions[0])] += count
        synced_count += count * facts.is_synced
        penned_count += count * steps[0].is_individual
        if facts.stored_version > facts.confirmed_version and facts.stored_version in withdrawn_edits:
            edit_ids = withdrawn_edits[facts.stored_version]
            switch_count += count * edit_ids.isdisjoint(step.move.edit_id for step in steps)
    escaped_count = sum(group.escaped_count for _, group in members)
    return HerdStatus(herd, moves, readiness_counts, synced_count, penned_count, escaped_count, switch_count)
