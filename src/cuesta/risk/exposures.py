"""Breaks plans down into exposures: the facts about one move from which a risk can arise.

Listing them takes hardly any geometry. An operation is assessed by the exposures that it gives to collars
that did not have them, so the moves that it leaves unchanged cost almost nothing.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from functools import cache
from itertools import pairwise, takewhile
from math import inf
from typing import Literal, NamedTuple

from msgspec import structs

from cuesta.domain.openings import has_walkable_opening
from cuesta.domain.schedules import MOVE_HORIZON
from cuesta.domain.state import Cohort, Herd, PlanState
from cuesta.domain.timelines import NO_MOVE, Move, Step, count_own_steps
from cuesta.geometry.polygons import is_covered
from cuesta.risk.inputs import MoveContent

# With "land", the animals get the fence of a move. With "walk", they reach a pending move from the one before
# it. With "arrival", they reach the due move from whatever their collars hold. With "straggling", a pending
# move without a handover closes an earlier fence that can still be open.
ExposureKind = Literal["land", "walk", "arrival", "straggling"]
Contents = Mapping[str, MoveContent]


class Exposure(NamedTuple):
    kind: ExposureKind
    step: Step
    previous_move: Move
    herd: Herd
    dev_euis: frozenset[str]
    is_whole_herd: bool  # The exposure is on the herd's own timeline, so it also exists without collars.

    @property
    def identity(self) -> tuple[str, float, int, str]:
        """Return a value that is equal for the copies of a move in other herds, and for a move that is
        assigned again.
        """
        return self.kind, self.step.starts_at, self.step.move.key, self.previous_move.fence_digest


def list_exposures(plans: PlanState, contents: Contents, until: float = inf) -> list[Exposure]:
    """Return all exposures, except those of the herds' own moves after `until`."""
    cohorts: defaultdict[str, list[Cohort]] = defaultdict(list)
    for cohort in plans.cohorts:
        cohorts[cohort.herd_key].append(cohort)
    exposures: list[Exposure] = []
    for key, herd in plans.herds.items():
        exposures += _list_herd_exposures(plans, herd, cohorts[key], contents, until)
    return exposures


def list_new_exposures(before: PlanState, after: PlanState, contents: Contents) -> list[Exposure]:
    """Return the exposures of `after`, each reduced to the collars that did not have it in `before`."""
    until = _find_last_affected_time(before, after)
    earlier_collars: defaultdict[object, set[frozenset[str]]] = defaultdict(set)
    earlier_herd_keys: defaultdict[object, set[str]] = defaultdict(set)
    for exposure in list_exposures(before, contents, until):
        earlier_collars[exposure.identity].add(exposure.dev_euis)
        if exposure.is_whole_herd:
            earlier_herd_keys[exposure.identity].add(exposure.herd.key)
    # Most moves of a plan have the same collars.
    subtract_collars = cache(frozenset.difference)
    unite_collars = cache(lambda identity: _unite_sets(list(earlier_collars[identity])))
    exposures = []
    for exposure in list_exposures(after, contents, until):
        herd, identity = exposure.herd, exposure.identity
        timeline_keys = [herd.key] if herd.key in before.herds else herd.source_keys[:1]
        if exposure.is_whole_herd and earlier_herd_keys[identity].isdisjoint(timeline_keys):
            exposures.append(exposure)
        elif dev_euis := subtract_collars(exposure.dev_euis, unite_collars(identity)):
            exposures.append(exposure._replace(dev_euis=dev_euis, is_whole_herd=False))
    return exposures


def _find_last_affected_time(before: PlanState, after: PlanState) -> float:
    """Return a time after which the herds' own moves have the same exposures in both states."""

    def list_members(plans: PlanState) -> list[object]:
        return [(cohort.herd_key, cohort.dev_euis, cohort.individual_moves) for cohort in plans.cohorts]

    if before.herds.keys() != after.herds.keys() or list_members(before) != list_members(after):
        return inf
    times = [after.now]
    for key, herd in after.herds.items():
        pairs = zip(
            reversed(before.list_herd_steps(before.herds[key])),
            reversed(after.list_herd_steps(herd)),
            strict=False,
        )
        common_steps = [step for step, _ in takewhile(lambda pair: pair[0] == pair[1], pairs)]
        # An exposure depends on at most MOVE_HORIZON earlier steps.
        times.append(common_steps[-MOVE_HORIZON - 1].starts_at if len(common_steps) > MOVE_HORIZON else inf)
    return max(times)


def _unite_sets(sets: Sequence[frozenset[str]]) -> frozenset[str]:
    return sets[0] if len(sets) == 1 else frozenset().union(*sets)


def _list_herd_exposures(
    plans: PlanState, herd: Herd, cohorts: Sequence[Cohort], contents: Contents, until: float
) -> Iterator[Exposure]:
    # The collars that follow the herd's timeline from each time on.
    followers: defaultdict[float, list[frozenset[str]]] = defaultdict(list)
    for cohort in cohorts:
        steps = plans.list_steps(cohort)
        own_count = count_own_steps(steps) if cohort.individual_moves else 0
        if cohort.restated_edit_id not in (None, steps[0].move.edit_id):
            # The collars get the due fence from an edit of their own, which can be urgent.
            restated_move = structs.replace(steps[0].move, edit_id=cohort.restated_edit_id)
            steps = [steps[0]._replace(move=restated_move), *steps[1:]]
            own_count = max(own_count, 1)
        for index, step in enumerate(steps[:own_count]):
            for kind, previous_move in _list_step_exposures(steps, index, contents):
                yield Exposure(kind, step, previous_move, herd, cohort.dev_euis, is_whole_herd=False)
        if own_count < len(steps):
            followers[steps[own_count].starts_at].append(cohort.dev_euis)
    dev_euis: frozenset[str] = frozenset()
    steps = plans.list_herd_steps(herd)
    for index, step in enumerate(steps):
        if step.starts_at > until:
            break
        if joining := followers.get(step.starts_at):
            dev_euis = dev_euis.union(*joining)
        for kind, previous_move in _list_step_exposures(steps, index, contents):
            yield Exposure(kind, step, previous_move, herd, dev_euis, is_whole_herd=True)


def _list_step_exposures(
    steps: Sequence[Step], index: int, contents: Contents
) -> Iterator[tuple[ExposureKind, Move]]:
    """Yield the kind and the previous move of each exposure of the step at `index`."""
    move = steps[index].move
    if move.fence_digest:
        yield "land", NO_MOVE
    if index == 0:
        yield "arrival", NO_MOVE
        return
    previous_move = steps[index - 1].move
    if previous_move.fence_digest in ("", move.fence_digest):
        return
    yield "walk", previous_move
    fence, requests_handover, *_ = contents[move.edit_id]
    if fence.rings and not requests_handover and is_covered(contents[previous_move.edit_id].fence, fence):
        yield from (("straggling", move) for move in _list_open_moves(steps[:index], contents))


def _list_open_moves(steps: Sequence[Step], contents: Contents) -> Iterator[Move]:
    """Yield the last of `steps`, and each earlier move from which handovers lead to it."""
    yield steps[-1].move
    for later, earlier in pairwise(reversed(steps[-MOVE_HORIZON:])):
        origin = contents[earlier.move.edit_id].fence
        fence, requests_handover, *_ = contents[later.move.edit_id]
        if origin != fence and not (requests_handover and has_walkable_opening(origin, fence)):
            return
        yield earlier.move
