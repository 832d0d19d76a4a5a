"""What the presence or absence of sent events says about the network server and its gateways."""

from collections.abc import Sequence

from cuesta.lorawan.duty_cycle import HOUR_S
from cuesta.reconciler.airtime.downlink_limit import update_limits
from cuesta.reconciler.airtime.gateways import Gateway
from cuesta.reconciler.downlinks.machine import AWAITED_STATES, Downlink, Signal
from cuesta.reconciler.settings import DeliverySettings

SENT_EVENT_TIMEOUT_S = 8.0  # Some gateways acknowledge only after RX2, 6 s after the uplink.
_MISS_RATIO_WEIGHT = 0.25  # Three misses in a row take the ratio above one half.
_DELAYED_MISS_RATIO_WEIGHT = 0.1
# The decay applies for each undelayed item, so that about one item in 50 is delayed again.
_DELAYED_MISS_RATIO_DECAY = 0.998
_MAX_RELEASE_CREDIT = 30


class SentEvents:
    def __init__(self, settings: DeliverySettings) -> None:
        # A webhook can be registered for uplinks alone. Every downlink is then assumed to have been sent.
        self.are_enabled = False
        # Under overload, webhooks are refused. Taking a missing event for free airtime would then multiply
        # the enqueues, and so prolong the overload (journal/overload.md).
        self.may_be_refused = False
        self._settings = settings
        # Each sent event lets one unsent item release its slot. A server that sends nothing can be overloaded
        # by its queued items, which it retries at every uplink (journal/busy-downlink-consumer.md).
        self._release_credit = _MAX_RELEASE_CREDIT
        self._has_sent_delayed_item = False
        self._miss_ratio = self._delayed_miss_ratio = 0.0
        # Until this time, enqueues are assumed to be late. Each further miss doubles the period.
        self.late_until = self._late_since = 0.0

    @property
    def are_enqueues_late(self) -> bool:
        """Return whether most recent items were not sent in the windows for which they were enqueued."""
        return self._miss_ratio > 0.5

    @property
    def are_delayed_items_sent(self) -> bool:
        """Return whether an item that is enqueued after RX1 usually leaves in RX2."""
        return self.are_enabled and self._delayed_miss_ratio < 0.5

    def record_event(self) -> None:
        self.are_enabled = True
        self._release_credit = min(self._release_credit + 1, _MAX_RELEASE_CREDIT)

    def record_windows(self, time: float, is_sent: bool, is_delayed: bool) -> None:
        """Record whether an item was sent in the windows for which it was enqueued."""
        if is_delayed:
            self._has_sent_delayed_item |= is_sent
            self._delayed_miss_ratio += (
                (not is_sent) - self._delayed_miss_ratio
            ) * _DELAYED_MISS_RATIO_WEIGHT
        else:
            self._miss_ratio += ((not is_sent) - self._miss_ratio) * _MISS_RATIO_WEIGHT
            if is_sent or not self.are_enqueues_late:
                self._late_since = time
            self.late_until = time + min(time - self._late_since, HOUR_S)
            self._delayed_miss_ratio *= _DELAYED_MISS_RATIO_DECAY

    def record_timeout(self, downlink: Downlink) -> Signal:
        """Return the signal for `downlink`, whose sent event is no longer expected."""
        reservation = downlink.reservation
        is_missing = downlink.state in AWAITED_STATES and not self.may_be_refused
        if not (is_missing and reservation and reservation.candidates):
            return Signal.TIMED_OUT
        self.record_windows(downlink.decided_at, is_sent=False, is_delayed=reservation.is_delayed)
        if self._settings.must_enforce_duty_cycle or not self.are_enabled:
            return Signal.TIMED_OUT
        # With a slow API or another RX1 delay, every delayed item misses RX2.
        if not reservation.is_delayed or self._has_sent_delayed_item:
            self.learn_limits(reservation.candidates, reservation.transmissions[0].start, is_sent=False)
        # One wrongly released slot makes the following predictions wrong too (journal/gateway-prediction.md).
        if not (self.are_enqueues_late and self._release_credit):
            return Signal.TIMED_OUT
        self._release_credit -= 1
        return Signal.TIMED_OUT_UNSENT

    def learn_limits(self, gateways: Sequence[Gateway], time: float, is_sent: bool) -> None:
        """Record whether one of `gateways` sent a frame. A server that draws one has not tried the others."""
        is_conclusive = len(gateways) == 1 or self._settings.profile.tries_all_gateways
        if gateways and is_conclusive and not self._settings.max_downlinks_per_minute:
            update_limits([gateway.limit_estimator for gateway in gateways], time, is_sent)
