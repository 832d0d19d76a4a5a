"""A node's accounts of gateway airtime, which it shares with the other nodes through the database.

An account has this node's charges, the other nodes' as last read, and this node's lease. A charge counts
until an hour after its frame has ended. Where the network does not enforce the duty cycle, a fragment is
enqueued only after a lease has paid for every way in which it can be sent. The other nodes count a lease as
spent, so a node that fails, or that cannot report, never makes them exceed the limit
(journal/shared-airtime.md).
"""

from math import inf

from cuesta.domain.airtime import (
    FRAME_CHARGE_DURATION_S,
    LEASE_DURATION_S,
    TRANSMIT_DELAY_S,
    AirtimeGrant,
    AirtimeReport,
    Charge,
)
from cuesta.lorawan.duty_cycle import HOUR_S
from cuesta.lorawan.regions import SubBand
from cuesta.reconciler.airtime.assumptions import STATISTICS_DELAY_S, Assumptions, Measurement, RecordKind
from cuesta.reconciler.airtime.charges import Charges

# This fraction of each allowance is never leased. Nodes share it while the database is unavailable.
RESERVE_FRACTION = 0.045
# Fractions of the allowance. A failed node's lease stays charged, so it grows only with what the
# node has spent, and with the slow fragments that are waiting.
MIN_LEASE_FRACTION, MAX_LEASE_FRACTION, _MAX_DEMAND_FRACTION = 0.02, 0.15, 0.25
_REPORT_INTERVAL_S = 60.0
# A busy account that another process also charges reads that one's charges this often.
_SHARED_REPORT_INTERVAL_S = 5.0
_LOOKAHEAD_FRAME_COUNT = 4  # An account rarely pays for more frames between two checks of its lease.
_OTHER_TRAFFIC_DURATION_S = 300.0  # For this long after a frame of the server's own, more are expected.
_BUSY_FRACTION = 0.5
_MIN_MEASURED_FRACTION = 0.05  # Less assumed airtime than this fraction of the limit causes no measurement.
_MEASUREMENT_INTERVALS_S: dict[RecordKind, float] = {"statistics": 30.0, "log": 600.0}
# While collars wait, assumptions of this fraction that are newer than the log make it due every 30 s.
_MAX_UNLOGGED_FRACTION = 0.25
_MIN_LOG_INTERVAL_S = 90.0  # This applies while the assumptions alone make an account busy.
_RELEASE_LOG_INTERVAL_S = 10.0
_RELEASE_DURATION_S = 340.0  # A collar that still needs its release reports again within this time.
_NO_CHARGES = Charges()


