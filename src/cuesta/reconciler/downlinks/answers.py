"""Turns the decision to answer an uplink into downlinks, with the reservations that they need.

Where only the backend keeps the duty cycle, a reservation covers every way in which its item can be sent,
because the item outlives the node that enqueued it. A server that has lost a gateway's acknowledgement sends
the item again after the next uplink, so an item expires before two uplinks can take it.
"""

from collections.abc import Sequence
from math import inf

from msgspec import Struct

from cuesta.domain.airtime import FRAME_CHARGE_DURATION_S, MAX_ITEM_LIFETIME_S
from cuesta.lorawan.airtime import DataRate, compute_downlink_airtime_s
from cuesta.lorawan.events import QueueUpdate, Reception, Uplink
from cuesta.protocol.fragment import MAX_FRAGMENT_BYTES, PORT
from cuesta.protocol.intervals import IDLE_INTERVAL_S, INTERVAL_JITTER
from cuesta.reconciler.airtime.gateways import Gateway, RanchGateways
from cuesta.reconciler.airtime.ledger import AirtimeAccount
from cuesta.reconciler.airtime.reservation import Reservation, build_reservation
from cuesta.reconciler.collars.state import CollarState
from cuesta.reconciler.downlinks.machine import Downlink, FragmentKey, Signal
from cuesta.reconciler.downlinks.sent_events import SENT_EVENT_TIMEOUT_S
from cuesta.reconciler.downlinks.tracker import DownlinkQueue, DownlinkTracker
from cuesta.reconciler.links.routes import Route, compute_min_sender_snr_db, list_possible_senders
from cuesta.reconciler.links.windows import Window, compute_charge_s, list_slowest_windows, list_windows
from cuesta.reconciler.settings import DeliverySettings

ITEM_LIFETIME_S = 9.0  # A collar's uplinks are at least 10 s apart.
# These times count from the earliest time of the next uplink. Each write begins before the last item expires.
_ADVANCE_OFFSETS_S = range(-4, 52, 7)


class Answer(Struct, gc=False):
    """How `uplink`, the latest of `collar`, can be answered."""

    collar: CollarState
    uplink: Uplink
    arrived_at: float  # The arrival time of the uplink's webhook.
    windows: tuple[Window, ...]
    candidates: Sequence[Reception]  # The network server considers these receptions, in this order.
    gateways: Sequence[Gateway]  # The gateways of `candidates`.
    routes: Sequence[Route] = ()  # There are none if no gateway has capacity.
    is_release: bool = False  # The answer is for an emergency release.


