"""Tracks a protocol 3 collar. Only a report with a right tag and a higher counter changes its status.

Any other new uplink can still be answered. docs/reference/reports.md states the rules.
"""

from copy import copy
from zlib import crc32

from msgspec import Struct, field, structs

from cuesta.domain.timestamps import MAX_WEBHOOK_LATENCY_S
from cuesta.lorawan.events import Uplink
from cuesta.protocol.bits import DecodeError
from cuesta.protocol.fragment import PORT
from cuesta.protocol.intervals import IDLE_INTERVAL_S, INTERVAL_JITTER
from cuesta.protocol.records import MAX_FRAME_GAP, Condition, KeyChange
from cuesta.protocol.report import Report
from cuesta.protocol.v3.brief_reports import authenticate_brief_report
from cuesta.protocol.v3.report import DETAILS, REPORT_PORT, Format, Protocol3Report, Status
from cuesta.protocol.v3.report_codec import decode_report
from cuesta.reports.authenticated.authentication import compute_key_id, find_key
from cuesta.reports.authenticated.enforcement import (
    advance_enforcement,
    build_entry,
    log_earlier_entry,
    log_known_state,
    log_latest_entry,
)
from cuesta.reports.authenticated.order import COUNTER_MODULUS, CounterOrder
from cuesta.reports.authenticated.sections import convert_report
from cuesta.reports.authenticated.stimuli import read_stimuli
from cuesta.reports.liveness import may_precede_restore
from cuesta.reports.positions import find_routine_position, is_plausible_fix, resolve_position
from cuesta.reports.reading import compute_fingerprint, read_report
from cuesta.reports.tracking import Novelty, ObservedCollar, Reading

OVERDUE_S = 2 * IDLE_INTERVAL_S * (1 + INTERVAL_JITTER)  # Two idle reports are missing.
# Small reports have sent every pending field by then.
_MAX_INCOMPLETE_REPORT_COUNT = 24


