"""Turns the uplinks of collars with fragments to receive into updates of their downlink queues."""

from collections.abc import Sequence

from msgspec import structs

from cuesta.lorawan.events import QueueUpdate, Reception, Uplink
from cuesta.protocol.capabilities import MAX_DOWNLINK_BYTES
from cuesta.protocol.fragment import NO_HINT, TIMED_HINT_BYTES, remove_timing
from cuesta.reconciler.airtime.gateways import RanchGateways
from cuesta.reconciler.collars.state import CollarState
from cuesta.reconciler.downlinks.device_queues import QueueItem
from cuesta.reconciler.downlinks.downlink_accounting import DownlinkAccounting
from cuesta.reconciler.links.uplink_loss import UplinkLossModel
from cuesta.reconciler.links.windows import Window, compute_duty_cycle_rate, list_windows
from cuesta.reconciler.scheduling.airtime_scheduler import AirtimeScheduler
from cuesta.reconciler.scheduling.scheduler import GreedyScheduler, Opportunity, Scheduler, WindowScheduler
from cuesta.reconciler.settings import DeliverySettings, SchedulerName
from cuesta.reconciler.transfers.backlog import Backlog
from cuesta.reconciler.transfers.delivery import Delivery
from cuesta.reconciler.transfers.target_selection import select_target

_SCHEDULERS: dict[SchedulerName, type[Scheduler]] = {
    SchedulerName.AIRTIME: AirtimeScheduler,
    SchedulerName.GREEDY: GreedyScheduler,
    SchedulerName.WINDOW: WindowScheduler,
}


# MAC commands take up to this much of a frame, and the network server then defers an item that no longer
# fits.
_MAX_MAC_COMMAND_BYTES = 15
_DISPLACED_ITEM_COUNT = 3  # A command that the collar answers displaces only one.
_RATE_SAMPLE_LIMIT = 30


