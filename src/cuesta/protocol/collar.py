"""The collar's state machine: the reference for firmware, and what the simulator runs.

Rules:
- A fence is accepted only when it is complete and its checksum is valid under this collar's key.
- Fragments are combined only if their `Transfer` is equal. A newer version discards a partial older one.
- A version at or below one that the collar holds is ignored.
- All persistent state is one `Flash` value, replaced as a whole.

Each `now` is a reading of a monotonic timer. Adding `clock_offset_s` gives Unix time.
"""

from collections.abc import Callable
from dataclasses import replace

from cuesta.protocol.bits import DecodeError
from cuesta.protocol.bodies import BodyContent, decode_body
from cuesta.protocol.capabilities import MAX_DOWNLINK_BYTES, NO_CAPABILITIES, Capabilities
from cuesta.protocol.encoding import is_delta
from cuesta.protocol.enforcer import Enforcer
from cuesta.protocol.fence import Assignment, Point
from cuesta.protocol.flash import Flash
from cuesta.protocol.fragment import (
    LOW_POWER_REPORT_COUNT,
    NO_HINT,
    PORT,
    Fragment,
    PollHint,
    Transfer,
    decode_fragment,
)
from cuesta.protocol.move_list import DUE_NOTICE_PREFIX, list_kept_moves
from cuesta.protocol.report import (
    MAX_REPORT_BYTES,
    NO_RECEIPT,
    NO_TRANSFER,
    ActiveSection,
    Containment,
    HandoverState,
    Receipt,
    Report,
    StatusSection,
    TelemetrySection,
    TransferSection,
    TransferState,
)
from cuesta.protocol.reporter import Reporter
from cuesta.protocol.tags import (
    TAG_BYTES,
    ReceiptKind,
    compute_due_notice_checksum,
    compute_receipt_tag,
)

# Ends fast polling when the backend is gone, and clears a partial transfer with a corrupt version.
TRANSFER_TIMEOUT_S = 12 * 3600


