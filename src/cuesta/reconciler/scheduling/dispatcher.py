"""Decides which uplinks are answered, and with which fragment."""

from collections.abc import Sequence
from math import inf
from operator import attrgetter

from cuesta.delivery_states import WaitingReason
from cuesta.domain.timestamps import MAX_WEBHOOK_LATENCY_S
from cuesta.lorawan.events import Reception, Uplink
from cuesta.lorawan.regions import MAX_MAC_COMMAND_BYTES, MIN_PAYLOAD_LIMIT_BYTES
from cuesta.protocol.capabilities import MAX_DOWNLINK_BYTES
from cuesta.protocol.fragment import NO_HINT
from cuesta.protocol.report import TransferState
from cuesta.reconciler.airtime.gateways import SAMPLE_LIMIT, RanchGateways
from cuesta.reconciler.collars.state import CollarState
from cuesta.reconciler.downlinks.answers import Answer
from cuesta.reconciler.downlinks.machine import Downlink, FragmentKey
from cuesta.reconciler.downlinks.tracker import MAX_LATE_PUSH_DELAY_S, DownlinkTracker
from cuesta.reconciler.links.routes import MAX_RX2_WEBHOOK_AGE_S, list_candidates
from cuesta.reconciler.links.windows import Window, compute_duty_cycle_rate, list_windows
from cuesta.reconciler.network_move import ServerModel
from cuesta.reconciler.scheduling.airtime_scheduler import AirtimeScheduler
from cuesta.reconciler.scheduling.scheduler import GreedyScheduler, Scheduler, WindowScheduler
from cuesta.reconciler.settings import SchedulerName
from cuesta.reconciler.transfers.backlog import Backlog
from cuesta.reconciler.transfers.delivery import Delivery
from cuesta.reconciler.transfers.target_selection import select_target

_MIN_WAITING_MOVE_LEAD_S = 3600.0
# This many downlinks that are no fragments may await their sent events.
_MIN_IDLE_WINDOW = 3
_IDLE_WINDOW_PER_GATEWAY = 0.5

_get_gateway_id = attrgetter("gateway_id")


