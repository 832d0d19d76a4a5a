"""Serves a cell's versions in the scheduler's order, as a fluid.

Each version spreads its fragments over the gateways that reach its collars, from the time at which earlier
versions leave them free. The constants are fitted in journal/completion-estimate.md.
"""

from collections import defaultdict
from math import exp, floor, inf
from typing import NamedTuple

from cuesta.lorawan.duty_cycle import HOUR_S
from cuesta.reconciler.estimates.workload import Workload
from cuesta.reconciler.settings import DeliverySettings

OFFER_INTERVAL_S = 320.0  # This is the interval between the uplinks on which a missing fragment can be sent.
SHARING_EXPONENT = 0.06  # Several gateways of one herd leave some of each other's slots unused.
DUTY_CYCLE_BURST = 20.0  # A gateway can spend its hourly airtime this many times faster than it earns it.
# This delay applies per fragment, for each uplink that collides per uplink that is heard.
CONGESTION_S = 12.5
_TYPICAL_GATEWAY_COUNT = 1.2  # This is assumed for a herd that has not been heard.
_TYPICAL_DUTY_CYCLE_RATE = 0.3  # EU868 sustains this rate with RX2 at SF9.


class Service(NamedTuple):
    end_s: float  # When the last fragment is sent, if no later version takes a slot.
    fragment_rate: float  # One of the herd's gateways delivers this many fragments per second.
    # The key is the gateway id. The shares sum to 1, unless the herd has not been heard.
    shares: dict[str, float]
    busy_s: float  # This was the result of `get_busy_s` for `shares` when this version was the last.


class GatewayQueues:
    def __init__(
        self, settings: DeliverySettings, gateway_count: int, congestion: float, delivery_ratio: float
    ) -> None:
        self._max_frame_rate = settings.max_downlink_rate
        self._can_burst = settings.duty_cycle_model == "sliding_hour" and not settings.basics_station
        self._burst_factor = DUTY_CYCLE_BURST if self._can_burst else 1
        self._gateway_count = max(gateway_count, _TYPICAL_GATEWAY_COUNT)
        self._congestion_s = CONGESTION_S * congestion
        self._delivery_ratio = delivery_ratio
        self._busy_s: defaultdict[str, float] = defaultdict(float)
        self._common_busy_s = 0.0  # This is the work of unheard herds, spread over all gateways.
        # The values are in hours of duty cycle.
        self._spent_allowances: defaultdict[str, float] = defaultdict(float)

    def get_busy_s(self, shares: dict[str, float]) -> float:
        """Return the weighted mean of the times at which the gateways of `shares` become free."""
        return sum(share * (self._busy_s[key] + self._common_busy_s) for key, share in shares.items())

    def add_workload(self, workload: Workload) -> Service:
        """Queue a version behind the earlier ones."""
        fragment_count = workload.collar_count * workload.fragments_per_collar / workload.collars_per_frame
        if not workload.reaches:
            return self._add_unheard_workload(fragment_count)
        utilizations, rates = {}, {}
        for gateway_id, reach in workload.reaches.items():
            interval_s = 1 / (self._burst_factor * reach.duty_cycle_rate) + self._congestion_s
            capacity = min(reach.max_frame_rate, 1 / interval_s)
            offer_count = fragment_count * reach.uplink_fraction / workload.frames_per_uplink
            utilizations[gateway_id] = utilization = 1 - exp(-offer_count / OFFER_INTERVAL_S / capacity)
            rates[gateway_id] = utilization * capacity * self._delivery_ratio * reach.success_probability
        total_utilization = sum(utilizations.values())
        sharing_factor: float = max(total_utilization, 1) ** SHARING_EXPONENT
        end_s = self._compute_end_s(rates, fragment_count * sharing_factor)
        shares = {}
        spent_allowance = 0.0
        for gateway_id, utilization in utilizations.items():
            self._busy_s[gateway_id] += (
                utilization * max(end_s - self._busy_s[gateway_id], 0) / sharing_factor
            )
            shares[gateway_id] = share = utilization / total_utilization
            hourly_count = workload.reaches[gateway_id].duty_cycle_rate * HOUR_S * self._delivery_ratio
            self._spent_allowances[gateway_id] += share * fragment_count / hourly_count
            spent_allowance += share * self._spent_allowances[gateway_id]
        end_s = max(end_s + self._common_busy_s, self._can_burst * floor(spent_allowance) * HOUR_S)
        return Service(end_s, sum(rates.values()) / total_utilization, shares, self.get_busy_s(shares))

    def _add_unheard_workload(self, fragment_count: float) -> Service:
        rate = min(self._max_frame_rate, self._burst_factor * _TYPICAL_DUTY_CYCLE_RATE) * self._delivery_ratio
        end_s = self._common_busy_s + fragment_count / (_TYPICAL_GATEWAY_COUNT * rate)
        self._common_busy_s += fragment_count / (self._gateway_count * rate)
        return Service(end_s, rate, {}, 0.0)

    def _compute_end_s(self, rates: dict[str, float], fragment_count: float) -> float:
        end_s = inf
        total_rate = 0.0
        for gateway_id in sorted(rates, key=self._busy_s.__getitem__):
            if self._busy_s[gateway_id] < end_s:
                fragment_count += rates[gateway_id] * self._busy_s[gateway_id]
                total_rate += rates[gateway_id]
                end_s = fragment_count / total_rate
        return end_s
