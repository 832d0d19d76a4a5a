"""Follows the downlinks of a ranch's queues, and tells each queue's writer what to do next.

A writer keeps no command across a wait. It asks `get_next_write` again, so that it never writes a downlink
that has been superseded meanwhile, and it reports each result under the id of the downlink that caused it.
"""

from heapq import heappop, heappush
from math import inf
from operator import attrgetter

from msgspec import Struct, structs

from cuesta.domain.timestamps import MAX_WEBHOOK_LATENCY_S
from cuesta.lorawan.events import QueueUpdate
from cuesta.lorawan.multicast import MulticastFrame
from cuesta.protocol.fragment import PORT
from cuesta.protocol.intervals import MIN_INTERVAL_S
from cuesta.reconciler.airtime.reservation import Reservation
from cuesta.reconciler.downlinks.machine import (
    AWAITED_STATES,
    POSSIBLY_QUEUED_STATES,
    UNWRITTEN_STATES,
    Downlink,
    DownlinkState,
    FragmentKey,
    Signal,
)
from cuesta.reconciler.downlinks.sent_events import SentEvents
from cuesta.reconciler.settings import DeliverySettings

HISTORY_LENGTH = 8
# A push can reach the server this long after a takeover or a timeout: the usual timeout of a proxy, and more
# than a failover of the database takes.
MAX_LATE_PUSH_DELAY_S = 60.0
_IDLE_HISTORY_LENGTH = 3  # Most collars are idle, so this one decides the memory.
_PERSISTENT_FAILURE_COUNT = 3  # A rejoin, or a MAC command that the collar answers, costs only one item.
_MAX_UNSENT_COUNT = 8  # Each further unsent item counts as a downlink that the collar did not hear.
# An uplink can precede the time that the backend gives it.
_MIN_UPLINK_INTERVAL_S = MIN_INTERVAL_S - MAX_WEBHOOK_LATENCY_S
_UNACCEPTED_STATES = DownlinkState.REFUSED, DownlinkState.REJECTED
# Reading a member from its enum class costs as much as a function call.
_READY, _REJECTED = DownlinkState.READY, DownlinkState.REJECTED
_STARTED, _ACCEPTED, _OCCUPIED = Signal.WRITE_STARTED, Signal.WRITE_ACCEPTED, Signal.QUEUE_OCCUPIED
_UNANSWERED = Signal.WRITE_UNANSWERED
_QUEUED_STATE_SET = frozenset(POSSIBLY_QUEUED_STATES)
_get_state = attrgetter("state")


