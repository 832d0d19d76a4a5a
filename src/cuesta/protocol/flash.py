"""A collar's persistent state: one immutable value, so that a power cut leaves the old one or the new one."""

from collections.abc import Sequence
from dataclasses import dataclass, replace

from cuesta.protocol.fence import NO_FENCE, Assignment, Fence
from cuesta.protocol.handover import MAX_OPEN_FENCE_COUNT, OpenFence

_UNASSIGNED = Assignment(0, NO_FENCE)


@dataclass(frozen=True, slots=True)
class Flash:
    active: Assignment = _UNASSIGNED
    has_entered: bool = False  # The collar is enforcing `enforced_fences`.
    stored_moves: tuple[Assignment, ...] = ()  # The moves are in activation order.
    library: tuple[Fence, ...] = ()  # The most recently accepted fence is first.
    # The newest fence is first. The tuple is empty except during a handover.
    open_fences: tuple[OpenFence, ...] = ()
    # The armed zones of the active fence during a handover.
    armed_zones: frozenset[int] = frozenset()

    @property
    def stored(self) -> Assignment | None:
        """Return the newest stored move."""
        return self.stored_moves[-1] if self.stored_moves else None

    @property
    def enforced_fences(self) -> tuple[OpenFence, ...]:
        """Return the active fence and then the open ones."""
        return OpenFence(self.active.fence, self.armed_zones), *self.open_fences

    def add_to_library(self, moves: Sequence[Assignment], library_size: int) -> "Flash":
        fences = dict.fromkeys((*(move.fence for move in reversed(moves)), *self.library))
        return replace(self, library=tuple(fence for fence in fences if fence.rings)[:library_size])

    def activate_next_move(self) -> "Flash":
        move = self.stored_moves[0]
        flash = replace(self, active=move, stored_moves=self.stored_moves[1:])
        if move.fence == self.active.fence:
            return flash
        open_fences = tuple(item for item in self.enforced_fences if item.fence != move.fence)
        is_handover = (
            self.has_entered
            and bool(move.fence.rings)
            and any(move.has_predecessor(item.fence) for item in self.enforced_fences)
            and len(open_fences) <= MAX_OPEN_FENCE_COUNT
        )
        return replace(
            flash,
            has_entered=is_handover,
            open_fences=open_fences if is_handover else (),
            armed_zones=frozenset(),
        )
