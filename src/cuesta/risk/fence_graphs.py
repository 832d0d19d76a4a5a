"""Every fence that a collar can enforce now or later, and every transition between those fences.

A collar that follows its plan has only the plan's fences and transitions, which `exposures` lists once for
a whole herd. A fence graph has the others: those of a collar that has missed a change, that stores a dropped
move, or whose animal is still in an earlier fence.
"""

from bisect import bisect_right
from collections.abc import Iterator, Mapping, Sequence
from functools import cache, cached_property
from math import inf
from operator import attrgetter
from typing import NamedTuple

from cuesta.domain.holdings import Holding, Transition
from cuesta.domain.state import Cohort, PlanState
from cuesta.domain.timelines import digest_fence, list_due_moves
from cuesta.geometry.polygons import is_covered
from cuesta.protocol.fence import NO_FENCE, Fence
from cuesta.protocol.handover import MAX_OPEN_FENCE_COUNT
from cuesta.risk.inputs import MoveContent
from cuesta.risk.warnings import MoveReference

# A collar in coverage gets a change of its plan well within this time.
DELIVERY_TIME_S = 3600


class CohortPlan:
    """The plan of one cohort. Only the steps that a caller asks for are looked up."""

    def __init__(self, plans: PlanState, cohort: Cohort, contents: Mapping[str, MoveContent]) -> None:
        self.herd = plans.get_herd_of(cohort)
        self.steps = plans.list_steps(cohort)
        self._now = plans.now
        self._individual_moves = cohort.individual_moves
        self._contents = contents
        self.get_transition = cache(self._build_transition)

    def find_index(self, time: float) -> int:
        """Return the index of the step that applies at `time`, which is 0 for any time that has come."""
        return bisect_right(self.steps, max(time, self._now), key=attrgetter("starts_at")) - 1

    def get_fence(self, index: int) -> Fence:
        return self._contents[self.steps[index].move.edit_id].fence

    def _build_transition(self, index: int) -> Transition:
        """Return the planned transition into the step at `index`. That of the due step has no origin."""
        step = self.steps[index]
        content = self._contents[step.move.edit_id]
        if index == 0:
            return Transition(0, NO_FENCE, content.fence, content.requests_handover)
        return Transition(step.starts_at, self.get_fence(index - 1), content.fence, content.requests_handover)

    def refer_to_step(self, index: int) -> MoveReference:
        starts_at, move, _ = self.steps[index]
        paddock_name = self._contents[move.edit_id].paddock_name
        return MoveReference(move.key, starts_at if index else None, paddock_name, move.edit_id)

    def has_move(self, move: Transition, holding: Holding) -> bool:
        """Return whether the plan has the fence of `move` at its time, or had it if that time has come."""
        if not move.activate_at:
            ended_at = self._end_times.get(digest_fence(move.fence), -inf)
            return ended_at >= dict(holding.start_times).get(move.fence, 0)
        index = self.find_index(move.activate_at)
        return (self.steps[index].starts_at, self.get_fence(index)) == (move.activate_at, move.fence)

    def is_imminent(self, time: float) -> bool:
        """Return whether `time` can come before a change of the plan has reached a collar in coverage."""
        return time < self._now + DELIVERY_TIME_S

    @cached_property
    def _end_times(self) -> dict[str, float]:
        """Return, by fence digest, when the last move to each fence that has been due was replaced."""
        times = [(inf, self.steps[0].move.fence_digest)]
        for timeline in (self.herd.moves, self._individual_moves):
            moves = list_due_moves(timeline, self._now)
            ends = [*(move.starts_at for move in moves[1:]), inf]
            times += zip(ends, (move.fence_digest for move in moves), strict=False)
        return {digest: time for time, digest in sorted(times)}


class DroppedMove(NamedTuple):
    activate_at: float  # 0 if the time has come.
    fence: Fence


