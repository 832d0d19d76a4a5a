"""The default policy: spend each gateway's scarce downlinks where they shorten the rollout most.

A gateway's capacity cannot be saved up, and a collar that is refused may not be heard again for 300 s. So an
uplink is refused only if its downlink would probably be lost, or if collars of higher priority, of any ranch,
are expected before the gateway has another slot. journal/scheduling-by-cell.md has the measurements behind
each constant.
"""

from math import exp, log, log1p

from cuesta.lorawan.duty_cycle import MINUTE_S
from cuesta.protocol.fragment import PollHint
from cuesta.reconciler.airtime.gateways import Gateway
from cuesta.reconciler.links.routes import Route
from cuesta.reconciler.scheduling.expected_uplinks import (
    IDLE_INTERVAL_S,
    INTERVAL_JITTER,
    TRANSFER_INTERVAL_S,
    ExpectedUplink,
)
from cuesta.reconciler.scheduling.poll_hints import choose_hint
from cuesta.reconciler.scheduling.scheduler import Opportunity, Scheduler
from cuesta.reconciler.transfers.delivery import Delivery

# Priority is first in, first out by edit, which keeps a herd together. Its terms are in seconds of waiting.
SUCCESS_WEIGHT_S = 500.0  # This weight multiplies the logarithm of the probability that the downlink arrives.
# A started collar returns in 30 s, so the last unstarted ones go first when the backlog is about to end.
ENDING_PENALTY_S = 330.0
ENDING_BACKLOG_S = 600.0
# Where uplinks collide, finishing a transfer ends its polling. The bonus applies for each frame that is lost
# per uplink heard.
CONGESTED_STARTED_BONUS_S = 600.0
UNCONGESTED_FRAMES_PER_UPLINK = 1.1
RARELY_HEARD_BONUS_S = 150.0
RARELY_HEARD_FRAMES_PER_UPLINK = 1.3
STRAGGLER_BONUS_S = 150.0  # An edit's last unstarted collars get this bonus.
STRAGGLER_COUNT = 40.0

# An uplink yields a gateway's last slot if the expected uplinks lead it by more than this in sum. The
# threshold rises with the backlog and with the time for which the slot may stay idle.
YIELD_THRESHOLD_S = 300.0
IDLE_SLOT_COST_S = 200.0
FREE_SLOT_EXPONENT = 2.0
MAX_LEAD_S = 3000.0
MAX_CONTESTED_SLOT_COUNT = 12
# This many slots are kept free for each urgent uplink that is expected within a minute.
URGENT_SLOT_COUNT = 6.0
URGENT_TOLERANCE = 0.1

MIN_FALLBACK_SUCCESS = 0.4  # This applies to any gateway but the collar's best.
_MIN_SUCCESS = 0.01


class AirtimeScheduler(Scheduler):
    def add_delivery(self, delivery: Delivery) -> None:
        if delivery.assignment.urgent and delivery.gateway:
            _expect_uplink(delivery, delivery.gateway, IDLE_INTERVAL_S, -delivery.queued_at, 1.0)

    def admit(self, opportunity: Opportunity) -> bool:
        delivery, routes = opportunity.delivery, opportunity.routes
        if delivery.collar.link.is_webhook_late and opportunity.backlog_s > MINUTE_S:
            return False  # The item would leave with the next uplink, in a slot that was not reserved for it.
        priority = _compute_priority(opportunity)
        is_admitted = bool(routes) and any(_may_use_route(opportunity, route, priority) for route in routes)
        is_polling = is_admitted or opportunity.has_started  # Then only an urgent one is worth a free slot.
        is_waiting = delivery.missing_count > is_admitted and delivery.condition is None
        if is_waiting and (delivery.assignment.urgent or not is_polling):
            interval_s = TRANSFER_INTERVAL_S if is_polling else IDLE_INTERVAL_S
            for index, reception in enumerate(opportunity.candidates):
                success = opportunity.predict_success(reception)
                if index == 0 or success > MIN_FALLBACK_SUCCESS:
                    gateway = opportunity.gateways[reception.gateway_id]
                    _expect_uplink(delivery, gateway, interval_s, priority, success)
                if routes and reception is routes[-1].reception:
                    break  # The network server would not reach the others.
        return is_admitted

    def choose_hint(self, opportunity: Opportunity) -> PollHint:
        return choose_hint(opportunity)


def _compute_priority(opportunity: Opportunity) -> float:
    delivery = opportunity.delivery
    bonus_s = RARELY_HEARD_BONUS_S * max(opportunity.frames_per_uplink - RARELY_HEARD_FRAMES_PER_UPLINK, 0.0)
    if opportunity.has_started:
        congestion = max(opportunity.best_gateway.frame_gap.value - UNCONGESTED_FRAMES_PER_UPLINK, 0.0)
        bonus_s += CONGESTED_STARTED_BONUS_S * congestion
        bonus_s -= ENDING_PENALTY_S * exp(-opportunity.backlog_s / ENDING_BACKLOG_S)
    else:
        bonus_s += STRAGGLER_BONUS_S * exp(-opportunity.version_pending_count / STRAGGLER_COUNT)
    return bonus_s - delivery.queued_at


def _weigh_success(success_probability: float) -> float:
    return SUCCESS_WEIGHT_S * log(max(success_probability, _MIN_SUCCESS))


def _expect_uplink(
    delivery: Delivery, gateway: Gateway, interval_s: float, priority: float, success_probability: float
) -> None:
    heard_at = delivery.collar.last_seen_at
    uplink = ExpectedUplink(
        heard_at + interval_s * (1 - INTERVAL_JITTER),
        heard_at + interval_s * (1 + INTERVAL_JITTER) + 1,
        priority + _weigh_success(success_probability),
        success_probability,
        is_urgent=delivery.assignment.urgent,
    )
    delivery.expected_uplinks += (uplink,)
    gateway.expected_uplinks.add_uplink(uplink, heard_at)


def _may_use_route(opportunity: Opportunity, route: Route, priority: float) -> bool:
    gateway = route.gateway
    now = opportunity.now
    is_urgent = opportunity.delivery.assignment.urgent
    if gateway is not opportunity.best_gateway and route.success_probability < MIN_FALLBACK_SUCCESS:
        return False
    if route.free_slot_count > MAX_CONTESTED_SLOT_COUNT:
        return True
    priority += _weigh_success(route.success_probability)
    next_slot_at = min(gateway.get_next_slot_time(route.start), now + MINUTE_S)
    urgent_count = total_lead_s = 0.0
    for other in gateway.expected_uplinks.list_uplinks(now, now + MINUTE_S):
        if other.is_urgent and not is_urgent:
            urgent_count += other.success_probability * other.compute_arrival_probability(now, now + MINUTE_S)
        elif other.priority > priority and other.earliest_at < next_slot_at and other.is_urgent == is_urgent:
            lead_s = min(other.priority - priority, MAX_LEAD_S)
            total_lead_s += lead_s * other.compute_arrival_probability(now, next_slot_at)
    idle_cost_s = (
        IDLE_SLOT_COST_S * log1p(gateway.backlog_s / IDLE_INTERVAL_S) * (next_slot_at - now) / MINUTE_S
    )
    max_lead_s: float = (YIELD_THRESHOLD_S + idle_cost_s) * route.free_slot_count**FREE_SLOT_EXPONENT
    spare_slot_count = route.free_slot_count - 1 + URGENT_TOLERANCE
    return total_lead_s <= max_lead_s and urgent_count * URGENT_SLOT_COUNT <= spare_slot_count