class Answers:
    def __init__(self, settings: DeliverySettings, gateways: RanchGateways, tracker: DownlinkTracker) -> None:
        self._settings = settings
        self._gateways = gateways
        self._tracker = tracker
        self._lifetime_s = max(ITEM_LIFETIME_S, settings.rx1_delay_s)
        self._has_separate_copies = False  # A webhook then names only one of the server's choices.

    def record_copy(self, collar: CollarState) -> None:
        if collar.has_separate_copies and self._settings.must_enforce_duty_cycle:
            self._has_separate_copies = True
            gateways = [self._gateways.table[reception.gateway_id] for reception in collar.receptions]
            for gateway in gateways:
                gateway.neighbours.update(gateways)

    def request_leases(self, collar: CollarState, now: float, is_release: bool) -> None:
        """Mark the accounts for an answer to `collar` as used, so that they are leased before its uplink."""
        gateways = self._gateways
        for reception in collar.receptions if gateways.table.is_leased else ():
            for window in list_slowest_windows(self._settings):
                account = gateways.use_account(gateways.table[reception.gateway_id], window.sub_band, now)
                # The smallest lease, like the reserve, is less than one slow fragment.
                airtime_s = compute_downlink_airtime_s(MAX_FRAGMENT_BYTES, DataRate(collar.spreading_factor))
                account.unpaid_airtime_s = max(account.unpaid_airtime_s, airtime_s)
                account.fragment_airtime_s = max(account.fragment_airtime_s, airtime_s)
                if is_release:
                    account.release_requested_at = max(account.release_requested_at, now)

    def add_downlink(self, answer: Answer, payload: bytes, fragment: FragmentKey | None = None) -> bool:
        """Return False if `payload` must not be enqueued, because it could exceed a duty cycle."""
        downlink = _build_downlink(answer, payload, fragment, answer.collar.uplink_at)
        must_enforce = self._settings.must_enforce_duty_cycle
        # After a late webhook, the item leaves with the next uplink, whose route nothing predicts.
        if not answer.routes or answer.collar.is_webhook_late:
            if not must_enforce:
                self._tracker.add_answer(downlink)
            return not must_enforce
        route = answer.routes[0]
        reservation = downlink.reservation = build_reservation(answer.routes)
        reservation.candidates = answer.gateways
        reservation.is_delayed = route.enqueue_delay_s > 0
        if must_enforce:
            can_expire = self._settings.profile.can_expire_items
            downlink.set_lifetime(self._lifetime_s if can_expire else MAX_ITEM_LIFETIME_S)
            reservation.uplink, reservation.is_emergency = answer.uplink, answer.is_release
            min_snr_db = (
                -inf
                if self._settings.profile.tries_all_gateways
                else compute_min_sender_snr_db(answer.uplink, self._gateways, answer.is_release)
            )
            reservation.airtimes_s = self._bound_airtimes(
                answer.collar, len(payload), not can_expire, min_snr_db
            )
            reservation.covers_later_uplinks = not can_expire
            reservation.charged_until = downlink.write_deadline + FRAME_CHARGE_DURATION_S
            if not reservation.fits_accounts(downlink.decided_at):
                return False
            if can_expire and answer.arrived_at < self._tracker.sent_events.late_until:
                self._add_advance_items(answer, payload, fragment)
                return True
        downlink.success_probability = route.success_probability
        downlink.gateway_id = route.gateway.gateway_id
        due_at = None
        if reservation.is_delayed:
            due_at = route.gateway.last_enqueue_at = answer.arrived_at + route.enqueue_delay_s
        self._tracker.add_answer(downlink, due_at)
        return True

    def settle_advance_items(
        self, queue: DownlinkQueue, collar: CollarState, uplink: Uplink, frame_gap: int
    ) -> None:
        """Keep only the airtime that the new `uplink`, and those that this node has missed, can have used."""
        missed_count = uplink.frame_counter - queue.advance_frame_counter
        timestamp = uplink.get_server_time(collar.uplink_at)
        items = queue.pop_advance_items()
        # Each write has deleted the earlier items.
        last_id = max((item.downlink_id for item in items if item.accepted_at < inf), default=0)
        for item in items[missed_count:] if frame_gap and missed_count >= 0 else ():
            if item.downlink_id < last_id or item.uplink_timestamp + item.lifetime_s < timestamp:
                item.apply_signal(Signal.EXPIRED_UNSENT)
            elif item.reservation and item.uplink_timestamp <= timestamp:  # A newer one can be sent later.
                item.reservation.limit_airtimes(self._bound_airtimes(collar, item.payload_bytes, False))

    def _add_advance_items(self, answer: Answer, payload: bytes, fragment: FragmentKey | None) -> None:
        """Enqueues miss their windows, so let successive items wait while the next uplink is expected."""
        collar = answer.collar
        interval_s = collar.uplink_interval_s
        if not 2 * ITEM_LIFETIME_S < interval_s < 2 * IDLE_INTERVAL_S:
            interval_s = IDLE_INTERVAL_S
        airtimes_s = self._bound_airtimes(collar, len(payload), covers_later_uplinks=True)
        for offset_s in _ADVANCE_OFFSETS_S:
            delay_s = interval_s * (1 - INTERVAL_JITTER) + offset_s
            item = _build_downlink(answer, payload, fragment, answer.arrived_at + delay_s)
            item.uplink_timestamp += delay_s
            item.set_lifetime(self._lifetime_s)
            item.success_probability = answer.routes[0].success_probability
            charged_until = item.write_deadline + FRAME_CHARGE_DURATION_S
            item.reservation = Reservation(
                (), airtimes_s, charged_until, covers_later_uplinks=True, is_emergency=answer.is_release
            )
            queue = self._tracker.add_answer(item, due_at=item.decided_at)
            queue.advance_items += (item,)
            queue.advance_frame_counter = answer.uplink.frame_counter + 1

    def _bound_airtimes(
        self, collar: CollarState, payload_bytes: int, covers_later_uplinks: bool, min_snr_db: float = -inf
    ) -> dict[AirtimeAccount, float]:
        """Return the most airtime that one frame to `collar` can take from each account."""
        settings, table = self._settings, self._gateways.table
        windows = list_windows(settings, collar.frequency_hz, collar.spreading_factor, collar.bandwidth_hz)
        gateways = [
            table[sender.gateway_id]
            for sender in list_possible_senders(collar.receptions)
            if sender.snr_db >= min_snr_db
        ]
        if covers_later_uplinks or self._has_separate_copies:
            gateways += [neighbour for gateway in gateways for neighbour in gateway.neighbours]
        airtimes_s = {}
        for window in list_slowest_windows(settings) if covers_later_uplinks else windows:
            for gateway in gateways:
                account = self._gateways.use_account(gateway, window.sub_band, collar.uplink_at)
                airtimes_s[account] = compute_charge_s(settings, window, payload_bytes)
        return airtimes_s


def _build_downlink(answer: Answer, payload: bytes, fragment: FragmentKey | None, time: float) -> Downlink:
    return Downlink(
        answer.uplink.dev_eui,
        decided_at=time,
        timeout_at=time + SENT_EVENT_TIMEOUT_S,
        payload_bytes=len(payload),
        request=QueueUpdate(answer.uplink.queue_address, PORT, payload, is_release=answer.is_release),
        fragment=fragment,
        uplink_timestamp=answer.uplink.get_server_time(answer.arrived_at),
    )
