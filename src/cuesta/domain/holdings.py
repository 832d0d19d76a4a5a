"""What a collar holds, and whether it gets a handover into another fence."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from operator import attrgetter
from typing import NamedTuple

from cuesta.domain.openings import has_walkable_opening, is_redrawing
from cuesta.protocol.capabilities import Capabilities
from cuesta.protocol.fence import NO_FENCE, Fence, Point
from cuesta.protocol.handover import MAX_OPEN_FENCE_COUNT


class Transition(NamedTuple):
    """A change of a collar's active fence from `origin` to `fence`."""

    activate_at: float  # 0 if the time has come.
    origin: Fence
    fence: Fence
    requests_handover: bool


class Holding(NamedTuple):
    """A collar's fences as the backend knows them. Most collars of a herd have equal holdings.

    `open_fences` and `moves` are what the collar may hold, so a fence leaves them only on evidence. A
    handover is certain only from `active`, and only with evidence for `has_entered`.
    """

    # The fence of the highest version that the collar has confirmed or reported as active.
    active: Fence = NO_FENCE
    open_fences: tuple[Fence, ...] = ()  # The newest fence is first. A report gives only their number.
    # The higher versions that the collar can have received, including dropped ones, in ascending
    # order. The origin of each is the fence that preceded it in the plan for which it was issued.
    moves: tuple[Transition, ...] = ()
    # NO_CAPABILITIES for protocol 1, and None until the collar's first contact is saved.
    capabilities: Capabilities | None = None
    # False if `active` is not known to be entered, is lost, or is replaced by an unknown version.
    has_entered: bool = True
    # If this is false, the collar has received nothing: no downlink precedes the first saved contact, and no
    # restore can have lost that contact.
    is_heard: bool = False
    # The fences of a former ranch. No version names them, because its proof would disclose them.
    foreign_fences: frozenset[Fence] = frozenset()
    # This pairs each of `unconfirmed` with the time from which its highest version applies.
    start_times: tuple[tuple[Fence, float], ...] = ()

    @property
    def unconfirmed(self) -> tuple[Fence, ...]:
        """Return the fences that the collar can have activated after `active`, the newest first."""
        return tuple(dict.fromkeys(move.fence for move in reversed(self.moves) if not move.activate_at))

    @property
    def scheduled(self) -> list[Transition]:
        """Return the moves with a future time that the collar can have stored, the earliest first."""
        return sorted((move for move in self.moves if move.activate_at), key=attrgetter("activate_at"))

    @property
    def present_fences(self) -> tuple[Fence, ...]:
        """Return the fences in which the animal can be now, the newest first."""
        return tuple(dict.fromkeys((*self.unconfirmed, self.active, *self.open_fences)))

    @property
    def enforced(self) -> tuple[Fence, ...]:
        """Return the fences that hold the animal."""
        return (self.active, *self.open_fences) if self.has_entered and self.active.rings else ()

    @property
    def supports_handover(self) -> bool:
        return self.capabilities is None or self.capabilities.handover

    def can_hand_over(self, origin: Fence, fence: Fence) -> bool:
        """Return whether a move to `fence` that requests a handover keeps `origin` open on the collar."""
        if not self.supports_handover or origin in self.foreign_fences:
            return False
        return has_walkable_opening(origin, fence)

    def list_possible_fences(self, until: float) -> list[Fence]:
        """Return each fence that the collar can have active or open at some time before `until`."""
        scheduled = (move.fence for move in self.scheduled if move.activate_at < until)
        return [self.active, *self.open_fences, *self.unconfirmed, *scheduled]

    def remove_foreign_fences(self) -> "Holding":
        if not (foreign_fences := self.foreign_fences):
            return self
        return self._replace(
            active=NO_FENCE if self.active in foreign_fences else self.active,
            open_fences=tuple(fence for fence in self.open_fences if fence not in foreign_fences),
            moves=tuple(move for move in self.moves if move.fence not in foreign_fences),
        )


@dataclass(frozen=True, eq=False)
class HoldingGroup:
    """Collars with equal holdings. It is hashed by identity, which is far cheaper than hashing its fences."""

    holding: Holding
    cohort_id: str | None
    dev_euis: frozenset[str]


