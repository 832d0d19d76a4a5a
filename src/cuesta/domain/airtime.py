"""The rule by which nodes lease a gateway's legal airtime. Times are on the backend's clock."""

from math import inf
from operator import sub

from msgspec import Struct

Charge = tuple[float, float]  # A charge is the time until which it counts, and its airtime in seconds.

LEASE_DURATION_S = 600.0
STATISTICS_DELAY_S = 60.0  # A gateway reports its statistics every 30 s.
# From this long after a restore, the statistics show every frame that a lost lease has paid for. A group
# frame is paid for up to 70 s before it is sent.
_FINAL_MEASUREMENT_DELAY_S = LEASE_DURATION_S + 70 + STATISTICS_DELAY_S
# Until then, this fraction of the limit is reserved for two nodes that still hold a lost lease.
_UNMEASURED_FRACTION = 0.3


class MeasuredAirtime(Struct, frozen=True):
    """An upper bound on all that a gateway had sent in a sub-band, from the network server's records."""

    measured_at: float
    covered_until: float  # A recorded charge that expires by this time is for a frame that `charges` include.
    charges: list[Charge]

    def sum_covered_s(self, charges: list[Charge], now: float) -> float:
        return sum(airtime_s for until, airtime_s in charges if now < until <= self.covered_until)

    def compute_unrecorded_s(self, recorded_charges: list[Charge], now: float) -> float:
        return max(sum_charges(self.charges, now) - self.sum_covered_s(recorded_charges, now), 0.0)


class AirtimeReport(Struct, frozen=True):
    """What one node has spent of one sub-band of one gateway, and the lease that it requests."""

    gateway_id: str
    sub_band_hz: int  # This is the lower edge of the sub-band.
    now: float
    limit_s: float  # This limit applies to the charges and leases of all nodes together.
    charges: list[Charge]
    held_lease_s: float  # The node continues to spend this lease, whether or not it gets an answer.
    requested_lease_s: float
    lease_charged_until: float  # This is an hour after the last frame that the new lease can pay for.
    is_leased: bool  # This is false where the network enforces the duty cycle.
    measured: MeasuredAirtime | None = None


class AirtimeGrant(Struct, frozen=True):
    lease_s: float  # The lease includes `held_lease_s`.
    other_charges: list[Charge]  # These are the charges of all other nodes, including their leases.
    needs_measurement: bool = False  # A new measurement would bound the charges that a restore has lost.


def sum_charges(charges: list[Charge], now: float) -> float:
    return sum(airtime_s for until, airtime_s in charges if now < until)


def combine_bounds(bounds: list[list[Charge]], now: float) -> list[Charge]:
    """Return charges whose sum is, at every time from `now` on, the lowest sum among `bounds`."""
    times = [now, *sorted({until for charges in bounds for until, _ in charges if now < until})]
    totals_s = [min(sum_charges(charges, time) for charges in bounds) for time in times]
    return list(zip(times[1:], map(sub, totals_s, totals_s[1:]), strict=True))


def grant_lease(report: AirtimeReport, other_charges: list[Charge], loss_age_s: float = inf) -> AirtimeGrant:
    """A restore has lost the charges and leases that are older than `loss_age_s`."""
    needs_measurement = False
    if report.is_leased and report.lease_charged_until - loss_age_s > report.now:
        lost_s, needs_measurement = _bound_lost_airtime(report, report.charges + other_charges, loss_age_s)
        other_charges = [*other_charges, (report.lease_charged_until - loss_age_s, lost_s)]
    other_charges = [charge for charge in other_charges if charge[0] > report.now]
    free_s = report.limit_s - sum(airtime_s for _, airtime_s in report.charges + other_charges)
    return AirtimeGrant(
        max(report.held_lease_s, min(report.requested_lease_s, free_s)), other_charges, needs_measurement
    )


def _bound_lost_airtime(
    report: AirtimeReport, recorded_charges: list[Charge], loss_age_s: float
) -> tuple[float, bool]:
    """Return the most airtime that `recorded_charges` can lack, and whether a measurement is due."""
    measured = report.measured
    now = report.now
    lost_at = now - loss_age_s
    if measured is None or measured.measured_at < lost_at:
        return report.limit_s, loss_age_s >= STATISTICS_DELAY_S
    unrecorded_s = measured.compute_unrecorded_s(recorded_charges, now)
    if measured.measured_at >= lost_at + _FINAL_MEASUREMENT_DELAY_S:
        return unrecorded_s, False
    return unrecorded_s + _UNMEASURED_FRACTION * report.limit_s, loss_age_s >= _FINAL_MEASUREMENT_DELAY_S
