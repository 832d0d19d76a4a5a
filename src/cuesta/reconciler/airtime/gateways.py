"""Gateways as a node knows them. All of its ranches share them, and they outlive a reload of any."""

from collections.abc import Callable, Sequence
from math import exp, factorial, inf
from typing import Any
from weakref import WeakValueDictionary

from msgspec import Struct

from cuesta.lorawan.duty_cycle import MINUTE_S
from cuesta.lorawan.events import Location, Reception
from cuesta.lorawan.regions import RX2_OFFSET_S, SubBand
from cuesta.protocol.intervals import IDLE_INTERVAL_S
from cuesta.reconciler.airtime.downlink_limit import DownlinkLimitEstimator
from cuesta.reconciler.airtime.gateway_clock import GatewayClock
from cuesta.reconciler.airtime.group_frame_support import GroupFrameSupport
from cuesta.reconciler.airtime.ledger import AirtimeAccount
from cuesta.reconciler.airtime.transmit_schedule import Frame, TransmitSchedule
from cuesta.reconciler.links.recent_mean import RecentMean
from cuesta.reconciler.links.survey import MAX_LOSS_RUN
from cuesta.reconciler.scheduling.expected_uplinks import ExpectedUplinks
from cuesta.reconciler.settings import DeliverySettings

_IDLE_SHARE = 2 / 3
_LONG_BACKLOG_S = 1800.0
SAMPLE_LIMIT = 100  # A gateway's means follow about this many uplinks.


class GatewayLoad(Struct, frozen=True):
    gateway_id: str
    last_seen_at: float
    # This counts the ranch's collars with fragments to receive that this gateway hears best.
    pending_collar_count: int
    pending_fragment_count: int
    downlinks_per_minute: float
    # The used fraction of the tightest limit: downlinks per minute or a duty cycle.
    utilization: float
    # This covers the collars that the gateway hears best, and is computed from frame counter gaps.
    uplink_delivery_ratio: float | None
    total_pending_fragment_count: int = 0  # This counts the fragments of all ranches.
    downlink_limit_per_minute: int | None = None
    backlog_s: float | None = None


