"""Predicts the gateway and window that the network server will choose.

The Things Stack tries each gateway by rank and descending signal, RX1 and then RX2. ChirpStack draws one
gateway among those with enough margin, and that gateway tries the windows.

RX2 has a slower data rate or more power, and reaches collars that RX1 does not. The Things Stack uses it for
an item that is enqueued too late for RX1, which lets distant gateways share a herd
(journal/selecting-rx2.md).
"""

from collections.abc import Sequence
from math import inf

from cuesta.lorawan.events import PathRank, Reception, Uplink
from cuesta.lorawan.sensitivity import REQUIRED_SNR_DB
from cuesta.reconciler.airtime.gateways import RanchGateways
from cuesta.reconciler.airtime.reservation import Transmission
from cuesta.reconciler.downlinks.sent_events import SentEvents
from cuesta.reconciler.links.windows import Window
from cuesta.reconciler.settings import DeliverySettings

_PREFERRED_MARGIN_DB = 10.0  # The default of ChirpStack's `gateway_prefer_min_margin`.
# The Things Stack selects RX2 from 0.33 s before RX1 opens, for one second. The delay counts from the
# webhook's arrival, which follows the uplink whatever the clocks say, so the enqueue is never early.
_RX2_ENQUEUE_OFFSET_S = -0.25
MAX_RX2_WEBHOOK_AGE_S = 0.9
_MIN_RX2_GAIN = 0.05  # RX2 must raise the chance of success by this much.
_NEVER = PathRank.NEVER  # Reading a member from its enum class costs as much as a function call.
_INTERFERED_SUCCESS_FACTOR = 0.3  # Two downlinks on one channel can destroy each other.


class Route(Transmission):
    reception: Reception
    success_probability: float
    free_slot_count: float  # The gateway can now send this many downlinks like this one.
    enqueue_delay_s: float = 0.0  # Only an enqueue this long after the webhook takes this route.


def list_candidates(
    settings: DeliverySettings, receptions: Sequence[Reception], spreading_factor: int
) -> list[Reception]:
    """Select those of an uplink's `receptions` whose gateways the server considers."""
    if settings.profile.tries_all_gateways or not receptions:
        return list_possible_senders(receptions)
    preferred_snr_db = REQUIRED_SNR_DB[spreading_factor] + _PREFERRED_MARGIN_DB
    min_snr_db = min(preferred_snr_db, max([reception.snr_db for reception in receptions], default=0.0))
    return [reception for reception in receptions if reception.snr_db >= min_snr_db]


def list_possible_senders(receptions: Sequence[Reception]) -> list[Reception]:
    """Select every reception whose gateway can answer. A legal limit must not depend on `list_candidates`.

    No webhook shows that ChirpStack skips another tenant's private gateway, for example.
    """
    return [reception for reception in receptions if reception.rank is not _NEVER]


def compute_min_sender_snr_db(uplink: Uplink, gateways: RanchGateways, is_release: bool) -> float:
    """Return the SNR below which ChirpStack is certain to prefer a gateway that it does not skip.

    A release does not wait for a sent event to show that a gateway is not skipped.
    """
    accepted_states = (True, None) if is_release else (True,)
    return max(
        (
            _compute_outranked_snr_db(uplink, reception.gateway_id)
            for reception in uplink.receptions
            if (link := gateways.get(reception.gateway_id)) and link.is_sender in accepted_states
        ),
        default=-inf,
    )


def record_skipped_gateways(uplink: Uplink, gateways: RanchGateways, sender_id: str) -> None:
    """Record the gateways that ChirpStack should have preferred to `sender_id`, which answered `uplink`."""
    snr_db = max(
        (reception.snr_db for reception in uplink.receptions if reception.gateway_id == sender_id),
        default=inf,
    )
    for each in uplink.receptions:
        if (link := gateways.get(each.gateway_id)) and snr_db < _compute_outranked_snr_db(
            uplink, each.gateway_id
        ):
            link.is_sender = False


def _compute_outranked_snr_db(uplink: Uplink, gateway_id: str) -> float:
    """ChirpStack averages a gateway's antennas, so the worst one is a lower bound."""
    worst_snr_db = min(
        reception.snr_db for reception in uplink.receptions if reception.gateway_id == gateway_id
    )
    return min(REQUIRED_SNR_DB[uplink.spreading_factor] + _PREFERRED_MARGIN_DB, worst_snr_db)