class DownlinkQueue(Struct, gc=False):
    address: str = ""  # The address is empty for a group, whose frames do not wait for each other.
    downlinks: tuple[Downlink, ...] = ()  # The latest downlinks, the oldest first.
    may_hold_unknown_item: bool = False  # Another node may have written one.
    late_push_until: float = 0.0  # An unknown item can appear until then, even after a listing; otherwise 0.
    needs_removal: bool = False  # The queue's item is superseded, and the server can delete it.
    # An earlier downlink that probably answers the latest uplink.
    carried_over: Downlink | None = None
    # This counts the consecutive uplinks that should have taken the same fragment, and did not.
    unsent_count: int = 0
    is_displaced: bool = False  # If this is true, MAC commands seem to leave no room for the queue's items.
    # These items are for the uplink with `advance_frame_counter`, which has not come yet.
    advance_items: tuple[Downlink, ...] = ()
    advance_frame_counter: int = 0
    # The sent event of this downlink can be another item's, so its reservation awaits a listing of the queue.
    unverified: tuple[Downlink, Reservation] | None = None

    @property
    def is_rejected(self) -> bool:
        states = list(map(_get_state, self.downlinks[-_PERSISTENT_FAILURE_COUNT:]))
        return states.count(_REJECTED) == _PERSISTENT_FAILURE_COUNT

    @property
    def may_hold_item(self) -> bool:
        return self.may_hold_unknown_item or not _QUEUED_STATE_SET.isdisjoint(map(_get_state, self.downlinks))

    def may_hold_fragment(self, fragment: FragmentKey) -> bool:
        """Act like `may_hold_item`, but assume that a collar that needs `fragment` has received any other."""
        return self.may_hold_item and (not self.downlinks or self.downlinks[-1].fragment == fragment)

    def record_uplink(self, timestamp: float, has_sent_events: bool) -> None:
        """Call for each new uplink, before deciding its answer.

        An item that missed its windows leaves with this uplink, possibly before the webhook is handled.
        Writing the same fragment again could send it twice, so the item gets this one uplink.
        """
        self.carried_over = None
        if not self.downlinks or (last := self.downlinks[-1]).sent_timestamp is not None:
            return
        if (
            last.state in (DownlinkState.QUEUED, DownlinkState.OVERDUE)
            and not last.is_superseded
            and (has_sent_events or last.lifetime_s < inf)
            and timestamp < last.uplink_timestamp + last.lifetime_s
        ):
            self.carried_over = last
            self.unsent_count += last.reservation is not None
        elif self.unsent_count >= _PERSISTENT_FAILURE_COUNT:
            self.is_displaced = True
        last.apply_signal(Signal.NEXT_UPLINK)

    def expect_late_push(self, now: float) -> None:
        """Call for each uplink while `late_push_until` is set, so that the last listing follows that time."""
        self.may_hold_unknown_item = True
        if now >= self.late_push_until:
            self.late_push_until = 0.0

    def pop_advance_items(self) -> list[Downlink]:
        """Return those that were written, and forget the others."""
        for item in self.advance_items:
            item.apply_signal(Signal.WITHDRAWN)
        self.downlinks = tuple(
            downlink for downlink in self.downlinks if downlink.state is not DownlinkState.CANCELLED
        )
        items = [item for item in self.advance_items if item.state is not DownlinkState.CANCELLED]
        self.advance_items = ()
        return items

    def settle_unverified(self, signal: Signal, now: float) -> None:
        """`signal` is that of a listing."""
        if self.unverified and signal is not Signal.WRITE_STARTED:
            (downlink, reservation), self.unverified = self.unverified, None
            is_prompt = downlink.accepted_at <= now < downlink.decided_at + _MIN_UPLINK_INTERVAL_S
            if is_prompt and signal is Signal.WRITE_ACCEPTED:
                reservation.release_capacity()

    def find_downlink(self, downlink_id: int) -> Downlink | None:
        for downlink in reversed(self.downlinks):
            if downlink.downlink_id == downlink_id:
                return downlink
        return None


class Wakeup(Struct, frozen=True, gc=False):
    """The queue's writer must run: at once, or after `record_due` at `due_at`."""

    queue_key: str
    downlink_id: int = 0  # The id is 0 for a removal.
    due_at: float | None = None


class Write(Struct, frozen=True, gc=False):
    queue_key: str
    downlink_id: int  # The id is 0 for a removal for which no downlink waits.
    request: QueueUpdate | MulticastFrame
    unpaid_reservation: Reservation | None = None  # This reservation must be paid before the write.


