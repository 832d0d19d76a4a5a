"""Reconciles one ranch: network server events in, and commands for the database and downlinks out.

All state here can be rebuilt from the database and the next uplinks. An uplink that is not the collar's
latest can only yield receipt claims, an escape and a proved storage loss, which the database records once.

`now` is the backend's clock. Timestamps are converted to it here, so the dispatcher sees no other time.
"""

from collections.abc import Callable, Sequence
from itertools import islice
from math import inf

from msgspec import Struct, structs

from cuesta.delivery_states import WaitingReason
from cuesta.domain.collar_keys import Keyring
from cuesta.domain.timestamps import MAX_WEBHOOK_LATENCY_S, convert_timestamp
from cuesta.lorawan.events import DownlinkFailed, DownlinkSent, FailureKind, NetworkEvent, Reception, Uplink
from cuesta.lorawan.regions import REGIONS
from cuesta.protocol.fence import Assignment
from cuesta.protocol.records import (
    ClaimResult,
    CollarRecord,
    Contact,
    KeyChange,
    ReceiptClaim,
    Rejection,
    StorageLoss,
)
from cuesta.protocol.stimulus_records import StimulusReading
from cuesta.protocol.v3.report import REPORT_PORT
from cuesta.reconciler.airtime.gateways import GatewayLoad, GatewayTable, RanchGateways
from cuesta.reconciler.airtime.overdue_uplinks import MAX_UNREAD_AGE_S
from cuesta.reconciler.collars.challenges import (
    build_liveness_challenge,
    detect_storage_loss,
    request_rollback_evidence,
)
from cuesta.reconciler.collars.commands import choose_command_payload, record_command
from cuesta.reconciler.collars.state import CollarState, merge_receptions
from cuesta.reconciler.collars.unsaved_contacts import MAX_ROUTINE_INTERVAL_S, UnsavedContacts
from cuesta.reconciler.collars.unverified_versions import UnverifiedVersions
from cuesta.reconciler.downlinks.group_frames import GroupFrames
from cuesta.reconciler.downlinks.machine import UNWRITTEN_STATES, DownlinkState
from cuesta.reconciler.downlinks.tracker import DownlinkTracker
from cuesta.reconciler.estimates.estimator import CompletionEstimator
from cuesta.reconciler.estimates.model import Estimate
from cuesta.reconciler.groups.coordinator import KEEP_ALIVE_PAYLOAD, GroupCoordinator
from cuesta.reconciler.links.survey import LinkSurvey, RanchSurvey
from cuesta.reconciler.network_move import ServerModel, build_server_model, select_tracker_settings
from cuesta.reconciler.scheduling.dispatcher import Dispatcher
from cuesta.reconciler.settings import DeliverySettings
from cuesta.reconciler.trace import DeliveryTrace, UplinkLog, build_trace
from cuesta.reconciler.transfers.delivery import Delivery
from cuesta.reports.trackers import load_tracker, read_uplink
from cuesta.reports.tracking import Novelty, Reading

_HERD_SEARCH_LIMIT = 50  # A release gives one version to every herd of a ranch.
# Reading a member from its enum class costs as much as a function call.
_COPY, _EARLIER, _LATEST, _UNVERIFIED = Novelty.COPY, Novelty.EARLIER, Novelty.LATEST, Novelty.UNVERIFIED


class Commands(Struct, frozen=True, gc=False):
    """Each write recurs with every uplink, duplicates included, until it is resolved."""

    claims: list[ReceiptClaim]
    storage_loss: StorageLoss | None
    # This contact reports an escape or its end, and must not wait for a batch.
    escape_contact: Contact | None = None
    # The DevEUI and the digest of an inside report. Read whether an escape is in progress.
    possible_return: tuple[str, int] | None = None
    key_change: KeyChange | None = None
    rejection: Rejection | None = None  # The webhook need not wait for this write.


