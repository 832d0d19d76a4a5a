"""A node's accounts of gateway airtime, which it shares with the other nodes through the database.

An account has this node's charges, the other nodes' as last read, and this node's lease. A charge counts
until an hour after its frame has ended. Where the network does not enforce the duty cycle, a fragment is
enqueued only after a lease has paid for every way in which it can be sent. The other nodes count a lease as
spent, so a node that fails, or that cannot report, never makes them exceed the limit
(journal/shared-airtime.md).
"""

from collections.abc import Callable, Iterable
from math import ceil, inf

from cuesta.domain.airtime import (
    LEASE_DURATION_S,
    AirtimeGrant,
    AirtimeReport,
    Charge,
    MeasuredAirtime,
    sum_charges,
)
from cuesta.lorawan.duty_cycle import HOUR_S
from cuesta.lorawan.regions import SubBand

# This fraction of each allowance is never leased. Nodes share it while the database is unavailable.
RESERVE_FRACTION = 0.045
# These are fractions of the allowance. A failed node's lease is lost for an hour, so it grows only with what
# the node has spent.
MIN_LEASE_FRACTION, MAX_LEASE_FRACTION = 0.02, 0.15
# Unless the gateway's statistics suggest more, the answers to unreadable devices take at most this fraction.
# Without statistics, that applies only during an emergency release.
MAX_UNREADABLE_FRACTION = 0.5
MAX_ITEM_LIFETIME_S = 700.0  # This spans two idle intervals with their jitter.
# This covers the time from the last read of a queue to the end of the frame, with any RX1 delay.
TRANSMIT_DELAY_S = 20.0
FRAME_CHARGE_DURATION_S = TRANSMIT_DELAY_S + HOUR_S
LEASE_CHARGE_DURATION_S = LEASE_DURATION_S + MAX_ITEM_LIFETIME_S + FRAME_CHARGE_DURATION_S
_REPORT_INTERVAL_S = 60.0
_LOOKAHEAD_FRAME_COUNT = 4  # An account rarely pays for more frames between two checks of its lease.
_EXPIRY_STEP_S = 20.0  # Rounding expiry times up to a multiple of this bounds the size of an account.


class Charges:
    """A sum of airtimes that expire."""

    __slots__ = ("_airtimes_s", "_next_expiry", "_total_s")

    def __init__(self, charges: Iterable[Charge] = ()) -> None:
        self._airtimes_s: dict[float, float] = {}  # The key is the expiry time.
        self._next_expiry = inf
        self._total_s = 0.0
        for charge in charges:
            self.add_charge(*charge)

    def add_charge(self, expires_at: float, airtime_s: float) -> None:
        """A negative `airtime_s` reverts a charge with the same `expires_at`."""
        expires_at = ceil(expires_at / _EXPIRY_STEP_S) * _EXPIRY_STEP_S
        self._airtimes_s[expires_at] = self._airtimes_s.get(expires_at, 0.0) + airtime_s
        self._total_s += airtime_s
        if expires_at < self._next_expiry:
            self._next_expiry = expires_at

    def get_total_s(self, now: float) -> float:
        if now >= self._next_expiry:
            self._airtimes_s = dict(self.list_charges(now))
            self._total_s = sum(self._airtimes_s.values())
            self._next_expiry = min(self._airtimes_s, default=inf)
        return self._total_s

    def peek_total_s(self, now: float) -> float:
        """Unlike `get_total_s`, remove no expired charge, so that `now` may be from a wrong clock."""
        return self._total_s if now < self._next_expiry else sum_charges(self.list_charges(now), now)

    def list_charges(self, now: float) -> list[Charge]:
        return [charge for charge in self._airtimes_s.items() if charge[0] > now and charge[1] > 1e-9]


