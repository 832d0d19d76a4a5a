"""Gives a collar noisy fixes of its animal, and compares the collar's handovers with the true position."""

from math import ceil, inf, sqrt
from random import Random

from cuesta.protocol.collar import Collar
from cuesta.protocol.fence import Point
from cuesta.protocol.handover import MAX_FIX_ERROR_M, MIN_FIX_ERROR_M, is_beyond_margin
from cuesta.protocol.report import Containment
from cuesta.protocol.v3.collar import Protocol3Collar
from cuesta.simulator.world.animal import Animal
from cuesta.simulator.world.context import CellContext

HANDOVER_FIX_INTERVAL_S = 60.0  # Otherwise the simulator takes one fix per report.


class GpsReceiver:
    def __init__(
        self, context: CellContext, collar: Collar, animal: Animal, random_generator: Random
    ) -> None:
        self._context = context
        self._collar = collar
        self._animal = animal
        self._random_generator = random_generator
        self._error_m = context.scenario.collar.gps_error_m
        self._estimated_error_m = min(max(ceil(sqrt(2) * self._error_m), MIN_FIX_ERROR_M), MAX_FIX_ERROR_M)
        self._counts = context.rollout.handovers
        self._fix_time_s = 0.0
        self._was_contained = False  # The state before the latest fix.
        self._is_handover_open = False
        self._has_started_handover = False  # This describes the latest activation.
        self._margin_passed_s = inf

    def draw_fix(self) -> Point:
        enforcer = self._collar.enforcer
        enforcer.fix_error_m = self._estimated_error_m
        self._was_contained = enforcer.containment is Containment.CONTAINED
        if not self._error_m:
            return self._animal.point
        x, y = (self._random_generator.gauss(value, self._error_m) for value in self._animal.position)
        return self._context.layout.projection.to_point((x, y))

    def take_handover_fixes(self, until_s: float) -> None:
        """Catch up on the fixes before `until_s`. Call before anything that can change the collar's fence."""
        collar = self._collar
        while collar.flash.open_fences and (time_s := self._fix_time_s + HANDOVER_FIX_INTERVAL_S) < until_s:
            collar.advance_time(self._context.epoch + time_s)
            self._animal.advance_time(time_s, collar.flash.active.fence)
            collar.observe_position(self.draw_fix())
            self.record_fix(time_s)
            self._counts.extra_fix_count += 1

    def record_activation(self, time_s: float) -> None:
        self._has_started_handover = self._is_handover_open = bool(self._collar.flash.open_fences)
        self._fix_time_s = time_s
        self._margin_passed_s = inf

    def record_fix(self, time_s: float) -> None:
        """Record the outcome of a fix that the collar has just processed."""
        flash = self._collar.flash
        animal = self._animal
        counts = self._counts
        if self._is_handover_open and not flash.open_fences:
            self._is_handover_open = False
            counts.closing_delays_s.append(time_s - min(self._margin_passed_s, self._fix_time_s))
            counts.premature_closing_count += not flash.active.fence.contains(animal.point)
        elif (
            self._is_handover_open
            and self._margin_passed_s == inf
            and is_beyond_margin(animal.point, flash.active.fence, flash.open_fences)
        ):
            # The earliest time at which the animal can have passed the margin.
            self._margin_passed_s = self._fix_time_s
        is_stimulated = self._was_contained and self._collar.enforcer.containment is Containment.ESCAPED
        if is_stimulated and isinstance(self._collar, Protocol3Collar):
            for is_pulse in (False, True):  # The animal has ignored a cue, and then a pulse.
                self._collar.give_stimulus(is_pulse)
        counts.walking_stimulus_count += is_stimulated and self._has_started_handover and animal.is_walking
        self._fix_time_s = time_s
