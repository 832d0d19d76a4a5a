"""Decides a webhook's priority without asking a node.

What it remembers of the collars is a cache. A missing entry makes a receipt count as new and a copy as an
original, and no entry ever decides the response to a webhook that a node has room for.
"""

import mmap
from functools import lru_cache

from cuesta.lorawan.events import NetworkEvent, Uplink
from cuesta.protocol.bits import DecodeError
from cuesta.protocol.fragment import PORT
from cuesta.protocol.report import Containment, Receipt, decode_report
from cuesta.server.webhooks.webhook import Priority

_COLLAR_SLOT_COUNT = 2**22  # With a million collars, a ninth are displaced by another collar.
_UPLINK_SLOT_COUNT = 2**16  # The copies of an uplink arrive within milliseconds of each other.
_HASH_BYTES = 8

ReportedReceipts = tuple[Receipt | None, ...]


class _SharedHashes:
    """Keeps the hash of one value per key, in memory that forked processes share. Keys can collide."""

    def __init__(self, slot_count: int) -> None:
        self._slot_count = slot_count
        self._slots = memoryview(mmap.mmap(-1, slot_count * _HASH_BYTES)).cast("q")

    def has_value(self, key: str, value: object) -> bool:
        return self._slots[hash(key) % self._slot_count] == hash((key, value))

    def set_value(self, key: str, value: object) -> None:
        self._slots[hash(key) % self._slot_count] = hash((key, value))


@lru_cache(maxsize=256)
def _inspect_report(payload: bytes) -> tuple[Priority, ReportedReceipts]:
    """Return the priority that the report has whatever its receipts, and those if any has a tag."""
    try:
        report = decode_report(payload)
    except DecodeError:
        return Priority.IDLE, ()
    active, stored, progress = report.active, report.stored, report.progress
    if active and active.containment is Containment.ESCAPED:
        return Priority.DURABLE, ()
    priority = Priority.DELIVERY if progress and progress.transfer else Priority.IDLE
    confirmed = active.receipt if active else None
    if (confirmed and confirmed.version and confirmed.tag) or (stored and stored.version and stored.tag):
        return priority, (confirmed, stored, *report.earlier_stored)
    return priority, ()


class Classifier:
    """Processes that are forked after its construction share what they learn."""

    def __init__(self) -> None:
        self._accepted_receipts = _SharedHashes(_COLLAR_SLOT_COUNT)
        self._pending_collars = _SharedHashes(_COLLAR_SLOT_COUNT)
        self._latest_uplinks = _SharedHashes(_UPLINK_SLOT_COUNT)

    def classify_event(self, event: NetworkEvent) -> tuple[Priority, ReportedReceipts]:
        """Return the priority, and any receipts to pass to `record_receipts` if the webhook succeeds."""
        if not isinstance(event, Uplink):
            return Priority.DELIVERY, ()
        dev_eui = event.dev_eui
        priority, receipts = _inspect_report(event.payload) if event.port == PORT else (Priority.IDLE, ())
        if priority is Priority.DURABLE or (
            receipts and not self._accepted_receipts.has_value(dev_eui, receipts)
        ):
            return Priority.DURABLE, receipts
        if self._latest_uplinks.has_value(dev_eui, event.frame_counter):
            return Priority.COPY, ()
        self._latest_uplinks.set_value(dev_eui, event.frame_counter)
        return Priority.DELIVERY if self._pending_collars.has_value(dev_eui, True) else priority, ()

    def record_receipts(self, dev_eui: str, receipts: ReportedReceipts) -> None:
        self._accepted_receipts.set_value(dev_eui, receipts)

    def update_pending(self, is_pending_by_collar: dict[str, bool]) -> None:
        for dev_eui, is_pending in is_pending_by_collar.items():
            self._pending_collars.set_value(dev_eui, is_pending)
