"""The collar's state machine: the reference for firmware, and what the simulator runs.

Rules:
- A fence is accepted only when it is complete and its checksum is valid under this collar's key.
- Fragments are combined only if their `Transfer` is equal. A newer version discards a partial older one.
- A version at or below one that the collar holds is ignored.
- All persistent state is one immutable `Flash` value, replaced as a whole. Firmware gets the same atomicity
  from two alternating flash pages.
"""

from dataclasses import dataclass, replace

from msgspec import structs

from cuesta.protocol.bits import DecodeError
from cuesta.protocol.encoding import decode_fence, is_delta
from cuesta.protocol.fence import NO_FENCE, Assignment, Fence, Point
from cuesta.protocol.fragment import NO_HINT, Fragment, Transfer, decode_fragment
from cuesta.protocol.report import (
    MAX_REPORT_BYTES,
    NO_RECEIPT,
    NO_TRANSFER,
    ActiveSection,
    Containment,
    Receipt,
    Report,
    TelemetrySection,
    TransferSection,
    TransferState,
    encode_report,
)
from cuesta.protocol.tags import TAG_BYTES, ReceiptKind, compute_checksum, compute_receipt_tag

HELD_FENCE_COUNT = 8  # At most 266 bytes each.
# Ends fast polling when the backend is gone, and clears a partial transfer with a corrupt version.
TRANSFER_TIMEOUT_S = 12 * 3600

_UNASSIGNED = Assignment(0, NO_FENCE)


@dataclass(frozen=True, slots=True)
class Flash:
    active: Assignment = _UNASSIGNED
    active_receipt: Receipt = NO_RECEIPT
    has_entered: bool = False
    stored: Assignment | None = None
    stored_receipt: Receipt = NO_RECEIPT
    held_fences: tuple[Fence, ...] = ()  # Most recently accepted first.


