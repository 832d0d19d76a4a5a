"""The rule by which nodes lease a gateway's legal airtime. Times are on the backend's clock.

A *spent* charge is for a frame that a gateway has sent, or for an item of the backend that it may send. An
*assumed* charge is the worst case of frames for which there is no such evidence. Leases divide what the spent
charges leave, and each node deducts the assumed ones when it pays (journal/assumed-airtime.md).
"""

from collections.abc import Iterable
from math import inf

from msgspec import Struct

Charge = tuple[float, float]  # A charge is the time until which it counts, and its airtime in seconds.

LEASE_DURATION_S = 600.0
# Where items expire, a lease pays for no later frame. A group frame is paid for up to 70 s before it is sent.
LEASE_USE_DURATION_S = LEASE_DURATION_S + 70
MAX_ITEM_LIFETIME_S = 700.0  # This spans two idle intervals with their jitter.
# This covers the time from the last read of a queue to the end of the frame, with any RX1 delay.
TRANSMIT_DELAY_S = 20.0
FRAME_CHARGE_DURATION_S = TRANSMIT_DELAY_S + 3600
LEASE_CHARGE_DURATION_S = LEASE_DURATION_S + MAX_ITEM_LIFETIME_S + FRAME_CHARGE_DURATION_S


class AirtimeReport(Struct, frozen=True):
    """What one node has charged to one sub-band of one gateway, and the lease that it requests."""

    gateway_id: str
    sub_band_hz: int  # The lower edge of the sub-band.
    now: float
    limit_s: float  # This limit applies to the charges and leases of all nodes together.
    charges: list[Charge]
    assumed_charges: list[Charge]
    held_lease_s: float  # The node continues to spend this lease, whether or not it gets an answer.
    requested_lease_s: float
    is_measurable: bool  # The network server expires items, and can have records of what a gateway has sent.


class ProcessAirtime(Struct, frozen=True):
    """What the database keeps of a node process's latest report."""

    charges: list[Charge]
    assumed_charges: list[Charge]
    lease: Charge


class AirtimeGrant(Struct, frozen=True):
    lease_s: float  # The lease includes `held_lease_s`.
    other_charges: list[Charge]  # The spent charges and the leases of all other processes.
    other_assumed_charges: list[Charge] = []
    lost_at: float = -inf  # A restore has lost the charges and leases from before this time.


def sum_charges(charges: Iterable[Charge], now: float) -> float:
    return sum(airtime_s for until, airtime_s in charges if now < until)


def grant_lease(
    report: AirtimeReport, others: Iterable[ProcessAirtime], loss_age_s: float = inf
) -> tuple[AirtimeGrant, ProcessAirtime]:
    """Return the grant and what to store. A restore has lost what is older than `loss_age_s`."""
    now = report.now
    spent: list[Charge] = []
    assumed: list[Charge] = []
    for other in others:
        spent += other.charges
        assumed += other.assumed_charges
        charged_until, lease_s = other.lease
        used_until = charged_until - LEASE_CHARGE_DURATION_S + LEASE_USE_DURATION_S
        if report.is_measurable and used_until < now:  # The process has failed to report what it has spent.
            assumed.append((used_until + FRAME_CHARGE_DURATION_S, lease_s))
        else:
            spent.append(other.lease)
    free_s = report.limit_s - sum_charges(report.charges + spent, now)
    lease_s = max(report.held_lease_s, min(report.requested_lease_s, free_s))
    return (
        AirtimeGrant(lease_s, spent, assumed, now - loss_age_s),
        ProcessAirtime(report.charges, report.assumed_charges, (now + LEASE_CHARGE_DURATION_S, lease_s)),
    )