@dataclass(frozen=True)
class Holdings:
    """What some collars hold, and where their animals were last seen."""

    groups: Sequence[HoldingGroup]
    positions: Mapping[str, Point]  # The keys are the DevEUIs of the collars that have reported a position.

    def group_collars(self, dev_euis: frozenset[str]) -> dict[Holding, frozenset[str]]:
        """Group those of `dev_euis` whose holding is known."""
        if whole_group := self._groups_by_members.get(dev_euis):
            return {whole_group.holding: dev_euis}
        groups = self.groups
        if len(dev_euis) < len(groups):  # A herd can have hundreds of pens, each with a group of its own.
            groups = list(filter(None, dict.fromkeys(map(self._groups_by_dev_eui.get, dev_euis))))
        members: defaultdict[Holding, frozenset[str]] = defaultdict(frozenset)
        for group in groups:
            if common_dev_euis := group.dev_euis & dev_euis:
                members[group.holding] |= common_dev_euis
        return members

    def refit_collar(self, dev_eui: str, position: Point | None) -> "Holdings":
        """Return the holdings once `dev_eui` is on another animal, which was last seen at `position`."""
        groups = [replace(group, dev_euis=group.dev_euis - {dev_eui}) for group in self.groups]
        if group := self._groups_by_dev_eui.get(dev_eui):
            groups.append(
                HoldingGroup(group.holding._replace(has_entered=False), group.cohort_id, frozenset([dev_eui]))
            )
        positions = {**self.positions, dev_eui: position}
        return Holdings(groups, {key: position for key, position in positions.items() if position})

    @cached_property
    def _groups_by_members(self) -> dict[frozenset[str], HoldingGroup]:
        return {group.dev_euis: group for group in self.groups if group.dev_euis}

    @cached_property
    def _groups_by_dev_eui(self) -> dict[str, HoldingGroup]:
        groups: dict[str, HoldingGroup] = {}
        for group in self.groups:
            groups |= dict.fromkeys(group.dev_euis, group)
        return groups


def is_handover_requested(handover: bool | None, urgent: bool, kind: str) -> bool:
    """The arguments are the fields of an edit, in which a `handover` of None selects the default.

    An undo, a cancellation or a rejoin inherits another edit's urgency. That only speeds up its delivery.
    """
    if handover is not None:
        return handover
    return not urgent or kind in ("undo", "cancellation", "rejoin")


def is_corrected(replaced: Fence, fence: Fence) -> bool:
    """Return whether a move to `fence` takes `replaced` back, instead of leading on from it."""
    if not replaced.rings or replaced == fence:
        return False
    return not has_walkable_opening(replaced, fence) or is_redrawing(replaced, fence)


def list_open_fences_after(
    holding: Holding, fence: Fence, position: Point | None = None, is_requested: bool = True
) -> tuple[Fence, ...]:
    """Return the fences that can stay open once a move to `fence`, which is due now, reaches the collar.

    The result is empty if the collar gets no handover. Otherwise it includes the unconfirmed fences, because
    a fragment in flight can still complete one.
    """
    if fence == holding.active:
        return holding.open_fences  # The collar changes nothing, whatever the move requests.
    origins = [
        enforced_fence for enforced_fence in holding.enforced if holding.can_hand_over(enforced_fence, fence)
    ]
    open_fences = [enforced_fence for enforced_fence in holding.enforced if enforced_fence != fence]
    if not (is_requested and origins) or len(open_fences) + bool(holding.unconfirmed) > MAX_OPEN_FENCE_COUNT:
        return ()
    latest = (*holding.unconfirmed, holding.active)[0]
    if position and holding.capabilities and holding.capabilities.corrections and is_corrected(latest, fence):
        for origin in reversed(origins):
            if origin.contains(position):
                return (origin,)
    unconfirmed = (
        unconfirmed_fence
        for unconfirmed_fence in holding.unconfirmed
        if unconfirmed_fence.rings and unconfirmed_fence != fence
    )
    return tuple(dict.fromkeys((*unconfirmed, *open_fences)))


def may_lose_handover(holding: Holding, fence: Fence) -> bool:
    """Return whether the animal can enter a fence that does not join `fence` before the move arrives."""
    reachable = (
        held_fence
        for held_fence in (*holding.unconfirmed, holding.active)
        if held_fence.rings and held_fence != fence
    )
    return not all(holding.can_hand_over(reachable_fence, fence) for reachable_fence in reachable)
