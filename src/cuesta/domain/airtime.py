"""The rule by which nodes lease a gateway's legal airtime. Times are on the backend's clock."""

from math import inf

from msgspec import Struct

Charge = tuple[float, float]  # A charge is the time until which it counts, and its airtime in seconds.

STATISTICS_DELAY_S = 60.0  # A gateway reports its statistics every 30 s.
# This fraction of the limit is reserved for frames that the statistics do not show yet, which are those of
# two nodes that still hold a lost lease.
_UNMEASURED_FRACTION = 0.3


class MeasuredAirtime(Struct, frozen=True):
    """An upper bound on all that a gateway had sent in a sub-band, from the network server's statistics."""

    measured_at: float
    charges: list[Charge]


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
    needs_measurement: bool = False  # A restore has lost charges, so the whole limit counts as spent.


def grant_lease(report: AirtimeReport, other_charges: list[Charge], loss_age_s: float = inf) -> AirtimeGrant:
    """A restore has lost the charges and leases that are older than `loss_age_s`."""
    lost_until = report.lease_charged_until - loss_age_s
    measured = report.measured
    needs_measurement = False
    if report.is_leased and lost_until > report.now:
        if measured and measured.measured_at >= report.now - loss_age_s:
            lost_charges = [(min(until, lost_until), airtime_s) for until, airtime_s in measured.charges]
            lost_charges.append((lost_until, _UNMEASURED_FRACTION * report.limit_s))
        else:
            lost_charges = [(lost_until, report.limit_s)]
            needs_measurement = loss_age_s >= STATISTICS_DELAY_S
        other_charges = other_charges + lost_charges
    other_charges = [charge for charge in other_charges if charge[0] > report.now]
    free_s = report.limit_s - sum(airtime_s for _, airtime_s in report.charges + other_charges)
    return AirtimeGrant(
        max(report.held_lease_s, min(report.requested_lease_s, free_s)), other_charges, needs_measurement
    )
