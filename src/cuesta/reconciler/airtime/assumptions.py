"""The airtime that a gateway may have used, and what the network server's records of it leave of that.

Only an emergency release disregards an assumption, and only if the gateway has no complete log
(journal/assumed-airtime.md).
"""

from collections import deque
from collections.abc import Callable
from math import inf
from typing import Literal

from msgspec import Struct

from cuesta.domain.airtime import (
    FRAME_CHARGE_DURATION_S,
    LEASE_CHARGE_DURATION_S,
    LEASE_USE_DURATION_S,
    Charge,
    sum_charges,
)
from cuesta.reconciler.airtime.charges import Charges

STATISTICS_DELAY_S = 60.0  # A gateway reports its statistics every 30 s.
# After a restore, this fraction of the limit is reserved for two nodes that still hold a lost lease.
_LOST_LEASE_FRACTION = 0.3
# For a release, the assumptions that are too recent for the statistics take at most this fraction.
_MAX_RECENT_FRACTION = 0.5
_EXACT_TIME_DURATION_S = 120.0  # `Charges` rounds times, so the newest assumptions also keep their own.
_MAX_FAILED_LOG_READ_COUNT = 3  # After this many consecutive failures, the log counts as unreadable.

RecordKind = Literal["statistics", "log"]


class Measurement(Struct, frozen=True):
    """What one of the server's records shows of all that a gateway had sent in a sub-band.

    The defaults stand for a record that does not exist.
    """

    measured_at: float = -inf
    max_charges: list[Charge] | None = None  # An upper bound.
    # The frames that the record lists. One without a length counts as the longest fragment, and one
    # without a data rate as the fastest that was used.
    listed_charges: list[Charge] = []
    is_complete: bool = False  # The record lists every frame of the last hour.
    delay_s: float = STATISTICS_DELAY_S  # It can lack the frames of this period before `measured_at`.
    # The record has the answers to all earlier uplinks. A gateway has one transmitter, so the other answers
    # take at most the time since then.
    unlisted_since: float = -inf

    def sum_covered_s(self, charges: list[Charge], now: float) -> float:
        """Sum those of `charges` whose frames were sent early enough to be in the record."""
        covered_until = self.measured_at - self.delay_s + FRAME_CHARGE_DURATION_S
        return sum(airtime_s for until, airtime_s in charges if now < until <= covered_until)


_NO_MEASUREMENT = Measurement()


