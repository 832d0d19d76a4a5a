"""Decides how much of its state a collar of protocol 1 or 2 puts in each uplink. All state here is in RAM."""

from collections.abc import Callable
from math import inf

from msgspec import structs

from cuesta.protocol.fence import Fence, Point, subtract_points
from cuesta.protocol.report import (
    MAX_EARLIER_RECEIPT_COUNT,
    MAX_FULL_REPORT_BYTES,
    MAX_OFFSET_UNITS,
    ActiveSection,
    Containment,
    Receipt,
    Report,
    StatusSection,
    TelemetrySection,
    TransferState,
    encode_report,
)

FULL_REPORT_INTERVAL_S = 1440  # With one more report interval and its jitter, this stays under 30 minutes.
BOOT_FULL_REPORT_COUNT = 3
# This many reports are tagged after each change, because the collar cannot know which report was heard.
TAGGED_REPORT_COUNT = 12

_SECTION_NAMES = ("active", "progress", "stored", "telemetry")


class EarlierReceiptRotation:
    """Sends the receipts of the stored moves before the newest in turn."""

    def __init__(self) -> None:
        self._last_sent_version = 0

    def build_payload(
        self,
        earlier_receipts: tuple[Receipt, ...],
        encode: Callable[[tuple[Receipt, ...]], bytes],
        max_payload_bytes: int,
        is_acknowledging: bool,
    ) -> bytes:
        """Return the result of `encode` for as many of the next `earlier_receipts` as fit."""
        rotation = sorted(earlier_receipts, key=lambda receipt: receipt.version <= self._last_sent_version)
        receipts = tuple(rotation[: MAX_EARLIER_RECEIPT_COUNT if is_acknowledging else 1])
        while len(payload := encode(receipts)) > max_payload_bytes and receipts:
            receipts = receipts[:-1]
        if receipts:
            self._last_sent_version = receipts[-1].version
        return payload


class Reporter:
    def __init__(self) -> None:
        self._is_acknowledging = False
        self._remaining_tagged_reports = 0
        self._remaining_boot_reports = BOOT_FULL_REPORT_COUNT
        self._full_report_due_at = -inf
        self._earlier_receipts = EarlierReceiptRotation()
        self._reported_status: StatusSection | None = None
        self._reported = Report()
        self._section_rotation = list(_SECTION_NAMES)

    def start_tagging(self) -> None:
        self._remaining_tagged_reports = TAGGED_REPORT_COUNT

    def build_payload(
        self, state: Report, fence: Fence, now: float, max_payload_bytes: int, is_acknowledging: bool
    ) -> bytes:
        """`state` has every section and every stored receipt. `fence` is the active one."""
        self._is_acknowledging = is_acknowledging
        if state.status:
            payload = self._build_protocol_2_payload(state, state.status, fence, now, max_payload_bytes)
        elif len(payload := encode_report(state)) > max_payload_bytes:
            payload = self._build_partial_payload(state, max_payload_bytes)
        self._remaining_tagged_reports = max(0, self._remaining_tagged_reports - 1)
        return payload

    def _build_protocol_2_payload(
        self, state: Report, status: StatusSection, fence: Fence, now: float, max_payload_bytes: int
    ) -> bytes:
        assert state.active and status.capabilities
        is_receiving = state.progress is not None and state.progress.state is TransferState.RECEIVING
        is_full = self._remaining_boot_reports > 0 or now >= self._full_report_due_at
        if max_payload_bytes >= MAX_FULL_REPORT_BYTES or max_payload_bytes >= len(
            encode_report(structs.replace(state, earlier_stored=()))
        ):
            is_full |= not status.capabilities.short_reports or not (
                state.active.receipt.version or is_receiving
            )
            is_tagged = is_full or (self._remaining_tagged_reports > 0 and not is_receiving)
            report = state if is_full else _shorten_report(state, fence, is_tagged)
            payload = self._earlier_receipts.build_payload(
                report.earlier_stored,
                lambda receipts: encode_report(structs.replace(report, earlier_stored=receipts)),
                max_payload_bytes,
                self._is_acknowledging,
            )
        elif is_receiving or self._is_acknowledging or not (is_full or status != self._reported_status):
            return self._build_partial_payload(state, max_payload_bytes)
        else:
            is_full = True
            payload = encode_report(Report(status=status))
        self._reported_status = status
        if is_full:
            self._remaining_boot_reports = max(0, self._remaining_boot_reports - 1)
            self._full_report_due_at = now + FULL_REPORT_INTERVAL_S
        return payload

    def _build_partial_payload(self, state: Report, max_payload_bytes: int) -> bytes:
        """Select sections: the state that the backend awaits, changed state, then the longest unsent."""
        assert state.progress and state.stored
        awaited = None
        if state.progress.state is TransferState.RECEIVING or (
            self._is_acknowledging and state.progress.state
        ):
            awaited = "progress"
        elif self._is_acknowledging:
            awaited = "stored" if state.stored.version else "active"

        def get_rank(name: str) -> tuple[bool, bool]:
            is_unchanged = name == "telemetry" or getattr(state, name) == getattr(self._reported, name)
            return name != awaited, is_unchanged

        selected = Report()
        for name in sorted(self._section_rotation, key=get_rank):
            section = {name: getattr(state, name)}
            candidate = structs.replace(selected, **section)
            if not candidate.is_whole_protocol_1 and len(encode_report(candidate)) <= max_payload_bytes:
                selected = candidate
                self._reported = structs.replace(self._reported, **section)
                self._section_rotation.remove(name)
                self._section_rotation.append(name)
        return encode_report(selected)


def find_offset(position: Point | None, containment: Containment, fence: Fence) -> Point | None:
    """Return `position` relative to the active `fence`, or None if a report cannot have it in that form."""
    if position is None or containment is not Containment.CONTAINED:
        return None
    x, y = offset = subtract_points(position, fence.rings[0][0])
    is_in_range = -MAX_OFFSET_UNITS <= x < MAX_OFFSET_UNITS and -MAX_OFFSET_UNITS <= y < MAX_OFFSET_UNITS
    return offset if is_in_range else None


def _shorten_report(state: Report, fence: Fence, is_tagged: bool) -> Report:
    """Omit the battery and the capabilities, and make the position of a contained animal relative."""
    active, stored, telemetry, status = state.active, state.stored, state.telemetry, state.status
    assert active and stored and telemetry and status
    offset = find_offset(telemetry.position, active.containment, fence)
    telemetry = TelemetrySection(None if offset else telemetry.position, None, offset)
    status = structs.replace(status, capabilities=None)
    if is_tagged:
        return Report(active, state.progress, stored, telemetry, status, state.earlier_stored)
    active = ActiveSection(Receipt(active.receipt.version, b""), active.containment)
    return Report(active, state.progress, Receipt(stored.version, b""), telemetry, status)
