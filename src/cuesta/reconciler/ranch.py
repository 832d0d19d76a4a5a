"""Reconciles one ranch: network server events in, commands out.

All state here can be rebuilt from the database and the next uplinks. An uplink that is not newer than the
collar's latest can only yield receipt claims, which the database verifies and records idempotently.
"""

from functools import lru_cache

from msgspec import Struct

from cuesta.lorawan.events import DownlinkFailed, DownlinkSent, NetworkEvent, QueueUpdate, Uplink
from cuesta.protocol.bits import DecodeError
from cuesta.protocol.fragment import PORT
from cuesta.protocol.records import ClaimResult, CollarRecord, Contact, ReceiptClaim, StorageLoss
from cuesta.protocol.report import Report, decode_report
from cuesta.reconciler.clock import RanchClock
from cuesta.reconciler.collar import CollarState, merge_receptions
from cuesta.reconciler.dispatcher import Dispatcher
from cuesta.reconciler.estimate import CompletionEstimator
from cuesta.reconciler.gateways import GatewayLoad
from cuesta.reconciler.settings import DeliverySettings

# The database rounds timestamps to microseconds, and two uplinks of a collar are seconds apart.
_TIMESTAMP_TOLERANCE_S = 0.001
# The gateways' copies of an uplink arrive within milliseconds of each other.
_decode_report = lru_cache(maxsize=256)(decode_report)


def _read_report(uplink: Uplink) -> Report | None:
    try:
        return _decode_report(uplink.payload) if uplink.port == PORT else None
    except DecodeError:
        return None


class Commands(Struct, frozen=True, gc=False):
    """Claims and a storage loss recur with each uplink, duplicates included, until they are resolved."""

    queue_update: QueueUpdate | None
    claims: list[ReceiptClaim]
    storage_loss: StorageLoss | None


