"""Serves a cell's versions in the scheduler's order, as a fluid.

Each version spreads its fragments over the gateways that reach its collars, from the time at which earlier
versions leave them free.
"""

from collections import defaultdict
from math import exp, floor, inf
from typing import NamedTuple

from cuesta.lorawan.duty_cycle import HOUR_S
from cuesta.protocol.intervals import IDLE_INTERVAL_S
from cuesta.reconciler.estimates.workload import Workload
from cuesta.reconciler.settings import DeliverySettings

# This delay applies per fragment, for each uplink that collides per uplink that is heard.
CONGESTION_S = 12.5


class Service(NamedTuple):
    end_s: float  # The last fragment is sent at this time, if no later version takes a slot.
    fragment_rate: float  # One of the herd's gateways delivers this many fragments per second.
    shares: dict[str, float]  # The key is the gateway id, and the shares sum to 1.
    busy_s: float  # This was the result of `get_busy_s` for `shares` when this version was the last.


class GatewayQueues:
    def __init__(self, settings: DeliverySettings, congestion: float, delivery_ratio: float) -> None:
        self._has_off_times = settings.has_off_times
        self._congestion_s = CONGESTION_S * congestion
        self._delivery_ratio = delivery_ratio
        self._busy_s: defaultdict[str, float] = defaultdict(float)
        # The values are in hours of duty cycle.
        self._spent_allowances: defaultdict[str, float] = defaultdict(float)

    def get_busy_s(self, shares: dict[str, float]) -> float:
        """Return the weighted mean of the times at which the gateways of `shares` become free."""
        return sum(share * self._busy_s[gateway_id] for gateway_id, share in shares.items())

    def add_workload(self, workload: Workload) -> Service:
        """Queue a version behind the earlier ones."""
        fragment_count = workload.collar_count * workload.fragments_per_collar / workload.collars_per_frame
        utilizations, rates = {}, {}
        for gateway_id, reach in workload.reaches.items():
            offer_rate = fragment_count * reach.uplink_fraction / IDLE_INTERVAL_S
            interval_s = self._has_off_times / reach.duty_cycle_rate + self._congestion_s
            capacity = min(reach.max_frame_rate, 1 / interval_s)
            utilizations[gateway_id] = utilization = 1 - exp(-offer_rate / capacity)
            rates[gateway_id] = utilization * capacity * self._delivery_ratio * reach.success_probability
        total_utilization = sum(utilizations.values())
        end_s = self._compute_end_s(rates, fragment_count)
        shares = {}
        spent_allowance = 0.0
        for gateway_id, utilization in utilizations.items():
            self._busy_s[gateway_id] += utilization * max(end_s - self._busy_s[gateway_id], 0)
            shares[gateway_id] = share = utilization / total_utilization
            hourly_count = workload.reaches[gateway_id].duty_cycle_rate * HOUR_S * self._delivery_ratio
            self._spent_allowances[gateway_id] += share * fragment_count / hourly_count
            spent_allowance += share * self._spent_allowances[gateway_id]
        if not self._has_off_times:
            end_s = max(end_s, floor(spent_allowance) * HOUR_S)
        return Service(end_s, sum(rates.values()) / total_utilization, shares, self.get_busy_s(shares))

    def _compute_end_s(self, rates: dict[str, float], fragment_count: float) -> float:
        end_s = inf
        total_rate = 0.0
        for gateway_id in sorted(rates, key=self._busy_s.__getitem__):
            if self._busy_s[gateway_id] < end_s:
                fragment_count += rates[gateway_id] * self._busy_s[gateway_id]
                total_rate += rates[gateway_id]
                end_s = fragment_count / total_rate
        return end_s
