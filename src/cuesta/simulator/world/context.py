"""The state that all parts of one simulated cell share."""

from random import Random

from cuesta.lorawan.regions import REGIONS
from cuesta.protocol.fence import convert_to_degrees
from cuesta.simulator.scenario import Scenario
from cuesta.simulator.world.animal import Animal, RotatingAnimal
from cuesta.simulator.world.behaviour import Behaviour
from cuesta.simulator.world.edit_plan import PlannedEdit
from cuesta.simulator.world.event_queue import EventQueue
from cuesta.simulator.world.group_traffic import GroupMessageLog
from cuesta.simulator.world.layout import CellLayout, CollarLayout
from cuesta.simulator.world.randomness import create_stream
from cuesta.simulator.world.results import RadioUse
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
        self.events = EventQueue(start_s=0 - scenario.warmup_s)
        self.radio_use = RadioUse()
        self.group_messages = GroupMessageLog()
        self.clock_generator = self.create_stream("clocks")
        self.rollout = RolloutTracker(layout, edits, self.events)
        self.stolen_dev_euis = {dev_eui for edit in edits for dev_eui in edit.stolen_dev_euis}
        self._behaviours: dict[str, Behaviour] = {}  # The key is the ear tag.
        loops_by_herd = {(edit.ranch_id, edit.herd_id): edit.loop for edit in edits if edit.loop}
        self._loops_by_animal_id = {
            collar.animal_id: loop
            for ranch in layout.ranches
            for herd in ranch.herds
            if (loop := loops_by_herd.get((ranch.ranch_id, herd.herd_id)))
            for collar in herd.collars
        }

    def create_animal(self, collar: CollarLayout, random_generator: Random) -> Animal:
        range_m = self.scenario.fleet.herd_radius_m
        projection = self.layout.projection
        if loop := self._loops_by_animal_id.get(collar.animal_id):
            return RotatingAnimal(loop, range_m, projection, random_generator, self.events.time_s)
        return Animal(collar.position, range_m, projection, random_generator, self.events.time_s)

    def get_behaviour(self, animal_id: str) -> Behaviour | None:
        """Return None if the scenario's animals neither approach their fences nor go down."""
        settings = self.scenario.animals
        if not (settings.approaches_per_day or settings.downed_fraction):
            return None
        if animal_id not in self._behaviours:
            self._behaviours[animal_id] = Behaviour(self.scenario, animal_id)
        return self._behaviours[animal_id]

    def list_gateway_locations(self) -> list[dict[str, float]]:
        """List them by gateway index, in the form that both network servers report."""
        points = [
            convert_to_degrees(self.layout.projection.to_point(gateway.position))
            for ranch in self.layout.ranches
            for gateway in ranch.gateways
        ]
        return [
            {"longitude": (longitude + 180) % 360 - 180, "latitude": latitude}
            for longitude, latitude in points
        ]

    def get_server_time(self, time_s: float) -> float:
        """Return the Unix time that the network server's clock shows at simulated time `time_s`."""
        steps = self.scenario.network_server.clock_steps
        return self.epoch + time_s + sum(step.step_s for step in steps if step.at_s <= time_s)

    def get_arrival_time(self, end_s: float) -> float:
        """Return the server's timestamp of an uplink that ends at simulated time `end_s`."""
        return self.get_server_time(end_s + self.scenario.network_server.backhaul_delay_s)

    def create_stream(self, *labels: str) -> Random:
        return create_stream(self.scenario.seed, self.layout.ranches[0].ranch_id, *labels)
