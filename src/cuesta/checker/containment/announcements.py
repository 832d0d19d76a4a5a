"""The changes of fence that one collar may still make, and the risks of each that a warning has announced.

An operation returns only new risks, so a warning stays valid until the collar has passed its move.
"""

from dataclasses import dataclass, field

from cuesta.checker.containment.observations import Observation
from cuesta.checker.model.answers import Geometry, RiskWarning
from cuesta.checker.model.comparison import Shapes, is_fence
from cuesta.checker.model.state import Fence, Move, RanchModel

UNFENCED_CODES = frozenset({"unfenced_walk", "no_handover", "animals_outside"})
HAZARD_CODES = frozenset({"hazard_overlap", "hazard_nearby", "hazard_in_open_fence", "hazard_on_route"})


@dataclass
class Transition:
    """A move that is or was in the collar's plan. A dropped move can still activate."""

    fence: Fence
    time_s: float
    held_version: int = 0  # The collar enforced this version when the move was last seen in its plan.
    allows_handover: bool = True
    # True if the operation that saved the move had to expect firmware without handovers.
    needs_firmware_warning: bool = False
    # The fences from which an operation could foresee that the collar comes.
    planned_origins: set[Fence] = field(default_factory=set)
    held_origins: list[Geometry] = field(default_factory=list)
    codes: set[str] = field(default_factory=set)
    hazard_names: set[str] = field(default_factory=set)


def list_plan(model: RanchModel, dev_eui: str) -> list[Move]:
    """Return the due move and then the future ones, or nothing for a collar that is not active."""
    if (collar := model.collars.get(dev_eui)) is None:
        return []
    # An undo or a cancellation saves the herd's due fence as a new edit, which has a handover.
    return [
        move._replace(allows_handover=True)
        if (collar.herd_key, move.name) in model.reassigned_moves
        else move
        for move in (model.get_due_move(collar, model.now_s), *model.list_future_moves(collar))
    ]


class Announcements:
    def __init__(self, shapes: Shapes) -> None:
        self.is_firmware_known = False
        self._shapes = shapes
        self._transitions: dict[tuple[Fence, float], Transition] = {}

    def record_plan(
        self, old_plan: list[Move], plan: list[Move], latest: Observation | None, has_protocol_1: bool
    ) -> None:
        """Record that an operation has replaced `old_plan` while the collar was in the state `latest`.

        If the ranch is known to have protocol 1 collars, a new pending move must expect one more.
        """
        for move in plan[1:] if has_protocol_1 else ():
            if (move.fence, move.time_s) not in self._transitions:
                self._get_transition(move).needs_firmware_warning = True
        origin = old_plan[0].fence if old_plan else ()
        if (
            latest
            and self.is_firmware_known
            and (
                not old_plan
                or plan[0].fence != origin
                or plan[0].allows_handover < old_plan[0].allows_handover
            )
        ):
            self._get_transition(plan[0]).held_origins.append(latest.geometry)
        for move in plan:
            transition = self._get_transition(move)
            transition.held_version = latest.version if latest else 0
            transition.allows_handover &= move.allows_handover
            transition.planned_origins.add(origin)
            origin = move.fence

    def record_warning(self, plan: list[Move], warning: RiskWarning, now_s: float) -> None:
        for time_s in warning.move_times_s or (None,):
            if time_s is None or time_s <= now_s:
                transitions = [self._get_transition(plan[0])]
                if warning.code in HAZARD_CODES:  # It also covers the earlier and the dropped moves.
                    pending_keys = {(move.fence, move.time_s) for move in plan[1:]}
                    transitions = [
                        transition for key, transition in self._transitions.items() if key not in pending_keys
                    ]
            else:
                transitions = [self._get_transition([move for move in plan if move.time_s <= time_s][-1])]
            for transition in transitions:
                transition.codes.add(warning.code)
                transition.hazard_names.update(warning.hazard_names)

    def forget_hazard(self, name: str) -> None:
        for transition in self._transitions.values():
            transition.hazard_names.discard(name)

    def drop_passed_moves(self, due_move: Move, observation: Observation) -> None:
        """Forget earlier moves once the collar enforces `due_move` and nothing else."""
        due = self._get_transition(due_move)
        if (
            observation.version > due.held_version
            and observation.is_enforcing
            and not observation.open_geometries
            and is_fence(observation.geometry, due.fence, self._shapes)
        ):
            # The end of a pen is announced under its own time, and then counts as the herd's earlier move.
            for transition in self.list_transitions(observation.geometry):
                due.hazard_names |= transition.hazard_names
            self._transitions = {
                key: transition
                for key, transition in self._transitions.items()
                if transition is due or transition.time_s > observation.time_s
            }

    def list_transitions(self, geometry: Geometry) -> list[Transition]:
        return [
            transition
            for transition in self._transitions.values()
            if is_fence(geometry, transition.fence, self._shapes)
        ]

    def is_foreseeable(self, origin: Geometry, destination: Geometry) -> bool:
        """Return whether an operation could know that the collar would go from `origin` to `destination`."""
        return any(
            self.may_start_from(transition, origin) for transition in self.list_transitions(destination)
        )

    def has_missed_announced_walk(self, origin: Geometry, destination: Geometry) -> bool:
        """Return whether the plan led from `origin` to `destination` through an announced unfenced walk."""
        route = self.list_transitions(destination)
        for later in route:  # The loop also visits the elements that it appends.
            if later.codes & {*UNFENCED_CODES, "fence_removed"}:
                return True
            if not self.may_start_from(later, origin):
                route.extend(
                    transition
                    for transition in self._transitions.values()
                    if transition.time_s < later.time_s
                    and transition.fence in later.planned_origins
                    and transition not in route
                )
        return False

    def may_start_from(self, transition: Transition, origin: Geometry) -> bool:
        return origin in transition.held_origins or any(
            is_fence(origin, fence, self._shapes) for fence in transition.planned_origins
        )

    def _get_transition(self, move: Move) -> Transition:
        transition = Transition(move.fence, move.time_s, needs_firmware_warning=self.is_firmware_known)
        return self._transitions.setdefault((move.fence, move.time_s), transition)