class AirtimeAccount:
    """One sub-band of one gateway. Without `is_leased`, the lease is unlimited."""

    def __init__(
        self,
        gateway_id: str,
        sub_band: SubBand,
        is_enforced: bool,
        is_leased: bool,
        is_measurable: bool = True,
    ) -> None:
        self.gateway_id = gateway_id
        self.sub_band = sub_band
        self.allowance_s = sub_band.duty_cycle * HOUR_S
        self.own = Charges()
        self.others = Charges()
        self.paid_from_reserve = Charges()
        # The possible answers to uplinks whose counter read is due within seconds.
        self.unread = Charges()
        # This is what The Things Stack has sent on a shared gateway. Each node reads it, and replaces it.
        self.server_totals = _NO_CHARGES
        self.assumptions = Assumptions(self.allowance_s, self._list_spent_charges)
        # The airtimes of the latest paid and unpaid reservations.
        self.paid_airtime_s = self.unpaid_airtime_s = 0.0
        self.fragment_airtime_s = 0.0  # The airtime of the slowest fragment that has been waiting.
        self.pending_count = 0  # This many collars can need such a fragment.
        self.release_requested_at = -inf  # The latest time at which a release needed airtime.
        self._reported_at = self._other_frame_at = -inf
        # These count the charges for other frames that are not yet durable, and those in the latest report.
        self._unreported_count = self._reporting_count = 0
        self.set_rules(is_enforced, is_leased, is_measurable)

    def set_rules(self, is_enforced: bool, is_leased: bool, is_measurable: bool) -> None:
        self._limit_s = self.allowance_s * (1 if is_enforced else 1 - RESERVE_FRACTION)
        self.assumptions.limit_s = self._limit_s
        if not is_measurable:
            self.assumptions.measurements["statistics"] = Measurement()
        self.lease_s, self._lease_expires_at = (0.0, -inf) if is_leased else (inf, inf)
        self._is_leased = is_leased
        self._is_measurable = is_measurable

    def get_used_s(self, now: float) -> float:
        """Remove no expired charge, so that `now` may be from a wrong clock."""
        used_s = self.own.peek_total_s(now) + self.others.peek_total_s(now) + self.unread.peek_total_s(now)
        return used_s + self.server_totals.peek_total_s(now) + self.assumptions.compute_airtime_s(now)

    def get_free_s(self, now: float, is_release: bool = False) -> float:
        used_s = (
            self.own.get_total_s(now) + self.others.get_total_s(now) + self.server_totals.get_total_s(now)
        )
        unread_s = self.unread.get_total_s(now)
        return self._limit_s - used_s - self.assumptions.compute_total_s(now, unread_s, is_release)

    def has_room(self, airtime_s: float, now: float, is_release: bool) -> bool:
        """A frame whose webhook is lost is known only later, and one at SF12 exceeds the whole reserve."""
        margin_s = airtime_s * (now < self._other_frame_at + _OTHER_TRAFFIC_DURATION_S and not is_release)
        return airtime_s + margin_s <= self.get_free_s(now, is_release)

    def is_busy(self, now: float) -> bool:
        return self.get_used_s(now) > _BUSY_FRACTION * self._limit_s

    def _list_spent_charges(self, now: float) -> list[Charge]:
        return self.own.list_charges(now) + self.others.list_charges(now)

    def charge_frames(self, sent_at: float, airtime_s: float) -> None:
        self.own.add_charge(sent_at + FRAME_CHARGE_DURATION_S, airtime_s)

    def charge_other_frames(self, sent_at: float, airtime_s: float, is_assumed: bool = False) -> None:
        """No lease has paid for these frames, so a crash loses their charge until it is reported."""
        (self.assumptions.add_charge if is_assumed else self.charge_frames)(sent_at, airtime_s)
        self._unreported_count += 1
        self._other_frame_at = max(self._other_frame_at, sent_at)

    def needs_measurement(self, kind: RecordKind, now: float) -> bool:
        assumptions = self.assumptions
        previous = assumptions.measurements.get(kind)
        assumed_s = assumptions.compute_airtime_s(now)
        interval_s = _MEASUREMENT_INTERVALS_S[kind]
        if assumed_s > _BUSY_FRACTION * self._limit_s:
            interval_s = min(interval_s, _MIN_LOG_INTERVAL_S)
        unlogged_fraction = assumptions.sum_unlogged_s(now) / self._limit_s if assumed_s else 0.0
        if (
            unlogged_fraction > _MIN_MEASURED_FRACTION
            and now < self.release_requested_at + _RELEASE_DURATION_S
        ):
            interval_s = _RELEASE_LOG_INTERVAL_S
        elif unlogged_fraction > _MAX_UNLOGGED_FRACTION and self.pending_count:
            interval_s = _MEASUREMENT_INTERVALS_S["statistics"]
        return (
            self._is_measurable
            and (
                previous is None
                or now >= previous.measured_at + interval_s
                or previous.measured_at < assumptions.lost_at + STATISTICS_DELAY_S
            )
            and now >= assumptions.lost_at + STATISTICS_DELAY_S
            and assumed_s > _MIN_MEASURED_FRACTION * self._limit_s
            and self.is_busy(now)
        )

    def get_lease_s(self, now: float) -> float:
        return self.lease_s if now < self._lease_expires_at else 0.0

    def can_pay(
        self, airtime_s: float, now: float, reserve_fraction: float, is_release: bool = False
    ) -> bool:
        """The grant of a lease can have shown charges that were unknown when the downlink was decided."""
        return (
            airtime_s <= self.get_lease_s(now)
            or airtime_s + self.paid_from_reserve.get_total_s(now) <= reserve_fraction * self.allowance_s
        ) and (not self._is_leased or airtime_s <= self.get_free_s(now, is_release))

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
        age_s = now - self._reported_at
        return used_at >= self._reported_at - TRANSMIT_DELAY_S and (
            age_s >= _REPORT_INTERVAL_S
            or (
                self._is_leased
                and age_s >= _SHARED_REPORT_INTERVAL_S
                and self.others.get_total_s(now) > 0
                and self.is_busy(now)
            )
        )

    def is_lease_low(self, now: float) -> bool:
        """Return whether a renewal would double the lease, or make it cover one of the next few frames."""
        if not self._is_leased:
            return False
        free_s = self.get_free_s(now)
        renewed_s = min(self._compute_request_s(now, free_s), free_s)
        frame_s = self.paid_airtime_s or self.fragment_airtime_s
        frame_count = min(renewed_s // (frame_s or inf), _LOOKAHEAD_FRAME_COUNT)
        return self.lease_s < max(renewed_s / 2, frame_count * frame_s)

    def _compute_demand_s(self, free_s: float) -> float:
        """Return the airtime of the fragments that can be due during a failover of the database."""
        demand_s = self.fragment_airtime_s * min(self.pending_count, _LOOKAHEAD_FRAME_COUNT)
        return min(demand_s, _MAX_DEMAND_FRACTION * free_s)

    def _compute_request_s(self, now: float, free_s: float) -> float:
        # One large reservation must not make the next lease large.
        spent_s = max(self.own.get_total_s(now) - self.paid_airtime_s, 0.0)
        spare_s = min(MIN_LEASE_FRACTION * self.allowance_s + spent_s, free_s / 2)
        request_s = min(self.unpaid_airtime_s + max(spare_s, 0.0), MAX_LEASE_FRACTION * self.allowance_s)
        return max(request_s, self._compute_demand_s(free_s))

    def build_report(self, now: float, is_in_use: bool) -> AirtimeReport:
        """Request a lease if `is_in_use`. Otherwise give it up, as the node can stop before its next read."""
        max_lease_s = 0.0
        free_s = self.get_free_s(now)
        if self._is_leased:
            max_lease_s = max(MAX_LEASE_FRACTION * self.allowance_s, self._compute_demand_s(free_s))
            max_lease_s = min(max_lease_s, max(self.get_free_s(now, is_release=True), 0.0)) * is_in_use
            self.lease_s = min(self.get_lease_s(now), max_lease_s)
        self.fragment_airtime_s *= is_in_use
        self._reporting_count = self._unreported_count
        assumed_charges = self.assumptions.own.list_charges(now)
        self.assumptions.own = Charges(assumed_charges)
        return AirtimeReport(
            self.gateway_id,
            self.sub_band.min_frequency_hz,
            now,
            self._limit_s,
            self.own.list_charges(now),
            assumed_charges + ([] if is_in_use else self.unread.list_charges(now)),
            held_lease_s=min(self.lease_s, max_lease_s),
            requested_lease_s=min(self._compute_request_s(now, free_s), max_lease_s),
            is_measurable=self._is_measurable,
        )

    def apply_grant(self, report: AirtimeReport, grant: AirtimeGrant) -> None:
        """Apply `grant`. The airtime that the lease has paid since `report` was built stays deducted."""
        self.others = Charges(grant.other_charges)
        self._reported_at = report.now
        self._unreported_count -= self._reporting_count
        if self._is_leased:
            self.assumptions.others = Charges(
                charge for charge in grant.other_assumed_charges if charge[0] > report.now
            )
            self.assumptions.lost_at = grant.lost_at
            self.lease_s += grant.lease_s - report.held_lease_s
            self._lease_expires_at = report.now + LEASE_DURATION_S