class Dispatcher:
    def __init__(self, server: ServerModel, gateways: RanchGateways, tracker: DownlinkTracker) -> None:
        self.gateways = gateways
        self.backlog = Backlog(gateways)
        self.select_server(server)
        self._tracker = tracker
        self._scheduler: Scheduler = {
            SchedulerName.AIRTIME: AirtimeScheduler(self.router),
            SchedulerName.GREEDY: GreedyScheduler(),
            SchedulerName.WINDOW: WindowScheduler(),
        }[server.settings.scheduler]
        self._first_uplink_at = inf
        self._idle_downlinks: list[Downlink] = []  # They are no fragments, and may await their sent events.

    def select_server(self, server: ServerModel) -> None:
        self._settings, self.router, self.answers = server.settings, server.router, server.answers

    def record_uplink(self, collar: CollarState, uplink: Uplink, frame_gap: int, elapsed_s: float) -> None:
        """Record the new uplink that `collar` reflects, `frame_gap` frames after the previous one."""
        uplink_at = collar.uplink_at
        if self._first_uplink_at == inf:
            self._first_uplink_at = uplink_at
        # A former owner can have answered a missed uplink, or a copy of the first one, with an unloaded edit.
        if (
            uplink_at < (late_push_until := self._first_uplink_at + MAX_LATE_PUSH_DELAY_S)
            and collar.record.last_seen_at
            and (frame_gap != 1 or not collar.uplink_interval_s)
            and not self._settings.profile.can_delete_items
        ):
            inherited = self._tracker.inherit_queue(uplink.dev_eui, address="")
            inherited.late_push_until = max(inherited.late_push_until, late_push_until)
        collar.uplink_interval_s = elapsed_s / (frame_gap or 1)
        if uplink_at != collar.uplink_timestamp or collar.timestamp_age_s:
            _detect_late_webhook(collar)
        else:
            collar.is_webhook_late = False
        self.gateways.record_receptions(
            collar.receptions, frame_gap, collar.last_seen_at, collar.is_webhook_late
        )
        self._tracker.expire_downlinks(uplink_at)
        if queue := self._tracker.queues.get(uplink.dev_eui):
            if queue.late_push_until:
                queue.expect_late_push(uplink_at)
            if queue.advance_items:
                self.answers.settle_advance_items(queue, collar, uplink, frame_gap)
            queue.record_uplink(collar.uplink_timestamp, self._tracker.sent_events.are_enabled)

    def update_target(self, collar: CollarState) -> None:
        """Start, replace or end the collar's delivery."""
        dev_eui = collar.record.dev_eui
        target = select_target(collar)
        delivery = self.backlog.by_collar.get(dev_eui)
        if target and delivery and (target is delivery.assignment or target == delivery.assignment):
            return
        if target or delivery:
            self.end_delivery(dev_eui)
        if target:
            previous = delivery
            delivery = Delivery(collar, target, self._settings.encoding)
            if previous:
                delivery.inherit_queue_position(previous)
            if target.version not in self.backlog.by_version:
                self._tracker.sent_events.late_until = 0.0  # A few faulty collars must not delay a new edit.
            self.backlog.add_delivery(delivery)
            self._scheduler.add_delivery(delivery)
            self.answers.request_leases(
                collar, max(target.assigned_at, collar.uplink_at), _is_release(delivery)
            )
            # Without the database, a standby adds each collar only at that collar's first uplink.
            if collar.last_seen_at and not collar.uplink_at and target.assigned_at < self._first_uplink_at:
                self._tracker.inherit_queue(dev_eui, address="")

    def end_delivery(self, dev_eui: str) -> None:
        self.backlog.remove_delivery(dev_eui)
        self._tracker.supersede_queue(dev_eui)

    def update_delivery(self, collar: CollarState, previous_timestamp: float) -> Delivery | None:
        """Apply a new report, which `collar` already reflects. Return the delivery that should answer it."""
        dev_eui = collar.record.dev_eui
        now = collar.uplink_at
        if collar.record.assignments or collar.may_have_lost_storage() or dev_eui in self.backlog.by_collar:
            self.update_target(collar)
        delivery = self.backlog.by_collar.get(dev_eui)
        if delivery is None:
            return None
        delivery.apply_progress(self._tracker.estimate_arrival(dev_eui, previous_timestamp), now)
        delivery.withdraw_expected_uplinks()
        if self._tracker.get_queue(dev_eui).is_rejected:
            delivery.flag_not_receiving(now)
        if now < delivery.retry_at:
            delivery.waiting_reason = WaitingReason.BACKING_OFF
            return None
        return delivery

    def offer_idle_payload(
        self,
        collar: CollarState,
        uplink: Uplink,
        payload: bytes,
        *,
        is_urgent: bool = False,
        may_skip_delivery: bool = False,
    ) -> bool:
        """Answer the new `uplink` with `payload` if no fence needs the collar's queue or its gateway.

        A payload that `is_urgent` also uses a busy gateway, and precedes a move that can wait.
        `may_skip_delivery` says that no fragment can answer `uplink` anyway.
        """
        delivery = None if may_skip_delivery else self.backlog.by_collar.get(uplink.dev_eui)
        if (
            (delivery and not (is_urgent and _can_wait(delivery)))
            or collar.is_webhook_late
            or self._tracker.get_queue(uplink.dev_eui).carried_over
        ):
            return False
        answer = self._prepare_answer(collar, uplink, collar.receptions, collar.uplink_at)
        if not answer.windows or len(payload) > self._compute_payload_limit(collar, answer.windows):
            return False
        answer.routes = self.router.predict_routes(
            answer.candidates, answer.windows, len(payload), collar.uplink_at, may_delay=False
        )
        is_idle = all(
            route.gateway.is_idle(answer.windows[-1].sub_band, route.start) for route in answer.routes
        )
        if not (answer.routes and (is_urgent or (is_idle and self._has_idle_window(collar.uplink_at)))):
            return False
        is_added = self.answers.add_downlink(answer, payload)
        if is_added and not self._settings.profile.can_expire_items:
            self._idle_downlinks += self._tracker.get_queue(uplink.dev_eui).downlinks[-1:]
        return is_added

    def _has_idle_window(self, now: float) -> bool:
        """The Things Stack schedules one item at a time, and keeps retrying those for which it was late."""
        sent_events = self._tracker.sent_events
        self._idle_downlinks = [
            downlink
            for downlink in self._idle_downlinks
            if downlink.sent_timestamp is None and now < downlink.timeout_at
        ]
        max_count = _MIN_IDLE_WINDOW + self.gateways.heard_count * _IDLE_WINDOW_PER_GATEWAY
        if sent_events.are_enqueues_late:
            max_count = 1
        return not sent_events.are_enabled or len(self._idle_downlinks) < max_count

    def limit_payload(self, delivery: Delivery, windows: Sequence[Window]) -> None:
        collar = delivery.collar
        is_unlimited = self._settings.large_fragments and not (collar.status or collar.announced_capabilities)
        limit = MAX_DOWNLINK_BYTES if is_unlimited else collar.capabilities.max_downlink_bytes
        delivery.set_payload_limit(min(limit, self._compute_payload_limit(collar, windows)))

    def _compute_payload_limit(self, collar: CollarState, windows: Sequence[Window]) -> int:
        """An item that cannot be deleted must fit beside MAC commands, or they could block its queue."""
        profile = self._settings.profile
        limit = windows[0].payload_limit
        if profile.can_delete_items and not self._tracker.get_queue(collar.record.dev_eui).is_displaced:
            return limit
        frame_limit = max(limit, windows[-1].payload_limit) if profile.selects_window else limit
        return min(limit, max(frame_limit - MAX_MAC_COMMAND_BYTES, MIN_PAYLOAD_LIMIT_BYTES))

    def _prepare_answer(
        self, collar: CollarState, uplink: Uplink, receptions: Sequence[Reception], arrived_at: float
    ) -> Answer:
        settings = self._settings
        windows = list_windows(settings, uplink.frequency_hz, uplink.spreading_factor, uplink.bandwidth_hz)
        candidates = list_candidates(settings, receptions, uplink.spreading_factor)
        gateways = list(map(self.gateways.table.__getitem__, map(_get_gateway_id, candidates)))
        return Answer(collar, uplink, arrived_at, windows, candidates, gateways)

    def offer_fragment(
        self, delivery: Delivery, uplink: Uplink, receptions: Sequence[Reception], arrived_at: float
    ) -> WaitingReason:
        answer = self._prepare_answer(delivery.collar, uplink, receptions, arrived_at)
        answer.is_release = _is_release(delivery)
        if answer.windows:
            self.limit_payload(delivery, answer.windows)
        elif self._settings.is_outside_region(uplink.frequency_hz):
            return WaitingReason.WRONG_REGION
        transfer = delivery.plan.transfer
        queue = self._tracker.get_queue(delivery.collar.record.dev_eui)
        missing_indices = delivery.list_missing_fragments(transfer)
        self.backlog.update_gateway_totals(delivery, len(missing_indices))
        fragment = FragmentKey(transfer, missing_indices[0])
        hint = NO_HINT
        if queue.carried_over and queue.carried_over.fragment == fragment:
            return WaitingReason.DOWNLINK_QUEUED
        # Without radio metadata there is nothing to schedule on, and the network server decides alone.
        if answer.windows and receptions:
            if delivery.condition is None:
                for gateway in answer.gateways:
                    gateway.fragment_needed_at = delivery.collar.uplink_at
            is_prompt = arrived_at - delivery.collar.uplink_at < MAX_RX2_WEBHOOK_AGE_S
            self._predict_routes(delivery, answer, is_prompt and not queue.may_hold_fragment(fragment))
            for route in answer.routes:
                route.gateway.neighbours.update(
                    [self.gateways.table[reception.gateway_id] for reception in receptions]
                )
            if not (answer.candidates and self._scheduler.admit(delivery, answer)):
                return _explain_refusal(answer, has_airtime=bool(answer.routes))
            if self._settings.poll_hints:
                hint = self._scheduler.choose_hint(delivery, answer)
        if not self.answers.add_downlink(answer, delivery.build_payload(missing_indices[0], hint), fragment):
            return _explain_refusal(answer, has_airtime=False)
        delivery.collar.record_hint(hint)
        return WaitingReason.DOWNLINK_QUEUED

    def _predict_routes(self, delivery: Delivery, answer: Answer, may_delay: bool) -> None:
        payload_bytes = delivery.plan.payload_bytes
        answer.routes = self.router.predict_routes(
            answer.candidates,
            answer.windows,
            payload_bytes,
            delivery.collar.uplink_at,
            may_delay,
            answer.is_release,
        )
        if (gateway := delivery.gateway) and (answer.routes or not gateway.duty_cycle_interval_s.value):
            interval_s = 1 / compute_duty_cycle_rate(self._settings, answer.windows, payload_bytes)
            gateway.duty_cycle_interval_s.add_sample(interval_s, SAMPLE_LIMIT)


