"""Finds the downlink and the frame that a sent or failed event reports, and signals its state machine.

An event carries the downlink's id where the server and the webhook's filter allow it. Any other event belongs
to the latest downlink that could be sent at its time, on the server's own clock.
"""

from itertools import product

from cuesta.lorawan.events import DownlinkFailed, DownlinkSent, FailureKind, Join
from cuesta.protocol.fragment import MAX_FRAGMENT_BYTES, PORT
from cuesta.reconciler.airtime.gateways import RanchGateways
from cuesta.reconciler.airtime.other_downlinks import OtherDownlinks
from cuesta.reconciler.airtime.reservation import Reservation, Transmission, charge_capacity
from cuesta.reconciler.collars.state import CollarState
from cuesta.reconciler.downlinks.machine import (
    AWAITED_STATES,
    POSSIBLY_SENT_STATES,
    Downlink,
    DownlinkState,
    Signal,
)
from cuesta.reconciler.downlinks.sent_events import SENT_EVENT_TIMEOUT_S
from cuesta.reconciler.downlinks.tracker import DownlinkTracker
from cuesta.reconciler.links.routes import list_candidates, record_skipped_gateways
from cuesta.reconciler.links.windows import compute_charge_s, find_reported_window, list_windows
from cuesta.reconciler.settings import DeliverySettings


