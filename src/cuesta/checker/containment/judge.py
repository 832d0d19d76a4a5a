"""Requires that a contained animal stays contained and off recorded hazards, unless an operation warned."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from cuesta.checker.containment import land
from cuesta.checker.containment.announcements import UNFENCED_CODES, Announcements, list_plan
from cuesta.checker.containment.observations import Finding, Observation
from cuesta.checker.model.answers import Geometry, RiskWarning
from cuesta.checker.model.assignments import CLOCK_TOLERANCE_S
from cuesta.checker.model.comparison import Shapes
from cuesta.checker.model.state import RanchModel

_MAX_OPEN_FENCE_COUNT = 8  # The protocol sets this limit.
# A collar that makes the dropped first move of an unfenced herd returns to having no fence.
_REMOVAL_CODES = frozenset({"fence_removed", "may_still_switch"})


@dataclass
class _Gap:
    """A period in which a change of fence leaves an animal with no fence enforced."""

    origin: Geometry
    destination: Geometry
    hazards: list[Geometry]  # These hazards were recorded while the animal was still contained.
    is_announced: bool


@dataclass
class _Animal:
    announcements: Announcements
    latest: Observation | None = None
    gap: _Gap | None = None

    @property
    def is_known_as_protocol_1(self) -> bool:
        return self.announcements.is_firmware_known and self.latest is not None and self.latest.is_protocol_1


class ContainmentJudge:
    """Follows one ranch. Call its methods in the order of simulated time."""

    def __init__(self, shapes: Shapes) -> None:
        self.hazards: dict[str, Geometry] = {}  # The key is the hazard's name.
        self._animals: defaultdict[str, _Animal] = defaultdict(lambda: _Animal(Announcements(shapes)))
        self._unannounced_s = 0.0

    def record_operation(
        self, before: RanchModel, after: RanchModel, warnings: Iterable[RiskWarning]
    ) -> None:
        changed_keys = {key for key, moves in after.timelines.items() if moves != before.timelines.get(key)}
        has_protocol_1 = any(self._animals[dev_eui].is_known_as_protocol_1 for dev_eui in before.collars)
        for dev_eui, collar in after.collars.items():
            if collar != before.collars.get(dev_eui) or changed_keys & {collar.herd_key, collar.timeline_key}:
                animal = self._animals[dev_eui]
                animal.announcements.record_plan(
                    list_plan(before, dev_eui), list_plan(after, dev_eui), animal.latest, has_protocol_1
                )
        self.record_warnings(after, warnings)

    def record_warnings(self, model: RanchModel, warnings: Iterable[RiskWarning]) -> None:
        for warning in warnings:
            dev_euis: Iterable[str] = warning.dev_euis
            if not dev_euis and warning.herd_id in model.herd_keys:
                dev_euis = model.list_members(warning.herd_id)
            for dev_eui in model.collars.keys() & dev_euis:
                self._animals[dev_eui].announcements.record_warning(
                    list_plan(model, dev_eui), warning, model.now_s
                )

    def record_contact(self, dev_eui: str) -> None:
        """Record that the backend has saved a report of the collar, and so knows its firmware."""
        self._animals[dev_eui].announcements.is_firmware_known = True

    def record_hazard(self, name: str, geometry: Geometry) -> None:
        """Record that a farmer has saved a hazard or, if `geometry` is None, deleted it."""
        if geometry != self.hazards.pop(name, None):
            for animal in self._animals.values():
                animal.announcements.forget_hazard(name)
        if geometry:
            self.hazards[name] = geometry

    def check_observation(self, model: RanchModel, dev_eui: str, observation: Observation) -> list[Finding]:
        """`model` is the ranch after its latest operation."""
        animal = self._animals[dev_eui]
        previous = animal.latest
        animal.latest = observation
        findings = []
        if previous and animal.gap and not animal.gap.is_announced:
            self._unannounced_s += observation.time_s - previous.time_s
        if observation.containment != "not_entered":
            animal.gap = None
        if dev_eui not in model.collars or observation.is_off_plan:
            return []
        if previous and _has_lost_containment(previous, observation):
            findings += self._start_gap(animal, previous, observation)
        elif previous and animal.gap and observation.version != previous.version:
            transitions = animal.announcements.list_transitions(observation.geometry)
            animal.gap.is_announced |= any(transition.codes & UNFENCED_CODES for transition in transitions)
        findings += self._check_hazards(animal, observation)
        due_move = model.get_due_move(model.collars[dev_eui], observation.time_s)
        animal.announcements.drop_passed_moves(due_move, observation)
        prefix = (
            f"at {observation.time_s:.0f} s, under version {observation.version}, the animal of {dev_eui}"
        )
        return [Finding(subject, f"{prefix} {detail}") for subject, detail in findings]

    def has_unannounced_gap(self, dev_eui: str) -> bool:
        gap = self._animals[dev_eui].gap
        return gap is not None and not gap.is_announced

    def sum_unannounced_time_s(self, end_s: float) -> float:
        """Return the unfenced time that no warning announced. A gap that is still open ends at `end_s`."""
        return self._unannounced_s + sum(
            end_s - animal.latest.time_s
            for dev_eui, animal in self._animals.items()
            if animal.latest and self.has_unannounced_gap(dev_eui)
        )

    def _start_gap(self, animal: _Animal, previous: Observation, observation: Observation) -> list[Finding]:
        """A collar that missed a move, or has too many fences open, cannot comply. Its herd must say so."""
        origin, destination = previous.geometry, observation.geometry
        transitions = [
            transition
            for transition in animal.announcements.list_transitions(destination)
            if transition.time_s <= observation.time_s + CLOCK_TOLERANCE_S
        ]
        codes = {code for transition in transitions for code in transition.codes}
        animal.gap = _Gap(
            origin, destination, list(self.hazards.values()), is_announced=bool(codes & UNFENCED_CODES)
        )
        # One body can make a collar pass through a fence between two observations. Its walk starts the gap.
        passed = observation.preceding_geometry
        if observation.version != previous.version and passed not in (None, origin):
            animal.gap.is_announced |= any(
                transition.codes & UNFENCED_CODES and transition.time_s <= observation.time_s
                for transition in animal.announcements.list_transitions(passed)
            )
        if animal.gap.is_announced or len(previous.open_geometries) >= _MAX_OPEN_FENCE_COUNT:
            return []
        joins = any(
            land.has_wide_opening(geometry, destination)
            for geometry in previous.held_geometries
            if not land.compute_distance_m(observation.position, geometry)
        )
        causes = transitions
        if joins and observation.supports_handover:
            causes = [transition for transition in transitions if not transition.allows_handover]
        # One body can make a collar pass through a planned removal, which ends any handover.
        follows_removal = (
            observation.follows_removal
            and any(
                transition.codes & _REMOVAL_CODES
                for transition in animal.announcements.list_transitions(None)
            )
            and any(() in transition.planned_origins for transition in transitions)
            and not animal.announcements.is_foreseeable(origin, destination)
        )
        if joins and not follows_removal and all(transition.allows_handover for transition in transitions):
            if observation.supports_handover:
                return [Finding("missing handover", "is unfenced, although its fence joined the new one")]
            if not any(transition.needs_firmware_warning for transition in transitions):
                return []
        # This warning says that the collar may make a dropped move, from which it then has to return.
        if "may_still_switch" in codes:
            animal.gap.is_announced = True
        elif any(animal.announcements.may_start_from(transition, origin) for transition in causes):
            return [Finding("unannounced unfenced walk", "is unfenced, and no operation warned of that")]
        else:
            animal.gap.is_announced = animal.announcements.has_missed_announced_walk(origin, destination)
        return []

    def _check_hazards(self, animal: _Animal, observation: Observation) -> Iterator[Finding]:
        for name, hazard in self.hazards.items():
            if land.compute_distance_m(observation.position, hazard):
                continue
            causes = _list_exposing_fences(animal, observation, hazard)
            if causes and not any(
                name in transition.hazard_names
                for geometry in causes
                for transition in animal.announcements.list_transitions(geometry)
            ):
                detail = f"is {observation.containment} on hazard {name!r}, and no operation warned of that"
                yield Finding(f"{observation.containment} on an unannounced hazard", detail)


def _has_lost_containment(previous: Observation, observation: Observation) -> bool:
    """An animal inside the new fence is not unfenced: it only waits for its collar's next fix."""
    return (
        previous.is_enforcing
        and observation.containment == "not_entered"
        and land.compute_distance_m(observation.position, observation.geometry) > 0
        and any(
            not land.compute_distance_m(observation.position, geometry)
            for geometry in previous.held_geometries
        )
    )


