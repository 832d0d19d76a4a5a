"""Reserves gateway capacity for each enqueued fragment, and settles it by the network server's events.

Every route that a fragment may take is reserved until its sent event. Without that event the reservation is
released if the network keeps the duty cycle itself, and stays charged if it does not.

The Things Stack's events name no gateway, so one wrongly released slot makes the following predictions wrong
too. A single missing event there means that the event is delayed or that the gateway was full, and releases
nothing (journal/gateway-prediction.md).
"""

from collections.abc import Sequence

from msgspec import Struct, field

from cuesta.lorawan.duty_cycle import HOUR_S
from cuesta.lorawan.events import DownlinkSent, Reception
from cuesta.reconciler.airtime.downlink_limit import record_outcome
from cuesta.reconciler.airtime.gateways import RanchGateways
from cuesta.reconciler.airtime.ledger import TRANSMIT_DELAY_S, AirtimeClaim
from cuesta.reconciler.downlinks.sent_events import SentEvents
from cuesta.reconciler.links.routes import Route, Transmission
from cuesta.reconciler.links.windows import find_window
from cuesta.reconciler.settings import DeliverySettings

_SENT_EVENT_TIMEOUT_S = 8.0  # Some gateways acknowledge only after RX2, 6 s after the uplink.
_MAX_REFUSAL_DELAY_S = 1.0


class Reservation(Struct, gc=False):
    offered_at: float
    payload_bytes: int
    routes: list[Route]  # Not empty.
    claim: AirtimeClaim
    candidates: Sequence[Reception]  # Empty if the outcome says nothing about their limits.
    is_carried_over: bool  # The claim also covers the collar's later uplinks.
    is_enqueue_refused: bool = False
    previous_frames: list[tuple[float, float]] = field(default_factory=list)  # Of each route's account.


