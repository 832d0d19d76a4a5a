"""The airtime that a gateway may have used, and what the network server's records of it leave of that.

Only an emergency release disregards an assumption, and only one that those records cannot decide
(journal/assumed-airtime.md).
"""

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
# For a release, the assumptions that are too recent for any record take at most this fraction.
_MAX_RECENT_FRACTION = 0.5

RecordKind = Literal["statistics", "log"]


class Measurement(Struct, frozen=True):
    """What one of the server's records shows of all that a gateway had sent in a sub-band.

    The defaults stand for a record that does not exist.
    """

    measured_at: float = -inf
    max_charges: list[Charge] | None = None  # This is an upper bound.
    # These are the frames that the record lists. One without a length counts as the longest fragment, and one
    # without a data rate as the fastest that was used.
    listed_charges: list[Charge] = []
    is_complete: bool = False  # The record lists every frame of the last hour.
    delay_s: float = STATISTICS_DELAY_S  # It can lack the frames of this period before `measured_at`.
    # A gateway has one transmitter, so the frames that the record lacks take at most the time since then.
    unlisted_since: float = -inf

    def sum_covered_s(self, charges: list[Charge], now: float) -> float:
        """Sum those of `charges` whose frames were sent early enough to be in the record."""
        covered_until = self.measured_at - self.delay_s + FRAME_CHARGE_DURATION_S
        return sum(airtime_s for until, airtime_s in charges if now < until <= covered_until)


class Assumptions:
    """The assumed charges of one sub-band of one gateway. No method removes an expired charge."""

    def __init__(self, limit_s: float, list_spent_charges: Callable[[float], list[Charge]]) -> None:
        self.own = Charges()
        self.others = Charges()
        self.lost_at = -inf  # All of the limit can have been spent or leased by this time.
        self.measurements: dict[RecordKind, Measurement] = {}
        self._limit_s = limit_s
        self._list_spent_charges = list_spent_charges

    def compute_airtime_s(self, now: float, is_release: bool = False) -> float:
        total_s = self.own.peek_total_s(now) + self.others.peek_total_s(now)
        total_s += self._limit_s * self._has_lost_charges(now)
        if total_s <= 0 or not self.measurements:
            return total_s
        spent = self._list_spent_charges(now)
        assumed = self._list_assumed_charges(now)
        # Nothing shows that a statistics message is lost, so a fence relies only on a complete log.
        log = self.measurements.get("log", Measurement())
        measurements = [log] if log.is_complete and not is_release else list(self.measurements.values())
        bound_s = min(self._bound_airtime_s(each, spent, assumed, now, is_release) for each in measurements)
        if is_release and not any(each.is_complete for each in measurements):
            bound_s = 0.0
        return min(total_s, max(bound_s, _subtract_spent(log, log.listed_charges, spent, now)))

    def sum_unlogged_s(self, now: float) -> float:
        """Sum the assumptions that another read of a complete log would decide; 0 without such a log."""
        log = self.measurements.get("log", Measurement())
        if not log.is_complete:
            return 0.0
        assumed = self._list_assumed_charges(now)
        have_leases_expired = log.measured_at < self.lost_at + LEASE_USE_DURATION_S + log.delay_s <= now
        expired_s = _LOST_LEASE_FRACTION * self._limit_s * have_leases_expired
        return sum_charges(assumed, now) - log.sum_covered_s(assumed, now) + expired_s

    def _list_assumed_charges(self, now: float) -> list[Charge]:
        return self.own.list_charges(now) + self.others.list_charges(now)

    def _has_lost_charges(self, now: float) -> bool:
        return now < self.lost_at + LEASE_CHARGE_DURATION_S

    def _bound_airtime_s(
        self,
        measurement: Measurement,
        spent: list[Charge],
        assumed: list[Charge],
        now: float,
        is_release: bool,
    ) -> float:
        charges = measurement.max_charges
        earlier_s = measurement.sum_covered_s(assumed, now)
        recent_s = min(sum_charges(assumed, now) - earlier_s, max(now - measurement.unlisted_since, 0.0))
        if is_release and measurement.is_complete:
            charges = measurement.listed_charges
            if now < measurement.measured_at + STATISTICS_DELAY_S:
                # The recent assumptions are taken to be as true as the earlier ones.
                if earlier_s > recent_s:
                    recent_s *= min(_subtract_spent(measurement, charges, spent, now) / earlier_s, 1.0)
                recent_s = min(recent_s, _MAX_RECENT_FRACTION * self._limit_s)
        if self._has_lost_charges(now):
            covered_s = measurement.measured_at - measurement.delay_s - self.lost_at
            if covered_s < 0:
                return inf
            recent_s += _LOST_LEASE_FRACTION * self._limit_s * (covered_s < LEASE_USE_DURATION_S)
        return inf if charges is None else recent_s + _subtract_spent(measurement, charges, spent, now)


def _subtract_spent(
    measurement: Measurement, charges: list[Charge], spent: list[Charge], now: float
) -> float:
    return max(sum_charges(charges, now) - measurement.sum_covered_s(spent, now), 0.0)
