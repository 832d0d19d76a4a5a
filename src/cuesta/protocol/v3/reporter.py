"""Decides how much of its state a protocol 3 collar puts in each report. All state here is in RAM."""

from collections.abc import Callable, Iterable
from itertools import cycle

from msgspec import structs

from cuesta.protocol.fence import Point
from cuesta.protocol.report import Containment, Receipt, TransferState
from cuesta.protocol.reporter import EarlierReceiptRotation
from cuesta.protocol.v3.report import DETAILS, UNTAGGED_FORMATS, WIDE_BRIEF_BYTES, Format, Protocol3Report
from cuesta.protocol.v3.report_codec import find_area, select_fitting_details

REFRESH_INTERVAL_S = 3600
MAX_UNTAGGED_DURATION_S = 600
CHANGE_REPORT_COUNT = 3  # The collar cannot know which report was heard, so it repeats each change.
RECEIPT_REPORT_COUNT = CAPABILITIES_REPORT_COUNT = 6
ANNOUNCEMENT_REPORT_COUNT = 24
ANNOUNCEMENT_QUEUE_INDEX = 2  # At the end of the queue, small reports would repeat it only after two hours.
PROMPT_RECEIPT_COUNT = 3  # So many small reports with the receipt of a new version precede all other fields.
MIN_WHOLE_REPORT_LIMIT_BYTES = 40  # The largest whole report without details and earlier receipts.

_STATUS_FIELDS = Format.ENFORCEMENT, Format.CONDITION, Format.STORED_VERSION
_RECEIPT_FIELDS = Format.ACTIVE_RECEIPT, Format.STORED_RECEIPT
_VERSION_FIELDS = {Format.ACTIVE_RECEIPT: Format.ENFORCEMENT, Format.STORED_RECEIPT: Format.STORED_VERSION}
_FIRST_FIELDS = Format.EPOCH, Format.CAPABILITIES, Format.ENFORCEMENT, Format.AREA
# The fields that can be pending, in the order in which small reports first send them.
_FIELDS = tuple(dict.fromkeys([*_FIRST_FIELDS, *sorted([*_STATUS_FIELDS, *DETAILS, *_RECEIPT_FIELDS])]))
_ALWAYS_REFRESHED_FIELDS = Format.EPOCH, Format.ENFORCEMENT, *_RECEIPT_FIELDS
_REFRESHED_FIELDS = tuple(field for field in sorted(_FIELDS) if field not in _ALWAYS_REFRESHED_FIELDS)


