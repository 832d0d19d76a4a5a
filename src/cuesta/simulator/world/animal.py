"""An animal's true movement: a random walk while grazing, and a walk into a fence that it is outside of."""

from functools import lru_cache
from math import dist, inf, sqrt
from random import Random
from typing import NamedTuple

from shapely import LineString, Polygon

from cuesta.protocol.fence import Fence
from cuesta.simulator.world.paddock_loop import Paddock
from cuesta.simulator.world.projection import Position, Projection

# These values are assumptions. They affect path loss and containment only.
# The largest step per axis in one second. It grows with the square root of time.
GRAZING_STEP_M = 1.5
DRIFT_SPEED_M_PER_S = 0.1
# With this probability, the animal crosses the fence despite the collar's stimulus.
ESCAPE_PROBABILITY = 0.02
WALK_SPEED_M_PER_S = 0.7
# With one report interval, these two keep a walk within an hour of the change of fence.
MAX_DEPARTURE_DELAY_S = 1800.0
MAX_WALK_DURATION_S = 1500.0


class Animal:
    def __init__(
        self,
        home: Position,
        range_m: float,
        projection: Projection,
        random_generator: Random,
        start_s: float = 0.0,
    ) -> None:
        self.position = home
        self.point = projection.to_point(home)
        self.downed_at_s = inf  # It does not move from this time on.
        self.is_restrained = True  # False while its collar gives no stimuli.
        self._home = home
        self._range_m = range_m
        self._projection = projection
        self._random_generator = random_generator
        self._time_s = start_s

    @property
    def is_walking(self) -> bool:
        """Return whether the animal is on its way through an opening to the next paddock."""
        return False

    def advance_time(self, time_s: float, fence: Fence) -> None:
        """Take one step, which covers the time since the previous call. `fence` is the active fence."""
        if time_s >= self.downed_at_s:
            return
        elapsed_s = time_s - self._time_s
        self._time_s = time_s
        is_contained = fence.contains(self.point)
        step_m = GRAZING_STEP_M * sqrt(elapsed_s)
        x, y = self.position
        position = (
            x + self._random_generator.uniform(-step_m, step_m),
            y + self._random_generator.uniform(-step_m, step_m),
        )
        if not fence.rings:
            if dist(position, self._home) > self._range_m:
                position = _move_towards(position, self._home, DRIFT_SPEED_M_PER_S * elapsed_s)
        elif not is_contained:
            target = _find_interior_position(fence, self._projection)
            position = _move_towards(position, target, DRIFT_SPEED_M_PER_S * elapsed_s)
        point = self._projection.to_point(position)
        is_stimulated = is_contained and self.is_restrained and not fence.contains(point)
        if not is_stimulated or self._random_generator.random() < ESCAPE_PROBABILITY:
            self.position = position
            self.point = point


class _Walk(NamedTuple):
    route: LineString
    start_s: float
    speed_m_per_s: float


class RotatingAnimal(Animal):
    """Starts in the first paddock of `loop`, and walks through the openings to the one that is fenced."""

    def __init__(
        self,
        loop: tuple[Paddock, ...],
        range_m: float,
        projection: Projection,
        random_generator: Random,
        start_s: float = 0.0,
    ) -> None:
        super().__init__(
            _draw_grazing_position(loop[0], random_generator), range_m, projection, random_generator, start_s
        )
        self._loop = loop
        self._paddock_index = 0  # During a walk, this is the index of the destination.
        self._followed_fence: Fence | None = None
        self._walk: _Walk | None = None

    @property
    def is_walking(self) -> bool:
        return self._walk is not None and self._time_s > self._walk.start_s

    def advance_time(self, time_s: float, fence: Fence) -> None:
        if time_s >= self.downed_at_s:
            self._walk = None
            return
        if self._walk is None and fence is not self._followed_fence:
            self._followed_fence = fence
            self._start_walk(time_s, fence)
        if self._walk is None:
            super().advance_time(
                time_s, fence if fence.rings else Fence((self._loop[self._paddock_index].ring,))
            )
            return
        route, start_s, speed_m_per_s = self._walk
        self._time_s = time_s
        if (distance_m := speed_m_per_s * (time_s - start_s)) > 0:
            position = route.interpolate(distance_m)
            self.position = position.x, position.y
            self.point = self._projection.to_point(self.position)
            if distance_m >= route.length:
                self._walk = None

    def _start_walk(self, time_s: float, fence: Fence) -> None:
        """Head for the nearest paddock ahead whose centre is in `fence`, if that is not the present one."""
        waypoints = [self.position]
        for step_count in range(len(self._loop)):
            index = (self._paddock_index + step_count) % len(self._loop)
            paddock = self._loop[index]
            if not fence.contains(self._projection.to_point(paddock.center)):
                waypoints += paddock.center, paddock.opening
                continue
            if step_count:
                if fence.contains(self.point):  # It has escaped through the opening before the move.
                    waypoints = [self.position]
                route = LineString(
                    [*waypoints, paddock.center, _draw_grazing_position(paddock, self._random_generator)]
                )
                start_s = time_s + self._random_generator.uniform(0, MAX_DEPARTURE_DELAY_S)
                self._walk = _Walk(
                    route, start_s, max(WALK_SPEED_M_PER_S, route.length / MAX_WALK_DURATION_S)
                )
                self._paddock_index = index
            return


def _draw_grazing_position(paddock: Paddock, random_generator: Random) -> Position:
    return _move_towards(
        paddock.center,
        paddock.opening,
        random_generator.uniform(0, dist(paddock.center, paddock.opening) / 2),
    )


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
