"""The rule by which nodes lease a gateway's legal airtime. Times are on the backend's clock."""

from msgspec import Struct

Charge = tuple[float, float]  # The time until which it counts, and seconds of airtime.


class AirtimeReport(Struct, frozen=True):
    """What one node has spent of one sub-band of one gateway, and the lease that it requests."""

    gateway_id: str
    sub_band_hz: int  # The lower edge.
    now: float
    limit_s: float  # For the charges and leases of all nodes.
    charges: list[Charge]
    held_lease_s: float  # The node goes on spending this, whether or not it gets an answer.
    requested_lease_s: float
    lease_charged_until: float  # An hour after the last frame that the new lease can pay for.
    is_leased: bool  # False where the network enforces the duty cycle.


class AirtimeGrant(Struct, frozen=True):
    lease_s: float  # It includes `held_lease_s`.
    other_charges: list[Charge]  # Those of all other nodes, their leases included.


def grant_lease(report: AirtimeReport, other_charges: list[Charge]) -> AirtimeGrant:
    other_charges = [charge for charge in other_charges if charge[0] > report.now]
    free_s = report.limit_s - sum(airtime_s for _, airtime_s in report.charges + other_charges)
    return AirtimeGrant(max(report.held_lease_s, min(report.requested_lease_s, free_s)), other_charges)