def _is_release(delivery: Delivery) -> bool:
    """A removal takes the role of an unconfirmed release, unless an immediate fence has followed that."""
    target, record = delivery.assignment, delivery.collar.record
    if target.is_release or target.fence.rings or target not in record.assignments:
        return target.is_release
    earlier = [
        superseded
        for superseded in record.superseded
        if superseded.is_release or (superseded.fence.rings and not superseded.activate_at)
    ]
    return bool(earlier) and earlier[-1].is_release


def _can_wait(delivery: Delivery) -> bool:
    """Return whether `delivery` is of a distant move, and has no partial transfer that a payload discards."""
    collar = delivery.collar
    is_distant = (delivery.assignment.activate_at or 0) > collar.uplink_at + _MIN_WAITING_MOVE_LEAD_S
    return is_distant and collar.progress.state is not TransferState.RECEIVING


def _explain_refusal(answer: Answer, has_airtime: bool) -> WaitingReason:
    if not answer.candidates:
        return WaitingReason.NO_GATEWAY
    if answer.collar.is_webhook_late:
        return WaitingReason.LATE_WEBHOOK
    return WaitingReason.YIELDED if has_airtime else WaitingReason.NO_AIRTIME


def _detect_late_webhook(collar: CollarState) -> None:
    """An old timestamp means a late webhook, unless the collar's last was as old: then a clock is wrong."""
    age_s = collar.uplink_at - collar.uplink_timestamp
    increase_s = age_s - collar.timestamp_age_s
    collar.timestamp_age_s = age_s
    collar.is_webhook_late = (abs(increase_s) if age_s > 0 else increase_s) > MAX_WEBHOOK_LATENCY_S
