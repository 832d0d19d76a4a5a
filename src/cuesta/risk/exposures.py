"""Breaks plans down into exposures: the facts about one move from which a risk can arise.

Listing them takes no geometry. An operation is assessed by the exposures that it gives to collars that did
not have them, so the moves that it leaves unchanged cost almost nothing.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import cache
from itertools import pairwise
from typing import Literal, NamedTuple

from msgspec import structs

from cuesta.domain.state import Cohort, Herd, PlanState
from cuesta.domain.timelines import NO_MOVE, Move, Step, count_own_steps

# "land": the animals get the fence of a move. "walk": they reach a pending move from the one before it.
# "arrival": they reach the due move from whatever their collars hold.
ExposureKind = Literal["land", "walk", "arrival"]


class Exposure(NamedTuple):
    kind: ExposureKind
    step: Step
    previous_move: Move
    herd: Herd
    dev_euis: frozenset[str]
    is_whole_herd: bool  # It is on the herd's own timeline, so it also exists without collars.

    @property
    def identity(self) -> tuple[str, float, int, str]:
        """Equal for the copies of a move in other herds, and for a move that is assigned again."""
        return self.kind, self.step.starts_at, self.step.move.key, self.previous_move.fence_digest


def list_exposures(plans: PlanState) -> list[Exposure]:
    cohorts: defaultdict[str, list[Cohort]] = defaultdict(list)
    for cohort in plans.cohorts:
        cohorts[cohort.herd_key].append(cohort)
    return [
        each for key, herd in plans.herds.items() for each in _list_herd_exposures(plans, herd, cohorts[key])
    ]


def list_new_exposures(before: PlanState, after: PlanState) -> list[Exposure]:
    """Return the exposures of `after`, each reduced to the collars that did not have it in `before`."""
    earlier_collars: defaultdict[object, set[frozenset[str]]] = defaultdict(set)
    earlier_herd_keys: defaultdict[object, set[str]] = defaultdict(set)
    for exposure in list_exposures(before):
        earlier_collars[exposure.identity].add(exposure.dev_euis)
        if exposure.is_whole_herd:
            earlier_herd_keys[exposure.identity].add(exposure.herd.key)
    # Most moves of a plan have the same collars.
    subtract_collars = cache(frozenset.difference)
    unite_collars = cache(lambda identity: _unite_sets(list(earlier_collars[identity])))
    exposures = []
    for exposure in list_exposures(after):
        herd, identity = exposure.herd, exposure.identity
        timeline_keys = [herd.key] if herd.key in before.herds else herd.source_keys[:1]
        if exposure.is_whole_herd and earlier_herd_keys[identity].isdisjoint(timeline_keys):
            exposures.append(exposure)
        elif dev_euis := subtract_collars(exposure.dev_euis, unite_collars(identity)):
            exposures.append(exposure._replace(dev_euis=dev_euis, is_whole_herd=False))
    return exposures


def _unite_sets(sets: Sequence[frozenset[str]]) -> frozenset[str]:
    return sets[0] if len(sets) == 1 else frozenset().union(*sets)


def _list_herd_exposures(plans: PlanState, herd: Herd, cohorts: Sequence[Cohort]) -> Iterator[Exposure]:
    # The collars that follow the herd's timeline from each time on.
    followers: defaultdict[float, list[frozenset[str]]] = defaultdict(list)
    for cohort in cohorts:
        steps = plans.list_steps(cohort)
        own_count = count_own_steps(steps) if cohort.individual_moves else 0
        if cohort.restated_edit_id not in (None, steps[0].move.edit_id):
            # The collars get the due fence from an edit of their own, which can be urgent.
            restated_move = structs.replace(steps[0].move, edit_id=cohort.restated_edit_id)
            steps, own_count = [steps[0]._replace(move=restated_move), *steps[1:]], max(own_count, 1)
        for previous_move, step in _pair_steps(steps[:own_count]):
            yield from _list_step_exposures(step, previous_move, herd, cohort.dev_euis, is_whole_herd=False)
        if own_count < len(steps):
            followers[steps[own_count].starts_at].append(cohort.dev_euis)
    dev_euis: frozenset[str] = frozenset()
    for previous_move, step in _pair_steps(plans.list_herd_steps(herd)):
        if joining := followers.get(step.starts_at):
            dev_euis = dev_euis.union(*joining)
        yield from _list_step_exposures(step, previous_move, herd, dev_euis, is_whole_herd=True)


def _pair_steps(steps: Sequence[Step]) -> Iterator[tuple[Move | None, Step]]:
    """Yield each step with the move before it, which is None for the due step."""
    if steps:
        yield None, steps[0]
    yield from ((previous.move, step) for previous, step in pairwise(steps))


def _list_step_exposures(
    step: Step, previous_move: Move | None, herd: Herd, dev_euis: frozenset[str], *, is_whole_herd: bool
) -> Iterator[Exposure]:
    if step.move.fence_digest:
        yield Exposure("land", step, NO_MOVE, herd, dev_euis, is_whole_herd)
    if previous_move is None:
        yield Exposure("arrival", step, NO_MOVE, herd, dev_euis, is_whole_herd)
    elif previous_move.fence_digest not in ("", step.move.fence_digest):
        yield Exposure("walk", step, previous_move, herd, dev_euis, is_whole_herd)
