"""The default policy: spend each gateway's scarce downlinks where they shorten the rollout most.

A gateway's capacity cannot be saved up, and a collar that is refused may not be heard again for 300 s. So an
uplink is refused only if its downlink would probably be lost, or if collars of higher priority, of any ranch,
are expected before the gateway has another slot. journal/scheduler-ablation.md has the gain of each rule.
"""

from math import inf, log

from cuesta.lorawan.duty_cycle import MINUTE_S
from cuesta.protocol.fragment import PollHint
from cuesta.protocol.intervals import IDLE_INTERVAL_S, INTERVAL_JITTER, TRANSFER_INTERVAL_S
from cuesta.reconciler.airtime.gateways import Gateway
from cuesta.reconciler.downlinks.answers import Answer
from cuesta.reconciler.links.routes import Route, Router
from cuesta.reconciler.scheduling.expected_uplinks import ExpectedUplink
from cuesta.reconciler.scheduling.poll_hints import choose_hint
from cuesta.reconciler.scheduling.scheduler import Scheduler
from cuesta.reconciler.transfers.delivery import Delivery

# Priority is first in, first out by edit, which keeps a herd together. Its unit is a second of waiting.
SUCCESS_WEIGHT_S = 500.0  # This weight multiplies the logarithm of the probability that the downlink arrives.
# An uplink yields a gateway's last slot if the expected uplinks lead it by more than this in sum.
YIELD_THRESHOLD_S = 300.0
MAX_LEAD_S = 3000.0
# This many slots are kept free for each urgent uplink that is expected within a minute, up to the maximum.
URGENT_SLOT_COUNT = 6.0
MAX_URGENT_SLOT_COUNT = 12
URGENT_TOLERANCE = 0.1
MIN_FALLBACK_SUCCESS = 0.4  # This applies to any gateway but the collar's best.
MIN_SUCCESS = 0.05


class AirtimeScheduler(Scheduler):
    def __init__(self, router: Router) -> None:
        self._router = router

    def add_delivery(self, delivery: Delivery) -> None:
        """Expect the first uplink of a collar that needs unicast. Only an urgent one makes others yield."""
        status, gateway = delivery.collar.status, delivery.gateway
        if not gateway or (status and status.group_label and status.has_valid_time):
            return
        if delivery.is_urgent:
            _expect_uplink(delivery, gateway, IDLE_INTERVAL_S, 1.0)
        elif gateway.schedule.last_group_frame_at > -inf:
            _expect_uplink(delivery, gateway, IDLE_INTERVAL_S, 1.0).priority = -inf

    def admit(self, delivery: Delivery, answer: Answer) -> bool:
        routes = answer.routes
        best_gateway = answer.gateways[0]
        is_urgent = delivery.is_urgent
        if delivery.collar.is_webhook_late and not is_urgent and best_gateway.backlog_s > MINUTE_S:
            return False  # The item would leave with the next uplink, in a slot that was not reserved for it.
        is_admitted = bool(routes) and any(_may_use_route(delivery, route, best_gateway) for route in routes)
        is_polling = is_admitted or delivery.has_started  # Then only an urgent one is worth a free slot.
        is_waiting = delivery.missing_count > is_admitted and delivery.condition is None
        if is_waiting and (is_urgent or not is_polling):
            interval_s = TRANSFER_INTERVAL_S if is_polling else IDLE_INTERVAL_S
            for reception, gateway in zip(answer.candidates, answer.gateways, strict=True):
                _, success = self._router.select_window(reception, answer.windows)
                if gateway is best_gateway or success > MIN_FALLBACK_SUCCESS:
                    _expect_uplink(delivery, gateway, interval_s, success)
                if routes and gateway is routes[-1].gateway:
                    break  # The network server would not reach the others.
        return is_admitted

    def choose_hint(self, delivery: Delivery, answer: Answer) -> PollHint:
        return choose_hint(delivery, answer)


def _compute_priority(delivery: Delivery, success_probability: float) -> float:
    return SUCCESS_WEIGHT_S * log(max(success_probability, MIN_SUCCESS)) - delivery.queued_at


def _expect_uplink(delivery: Delivery, gateway: Gateway, interval_s: float, success: float) -> ExpectedUplink:
    heard_at = delivery.collar.last_seen_at
    uplink = ExpectedUplink(
        heard_at + interval_s * (1 - INTERVAL_JITTER),
        heard_at + interval_s * (1 + INTERVAL_JITTER) + 1,
        _compute_priority(delivery, success),
        success,
        is_urgent=delivery.is_urgent,
        is_idle=interval_s == IDLE_INTERVAL_S,
    )
    delivery.expected_uplinks += (uplink,)
    gateway.expected_uplinks.add_uplink(uplink, heard_at)
    return uplink


def _may_use_route(delivery: Delivery, route: Route, best_gateway: Gateway) -> bool:
    gateway = route.gateway
    now = delivery.collar.uplink_at
    is_urgent = delivery.is_urgent
    if gateway is not best_gateway and route.success_probability < MIN_FALLBACK_SUCCESS:
        return False
    if route.free_slot_count > MAX_URGENT_SLOT_COUNT:
        return True
    priority = _compute_priority(delivery, route.success_probability)
    next_slot_at = min(gateway.get_next_slot_time(route.start), now + MINUTE_S)
    urgent_count = total_lead_s = 0.0
    for other in gateway.expected_uplinks.list_uplinks(now, now + MINUTE_S):
        if other.is_urgent and not is_urgent:
            urgent_count += other.success_probability * other.compute_arrival_probability(now, now + MINUTE_S)
        elif route.free_slot_count < 2 and other.priority > priority and other.is_urgent == is_urgent:
            lead_s = min(other.priority - priority, MAX_LEAD_S)
            total_lead_s += lead_s * other.compute_arrival_probability(now, next_slot_at)
    spare_slot_count = route.free_slot_count - 1 + URGENT_TOLERANCE
    return total_lead_s <= YIELD_THRESHOLD_S and urgent_count * URGENT_SLOT_COUNT <= spare_slot_count
