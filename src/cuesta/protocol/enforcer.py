"""Finds the containment of each fix, and ends a handover. All state here is in RAM."""

from dataclasses import replace

from cuesta.protocol import handover
from cuesta.protocol.fence import Point
from cuesta.protocol.flash import Flash
from cuesta.protocol.report import Containment

MIN_RUN_FIX_COUNT = 3
MIN_RUN_DURATION_S = 60  # The errors of fixes that are seconds apart are not independent.


class Enforcer:
    def __init__(self) -> None:
        self.containment = Containment.NOT_ENTERED  # The containment of the latest fix.
        self.fix_error_m = handover.MIN_FIX_ERROR_M  # The GPS receiver sets its estimate before a fix.
        self._runs: dict[int, tuple[int, float]] = {}  # Fix count and start time, by ring index.

    def clear_runs(self) -> None:
        self._runs.clear()

    def process_fix(self, flash: Flash, position: Point | None, now: float) -> Flash:
        """Set `containment`, and return the state to write. A `position` of None is an invalid fix."""
        if not flash.active.fence.rings:
            self.containment = Containment.NO_FENCE
        elif position is None:
            self.containment = Containment.NOT_ENTERED
            self.clear_runs()
        else:
            if flash.open_fences:
                flash = self._advance_handover(flash, position, now)
            if self._is_contained(flash, position):
                self.containment = Containment.CONTAINED
                return flash if flash.has_entered else replace(flash, has_entered=True)
            self.containment = Containment.ESCAPED if flash.has_entered else Containment.NOT_ENTERED
        return flash

    def _is_contained(self, flash: Flash, position: Point) -> bool:
        if not flash.open_fences:
            return flash.active.fence.contains(position)
        return handover.is_permitted(position, flash.enforced_fences) or (
            self.containment is Containment.CONTAINED
            and handover.is_tolerated(position, flash.enforced_fences, self.fix_error_m)
        )

    def _advance_handover(self, flash: Flash, position: Point, now: float) -> Flash:
        fence = flash.active.fence
        if self._update_run(0, handover.is_beyond_margin(position, fence, flash.open_fences), now):
            return replace(flash, open_fences=(), armed_zones=frozenset())
        if flash.active.is_correction and len(flash.open_fences) > 1:
            flash = _close_unneeded_fences(flash, position)
        cleared_zones = {
            index
            for index in range(1, len(fence.rings))
            if index not in flash.armed_zones
            and self._update_run(index, handover.is_clear_of_zone(position, fence, index), now)
        }
        return replace(flash, armed_zones=flash.armed_zones | cleared_zones) if cleared_zones else flash

    def _update_run(self, ring_index: int, is_satisfied: bool, now: float) -> bool:
        """Return whether the condition of `ring_index` has held for long enough."""
        fix_count, started_at = self._runs.pop(ring_index, (0, now))
        if not is_satisfied:
            return False
        self._runs[ring_index] = fix_count + 1, started_at
        return fix_count + 1 >= MIN_RUN_FIX_COUNT and now - started_at >= MIN_RUN_DURATION_S


def _close_unneeded_fences(flash: Flash, position: Point) -> Flash:
    origin = handover.find_origin(position, flash.active, flash.open_fences)
    if origin is None:
        return flash
    # The armed zones of the closed fences end here, so those of the correction must not wait for their runs.
    fence = flash.active.fence
    zones = {
        index for index in range(1, len(fence.rings)) if handover.is_clear_of_zone(position, fence, index)
    }
    return replace(flash, open_fences=(origin,), armed_zones=flash.armed_zones | zones)
