"""The states of a downlink, and the one table that moves it between them and accounts for its airtime.

A downlink answers one uplink of a collar, or is one frame to a group. A signal that its state has no row for
is late or repeated, and changes nothing. Airtime is released only if the frame was not sent, or if the frame
is charged in its place, so a lost result or event leaves it reserved.
"""

from collections.abc import Sequence
from enum import IntEnum, auto
from math import inf
from typing import NamedTuple

from msgspec import Struct

from cuesta.delivery_states import DownlinkState as DownlinkState
from cuesta.lorawan.events import QueueUpdate
from cuesta.lorawan.multicast import MulticastFrame
from cuesta.protocol.fragment import Transfer
from cuesta.reconciler.airtime.reservation import Reservation, Transmission, charge_capacity


class Signal(IntEnum):
    DECIDED = auto()
    DUE = auto()
    WITHDRAWN = auto()
    WRITE_STARTED = auto()
    WRITE_ACCEPTED = auto()
    WRITE_REFUSED = auto()
    WRITE_UNANSWERED = auto()
    QUEUE_OCCUPIED = auto()  # An earlier item of the backend prevents the write.
    QUEUE_CLEARED = auto()
    NEXT_UPLINK = auto()
    REJOINED = auto()  # The server may have flushed the queue.
    TIMED_OUT = auto()
    TIMED_OUT_UNSENT = auto()  # The missing sent event shows that nothing was sent.
    EXPIRED_UNSENT = auto()  # No uplink came during the lifetime of the item.
    SENT = auto()
    SENT_UNRESERVED = auto()  # The reservation may be for another frame than the reported one.
    FAILED = auto()  # A later uplink may still take the item.
    FAILED_FINALLY = auto()
    REJECTED = auto()
    PROBABLY_REJECTED = auto()  # The event has no id, so it may concern an earlier item.


class Effect(NamedTuple):
    reserves: bool = False
    releases: bool = False
    charges: bool = False


_S = DownlinkState
UNWRITTEN_STATES = _S.RESERVED, _S.READY
_WRITABLE_STATES = *UNWRITTEN_STATES, _S.WRITING
AWAITED_STATES = _S.WRITING, _S.QUEUED
POSSIBLY_QUEUED_STATES = *AWAITED_STATES, _S.OVERDUE, _S.UNCERTAIN, _S.FAILED
# A proxy can answer with an error although the server has applied the request.
POSSIBLY_SENT_STATES = *POSSIBLY_QUEUED_STATES, _S.UNREPORTED, _S.REFUSED, _S.REJECTED