class Router:
    def __init__(self, settings: DeliverySettings, gateways: RanchGateways, sent_events: SentEvents) -> None:
        self._gateways = gateways
        self._table = gateways.table
        self._tries_all_gateways = settings.profile.tries_all_gateways
        self._is_enforced = settings.is_duty_cycle_enforced
        self._sent_events = sent_events
        can_delay = settings.profile.selects_window and not settings.must_enforce_duty_cycle
        self._rx1_delay_s = settings.rx1_delay_s * can_delay

    def select_window(self, reception: Reception, windows: Sequence[Window]) -> tuple[Window, float]:
        """Return the window in which a free gateway should answer `reception`, and its chance of success."""
        success = windows[0].predict_success(reception)
        if success < 1 - _MIN_RX2_GAIN and self._rx1_delay_s and self._sent_events.are_delayed_items_sent:
            rx2_success = windows[-1].predict_success(reception)
            if rx2_success > success + _MIN_RX2_GAIN:
                return windows[-1], rx2_success
        return windows[0], success

    def predict_routes(
        self,
        candidates: Sequence[Reception],
        windows: Sequence[Window],
        payload_bytes: int,
        now: float,
        may_delay: bool,
        is_release: bool = False,
    ) -> list[Route]:
        """List the routes that a downlink may take; none if it would be refused or could break a limit."""
        if not self._is_enforced and any(
            self._table[candidate.gateway_id].get_free_frame_count(now) < 1 for candidate in candidates
        ):
            return []
        routes = self._list_routes(candidates, windows, payload_bytes, now, is_release)
        if not (routes and self._rx1_delay_s and may_delay):
            return routes
        route = routes[0]
        must_wait = self._would_overtake(route, candidates, now)
        best_window, _ = self.select_window(route.reception, windows)
        if must_wait or route.window.offset_s < best_window.offset_s:
            rx2_routes = self._list_routes(candidates, windows[-1:], payload_bytes, now, is_release)
            if rx2_routes and (must_wait or rx2_routes[0].success_probability > route.success_probability):
                rx2_routes[0].enqueue_delay_s = self._rx1_delay_s + _RX2_ENQUEUE_OFFSET_S
                return rx2_routes
        return [] if must_wait else routes

    def _would_overtake(self, route: Route, candidates: Sequence[Reception], now: float) -> bool:
        """Return whether the server could give an immediate enqueue the slot of a delayed one."""
        for reception in candidates:
            gateway = self._table[reception.gateway_id]
            # The server counts this frame against the limit of the delayed one's earlier minute too.
            if gateway.last_enqueue_at > now and (
                reception is not route.reception
                or route.start > now
                or gateway.get_free_frame_count(now - self._rx1_delay_s) < 1
            ):
                return True
            if reception is route.reception:
                break
        return False

    def _list_routes(
        self,
        candidates: Sequence[Reception],
        windows: Sequence[Window],
        payload_bytes: int,
        now: float,
        is_release: bool,
    ) -> list[Route]:
        routes = []
        for reception in candidates:
            if route := self._find_route(reception, windows, payload_bytes, now, is_release):
                frame = route.frame
                if route.gateway.schedule.breaks_off_time(frame, route.window.gateway_off_time_factor):
                    return []  # The server would schedule the frame, and the gateway would drop it.
                if other := route.gateway.find_interference(frame):
                    if other.is_multicast:
                        return []
                    route.success_probability *= _INTERFERED_SUCCESS_FACTOR
                routes.append(route)
                if self._tries_all_gateways:
                    break
            elif self._table[reception.gateway_id].is_reserved_for_groups(now):
                return []  # The server would not skip this gateway, and would then refuse the group frame.
        return routes

    def _find_route(
        self,
        reception: Reception,
        windows: Sequence[Window],
        payload_bytes: int,
        now: float,
        is_release: bool,
    ) -> Route | None:
        gateway = self._table[reception.gateway_id]
        if gateway.get_free_frame_count(now + windows[-1].offset_s) < 1:
            return None  # The usual case during a rollout. An earlier window has no more free frames.
        slot_counts = [
            max(self._gateways.get_free_airtime_s(gateway, window.sub_band, now, is_release), 0)
            // window.compute_airtime_s(payload_bytes)
            for window in windows
        ]
        # A network that enforces no duty cycle can choose any window, so each needs the airtime.
        total_slot_count = sum(slot_counts) if self._is_enforced else min(slot_counts)
        for window, slot_count in zip(windows, slot_counts, strict=True):
            start = now + window.offset_s
            airtime_s = window.compute_airtime_s(payload_bytes)
            free_slot_count = min(gateway.get_free_frame_count(start), total_slot_count)
            if (
                min(free_slot_count, slot_count) >= 1
                and payload_bytes <= window.payload_limit
                and not gateway.schedule.find_overlap(start, airtime_s)
            ):
                success = window.predict_success(reception)
                route = Route(gateway, window, start, airtime_s, reception, success, free_slot_count)
                factor = window.off_time_factor
                if not (factor and gateway.schedule.breaks_off_time(route.frame, factor)):
                    return route
        return None
