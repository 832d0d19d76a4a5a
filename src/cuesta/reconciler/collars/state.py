"""One collar as its ranch's owner knows it: the durable record, and what the latest uplinks reported."""

from collections.abc import Iterable
from copy import copy
from functools import lru_cache
from operator import attrgetter

from msgspec import structs

from cuesta.lorawan.events import Reception, Uplink
from cuesta.protocol.capabilities import NO_CAPABILITIES, Capabilities
from cuesta.protocol.fence import Assignment
from cuesta.protocol.fragment import LOW_POWER_REPORT_COUNT, PORT, POWER_REDUCTION_DB, PollHint
from cuesta.protocol.intervals import IDLE_INTERVAL_S
from cuesta.protocol.records import ClaimResult, CollarRecord, Condition, Contact, ReceiptClaim, Rejection
from cuesta.protocol.report import (
    NO_TRANSFER,
    ActiveSection,
    Containment,
    Receipt,
    Report,
    TransferSection,
    TransferState,
)
from cuesta.protocol.reporter import FULL_REPORT_INTERVAL_S
from cuesta.protocol.tags import ReceiptKind
from cuesta.protocol.v3.commands import MAX_COMMAND_COUNTER
from cuesta.protocol.v3.report import REPORT_PORT
from cuesta.reports.authenticated.order import CounterOrder
from cuesta.reports.authenticated.tracker import is_overdue
from cuesta.reports.observations import Observation
from cuesta.reports.reading import build_claims, is_repeated, list_receipts
from cuesta.reports.trackers import encode_order, get_authenticated_tracker, get_counter_order, load_tracker
from cuesta.reports.tracking import Novelty, ObservedCollar, Reading

_NO_COUNTERS = range(0)
_RECEIVING = TransferState.RECEIVING  # Reading a member from its enum class costs as much as a function call.
_encode_capabilities = lru_cache(maxsize=64)(Capabilities.to_int)
# A protocol 2 collar announces its capabilities three times in this duration of idle reports.
_ROLLBACK_DURATION_S = 3 * FULL_REPORT_INTERVAL_S
_get_gateway_id = attrgetter("gateway_id")
_get_preference = attrgetter("rank", "signal_dbm")