class RanchReconciler:
    def __init__(self, settings: DeliverySettings) -> None:
        self._clock = RanchClock()
        self._dispatcher = Dispatcher(settings)
        self._estimator = CompletionEstimator(settings, self._dispatcher)
        self._collars: dict[str, CollarState] = {}
        self._contacted: dict[str, CollarState] = {}

    @property
    def collar_count(self) -> int:
        return len(self._collars)

    @property
    def pending_count(self) -> int:
        """The number of collars with fragments to receive."""
        return len(self._dispatcher.backlog.by_collar)

    @property
    def needs_clock_rewind(self) -> bool:
        return self._clock.needs_rewind

    def has_collar(self, dev_eui: str) -> bool:
        return dev_eui in self._collars

    def update_collar(self, record: CollarRecord) -> QueueUpdate | None:
        """Add or update a collar, idempotently. Return the removal of a superseded fragment."""
        collar = self._collars.get(record.dev_eui)
        if collar is None:
            collar = self._collars[record.dev_eui] = CollarState(record, record.last_seen_at)
        # A new key changes the checksum, and ends the backoff of a key mismatch.
        removal = self._dispatcher.end_delivery(record.dev_eui) if record.key != collar.record.key else None
        collar.update_record(record)
        self._clock.restore(collar.last_seen_at)
        return self._dispatcher.update_target(collar, collar.last_seen_at) or removal

    def remove_collar(self, dev_eui: str) -> QueueUpdate | None:
        self._collars.pop(dev_eui, None)
        self._contacted.pop(dev_eui, None)
        return self._dispatcher.end_delivery(dev_eui)

    def handle_event(
        self, event: NetworkEvent, wall_time: float, is_overloaded: bool = False
    ) -> Commands | None:
        collar = self._collars.get(event.dev_eui)
        if collar is None:
            return None
        dispatcher = self._dispatcher
        dispatcher.sent_events.may_be_refused = is_overloaded
        if isinstance(event, Uplink):
            return self._handle_uplink(collar, event, wall_time)
        if isinstance(event, DownlinkSent):
            dispatcher.sent_events.are_enabled = True
            dispatcher.queues.record_sent(event.dev_eui, event.sent_at)
            dispatcher.router.record_sent(event)
        else:
            dispatcher.queues.record_loss(event.dev_eui)
            if isinstance(event, DownlinkFailed):
                dispatcher.router.release_routes(event.dev_eui)
        return None

    def has_new_receipt(self, uplink: Uplink) -> bool:
        """Return whether a known collar's `uplink` would yield a claim. This changes no state."""
        report, collar = _read_report(uplink), self._collars[uplink.dev_eui]
        return bool(report and collar.list_claims(uplink, report, uplink.received_at))

    def handle_enqueue_failure(self, dev_eui: str) -> None:
        self._dispatcher.queues.record_loss(dev_eui)

    def resolve_claim(self, claim: ReceiptClaim, result: ClaimResult) -> None:
        if collar := self._collars.get(claim.dev_eui):
            collar.settle_claim(claim, result)

    def resolve_storage_loss(self, loss: StorageLoss) -> None:
        if collar := self._collars.get(loss.dev_eui):
            collar.settled_loss_version = loss.confirmed_version

    def drain_contacts(self) -> list[Contact]:
        """Return the latest contact of each collar heard since the previous call."""
        contacted, self._contacted = self._contacted, {}
        deliveries = self._dispatcher.backlog.by_collar
        return [
            collar.build_contact(deliveries[dev_eui].condition if dev_eui in deliveries else None)
            for dev_eui, collar in contacted.items()
        ]

    def get_time(self, wall_time: float) -> float:
        return self._clock.get_time(wall_time)

    def get_corroborated_time(self, wall_time: float) -> float | None:
        return self._clock.get_corroborated_time(wall_time)

    def estimate_completion(self, version: int, wall_time: float) -> float | None:
        """Return the ranch time by which `version` should be delivered; None if no collar awaits it."""
        remaining_s = self._estimator.estimate_remaining_s(version, self.get_time(wall_time))
        return None if remaining_s is None else self.get_time(wall_time) + remaining_s

    def get_gateway_loads(self, wall_time: float) -> list[GatewayLoad]:
        now = self.get_time(wall_time)
        return [gateway.build_load(now) for gateway in self._dispatcher.gateways.values()]

    def _handle_uplink(self, collar: CollarState, uplink: Uplink, wall_time: float) -> Commands | None:
        report = _read_report(uplink)
        received_at = uplink.received_at
        queue_update = storage_loss = None
        if not self._clock.observe(received_at, wall_time):
            received_at = self.get_time(wall_time)
        elif not collar.merge_copy(uplink) and received_at > collar.last_seen_at + _TIMESTAMP_TOLERANCE_S:
            self._dispatcher.wall_time = wall_time
            queue_update = self._apply_new_uplink(collar, uplink, report)
        if report is None:
            return None
        if received_at == collar.last_seen_at:
            storage_loss = collar.detect_storage_loss(report, received_at)
        claims = collar.list_claims(uplink, report, received_at)
        if queue_update or claims or storage_loss:
            return Commands(queue_update, claims, storage_loss)
        return None

    def _apply_new_uplink(
        self, collar: CollarState, uplink: Uplink, report: Report | None
    ) -> QueueUpdate | None:
        previous_uplink_at, previous_receptions = collar.last_seen_at, collar.receptions
        frame_gap = 0 if collar.frame_counter is None else uplink.frame_counter - collar.frame_counter
        collar.apply_uplink(uplink, report)
        self._dispatcher.measure_link(collar, frame_gap)
        collar.is_malformed = report is None and uplink.port == PORT
        self._contacted[collar.record.dev_eui] = collar
        if report is None or not (
            collar.record.assignments or uplink.dev_eui in self._dispatcher.backlog.by_collar
        ):
            return None
        receptions = collar.receptions
        if collar.has_separate_copies:
            # The other gateways' copies come too late to wait for, so the previous uplink stands in for them.
            receptions = merge_receptions(receptions, previous_receptions)
        return self._dispatcher.dispatch(collar, uplink, receptions, previous_uplink_at)
