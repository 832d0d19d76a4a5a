"""Reconciles one ranch: network server events in, commands out.

All state here can be rebuilt from the database and the next uplinks. An uplink that is not the collar's
latest can only yield receipt claims, an escape and a proved storage loss, which the database records once.

`now` is the backend's clock. Timestamps are converted to it here, so the dispatcher sees no other time.
"""

from collections.abc import Sequence
from functools import lru_cache

from msgspec import Struct, structs

from cuesta.lorawan.events import NetworkEvent, QueueUpdate, Uplink
from cuesta.protocol.bits import DecodeError
from cuesta.protocol.fence import Assignment
from cuesta.protocol.fragment import PORT
from cuesta.protocol.records import ClaimResult, CollarRecord, Contact, ReceiptClaim, StorageLoss
from cuesta.protocol.report import Report, decode_report
from cuesta.reconciler.airtime.gateways import GatewayLoad, GatewayTable, RanchGateways
from cuesta.reconciler.airtime.ledger import AirtimeClaim
from cuesta.reconciler.collars.observing import (
    has_unsaved_escape,
    observe_earlier_report,
    observe_latest_report,
)
from cuesta.reconciler.collars.state import CollarState, merge_receptions
from cuesta.reconciler.collars.storage_loss import detect_storage_loss
from cuesta.reconciler.collars.uplink_order import convert_timestamp
from cuesta.reconciler.estimates.estimator import CompletionEstimator
from cuesta.reconciler.estimates.model import Estimate
from cuesta.reconciler.links.survey import LinkSurvey, RanchSurvey
from cuesta.reconciler.scheduling.dispatcher import Dispatcher
from cuesta.reconciler.settings import DeliverySettings
from cuesta.reconciler.transfers.delivery import Delivery

# The gateways' copies of an uplink arrive within milliseconds of each other.
_decode_report = lru_cache(maxsize=256)(decode_report)


def _read_report(uplink: Uplink) -> Report | None:
    try:
        return _decode_report(uplink.payload) if uplink.port == PORT else None
    except DecodeError:
        return None


class Commands(Struct, frozen=True, gc=False):
    """Each write recurs with every uplink, duplicates included, until it is resolved."""

    queue_update: QueueUpdate | None
    claims: list[ReceiptClaim]
    storage_loss: StorageLoss | None
    escape_contact: Contact | None = None  # It reports an escape or its end, and must not wait for a batch.
    airtime_claim: AirtimeClaim | None = None  # It must be paid before `queue_update` is sent.
    enqueue_at: float | None = None  # `queue_update` must not be sent earlier.