class RanchReconciler:
    """Ranches whose `gateways` have the same table are scheduled together."""

    def __init__(
        self,
        settings: DeliverySettings,
        gateways: RanchGateways | None = None,
        keyring: Keyring | None = None,
        previous_settings: DeliverySettings | None = None,
    ) -> None:
        self.keyring = keyring or Keyring(b"")
        if gateways is None:
            gateways = RanchGateways(GatewayTable(settings))
        self._collars: dict[str, CollarState] = {}
        self.link_survey = LinkSurvey()
        self.unverified_versions = UnverifiedVersions()
        self._uplink_log = UplinkLog()
        self.downlinks = DownlinkTracker(select_tracker_settings(settings, previous_settings))
        self._server = build_server_model(settings, gateways, self.downlinks)
        self.previous_server = (
            build_server_model(previous_settings, gateways, self.downlinks) if previous_settings else None
        )
        # During a move, the latest uplinks of these collars came through the ranch's new network.
        self.moved_dev_euis: set[str] = set()
        self._move_queue_addresses: dict[bool, str] = {}  # The key is `is_previous`.
        self.group_frames = GroupFrames(settings, gateways, self.downlinks)
        self._dispatcher = Dispatcher(self._server, gateways, self.downlinks)
        self.groups = GroupCoordinator(
            settings,
            self._collars,
            self._dispatcher.backlog,
            self.group_frames,
            gateways.table,
            self.link_survey,
        )
        self.estimator = CompletionEstimator(
            settings, self._dispatcher, self.groups, self.link_survey, self._collars
        )
        self.servers = (self._server, self.previous_server) if self.previous_server else (self._server,)
        self._select_server(self._server)
        if previous_settings and previous_settings.region != settings.region:
            self.groups.restrict_members(self.moved_dev_euis)
        self._encoding = settings.encoding
        self._is_overloaded = False
        self.wrong_region_dev_euis: set[str] = set()
        self.report_wrong_region: Callable[[Uplink], None] = lambda _uplink: None
        self.contacts = UnsavedContacts()
        self.stimulus_readings: list[StimulusReading] = []  # The node takes them from this list.
        self.owned_since = inf  # From this time on, no other node has handled the ranch's uplinks.

    @property
    def collar_count(self) -> int:
        return len(self._collars)

    @property
    def pending_count(self) -> int:
        """Return the number of collars with fragments to receive."""
        return len(self._dispatcher.backlog.by_collar)

    def has_collar(self, dev_eui: str) -> bool:
        return dev_eui in self._collars

    def count_moved_collars(self) -> int:
        """Omit the retired ones, as the ranch's count of collars does."""
        collars = filter(None, map(self._collars.get, self.moved_dev_euis))
        return sum(not collar.record.is_retired for collar in collars)

    def list_collars(self) -> list[CollarState]:
        return list(self._collars.values())

    def is_awaited_in_herd(self, dev_eui: str, version: int) -> bool:
        """Return True only if a collar in the herd of `dev_eui` has yet to confirm `version`."""
        collar = self._collars.get(dev_eui)
        deliveries = self._dispatcher.backlog.by_version.get(version, {}).values()
        return collar is not None and any(
            record.herd_id == collar.record.herd_id and record.confirmed_version < version
            for record in (delivery.collar.record for delivery in islice(deliveries, _HERD_SEARCH_LIMIT))
        )

    def is_pending(self, dev_eui: str) -> bool:
        """Return whether the collar has fragments to receive."""
        return dev_eui in self._dispatcher.backlog.by_collar

    def update_collar(self, record: CollarRecord) -> None:
        """Add or update a collar, idempotently."""
        collar = self._collars.get(record.dev_eui)
        is_new = collar is None
        if collar is None:
            collar = self._collars[record.dev_eui] = CollarState(
                record, self.owned_since, load_tracker(record), self.keyring
            )
        # A new key changes the checksum, and ends the backoff of a key mismatch.
        if record.key != collar.record.key:
            self._dispatcher.end_delivery(record.dev_eui)
        collar.update_record(record)
        queue_address = collar.tracker.order.queue_address
        if is_new and self.other_downlinks:
            self.other_downlinks.overdue.inherit_device(
                record.dev_eui, record.last_seen_at, self.owned_since, bool(queue_address)
            )
        if is_new and queue_address:  # An edit may have superseded an earlier owner's item.
            self.downlinks.inherit_queue(record.dev_eui, queue_address)
            self.downlinks.supersede_queue(record.dev_eui)
        self._dispatcher.update_target(collar)
        self.groups.update_collar(record.dev_eui)

    def remove_collar(self, dev_eui: str) -> None:
        self._collars.pop(dev_eui, None)
        self.moved_dev_euis.discard(dev_eui)
        self.wrong_region_dev_euis.discard(dev_eui)
        self.contacts.remove_collar(dev_eui)
        self.link_survey.remove_collar(dev_eui)
        self.groups.remove_collar(dev_eui)
        self.unverified_versions.remove_collar(dev_eui)
        self._dispatcher.end_delivery(dev_eui)

    def handle_event(self, event: NetworkEvent, now: float, is_overloaded: bool = False) -> Commands | None:
        collar = self._collars.get(event.dev_eui)
        if collar is None:
            return None
        if is_overloaded is not self._is_overloaded:
            self._is_overloaded = self.downlinks.sent_events.may_be_refused = is_overloaded
        if isinstance(event, Uplink):
            if now > collar.plan_time:
                collar.plan_time = now
            if collar.settled_record is collar.record and self._handle_routine_uplink(collar, event, now):
                return None
            return self._handle_uplink(collar, event, now)
        is_charged = False
        if isinstance(event, DownlinkSent):
            is_charged = self._server_events.record_sent(collar, event, now)
        elif isinstance(event, DownlinkFailed) and event.kind is FailureKind.GROUP_FRAME:
            self.group_frames.record_failure(event)
        elif isinstance(event, DownlinkFailed):
            self._server_events.record_failure(event)
        else:
            self._server_events.record_join(event)
        if self.other_downlinks:
            self.other_downlinks.record_event(event, now, is_charged)
        return None

    def find_assignment(self, claim: ReceiptClaim) -> tuple[bytes, Assignment] | None:
        """Return the collar's key and the unconfirmed assignment that `claim` names, if both are loaded."""
        if collar := self._collars.get(claim.dev_eui):
            record = collar.record
            for assignment in record.assignments + record.superseded:
                if assignment.version == claim.version:
                    return record.key, assignment
        return None

    def handle_event_during_move(
        self, event: NetworkEvent, now: float, is_overloaded: bool, is_previous: bool
    ) -> Commands | None:
        """`is_previous` says that `event` is from the network that the ranch is leaving."""
        if isinstance(event, Uplink):
            (self.moved_dev_euis.discard if is_previous else self.moved_dev_euis.add)(event.dev_eui)
            if is_previous not in self._move_queue_addresses:
                self.groups.request_session_checks(now)
            self._move_queue_addresses[is_previous] = event.queue_address
        self._select_server(self.previous_server if is_previous and self.previous_server else self._server)
        try:
            return self.handle_event(event, now, is_overloaded)
        finally:
            self._select_server(self._server)

    def list_queue_addresses(self) -> list[str]:
        """Return a recent queue address from each network that has one, for the sessions of groups."""
        return [*self._move_queue_addresses.values()] or [self.groups.queue_address]

    def _select_server(self, server: ServerModel) -> None:
        self._dispatcher.select_server(server)
        self._uplink_range_hz = REGIONS[server.settings.region].uplink_range_hz
        self.other_downlinks, self._server_events = server.other_downlinks, server.server_events

    def resolve_claim(self, claim: ReceiptClaim, result: ClaimResult) -> None:
        if collar := self._collars.get(claim.dev_eui):
            collar.settle_claim(claim, result)
            if collar.is_protocol_3 and collar.contact_at < collar.last_seen_at:  # The receipt was untagged.
                self._dispatcher.update_target(collar)

    def resolve_key_change(self, change: KeyChange) -> None:
        if (collar := self._collars.get(change.dev_eui)) and collar.key_change == change:
            collar.key_change = None

    def resolve_rejection(self, rejection: Rejection) -> None:
        if (collar := self._collars.get(rejection.dev_eui)) and collar.contact_at == rejection.contact_at:
            collar.saved_rejection = rejection.condition

    def resolve_storage_loss(self, loss: StorageLoss) -> None:
        if collar := self._collars.get(loss.dev_eui):
            if loss.is_proven or collar.lacks_fences(collar.active):
                collar.settled_loss_version = loss.confirmed_version
            if not loss.is_new:
                collar.reissued_at = loss.received_at

    def resolve_escape(self, contact: Contact, is_escaped: bool) -> None:
        """Record that `contact` is durable, and whether the database has an escape in progress."""
        if collar := self._collars.get(contact.dev_eui):
            collar.observation.remove_saved_reports(contact.containment_reports)
            collar.record = structs.replace(collar.record, is_escaped=is_escaped)
            collar.tracker.resolve_escape(collar)

    def record_stored_escapes(self, dev_euis: Sequence[str], read_at: float) -> None:
        """Record the escapes that were in progress at `read_at`, whichever node has committed them."""
        for collar in filter(None, map(self._collars.get, dev_euis)):
            if not collar.record.is_escaped:
                collar.record = structs.replace(collar.record, is_escaped=True)
                collar.tracker.record_foreign_escape(collar, read_at)
                if collar.uplink_at:
                    self.contacts.add_urgent_contact(collar)

    def resolve_possible_return(self, dev_eui: str, digest: int, is_escaped: bool) -> Contact | None:
        """Record whether the database has an escape in progress, and return the contact to commit if so."""
        collar = self._collars.get(dev_eui)
        if collar is None:
            return None
        if collar.tracker.unchecked_return == digest:
            collar.tracker.unchecked_return = None
        if not is_escaped:
            return None
        self.record_stored_escapes([dev_eui], collar.plan_time)
        return self._build_contact(collar)

    def awaits_first_contact(self, dev_eui: str) -> bool:
        """Return whether the collar exists, and none of its contacts is known to be durable."""
        collar = self._collars.get(dev_eui)
        return collar is not None and not collar.record.last_seen_at

    def find_first_contact(self, dev_eui: str) -> Contact | None:
        """Return the collar's latest contact, if it has one and `awaits_first_contact`."""
        if self.awaits_first_contact(dev_eui) and (collar := self._collars[dev_eui]).contact_at:
            return self._build_contact(collar)
        return None

    def resolve_first_contact(self, contact: Contact) -> None:
        if collar := self._collars.get(contact.dev_eui):
            is_settled = collar.settled_record is collar.record
            collar.record = structs.replace(collar.record, last_seen_at=contact.seen_at)
            if is_settled:  # That does not depend on `last_seen_at`.
                collar.settled_record = collar.record

    def drain_contacts(self, routine_fraction: float = 1.0) -> list[Contact]:
        """Return, once, the latest contact of each collar that `UnsavedContacts.take_collars` selects."""
        return list(map(self._build_contact, self.contacts.take_collars(routine_fraction)))

    def estimate_proposal(
        self, assignment: Assignment, dev_euis: Sequence[str], collar_count: int
    ) -> Estimate | None:
        """Estimate `assignment` for `collar_count` collars, of which `dev_euis` is a sample."""
        sample = [
            Delivery(collar, assignment, self._encoding)
            for collar in map(self._collars.get, dev_euis)
            if collar
        ]
        for delivery in sample:
            delivery.missing_count = delivery.plan.transfer.fragment_count
        return self.estimator.estimate_proposal(sample, collar_count, assignment.assigned_at)

    def estimate_last_completion(self, now: float) -> float | None:
        estimates = (
            self.estimator.estimate_version(version, now) for version in self._dispatcher.backlog.by_version
        )
        return max((now + estimate.last_s for estimate in estimates if estimate), default=None)

    def get_gateway_loads(self, now: float) -> list[GatewayLoad]:
        return [link.build_load(now) for link in self._dispatcher.gateways.values()]

    def build_survey(self, now: float) -> RanchSurvey:
        return self.link_survey.build_survey(self._collars.values(), now)

    def build_trace(self, dev_eui: str) -> DeliveryTrace:
        collar, delivery = self._collars.get(dev_eui), self._dispatcher.backlog.by_collar.get(dev_eui)
        uplinks = self._uplink_log.list_uplinks(collar) if collar else []
        return build_trace(delivery, self.downlinks.get_queue(dev_eui), uplinks)

    def _build_contact(self, collar: CollarState) -> Contact:
        delivery = self._dispatcher.backlog.by_collar.get(collar.record.dev_eui)
        return (
            collar.build_contact(delivery.condition, delivery.missing_count)
            if delivery
            else collar.build_contact()
        )

    def _handle_uplink(self, collar: CollarState, uplink: Uplink, now: float) -> Commands | None:
        reading = read_uplink(collar, uplink, now)
        self.stimulus_readings += reading.stimuli
        report, received_at = reading.report, convert_timestamp(uplink.received_at, now)
        claims = collar.list_claims(uplink, report, received_at) if report else []
        transfer = storage_loss = rejection = None
        novelty = reading.novelty
        if novelty is _COPY:
            collar.merge_copy(uplink)
            self._dispatcher.answers.record_copy(collar)
            if self.other_downlinks:
                self.other_downlinks.record_copy(uplink, collar.receptions)
        elif novelty is not _EARLIER:
            self._apply_new_uplink(collar, uplink, reading, now, has_claims=bool(claims))
            transfer = collar.reported_transfer
        if report and (transfer := report.progress.transfer if report.progress else transfer):
            delivery = self._dispatcher.backlog.by_collar.get(uplink.dev_eui)
            is_ignoring = delivery is not None and delivery.is_ignored
            storage_loss = detect_storage_loss(collar, is_ignoring, transfer, reading, received_at)
        if novelty is _UNVERIFIED:
            storage_loss = storage_loss or request_rollback_evidence(collar, received_at)
            rejection = collar.find_unsaved_rejection(now)
        contact = possible_return = None
        if report and collar.observation.unsaved_reports:
            contact = self._build_contact(collar)
            self.contacts.add_urgent_contact(collar)  # The periodic write repeats a commit that has failed.
        elif report and (digest := collar.tracker.unchecked_return) is not None:
            possible_return = uplink.dev_eui, digest
        if claims or storage_loss or contact or possible_return or rejection or collar.key_change:
            collar.settled_record = None
            return Commands(claims, storage_loss, contact, possible_return, collar.key_change, rejection)
        if novelty is not _COPY:
            collar.settled_record = collar.record if collar.is_settled(reading) else None
        return None

    def _handle_routine_uplink(self, collar: CollarState, uplink: Uplink, now: float) -> bool:
        """Handle a prompt report that repeats the status, or return False and change nothing.

        The result must equal that of the full path, which tests/reconciler/test_routine_uplinks.py compares.
        """
        previous_seen_at, timestamp = collar.last_seen_at, uplink.received_at
        if not (
            -MAX_WEBHOOK_LATENCY_S <= now - timestamp <= MAX_WEBHOOK_LATENCY_S
            and now < previous_seen_at + MAX_ROUTINE_INTERVAL_S
            and (frame_gap := collar.tracker.accept_routine_uplink(collar, uplink, now))
        ):
            return False
        previous_timestamp, previous_receptions = collar.uplink_timestamp, collar.receptions
        record, received_at = collar.record, timestamp if timestamp < now else now
        collar.apply_frame(uplink, received_at)
        self._record_frame(collar, uplink, frame_gap, previous_timestamp)
        if record.assignments:
            collar.measure_late_activation(record.confirmed_version, received_at)
        has_plan = record.assignments or uplink.dev_eui in self._dispatcher.backlog.by_collar
        capabilities = collar.announced_capabilities
        if has_plan or collar.is_protocol_3 or (capabilities and capabilities.groups):
            self._answer_report(collar, uplink, now, previous_timestamp, previous_receptions)
        if has_plan:
            self._add_contact(collar, previous_seen_at)
        else:
            self.contacts.add_routine_contact(collar)
        self._record_answer(collar, uplink, frame_gap, previous_seen_at)
        return True

    def _record_frame(
        self, collar: CollarState, uplink: Uplink, frame_gap: int, previous_timestamp: float
    ) -> None:
        self._dispatcher.record_uplink(collar, uplink, frame_gap, uplink.received_at - previous_timestamp)
        self.link_survey.record_uplink(collar, frame_gap)
        self._uplink_log.record_uplink(collar)

    def _add_contact(self, collar: CollarState, previous_contact_at: float) -> None:
        delivery = self._dispatcher.backlog.by_collar.get(collar.record.dev_eui)
        self.contacts.add_contact(collar, delivery.condition if delivery else None, previous_contact_at)

    def _record_answer(
        self, collar: CollarState, uplink: Uplink, frame_gap: int, previous_seen_at: float
    ) -> None:
        """Call once it is decided whether a downlink answers the new `uplink`."""
        queue = self.downlinks.queues.get(uplink.dev_eui)
        last = has_item = None
        if queue:
            last = queue.downlinks[-1] if queue.downlinks else None
            has_item = (last and last.state in UNWRITTEN_STATES) or queue.may_hold_item
        collar.tracker.order.queue_address = uplink.queue_address if has_item else ""
        if self.other_downlinks:
            missed_count = frame_gap - 1 if frame_gap else uplink.frame_counter
            # The former owner can have stopped before its counter read for the previous uplink.
            missed_count += 0 <= self.owned_since - previous_seen_at < MAX_UNREAD_AGE_S
            reservation = last.reservation if last and last.state is DownlinkState.READY else None
            self.other_downlinks.record_uplink(uplink, collar.uplink_at, missed_count, reservation)

    def _apply_new_uplink(
        self, collar: CollarState, uplink: Uplink, reading: Reading, now: float, has_claims: bool
    ) -> None:
        previous_seen_at, previous_contact_at = collar.last_seen_at, collar.contact_at
        previous_timestamp, previous_receptions = collar.uplink_timestamp, collar.receptions
        report, frame_gap, is_contact = (
            reading.credible_report,
            reading.frame_gap,
            reading.novelty is _LATEST,
        )
        collar.apply_uplink(uplink, reading, convert_timestamp(uplink.received_at, now))
        if uplink.frequency_hz not in self._uplink_range_hz and uplink.frequency_hz:
            self.wrong_region_dev_euis.add(uplink.dev_eui)
            self.report_wrong_region(uplink)
        elif self.wrong_region_dev_euis:
            self.wrong_region_dev_euis.discard(uplink.dev_eui)
        self._record_frame(collar, uplink, frame_gap, previous_timestamp)
        if report and is_contact:
            self.unverified_versions.record_report(collar, report)
            collar.tracker.observe_report(collar, uplink, reading, now)  # The position decides on a handover.
        # What the collar needs after an untagged receipt is known only once that is verified.
        if report and (is_contact or not (has_claims and collar.is_protocol_3)):
            self._answer_report(collar, uplink, now, previous_timestamp, previous_receptions)
        elif uplink.port == REPORT_PORT and not report:
            self._offer_command(collar, uplink, now, may_skip_delivery=True)
        if is_contact:
            self._add_contact(collar, previous_contact_at)
        self._record_answer(collar, uplink, frame_gap, previous_seen_at)

    def _offer_command(
        self, collar: CollarState, uplink: Uplink, now: float, may_skip_delivery: bool
    ) -> bool:
        """Return whether a command answers the new `uplink`."""
        payload = choose_command_payload(collar, now, may_skip_delivery and self.is_pending(uplink.dev_eui))
        if payload and self._dispatcher.offer_idle_payload(
            collar, uplink, payload, may_skip_delivery=may_skip_delivery
        ):
            record_command(collar, payload, now)
            return True
        return False

    def _answer_report(
        self,
        collar: CollarState,
        uplink: Uplink,
        now: float,
        previous_timestamp: float,
        previous_receptions: tuple[Reception, ...],
    ) -> None:
        has_groups = (capabilities := collar.announced_capabilities) and capabilities.groups
        setup = self.groups.apply_report(collar, uplink.queue_address, now) if has_groups else None
        delivery = self._dispatcher.update_delivery(collar, previous_timestamp)
        if challenge := build_liveness_challenge(collar, now):
            is_urgent = collar.record.is_escaped
            if self._dispatcher.offer_idle_payload(collar, uplink, challenge, is_urgent=is_urgent):
                return
        elif (
            collar.is_protocol_3
            and (not setup or collar.record.is_key_rotation_pending)  # A set-up needs the new key first.
            and self._offer_command(collar, uplink, now, may_skip_delivery=not delivery)
        ):
            return
        elif setup and delivery and self.groups.choose_late_setup(delivery, now):
            delivery.waiting_reason = WaitingReason.AWAITING_GROUP_FRAME
            if self._dispatcher.offer_idle_payload(
                collar, uplink, setup, is_urgent=True, may_skip_delivery=True
            ):
                self.groups.record_setup(uplink.dev_eui, now)
            return
        elif setup and self._dispatcher.offer_idle_payload(collar, uplink, setup):
            self.groups.record_setup(uplink.dev_eui, now)
        elif has_groups and self.groups.needs_keep_alive(collar, now):
            self._dispatcher.offer_idle_payload(collar, uplink, KEEP_ALIVE_PAYLOAD)
        if delivery is None:
            return
        if has_groups and self.groups.take_delivery(delivery, now):
            delivery.waiting_reason = WaitingReason.AWAITING_GROUP_FRAME
            return
        receptions = collar.receptions
        if collar.has_separate_copies:
            # The other gateways' copies come too late to wait for, so the previous uplink stands in for them.
            receptions = merge_receptions(receptions, previous_receptions)
        delivery.waiting_reason = self._dispatcher.offer_fragment(delivery, uplink, receptions, now)
