"""Decides a webhook's priority without asking a node.

What it remembers of the collars is a cache. A missing entry makes a receipt count as new and a copy as an
original, and no entry ever decides the response to a webhook that a node has room for.
"""

import mmap
import struct
from functools import lru_cache
from typing import Literal

from cuesta.lorawan.events import NetworkEvent, Uplink
from cuesta.protocol.bits import DecodeError
from cuesta.protocol.fragment import PORT
from cuesta.protocol.idle_reports import decode_idle_report
from cuesta.protocol.report import Containment, Receipt, decode_report, peek_short_report
from cuesta.protocol.v3 import report_codec
from cuesta.protocol.v3.report import REPORT_PORT, Format
from cuesta.service.webhooks.webhook import Priority

_COLLAR_SLOT_COUNT = 2**24  # With three million collars, a twelfth are displaced by another collar.
_UPLINK_SLOT_COUNT = 2**16  # The copies of an uplink arrive within milliseconds of each other.
# The first bytes of the idle reports of protocol 3: a one bit, or the field id of a wide brief
_BRIEF_PREFIXES = frozenset(
    bytes([value]) for value in range(256) if value >> 7 or value >> 1 == Format.WIDE_BRIEF
)
# Reading a member from its enum class costs as much as a function call.
_COPY, _IDLE, _DELIVERY, _DURABLE = Priority.COPY, Priority.IDLE, Priority.DELIVERY, Priority.DURABLE
_ESCAPED = Containment.ESCAPED

ReportedReceipts = tuple[Receipt | None, ...]


def _create_shared_hashes(slot_count: int, item_format: Literal["i", "q"]) -> memoryview:
    """Return an array of hashes, in memory that forked processes share."""
    return memoryview(mmap.mmap(-1, slot_count * struct.calcsize(item_format))).cast(item_format)


def _hash_receipts(collar_hash: int, receipts: ReportedReceipts) -> int:
    """Return 32 bits, none of which has selected the slot."""
    return (collar_hash ^ hash(receipts)) >> 32


def _compute_fingerprint(collar_hash: int) -> int:
    """Return a byte that is never 0."""
    return collar_hash % 255 + 1


@lru_cache(maxsize=256)
def _inspect_report(payload: bytes) -> tuple[int, int, ReportedReceipts]:
    """Return the report's containment, its transfer state, and its receipts if any has a tag."""
    try:
        report = decode_idle_report(payload) or decode_report(payload)
    except DecodeError:
        return 0, 0, ()
    active, stored, progress = report.active, report.stored, report.progress
    confirmed = active.receipt if active else None
    has_tag = (confirmed and confirmed.version and confirmed.tag) or (
        stored and stored.version and stored.tag
    )
    receipts = (confirmed, stored, *report.earlier_stored) if has_tag else ()
    return active.containment if active else 0, progress.state if progress else 0, receipts


@lru_cache(maxsize=256)
def _inspect_protocol_3_report(payload: bytes) -> tuple[int, int, ReportedReceipts]:
    """See `_inspect_report`. The tag is not verified, and a receipt's mask is the same in every report."""
    try:
        report = report_codec.decode_report(payload)
    except DecodeError:
        return 0, 0, ()
    receipts = report.active_receipt, report.stored_receipt, *report.earlier_receipts
    is_receiving = report.group_progress is not None or bool(report.progress and report.progress.state)
    return _ESCAPED if (report.escape_count or 0) % 2 else 0, is_receiving, receipts if any(receipts) else ()


class Classifier:
    """Processes that are forked after its construction share what they learn.

    The hash of a DevEUI selects the collar's slot in each table, and collars can displace each other.
    """

    def __init__(self) -> None:
        self._accepted_receipts = _create_shared_hashes(_COLLAR_SLOT_COUNT, "i")
        # Every uplink reads this table, so it has only one byte of each hash, and stays in the CPU's cache.
        self._pending_collars = mmap.mmap(-1, _COLLAR_SLOT_COUNT)
        self._latest_uplinks = _create_shared_hashes(_UPLINK_SLOT_COUNT, "q")

    def classify_event(self, event: NetworkEvent) -> tuple[Priority, ReportedReceipts]:
        """Return the priority, and any receipts to pass to `record_receipts` if the webhook succeeds."""
        if not isinstance(event, Uplink):
            return _DELIVERY, ()
        classification = self.classify_report(event.dev_eui, event.port, event.payload)
        if classification[0] is not _DURABLE:
            collar_hash = hash(event.dev_eui)
            uplink_slot = collar_hash % _UPLINK_SLOT_COUNT
            uplink_hash = collar_hash ^ event.frame_counter
            if self._latest_uplinks[uplink_slot] == uplink_hash:
                return _COPY, ()
            self._latest_uplinks[uplink_slot] = uplink_hash
        return classification

    def classify_report(self, dev_eui: str, port: int, payload: bytes) -> tuple[Priority, ReportedReceipts]:
        """Act like `classify_event` for an uplink, but recognize no copy and change nothing."""
        collar_hash = hash(dev_eui)
        collar_slot = collar_hash % _COLLAR_SLOT_COUNT
        if port != PORT and (port != REPORT_PORT or payload[:1] in _BRIEF_PREFIXES):
            containment = transfer_state = 0
        elif port == PORT and (states := peek_short_report(payload)):
            containment, transfer_state = states
        else:
            inspect = _inspect_report if port == PORT else _inspect_protocol_3_report
            containment, transfer_state, receipts = inspect(payload)
            if receipts and self._accepted_receipts[collar_slot] != _hash_receipts(collar_hash, receipts):
                return _DURABLE, receipts
        if containment == _ESCAPED:
            return _DURABLE, ()
        if transfer_state or self._pending_collars[collar_slot] == _compute_fingerprint(collar_hash):
            return _DELIVERY, ()
        return _IDLE, ()

    def record_receipts(self, dev_eui: str, receipts: ReportedReceipts) -> None:
        self._accepted_receipts[hash(dev_eui) % _COLLAR_SLOT_COUNT] = _hash_receipts(hash(dev_eui), receipts)

    def update_pending(self, is_pending_by_collar: dict[str, bool]) -> None:
        for dev_eui, is_pending in is_pending_by_collar.items():
            collar_hash = hash(dev_eui)
            fingerprint = _compute_fingerprint(collar_hash) if is_pending else 0
            self._pending_collars[collar_hash % _COLLAR_SLOT_COUNT] = fingerprint