class Protocol3Reporter:
    def __init__(self, seal: Callable[[Protocol3Report], bytes]) -> None:
        self._seal = seal
        self._pending_counts: dict[Format, int] = {}  # No count is 0.
        self._queue = list(_FIELDS)  # Small reports send the first field that is pending.
        self._values: dict[Format, object] = {}
        self._area: Point | None = None
        self._refresh_at: float | None = None
        self._refreshed_fields = cycle(_REFRESHED_FIELDS)
        self._refreshed_cue_count = 0
        self._reported_escape_count: int | None = 0
        self._untagged_since: float | None = None
        self._was_pending_field_sent = False
        self._uncounted_fields: tuple[Format, ...] = ()  # The present report leaves their counts as they are.
        self._last_routine_field = Format.POSITION
        self._earlier_receipts = EarlierReceiptRotation()
        self.repeat_all_fields()

    def repeat_all_fields(self) -> None:
        self._repeat_fields(_FIELDS, CHANGE_REPORT_COUNT)

    def repeat_capabilities(self) -> None:
        self._repeat_fields([*_STATUS_FIELDS, Format.AREA], CHANGE_REPORT_COUNT)
        self._repeat_fields([Format.CAPABILITIES], CAPABILITIES_REPORT_COUNT)

    def announce_groups(self) -> None:
        """Keep the capabilities pending until a membership command shows that the backend knows them."""
        self._repeat_fields([Format.CAPABILITIES], ANNOUNCEMENT_REPORT_COUNT)

    def record_membership_command(self) -> None:
        """The condition counts as changed, because the backend repeats a command until it has the label."""
        self._values.pop(Format.CONDITION, None)
        if self._pending_counts.get(Format.CAPABILITIES, 0) > CHANGE_REPORT_COUNT:
            self._pending_counts[Format.CAPABILITIES] = CHANGE_REPORT_COUNT

    def repeat_receipts(self) -> None:
        self._repeat_fields(_RECEIPT_FIELDS, RECEIPT_REPORT_COUNT)

    def build_payload(
        self,
        state: Protocol3Report,
        now: float,
        max_payload_bytes: int,
        is_acknowledging: bool,
        is_hurrying: bool,
        is_repeating_receipt: bool,
    ) -> bytes:
        """`state` has every value but the area. It has both a position and an offset, if both exist."""
        self._update_pending_counts(state, now)
        # One cause can lose all repetitions, which are close together. Idle reports then keep their receipts.
        self._uncounted_fields = _RECEIPT_FIELDS if is_repeating_receipt else ()
        was_pending_field_sent, self._was_pending_field_sent = self._was_pending_field_sent, False
        if max_payload_bytes < MIN_WHOLE_REPORT_LIMIT_BYTES:
            report_format = self._choose_awaited_format(state, now, is_acknowledging, is_hurrying)
            if report_format is None:
                report_format = self._choose_routine_format(state, max_payload_bytes, was_pending_field_sent)
        else:
            report_format = self._choose_large_format(state, is_acknowledging, is_hurrying)
        if report_format not in UNTAGGED_FORMATS:
            self._untagged_since = None
        elif self._untagged_since is None:
            self._untagged_since = now
        if report_format is Format.WHOLE:
            return self._build_whole_payload(state, max_payload_bytes, is_acknowledging)
        self._count_fields(state, [report_format])
        return self._seal(structs.replace(state, format=report_format, area=self._area))

    def _repeat_fields(self, fields: Iterable[Format], report_count: int) -> None:
        for field in fields:
            self._pending_counts[field] = max(self._pending_counts.get(field, 0), report_count)

    def _update_pending_counts(self, state: Protocol3Report, now: float) -> None:
        assert state.stimuli and state.counter is not None
        if state.position:
            self._area = find_area(state.position)
        values: dict[Format, object] = {
            Format.ENFORCEMENT: (state.escape_count, state.active_version),
            Format.CONDITION: state.condition,
            Format.STORED_VERSION: state.stored_version,
            Format.AREA: self._area,
            Format.EPOCH: state.counter >> 16,
            Format.CAPABILITIES: state.capabilities,
            Format.FIRMWARE: state.firmware_version,
            Format.STIMULI: state.stimuli.pulse_count,
            Format.COMMAND_COUNTER: state.command_counter,
            Format.PUBLIC_KEY_ID: state.public_key_id,
        }
        if values != self._values:
            changed_fields = [field for field, value in values.items() if value != self._values.get(field)]
            self._repeat_fields(changed_fields, CHANGE_REPORT_COUNT)
            if self._values:
                self._queue.sort(key=lambda field: _rank_change(field, changed_fields))
            self._values = values
        if self._refresh_at is None:
            self._refresh_at = now + REFRESH_INTERVAL_S
        elif now >= self._refresh_at:
            self._refresh_at = now + REFRESH_INTERVAL_S
            self._repeat_fields([*_ALWAYS_REFRESHED_FIELDS, next(self._refreshed_fields)], 1)
            if state.stimuli.cue_count != self._refreshed_cue_count:
                self._repeat_fields([Format.STIMULI], 1)
            self._refreshed_cue_count = state.stimuli.cue_count
        for field, value in (
            (Format.ACTIVE_RECEIPT, state.active_receipt),
            (Format.STORED_RECEIPT, state.stored_receipt),
            (Format.AREA, self._area),
        ):
            if value is None:
                self._pending_counts.pop(field, None)

    def _count_fields(self, state: Protocol3Report, fields: list[Format]) -> None:
        """Record that a report has `fields`."""
        for field in fields:
            remaining_count = self._pending_counts.pop(field, 0) - (field not in self._uncounted_fields)
            if remaining_count > 0:
                self._pending_counts[field] = remaining_count
            if field in self._queue:
                self._queue.remove(field)
                is_announced = field is Format.CAPABILITIES and remaining_count > CAPABILITIES_REPORT_COUNT
                self._queue.insert(ANNOUNCEMENT_QUEUE_INDEX if is_announced else len(self._queue), field)
        if Format.ENFORCEMENT in fields:
            self._reported_escape_count = state.escape_count

    def _choose_large_format(
        self, state: Protocol3Report, is_acknowledging: bool, is_hurrying: bool
    ) -> Format:
        assert state.progress
        if state.progress.state or is_acknowledging or self._pending_counts.keys() - {Format.AREA}:
            return Format.WHOLE
        if state.group_progress is None:
            if state.offset:
                return Format.BRIEF
            return Format.WIDE_BRIEF if self._allows_wide_brief(state) else Format.WHOLE
        return (
            Format.GROUP_PROGRESS
            if is_hurrying and state.containment != Containment.ESCAPED
            else Format.WHOLE
        )

    def _allows_wide_brief(self, state: Protocol3Report) -> bool:
        is_routine = state.position is not None and state.containment != Containment.ESCAPED
        return is_routine and Format.AREA not in self._pending_counts

    def _choose_awaited_format(
        self, state: Protocol3Report, now: float, is_acknowledging: bool, is_hurrying: bool
    ) -> Format | None:
        assert state.progress
        is_overdue = (
            self._untagged_since is not None and now - self._untagged_since >= MAX_UNTAGGED_DURATION_S
        )
        if is_overdue or state.escape_count != self._reported_escape_count:
            return Format.ENFORCEMENT
        if state.progress.state is TransferState.RECEIVING or (is_acknowledging and state.progress.state):
            return Format.PROGRESS
        if is_acknowledging and (state.stored_receipt or state.active_receipt):
            return Format.STORED_RECEIPT if state.stored_receipt else Format.ACTIVE_RECEIPT
        if state.group_progress and is_hurrying and not state.progress.state:
            return Format.GROUP_PROGRESS
        for receipt_field, version_field in _VERSION_FIELDS.items():
            sent_count = RECEIPT_REPORT_COUNT - self._pending_counts.get(receipt_field, 0)
            if sent_count < PROMPT_RECEIPT_COUNT and version_field in self._pending_counts:
                return receipt_field
        return None

    def _choose_routine_format(
        self, state: Protocol3Report, max_payload_bytes: int, was_pending_field_sent: bool
    ) -> Format:
        assert state.progress
        pending_counts = self._pending_counts
        if pending_counts and not was_pending_field_sent:
            self._was_pending_field_sent = True
            return next(field for field in self._queue if field in pending_counts)
        is_idle = not (state.progress.state or state.group_progress)
        if is_idle and pending_counts.keys().isdisjoint(_STATUS_FIELDS):
            if state.offset:
                return Format.BRIEF
            if max_payload_bytes >= WIDE_BRIEF_BYTES and self._allows_wide_brief(state):
                return Format.WIDE_BRIEF
        is_position_next = state.position is not None and self._last_routine_field is Format.ENFORCEMENT
        self._last_routine_field = Format.POSITION if is_position_next else Format.ENFORCEMENT
        return self._last_routine_field

    def _build_whole_payload(
        self, state: Protocol3Report, max_payload_bytes: int, is_acknowledging: bool
    ) -> bytes:
        assert state.progress
        pending_counts = self._pending_counts
        needs_receipts = is_acknowledging or not pending_counts.keys().isdisjoint(_RECEIPT_FIELDS)
        has_move = bool(state.active_receipt or state.stored_receipt)
        has_receipts = needs_receipts and has_move and state.progress.state is not TransferState.RECEIVING
        is_relative = state.offset is not None and Format.EPOCH not in pending_counts
        omitted_attributes = [*DETAILS.values(), "position" if is_relative else "offset"]
        if not has_receipts:
            omitted_attributes += "active_receipt", "stored_receipt"
        report = structs.replace(state, earlier_receipts=(), **dict.fromkeys(omitted_attributes))
        fields = [*_STATUS_FIELDS, *(_RECEIPT_FIELDS if has_receipts else ())]
        if report.position:
            fields.append(Format.AREA)
        details = select_fitting_details(report, pending_counts, max_payload_bytes)
        report = structs.replace(
            report, **{DETAILS[detail]: getattr(state, DETAILS[detail]) for detail in details}
        )
        self._count_fields(state, fields + details)

        def seal_with_receipts(receipts: tuple[Receipt, ...]) -> bytes:
            return self._seal(structs.replace(report, earlier_receipts=receipts))

        earlier_receipts = state.earlier_receipts if has_receipts else ()
        return self._earlier_receipts.build_payload(
            earlier_receipts, seal_with_receipts, max_payload_bytes, is_acknowledging
        )


def _rank_change(field: Format, changed_fields: list[Format]) -> int:
    """A changed part of the status goes first, because no brief report is understood without it."""
    is_first = field in _STATUS_FIELDS and field in changed_fields
    return _STATUS_FIELDS.index(field) if is_first else len(_STATUS_FIELDS)