class Reservations:
    def __init__(self, settings: DeliverySettings, gateways: RanchGateways, sent_events: SentEvents) -> None:
        self._settings = settings
        self._gateways = gateways
        self._sent_events = sent_events
        self._learns_limits = not settings.max_downlinks_per_minute
        self._awaited: dict[str, Reservation] = {}  # By DevEUI, oldest first.
        self._overdue: dict[str, Reservation] = {}  # Still charged. A late sent event settles them.

    def add_reservation(self, dev_eui: str, reservation: Reservation) -> None:
        if dev_eui in self._awaited:
            self._expire_reservation(dev_eui)
        self._awaited[dev_eui] = reservation
        reservation.claim.pay_airtime(reservation.offered_at)
        for route in reservation.routes:
            account = route.gateway.get_account(route.window.sub_band)
            reservation.previous_frames.append(account.last_frame)
            account.last_frame = route.start, route.airtime_s
            route.gateway.schedule.add_frame(route.frame)
            if route.enqueue_at:
                route.gateway.last_enqueue_at = route.enqueue_at

    def get_reservation(self, dev_eui: str) -> Reservation | None:
        return self._awaited.get(dev_eui)

    def record_enqueue_failure(self, dev_eui: str, now: float) -> None:
        if reservation := self._awaited.get(dev_eui):
            reservation.candidates = ()
            # A request that timed out may have been applied, and its sent event may reach another node.
            reservation.is_enqueue_refused = now - reservation.offered_at < _MAX_REFUSAL_DELAY_S
            if not reservation.claim.is_paid:
                _release_capacity(self._awaited.pop(dev_eui))

    def record_gateway_refusal(self, dev_eui: str, refused_at: float) -> None:
        """Release the capacity of an item that was not transmitted, unless a later uplink can take it."""
        reservation = self._awaited.get(dev_eui)
        if reservation and reservation.offered_at <= refused_at and not reservation.is_carried_over:
            self._learn_limits(reservation, is_sent=False)
            _release_capacity(self._awaited.pop(dev_eui))

    def record_sent(self, event: DownlinkSent, uplink_at: float) -> bool:
        """Return whether `event` had a reservation. `uplink_at` is the time of the collar's latest uplink."""
        for reservations in (self._awaited, self._overdue):
            reservation = reservations.get(event.dev_eui)
            if (
                reservation
                and reservation.offered_at <= event.sent_at <= reservation.claim.expires_at - HOUR_S
            ):
                del reservations[event.dev_eui]
                self._overdue.pop(event.dev_eui, None)  # A duplicate of the event must not settle it.
                self._settle_reservation(reservation, event, min(uplink_at, event.sent_at))
                return True
        return False

    def charge_transmission(self, transmission: Transmission) -> None:
        start, airtime_s = transmission.start, transmission.airtime_s
        account = self._gateways.use_account(transmission.gateway, transmission.window.sub_band, start)
        account.own.add_charge(start + TRANSMIT_DELAY_S + HOUR_S, airtime_s)
        account.last_frame = max(account.last_frame, (start, airtime_s))
        transmission.gateway.schedule.add_frame(transmission.frame)

    def expire_reservations(self, now: float) -> None:
        while self._awaited:
            dev_eui, reservation = next(iter(self._awaited.items()))
            if now - reservation.routes[0].start < _SENT_EVENT_TIMEOUT_S:
                return
            self._expire_reservation(dev_eui)

    def _settle_reservation(self, reservation: Reservation, event: DownlinkSent, uplink_at: float) -> None:
        _release_capacity(reservation)
        routes, table = reservation.routes, self._gateways.table
        gateway = table[event.gateway_id] if event.gateway_id else routes[0].gateway
        window = next((route for route in routes if route.gateway is gateway), routes[0]).window
        if not self._settings.basics_station:  # ChirpStack reports the first window for such a gateway.
            window = find_window(self._settings, event) or window
        airtime_s = window.compute_airtime_s(reservation.payload_bytes)
        start = max(uplink_at, event.sent_at - _SENT_EVENT_TIMEOUT_S) + window.offset_s
        self.charge_transmission(Transmission(gateway, window, start, airtime_s))
        if event.sent_at - reservation.offered_at < _SENT_EVENT_TIMEOUT_S:
            self._sent_events.record_attempt(is_sent=True, is_delayed=bool(routes[0].enqueue_at))
        self._learn_limits(reservation, is_sent=True, gateway_id=event.gateway_id)

    def _expire_reservation(self, dev_eui: str) -> None:
        reservation = self._awaited.pop(dev_eui)
        if reservation.is_enqueue_refused:
            _release_capacity(reservation)
            return
        is_delayed = bool(reservation.routes[0].enqueue_at)
        self._sent_events.record_attempt(is_sent=False, is_delayed=is_delayed)
        if self._settings.must_enforce_duty_cycle:
            self._overdue[dev_eui] = reservation
        elif self._sent_events.are_enabled and not self._sent_events.may_be_refused:
            if self._settings.network_server != "tts" or self._sent_events.are_enqueues_late:
                _release_capacity(reservation)
            # With a slow API or another RX1 delay, every delayed item misses RX2.
            if not is_delayed or self._sent_events.has_sent_delayed_item:
                self._learn_limits(reservation, is_sent=False)

    def _learn_limits(self, reservation: Reservation, is_sent: bool, gateway_id: str | None = None) -> None:
        if not (self._learns_limits and reservation.candidates):
            return
        gateway_ids = [gateway_id] if gateway_id else [item.gateway_id for item in reservation.candidates]
        # ChirpStack does not name the gateway that refused an item.
        if len(gateway_ids) == 1 or self._settings.network_server == "tts":
            estimators = [self._gateways.table[item].limit_estimator for item in gateway_ids]
            record_outcome(estimators, reservation.routes[0].start, is_sent)


def _release_capacity(reservation: Reservation) -> None:
    reservation.claim.release_airtime()
    for route, previous_frame in zip(reservation.routes, reservation.previous_frames, strict=True):
        account = route.gateway.get_account(route.window.sub_band)
        if account.last_frame == (route.start, route.airtime_s):
            account.last_frame = previous_frame
        route.gateway.schedule.remove_frame(route.frame)
