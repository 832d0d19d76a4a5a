"""Predicts the gateway and window that the network server will choose, and charges them.

The Things Stack tries each gateway by descending signal, RX1 and then RX2, and does not say which it used.
ChirpStack draws one gateway among those with enough margin, and names it afterwards. Each possible route
holds a reservation until the sent event. Without that event, the routes are charged wherever the downlink
may have been sent unnoticed and nothing else would keep the duty cycle.
"""

from collections import deque
from collections.abc import Sequence

from msgspec import Struct

from cuesta.lorawan.events import DownlinkSent, Reception
from cuesta.lorawan.sensitivity import REQUIRED_SNR_DB
from cuesta.reconciler.gateways import Gateway, GatewayTable
from cuesta.reconciler.sent_events import SentEvents
from cuesta.reconciler.settings import DeliverySettings
from cuesta.reconciler.windows import Window

_RESERVATION_TIMEOUT_S = 8.0  # Some gateways acknowledge only after RX2, 6 s after the uplink.
_TRANSMIT_GAP_S = 0.0325  # The packet forwarder's margin between two transmissions.
_CHIRPSTACK_MIN_MARGIN_DB = 10.0  # The default of its `gateway_prefer_min_margin`.
_RECENT_ROUTE_COUNT = 8  # More downlinks than this rarely overlap on one ranch.


class Route(Struct, frozen=True, gc=False):
    gateway: Gateway
    window: Window
    start: float
    airtime_s: float
    success_probability: float
    free_slot_count: float  # Downlinks like this one that the gateway can send now.
    is_interfered: bool  # Another gateway transmits on the same channel at the same time.


class _Reservation(Struct, frozen=True, gc=False):
    routes: list[Route]
    windows: Sequence[Window]
    payload_bytes: int


class Router:
    def __init__(self, settings: DeliverySettings, gateways: GatewayTable, sent_events: SentEvents) -> None:
        self._gateways = gateways
        self._tries_all_gateways = settings.network_server == "tts"
        self._is_enforced = settings.is_duty_cycle_enforced
        self._sent_events = sent_events
        self._reservations: dict[str, _Reservation] = {}  # By DevEUI, oldest first.
        self._recent_routes: deque[Route] = deque(maxlen=_RECENT_ROUTE_COUNT)

    def list_candidates(self, receptions: Sequence[Reception], rx1: Window) -> Sequence[Reception]:
        """Select those of `receptions`, the strongest first, whose gateways the network server considers."""
        if self._tries_all_gateways:
            return receptions
        min_snr_db = REQUIRED_SNR_DB[rx1.data_rate.spreading_factor] + _CHIRPSTACK_MIN_MARGIN_DB
        return [reception for reception in receptions if reception.snr_db >= min_snr_db] or receptions[:1]

    def predict_routes(
        self, candidates: Sequence[Reception], windows: Sequence[Window], payload_bytes: int, now: float
    ) -> list[Route]:
        """List the routes that a downlink may take; none if it would be refused or could break a limit."""
        self._expire_reservations(now)
        routes = []
        for reception in candidates:
            if route := self._find_route(reception, windows, payload_bytes, now):
                routes.append(route)
                if self._tries_all_gateways:
                    break
            elif not self._is_enforced and not self._has_airtime(reception, windows[0], payload_bytes, now):
                return []
        return routes

    def reserve_routes(
        self, dev_eui: str, routes: list[Route], windows: Sequence[Window], payload_bytes: int
    ) -> None:
        self._expire_reservation(dev_eui)
        if routes:
            self._reservations[dev_eui] = _Reservation(routes, windows, payload_bytes)
            self._recent_routes.append(routes[0])
            _add_reserved_capacity(routes, 1)

    def release_routes(self, dev_eui: str) -> _Reservation | None:
        if reservation := self._reservations.pop(dev_eui, None):
            _add_reserved_capacity(reservation.routes, -1)
        return reservation

    def record_sent(self, event: DownlinkSent) -> None:
        reservation = self._reservations.get(event.dev_eui)
        if reservation is None:
            return
        route = reservation.routes[0]
        if event.sent_at < route.start - route.window.offset_s:
            return  # A replay.
        self.release_routes(event.dev_eui)
        gateway = self._gateways[event.gateway_id] if event.gateway_id else route.gateway
        window = next(
            (item for item in reservation.windows if item.frequency_hz == event.frequency_hz), route.window
        )
        gateway.record_transmission(
            route.start, window.compute_airtime_s(reservation.payload_bytes), window.frequency_hz
        )

    def _expire_reservations(self, now: float) -> None:
        while self._reservations:
            dev_eui, reservation = next(iter(self._reservations.items()))
            if now - reservation.routes[0].start < _RESERVATION_TIMEOUT_S:
                return
            self._expire_reservation(dev_eui)

    def _expire_reservation(self, dev_eui: str) -> None:
        reservation = self.release_routes(dev_eui)
        is_unsent = self._sent_events.are_enabled and not self._sent_events.may_be_refused
        if reservation and not (self._is_enforced and is_unsent):
            for route in reservation.routes:
                route.gateway.record_transmission(route.start, route.airtime_s, route.window.frequency_hz)

    def _has_airtime(self, reception: Reception, window: Window, payload_bytes: int, now: float) -> bool:
        gateway = self._gateways[reception.gateway_id]
        airtime_s = window.compute_airtime_s(payload_bytes) + gateway.reserved_airtime_s
        return gateway.budget.has_airtime(now + window.offset_s, airtime_s, window.frequency_hz)

    def _find_route(
        self, reception: Reception, windows: Sequence[Window], payload_bytes: int, now: float
    ) -> Route | None:
        gateway = self._gateways[reception.gateway_id]
        if gateway.get_free_frame_count(now + windows[-1].offset_s) < 1:
            return None  # The usual case during a rollout. An earlier window has no more free frames.
        for window in windows:
            start = now + window.offset_s
            frame_count = gateway.get_free_frame_count(start)
            if frame_count < 1 or payload_bytes > window.payload_limit:
                continue
            airtime_s = window.compute_airtime_s(payload_bytes)
            overlaps = [
                other
                for other in self._recent_routes
                if -other.airtime_s - _TRANSMIT_GAP_S < other.start - start < airtime_s + _TRANSMIT_GAP_S
            ]
            is_busy = any(other.gateway is gateway for other in overlaps)
            if is_busy or not self._has_airtime(reception, window, payload_bytes, now):
                continue
            airtime_slot_count = sum(
                gateway.budget.get_remaining_airtime_s(start, item.frequency_hz)
                // item.compute_airtime_s(payload_bytes)
                for item in windows
            )
            return Route(
                gateway,
                window,
                start,
                airtime_s,
                window.predict_success(reception),
                free_slot_count=min(frame_count, airtime_slot_count),
                is_interfered=any(other.window == window for other in overlaps),
            )
        return None


def _add_reserved_capacity(routes: list[Route], frame_count: int) -> None:
    for route in routes:
        route.gateway.reserved_frame_count += frame_count
        route.gateway.reserved_airtime_s += frame_count * route.airtime_s
