"""How an animal meets its fence: the cues that it gets, the pulses when it ignores one, and going down.

An approach to the boundary is a random event, and does not move the animal. All values are assumptions.
"""

from math import inf

from cuesta.protocol.collar import Collar
from cuesta.protocol.report import Containment
from cuesta.protocol.v3.collar import Protocol3Collar
from cuesta.simulator.scenario import Scenario
from cuesta.simulator.world.animal import Animal
from cuesta.simulator.world.randomness import create_stream, draw_event

DAY_S = 86_400
NAIVE_PULSE_PROBABILITY = 0.6  # An animal that has had no pulse ignores this share of its cues.
TRAINED_PULSE_PROBABILITY = 0.02
LEARNING_FACTOR = 0.65  # Each pulse multiplies the difference between those two by this.
STUBBORN_APPROACH_FACTOR = 6  # Such an animal also learns nothing.
DOWNING_PERIOD_FRACTION = 0.8  # Animals go down within this first part of `animals.duration_s`.


class Behaviour:
    """It belongs to the animal, so a replacement collar finds what the animal has learned."""

    def __init__(self, scenario: Scenario, animal_id: str) -> None:
        settings = scenario.animals
        self._random_generator = random_generator = create_stream(scenario.seed, "behaviour", animal_id)
        is_stubborn = draw_event(random_generator, settings.stubborn_fraction)
        is_downed = draw_event(random_generator, settings.downed_fraction)
        self.downed_at_s = (
            random_generator.uniform(0, DOWNING_PERIOD_FRACTION * settings.duration_s) if is_downed else inf
        )
        self._approach_rate = settings.approaches_per_day / DAY_S * random_generator.uniform(0.5, 1.5)
        self._approach_rate *= STUBBORN_APPROACH_FACTOR if is_stubborn else 1
        self._learning_factor = 1.0 if is_stubborn else LEARNING_FACTOR
        self._excess_probability = NAIVE_PULSE_PROBABILITY - TRAINED_PULSE_PROBABILITY
        self._next_approach_s = self._draw_interval()

    def advance_time(self, collar: Collar, animal: Animal, time_s: float, epoch: float) -> None:
        """Let `collar` answer the approaches up to `time_s`, and sense whether the animal is down."""
        if not isinstance(collar, Protocol3Collar):  # Older firmware counts and senses nothing.
            self._next_approach_s = max(self._next_approach_s, time_s)
            return
        while self._next_approach_s <= min(time_s, self.downed_at_s):
            self._next_approach_s += self._draw_interval()
            is_cued = collar.enforcer.containment is Containment.CONTAINED and collar.give_stimulus(False)
            if (
                is_cued
                and self._random_generator.random() < TRAINED_PULSE_PROBABILITY + self._excess_probability
            ):
                collar.give_stimulus(True)
                self._excess_probability *= self._learning_factor
        animal.is_restrained = not collar.is_pulse_limit_reached
        if time_s >= self.downed_at_s and collar.motionless_since is None:
            collar.motionless_since = epoch + time_s

    def _draw_interval(self) -> float:
        return self._random_generator.expovariate(self._approach_rate) if self._approach_rate else inf