class RanchReconciler:
    """Ranches whose `gateways` have the same table are scheduled together."""

    def __init__(self, settings: DeliverySettings, gateways: RanchGateways | None = None) -> None:
        if gateways is None:
            gateways = RanchGateways(GatewayTable(settings))
        self._collars: dict[str, CollarState] = {}
        self.link_survey = LinkSurvey()
        self._dispatcher = Dispatcher(settings, gateways)
        self.estimator = CompletionEstimator(settings, self._dispatcher, self.link_survey, self._collars)
        self.other_downlinks = self._dispatcher.accounting.other_downlinks
        self._encoding = settings.encoding
        self._contacted: dict[str, CollarState] = {}

    @property
    def collar_count(self) -> int:
        return len(self._collars)

    @property
    def pending_count(self) -> int:
        """The number of collars with fragments to receive."""
        return len(self._dispatcher.backlog.by_collar)

    def has_collar(self, dev_eui: str) -> bool:
        return dev_eui in self._collars

    def is_pending(self, dev_eui: str) -> bool:
        """Return whether the collar has fragments to receive."""
        return dev_eui in self._dispatcher.backlog.by_collar

    def update_collar(self, record: CollarRecord) -> QueueUpdate | None:
        """Add or update a collar, idempotently. Return the removal of a superseded fragment."""
        collar = self._collars.get(record.dev_eui)
        is_new = collar is None
        if collar is None:
            collar = self._collars[record.dev_eui] = CollarState(record)
        # A new key changes the checksum, and ends the backoff of a key mismatch.
        removal = self._dispatcher.end_delivery(record.dev_eui) if record.key != collar.record.key else None
        collar.update_record(record)
        if is_new and collar.order.queue_address:  # An edit may have superseded an earlier owner's item.
            removal = QueueUpdate(collar.order.queue_address, PORT, None)
        return self._dispatcher.update_target(collar) or removal

    def remove_collar(self, dev_eui: str) -> QueueUpdate | None:
        self._collars.pop(dev_eui, None)
        self._contacted.pop(dev_eui, None)
        self.link_survey.remove_collar(dev_eui)
        return self._dispatcher.end_delivery(dev_eui)

    def handle_event(self, event: NetworkEvent, now: float, is_overloaded: bool = False) -> Commands | None:
        collar = self._collars.get(event.dev_eui)
        if collar is None:
            return None
        self._dispatcher.accounting.sent_events.may_be_refused = is_overloaded
        if isinstance(event, Uplink):
            return self._handle_uplink(collar, event, now)
        self._dispatcher.accounting.record_event(collar, event, now)
        return None

    def needs_commit(self, uplink: Uplink) -> bool:
        """Return whether a known collar's `uplink` has a new receipt or escape. This changes no state."""
        report, collar = _read_report(uplink), self._collars[uplink.dev_eui]
        return report is not None and (
            has_unsaved_escape(collar, uplink, report)
            or bool(collar.list_claims(uplink, report, uplink.received_at))
        )

    def has_queue_item(self, dev_eui: str) -> bool:
        queues = self._dispatcher.accounting.queues
        return queues.may_be_queued(dev_eui) and not queues.is_withdrawn(dev_eui)

    def handle_enqueue_failure(self, dev_eui: str, now: float) -> None:
        self._dispatcher.accounting.record_enqueue_failure(dev_eui, now)

    def resolve_claim(self, claim: ReceiptClaim, result: ClaimResult) -> None:
        if collar := self._collars.get(claim.dev_eui):
            collar.settle_claim(claim, result)

    def resolve_storage_loss(self, loss: StorageLoss) -> None:
        if collar := self._collars.get(loss.dev_eui):
            collar.settled_loss_version = loss.confirmed_version
            if not loss.is_new:
                collar.reissued_at = loss.received_at

    def resolve_escape(self, contact: Contact, is_escaped: bool) -> None:
        """Record that `contact` is durable, and whether the database has an escape in progress."""
        if collar := self._collars.get(contact.dev_eui):
            collar.observation.remove_saved_reports(contact.containment_reports)
            collar.record = structs.replace(collar.record, is_escaped=is_escaped)

    def drain_contacts(self) -> list[Contact]:
        """Return the latest contact of each collar heard since the previous call."""
        contacted, self._contacted = self._contacted, {}
        return list(map(self._build_contact, contacted.values()))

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
            self.estimator.estimate_version(each, now) for each in self._dispatcher.backlog.by_version
        )
        return max((now + estimate.last_s for estimate in estimates if estimate), default=None)

    def get_gateway_loads(self, now: float) -> list[GatewayLoad]:
        return [link.build_load(now) for link in self._dispatcher.gateways.values()]

    def build_survey(self, now: float) -> RanchSurvey:
        return self.link_survey.build_survey(self._collars.values(), now)

    def _build_contact(self, collar: CollarState) -> Contact:
        delivery = self._dispatcher.backlog.by_collar.get(collar.record.dev_eui)
        return (
            collar.build_contact(delivery.condition, delivery.missing_count)
            if delivery
            else collar.build_contact()
        )

    def _handle_uplink(self, collar: CollarState, uplink: Uplink, now: float) -> Commands | None:
        report = _read_report(uplink)
        received_at = convert_timestamp(uplink.received_at, now)
        collar.plan_time = max(collar.plan_time, now)
        queue_update = transfer = storage_loss = None
        if collar.order.is_latest(uplink):
            collar.merge_copy(uplink)
            self._dispatcher.accounting.record_copy(collar, uplink)
        elif (frame_gap := collar.order.accept_uplink(uplink, now)) is not None:
            queue_update = self._apply_new_uplink(collar, uplink, report, received_at, frame_gap)
            self._dispatcher.accounting.record_answer(collar, uplink, frame_gap)
            transfer = collar.reported_transfer
            if report:
                observe_latest_report(collar, uplink, report, now)
        elif report:
            observe_earlier_report(collar, uplink, report, now)
        if report is None:
            return None
        claims = collar.list_claims(uplink, report, received_at)
        if transfer := report.progress.transfer if report.progress else transfer:
            delivery = self._dispatcher.backlog.by_collar.get(uplink.dev_eui)
            storage_loss = detect_storage_loss(collar, delivery, transfer, report, received_at)
        contact = None
        if collar.observation.unsaved_reports:
            contact = self._build_contact(collar)
            self._contacted[uplink.dev_eui] = collar  # The periodic write repeats a commit that has failed.
        if queue_update or claims or storage_loss or contact:
            airtime_claim = enqueue_at = None
            reservation = self._dispatcher.accounting.reservations.get_reservation(uplink.dev_eui)
            if reservation and queue_update and queue_update.payload:
                airtime_claim = None if reservation.claim.is_paid else reservation.claim
                enqueue_at = reservation.routes[0].enqueue_at
            return Commands(queue_update, claims, storage_loss, contact, airtime_claim, enqueue_at)
        return None

    def _apply_new_uplink(
        self, collar: CollarState, uplink: Uplink, report: Report | None, received_at: float, frame_gap: int
    ) -> QueueUpdate | None:
        previous_uplink_at, previous_receptions = collar.uplink_at, collar.receptions
        if not frame_gap:
            collar.stored = collar.reported_transfer = None  # Sequences of frame counters have no order.
        collar.apply_uplink(uplink, report, received_at)
        self._dispatcher.measure_link(collar, frame_gap)
        self.link_survey.record_uplink(collar, frame_gap)
        collar.is_malformed = report is None and uplink.port == PORT
        self._contacted[collar.record.dev_eui] = collar
        if report is None or not (
            collar.record.assignments
            or collar.may_have_lost_storage()
            or uplink.dev_eui in self._dispatcher.backlog.by_collar
        ):
            return None
        receptions = collar.receptions
        if collar.has_separate_copies:
            # The other gateways' copies come too late to wait for, so the previous uplink stands in for them.
            receptions = merge_receptions(receptions, previous_receptions)
        if received_at != uplink.received_at:
            uplink = structs.replace(uplink, received_at=received_at)
        return self._dispatcher.dispatch(collar, uplink, receptions, previous_uplink_at)