class DownlinkTracker:
    def __init__(self, settings: DeliverySettings) -> None:
        self.sent_events = SentEvents(settings)
        self.wakeups: list[Wakeup] = []
        self._can_delete_items = settings.profile.can_delete_items
        self._min_answer_delay_s = settings.min_answer_delay_s
        self.queues: dict[str, DownlinkQueue] = {}
        self._timeouts: list[tuple[float, int, Downlink]] = []  # This list is a heap.
        self._last_id = 0

    def get_queue(self, queue_key: str) -> DownlinkQueue:
        """A queue that has never been written takes no memory, so changes to it are not kept."""
        return self.queues.get(queue_key) or DownlinkQueue()

    def inherit_queue(self, queue_key: str, address: str) -> DownlinkQueue:
        """Record that an earlier owner may have left an item. `address` is empty if it is not known."""
        queue = self.queues.setdefault(queue_key, DownlinkQueue(address))
        queue.may_hold_unknown_item = True
        return queue

    def estimate_arrival(self, dev_eui: str, since_timestamp: float) -> float | None:
        """Return the chance that the collar heard a downlink sent since then, or None if none was sent."""
        queue = self.queues.get(dev_eui)
        if queue is None:
            return None
        is_assumed_sent = not self.sent_events.are_enabled or queue.unsent_count > _MAX_UNSENT_COUNT
        for downlink in reversed(queue.downlinks):
            timestamp = downlink.sent_timestamp
            if timestamp is None and is_assumed_sent and downlink.state not in _UNACCEPTED_STATES:
                timestamp = downlink.uplink_timestamp
            if timestamp is not None and timestamp >= since_timestamp:
                return downlink.success_probability
        return None

    def add_downlink(self, downlink: Downlink) -> DownlinkQueue:
        """Give `downlink` its id, and reserve its capacity."""
        # Microseconds make the ids of successive owners differ too.
        self._last_id = downlink.downlink_id = max(self._last_id + 1, int(downlink.decided_at * 1e6))
        queue = self.queues.setdefault(downlink.queue_key, DownlinkQueue())
        if queue.downlinks and queue.downlinks[-1].fragment != downlink.fragment:
            queue.unsent_count = 0
        queue.unsent_count += downlink.gateway_id is not None
        queue.downlinks = (*_trim_history(queue, HISTORY_LENGTH - 1), downlink)
        downlink.apply_signal(Signal.DECIDED)
        heappush(self._timeouts, (downlink.timeout_at, downlink.downlink_id, downlink))
        return queue

    def add_answer(self, downlink: Downlink, due_at: float | None = None) -> DownlinkQueue:
        """Add a downlink to a collar, and schedule its write."""
        queue = self.add_downlink(downlink)
        assert isinstance(downlink.request, QueueUpdate)
        queue.address = downlink.request.queue_address
        expires_at = downlink.uplink_timestamp + downlink.lifetime_s if downlink.lifetime_s < inf else None
        downlink.request = structs.replace(downlink.request, expires_at=expires_at, downlink_id=self._last_id)
        self.schedule_write(downlink, due_at)
        return queue

    def schedule_write(self, downlink: Downlink, due_at: float | None = None) -> None:
        if due_at is None:
            downlink.apply_signal(Signal.DUE)
        self.wakeups.append(Wakeup(downlink.queue_key, downlink.downlink_id, due_at))

    def cancel_downlink(self, downlink: Downlink, reason: str | None = None) -> None:
        """Release the capacity of `downlink`, unless its write has begun."""
        if downlink.apply_signal(Signal.WITHDRAWN):
            downlink.error = reason

    def supersede_queue(self, queue_key: str) -> None:
        """Cancel the queue's unwritten downlinks, and remove its item if the server allows that."""
        queue = self.queues.get(queue_key)
        if queue is None:
            return
        for downlink in queue.downlinks:
            if downlink.state in UNWRITTEN_STATES:
                self.cancel_downlink(downlink, "superseded")
            downlink.is_superseded = True
        queue.unsent_count = 0
        queue.is_displaced = False
        queue.carried_over = None
        if not queue.advance_items:
            queue.downlinks = _trim_history(queue, _IDLE_HISTORY_LENGTH)
        if self._can_delete_items and queue.address and queue.may_hold_item and not queue.needs_removal:
            queue.needs_removal = True
            self.wakeups.append(Wakeup(queue_key))

    def verify_departure(self, downlink: Downlink) -> None:
        """List the queue. If it is empty before the next uplink, release the reservation of `downlink`."""
        if downlink.reservation:
            self.get_queue(downlink.queue_key).unverified = downlink, downlink.reservation
            self.wakeups.append(Wakeup(downlink.queue_key))

    def cancel_unwritten(self) -> None:
        for _, _, downlink in self._timeouts:
            self.cancel_downlink(downlink, "the node has reloaded or handed over the ranch")

    def expire_downlinks(self, now: float) -> None:
        while self._timeouts and self._timeouts[0][0] <= now:
            downlink = heappop(self._timeouts)[2]
            downlink.apply_signal(self.sent_events.record_timeout(downlink))

    def drain_wakeups(self) -> list[Wakeup]:
        wakeups = self.wakeups
        self.wakeups = []
        return wakeups

    def record_due(self, wakeup: Wakeup) -> None:
        downlink = self.get_queue(wakeup.queue_key).find_downlink(wakeup.downlink_id)
        if downlink and downlink.apply_signal(Signal.DUE) and (reservation := downlink.reservation):
            if reservation.is_paid or reservation.fits_accounts(downlink.decided_at):
                reservation.pay_airtime(downlink.decided_at)
            else:
                self.cancel_downlink(downlink, "no airtime could be leased")

    def get_next_write(self, queue_key: str, now: float) -> Write | None:
        """Return the next request that the queue needs. Record WRITE_STARTED before sending it."""
        queue = self.get_queue(queue_key)
        for downlink in queue.downlinks:
            if downlink.state is not _READY or downlink.request is None:
                continue
            if now > downlink.write_deadline:
                self.cancel_downlink(downlink, "the receive windows closed before the write")
            elif queue.address and queue.may_hold_item:
                return Write(queue_key, downlink.downlink_id, QueueUpdate(queue.address, PORT, None))
            else:
                queue.needs_removal = False
                is_paid = not downlink.reservation or downlink.reservation.is_paid
                unpaid = None if is_paid else downlink.reservation
                return Write(queue_key, downlink.downlink_id, downlink.request, unpaid)
        if queue.unverified or (queue.needs_removal and not self._may_await_acknowledgement(queue, now)):
            return Write(queue_key, 0, QueueUpdate(queue.address, PORT, None))
        return None

    def _may_await_acknowledgement(self, queue: DownlinkQueue, now: float) -> bool:
        """ChirpStack reuses the frame counter of an item that is deleted before its acknowledgement."""
        return any(
            downlink.state in AWAITED_STATES
            and downlink.decided_at + self._min_answer_delay_s <= now < downlink.timeout_at
            for downlink in queue.downlinks
        )

    def record_write(self, write: Write, signal: Signal, now: float, error: str | None = None) -> None:
        """Record the start, the result or the withdrawal of `write`."""
        queue = self.get_queue(write.queue_key)
        if write.request.payload is None:
            queue.settle_unverified(signal, now)
            if signal is _ACCEPTED:
                queue.needs_removal = queue.may_hold_unknown_item = False
                for earlier in queue.downlinks:
                    earlier.apply_signal(Signal.QUEUE_CLEARED)
            if signal in (_STARTED, _ACCEPTED):
                return
            if signal is _UNANSWERED:
                signal = Signal.WRITE_REFUSED  # The downlink that waits for the removal was not written.
        elif signal is _UNANSWERED and queue.address and not self._can_delete_items:
            queue.late_push_until = now + MAX_LATE_PUSH_DELAY_S
        queue.may_hold_unknown_item |= signal is _OCCUPIED
        downlink = queue.find_downlink(write.downlink_id)
        if downlink is None:
            return
        if signal is _OCCUPIED and downlink.state is DownlinkState.WRITING:
            # ChirpStack reports an occupied queue as an internal error, which can have other causes.
            signal = signal if downlink.may_retry_write and not downlink.is_superseded else Signal.REJECTED
            downlink.may_retry_write = False
        if downlink.apply_signal(signal):
            downlink.error = error
        if signal is _ACCEPTED:
            downlink.accepted_at = now
        elif signal not in (_STARTED, _OCCUPIED):
            queue.unsent_count = 0


def _trim_history(queue: DownlinkQueue, length: int) -> tuple[Downlink, ...]:
    """Return the queue's last `length` downlinks, and any older one that is still to be written."""
    older = queue.downlinks[:-length]
    states = set(map(_get_state, older))
    queue.may_hold_unknown_item |= not states.isdisjoint(_QUEUED_STATE_SET)
    if states.isdisjoint(UNWRITTEN_STATES):
        return queue.downlinks[-length:]
    return (
        *(older_downlink for older_downlink in older if older_downlink.state in UNWRITTEN_STATES),
        *queue.downlinks[-length:],
    )
