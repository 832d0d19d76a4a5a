"""Keeps a ranch's gateways, reservations and device queues in step with what the network server reports."""

from msgspec import structs

from cuesta.lorawan.duty_cycle import HOUR_S
from cuesta.lorawan.events import DownlinkFailed, DownlinkSent, Join, Uplink
from cuesta.protocol.fragment import MAX_FRAGMENT_BYTES, PORT
from cuesta.reconciler.airtime.downlink_limit import record_outcome
from cuesta.reconciler.airtime.duty_cycle_guard import DutyCycleGuard
from cuesta.reconciler.airtime.gateways import RanchGateways
from cuesta.reconciler.airtime.ledger import MAX_ITEM_LIFETIME_S, TRANSMIT_DELAY_S, AirtimeClaim
from cuesta.reconciler.airtime.other_downlinks import JOIN_ACCEPT_PAYLOAD_BYTES, OtherDownlinks
from cuesta.reconciler.collars.state import CollarState
from cuesta.reconciler.collars.uplink_order import MAX_WEBHOOK_LATENCY_S
from cuesta.reconciler.downlinks.device_queues import DeviceQueues
from cuesta.reconciler.downlinks.reservations import Reservation, Reservations
from cuesta.reconciler.downlinks.sent_events import SentEvents
from cuesta.reconciler.links.routes import Router, Transmission
from cuesta.reconciler.links.windows import find_window, list_windows
from cuesta.reconciler.scheduling.scheduler import Opportunity
from cuesta.reconciler.settings import DeliverySettings

_MAX_EXPIRED_ITEM_COUNT = 3


