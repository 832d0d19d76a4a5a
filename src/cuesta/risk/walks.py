"""The risks of the way from one fence into the next."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from functools import cache, partial

from cuesta.domain.handovers import list_excess_origins
from cuesta.domain.holdings import Holding, list_open_fences_after, may_lose_handover
from cuesta.domain.openings import has_walkable_opening
from cuesta.geometry.hazards import HazardHit, HazardIndex, exclude_hazards
from cuesta.geometry.polygons import group_by_containment, is_covered
from cuesta.protocol.fence import MAX_PREDECESSOR_COUNT, Fence, convert_to_degrees
from cuesta.risk.inputs import Circumstances, MoveContent
from cuesta.risk.warnings import Risk, Severity

AffectedCollars = dict[Risk, frozenset[str]]

_FENCE_REMOVED = Risk("fence_removed", "caution")
_ANIMALS_OUTSIDE = Risk("animals_outside", "caution")
_HANDOVER_STAYS_OPEN = Risk("handover_stays_open", "caution")
NO_HANDOVER = Risk("no_handover", "danger")
_FENCES_DO_NOT_JOIN = Risk("unfenced_walk", "danger", (("reason", "fences_do_not_join"),))
HANDOVER_OFF = Risk("unfenced_walk", "danger", (("reason", "handover_off"),))


def list_hazard_risks(code: str, severity: Severity, hits: Sequence[HazardHit]) -> list[Risk]:
    return [Risk(code, severity, hazards=tuple(hits))] if hits else []


def find_open_fence_risks(hazards: HazardIndex, open_fences: Iterable[Fence], fence: Fence) -> Iterator[Risk]:
    """Omit the hazards of which `fence` itself has an equally severe warning."""
    own_overlapping, own_nearby = hazards.find_near_fence(fence)
    for overlapping, nearby in map(hazards.find_near_fence, open_fences):
        code = "hazard_in_open_fence"
        yield from list_hazard_risks(code, "danger", exclude_hazards(overlapping, own_overlapping))
        yield from list_hazard_risks(
            code, "caution", exclude_hazards(nearby, [*own_overlapping, *own_nearby])
        )


class WalkAssessor:
    """It caches its results, because plans repeat their moves and most collars of a herd are alike."""

    def __init__(self, hazards: HazardIndex, circumstances: Circumstances) -> None:
        self._hazards = hazards
        self._holdings = circumstances.holdings
        self._positions = circumstances.holdings.positions
        incapable = frozenset[str]().union(
            *(
                group.dev_euis
                for group in circumstances.holdings.groups
                if not group.holding.supports_handover
            )
        )
        self._select_incapable = cache((incapable | circumstances.uncertain_dev_euis).intersection)
        self._list_excess_origins = cache(partial(list_excess_origins, circumstances.holdings))

    def assess_pending_move(
        self, origin: Fence, move: MoveContent, dev_euis: frozenset[str], origin_count: int
    ) -> AffectedCollars:
        """A risk of the move itself, whichever collars make it, maps to the very object `dev_euis`.

        `origin_count` is the number of joining fences from which collars make the move.
        """
        if not move.fence.rings:
            return {_FENCE_REMOVED: dev_euis}
        risk = _find_missing_handover(origin, move)
        if risk is None:
            risk = NO_HANDOVER
            if origin_count <= MAX_PREDECESSOR_COUNT:
                dev_euis = self._select_incapable(dev_euis)
            if not dev_euis:
                return {}
        if is_covered(origin, move.fence):
            return {}
        return dict.fromkeys([risk, *self._list_route_risks(origin, move.fence)], dev_euis)

    def assess_stragglers(self, earlier: Fence, fence: Fence, dev_euis: frozenset[str]) -> AffectedCollars:
        """Assess a pending move to `fence` that has no handover, for animals that are still in `earlier`."""
        if is_covered(earlier, fence):
            return {}
        return dict.fromkeys([HANDOVER_OFF, *self._list_route_risks(earlier, fence)], dev_euis)

    def assess_due_move(self, move: MoveContent, dev_euis: frozenset[str]) -> AffectedCollars:
        fence = move.fence
        affected: defaultdict[Risk, set[str]] = defaultdict(set)
        inside: set[str] = set()
        for present_holding, is_inside, members in self._group_collars(dev_euis, fence):
            holding = _exclude_move(present_holding, fence)
            position = self._positions.get(members[0])
            open_fences = list_open_fences_after(holding, fence, position, move.requests_handover)
            for risk in self._find_holding_risks(holding, open_fences, move):
                affected[risk].update(members)
            if is_inside:
                inside.update(members)
            elif fence.rings and not open_fences and fence not in holding.enforced:
                outside = [dev_eui for dev_eui in members if dev_eui in self._positions]
                for risk in self._list_outside_risks(outside, fence):
                    affected[risk].update(outside)
        # An animal that was last seen in the new fence is at risk only if it leaves before the fence arrives.
        return {
            risk._replace(severity="caution") if members <= inside else risk: frozenset(members)
            for risk, members in affected.items()
        }

    def _group_collars(
        self, dev_euis: frozenset[str], fence: Fence
    ) -> Iterator[tuple[Holding, bool, list[str]]]:
        """Group the collars that hold the same fences, and whose animals are in the same ones.

        Each group has its holding, and whether its animals were last seen in `fence`.
        """
        for holding, members in self._holdings.group_collars(dev_euis).items():
            if holding.enforced == (fence,) and not holding.unconfirmed:
                continue  # The move is complete.
            if not fence.rings:  # No position changes the risk of a removal.
                yield holding, False, list(members)
                continue
            if unlocated := members.difference(self._positions):
                yield holding, False, list(unlocated)
            groups = group_by_containment((fence, *holding.enforced), self._positions, members)
            yield from ((holding, containments[0], group) for containments, group in groups.items())

    def _find_holding_risks(
        self, holding: Holding, open_fences: tuple[Fence, ...], move: MoveContent
    ) -> Iterator[Risk]:
        fence = move.fence
        origins = [
            present_fence
            for present_fence in holding.present_fences
            if present_fence.rings and present_fence != fence
        ]
        if not origins:
            return
        if not fence.rings:
            yield _FENCE_REMOVED
            return
        yield from find_open_fence_risks(
            self._hazards, open_fences or _list_unreported_open_fences(holding, origins, move), fence
        )
        if holding.active == fence and not holding.unconfirmed:
            if open_fences and not move.requests_handover:
                yield _HANDOVER_STAYS_OPEN
            return
        risk = _find_missing_handover(origins[0], move)
        is_refused = (
            holding.enforced
            and holding.active != fence
            and (not open_fences or holding.enforced[-1] in self._list_excess_origins(fence))
        )
        if not (risk or is_refused or not holding.supports_handover or may_lose_handover(holding, fence)):
            return
        for origin in origins:
            if not is_covered(origin, fence):
                yield risk or NO_HANDOVER
                yield from self._list_route_risks(origin, fence)

    def _list_route_risks(self, origin: Fence, fence: Fence) -> list[Risk]:
        return list_hazard_risks(
            "hazard_on_route", "danger", self._hazards.find_between_fences(origin, fence)
        )

    def _list_outside_risks(self, dev_euis: list[str], fence: Fence) -> list[Risk]:
        if not dev_euis:
            return []
        hits = self._hazards.find_on_walk(
            [convert_to_degrees(self._positions[key]) for key in dev_euis], fence
        )
        return [_ANIMALS_OUTSIDE, *list_hazard_risks("hazard_on_route", "danger", hits)]


def _list_unreported_open_fences(holding: Holding, origins: list[Fence], move: MoveContent) -> list[Fence]:
    """Return those of `origins` that `move` keeps open if the animal has entered them since its report."""
    if not (holding.is_heard and move.requests_handover):
        return []
    return origins if any(holding.can_hand_over(origin, move.fence) for origin in origins) else []


def _find_missing_handover(origin: Fence, move: MoveContent) -> Risk | None:
    """Return the reason why no collar gets a handover from `origin`, if there is one."""
    if not has_walkable_opening(origin, move.fence):
        return _FENCES_DO_NOT_JOIN
    return None if move.requests_handover else HANDOVER_OFF


def _exclude_move(holding: Holding, fence: Fence) -> Holding:
    """Return what the collar holds if the due move to `fence` has not reached it."""
    moves = tuple(move for move in holding.moves if not move.activate_at and move.fence != fence)
    # A collar that was never heard is assessed as if it followed the plan.
    return holding._replace(moves=moves if holding.is_heard else moves[-1:])