class Assumptions:
    """The assumed charges of one sub-band of one gateway. No query removes an expired charge."""

    def __init__(self, limit_s: float, list_spent_charges: Callable[[float], list[Charge]]) -> None:
        self.own = Charges()
        self.others = Charges()
        self.lost_at = -inf  # All of the limit can have been spent or leased by this time.
        self.measurements: dict[RecordKind, Measurement] = {}
        self.limit_s = limit_s
        self._list_spent_charges = list_spent_charges
        # This has the time and airtime of each own charge after `_exact_since`.
        self._exact_charges: deque[tuple[float, float]] = deque()
        self._exact_since = -inf
        self._failed_log_read_count = 0

    @property
    def log(self) -> Measurement:
        return self.measurements.get("log", _NO_MEASUREMENT)

    def add_charge(self, sent_at: float, airtime_s: float) -> None:
        """`sent_at` is no earlier than the uplink that the frame answers."""
        self.own.add_charge(sent_at + FRAME_CHARGE_DURATION_S, airtime_s)
        self._exact_charges.append((sent_at, airtime_s))
        while self._exact_charges[0][0] < sent_at - _EXACT_TIME_DURATION_S:
            self._exact_since = max(self._exact_since, self._exact_charges.popleft()[0])

    def has_charges_since(self, sent_at: float) -> bool:
        return bool(self._list_assumed_charges(sent_at + FRAME_CHARGE_DURATION_S))

    def record_log(self, measurement: Measurement) -> None:
        """A failed read has no `max_charges`. The previous complete log remains a bound, and stays due."""
        has_failed = measurement.max_charges is None
        self._failed_log_read_count = self._failed_log_read_count + 1 if has_failed else 0
        if not (self.log.is_complete and 0 < self._failed_log_read_count < _MAX_FAILED_LOG_READ_COUNT):
            self.measurements["log"] = measurement

    def compute_airtime_s(self, now: float, is_release: bool = False) -> float:
        total_s = self.own.peek_total_s(now) + self.others.peek_total_s(now)
        if self._has_lost_charges(now):
            total_s += self.limit_s
        if total_s <= 0 or not self.measurements:
            return total_s
        if not is_release and all(
            measurement.max_charges is None for measurement in self.measurements.values()
        ):
            return total_s  # The server has no record of the gateway, so nothing bounds the assumptions.
        spent = self._list_spent_charges(now)
        assumed = self._list_assumed_charges(now)
        log = self.log
        if log.is_complete:  # Nothing shows that a statistics message is lost, so only the log counts.
            return min(total_s, self._bound_airtime_s(log, spent, assumed, now, is_estimate=False))
        measurements = self.measurements.values()
        bound_s = min(
            self._bound_airtime_s(measurement, spent, assumed, now, is_release)
            for measurement in measurements
        )
        if is_release and not any(measurement.is_complete for measurement in measurements):
            bound_s = 0.0
        return min(total_s, max(bound_s, _subtract_spent(log, log.listed_charges, spent, now)))

    def compute_total_s(self, now: float, unread_s: float, is_release: bool = False) -> float:
        """Add `unread_s` of answers whose counter read is due, which share the time that the log lacks."""
        total_s = self.compute_airtime_s(now, is_release) + unread_s
        log = self.measurements.get("log")
        if not (log and unread_s and log.is_complete) or self._has_lost_charges(now):
            return total_s
        logged_s = _subtract_spent(log, log.listed_charges, self._list_spent_charges(now), now)
        return min(total_s, logged_s + max(now - log.unlisted_since, 0.0))

    def sum_unlogged_s(self, now: float) -> float:
        """Sum the assumptions that another read of a complete log would decide; 0 without such a log."""
        log = self.log
        if not log.is_complete:
            return 0.0
        assumed = self._list_assumed_charges(now)
        have_leases_expired = log.measured_at < self.lost_at + LEASE_USE_DURATION_S + log.delay_s <= now
        expired_s = _LOST_LEASE_FRACTION * self.limit_s * have_leases_expired
        return sum_charges(assumed, now) - log.sum_covered_s(assumed, now) + expired_s

    def _list_assumed_charges(self, now: float) -> list[Charge]:
        return self.own.list_charges(now) + self.others.list_charges(now)

    def _has_lost_charges(self, now: float) -> bool:
        return now < self.lost_at + LEASE_CHARGE_DURATION_S

    def _sum_unlisted_s(self, measurement: Measurement, now: float) -> float:
        """Sum the assumptions that `measurement` can lack, by their exact times; inf if those are unknown."""
        if measurement.unlisted_since <= self._exact_since:
            return inf
        others = self.others.list_charges(now)
        own_s = sum_charges(self._exact_charges, measurement.unlisted_since)
        return own_s + sum_charges(others, now) - measurement.sum_covered_s(others, now)

    def _bound_airtime_s(
        self,
        measurement: Measurement,
        spent: list[Charge],
        assumed: list[Charge],
        now: float,
        is_estimate: bool,
    ) -> float:
        charges = measurement.max_charges
        earlier_s = measurement.sum_covered_s(assumed, now)
        recent_s = min(sum_charges(assumed, now) - earlier_s, self._sum_unlisted_s(measurement, now))
        recent_s = min(recent_s, max(now - measurement.unlisted_since, 0.0))
        if is_estimate and measurement.is_complete:
            charges = measurement.listed_charges
            if now < measurement.measured_at + STATISTICS_DELAY_S:
                # The recent assumptions are taken to be as true as the earlier ones.
                if earlier_s > recent_s:
                    recent_s *= min(_subtract_spent(measurement, charges, spent, now) / earlier_s, 1.0)
                recent_s = min(recent_s, _MAX_RECENT_FRACTION * self.limit_s)
        if self._has_lost_charges(now):
            covered_s = measurement.measured_at - measurement.delay_s - self.lost_at
            if covered_s < 0:
                return inf
            recent_s += _LOST_LEASE_FRACTION * self.limit_s * (covered_s < LEASE_USE_DURATION_S)
        return inf if charges is None else recent_s + _subtract_spent(measurement, charges, spent, now)


def _subtract_spent(
    measurement: Measurement, charges: list[Charge], spent: list[Charge], now: float
) -> float:
    return max(sum_charges(charges, now) - measurement.sum_covered_s(spent, now), 0.0)