class FenceGraph(NamedTuple):
    fences: Sequence[Fence] = ()  # These can be active, open, stored or in flight.
    dropped_moves: Sequence[DroppedMove] = ()
    # These transitions happen only if the plan does not reach the collar in time.
    late_transitions: Sequence[Transition] = ()
    # These transitions start in a fence that handovers keep open, so no delivery prevents them.
    straggling_transitions: Sequence[Transition] = ()

    def subtract(self, other: "FenceGraph") -> "FenceGraph":
        return FenceGraph._make(
            [element for element in elements if element not in known_elements]
            for elements, known_elements in zip(self, map(set[object], other), strict=True)
        )


def build_fence_graph(holding: Holding, plan: CohortPlan) -> FenceGraph:
    """Return what a collar with `holding` can do besides following `plan`.

    The arrival at the due fence is omitted, because `WalkAssessor` assesses it with the animals' positions.
    """
    if not holding.is_heard:
        return FenceGraph()
    dropped_moves = dict.fromkeys(
        DroppedMove(move.activate_at, move.fence)
        for move in holding.moves
        if not plan.has_move(move, holding)
    )
    late_transitions = [*holding.scheduled, *_list_unconfirmed_transitions(holding, plan.get_fence(0))]
    straggling_transitions: list[Transition] = []
    keeps_open_fences = _keeps_origin(holding, plan.get_transition(0)._replace(origin=holding.active))
    for held_from, origin in dict.fromkeys(
        [*((0, fence) for fence in holding.present_fences), *dropped_moves]
    ):
        is_open = keeps_open_fences and not held_from and origin in holding.open_fences
        for transition, is_straggling in _list_returns_to_plan(
            holding, plan, origin, held_from, is_open=is_open
        ):
            (straggling_transitions if is_straggling else late_transitions).append(transition)
    return FenceGraph(
        fences=list(dict.fromkeys(holding.list_possible_fences(inf))),
        dropped_moves=list(dropped_moves),
        late_transitions=list(dict.fromkeys(late_transitions)),
        straggling_transitions=straggling_transitions,
    )


def is_unfenced(holding: Holding, transition: Transition) -> bool:
    """Return whether `transition` can leave a contained animal unfenced until it enters the new fence."""
    origin, fence = transition.origin, transition.fence
    if not (origin.rings and fence.rings):
        return False
    return not (_keeps_origin(holding, transition) or is_covered(origin, fence))


def _keeps_origin(holding: Holding, transition: Transition) -> bool:
    """Return whether the collar still enforces the origin after `transition`, with its open fences."""
    origin, fence = transition.origin, transition.fence
    return origin == fence or (transition.requests_handover and holding.can_hand_over(origin, fence))


def _list_unconfirmed_transitions(holding: Holding, due_fence: Fence) -> Iterator[Transition]:
    """Yield the transitions into the moves whose time has come. The collar can have missed any of them."""
    origins = dict.fromkeys((holding.active, *holding.open_fences))
    for move in holding.moves:
        if not move.activate_at:
            if move.fence != due_fence:
                yield from (move._replace(origin=origin) for origin in origins)
            origins[move.fence] = None


def _list_returns_to_plan(
    holding: Holding, plan: CohortPlan, origin: Fence, held_from: float, *, is_open: bool
) -> Iterator[tuple[Transition, bool]]:
    """Yield the transitions without a handover from `origin`, which is held from `held_from`, into `plan`.

    Each comes with whether handovers keep `origin` open from now until it. The plan can arrive during the
    step that applies at `held_from`, the next one, or any imminent one. The later steps follow as time
    passes. A collar gets the steps that it has missed if their handovers lead to the due one.
    """
    first_index = plan.find_index(held_from)
    if not origin.rings or origin == plan.get_fence(first_index):
        return
    for index in range(first_index, len(plan.steps))[: MAX_OPEN_FENCE_COUNT + 1]:
        planned = plan.get_transition(index)
        is_near = index <= first_index + 1 or plan.is_imminent(planned.activate_at)
        may_straggle = is_open and not held_from
        if not (is_near or (may_straggle and not is_unfenced(holding, planned))):
            return
        transition = planned._replace(origin=origin, activate_at=max(held_from, planned.activate_at))
        is_open = is_open and (index == 0 or _keeps_origin(holding, planned))
        is_open = is_open or _keeps_origin(holding, transition)
        if transition.activate_at and not is_open:
            yield transition, may_straggle
