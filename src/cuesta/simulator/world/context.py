"""The state that all parts of one simulated cell share."""

from random import Random

from cuesta.lorawan.regions import REGIONS
from cuesta.simulator.scenario import Scenario
from cuesta.simulator.world.edit_plan import PlannedEdit
from cuesta.simulator.world.event_queue import EventQueue
from cuesta.simulator.world.layout import CellLayout
from cuesta.simulator.world.randomness import create_stream
from cuesta.simulator.world.rollout import RolloutTracker


class CellContext:
    """`edits` are those of this cell. `epoch` is the Unix time at simulated time 0."""

    def __init__(
        self, scenario: Scenario, layout: CellLayout, edits: list[PlannedEdit], fleet_key: bytes, epoch: float
    ) -> None:
        self.scenario = scenario
        self.layout = layout
        self.fleet_key = fleet_key
        self.epoch = epoch
        self.region = REGIONS[scenario.radio.region]
        self.events = EventQueue()
        self.rollout = RolloutTracker(layout, edits, self.events)

    def create_stream(self, *labels: str) -> Random:
        return create_stream(self.scenario.seed, self.layout.ranches[0].ranch_id, *labels)
