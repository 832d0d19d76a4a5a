"""Turns the decision to answer an uplink into a downlink, with the reservation that its routes need."""

from collections.abc import Sequence
from math import inf

from msgspec import Struct

from cuesta.lorawan.events import QueueUpdate, Reception
from cuesta.protocol.fragment import PORT
from cuesta.reconciler.airtime.duty_cycle_guard import DutyCycleGuard
from cuesta.reconciler.airtime.gateways import RanchGateways
from cuesta.reconciler.airtime.reservation import Reservation, build_reservation
from cuesta.reconciler.collars.state import CollarState
from cuesta.reconciler.downlinks.machine import Downlink, FragmentKey
from cuesta.reconciler.downlinks.sent_events import SENT_EVENT_TIMEOUT_S
from cuesta.reconciler.downlinks.tracker import DownlinkTracker
from cuesta.reconciler.links.routes import Route
from cuesta.reconciler.links.windows import Window
from cuesta.reconciler.settings import DeliverySettings


class Answer(Struct, gc=False):
    """How the latest uplink of `collar` can be answered."""

    collar: CollarState
    queue_address: str
    arrived_at: float  # This is the arrival time of the uplink's webhook.
    windows: tuple[Window, ...]
    receptions: Sequence[Reception]
    candidates: Sequence[Reception]  # The network server considers these receptions, in this order.
    routes: Sequence[Route] = ()


class Answers:
    def __init__(self, settings: DeliverySettings, gateways: RanchGateways, tracker: DownlinkTracker) -> None:
        self._table = gateways.table
        self._tracker = tracker
        self._guard = DutyCycleGuard(settings, gateways) if settings.must_enforce_duty_cycle else None

    def record_receptions(self, collar: CollarState, is_new_uplink: bool) -> None:
        if self._guard:
            self._guard.record_receptions(collar, is_new_uplink)

    def add_downlink(
        self, answer: Answer, payload: bytes, fragment: FragmentKey | None = None
    ) -> Downlink | None:
        """Return None if `payload` must not be enqueued, because it could exceed a duty cycle."""
        collar = answer.collar
        tracker = self._tracker
        lifetime_s = inf
        dev_eui = collar.record.dev_eui
        now = collar.uplink_at
        reservation = self._build_reservation(answer)
        if self._guard:
            if reservation is None:
                return None
            are_items_late = (
                tracker.sent_events.are_enqueues_late or tracker.get_queue(dev_eui).misses_windows
            )
            lifetime_s = self._guard.extend_reservation(
                reservation, collar, answer.windows, len(payload), are_items_late
            )
            if not lifetime_s:
                return None
        expires_at = collar.uplink_timestamp + lifetime_s if self._guard else None
        downlink = Downlink(
            dev_eui,
            decided_at=now,
            timeout_at=now + SENT_EVENT_TIMEOUT_S,
            payload_bytes=len(payload),
            reservation=reservation,
            request=QueueUpdate(answer.queue_address, PORT, payload, expires_at),
            fragment=fragment,
            uplink_timestamp=collar.uplink_timestamp,
            lifetime_s=lifetime_s,
            write_deadline=now + lifetime_s,
        )
        due_at = None
        if reservation:
            route = answer.routes[0]
            downlink.success_probability = route.success_probability
            downlink.gateway_id = route.gateway.gateway_id
            if reservation.is_delayed:
                due_at = route.gateway.last_enqueue_at = answer.arrived_at + route.enqueue_delay_s
        tracker.add_downlink(downlink)
        tracker.schedule_write(downlink, due_at)
        return downlink

    def _build_reservation(self, answer: Answer) -> Reservation | None:
        """After a late webhook, the item leaves with the next uplink, whose route nothing predicts."""
        if not answer.routes or answer.collar.link.is_webhook_late:
            return None
        reservation = build_reservation(answer.routes)
        reservation.candidates = tuple([self._table[each.gateway_id] for each in answer.candidates])
        reservation.is_delayed = answer.routes[0].enqueue_delay_s > 0
        return reservation
