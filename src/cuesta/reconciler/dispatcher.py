"""Turns the uplinks of collars with fragments to receive into updates of their downlink queues."""

from collections.abc import Sequence

from cuesta.lorawan.events import QueueUpdate, Reception, Uplink
from cuesta.protocol.capabilities import MAX_DOWNLINK_BYTES
from cuesta.protocol.fragment import NO_HINT
from cuesta.reconciler.airtime_scheduler import AirtimeScheduler
from cuesta.reconciler.backlog import Backlog
from cuesta.reconciler.collar import CollarState
from cuesta.reconciler.delivery import Delivery
from cuesta.reconciler.device_queues import DeviceQueues
from cuesta.reconciler.downlink_routes import Router
from cuesta.reconciler.gateways import GatewayTable
from cuesta.reconciler.scheduler import GreedyScheduler, Opportunity, Scheduler, WindowScheduler
from cuesta.reconciler.sent_events import SentEvents
from cuesta.reconciler.settings import DeliverySettings, SchedulerName
from cuesta.reconciler.target_selection import select_target
from cuesta.reconciler.uplink_loss import UplinkLossModel
from cuesta.reconciler.windows import list_windows

_SCHEDULERS: dict[SchedulerName, type[Scheduler]] = {
    SchedulerName.AIRTIME: AirtimeScheduler,
    SchedulerName.GREEDY: GreedyScheduler,
    SchedulerName.WINDOW: WindowScheduler,
}


class Dispatcher:
    def __init__(self, settings: DeliverySettings) -> None:
        self.gateways = GatewayTable(settings)
        self.backlog = Backlog(self.gateways)
        self.sent_events = SentEvents()
        self.queues = DeviceQueues(self.sent_events)
        self.router = Router(settings, self.gateways, self.sent_events)
        self.loss_model = UplinkLossModel()
        self._settings = settings
        self._scheduler = _SCHEDULERS[settings.scheduler]()

    def measure_link(self, collar: CollarState, frame_gap: int) -> None:
        """Record the new uplink that `collar` reflects, `frame_gap` frames after the previous one."""
        if not collar.receptions:
            return
        for reception in reversed(collar.receptions):  # Ends with the strongest.
            gateway = self.gateways[reception.gateway_id]
            if collar.last_seen_at > gateway.last_seen_at:
                gateway.last_seen_at = collar.last_seen_at
        self.loss_model.record_uplink(collar.link, gateway.frame_gap, reception.signal_dbm, frame_gap)

    def update_target(self, collar: CollarState, now: float) -> QueueUpdate | None:
        """Start, replace or end the collar's delivery. Return the removal of an obsolete fragment."""
        dev_eui = collar.record.dev_eui
        target = select_target(collar, now)
        delivery = self.backlog.by_collar.get(dev_eui)
        if target and delivery and target == delivery.assignment:
            return None
        removal = self.end_delivery(dev_eui)
        if target:
            self.backlog.add_delivery(Delivery(collar, target, self._settings.encoding))
        return removal

    def end_delivery(self, dev_eui: str) -> QueueUpdate | None:
        self.backlog.remove_delivery(dev_eui)
        return self.queues.flush(dev_eui)

    def dispatch(
        self, collar: CollarState, uplink: Uplink, receptions: Sequence[Reception], previous_uplink_at: float
    ) -> QueueUpdate | None:
        """Answer a new uplink, which `collar` already reflects."""
        now = uplink.received_at
        removal = self.update_target(collar, now)
        delivery = self.backlog.by_collar.get(uplink.dev_eui)
        if delivery is None:
            return removal
        delivery.apply_progress(
            self.queues.get_sent_success_probability(uplink.dev_eui, previous_uplink_at), now
        )
        if now < delivery.retry_at:
            return self.queues.flush(uplink.dev_eui)
        return self._offer_fragment(delivery, uplink, receptions) or removal

    def _offer_fragment(
        self, delivery: Delivery, uplink: Uplink, receptions: Sequence[Reception]
    ) -> QueueUpdate | None:
        settings, now = self._settings, uplink.received_at
        windows = list_windows(settings, uplink.frequency_hz, uplink.spreading_factor, uplink.bandwidth_hz)
        if windows:
            collar = delivery.collar
            is_unlimited = settings.large_fragments and not (collar.status or collar.announced_capabilities)
            limit = MAX_DOWNLINK_BYTES if is_unlimited else collar.capabilities.max_downlink_bytes
            delivery.set_payload_limit(min(limit, windows[0].payload_limit))
        plan = delivery.plan
        missing_indices = delivery.list_missing_fragments(plan.transfer)
        self.backlog.update_gateway_totals(delivery, len(missing_indices))
        hint, routes = NO_HINT, []
        # Without radio metadata there is nothing to schedule on, and the network server decides alone.
        if windows and receptions:
            candidates = self.router.list_candidates(receptions, windows[0])
            routes = self.router.predict_routes(candidates, windows, plan.payload_bytes, now)
            frames_per_uplink = self.loss_model.estimate_frames_per_uplink(delivery.collar.link)
            opportunity = Opportunity(
                delivery,
                now,
                frames_per_uplink,
                windows,
                candidates,
                routes,
                settings,
                len(self.backlog.by_version[delivery.assignment.version]),
            )
            if not self._scheduler.admit(opportunity):
                return self.queues.flush(uplink.dev_eui)
            self.router.reserve_routes(uplink.dev_eui, routes, windows, plan.payload_bytes)
            if settings.poll_hints:
                hint = self._scheduler.choose_hint(opportunity)
        success_probability = routes[0].success_probability if routes else 0.0
        if not self.queues.offer(uplink, (plan.transfer, missing_indices[0]), success_probability):
            return None
        payload = delivery.build_payload(missing_indices[0], hint)
        return QueueUpdate(uplink.queue_address, uplink.port, payload)
