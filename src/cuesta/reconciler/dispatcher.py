"""Turns the uplinks of collars with fragments to receive into updates of their downlink queues."""

from collections import Counter
from math import inf

from cuesta.lorawan.events import QueueUpdate, Reception, Uplink
from cuesta.protocol.fragment import NO_HINT
from cuesta.reconciler.collar import CollarState
from cuesta.reconciler.delivery import Delivery
from cuesta.reconciler.device_queues import DeviceQueues
from cuesta.reconciler.gateways import GatewayLoad, GatewayModel, compute_signal_dbm
from cuesta.reconciler.scheduler import SCHEDULERS, Opportunity
from cuesta.reconciler.settings import DeliverySettings
from cuesta.reconciler.uplink_loss import UplinkLossModel


class Dispatcher:
    def __init__(self, settings: DeliverySettings) -> None:
        self.deliveries: dict[str, Delivery] = {}
        self.queues = DeviceQueues()
        self.gateway_model = GatewayModel(settings)
        self.loss_model = UplinkLossModel()
        self._settings = settings
        self._scheduler = SCHEDULERS[settings.scheduler]()

    def record_uplink(self, collar: CollarState, uplink: Uplink) -> None:
        """Measure the link with a new uplink, which `collar` does not reflect yet."""
        best_gateway, best_signal_dbm = None, -inf
        for reception in uplink.receptions:
            gateway = self.gateway_model.get_gateway(reception.gateway_id)
            if uplink.received_at > gateway.last_seen_at:
                gateway.last_seen_at = uplink.received_at
            if (signal_dbm := compute_signal_dbm(reception)) > best_signal_dbm:
                best_gateway, best_signal_dbm = gateway, signal_dbm
        if best_gateway:
            frame_gap = 0 if collar.frame_counter is None else uplink.frame_counter - collar.frame_counter
            self.loss_model.record_uplink(collar.link, best_gateway.frame_gap, best_signal_dbm, frame_gap)

    def update_target(self, collar: CollarState, now: float) -> QueueUpdate | None:
        """Start, replace or end the collar's delivery. Return the removal of an obsolete fragment."""
        dev_eui = collar.record.dev_eui
        target = collar.select_target(now)
        delivery = self.deliveries.get(dev_eui)
        if target and delivery and target.version == delivery.assignment.version:
            return None
        removal = self.end_delivery(dev_eui)
        if target:
            self.deliveries[dev_eui] = Delivery(collar, target, self._settings.encoding)
        return removal

    def end_delivery(self, dev_eui: str) -> QueueUpdate | None:
        self.deliveries.pop(dev_eui, None)
        return self.queues.flush(dev_eui)

    def dispatch(
        self, collar: CollarState, uplink: Uplink, receptions: list[Reception], previous_uplink_at: float
    ) -> QueueUpdate | None:
        """Answer a new uplink, which `collar` already reflects."""
        now = uplink.received_at
        removal = self.update_target(collar, now)
        delivery = self.deliveries.get(uplink.dev_eui)
        if delivery is None:
            return removal
        delivery.apply_progress(
            self.queues.get_sent_success_probability(uplink.dev_eui, previous_uplink_at), now
        )
        if now < delivery.retry_at:
            return self.queues.flush(uplink.dev_eui)
        return self._offer_fragment(delivery, uplink, receptions) or removal

    def list_gateway_loads(self, now: float) -> list[GatewayLoad]:
        collar_counts: Counter[str] = Counter()
        fragment_counts: Counter[str] = Counter()
        for delivery in self.deliveries.values():
            if reception := delivery.collar.get_best_reception():
                collar_counts[reception.gateway_id] += 1
                fragment_counts[reception.gateway_id] += len(delivery.list_missing_fragments())
        limit = self._settings.max_downlinks_per_minute
        loads = []
        for gateway_id, gateway in self.gateway_model.gateways.items():
            rate = gateway.get_downlinks_per_minute(now)
            utilization = max(rate / limit if limit else 0.0, gateway.budget.get_duty_cycle_utilization(now))
            loads.append(
                GatewayLoad(
                    gateway_id=gateway_id,
                    last_seen_at=gateway.last_seen_at,
                    pending_collar_count=collar_counts[gateway_id],
                    pending_fragment_count=fragment_counts[gateway_id],
                    downlinks_per_minute=rate,
                    utilization=min(utilization, 1.0),
                    uplink_delivery_ratio=1 / gateway.frame_gap.value,
                )
            )
        return loads

    def _offer_fragment(
        self, delivery: Delivery, uplink: Uplink, receptions: list[Reception]
    ) -> QueueUpdate | None:
        model = self.gateway_model
        rx1_channel = model.get_rx1_channel(uplink.frequency_hz, uplink.spreading_factor, uplink.bandwidth_hz)
        if rx1_channel and self._settings.large_fragments:
            delivery.set_payload_limit(model.get_payload_limit(rx1_channel))
        plan = delivery.plan
        missing_indices = delivery.list_missing_fragments()
        fragment_key = plan.transfer, missing_indices[0]
        hint, routes = NO_HINT, []
        # Without radio metadata there is nothing to schedule on, and the network server decides alone.
        if rx1_channel and receptions:
            routes = model.predict_routes(receptions, rx1_channel, plan.payload_bytes, uplink.received_at)
            success_probabilities = {
                reception.gateway_id: model.predict_success(reception, rx1_channel)
                for reception in model.list_candidates(receptions, rx1_channel)
            }
            opportunity = Opportunity(
                delivery,
                uplink.received_at,
                len(missing_indices),
                self.loss_model.estimate_frames_per_uplink(delivery.collar.link),
                success_probabilities,
                routes,
            )
            if not self._scheduler.admit(opportunity):
                return self.queues.flush(uplink.dev_eui)
            model.record_attempt(uplink.dev_eui, routes)
            if self._settings.poll_hints:
                hint = self._scheduler.choose_hint(opportunity)
        if not self.queues.offer(uplink, fragment_key, routes[0].success_probability if routes else 0.0):
            return None
        payload = plan.build_payload(delivery.collar.record.key, uplink.dev_eui, missing_indices[0], hint)
        return QueueUpdate(uplink.queue_address, uplink.port, payload)
