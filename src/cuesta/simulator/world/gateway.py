"""A half-duplex gateway with eight demodulators, a transmit schedule and a duty-cycle budget."""

from heapq import heapreplace
from math import inf

from cuesta.lorawan.duty_cycle import TransmitBudget
from cuesta.lorawan.regions import REGIONS
from cuesta.simulator.scenario import RadioSettings
from cuesta.simulator.world.layout import GatewayLayout
from cuesta.simulator.world.results import GatewayResult

DEMODULATOR_COUNT = 8
TRANSMIT_GUARD_S = 0.0325  # The packet forwarder's minimum gap between two transmissions.


class Gateway:
    def __init__(self, index: int, layout: GatewayLayout, radio: RadioSettings) -> None:
        self.index = index
        self.layout = layout
        self.is_online = True
        self.transmitting_until_s = -inf
        self.budget = TransmitBudget(
            REGIONS[radio.region], radio.duty_cycle_model, radio.max_downlinks_per_minute
        )
        self.result = GatewayResult(layout.gateway_id, layout.ranch_id)
        self.release_demodulators()
        self._reservations: list[tuple[float, float]] = []

    def acquire_demodulator(self, start_s: float, end_s: float) -> bool:
        if self._demodulator_release_times_s[0] > start_s:
            return False
        heapreplace(self._demodulator_release_times_s, end_s)
        return True

    def release_demodulators(self) -> None:
        self._demodulator_release_times_s = [-inf] * DEMODULATOR_COUNT  # A heap.

    def has_conflict(self, start_s: float, airtime_s: float) -> bool:
        """Return whether a transmission would overlap one that is already scheduled."""
        return any(
            start_s < other_end_s + TRANSMIT_GUARD_S
            and other_start_s < start_s + airtime_s + TRANSMIT_GUARD_S
            for other_start_s, other_end_s in self._reservations
        )

    def reserve_transmission(
        self, time_s: float, start_s: float, airtime_s: float, frequency_hz: int
    ) -> None:
        """At `time_s`, schedule a transmission for `start_s`. One that exceeds the budget is counted."""
        self._reservations = [entry for entry in self._reservations if entry[1] + TRANSMIT_GUARD_S > time_s]
        self._reservations.append((start_s, start_s + airtime_s))
        self.result.duty_cycle_violation_count += not self.budget.can_transmit(
            start_s, airtime_s, frequency_hz
        )
        self.result.downlink_times_s.append(start_s)
        self.result.airtime_s += airtime_s
        self.budget.record_transmission(start_s, airtime_s, frequency_hz)
