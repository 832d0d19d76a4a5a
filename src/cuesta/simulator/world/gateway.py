"""A half-duplex gateway with eight demodulators, a transmit schedule and a duty-cycle budget."""

from heapq import heapreplace
from math import inf

from cuesta.checker.events import Frame
from cuesta.lorawan.concentrator_counter import compute_elapsed_s, shift_context
from cuesta.lorawan.duty_cycle import TransmitBudget
from cuesta.lorawan.regions import REGIONS
from cuesta.simulator.scenario import NetworkServerSettings, RadioSettings
from cuesta.simulator.world.layout import GatewayLayout
from cuesta.simulator.world.randomness import create_stream
from cuesta.simulator.world.results import GatewayResult

DEMODULATOR_COUNT = 8
TRANSMIT_GUARD_S = 0.0325  # The packet forwarder's minimum gap between two transmissions.

_MAX_COUNTER_DRIFT = 20e-6


class Gateway:
    def __init__(
        self, index: int, layout: GatewayLayout, radio: RadioSettings, server: NetworkServerSettings
    ) -> None:
        self.index = index
        self.layout = layout
        self.role = server.gateway_roles[index % len(server.gateway_roles)]
        self.is_online = True
        self.restart_count = 0
        self._reset_counter()
        self.transmitting_until_s = -inf
        # The Things Stack schedules a Basics Station by off times.
        model = "off_time" if server.basics_station else radio.duty_cycle_model
        self.budget = TransmitBudget(REGIONS[radio.region], model, radio.max_downlinks_per_minute)
        self.result = GatewayResult(layout.gateway_id, layout.ranch_id)
        self.release_demodulators()
        self._reservations: list[tuple[float, float]] = []
        self._station_blocked_until_s: dict[int, float] = {}  # The key is the off time factor.

    def restart(self) -> None:
        self.restart_count += 1
        self._reset_counter()

    def read_counter(self, time_s: float) -> bytes:
        """Return the concentrator's count of microseconds at `time_s`."""
        return shift_context(self._counter_origin, time_s * self._counter_rate)

    def find_counter_time(self, counter: bytes, time_s: float) -> float:
        """Return the time nearest to `time_s` at which the concentrator shows `counter`."""
        return time_s + compute_elapsed_s(self.read_counter(time_s), counter) / self._counter_rate

    def _reset_counter(self) -> None:
        random_generator = create_stream(self.restart_count, "counter", self.layout.eui)
        self._counter_origin = random_generator.randbytes(4)
        self._counter_rate = 1 + random_generator.uniform(-_MAX_COUNTER_DRIFT, _MAX_COUNTER_DRIFT)

    def acquire_demodulator(self, start_s: float, end_s: float) -> bool:
        if self._demodulator_release_times_s[0] > start_s:
            return False
        heapreplace(self._demodulator_release_times_s, end_s)
        return True

    def release_demodulators(self) -> None:
        self._demodulator_release_times_s = [-inf] * DEMODULATOR_COUNT  # This list is a heap.

    def has_conflict(self, start_s: float, airtime_s: float) -> bool:
        """Return whether a transmission would overlap one that is already scheduled."""
        return any(
            start_s < other_end_s + TRANSMIT_GUARD_S
            and other_start_s < start_s + airtime_s + TRANSMIT_GUARD_S
            for other_start_s, other_end_s in self._reservations
        )

    def is_station_blocked(self, start_s: float, frequency_hz: int) -> bool:
        """Return whether Basics Station would drop a frame, because its sub-band is in an off time."""
        factor = _get_station_off_time_factor(frequency_hz)
        return start_s < self._station_blocked_until_s.get(factor, -inf)

    def reserve_transmission(self, time_s: float, frame: Frame, airtime_s: float) -> None:
        """At `time_s`, schedule `frame`. A frame that exceeds the budget is counted."""
        start_s, frequency_hz = frame.start_s, frame.frequency_hz
        self._reservations = [entry for entry in self._reservations if entry[1] + TRANSMIT_GUARD_S > time_s]
        self._reservations.append((start_s, start_s + airtime_s))
        self.result.duty_cycle_violation_count += not self.budget.can_transmit(
            start_s, airtime_s, frequency_hz
        )
        self.result.frames.append(frame)
        self.result.airtime_s += airtime_s
        self.budget.record_transmission(start_s, airtime_s, frequency_hz)
        factor = _get_station_off_time_factor(frequency_hz)
        self._station_blocked_until_s[factor] = start_s + airtime_s * factor


def _get_station_off_time_factor(frequency_hz: int) -> int:
    """Basics Station (`src/s2e.c`) knows three classes in EU868, and puts 865 to 868 MHz in that of 0.1%."""
    if frequency_hz > 870_000_000:
        return 0
    if 869_400_000 <= frequency_hz <= 869_650_000:
        return 10
    return 100 if 868_000_000 <= frequency_hz <= 868_600_000 or frequency_hz >= 869_700_000 else 1000
