"""Converts the time of a group window to what a gateway must be told (journal/gateways-without-gps.md).

Members report at known times, so their uplinks calibrate whichever clock the gateway has:

- GPS time is requested with the offset that the uplinks show. Basics Station can have it from a server.
- Without it, a frame behind ChirpStack is timed by the concentrator's counter.
- The Things Stack estimates the time from the gateway's latest uplink, whose delay on the backhaul varies.
  It does so only while the gateway has acknowledged five downlinks within 30 minutes.
"""

from collections import deque
from collections.abc import Iterable
from math import exp, inf, log
from statistics import median, quantiles
from typing import NamedTuple

from cuesta.lorawan.concentrator_counter import CONTEXT_DELAY_S, compute_elapsed_s, shift_context
from cuesta.lorawan.events import Reception
from cuesta.lorawan.multicast import GatewayTiming
from cuesta.reconciler.airtime.transmit_schedule import TransmitSchedule
from cuesta.reconciler.links.recent_mean import RecentMean

MIN_TOLERANCE_MS = 22  # A clock error of 20 ms, its drift until the window, and 1 ms for the gateway
MAX_TOLERANCE_MS = 300  # A wider window would begin before the last member's RX2 has closed.
COVERED_DELAY_FRACTION = 0.95  # A window is wide enough for this fraction of the backhaul's delays.
QUIET_FRACTION = 0.7  # The latest uplink that the node knows is the server's latest too this often.

_MEMBER_ERROR_S = MIN_TOLERANCE_MS / 2000  # Members differ from their median by up to this time.
_MAX_SAMPLE_COUNT = 32
_MIN_GPS_SAMPLE_COUNT = 3
_MAX_GPS_OFFSET_S = 0.5
_MAX_COUNTER_AGE_S = 150.0  # A counter drifts by up to 3 ms in this time.
_MAX_COUNTER_ERROR_S = 5.0  # A larger difference from the server's clock means that the gateway restarted.
_MAX_JITTER_S = 0.5
_JITTER_SAMPLE_LIMIT = 200
_MIN_ROUND_TRIP_COUNT = 5
_ROUND_TRIP_LIFETIME_S = 1780.0
# This many frames within this time leave enough round trips, even if two are lost or sent by a neighbour.
_KEEP_ALIVE_COUNT = 7
_KEEP_ALIVE_PERIOD_S = 1200.0
_INHERITED_ROUND_TRIPS_S = 600.0  # A new owner relies on its predecessor's downlinks for this time.


class ClockSample(NamedTuple):
    ended_at: float  # The uplink ended at this time, by the member's clock.
    reception: Reception