_ROWS = (
    ([_S.NEW], Signal.DECIDED, _S.RESERVED, Effect(reserves=True)),
    ([_S.RESERVED], Signal.DUE, _S.READY, Effect()),
    (UNWRITTEN_STATES, Signal.WITHDRAWN, _S.CANCELLED, Effect(releases=True)),
    (UNWRITTEN_STATES, Signal.NEXT_UPLINK, _S.CANCELLED, Effect(releases=True)),
    (UNWRITTEN_STATES, Signal.TIMED_OUT, _S.CANCELLED, Effect(releases=True)),
    ([_S.READY], Signal.WRITE_STARTED, _S.WRITING, Effect()),
    ([_S.READY], Signal.QUEUE_OCCUPIED, _S.CANCELLED, Effect(releases=True)),
    ([_S.WRITING], Signal.QUEUE_OCCUPIED, _S.READY, Effect()),
    ([_S.WRITING], Signal.WRITE_ACCEPTED, _S.QUEUED, Effect()),
    ([_S.WRITING, _S.OVERDUE], Signal.WRITE_UNANSWERED, _S.UNCERTAIN, Effect()),
    ([_S.WRITING], Signal.WRITE_REFUSED, _S.REFUSED, Effect()),
    ([_S.READY, _S.OVERDUE], Signal.WRITE_REFUSED, _S.REFUSED, Effect(releases=True)),
    ([_S.REFUSED], Signal.TIMED_OUT, _S.REFUSED, Effect(releases=True)),
    (AWAITED_STATES, Signal.TIMED_OUT, _S.OVERDUE, Effect()),
    (AWAITED_STATES, Signal.TIMED_OUT_UNSENT, _S.OVERDUE, Effect(releases=True)),
    ([_S.QUEUED, _S.OVERDUE], Signal.NEXT_UPLINK, _S.UNCERTAIN, Effect()),
    ([_S.QUEUED, _S.OVERDUE], Signal.REJOINED, _S.UNCERTAIN, Effect()),
    (POSSIBLY_QUEUED_STATES, Signal.QUEUE_CLEARED, _S.UNREPORTED, Effect()),
    (POSSIBLY_SENT_STATES, Signal.EXPIRED_UNSENT, _S.UNREPORTED, Effect(releases=True)),
    (POSSIBLY_SENT_STATES, Signal.SENT, _S.SENT, Effect(releases=True, charges=True)),
    (POSSIBLY_SENT_STATES, Signal.SENT_UNRESERVED, _S.SENT, Effect(charges=True)),
    (POSSIBLY_QUEUED_STATES, Signal.FAILED, _S.FAILED, Effect()),
    (POSSIBLY_QUEUED_STATES, Signal.FAILED_FINALLY, _S.FAILED, Effect(releases=True)),
    ([_S.READY, *POSSIBLY_QUEUED_STATES], Signal.REJECTED, _S.REJECTED, Effect(releases=True)),
    (POSSIBLY_QUEUED_STATES, Signal.PROBABLY_REJECTED, _S.REJECTED, Effect()),
)
TRANSITIONS = {
    (state, signal): (next_state, effect) for states, signal, next_state, effect in _ROWS for state in states
}


class FragmentKey(Struct, frozen=True, gc=False):
    transfer: Transfer
    fragment_index: int


class Downlink(Struct, gc=False):
    """A `timestamp` is on the network server's clock, and every other time on the backend's."""

    queue_key: str  # The DevEUI, or the name of a group.
    decided_at: float  # For an answer to an uplink, this is the time of that uplink.
    timeout_at: float  # Any sent event should have come by then.
    payload_bytes: int
    reservation: Reservation | None = None  # None if no route was predicted.
    # The request is dropped once it cannot be written again.
    request: QueueUpdate | MulticastFrame | None = None
    fragment: FragmentKey | None = None
    # The probability that the collar hears the downlink on the predicted route.
    success_probability: float = 0.0
    uplink_timestamp: float = 0.0
    lifetime_s: float = inf  # The server discards the item this long after the uplink.
    write_deadline: float = inf
    downlink_id: int = 0
    state: DownlinkState = DownlinkState.NEW
    is_superseded: bool = False
    may_retry_write: bool = True  # A write may be retried after the removal of an item that prevented it.
    accepted_at: float = inf
    sent_timestamp: float | None = None
    gateway_id: str | None = None  # The predicted gateway, unless the sent event names one.
    error: str | None = None

    def set_lifetime(self, lifetime_s: float) -> None:
        self.lifetime_s = lifetime_s
        self.write_deadline = self.decided_at + lifetime_s

    def apply_signal(self, signal: Signal, transmissions: Sequence[Transmission] = ()) -> bool:
        """Return whether `signal` applies to the present state.

        A sent signal needs the `transmissions` that the frame may have been, the likeliest first.
        """
        transition = TRANSITIONS.get((self.state, signal))
        if transition is None:
            return False
        self.state, (reserves, releases, charges) = transition
        if reserves and self.reservation:
            self.reservation.reserve_capacity(self.decided_at)
        if releases and self.reservation:
            self.reservation.release_capacity()
        if charges and transmissions:
            charge_capacity(transmissions)
            self.gateway_id = transmissions[0].gateway.gateway_id
            self.reservation = None
        if self.state not in _WRITABLE_STATES:
            self.request = None
        return True