class Collar:
    """A collar of protocol 1 or 2."""

    report_port = PORT
    flash: Flash
    # It is called with the state after each activation, also if several moves become due together.
    activation_listener: Callable[[Flash], None] | None = None

    def __init__(self, dev_eui: str, key: bytes, capabilities: Capabilities | None = None) -> None:
        """Without `capabilities`, this is a protocol 1 collar."""
        self.dev_eui = dev_eui
        self.is_protocol_2 = capabilities is not None
        self.capabilities = capabilities or NO_CAPABILITIES
        self.clock_offset_s: float | None = 0.0  # None while the collar has no valid time.
        # These two are in the secure element, and survive the loss of fence storage.
        self._key = key
        self._highest_active_version = 0
        self._now = 0.0
        self.erase_storage()

    def reboot(self) -> None:
        """Lose all state in RAM."""
        self._set_progress(NO_TRANSFER)
        self._transfer_deadline = 0.0
        self._take_hint(NO_HINT)
        self._remaining_acknowledgements = 0
        self._reset_reporter()
        self.is_low_power = False  # The latest report must be sent with POWER_REDUCTION_DB less power.
        self.enforcer = Enforcer()

    def erase_storage(self) -> None:
        """Lose every fence, as after a flash failure."""
        self._write_flash(Flash())
        self.reboot()

    def advance_time(self, now: float) -> None:
        """Activate the stored moves that are due. Call at each one's time, and before each fix and report."""
        self._now = now
        if self.flash.stored_moves and self._is_due(self.flash.stored_moves[0]):
            self._activate_due_moves(self.flash)
        if self._parts and now >= self._transfer_deadline:
            self._set_progress(NO_TRANSFER)

    def receive_downlink(self, payload: bytes, now: float) -> None:
        self.advance_time(now)
        max_bytes = self.capabilities.max_downlink_bytes if self.is_protocol_2 else MAX_DOWNLINK_BYTES
        if len(payload) > max_bytes:
            return
        try:
            fragment = decode_fragment(payload, self.capabilities.timed_hints)
        except DecodeError:
            return
        if fragment.transfer.version or not self._receive_command(fragment.data):
            self._receive_fragment(fragment)

    def _receive_command(self, data: bytes) -> bool:
        """Process the data of a fragment of version 0. Return whether no other rule applies to it."""
        return False

    def _receive_fragment(self, fragment: Fragment) -> None:
        version = fragment.transfer.version
        partial = self._progress.transfer if self._parts else None
        if version <= (self.flash.stored or self.flash.active).version:
            # The backend has missed the acknowledgement, or says that a stored move is due.
            if self._is_due_notice(fragment):
                self._activate_due_moves(self.flash, version)
            self._take_hint(fragment.hint)
            self._start_acknowledging()
        elif version >= max(self._highest_active_version, partial.version if partial else 0):
            self._add_fragment(fragment)

    def observe_position(self, position: Point | None) -> Containment:
        """Process one fix, or its absence. The collar stimulates only an animal that is `ESCAPED`."""
        self.flash = self.enforcer.process_fix(self.flash, position, self._now)
        return self.enforcer.containment

    def build_report(
        self, position: Point | None, battery_percent: int, max_payload_bytes: int = MAX_REPORT_BYTES
    ) -> bytes:
        """Process `position` as a fix, and return the payload of the next uplink."""
        containment = self.observe_position(position)
        self.is_low_power = (
            self._hint.lowers_power
            and self._reports_since_hint < LOW_POWER_REPORT_COUNT
            and not (self._parts or self._remaining_acknowledgements)
            and containment is not Containment.ESCAPED
        )
        payload = self._build_payload(position, battery_percent, min(max_payload_bytes, MAX_REPORT_BYTES))
        self._reports_since_hint += 1
        self._remaining_acknowledgements = max(0, self._remaining_acknowledgements - 1)
        return payload

    @property
    def _handover_state(self) -> HandoverState:
        return HandoverState(min(len(self.flash.open_fences), HandoverState.STRAGGLING))

    def _build_payload(self, position: Point | None, battery_percent: int, max_payload_bytes: int) -> bytes:
        active = ActiveSection(self._active_receipt, self.enforcer.containment)
        status = None
        if self.is_protocol_2:
            status = StatusSection(self.clock_offset_s is not None, self._handover_state, self.capabilities)
        receipts = self._stored_receipts
        telemetry = TelemetrySection(position, battery_percent)
        state = Report(active, self._progress, receipts[-1], telemetry, status, receipts[:-1])
        return self._reporter.build_payload(
            state, self.flash.active.fence, self._now, max_payload_bytes, self._remaining_acknowledgements > 0
        )

    @property
    def uses_slots(self) -> bool:
        return self.capabilities.slotted_uplinks and self.clock_offset_s is not None

    @property
    def is_next_report_timed(self) -> bool:
        """Return whether `get_report_interval` is exact, so that no jitter may be applied."""
        return self._hint.next_uplink_s is not None and not self._reports_since_hint

    def get_report_interval(self, idle_interval_s: float, transfer_interval_s: float) -> float:
        """Return the time to the next uplink, before jitter. Call after the receive windows close."""
        hint = self._hint
        if hint.next_uplink_s and self.is_next_report_timed:
            return min(hint.next_uplink_s, idle_interval_s)
        return self._get_untimed_interval(idle_interval_s, transfer_interval_s)

    def _get_untimed_interval(self, idle_interval_s: float, transfer_interval_s: float) -> float:
        if not (self._parts or self._remaining_acknowledgements):
            return idle_interval_s
        return min(self._hint.interval_s or transfer_interval_s, idle_interval_s)

    def _set_progress(self, progress: TransferSection, parts: dict[int, bytes] | None = None) -> None:
        self._progress = progress
        self._parts = parts or {}

    def _take_hint(self, hint: PollHint) -> None:
        self._hint = hint
        self._reports_since_hint = 0

    def _start_acknowledging(self) -> None:
        self._remaining_acknowledgements = self._hint.acknowledgement_count
        self._repeat_receipts()

    def _reset_reporter(self) -> None:
        self._reporter = Reporter()

    def _repeat_receipts(self) -> None:
        """Put the receipts in the next few reports."""
        self._reporter.start_tagging()

    def _is_due(self, move: Assignment) -> bool:
        offset_s = self.clock_offset_s
        return move.activate_at is None or (offset_s is not None and move.activate_at <= self._now + offset_s)

    def _is_due_notice(self, fragment: Fragment) -> bool:
        return self.is_protocol_2 and fragment.data == DUE_NOTICE_PREFIX + compute_due_notice_checksum(
            self._key, self.dev_eui, fragment.transfer.version
        )

    def _add_fragment(self, fragment: Fragment) -> None:
        transfer = fragment.transfer
        parts = self._parts if transfer == self._progress.transfer else {}
        parts[fragment.fragment_index] = fragment.data
        self._take_hint(fragment.hint)
        self._transfer_deadline = self._now + TRANSFER_TIMEOUT_S
        if len(parts) < transfer.fragment_count:
            bitmap = sum(1 << index for index in parts)
            self._set_progress(TransferSection(TransferState.RECEIVING, transfer, bitmap), parts)
            return
        body = b"".join(parts[index] for index in sorted(parts))
        try:
            self._accept_body(transfer, body)
            self._set_progress(NO_TRANSFER)
        except DecodeError:
            state = TransferState.DELTA_FAILED if is_delta(body) else TransferState.CHECKSUM_FAILED
            self._set_progress(TransferSection(state, transfer))
        self._start_acknowledging()

    def _accept_body(self, transfer: Transfer, body: bytes) -> None:
        """Store or activate the moves in `body`, or raise `DecodeError` and change nothing."""
        content = self._decode_body(transfer.version, transfer.is_raw, body[:-TAG_BYTES])
        if content.compute_checksum(self._key, self.dev_eui) != body[-TAG_BYTES:]:
            raise DecodeError("checksum does not match")
        self._accept_content(content)

    def _decode_body(self, version: int, is_raw: bool, encoded: bytes) -> BodyContent:
        flash = self.flash
        timeline = (flash.active, *flash.stored_moves) if self.is_protocol_2 else None
        return decode_body(encoded, version, is_raw, flash.library, timeline)

    def _accept_content(self, content: BodyContent) -> None:
        """Store or activate the authentic `content`, or raise `DecodeError` and change nothing."""
        flash, first = self.flash, content.moves[0]
        kept_moves = list_kept_moves(flash.stored_moves, first.activate_at) if content.is_move_list else []
        if not self.capabilities.handover and any(move.predecessors for move in content.moves):
            raise DecodeError("handover is not supported")
        if not self.capabilities.corrections and any(move.predecessor_set for move in content.moves):
            raise DecodeError("a predecessor set is not supported")
        moves = (*kept_moves, *content.moves)
        due_version = first.version * content.is_first_due
        future_count = sum(move.version > due_version and not self._is_due(move) for move in moves)
        if future_count > self.capabilities.plan_size:
            raise DecodeError(f"{future_count} stored moves exceed plan_size {self.capabilities.plan_size}")
        flash = flash.add_to_library(content.moves, self.capabilities.library_size)
        self._activate_due_moves(replace(flash, stored_moves=moves), due_version)

    def _activate_due_moves(self, flash: Flash, due_version: int = 0) -> None:
        """Write `flash`, after activating the moves that are due by the clock or at most `due_version`."""
        for move in flash.stored_moves:
            if move.version > due_version and not self._is_due(move):
                break
            if move.fence != flash.active.fence:
                self.enforcer.clear_runs()
            flash = flash.activate_next_move()
            if self.activation_listener:
                self.activation_listener(flash)
            self._highest_active_version = move.version
            self._repeat_receipts()
        self._write_flash(flash)

    def _write_flash(self, flash: Flash) -> None:
        self.flash = flash
        self._active_receipt = self._build_receipt(ReceiptKind.CONFIRMED, flash.active)
        receipts = tuple(self._build_receipt(ReceiptKind.STORED, move) for move in flash.stored_moves)
        self._stored_receipts = receipts or (NO_RECEIPT,)

    def _build_receipt(self, kind: ReceiptKind, assignment: Assignment) -> Receipt:
        if not assignment.version:
            return NO_RECEIPT
        return Receipt(assignment.version, compute_receipt_tag(kind, self._key, self.dev_eui, assignment))