class Gateway:
    def __init__(self, gateway_id: str, settings: DeliverySettings, is_shared: bool) -> None:
        self.gateway_id = gateway_id
        self.last_seen_at = 0.0
        self.online_at = 0.0  # Unlike `last_seen_at`, this omits late webhooks, which can outlast a gateway.
        # The latest time at which a collar needed a fragment from the gateway, at once or very soon.
        self.fragment_needed_at = 0.0
        self.location: Location | None = None
        self.has_gps_time = False  # This copy of its clock's value spares most uplinks three cache misses.
        self.frame_gap = RecentMean()
        self.pending_fragment_count = 0  # This counts the fragments of all ranches.
        # These gateways have heard an uplink that this one could answer.
        self.neighbours: set[Gateway] = set()
        self.schedule = TransmitSchedule(settings.has_off_times)
        self.accounts: dict[SubBand, AirtimeAccount] = {}
        self.limit_estimator = DownlinkLimitEstimator()
        # The interval between fragments, if only the duty cycle limits them.
        self.duty_cycle_interval_s = RecentMean(0.0)
        self.expected_uplinks = ExpectedUplinks()
        self.group_frames = GroupFrameSupport(GatewayClock(self.schedule, settings.basics_station))
        self.last_enqueue_at = 0.0  # The latest enqueue time of the items that are delayed for RX2.
        self.last_booked_slot_at = 0.0  # The latest time at which a collar has been told to report.
        self._settings = settings
        self._is_shared = is_shared

    def set_settings(self, settings: DeliverySettings) -> None:
        """Keep the charges and the schedule, which the new settings do not undo."""
        if settings is not self._settings:
            self._settings = settings
            self.schedule.set_off_times(settings.has_off_times)
            for account in self.accounts.values():
                account.set_rules(*self._get_account_rules())

    def _get_account_rules(self) -> tuple[bool, bool, bool]:
        must_enforce = self._settings.must_enforce_duty_cycle
        return not must_enforce, self._is_shared and must_enforce, self._settings.reads_downlink_counters

    @property
    def downlink_limit(self) -> float:
        """Return the limit in downlinks per minute, as configured or else as learned."""
        estimator = self.limit_estimator
        return self._settings.max_downlinks_per_minute or estimator.limit + estimator.test_excess

    @property
    def backlog_s(self) -> float:
        """Return the time that the waiting fragments take at the rate that the gateway can sustain."""
        interval_s = max(MINUTE_S / self.downlink_limit, self.duty_cycle_interval_s.value)
        return self.pending_fragment_count * interval_s

    @property
    def is_short_of_airtime(self) -> bool:
        """Return whether the waiting fragments need much of an hour's allowance."""
        return self.pending_fragment_count * self.duty_cycle_interval_s.value > _LONG_BACKLOG_S

    def is_idle(self, sub_band: SubBand, time: float) -> bool:
        """Return whether a downlink that is no fragment would leave enough capacity for a sudden edit.

        It may use every slot of a minute, because that limit delays an edit by at most a minute.
        """
        account = self.get_account(sub_band)
        return (
            time - self.fragment_needed_at > MINUTE_S
            and not self.estimate_slot_cost_s(time, time)
            and account.get_used_s(time) < _IDLE_SHARE * account.allowance_s
        )

    def get_next_slot_time(self, time: float) -> float:
        """Return when the limit per minute admits one more frame than at `time`; inf if it never does."""
        return inf if self.downlink_limit == inf else self.schedule.get_next_start(time - MINUTE_S) + MINUTE_S

    def get_free_frame_count(self, time: float) -> float:
        limit = self.downlink_limit
        return limit if limit == inf else limit - self.schedule.count_busiest_minute(time)

    def estimate_slot_cost_s(self, time: float, now: float) -> float:
        """Return the waiting that one more frame at `time` is expected to cause to idle unicast collars."""
        arrival_count = blocked_count = 0.0
        until = time + MINUTE_S
        for uplink in self.expected_uplinks.list_uplinks(now, until) if self.downlink_limit < inf else ():
            if uplink.is_idle:
                probability = uplink.compute_arrival_probability(now, until)
                arrival_time = (max(uplink.earliest_at, now) + min(uplink.latest_at, until)) / 2
                spare_count = int(self.get_free_frame_count(arrival_time)) - 1
                blocked_count += probability * _compute_poisson_tail(arrival_count, spare_count)
                arrival_count += probability
        return IDLE_INTERVAL_S * min(blocked_count, 1.0)

    def is_reserved_for_groups(self, time: float) -> bool:
        """Return whether the gateway is full only by group frames that the network server lacks yet."""
        return (
            self.schedule.last_group_frame_at >= time - RX2_OFFSET_S
            and self.get_free_frame_count(time + RX2_OFFSET_S) < 1
            and self.schedule.count_submitted_frames(time) < self.downlink_limit
        )

    def find_interference(self, frame: Frame) -> Frame | None:
        """Return a neighbour's frame that overlaps `frame` on its channel, preferably a multicast one."""
        found = None
        for neighbour in self.neighbours:
            found = neighbour.schedule.find_overlap(frame.start, frame.airtime_s, frame.channel) or found
            if found and found.is_multicast:
                break
        return found

    def get_account(self, sub_band: SubBand) -> AirtimeAccount:
        account = self.accounts.get(sub_band)
        if account is None:
            account = AirtimeAccount(self.gateway_id, sub_band, *self._get_account_rules())
            self.accounts[sub_band] = account
        return account


def _compute_poisson_tail(mean: float, min_count: int) -> float:
    return 1 - exp(-mean) * sum(mean**count / factorial(count) for count in range(min_count))


class GatewayTable(dict[str, Gateway]):
    """A node's gateways by id, each added on first use. `is_shared` means that other nodes use them too."""

    def __init__(self, settings: DeliverySettings, is_shared: bool = False) -> None:
        self.get_settings: Callable[[str], DeliverySettings] = lambda _gateway_id: settings
        # This holds each loaded ranch's CompletionEstimator, by the id of its RanchGateways.
        self.estimators: WeakValueDictionary[int, Any] = WeakValueDictionary()
        self._is_shared = is_shared
        self.heard_link_count = 0  # This rises with the `heard_count` of each ranch.
        self.is_leased = is_shared and settings.must_enforce_duty_cycle  # Some gateway can need a lease.

    def __missing__(self, gateway_id: str) -> Gateway:
        gateway = self[gateway_id] = Gateway(gateway_id, self.get_settings(gateway_id), self._is_shared)
        return gateway

    def update_settings(self, is_leased: bool) -> None:
        """Call when the results of `get_settings` have changed."""
        self.is_leased = is_leased
        for gateway_id, gateway in self.items():
            gateway.set_settings(self.get_settings(gateway_id))