class AuthenticatedTracker(Struct, gc=False):
    """The `ReportTracker` of protocol 3. Only `order` is stored."""

    order: CounterOrder = field(default_factory=CounterOrder)
    unchecked_return: int | None = None  # Always None, because each change of the count is committed
    needs_whole_state: bool = False  # The collar has stopped sending a field that the backend lacks.
    rejection: Condition | None = None  # Why an uplink since the latest contact was not authentic
    # The highest version with a valid receipt of protocol 1 or 2 since the latest contact, or 0
    legacy_receipt_version: int = 0
    _known_key: bytes = b""  # The key that has `order.key_id`, if it is known
    _fingerprint: bytes = b""  # That of the latest new uplink
    _status: Status | None = None
    _digest: int | None = None
    _incomplete_count: int = 0
    _lacks_area: bool = False  # The latest position could not be completed.

    @property
    def has_rollback_evidence(self) -> bool:
        return self.legacy_receipt_version > self.order.upgrade_version

    def update_record(self, collar: ObservedCollar) -> None:
        """The record can be from before the commit of a key that the collar already uses."""
        record, key_id = collar.record, self.order.key_id
        self._update_status()
        if record.key == self._known_key or compute_key_id(record.key) == key_id:
            self._known_key, collar.key_change = record.key, None
        elif key_id:
            for key in collar.keyring.list_next_keys(record.dev_eui, record.key):
                if compute_key_id(key) == key_id:
                    self._adopt_key(collar, key)

    def read_uplink(self, collar: ObservedCollar, uplink: Uplink, now: float) -> Reading:
        if uplink.port == PORT:
            return self._read_legacy_uplink(collar, uplink, now)
        if uplink.port != REPORT_PORT:
            return self._read_unverified_uplink(collar, uplink, None, now)
        is_key_known = collar.record.key == self._known_key
        try:
            result = find_key(collar, self.order, uplink.payload, is_key_known, is_overdue(collar, now))
        except DecodeError:
            self.rejection = Condition.MALFORMED_REPORT
            return self._read_unverified_uplink(collar, uplink, None, now)
        if result is None:
            self._record_wrong_tag(decode_report(uplink.payload).format, is_overdue(collar, now))
            return self._read_unverified_uplink(collar, uplink, None, now)
        key, source = result
        if source.counter is None:
            report = convert_report(source)
            reading = self._read_unverified_uplink(collar, uplink, report, now)
            reading.credible_report = _select_untagged_sections(collar, report)
            return reading
        return self._read_authentic_report(collar, uplink, key, source, now)

    def observe_report(self, collar: ObservedCollar, uplink: Uplink, reading: Reading, now: float) -> None:
        source, report, number = reading.source, reading.report, self.order.report_number
        assert source and report and number is not None
        observation = collar.observation
        observation.first_arrived_at = observation.first_arrived_at or now
        has_no_version = source.active_version == 0
        reported_at = observation.estimate_earliest_time(uplink.received_at, now, has_no_version)
        if has_no_version and self.order.active_version:
            reported_at = now  # The counters prove that the collar has lost the version.
        if may_precede_restore(collar, now) or _precedes_receipt(collar, report):
            reported_at = 0.0
        position = resolve_position(collar, report)
        is_plausible = position is None or is_plausible_fix(collar, position, report.active)
        observation.apply_report(report, is_plausible, reported_at)
        if source.containment is not None:
            self._apply_enforcement(collar, uplink, source, report, number, is_plausible, now)
        if position:
            sent_at = self.order.enforced_at if report.active else min(uplink.received_at, now)
            observation.apply_fix(position, is_plausible, collar.last_seen_at, sent_at)
        if source.area or (position and is_plausible):
            self.order.nearby_point, self._lacks_area = source.area or position, False
        if source.status_digest is None:
            self._apply_fields(collar, source)
        collar.group_progress = source.group_progress
        self._check_completeness(collar, source)

    def is_settled(self, collar: ObservedCollar) -> bool:
        order = self.order
        return (
            not (self.needs_whole_state or self._incomplete_count or collar.group_progress)
            and collar.record.key == self._known_key
            and order.enforcement_number == order.report_number
            and (order.escape_count or 0) % 2 == 0
        )

    def accept_routine_uplink(self, collar: ObservedCollar, uplink: Uplink, now: float) -> int:
        order, record, timestamp = self.order, collar.record, uplink.received_at
        counter = order.enforcement_number % COUNTER_MODULUS
        if not (
            uplink.port == REPORT_PORT
            and uplink.frame_counter > order.frame_counter
            and crc32(uplink.session_id.encode()) == order.session
            and (
                report := authenticate_brief_report(
                    uplink.payload, record.key, record.dev_eui, counter, order.nearby_point
                )
            )
            and report.counter > counter
            and report.status_digest == self._digest
            and report.containment == order.containment
            and (position := find_routine_position(collar, report.position, report.offset))
        ):
            return 0
        assert collar.active and order.escape_count is not None
        order.report_number = number = order.enforcement_number + report.counter - counter
        advance_enforcement(order, number, collar.active, order.escape_count, timestamp, now)
        order.nearby_point = position
        observation = collar.observation
        reported_at = observation.estimate_earliest_time(timestamp, now, not order.active_version)
        collar.apply_routine_fix(position, timestamp, order.enforced_at, now)
        observation.version_reported_at = observation.stored_reported_at = reported_at
        return self._record_frame(uplink)

    def record_state_request(self) -> None:
        """Small reports need time to answer it."""
        self._incomplete_count = 0

    def needs_return_challenge(self, collar: ObservedCollar) -> bool:
        return False

    def resolve_escape(self, collar: ObservedCollar) -> None:
        pass

    def record_foreign_escape(self, collar: ObservedCollar, read_at: float) -> None:
        if self.order.enforcement_number > self.order.logged_number:
            log_known_state(collar, self.order, read_at)

    def _record_wrong_tag(self, report_format: Format, is_overdue: bool) -> None:
        """The tag also covers high bits of the counter and the position, which the whole state has."""
        if report_format in (Format.POSITION, Format.WIDE_BRIEF):
            self._lacks_area = True
        else:
            self.rejection = self.rejection or Condition.KEY_MISMATCH
        self.needs_whole_state |= is_overdue or report_format is Format.WIDE_BRIEF

    def _read_authentic_report(
        self, collar: ObservedCollar, uplink: Uplink, key: bytes, source: Protocol3Report, now: float
    ) -> Reading:
        assert source.counter is not None
        order = self.order
        latest_number = -1 if order.report_number is None else order.report_number
        key_count = max(latest_number // COUNTER_MODULUS + (key != self._known_key), 0)
        number = key_count * COUNTER_MODULUS + source.counter
        if number <= latest_number:
            return self._read_earlier_report(collar, uplink, source, number, now)
        if key != self._known_key:
            self._adopt_key(collar, key)
        order.report_number = number
        self.rejection, self.legacy_receipt_version = None, 0
        if self._status and source.status_digest is not None and source.status_digest == self._digest:
            source = source.add_status(self._status)
        report = credible_report = convert_report(source, order.containment)
        if _precedes_receipt(collar, report):
            credible_report = structs.replace(report, active=None, stored=None)
        stimuli = read_stimuli(uplink, source.stimuli, number, now, is_latest=True)
        return Reading(Novelty.LATEST, report, self._record_frame(uplink), credible_report, source, stimuli)

    def _read_earlier_report(
        self, collar: ObservedCollar, uplink: Uplink, source: Protocol3Report, number: int, now: float
    ) -> Reading:
        report = convert_report(source)
        if compute_fingerprint(uplink) == self._fingerprint:
            return Reading(Novelty.COPY, report)
        if report.active:
            position = resolve_position(collar, report)
            is_plausible = position is None or is_plausible_fix(collar, position, report.active)
            self._apply_enforcement(collar, uplink, source, report, number, is_plausible, now)
        if collar.record.is_key_rotation_pending:  # A thief can have forged the highest counter.
            return self._read_unverified_uplink(collar, uplink, report, now)
        stimuli = read_stimuli(uplink, source.stimuli, number, now, is_latest=False)
        return Reading(Novelty.EARLIER, report, stimuli=stimuli)

    def _read_legacy_uplink(self, collar: ObservedCollar, uplink: Uplink, now: float) -> Reading:
        """A collar that seems to be rolled back gets its fences, so that it can prove that by a receipt."""
        self.rejection = Condition.MALFORMED_REPORT
        reading = self._read_unverified_uplink(collar, uplink, read_report(uplink), now)
        if is_overdue(collar, now):
            reading.credible_report = reading.report
        return reading

    def _read_unverified_uplink(
        self, collar: ObservedCollar, uplink: Uplink, report: Report | None, now: float
    ) -> Reading:
        """Only the decision to answer depends on this guess of whether `uplink` is new."""
        if compute_fingerprint(uplink) == self._fingerprint:
            return Reading(Novelty.COPY, report)
        is_same_session = crc32(uplink.session_id.encode()) == self.order.session
        frame_gap = uplink.frame_counter - self.order.frame_counter if is_same_session else 0
        timestamp = uplink.received_at
        is_recent = timestamp > collar.uplink_timestamp or abs(now - timestamp) <= MAX_WEBHOOK_LATENCY_S
        if is_recent or 0 < frame_gap <= MAX_FRAME_GAP:
            return Reading(Novelty.UNVERIFIED, report, self._record_frame(uplink))
        return Reading(Novelty.EARLIER, report)

    def _record_frame(self, uplink: Uplink) -> int:
        """Return the increase of the frame counter, or 0 after a rejoin or a reset."""
        order, session = self.order, crc32(uplink.session_id.encode())
        frame_gap = uplink.frame_counter - order.frame_counter if session == order.session else 0
        order.session, order.frame_counter = session, uplink.frame_counter
        self._fingerprint = compute_fingerprint(uplink)
        return frame_gap if frame_gap > 0 else 0

    def _adopt_key(self, collar: ObservedCollar, key: bytes) -> None:
        record = collar.record
        self._known_key, self.order.key_id = key, compute_key_id(key)
        if key != record.key:
            stored_key = collar.key_change.former_key if collar.key_change else record.key
            collar.key_change = KeyChange(record.dev_eui, stored_key, key)
            collar.record = structs.replace(record, key=key, is_key_rotation_pending=False)

    def _apply_enforcement(
        self,
        collar: ObservedCollar,
        uplink: Uplink,
        source: Protocol3Report,
        report: Report,
        number: int,
        is_plausible: bool,
        now: float,
    ) -> None:
        """An escape that the collar has derived from an implausible fix is counted, but not logged."""
        order, active, escape_count = self.order, report.active, source.escape_count
        if active is None or escape_count is None:
            return
        is_latest = number > order.enforcement_number
        is_prompt = now - uplink.received_at <= MAX_WEBHOOK_LATENCY_S
        is_routine = is_prompt and escape_count == order.escape_count and escape_count % 2 == 0
        if is_latest and is_routine and not (collar.record.is_escaped or collar.observation.unsaved_reports):
            advance_enforcement(order, number, active, escape_count, uplink.received_at, now)
            return
        position = resolve_position(collar, report) if is_plausible else None
        entry = build_entry(uplink, active, position, number, escape_count, now)
        is_credible = is_plausible or not entry.is_escaped
        if is_latest:
            previous = copy(order)
            advance_enforcement(order, number, active, escape_count, uplink.received_at, now)
            self._update_status()
            if is_credible:
                log_latest_entry(collar, previous, order, entry)
        elif is_credible:
            log_earlier_entry(collar, order, entry)

    def _apply_fields(self, collar: ObservedCollar, source: Protocol3Report) -> None:
        order = self.order
        if source.condition:
            order.condition = source.condition.to_int()
        if source.stored_version is not None:
            order.stored_version = source.stored_version
        if source.command_counter is not None:
            order.command_counter = source.command_counter
        if source.public_key_id is not None:
            order.public_key_id = source.public_key_id
        collar.announced_capabilities = source.capabilities or collar.announced_capabilities
        collar.observation.apply_details(source)
        self._update_status()

    def _update_status(self) -> None:
        if (status := self.order.build_status()) != self._status:
            self._status, self._digest = status, status.digest if status else None

    def _check_completeness(self, collar: ObservedCollar, source: Protocol3Report) -> None:
        order, capabilities = self.order, collar.announced_capabilities
        is_complete = (
            self._status
            and capabilities
            and capabilities.is_protocol_3
            and order.public_key_id is not None
            and order.command_counter is not None
            and not self._lacks_area
        )
        self._incomplete_count = 0 if is_complete else self._incomplete_count + 1
        if source.status_digest is not None:
            self.needs_whole_state = not is_complete or source.escape_count is None
        elif source.format is Format.WHOLE and not is_complete:
            self.needs_whole_state = all(getattr(source, name) is None for name in DETAILS.values())
        else:
            self.needs_whole_state = self._incomplete_count > _MAX_INCOMPLETE_REPORT_COUNT


def is_overdue(collar: ObservedCollar, now: float) -> bool:
    return now > collar.contact_at + OVERDUE_S


def _precedes_receipt(collar: ObservedCollar, report: Report) -> bool:
    """A collar's version only rises, or falls to 0. An untagged receipt can overtake a tagged report."""
    return report.active is not None and 0 < report.active.receipt.version < collar.record.confirmed_version


def _select_untagged_sections(collar: ObservedCollar, report: Report) -> Report:
    """Return what only guides the delivery: the progress, and the tag of a version that is known."""
    active, stored = collar.active, collar.stored
    if active and report.active and report.active.receipt.version == active.receipt.version:
        return Report(active=structs.replace(active, receipt=report.active.receipt))
    if stored and report.stored and report.stored.version == stored.version:
        return Report(stored=report.stored)
    return Report(progress=report.progress)
