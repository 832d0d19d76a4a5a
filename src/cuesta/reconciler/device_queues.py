"""What the backend believes to be in each device's queue at the network server: at most one item.

An item that missed its receive window leaves with the next uplink, possibly before that uplink's webhook is
handled. Enqueuing the same fragment again could then send it twice, so an item that may still be queued is
left alone for one uplink.
"""

from msgspec import Struct

from cuesta.lorawan.events import QueueUpdate, Uplink
from cuesta.protocol.fragment import PORT, Transfer
from cuesta.reconciler.sent_events import SentEvents

FragmentKey = tuple[Transfer, int]


class _Item(Struct, gc=False):
    queue_address: str
    fragment_key: FragmentKey
    offered_at: float  # The latest uplink that could carry it.
    success_probability: float
    has_replaced: bool  # A sent event may then belong to the replaced item.
    is_sent: bool = False
    has_waited: bool = False

    @property
    def may_be_queued(self) -> bool:
        return self.has_replaced or not self.is_sent


class DeviceQueues:
    def __init__(self, sent_events: SentEvents) -> None:
        self._items: dict[str, _Item] = {}
        self._sent_events = sent_events

    def get_sent_success_probability(self, dev_eui: str, since: float) -> float | None:
        """Return the chance that the collar heard a downlink sent since `since`, or None if none was sent."""
        item = self._items.get(dev_eui)
        if item and item.offered_at >= since and (item.is_sent or not self._sent_events.are_enabled):
            return item.success_probability
        return None

    def offer(self, uplink: Uplink, fragment_key: FragmentKey, success_probability: float) -> bool:
        """Record that the fragment should leave with `uplink`, and return whether it must be enqueued."""
        item = self._items.get(uplink.dev_eui)
        must_wait = (
            self._sent_events.are_enabled
            and item is not None
            and item.fragment_key == fragment_key
            and item.may_be_queued
            and not item.has_waited
        )
        self._items[uplink.dev_eui] = _Item(
            uplink.queue_address,
            fragment_key,
            uplink.received_at,
            success_probability,
            has_replaced=bool(item and not must_wait and not item.is_sent),
            has_waited=must_wait,
        )
        return not must_wait

    def flush(self, dev_eui: str) -> QueueUpdate | None:
        """Forget the device's item, and return the update that removes it if it may still be queued."""
        item = self._items.pop(dev_eui, None)
        return QueueUpdate(item.queue_address, PORT, None) if item and item.may_be_queued else None

    def record_sent(self, dev_eui: str, sent_at: float) -> None:
        if (item := self._items.get(dev_eui)) and sent_at >= item.offered_at:
            item.is_sent = True

    def record_loss(self, dev_eui: str) -> None:
        """The item may have been removed or never added, so the next uplink enqueues it again."""
        if item := self._items.get(dev_eui):
            item.has_waited = True