class GatewayClock:
    def __init__(self, schedule: TransmitSchedule, has_own_round_trips: bool) -> None:
        """`has_own_round_trips` means that the server measures them without downlinks."""
        self._schedule = schedule
        self._has_own_round_trips = has_own_round_trips
        self._latest = Reception("", 0.0, 0.0)
        self._latest_at = -inf
        self._samples: deque[ClockSample] = deque(maxlen=_MAX_SAMPLE_COUNT)
        self._jitter_s = RecentMean(0.0)
        self._first_seen_at = inf
        self._round_trips_since = -inf  # The server had no round trip at this time.

    @property
    def has_time_source(self) -> bool:
        return self._latest.has_gps_time or bool(self._latest.context)

    @property
    def is_estimated(self) -> bool:
        return bool(self._latest.context and self._latest.gateway_time)

    @property
    def required_tolerance_ms(self) -> int:
        """Return the tolerance of a window for this gateway. The delays are taken to be exponential."""
        spread_s = -log(1 - COVERED_DELAY_FRACTION) * self._jitter_s.value * self.is_estimated
        return min(max(2 * round(500 * (_MEMBER_ERROR_S + spread_s / 2)), MIN_TOLERANCE_MS), MAX_TOLERANCE_MS)

    def record_reception(self, reception: Reception, now: float) -> None:
        previous, elapsed_s = self._latest, now - self._latest_at
        if previous.has_gps_time == reception.has_gps_time and not reception.context:
            return
        self._latest, self._latest_at = reception, now
        counted_s = compute_elapsed_s(previous.context, reception.context)
        if not (previous.context and reception.context) or abs(counted_s - elapsed_s) > _MAX_COUNTER_ERROR_S:
            self._samples.clear()
        elif self.is_estimated:
            # Two exponential delays differ by their mean, on average.
            difference_s = _get_arrival_time(reception) - _get_arrival_time(previous) - counted_s
            self._jitter_s.add_sample(min(abs(difference_s), _MAX_JITTER_S), _JITTER_SAMPLE_LIMIT)
            if previous.gateway_time > reception.gateway_time:  # The server follows the order of arrival.
                self._latest, self._latest_at = previous, now - elapsed_s
        if self.is_estimated:
            self._schedule.extend_history(_ROUND_TRIP_LIFETIME_S)
            self._first_seen_at = min(self._first_seen_at, now)
            if not reception.round_trip_s:
                self._round_trips_since = now

    def record_samples(self, samples: Iterable[ClockSample]) -> None:
        for sample in samples:
            reception = sample.reception
            has_time = reception.gateway_time if self._latest.has_gps_time else reception.context
            if has_time and reception.has_gps_time == self._latest.has_gps_time:
                self._samples.append(sample)

    def needs_keep_alive(self, now: float, last_refusal_at: float) -> bool:
        """Return whether the server needs a downlink to keep its estimate. A refusal can mean a lack."""
        if not self.is_estimated or (self._has_own_round_trips and self._latest.round_trip_s):
            return False
        since = max(now - _KEEP_ALIVE_PERIOD_S, last_refusal_at)
        return self._count_round_trips(since, inf) < _KEEP_ALIVE_COUNT

    def predict_accuracy(self, tolerance_ms: int, now: float) -> float:
        """Return the probability that a frame starts within `tolerance_ms` of its window."""
        if not self.is_estimated:
            return 1.0
        if not self._has_round_trips(now):
            return 0.0
        jitter_s = self._jitter_s.value
        uncovered_fraction = exp(-2 * _get_slack_s(tolerance_ms) / jitter_s) if jitter_s else 0.0
        return 1 - (1 - QUIET_FRACTION) * uncovered_fraction

    def find_timing(self, transmit_at: float, tolerance_ms: int) -> GatewayTiming | None:
        """Return None if the gateway cannot time a frame at present."""
        if self._latest.has_gps_time:
            return GatewayTiming(self._estimate_gps_offset_s())
        samples = [sample for sample in self._samples if transmit_at - sample.ended_at < _MAX_COUNTER_AGE_S]
        if not samples:
            return None
        context = self._latest.context
        latest_ended_at = median(
            sample.ended_at + compute_elapsed_s(sample.reception.context, context) for sample in samples
        )
        if not self.is_estimated:
            return GatewayTiming(
                context=shift_context(context, transmit_at - CONTEXT_DELAY_S - latest_ended_at)
            )
        # The offset must suit the latest uplink, and as many as possible of those that can still follow it.
        latest_offset_s = self._latest.gateway_time - latest_ended_at
        latest_arrival_time = _get_arrival_time(self._latest)
        excess_delay_s = max(
            latest_arrival_time - _get_arrival_time(sample) - compute_elapsed_s(sample.context, context)
            for _, sample in samples
        )
        slack_s = _get_slack_s(tolerance_ms)
        return GatewayTiming(latest_offset_s + max(slack_s - max(excess_delay_s, 0.0), -slack_s))

    def _estimate_gps_offset_s(self) -> float:
        if len(self._samples) < _MIN_GPS_SAMPLE_COUNT:
            return 0.0
        low_s, offset_s, high_s = quantiles(
            sample.reception.gateway_time - sample.ended_at for sample in self._samples
        )
        # Members whose clocks disagree say nothing about the gateway's.
        return offset_s if abs(offset_s) < _MAX_GPS_OFFSET_S and high_s - low_s < 2 * _MEMBER_ERROR_S else 0.0

    def _has_round_trips(self, now: float) -> bool:
        return bool(self._latest.round_trip_s) and (
            self._has_own_round_trips
            or self._round_trips_since < self._first_seen_at > now - _INHERITED_ROUND_TRIPS_S
            or self._count_round_trips(now - _ROUND_TRIP_LIFETIME_S, now) >= _MIN_ROUND_TRIP_COUNT
        )

    def _count_round_trips(self, since: float, until: float) -> int:
        return self._schedule.count_frames(max(since, self._round_trips_since), until)


def _get_arrival_time(reception: Reception) -> float:
    return reception.gateway_time - reception.round_trip_s / 2


def _get_slack_s(tolerance_ms: int) -> float:
    return tolerance_ms / 1000 - _MEMBER_ERROR_S
