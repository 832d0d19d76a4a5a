"""What a collar holds, and whether it gets a handover into another fence."""

from dataclasses import dataclass
from typing import NamedTuple

from cuesta.domain.openings import has_walkable_opening, is_redrawing
from cuesta.protocol.capabilities import Capabilities
from cuesta.protocol.fence import NO_FENCE, Fence, Point
from cuesta.protocol.handover import MAX_OPEN_FENCE_COUNT


class ScheduledFence(NamedTuple):
    """A move with a future time that the collar can have stored."""

    activate_at: int
    fence: Fence


class Holding(NamedTuple):
    """A collar's fences as the backend knows them. Most collars of a herd have equal holdings."""

    # This is the fence of the highest version that the collar has confirmed or reported as active.
    active: Fence = NO_FENCE
    open_fences: tuple[Fence, ...] = ()  # The newest fence is first. A report gives only their number.
    # These are the fences of higher versions that the collar can have activated since, the newest first.
    unconfirmed: tuple[Fence, ...] = ()
    # These are sorted by time, and include dropped moves that the collar may still store.
    scheduled: tuple[ScheduledFence, ...] = ()
    # This is NO_CAPABILITIES for protocol 1, and None until the collar's first contact is saved.
    capabilities: Capabilities | None = None
    # This is false if `active` is not entered, lost, or replaced by an unknown version.
    has_entered: bool = True
    is_heard: bool = False  # The collar has a saved contact, or a receipt, which is saved earlier.

    @property
    def enforced(self) -> tuple[Fence, ...]:
        """Return the fences that hold the animal."""
        return (self.active, *self.open_fences) if self.has_entered and self.active.rings else ()

    @property
    def supports_handover(self) -> bool:
        return self.capabilities is None or self.capabilities.handover

    def list_possible_fences(self, until: float) -> list[Fence]:
        """Return each fence that the collar can have active or open at some time before `until`."""
        scheduled = (fence for activate_at, fence in self.scheduled if activate_at < until)
        return [self.active, *self.open_fences, *self.unconfirmed, *scheduled]


@dataclass(frozen=True, eq=False)
class HoldingGroup:
    """Collars with equal holdings. It is hashed by identity, which is far cheaper than hashing its fences."""

    holding: Holding
    dev_euis: frozenset[str]


def is_handover_requested(handover: bool | None, urgent: bool, kind: str) -> bool:
    """The arguments are the fields of an edit, in which a `handover` of None selects the default.

    An undo or a cancellation inherits the urgency of what it reverts. That only speeds up its delivery.
    """
    if handover is not None:
        return handover
    return not urgent or kind in ("undo", "cancellation")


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
    origins = [each for each in holding.enforced if has_walkable_opening(each, fence)]
    open_fences = [each for each in holding.enforced if each != fence]
    if (
        not (is_requested and holding.supports_handover and origins)
        or len(open_fences) + bool(holding.unconfirmed) > MAX_OPEN_FENCE_COUNT
    ):
        return ()
    latest = (*holding.unconfirmed, holding.active)[0]
    if position and holding.capabilities and holding.capabilities.corrections and is_corrected(latest, fence):
        for origin in reversed(origins):
            if origin.contains(position):
                return (origin,)
    unconfirmed = (each for each in holding.unconfirmed if each.rings and each != fence)
    return tuple(dict.fromkeys((*unconfirmed, *open_fences)))


def may_lose_handover(holding: Holding, fence: Fence) -> bool:
    """Return whether the animal can enter a fence that does not join `fence` before the move arrives."""
    reachable = (each for each in (*holding.unconfirmed, holding.active) if each.rings and each != fence)
    return not all(has_walkable_opening(each, fence) for each in reachable)
