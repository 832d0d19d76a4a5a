"""Animals that walk along the row of paddocks, as far as their collars let them."""

from cuesta.protocol.report import Containment
from cuesta.simulator.operations.shapes import PADDOCK_NAMES, ROAD_NAMES, get_center
from tests.support.fences import CENTER

# The delay from a change of fence until an animal that follows its fence walks into it.
DEPARTURE_DELAY_S = 600

_STEP_UNITS = 10
# The offset is west of a paddock's centre, so that a grazing animal is on no road.
_GRAZING_OFFSET_UNITS = -40
ROAD_POINTS = {name: get_center(CENTER, name) for name in ROAD_NAMES}
GRAZING_POINTS = {
    name: (get_center(CENTER, name)[0] + _GRAZING_OFFSET_UNITS, CENTER[1]) for name in PADDOCK_NAMES
}
DESTINATIONS = ROAD_POINTS | GRAZING_POINTS


def _list_route(start, end):
    """Return the points of a walk to the row's axis, along it, and on to `end`."""
    points = [start]
    for target in [end] if start[0] == end[0] else [(start[0], CENTER[1]), (end[0], CENTER[1]), end]:
        while points[-1] != target:
            points.append(
                tuple(
                    value + max(-_STEP_UNITS, min(_STEP_UNITS, target_value - value))
                    for value, target_value in zip(points[-1], target, strict=True)
                )
            )
    return points[1:]


class Animal:
    """A walk takes no time, so it ends no handover. `check_state` judges the animal where it stands."""

    def __init__(self, device, check_state):
        self.follows_fence = True
        self._device = device
        self._check_state = check_state
        self._fence = device.firmware.flash.active.fence
        self._departure_s = None

    def advance_time(self, epoch, start_s, end_s):
        """Take a fix at each activation, and at the times at which a handover can end."""
        time_s = start_s
        while True:
            self._device.advance_time(epoch, time_s)
            self._device.take_fix()
            self._check_state(time_s)
            flash = self._device.firmware.flash
            if flash.active.fence != self._fence:
                self._fence = flash.active.fence
                self._departure_s = time_s + DEPARTURE_DELAY_S
            if time_s == self._departure_s and self.follows_fence:
                self.walk_into_fence(time_s)
            if time_s == end_s:
                return
            times_s = [end_s, self._device.get_next_activation_s(epoch)]
            if self._departure_s:
                times_s += [self._departure_s + delay_s for delay_s in (0, 60)]
            time_s = min(each for each in times_s if each > time_s)

    def walk_into_fence(self, time_s):
        fence = self._device.firmware.flash.active.fence
        position = self._device.position
        if points := [point for point in GRAZING_POINTS.values() if fence.rings and fence.contains(point)]:
            self.walk_to(min(points, key=lambda point: abs(point[0] - position[0])), time_s)

    def walk_to(self, destination, time_s, ignores_stimulus=False):
        device = self._device
        containment = device.take_fix()
        for point in _list_route(device.position, destination):
            previous_point = device.position
            previous_containment = containment
            flash = device.firmware.flash
            device.position = point
            containment = device.take_fix()
            is_stimulated = (previous_containment, containment) == (
                Containment.CONTAINED,
                Containment.ESCAPED,
            )
            if is_stimulated and not ignores_stimulus:
                device.position = previous_point
                device.take_fix()
                break
            if device.firmware.flash is not flash or point in ROAD_POINTS.values():
                self._check_state(time_s)
        self._check_state(time_s)
