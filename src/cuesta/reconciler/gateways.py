"""A gateway as the backend knows it from webhooks: its remaining capacity and the work that waits for it."""

from collections import deque

from msgspec import Struct

from cuesta.lorawan.duty_cycle import TransmitBudget
from cuesta.lorawan.regions import REGIONS
from cuesta.reconciler.settings import DeliverySettings
from cuesta.reconciler.uplink_loss import RecentMean

_LOAD_PERIOD_S = 300.0


class GatewayLoad(Struct, frozen=True):
    gateway_id: str
    last_seen_at: float
    pending_collar_count: int  # Collars with fragments to receive that this gateway hears best.
    pending_fragment_count: int
    downlinks_per_minute: float
    utilization: float  # Used fraction of the tightest limit: downlinks per minute or a duty cycle.
    uplink_delivery_ratio: float  # Of the collars that this gateway hears best, from frame counter gaps.


class Gateway:
    def __init__(self, gateway_id: str, settings: DeliverySettings) -> None:
        self.gateway_id = gateway_id
        self._max_per_minute = settings.max_downlinks_per_minute
        self.budget = TransmitBudget(
            REGIONS[settings.region], settings.duty_cycle_model, self._max_per_minute
        )
        self.last_seen_at = 0.0
        self.frame_gap = RecentMean()
        self.pending_collar_count = 0
        self.pending_fragment_count = 0
        # Enqueued downlinks that the network server has not yet reported as sent.
        self.reserved_frame_count = 0
        self.reserved_airtime_s = 0.0
        self._transmission_times: deque[float] = deque()

    def get_free_frame_count(self, time: float) -> float:
        return self.budget.get_remaining_frame_count(time) - self.reserved_frame_count

    def record_transmission(self, start: float, airtime_s: float, frequency_hz: int) -> None:
        self.budget.record_transmission(start, airtime_s, frequency_hz)
        self._transmission_times.append(start)
        while self._transmission_times[0] < start - _LOAD_PERIOD_S:
            self._transmission_times.popleft()

    def build_load(self, now: float) -> GatewayLoad:
        rate = sum(time > now - _LOAD_PERIOD_S for time in self._transmission_times) * 60 / _LOAD_PERIOD_S
        rate_utilization = rate / self._max_per_minute if self._max_per_minute else 0.0
        return GatewayLoad(
            gateway_id=self.gateway_id,
            last_seen_at=self.last_seen_at,
            pending_collar_count=self.pending_collar_count,
            pending_fragment_count=self.pending_fragment_count,
            downlinks_per_minute=rate,
            utilization=min(max(rate_utilization, self.budget.get_duty_cycle_utilization(now)), 1.0),
            uplink_delivery_ratio=1 / self.frame_gap.value,
        )


class GatewayTable(dict[str, Gateway]):
    """A ranch's gateways by id. A gateway is added when it is first looked up."""

    def __init__(self, settings: DeliverySettings) -> None:
        self._settings = settings

    def __missing__(self, gateway_id: str) -> Gateway:
        gateway = self[gateway_id] = Gateway(gateway_id, self._settings)
        return gateway