def _list_exposing_fences(animal: _Animal, observation: Observation, hazard: Geometry) -> list[Geometry]:
    """Return the fences for one of which a warning had to name `hazard`. An escape needs no warning."""
    if gap := animal.gap:
        is_on_route = (
            gap.destination == observation.geometry
            and hazard in gap.hazards
            and animal.announcements.is_foreseeable(gap.origin, gap.destination)
            and land.is_between(hazard, gap.origin, gap.destination)
        )
        return [gap.destination] if is_on_route else []
    tolerance_m = land.MAX_TOLERANCE_M if observation.open_geometries else 0
    permitting_fences = [
        geometry
        for geometry in observation.held_geometries
        if land.compute_distance_m(observation.position, geometry) <= tolerance_m
    ]
    if observation.containment != "contained" or not permitting_fences:
        return []
    # A redraw takes back a fence that the animal has not entered, so that fence's warning no longer counts.
    active, *open_fences = observation.held_geometries
    transitions = [
        transition
        for transition in animal.announcements.list_transitions(active)
        if transition.time_s <= observation.time_s
    ]
    applied_at_once = transitions and max(transitions, key=lambda each: each.time_s).held_origins
    if applied_at_once and len(open_fences) > 1 and land.is_redraw(open_fences[0], active):
        return [active, *(geometry for geometry in permitting_fences if geometry is not open_fences[0])]
    return [active, *permitting_fences]