class DownlinkAccounting:
    def __init__(self, settings: DeliverySettings, gateways: RanchGateways) -> None:
        self.sent_events = SentEvents()
        self.queues = DeviceQueues(self.sent_events, settings)
        self.router = Router(settings, gateways, self.sent_events)
        self.reservations = Reservations(settings, gateways, self.sent_events)
        # Without it, other downlinks are only predicted.
        self.other_downlinks = (
            OtherDownlinks(settings, gateways) if settings.reads_downlink_counters else None
        )
        self._settings = settings
        self._gateways = gateways
        self._guard = (
            DutyCycleGuard(settings, gateways, self.router) if settings.must_enforce_duty_cycle else None
        )
        self._joined_dev_euis: set[str] = set()
        self._timestamp_age_s = 0.0  # Of the latest uplink.
        self.is_uplink_delayed = False
        self._lagging_dev_euis: set[str] = set()

    def record_uplink(self, collar: CollarState) -> None:
        """Record the new uplink that `collar` reflects."""
        now = collar.uplink_at
        self.is_uplink_delayed = self._detect_delay(collar)
        self._gateways.record_receptions(collar.receptions, collar.last_seen_at)
        self.reservations.expire_reservations(now)
        if self._guard:
            self._guard.record_uplink(collar)
        if collar.record.dev_eui in self._joined_dev_euis:
            # No event has the route of a join accept. The session's first uplink has a similar one.
            self._joined_dev_euis.remove(collar.record.dev_eui)
            self._charge_other_downlink(collar, DownlinkSent("", now), JOIN_ACCEPT_PAYLOAD_BYTES)

    def record_answer(self, collar: CollarState, uplink: Uplink, frame_gap: int) -> None:
        """Call once it is decided whether a fragment answers the new `uplink`."""
        collar.order.queue_address = uplink.queue_address if self.queues.may_be_queued(uplink.dev_eui) else ""
        if self.other_downlinks:
            now, reservation = collar.uplink_at, self.reservations.get_reservation(uplink.dev_eui)
            claim = reservation.claim if reservation and reservation.offered_at == now else None
            missed_count = frame_gap - 1 if frame_gap else uplink.frame_counter
            self.other_downlinks.record_uplink(uplink, now, missed_count, claim)

    def record_copy(self, collar: CollarState, uplink: Uplink) -> None:
        """Record the further copy of its latest uplink that `collar` reflects."""
        if self._guard:
            self._guard.record_copy(collar)
        if self.other_downlinks:
            self.other_downlinks.record_copy(uplink, collar.receptions)

    def record_event(
        self, collar: CollarState, event: DownlinkSent | DownlinkFailed | Join, now: float
    ) -> None:
        dev_eui, clock_offset_s = event.dev_eui, collar.uplink_at - collar.uplink_timestamp
        if self.other_downlinks:
            self.other_downlinks.record_event(event, now, not isinstance(event, Join) and event.is_own(PORT))
        if isinstance(event, Join):
            self.queues.record_loss(dev_eui)
            if not self.other_downlinks:
                self._joined_dev_euis.add(dev_eui)
        elif isinstance(event, DownlinkFailed):
            if event.is_own(PORT):
                self.queues.record_loss(dev_eui)
            if event.reason == "DOWNLINK_GATEWAY":
                self.reservations.record_gateway_refusal(dev_eui, event.failed_at + clock_offset_s)
        elif (sent_at := event.sent_at + clock_offset_s) <= now + MAX_WEBHOOK_LATENCY_S:
            self._record_sent(collar, structs.replace(event, sent_at=sent_at) if clock_offset_s else event)

    def record_enqueue_failure(self, dev_eui: str, now: float) -> None:
        self.queues.record_loss(dev_eui)
        del self.queues.unsent_counts[dev_eui]
        self.reservations.record_enqueue_failure(dev_eui, now)

    def get_item_lifetime_s(self, dev_eui: str) -> float | None:
        if self._guard is None:
            return None
        is_late = self._guard.may_carry_over and (
            self.sent_events.are_enqueues_late
            or self.queues.unsent_counts[dev_eui] >= _MAX_EXPIRED_ITEM_COUNT
        )
        can_expire = self._settings.network_server == "chirpstack"
        return self._guard.select_lifetime_s(dev_eui, is_late) if can_expire else MAX_ITEM_LIFETIME_S

    def reserve_capacity(
        self, opportunity: Opportunity, payload_bytes: int, lifetime_s: float | None
    ) -> bool:
        """Return False if the fragment must not be enqueued, because it could exceed a duty cycle."""
        collar, routes, now = opportunity.delivery.collar, opportunity.routes, opportunity.now
        if self._guard and lifetime_s:
            if not routes or self.is_uplink_delayed:
                return False
            claim = self._guard.claim_airtime(
                collar, opportunity.candidates, opportunity.windows, payload_bytes, lifetime_s
            )
            if claim is None:
                return False
        elif routes and not self.is_uplink_delayed:
            airtimes_s = {
                route.gateway.get_account(route.window.sub_band): route.airtime_s for route in routes
            }
            claim = AirtimeClaim(airtimes_s, now + TRANSMIT_DELAY_S + HOUR_S)
        else:
            return True
        is_carried_over = lifetime_s == MAX_ITEM_LIFETIME_S
        self.reservations.add_reservation(
            collar.record.dev_eui,
            Reservation(now, payload_bytes, routes, claim, opportunity.candidates, is_carried_over),
        )
        return True

    def _detect_delay(self, collar: CollarState) -> bool:
        """Return whether the uplink's windows have closed. Two old timestamps in a row mean a wrong clock."""
        dev_eui, age_s = collar.record.dev_eui, collar.uplink_at - collar.uplink_timestamp
        previous_age_s, self._timestamp_age_s = max(self._timestamp_age_s, 0.0), age_s
        if age_s <= previous_age_s + MAX_WEBHOOK_LATENCY_S:
            self._lagging_dev_euis.discard(dev_eui)
            return False
        is_first = dev_eui not in self._lagging_dev_euis
        self._lagging_dev_euis.add(dev_eui)
        return is_first

    def _record_sent(self, collar: CollarState, event: DownlinkSent) -> None:
        self.sent_events.are_enabled = True
        if event.is_own(PORT):
            is_reserved = self.reservations.record_sent(event, collar.uplink_at)
            if (
                not is_reserved
                and event.sent_at >= collar.uplink_at
                and self.queues.is_withdrawn(event.dev_eui)
            ):
                self._charge_other_downlink(collar, event, MAX_FRAGMENT_BYTES)
            self.queues.record_sent(event.dev_eui, event.sent_at)
        elif not self.other_downlinks:
            self._charge_other_downlink(collar, event, MAX_FRAGMENT_BYTES)  # ChirpStack omits its length.

    def _charge_other_downlink(self, collar: CollarState, event: DownlinkSent, payload_bytes: int) -> None:
        settings = self._settings
        windows = list_windows(settings, collar.frequency_hz, collar.spreading_factor, collar.bandwidth_hz)
        window = find_window(settings, event) or next(iter(windows), None)
        candidates = self.router.list_candidates(collar.receptions, collar.spreading_factor)
        gateway_ids = [event.gateway_id] if event.gateway_id else [item.gateway_id for item in candidates]
        if not (window and gateway_ids):
            return
        gateways = [self._gateways.table[gateway_id] for gateway_id in gateway_ids]
        gateway = next(
            (each for each in gateways if each.get_free_frame_count(event.sent_at) >= 1), gateways[0]
        )
        self.reservations.charge_transmission(
            Transmission(gateway, window, event.sent_at, window.compute_airtime_s(payload_bytes))
        )
        if not settings.max_downlinks_per_minute and event.sent_at >= collar.uplink_at:
            record_outcome([each.limit_estimator for each in gateways], collar.uplink_at, is_sent=True)