class CollarState(ObservedCollar, gc=False):
    plan_time: float = 0.0  # The highest reading of the backend's clock, which decides what is due.
    uplink_at: float = 0.0  # The time of the latest uplink that this node accepted.
    frame_counter: int = 0
    uplink_interval_s: float = 0.0
    timestamp_age_s: float = 0.0  # The latest uplink arrived with this age, or with 0 if it was prompt.
    is_webhook_late: bool = False  # The latest webhook arrived after the receive windows had closed.
    uplink_records: bytes = b""  # The delivery trace reads these records.
    # The reception that the server prefers is first. Unlike a list, a tuple of them is not tracked by the
    # garbage collector.
    receptions: tuple[Reception, ...] = ()
    contact_reception: Reception | None = None  # The contact's first, while `receptions` are unverified
    has_separate_copies: bool = False  # The network server sends one webhook per gateway.
    # The uplinks that the latest hint tells to use less power.
    low_power_counters: range = _NO_COUNTERS
    frequency_hz: int = 0
    spreading_factor: int = 0
    bandwidth_hz: int = 0
    payload_bytes: int = 0
    # This counts the consecutive latest reports that lack the active section.
    reports_without_active: int = 0
    progress: TransferSection = NO_TRANSFER
    is_status_outdated: bool = False  # A small report has shown another active version since `status`.
    is_protocol_3: bool = False  # False while a collar of protocol 3 seems to be rolled back
    is_protocol_1: bool = False  # A report has shown this. Without one, the capabilities may only be unknown.
    is_protocol_known: bool = False  # Set by a whole protocol 1 report, or by a stored contact.
    duration_without_status_s: float = 0.0  # This excludes silence and partial transfers.
    is_malformed: bool = False
    status_hash: int = 0  # `UnsavedContacts` detects a change of the status by this value.
    late_since: float = 0.0  # The time of the first report that showed a due move as not active.
    # The time from `late_since` to the latest report that showed a due move as not active.
    late_activation_s: int = 0
    # These receipts have verdicts that `record` does not show, so that repeating the acknowledgement costs no
    # query.
    settled_receipts: tuple[Receipt, ...] = ()
    settled_loss_version: int = 0
    reissued_at: float = 0.0  # The time of the latest reissue for versions that the collar ignored.
    invalid_receipt: Receipt | None = None  # The tag of this receipt does not match the registered key.
    saved_rejection: Condition | None = None  # The database has this since the latest contact.
    command_due_at: float = 0.0
    command_pause_s: float = 0.0
    settled_record: CollarRecord | None = None  # While this is `record`, the next report can be routine.

    @property
    def public_key_id(self) -> int | None:
        order = get_counter_order(self)
        return order.public_key_id if order else None

    @property
    def has_signing_key(self) -> bool:
        """Return False only if the collar is known to hold another public key than the fleet's, or none."""
        return self.public_key_id in (None, self.keyring.get_public_key_id())

    def take_command_counter(self, now: float) -> int:
        """Return the counter for a command. It follows the clock, so that it rises across restores."""
        order = get_counter_order(self)
        reported_counter = (order.command_counter if order else None) or 0
        return min(max(int(now), reported_counter + 1), MAX_COMMAND_COUNTER)

    @property
    def capabilities(self) -> Capabilities:
        return self.announced_capabilities or NO_CAPABILITIES

    @property
    def may_announce_capabilities(self) -> bool:
        """Return whether the collar can have unreported capabilities. Small reports hide its protocol."""
        is_protocol_1 = self.is_protocol_known or self.duration_without_status_s > _ROLLBACK_DURATION_S
        return not self.announced_capabilities and (self.is_protocol_2 or not is_protocol_1)

    @property
    def is_protocol_2(self) -> bool:
        """Also true for protocol 3. After a takeover, small reports can leave `status` unknown for long."""
        return bool(self.is_protocol_3 or self.status or self.announced_capabilities)

    @property
    def has_reliable_clock(self) -> bool:
        return not self.record.has_wrong_clock and (self.status or self.record).has_valid_time

    @property
    def active_version(self) -> int:
        # Code that runs for every uplink compares instead of calling `max`, which costs five times as much.
        version, active = self.record.confirmed_version, self.active
        return active.receipt.version if active and active.receipt.version > version else version

    @property
    def newest_version(self) -> int:
        """The collar ignores fragments up to this version."""
        active_version = self.active_version
        stored_version = self.stored.version if self.stored else self.record.stored_version
        return stored_version if stored_version > active_version else active_version

    @property
    def holds_withdrawn_move(self) -> bool:
        version = self.newest_version
        return version > self.active_version and all(
            item.version != version for item in self.record.assignments
        )

    def list_stored_moves(self) -> list[Assignment]:
        """Moves are delivered in order, so the newest stored one implies all before it."""
        active_version, newest_version = self.active_version, self.newest_version
        return [item for item in self.record.assignments if active_version < item.version <= newest_version]

    def update_record(self, record: CollarRecord) -> None:
        """Replace the record. It may have been read before the latest receipt was committed."""
        known = self.record
        is_initial = record is known
        if known.confirmed_version > record.confirmed_version:
            record = structs.replace(
                record,
                confirmed_version=known.confirmed_version,
                confirmed_at=known.confirmed_at,
                confirmed_fence=known.confirmed_fence,
            )
        self.record, self.settled_record = record, None
        self.plan_time = max(self.plan_time, record.plan_time)
        is_newer = record.last_seen_at > self.contact_at
        if is_newer:
            self.contact_at = record.last_seen_at
            self.last_seen_at = max(self.last_seen_at, record.last_seen_at)
            self.is_protocol_known = True
            self.observation = Observation(unsaved_reports=self.observation.unsaved_reports)
            self.tracker = self.tracker if is_initial else load_tracker(record)
            self.upgrade_tracker = None
        if is_newer or is_initial:
            self._set_protocol(get_counter_order(self) is not None)
        if is_newer or not (self.is_protocol_1 or self.announced_capabilities):
            self._load_capabilities()  # This node has heard no later full report.
        self.tracker.update_record(self)
        self.settled_receipts = ()
        self.invalid_receipt = None

    def _load_capabilities(self) -> None:
        capabilities = self.record.capabilities
        is_current = capabilities and capabilities.is_protocol_3 == self.is_protocol_3
        self.announced_capabilities = capabilities if is_current else None

    def _set_protocol(self, is_protocol_3: bool) -> None:
        """Forget what other firmware has reported, or what an impostor has."""
        if is_protocol_3 != self.is_protocol_3:
            self.is_protocol_3, self.is_protocol_1 = is_protocol_3, False
            self.active = self.stored = self.status = self.reported_transfer = self.group_progress = None
            self.settled_loss_version = 0
            self._load_capabilities()

    def apply_uplink(self, uplink: Uplink, reading: Reading, received_at: float) -> None:
        """Apply an uplink that is the latest, or an unverified one that seems to be."""
        report, is_contact = reading.credible_report, reading.novelty is Novelty.LATEST
        if is_contact or report:
            self._set_protocol(uplink.port == REPORT_PORT)
        if not (reading.frame_gap or self.is_protocol_3):
            self.stored = self.reported_transfer = None  # Sequences of frame counters have no order.
        if not is_contact and self.contact_at == self.last_seen_at and self.receptions:
            self.contact_reception = self.receptions[0]
        self.advance_time(received_at)
        if is_contact:
            self.contact_at, self.saved_rejection = self.last_seen_at, None
            self.is_malformed = report is None and uplink.port == PORT
        if not ((report and report.status) or self.progress.bitmap):
            self.duration_without_status_s += min(received_at - self.uplink_at, IDLE_INTERVAL_S)
        self.apply_frame(uplink, received_at)
        if report is not None:
            self._apply_report(report)
            if report.active and self.record.assignments:
                self.measure_late_activation(report.active.receipt.version, received_at)

    def apply_frame(self, uplink: Uplink, received_at: float) -> None:
        self.frame_counter = uplink.frame_counter
        self.uplink_at = received_at
        self.uplink_timestamp = uplink.received_at
        is_low_power = uplink.frame_counter in self.low_power_counters
        self.receptions = _sort_receptions(
            self._normalize_receptions(uplink) if is_low_power else uplink.receptions
        )
        self.frequency_hz = uplink.frequency_hz
        self.spreading_factor = uplink.spreading_factor
        self.bandwidth_hz = uplink.bandwidth_hz
        self.payload_bytes = len(uplink.payload)

    def is_settled(self, reading: Reading) -> bool:
        """Return whether `reading` is the latest, and has a whole status that needs no commit."""
        record, observation, report = self.record, self.observation, reading.report
        if reading.novelty is not Novelty.LATEST or reading.credible_report is not report:
            return False
        return bool(
            report
            and report.status
            and report.stored
            and report.active
            and report.active.receipt.version == record.confirmed_version == observation.version
            and observation.containment in (Containment.CONTAINED, Containment.NO_FENCE)
            and self.newest_version <= max(record.confirmed_version, record.stored_version)
            and self.progress is NO_TRANSFER
            and not (record.is_escaped or record.order_lost_at or observation.fault_score)
            and self.tracker.is_settled(self)
        )

    def measure_late_activation(self, active_version: int, received_at: float) -> None:
        move = self.record.assignments[0]
        self.late_activation_s = 0
        if move.activate_at and move.activate_at <= received_at and active_version < move.version:
            if self.late_since < move.activate_at:
                self.late_since = received_at
            self.late_activation_s = int(received_at - self.late_since)

    def _normalize_receptions(self, uplink: Uplink) -> list[Reception]:
        """Return the receptions of `uplink`, with the `signal_dbm` that full transmit power would give."""
        if (
            uplink.frame_counter not in self.low_power_counters
            or self.progress.bitmap
            or self.observation.containment is Containment.ESCAPED
        ):
            return uplink.receptions
        receptions = list(map(copy, uplink.receptions))
        for reception in receptions:
            reception.signal_dbm += POWER_REDUCTION_DB
        return receptions

    def record_hint(self, hint: PollHint) -> None:
        """Record the hint that answers the latest uplink."""
        first_counter = self.frame_counter + 1
        self.low_power_counters = (
            range(first_counter + hint.acknowledgement_count, first_counter + LOW_POWER_REPORT_COUNT)
            if hint.lowers_power
            else _NO_COUNTERS
        )

    def _apply_report(self, report: Report) -> None:
        if status := report.status:
            self.status = status
            self.is_status_outdated = self.is_protocol_1 = False
            self.duration_without_status_s = 0.0
            self.announced_capabilities = status.capabilities or self.announced_capabilities
        elif not self.is_protocol_3 and self._shows_protocol_1(report):
            self.status = self.announced_capabilities = None  # The firmware was rolled back to protocol 1.
            self.is_protocol_1 = True
            self.is_protocol_known = True
        elif report.active and report.active.receipt.version != self.active_version:
            self.is_status_outdated = True
        if report.active and not (self.active and is_repeated(report.active.receipt, self.active.receipt)):
            self.active = report.active
        elif report.active and self.active and report.active.containment is not self.active.containment:
            self.active = ActiveSection(self.active.receipt, report.active.containment)
        self.progress = report.progress or self._infer_progress(report)
        self.reports_without_active = 0 if report.active else self.reports_without_active + 1
        if report.progress:
            self.reported_transfer = report.progress.transfer
        if report.stored and not (self.stored and is_repeated(report.stored, self.stored)):
            self.stored = report.stored

    def _shows_protocol_1(self, report: Report) -> bool:
        has_failed = report.progress is not None and report.progress.state is TransferState.CHECKSUM_FAILED
        return report.is_whole_protocol_1 or (
            has_failed and self.duration_without_status_s > _ROLLBACK_DURATION_S
        )

    def _infer_progress(self, report: Report) -> TransferSection:
        """A partial transfer is in every report, except in a small one of protocol 3 with the containment."""
        progress = self.progress
        if self.is_protocol_3 and report.active and progress.bitmap and progress.transfer:
            return progress if progress.transfer.version > self.newest_version else NO_TRANSFER
        return NO_TRANSFER

    def merge_copy(self, uplink: Uplink) -> None:
        """Add the gateways of another copy of the latest uplink."""
        if self.receptions:
            receptions = merge_receptions(self.receptions, self._normalize_receptions(uplink))
            self.has_separate_copies |= len(receptions) > len(self.receptions)
            self.receptions = receptions

    def list_claims(self, uplink: Uplink, report: Report, received_at: float) -> list[ReceiptClaim]:
        """List the acknowledgements in `report` that are not known to be durable or refused."""
        if uplink.port == PORT and get_counter_order(self):
            return build_claims(uplink, list_receipts(report), received_at, may_show_rollback=True)
        if not (receipts := list_receipts(report, self.record.confirmed_version, self.record.stored_version)):
            return []
        unsettled = ((kind, receipt) for kind, receipt in receipts if receipt not in self.settled_receipts)
        return build_claims(uplink, unsettled, received_at, has_new_key=self.key_change is not None)

    def settle_claim(self, claim: ReceiptClaim, result: ClaimResult) -> None:
        record = self.record
        is_recorded = result is ClaimResult.RECORDED
        if is_recorded and claim.may_show_rollback and (tracker := get_authenticated_tracker(self)):
            tracker.legacy_receipt_version = max(tracker.legacy_receipt_version, claim.version)
        if is_recorded and claim.kind is ReceiptKind.STORED and claim.version >= record.stored_version:
            if self.is_protocol_3 and claim.version > max(record.stored_version, self.newest_version):
                self.stored = None  # An untagged receipt precedes the tagged report of its version.
            self.record = structs.replace(record, stored_version=claim.version)
        elif is_recorded and claim.kind is ReceiptKind.CONFIRMED and claim.version > record.confirmed_version:
            if self.active and self.active.receipt.version < claim.version:
                self.active = None  # The receipt arrived late, and the reports since had no active section.
            self.record = structs.replace(
                record,
                confirmed_version=claim.version,
                confirmed_at=claim.received_at,
                confirmed_fence=self.find_fence(claim.version),
                assignments=tuple(item for item in record.assignments if item.version > claim.version),
            )
        elif (receipt := Receipt(claim.version, claim.tag)) not in self.settled_receipts:
            self.settled_receipts = (receipt, *self.settled_receipts[: self.capabilities.plan_size])
            if (
                result is ClaimResult.INVALID_TAG
                and self._is_reported(receipt)
                and not get_counter_order(self)
            ):
                self.invalid_receipt = receipt

    def _is_reported(self, receipt: Receipt) -> bool:
        return receipt in (self.stored, self.active and self.active.receipt)

    def may_have_lost_storage(self) -> bool:
        active = self.active
        return bool(
            active and active.receipt.version < self.record.confirmed_version != self.settled_loss_version
        )

    def has_lost_storage(self) -> bool:
        """Return whether the collar has proven a loss, and has confirmed no version since."""
        return 0 < self.record.confirmed_version == self.settled_loss_version

    def lacks_fences(self, active: ActiveSection | None) -> bool:
        """Return whether `active` shows no version, or one below the confirmed version."""
        return active is not None and active.receipt.version < max(self.record.confirmed_version, 1)

    def may_ignore_versions(self) -> bool:
        """The highest version ever activated survives a storage loss, and no report shows it."""
        record = self.record
        # A small report has no room for the active section until a partial transfer ends.
        is_hidden = self.active is None and self.progress.state is TransferState.RECEIVING
        if not (is_hidden or self.lacks_fences(self.active)):
            return False
        has_later_version = len(record.assignments) > 1 or record.may_be_ahead_of_backup
        return bool(record.confirmed_version) or (has_later_version and not self.holds_withdrawn_move)

    def find_unsaved_rejection(self, now: float) -> Rejection | None:
        """An invented uplink must not flag a collar whose own reports arrive."""
        tracker = get_authenticated_tracker(self)
        if tracker and tracker.rejection not in (None, self.saved_rejection) and is_overdue(self, now):
            assert tracker.rejection
            return Rejection(self.record.dev_eui, tracker.rejection, self.contact_at)
        return None

    def build_contact(self, condition: Condition | None = None, missing_count: int = 0) -> Contact:
        record, observation, order = self.record, self.observation, self.tracker.order
        progress, stored, status = self.progress, self.stored, self.status
        transfer = progress.transfer if progress.state is _RECEIVING else None
        reception = self.contact_reception
        if self.contact_at == self.last_seen_at:
            reception = self.receptions[0] if self.receptions else None
        if self.invalid_receipt and self._is_reported(self.invalid_receipt):
            condition = Condition.KEY_MISMATCH
        elif condition is None and observation.fault_score and observation.has_faulty_receiver:
            condition = Condition.IMPLAUSIBLE_POSITION
        capabilities = (
            _encode_capabilities(self.announced_capabilities) if self.announced_capabilities else None
        )
        # With this many keyword arguments, the call would take ten times as long.
        return Contact(
            record.dev_eui,
            self.contact_at,
            None if record.is_retired and not record.is_stolen else observation.position,
            observation.battery_percent,
            observation.containment,
            observation.version,
            stored.version if stored else None,
            reception.gateway_id if reception else None,
            transfer.fragment_count if transfer else missing_count,
            Condition.MALFORMED_REPORT if self.is_malformed else condition,
            observation.position_at,
            encode_order(order),
            0 if self.is_protocol_1 else capabilities,
            status.has_valid_time if status else None,
            observation.handover if status else None,
            self.late_activation_s,
            observation.version_reported_at,
            observation.unsaved_reports,
            order.possible_returns,
            uplink_fingerprint=order.latest_fingerprint,
            stored_reported_at=observation.stored_reported_at if stored else None,
            position_sent_at=observation.position_sent_at,
            report_number=order.report_number,
            details=observation.details if type(order) is CounterOrder else None,
        )


def merge_receptions(receptions: tuple[Reception, ...], others: Iterable[Reception]) -> tuple[Reception, ...]:
    """Add the gateways that only `others` has."""
    merged = list(receptions)
    gateway_ids = set(map(_get_gateway_id, receptions))
    for other in others:
        if other.gateway_id not in gateway_ids:
            merged.append(other)
    return _sort_receptions(merged)


def _sort_receptions(receptions: Iterable[Reception]) -> tuple[Reception, ...]:
    """Sort the receptions, and keep each gateway's best. A gateway reports one for each antenna."""
    best: dict[str, Reception] = {}
    for reception in sorted(receptions, key=_get_preference, reverse=True):
        best.setdefault(reception.gateway_id, reception)
    return tuple(best.values())
