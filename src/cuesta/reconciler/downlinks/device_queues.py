"""What the backend believes to be in each device's queue at the network server: at most one item of its own.

An item that missed its receive window leaves with the next uplink, possibly before that uplink's webhook is
handled. Enqueuing the same fragment again could then send it twice, so an item that may still be queued is
left alone for one uplink.

An obsolete item is always removed. One that only lacks capacity stays where a removal would come too late.
"""

from collections import Counter
from math import inf

from msgspec import Struct

from cuesta.lorawan.events import QueueUpdate
from cuesta.protocol.fragment import Transfer
from cuesta.reconciler.downlinks.sent_events import SentEvents
from cuesta.reconciler.settings import DeliverySettings

FragmentKey = tuple[Transfer, int]

# After this many unsent items in a row, each further one counts as a downlink that the collar did not hear.
_MAX_UNSENT_COUNT = 8


class QueueItem(Struct, gc=False):
    queue_address: str
    port: int
    fragment_key: FragmentKey
    offered_at: float  # The latest uplink that could carry it.
    success_probability: float = 0.0  # 0 if no route was predicted.
    expires_at: float = inf
    has_replaced: bool = False  # A sent event may then belong to the replaced item.
    is_sent: bool = False
    has_waited: bool = False
    is_withdrawn: bool = False  # It should have been removed, and has no reservation.

    @property
    def may_be_queued(self) -> bool:
        return self.has_replaced or not self.is_sent


class DeviceQueues:
    def __init__(self, sent_events: SentEvents, settings: DeliverySettings) -> None:
        self.unsent_counts: Counter[str] = Counter()  # Consecutive items with a route and no sent event.
        self.inherited_dev_euis: set[str] = set()  # An earlier owner may have left an item in their queues.
        self._items: dict[str, QueueItem] = {}
        self._sent_events = sent_events
        self._can_remove_items = settings.can_remove_items

    def get_sent_success_probability(self, dev_eui: str, since: float) -> float | None:
        """Return the chance that the collar heard a downlink sent since `since`, or None if none was sent."""
        item = self._items.get(dev_eui)
        if item is None or item.offered_at < since:
            return None
        is_assumed_sent = not self._sent_events.are_enabled or self.unsent_counts[dev_eui] > _MAX_UNSENT_COUNT
        return item.success_probability if item.is_sent or is_assumed_sent else None

    def may_be_queued(self, dev_eui: str) -> bool:
        item = self._items.get(dev_eui)
        return item.may_be_queued if item else dev_eui in self.inherited_dev_euis

    def may_hold_fragment(self, dev_eui: str, fragment_key: FragmentKey) -> bool:
        """Like `may_be_queued`, but a collar that needs another fragment has received the last one."""
        item = self._items.get(dev_eui)
        return self.may_be_queued(dev_eui) and (item is None or item.fragment_key == fragment_key)

    def is_withdrawn(self, dev_eui: str) -> bool:
        item = self._items.get(dev_eui)
        return item is not None and item.is_withdrawn

    def must_wait(self, dev_eui: str, item: QueueItem) -> bool:
        """Return whether the fragment of `item` is probably queued already."""
        queued = self._items.get(dev_eui)
        return (
            (self._sent_events.are_enabled or item.expires_at < inf)
            and queued is not None
            and queued.fragment_key == item.fragment_key
            and queued.may_be_queued
            and not queued.has_waited
            and item.offered_at < queued.expires_at
        )

    def record_offer(self, dev_eui: str, item: QueueItem) -> None:
        """Record that `item` should leave with the latest uplink."""
        queued = self._items.get(dev_eui)
        item.has_replaced = bool(
            queued and not item.has_waited and not queued.is_sent and item.offered_at < queued.expires_at
        )
        if queued and queued.fragment_key != item.fragment_key:
            del self.unsent_counts[dev_eui]
        if item.success_probability:
            self.unsent_counts[dev_eui] += 1
        self._items[dev_eui] = item
        self.inherited_dev_euis.discard(dev_eui)

    def flush(self, dev_eui: str, is_obsolete: bool = False) -> QueueUpdate | None:
        """Forget the device's item, and return the update that removes it if it may still be queued."""
        item = self._items.pop(dev_eui, None)
        if not (item and item.may_be_queued):
            return None
        if is_obsolete or self._can_remove_items:
            return QueueUpdate(item.queue_address, item.port, None)
        item.is_withdrawn = item.has_waited = True
        self._items[dev_eui] = item
        return None

    def record_sent(self, dev_eui: str, sent_at: float) -> None:
        if (item := self._items.get(dev_eui)) and sent_at >= item.offered_at:
            item.is_sent, item.is_withdrawn = True, False
            del self.unsent_counts[dev_eui]

    def record_loss(self, dev_eui: str) -> None:
        """The item may have been removed or never added, so the next uplink enqueues it again."""
        if item := self._items.get(dev_eui):
            item.has_waited = True