class ServerEvents:
    def __init__(
        self,
        settings: DeliverySettings,
        gateways: RanchGateways,
        tracker: DownlinkTracker,
        other_downlinks: OtherDownlinks | None,
    ) -> None:
        self._settings = settings
        self._gateways = gateways
        self._tracker = tracker
        self._other_downlinks = other_downlinks
        self._sent_events = tracker.sent_events

    def record_sent(self, collar: CollarState, event: DownlinkSent, now: float) -> bool:
        """Return whether `event` is that of a downlink of this node."""
        self._sent_events.record_event()
        if event.gateway_id:
            self._gateways[event.gateway_id].is_sender = True
        if not event.is_own(PORT):
            if not self._settings.reads_downlink_counters:
                self._record_other_frame(collar, event, now)
            return False
        queue = self._tracker.get_queue(event.dev_eui)
        if any(downlink.sent_timestamp == event.sent_at for downlink in queue.downlinks):
            return True
        downlink = self._find_downlink(event, event.sent_at)
        if downlink is None:
            return event.sent_at < collar.uplink_timestamp  # It is a replay, and its downlink is forgotten.
        downlink.sent_timestamp = event.sent_at
        queue.unsent_count = 0
        reservation = downlink.reservation
        elapsed_s = event.sent_at - downlink.uplink_timestamp
        # A frame that left before the write was an earlier item's, and this one awaits the next uplink.
        is_written = event.downlink_id is not None or downlink.accepted_at <= downlink.decided_at + elapsed_s
        if event.downlink_id is None:
            follows_unreported = any(
                downlink.state is DownlinkState.UNREPORTED for downlink in queue.downlinks[-2:]
            )
            queue.may_hold_unknown_item |= follows_unreported or not is_written
        if reservation and reservation.transmissions and elapsed_s < SENT_EVENT_TIMEOUT_S:
            transmissions = [self._locate_reserved_frame(downlink, reservation, event)]
            is_reserved = True
            may_be_queued = reservation.covers_later_uplinks and not is_written
        else:
            may_be_queued = False
            transmissions = self._locate_unreserved_frame(collar, event, downlink.payload_bytes, now)
            is_reserved = bool(transmissions and reservation and reservation.covers_later_uplinks)
        if self._settings.must_enforce_duty_cycle and transmissions and not event.gateway_id:
            # A prediction cannot keep a legal limit, and only the latest uplink's routes are known.
            is_reserved &= 0 <= event.sent_at - collar.uplink_timestamp < SENT_EVENT_TIMEOUT_S
            transmissions += self._list_other_routes(collar, transmissions[0], downlink.payload_bytes)
        if is_reserved and may_be_queued:
            self._tracker.verify_departure(downlink)
        is_charged = downlink.apply_signal(
            Signal.SENT if is_reserved and not may_be_queued else Signal.SENT_UNRESERVED, transmissions
        )
        if is_charged and transmissions and self._other_downlinks:
            self._other_downlinks.record_own_frame(event.dev_eui, transmissions[0], downlink.payload_bytes)
        return True

    def _record_other_frame(self, collar: CollarState, event: DownlinkSent, now: float) -> None:
        """`event` omits the length. Where the backend keeps the duty cycle, OtherDownlinks charges it."""
        for each in self._locate_unreserved_frame(collar, event, MAX_FRAGMENT_BYTES, now):
            if self._other_downlinks:
                each.gateway.schedule.add_frame(each.frame)
            else:
                charge_capacity([each])

    def record_failure(self, event: DownlinkFailed) -> None:
        # An expired item may have been sent, if the gateway's acknowledgement was lost.
        if event.kind is FailureKind.EXPIRED or not event.is_own(PORT):
            return
        downlink = self._find_downlink(event, event.failed_at)
        if downlink is None:
            return
        reservation = downlink.reservation
        signal = Signal.FAILED
        is_prompt = event.failed_at - downlink.uplink_timestamp < SENT_EVENT_TIMEOUT_S
        if event.kind is FailureKind.ITEM:
            signal = Signal.PROBABLY_REJECTED if event.downlink_id is None else Signal.REJECTED
            self._tracker.get_queue(event.dev_eui).may_hold_unknown_item |= event.downlink_id is None
        elif is_prompt and reservation and not reservation.covers_later_uplinks:
            signal = Signal.FAILED_FINALLY
            if downlink.state in AWAITED_STATES and not self._settings.profile.selects_window:
                self._sent_events.learn_limits(reservation.candidates, downlink.decided_at, is_sent=False)
        if downlink.apply_signal(signal):
            downlink.error = event.reason

    def record_join(self, event: Join) -> None:
        for downlink in self._tracker.get_queue(event.dev_eui).downlinks:
            downlink.apply_signal(Signal.REJOINED)

    def _find_downlink(self, event: DownlinkSent | DownlinkFailed, timestamp: float) -> Downlink | None:
        queue = self._tracker.get_queue(event.dev_eui)
        if event.downlink_id is not None:
            return queue.find_downlink(event.downlink_id)
        for downlink in reversed(queue.downlinks):
            max_elapsed_s = max(downlink.lifetime_s, SENT_EVENT_TIMEOUT_S)
            if (
                downlink.state in POSSIBLY_SENT_STATES
                and 0 <= timestamp - downlink.uplink_timestamp < max_elapsed_s
            ):
                return downlink
        return None

    def _locate_reserved_frame(
        self, downlink: Downlink, reservation: Reservation, event: DownlinkSent
    ) -> Transmission:
        """Return the frame of a downlink that answered its own uplink, and learn from it."""
        routes = reservation.transmissions
        if reservation.uplink and event.gateway_id:
            record_skipped_gateways(reservation.uplink, self._gateways, event.gateway_id)
        gateway = self._gateways.table[event.gateway_id] if event.gateway_id else routes[0].gateway
        window = next((route for route in routes if route.gateway is gateway), routes[0]).window
        if not self._settings.basics_station:  # ChirpStack reports the first window for such a gateway.
            window = find_reported_window(self._settings, event) or window
        self._sent_events.record_windows(downlink.decided_at, is_sent=True, is_delayed=reservation.is_delayed)
        if downlink.state in AWAITED_STATES:
            gateways = [gateway] if event.gateway_id else reservation.candidates
            self._sent_events.learn_limits(gateways, routes[0].start, is_sent=True)
        self._gateways.use_account(gateway, window.sub_band, downlink.decided_at)
        airtime_s = compute_charge_s(self._settings, window, downlink.payload_bytes)
        return Transmission(gateway, window, downlink.decided_at + window.offset_s, airtime_s)

    def _locate_unreserved_frame(
        self, collar: CollarState, event: DownlinkSent, payload_bytes: int, now: float
    ) -> list[Transmission]:
        """Return a frame for which no route was predicted. The latest uplink shows what `event` omits."""
        settings = self._settings
        windows = list_windows(settings, collar.frequency_hz, collar.spreading_factor, collar.bandwidth_hz)
        window = find_reported_window(settings, event) or next(iter(windows), None)
        candidates = list_candidates(settings, collar.receptions, collar.spreading_factor)
        gateway_ids = (
            [event.gateway_id] if event.gateway_id else [candidate.gateway_id for candidate in candidates]
        )
        if not (window and gateway_ids):
            return []
        start = min(collar.uplink_at + event.sent_at - collar.uplink_timestamp, now)
        gateways = [self._gateways.table[gateway_id] for gateway_id in gateway_ids]
        gateway = next(
            (gateway for gateway in gateways if gateway.get_free_frame_count(start) >= 1), gateways[0]
        )
        if start >= collar.uplink_at:
            self._sent_events.learn_limits(gateways, start, is_sent=True)
        self._gateways.use_account(gateway, window.sub_band, now)
        return [Transmission(gateway, window, start, compute_charge_s(settings, window, payload_bytes))]

    def _list_other_routes(
        self, collar: CollarState, likeliest: Transmission, payload_bytes: int
    ) -> list[Transmission]:
        gateways = [self._gateways.table[reception.gateway_id] for reception in collar.receptions]
        windows = list_windows(
            self._settings, collar.frequency_hz, collar.spreading_factor, collar.bandwidth_hz
        )
        return [
            Transmission(
                gateway, window, likeliest.start, compute_charge_s(self._settings, window, payload_bytes)
            )
            for gateway, window in product(gateways, windows)
            if (gateway, window.sub_band) != (likeliest.gateway, likeliest.window.sub_band)
        ]