class Collar:
    def __init__(self, dev_eui: str, key: bytes) -> None:
        self.dev_eui = dev_eui
        # These two are in the secure element, and survive the loss of fence storage.
        self._key = key
        self._highest_active_version = 0
        self.flash = Flash()
        self.reboot()

    def reboot(self) -> None:
        """Lose all state in RAM."""
        self._set_progress(NO_TRANSFER)
        self._transfer_deadline = 0.0
        self._hint = NO_HINT
        self._remaining_acknowledgements = 0
        self._reported = Report()
        self._section_rotation = list(Report.__struct_fields__)

    def erase_storage(self) -> None:
        """Lose every fence, as after a flash failure."""
        self.flash = Flash()
        self.reboot()

    def advance_time(self, now: float) -> None:
        """Activate a stored fence that is due. Call at its `activate_at`, and before each report."""
        stored = self.flash.stored
        if stored and stored.activate_at is not None and stored.activate_at <= now:
            self._activate(stored, self.flash.held_fences)
        if self._parts and now >= self._transfer_deadline:
            self._set_progress(NO_TRANSFER)

    def receive_downlink(self, payload: bytes, now: float) -> None:
        self.advance_time(now)
        try:
            fragment = decode_fragment(payload)
        except DecodeError:
            return
        version = fragment.transfer.version
        partial = self._progress.transfer if self._parts else None
        if version <= (self.flash.stored or self.flash.active).version:
            # The backend has missed the acknowledgement.
            self._hint = fragment.hint
            self._start_acknowledging()
        elif version >= max(self._highest_active_version, partial.version if partial else 0):
            self._add_fragment(fragment, now)

    def observe_position(self, position: Point | None) -> Containment:
        """Enforce the active fence. The collar stimulates only an animal that is `ESCAPED`."""
        flash = self.flash
        if not flash.active.fence.rings:
            return Containment.NO_FENCE
        if position is None:
            return Containment.NOT_ENTERED  # Enforcement is suspended without a GPS fix.
        if not flash.active.fence.contains(position):
            return Containment.ESCAPED if flash.has_entered else Containment.NOT_ENTERED
        if not flash.has_entered:
            self.flash = replace(flash, has_entered=True)
        return Containment.CONTAINED

    def build_report(
        self, position: Point | None, battery_percent: int, max_payload_bytes: int = MAX_REPORT_BYTES
    ) -> bytes:
        """Return the payload of the next uplink."""
        report = Report(
            ActiveSection(self.flash.active_receipt, self.observe_position(position)),
            self._progress,
            self.flash.stored_receipt,
            TelemetrySection(position, battery_percent),
        )
        payload = encode_report(report)
        if len(payload) > max_payload_bytes:
            payload = encode_report(self._select_sections(report, max_payload_bytes))
        self._remaining_acknowledgements = max(0, self._remaining_acknowledgements - 1)
        return payload

    def get_report_interval(self, idle_interval_s: float, transfer_interval_s: float) -> float:
        """Return the time to the next uplink, before jitter. Call after the receive windows close."""
        if self._parts or self._remaining_acknowledgements:
            return min(self._hint.interval_s or transfer_interval_s, idle_interval_s)
        return idle_interval_s

    def _set_progress(self, progress: TransferSection, parts: dict[int, bytes] | None = None) -> None:
        self._progress = progress
        self._parts = parts or {}

    def _add_fragment(self, fragment: Fragment, now: float) -> None:
        transfer = fragment.transfer
        parts = self._parts if transfer == self._progress.transfer else {}
        parts[fragment.fragment_index] = fragment.data
        self._hint = fragment.hint
        self._transfer_deadline = now + TRANSFER_TIMEOUT_S
        if len(parts) < transfer.fragment_count:
            bitmap = sum(1 << index for index in parts)
            self._set_progress(TransferSection(TransferState.RECEIVING, transfer, bitmap), parts)
            return
        body = b"".join(parts[index] for index in sorted(parts))
        if assignment := self._verify_body(transfer, body):
            self._accept(assignment, now)
            self._set_progress(NO_TRANSFER)
        else:
            state = TransferState.DELTA_FAILED if is_delta(body) else TransferState.CHECKSUM_FAILED
            self._set_progress(TransferSection(state, transfer))
        self._start_acknowledging()

    def _verify_body(self, transfer: Transfer, body: bytes) -> Assignment | None:
        try:
            fence, activate_at = decode_fence(body[:-TAG_BYTES], transfer.is_raw, self.flash.held_fences)
        except DecodeError:
            return None
        assignment = Assignment(transfer.version, fence, activate_at)
        is_valid = compute_checksum(self._key, self.dev_eui, assignment) == body[-TAG_BYTES:]
        return assignment if is_valid else None

    def _accept(self, assignment: Assignment, now: float) -> None:
        distinct_fences = dict.fromkeys((assignment.fence, *self.flash.held_fences))
        held_fences = tuple(fence for fence in distinct_fences if fence.rings)[:HELD_FENCE_COUNT]
        if assignment.activate_at is None or assignment.activate_at <= now:
            self._activate(assignment, held_fences)
        else:
            receipt = self._build_receipt(ReceiptKind.STORED, assignment)
            self.flash = replace(
                self.flash, stored=assignment, stored_receipt=receipt, held_fences=held_fences
            )

    def _activate(self, assignment: Assignment, held_fences: tuple[Fence, ...]) -> None:
        self.flash = Flash(
            active=assignment,
            active_receipt=self._build_receipt(ReceiptKind.CONFIRMED, assignment),
            has_entered=self.flash.has_entered and assignment.fence == self.flash.active.fence,
            held_fences=held_fences,
        )
        self._highest_active_version = assignment.version

    def _build_receipt(self, kind: ReceiptKind, assignment: Assignment) -> Receipt:
        return Receipt(assignment.version, compute_receipt_tag(kind, self._key, self.dev_eui, assignment))

    def _start_acknowledging(self) -> None:
        self._remaining_acknowledgements = self._hint.acknowledgement_count

    def _select_sections(self, report: Report, max_payload_bytes: int) -> Report:
        """Fill a short report: the state that the backend awaits, changed state, then the longest unsent."""
        awaited = None
        if self._parts or (self._remaining_acknowledgements and self._progress.state):
            awaited = "progress"
        elif self._remaining_acknowledgements:
            awaited = "stored" if self.flash.stored else "active"

        def get_rank(name: str) -> tuple[bool, bool]:
            is_unchanged = name == "telemetry" or getattr(report, name) == getattr(self._reported, name)
            return name != awaited, is_unchanged

        selected = Report()
        for name in sorted(self._section_rotation, key=get_rank):
            section = {name: getattr(report, name)}
            candidate = structs.replace(selected, **section)
            if len(encode_report(candidate)) <= max_payload_bytes:
                selected = candidate
                self._reported = structs.replace(self._reported, **section)
                self._section_rotation.remove(name)
                self._section_rotation.append(name)
        return selected