class Dispatcher:
    def __init__(self, settings: DeliverySettings, gateways: RanchGateways) -> None:
        self.gateways = gateways
        self.backlog = Backlog(gateways)
        self.accounting = DownlinkAccounting(settings, gateways)
        self.router = self.accounting.router
        self.loss_model = UplinkLossModel()
        self._queues = self.accounting.queues
        self._settings = settings
        self._scheduler = _SCHEDULERS[settings.scheduler]()
        self._displaced_dev_euis: set[str] = set()  # Their fragments must leave room for MAC commands.
        self._has_uplinks = False

    def measure_link(self, collar: CollarState, frame_gap: int) -> None:
        """Record the new uplink that `collar` reflects, `frame_gap` frames after the previous one."""
        self._has_uplinks = True
        self.accounting.record_uplink(collar)
        if collar.receptions:
            reception = collar.receptions[0]
            gateway = self.gateways.table[reception.gateway_id]
            self.loss_model.record_uplink(collar.link, gateway.frame_gap, reception.signal_dbm, frame_gap)

    def update_target(self, collar: CollarState) -> QueueUpdate | None:
        """Start, replace or end the collar's delivery. Return the removal of an obsolete fragment."""
        dev_eui = collar.record.dev_eui
        target = select_target(collar)
        delivery = self.backlog.by_collar.get(dev_eui)
        if target and delivery and target == delivery.assignment:
            return None
        removal = self.end_delivery(dev_eui)
        if target:
            previous, delivery = delivery, Delivery(collar, target, self._settings.encoding)
            if previous:
                delivery.inherit_queue_position(previous)
            self.backlog.add_delivery(delivery)
            self._scheduler.add_delivery(delivery)
            if collar.last_seen_at and not self._has_uplinks:
                self._queues.inherited_dev_euis.add(dev_eui)
        return removal

    def end_delivery(self, dev_eui: str) -> QueueUpdate | None:
        self.backlog.remove_delivery(dev_eui)
        self._displaced_dev_euis.discard(dev_eui)
        del self._queues.unsent_counts[dev_eui]
        return self._queues.flush(dev_eui, is_obsolete=True)

    def dispatch(
        self, collar: CollarState, uplink: Uplink, receptions: Sequence[Reception], previous_uplink_at: float
    ) -> QueueUpdate | None:
        """Answer a new uplink, which `collar` already reflects."""
        now = uplink.received_at
        removal = self.update_target(collar)
        delivery = self.backlog.by_collar.get(uplink.dev_eui)
        if delivery is None:
            return removal
        delivery.apply_progress(
            self._queues.get_sent_success_probability(uplink.dev_eui, previous_uplink_at), now
        )
        if now < delivery.retry_at:
            return self._queues.flush(uplink.dev_eui)
        update = self._offer_fragment(delivery, uplink, receptions)
        if update and removal:
            return structs.replace(update, may_be_queued=True, must_replace=True)
        return update or removal

    def _offer_fragment(
        self, delivery: Delivery, uplink: Uplink, receptions: Sequence[Reception]
    ) -> QueueUpdate | None:
        settings, queues, dev_eui, now = self._settings, self._queues, uplink.dev_eui, uplink.received_at
        windows = list_windows(settings, uplink.frequency_hz, uplink.spreading_factor, uplink.bandwidth_hz)
        if windows:
            self.limit_payload(delivery, windows)
        plan = delivery.plan
        missing_indices = delivery.list_missing_fragments(plan.transfer)
        self.backlog.update_gateway_totals(delivery, len(missing_indices))
        item = QueueItem(uplink.queue_address, uplink.port, (plan.transfer, missing_indices[0]), now)
        if lifetime_s := self.accounting.get_item_lifetime_s(dev_eui):
            item.expires_at = now + lifetime_s
        item.has_waited = queues.must_wait(dev_eui, item)
        if item.has_waited and lifetime_s:  # Its airtime is paid, and it is too late to remove it.
            queues.record_loss(dev_eui)
            return None
        hint = NO_HINT
        # Without radio metadata there is nothing to schedule on, and the network server decides alone.
        if windows and receptions:
            opportunity = self._build_opportunity(delivery, item, receptions, windows)
            if not (opportunity.candidates and self._scheduler.admit(opportunity)):
                return queues.flush(dev_eui)
            if settings.poll_hints:
                hint = self._scheduler.choose_hint(opportunity)
            payload_bytes = plan.payload_bytes + TIMED_HINT_BYTES * (hint != remove_timing(hint))
            if not self.accounting.reserve_capacity(opportunity, payload_bytes, lifetime_s):
                return queues.flush(dev_eui)
            if opportunity.routes:
                item.success_probability = opportunity.routes[0].success_probability
        may_be_queued = queues.may_be_queued(dev_eui)
        queues.record_offer(dev_eui, item)
        if item.has_waited:
            return None
        payload = delivery.build_payload(missing_indices[0], hint)
        delivery.collar.record_hint(hint)
        expires_at = lifetime_s and delivery.collar.uplink_timestamp + lifetime_s
        must_replace = dev_eui in self._displaced_dev_euis
        return QueueUpdate(item.queue_address, item.port, payload, may_be_queued, expires_at, must_replace)

    def limit_payload(self, delivery: Delivery, windows: Sequence[Window]) -> None:
        settings, collar, dev_eui = self._settings, delivery.collar, delivery.collar.record.dev_eui
        is_unlimited = settings.large_fragments and not (collar.status or collar.announced_capabilities)
        limit = MAX_DOWNLINK_BYTES if is_unlimited else collar.capabilities.max_downlink_bytes
        if self._queues.unsent_counts[dev_eui] >= _DISPLACED_ITEM_COUNT:
            self._displaced_dev_euis.add(dev_eui)
        if dev_eui in self._displaced_dev_euis:
            # The Things Stack uses any window that fits. ChirpStack requires the first.
            usable_windows = windows if settings.network_server == "tts" else windows[:1]
            limit = min(
                limit, max(window.payload_limit for window in usable_windows) - _MAX_MAC_COMMAND_BYTES
            )
        delivery.set_payload_limit(min(limit, windows[0].payload_limit))

    def _build_opportunity(
        self,
        delivery: Delivery,
        item: QueueItem,
        receptions: Sequence[Reception],
        windows: tuple[Window, ...],
    ) -> Opportunity:
        collar, payload_bytes = delivery.collar, delivery.plan.payload_bytes
        candidates = self.router.list_candidates(receptions, collar.spreading_factor)
        is_queue_empty = not self._queues.may_hold_fragment(collar.record.dev_eui, item.fragment_key)
        routes = self.router.predict_routes(
            candidates, windows, payload_bytes, collar.uplink_at, is_queue_empty
        )
        for route in routes:
            route.gateway.neighbours.update(self.gateways.table[item.gateway_id] for item in receptions)
        if (gateway := delivery.gateway) and (routes or not gateway.duty_cycle_interval_s.sample_count):
            interval_s = 1 / compute_duty_cycle_rate(self._settings, windows, payload_bytes)
            gateway.duty_cycle_interval_s.add_sample(interval_s, _RATE_SAMPLE_LIMIT)
        return Opportunity(
            delivery,
            collar.uplink_at,
            self.loss_model.estimate_frames_per_uplink(collar.link),
            windows,
            payload_bytes,
            candidates,
            routes,
            self.router,
            self.gateways.table,
            len(self.backlog.by_version[delivery.assignment.version]),
            self.accounting.is_uplink_delayed,
        )