class AirtimeAccount:
    """One sub-band of one gateway. Without `is_leased`, the lease is unlimited."""

    def __init__(self, gateway_id: str, sub_band: SubBand, is_enforced: bool, is_leased: bool) -> None:
        self.gateway_id = gateway_id
        self.sub_band = sub_band
        self.allowance_s = sub_band.duty_cycle * HOUR_S
        self.own = Charges()
        self.others = Charges()
        self.paid_from_reserve = Charges()
        # These charges are for frames that the network server may just have sent by itself.
        self.unread = Charges()
        self.unreadable = Charges()  # These are like `unread`, for devices whose counters cannot be read.
        self._disproved_s = inf  # The statistics rule out this much of `unreadable`. It is inf without any.
        self.release_needed_at = -inf
        self.needs_statistics = False  # They would correct `_disproved_s`.
        self.needs_measurement = False
        self._measured: MeasuredAirtime | None = None
        # These are the airtimes of the latest paid and unpaid reservations.
        self.paid_airtime_s = self.unpaid_airtime_s = 0.0
        self.lease_s, self._lease_expires_at = (0.0, -inf) if is_leased else (inf, inf)
        self._limit_s = self.allowance_s * (1 if is_enforced else 1 - RESERVE_FRACTION)
        self._max_lease_s = MAX_LEASE_FRACTION * self.allowance_s * is_leased
        self._reported_at = -inf
        # These count the charges for other frames that are not yet durable, and those in the latest report.
        self._unreported_count = self._reporting_count = 0

    def get_used_s(self, now: float) -> float:
        return self._sum_used_s(Charges.peek_total_s, now)

    def get_free_s(self, now: float) -> float:
        return self._limit_s - self._sum_used_s(Charges.get_total_s, now)

    def _sum_used_s(self, get_total_s: Callable[[Charges, float], float], now: float) -> float:
        used_s = get_total_s(self.own, now) + get_total_s(self.others, now) + get_total_s(self.unread, now)
        if unreadable_s := get_total_s(self.unreadable, now):
            assumed_s = max(MAX_UNREADABLE_FRACTION * self._limit_s, unreadable_s - self._disproved_s)
            is_capped = self._disproved_s < inf or now < self.release_needed_at + _REPORT_INTERVAL_S
            used_s += min(unreadable_s, assumed_s) if is_capped else unreadable_s
        return used_s

    def charge_frames(self, sent_at: float, airtime_s: float) -> None:
        self.own.add_charge(sent_at + FRAME_CHARGE_DURATION_S, airtime_s)

    def charge_other_frames(self, sent_at: float, airtime_s: float) -> None:
        """No lease has paid for these frames, so a crash loses their charge until it is reported."""
        self.charge_frames(sent_at, airtime_s)
        self._unreported_count += 1

    def record_measurement(self, measured: MeasuredAirtime) -> None:
        self._measured = measured
        self._reported_at = -inf

    def get_lease_s(self, now: float) -> float:
        return self.lease_s if now < self._lease_expires_at else 0.0

    def can_pay(self, airtime_s: float, now: float, reserve_fraction: float) -> bool:
        return (
            airtime_s <= self.get_lease_s(now)
            or airtime_s + self.paid_from_reserve.get_total_s(now) <= reserve_fraction * self.allowance_s
        )

    def pay_airtime(self, airtime_s: float, now: float, charged_until: float) -> None:
        self.own.add_charge(charged_until, airtime_s)
        self.paid_airtime_s = airtime_s
        self.unpaid_airtime_s = 0.0
        if airtime_s > self.get_lease_s(now):
            self.paid_from_reserve.add_charge(charged_until, airtime_s)
        else:
            self.lease_s -= airtime_s

    def needs_report(self, now: float, used_at: float) -> bool:
        if self._unreported_count:
            return True
        return (
            used_at >= self._reported_at - TRANSMIT_DELAY_S and now >= self._reported_at + _REPORT_INTERVAL_S
        )

    def is_lease_low(self, now: float) -> bool:
        """Return whether a renewal would double the lease, or make it cover one of the next few frames."""
        if self.lease_s == inf:
            return False
        renewed_s = min(self._compute_request_s(now), self.get_free_s(now))
        frame_count = min(renewed_s // (self.paid_airtime_s or inf), _LOOKAHEAD_FRAME_COUNT)
        return self.lease_s < max(renewed_s / 2, frame_count * self.paid_airtime_s)

    def _compute_request_s(self, now: float) -> float:
        # One large reservation must not make the next lease large.
        spent_s = max(self.own.get_total_s(now) - self.paid_airtime_s, 0.0)
        spare_s = min(MIN_LEASE_FRACTION * self.allowance_s + spent_s, self.get_free_s(now) / 2)
        return min(self.unpaid_airtime_s + max(spare_s, 0.0), self._max_lease_s)

    def build_report(self, now: float, is_in_use: bool) -> AirtimeReport:
        """Request a lease if `is_in_use`, and otherwise give it up."""
        if self._max_lease_s:
            self.lease_s = self.get_lease_s(now) * is_in_use
        self._reporting_count = self._unreported_count
        return AirtimeReport(
            self.gateway_id,
            self.sub_band.min_frequency_hz,
            now,
            self._limit_s,
            self.own.list_charges(now) + ([] if is_in_use else self._list_unread_charges(now)),
            held_lease_s=min(self.lease_s, self._max_lease_s),
            requested_lease_s=self._compute_request_s(now) * is_in_use,
            lease_charged_until=now + LEASE_CHARGE_DURATION_S,
            is_leased=self._max_lease_s > 0,
            measured=self._measured,
        )

    def _list_unread_charges(self, now: float) -> list[Charge]:
        """Return what a node that gives up its lease saves, as it can stop before it has read the counters.

        No successor can refund these, so they leave half of the free airtime, which a release may need.
        """
        charges = self.unread.list_charges(now)
        unread_s = sum_charges(charges, now)
        saved_s = min(unread_s, (self.get_free_s(now) + unread_s) / 2)
        return [(expires_at, each_s * saved_s / unread_s) for expires_at, each_s in charges if saved_s > 0]

    def apply_grant(self, report: AirtimeReport, grant: AirtimeGrant) -> None:
        """Apply `grant`. The airtime that the lease has paid since `report` was built stays deducted."""
        self.others = Charges(grant.other_charges)
        self._reported_at = report.now
        self._unreported_count -= self._reporting_count
        self.needs_measurement = grant.needs_measurement
        now, measured = report.now, report.measured
        is_current = measured and now < measured.measured_at + _REPORT_INTERVAL_S
        is_capped = self.unreadable.get_total_s(now) > MAX_UNREADABLE_FRACTION * self._limit_s
        self.needs_statistics = is_capped and not is_current
        if measured and now < measured.covered_until:
            unrecorded_s = measured.compute_unrecorded_s(report.charges + grant.other_charges, now)
            self._disproved_s = measured.sum_covered_s(self.unreadable.list_charges(now), now) - unrecorded_s
        else:
            self._disproved_s = inf
        if self._max_lease_s:
            self.lease_s += grant.lease_s - report.held_lease_s
            self._lease_expires_at = report.now + LEASE_DURATION_S
