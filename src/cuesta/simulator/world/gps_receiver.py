"""Gives a collar noisy fixes of its animal, and compares the collar's handovers with the true position."""

from math import inf
from random import Random

from shapely import Polygon, contains_xy, union_all

from cuesta.protocol.collar import Collar
from cuesta.protocol.fence import NO_FENCE, Point
from cuesta.protocol.handover import is_beyond_margin
from cuesta.protocol.report import Containment
from cuesta.simulator.world.animal import Animal
from cuesta.simulator.world.context import CellContext

HANDOVER_FIX_INTERVAL_S = 60.0  # Otherwise the simulator takes one fix per report.
_SEAM_M = 1.0
_EDGE_M = 0.5  # A fix on the perimeter counts as outside.


class GpsReceiver:
    def __init__(self, context: CellContext, collar: Collar, animal: Animal, stream: Random) -> None:
        self._context = context
        self._collar = collar
        self._animal = animal
        self._stream = stream
        self._error_m = context.scenario.collar.gps_error_m
        self._counts = context.rollout.handovers
        self._fix = animal.point
        self._fix_time_s = 0.0
        self._containment = Containment.NO_FENCE
        self._is_handover_open = False
        self._back_fence = NO_FENCE
        self._margin_passed_s = inf

    def draw_fix(self) -> Point:
        self._fix = self._animal.point
        if self._error_m:
            x, y = (self._stream.gauss(value, self._error_m) for value in self._animal.position)
            self._fix = self._context.layout.projection.to_point((x, y))
        return self._fix

    def take_handover_fixes(self, until_s: float) -> None:
        """Catch up on the fixes before `until_s`. Call before anything that can change the collar's fence."""
        collar = self._collar
        while collar.flash.open_fences and (time_s := self._fix_time_s + HANDOVER_FIX_INTERVAL_S) < until_s:
            collar.advance_time(self._context.epoch + time_s)
            self._animal.advance_time(time_s, collar.flash.active.fence)
            self.record_fix(time_s, collar.observe_position(self.draw_fix()))
            self._counts.extra_fix_count += 1

    def record_activation(self, time_s: float) -> None:
        open_fences = self._collar.flash.open_fences
        self._is_handover_open = bool(open_fences)
        self._back_fence = open_fences[0].fence if open_fences else NO_FENCE
        self._fix_time_s, self._margin_passed_s = time_s, inf

    def record_fix(self, time_s: float, containment: Containment) -> None:
        """Record the outcome of a fix that the collar has just processed."""
        flash, animal, counts = self._collar.flash, self._animal, self._counts
        if self._is_handover_open and not flash.open_fences:
            self._is_handover_open = False
            counts.closing_delays_s.append(time_s - min(self._margin_passed_s, self._fix_time_s))
            counts.premature_closing_count += not flash.active.fence.contains(animal.point)
        elif (
            self._is_handover_open
            and self._margin_passed_s == inf
            and is_beyond_margin(animal.point, flash.active.fence, flash.open_fences)
        ):
            self._margin_passed_s = self._fix_time_s  # The earliest time at which it can have happened.
        is_stimulated = containment is Containment.ESCAPED and self._containment is Containment.CONTAINED
        if is_stimulated and self._back_fence.rings and animal.is_walking:
            if self._is_fix_within_perimeter():
                counts.passage_stimulus_count += 1
            else:
                counts.perimeter_stimulus_count += 1
        self._fix_time_s, self._containment = time_s, containment

    def _is_fix_within_perimeter(self) -> bool:
        """Return whether the fix is in either paddock, or in a gap between their shared edges."""
        fences = self._back_fence, self._collar.flash.active.fence
        if any(fence.contains(self._fix) for fence in fences):
            return True
        to_position = self._context.layout.projection.to_position
        polygons = [Polygon(map(to_position, fence.rings[0])) for fence in fences]
        closed_area = union_all(polygons).buffer(_SEAM_M).buffer(-_SEAM_M - _EDGE_M)
        areas = [closed_area, *(polygon.buffer(_SEAM_M) for polygon in polygons)]
        return all(contains_xy(area, *to_position(self._fix)) for area in areas)