class GatewayLink(Struct, gc=False):
    """What one gateway does for one ranch."""

    gateway: Gateway
    last_seen_at: float = 0.0
    # The time of the latest uplink for which the gateway was the first choice.
    last_preferred_at: float = 0.0
    # This says whether the server uses the gateway or skips it, by its API or the latest conclusive event.
    is_sender: bool | None = None
    sender_requested_at: float = -inf  # This time is on the monotonic clock.
    pending_collar_count: int = 0
    pending_fragment_count: int = 0

    def add_pending(self, collar_count: int, fragment_count: int) -> None:
        self.pending_collar_count += collar_count
        self.pending_fragment_count += fragment_count
        self.gateway.pending_fragment_count += fragment_count

    def build_load(self, now: float) -> GatewayLoad:
        gateway = self.gateway
        limit = gateway.downlink_limit
        rate = gateway.schedule.compute_frames_per_minute(now)
        utilizations = [item.get_used_s(now) / item.allowance_s for item in gateway.accounts.values()]
        is_rate_unknown = limit == inf and not gateway.duty_cycle_interval_s.sample_count
        return GatewayLoad(
            gateway_id=gateway.gateway_id,
            last_seen_at=gateway.last_seen_at,
            pending_collar_count=self.pending_collar_count,
            pending_fragment_count=self.pending_fragment_count,
            downlinks_per_minute=rate,
            utilization=min(max([rate / limit, *utilizations]), 1.0),
            uplink_delivery_ratio=1 / gateway.frame_gap.value if gateway.frame_gap.sample_count else None,
            total_pending_fragment_count=gateway.pending_fragment_count,
            downlink_limit_per_minute=None if limit == inf else int(limit),
            backlog_s=None if is_rate_unknown and gateway.pending_fragment_count else gateway.backlog_s,
        )


class RanchGateways(dict[str, GatewayLink]):
    """A ranch's links by gateway id, each added on first use."""

    def __init__(self, table: GatewayTable) -> None:
        self.table = table
        self.heard_count = 0  # This counts the links with an uplink that this node has handled.
        # This has the latest time of use of each account that must be reported to the other nodes.
        self.account_use_times: dict[AirtimeAccount, float] = {}

    def __missing__(self, gateway_id: str) -> GatewayLink:
        link = self[gateway_id] = GatewayLink(self.table[gateway_id])
        return link

    def clear_pending(self) -> None:
        for link in self.values():
            link.add_pending(-link.pending_collar_count, -link.pending_fragment_count)

    def record_receptions(
        self, receptions: Sequence[Reception], frame_gap: int, now: float, is_late: bool
    ) -> None:
        """`receptions` are in the server's order, `frame_gap` frames after the collar's previous ones."""
        for reception in receptions:
            link = self[reception.gateway_id]
            gateway = link.gateway
            # A node keeps each collar's receptions. Sharing these two values saves 180 bytes for each.
            reception.gateway_id = gateway.gateway_id
            if reception.location == gateway.location:
                reception.location = gateway.location
            if now > link.last_seen_at:
                if not link.last_seen_at:
                    self.heard_count += 1
                    self.table.heard_link_count += 1
                link.last_seen_at = gateway.last_seen_at = now
                if not is_late:
                    gateway.online_at = now
                gateway.location = reception.location
                if reception.context or reception.has_gps_time != gateway.has_gps_time:
                    gateway.group_frames.clock.record_reception(reception, now)
                    gateway.has_gps_time = reception.has_gps_time
        if receptions:
            link = self[receptions[0].gateway_id]
            link.last_preferred_at = now
            if 0 < frame_gap <= MAX_LOSS_RUN:
                link.gateway.frame_gap.add_sample(frame_gap, SAMPLE_LIMIT)

    def use_account(self, gateway: Gateway, sub_band: SubBand, now: float) -> AirtimeAccount:
        account = gateway.accounts.get(sub_band) or gateway.get_account(sub_band)
        if sub_band.duty_cycle < 1 and now > self.account_use_times.get(account, -inf):
            self.account_use_times[account] = now
        return account

    def get_free_airtime_s(
        self, gateway: Gateway, sub_band: SubBand, now: float, is_release: bool = False
    ) -> float:
        account = self.use_account(gateway, sub_band, now)
        if is_release:
            account.release_requested_at = now
        return account.get_free_s(now, is_release)
