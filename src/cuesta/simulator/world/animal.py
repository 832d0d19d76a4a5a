"""An animal's movement: a random walk while grazing, and a drift into a fence that it is outside of."""

from functools import lru_cache
from math import dist, sqrt
from random import Random

from shapely import Polygon

from cuesta.protocol.collar import Collar
from cuesta.protocol.fence import Fence
from cuesta.protocol.report import Containment
from cuesta.simulator.world.projection import Position, Projection

# These three values are assumptions. They affect path loss and the reported containment only.
GRAZING_STEP_M = 1.5  # The largest step per axis in one second. It grows with the square root of time.
DRIFT_SPEED_M_PER_S = 0.1
ESCAPE_PROBABILITY = 0.02  # The animal crosses the fence despite the collar's stimulus.


class Animal:
    def __init__(self, home: Position, range_m: float, projection: Projection, stream: Random) -> None:
        self.position = home
        self.point = projection.to_point(home)
        self._home = home
        self._range_m = range_m
        self._projection = projection
        self._stream = stream
        self._time_s = 0.0

    def advance_time(self, time_s: float, collar: Collar) -> None:
        """Take one step, which covers the time since the previous call."""
        elapsed_s, self._time_s = time_s - self._time_s, time_s
        containment = collar.observe_position(self.point)
        step_m = GRAZING_STEP_M * sqrt(elapsed_s)
        x, y = self.position
        position = x + self._stream.uniform(-step_m, step_m), y + self._stream.uniform(-step_m, step_m)
        if containment is Containment.NO_FENCE:
            if dist(position, self._home) > self._range_m:
                position = _move_towards(position, self._home, DRIFT_SPEED_M_PER_S * elapsed_s)
        elif containment is not Containment.CONTAINED:
            target = _find_interior_position(collar.flash.active.fence, self._projection)
            position = _move_towards(position, target, DRIFT_SPEED_M_PER_S * elapsed_s)
        point = self._projection.to_point(position)
        is_stimulated = (
            containment is Containment.CONTAINED and collar.observe_position(point) is Containment.ESCAPED
        )
        if not is_stimulated or self._stream.random() < ESCAPE_PROBABILITY:
            self.position, self.point = position, point


def _move_towards(position: Position, target: Position, max_distance_m: float) -> Position:
    distance_m = dist(position, target)
    if distance_m <= max_distance_m:
        return target
    ratio = max_distance_m / distance_m
    return position[0] + ratio * (target[0] - position[0]), position[1] + ratio * (target[1] - position[1])


@lru_cache(maxsize=4096)
def _find_interior_position(fence: Fence, projection: Projection) -> Position:
    shell, *holes = ([projection.to_position(corner) for corner in ring] for ring in fence.rings)
    point = Polygon(shell, holes).representative_point()
    return point.x, point.y
