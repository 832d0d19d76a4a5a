"""The default policy: spend each gateway's scarce downlinks where they shorten the rollout most.

A gateway's capacity cannot be saved up, and a collar that is refused may not be heard again for 300 s. So an
uplink is refused only if its downlink would probably be lost, or if the gateway's last free slots will
probably be needed within seconds by collars of higher priority. journal/scheduler.md has the measurements
behind each constant.
"""

from math import inf

from cuesta.protocol.fragment import PollHint
from cuesta.reconciler.downlink_routes import Route
from cuesta.reconciler.gateways import MAX_DEMAND_COUNT, Gateway
from cuesta.reconciler.poll_hints import (
    CONGESTED_FRAMES_PER_UPLINK,
    choose_acknowledgement_count,
    choose_interval_s,
)
from cuesta.reconciler.scheduler import Opportunity, Scheduler

# Priority is first in, first out by edit, which keeps a herd together. Bonuses are in seconds of waiting.
STARTED_BONUS_S = 120.0
MISSED_UPLINK_BONUS_S = 180.0  # For each frame that a collar loses per uplink heard.
FULL_PRECEDENCE_S = 300.0  # A smaller lead counts in proportion.

# With n free slots, yield above PRECEDING_RATE * n ** SLOT_EXPONENT uplinks per second of higher priority.
PRECEDING_RATE = 0.15
SLOT_EXPONENT = 1.6
URGENT_RESERVE_S = 180.0  # Keep a free slot for each urgent uplink expected in this time.
DEMAND_PERIOD_S = 120.0

# A gateway's last slot needs this chance of success. The bar falls with each further free slot, and in
# proportion to the backlog below FULL_BACKLOG_S.
LAST_SLOT_SUCCESS = 0.85
SUCCESS_STEP_PER_SLOT = 0.09
FULL_BACKLOG_S = 540.0
MIN_FALLBACK_SUCCESS = 0.35  # For any gateway but the collar's best.
INTERFERENCE_PENALTY = 0.7  # Two downlinks that overlap can destroy each other.

STRAGGLER_COUNT = 60  # Slots are held for this many last collars of an edit.


class AirtimeScheduler(Scheduler):
    def admit(self, opportunity: Opportunity) -> bool:
        delivery, routes = opportunity.delivery, opportunity.routes
        priority = (
            STARTED_BONUS_S * opportunity.has_started
            + MISSED_UPLINK_BONUS_S * (opportunity.frames_per_uplink - 1)
            - delivery.queued_at
        )
        dev_eui, gateways = delivery.collar.record.dev_eui, opportunity.gateways
        for reception in opportunity.candidates:
            gateways[reception.gateway_id].holds.remove_hold(dev_eui)
        is_admitted = False
        for route in routes:
            if self._may_use_route(opportunity, route, priority):
                is_admitted = True
                break
        now, rx1, is_urgent = opportunity.now, opportunity.windows[0], delivery.assignment.urgent
        for reception in opportunity.candidates:
            gateways[reception.gateway_id].demands.append(
                (now, priority, rx1.predict_success(reception), is_urgent)
            )
            if routes and reception.gateway_id == routes[-1].gateway.gateway_id:
                break  # The network server would not reach the others.
        # An admitted fragment may be lost too. If it arrives, the next poll removes the hold.
        if delivery.missing_count > is_admitted and _is_straggler(opportunity):
            gateways[opportunity.candidates[0].gateway_id].holds.add_hold(
                dev_eui, _get_rank(opportunity), now
            )
        return is_admitted

    def choose_hint(self, opportunity: Opportunity) -> PollHint:
        gateway = opportunity.delivery.gateway or opportunity.routes[0].gateway
        load = (
            opportunity.frames_per_uplink,
            gateway.frame_gap.value,
            _compute_backlog_s(opportunity, gateway),
        )
        if opportunity.delivery.missing_count > 1:
            return PollHint(interval_s=choose_interval_s(*load))
        return PollHint(acknowledgement_count=choose_acknowledgement_count(*load))

    def _may_use_route(self, opportunity: Opportunity, route: Route, priority: float) -> bool:
        if not _is_likely_to_arrive(opportunity, route):
            return False
        is_held = route.free_slot_count <= 1 and route.gateway.holds.is_held_against(
            _get_rank(opportunity), opportunity.now
        )
        return not is_held and not self._must_yield(opportunity, route, priority)

    def _must_yield(self, opportunity: Opportunity, route: Route, priority: float) -> bool:
        demands = route.gateway.demands
        period_s = DEMAND_PERIOD_S
        if len(demands) == MAX_DEMAND_COUNT:
            oldest_time = demands[0][0]
            period_s = min(max(opportunity.now - oldest_time, 1.0), period_s)
        is_urgent = opportunity.delivery.assignment.urgent
        since = opportunity.now - period_s
        urgent_count = preceding_count = 0.0
        for time, other_priority, success_probability, is_other_urgent in reversed(demands):
            if time < since:
                break
            if is_other_urgent > is_urgent:
                urgent_count += success_probability
            elif other_priority > priority and is_other_urgent == is_urgent:
                lead = (other_priority - priority) / FULL_PRECEDENCE_S
                preceding_count += success_probability * (lead if lead < 1 else 1)
        max_preceding_rate: float = PRECEDING_RATE * route.free_slot_count**SLOT_EXPONENT
        return (
            urgent_count / period_s * URGENT_RESERVE_S > route.free_slot_count
            or preceding_count / period_s > max_preceding_rate
        )


def _get_rank(opportunity: Opportunity) -> float:
    return -inf if opportunity.delivery.assignment.urgent else opportunity.delivery.queued_at


def _is_straggler(opportunity: Opportunity) -> bool:
    """Exclude a collar whose next report will probably be lost, because its slot would stay idle."""
    return (
        (opportunity.version_pending_count <= STRAGGLER_COUNT or opportunity.delivery.assignment.urgent)
        and not opportunity.has_started
        and opportunity.frames_per_uplink < CONGESTED_FRAMES_PER_UPLINK
    )


def _compute_backlog_s(opportunity: Opportunity, gateway: Gateway) -> float:
    """Return the time that the gateway's waiting fragments take. An urgent edit waits for none of them."""
    return 0.0 if opportunity.delivery.assignment.urgent else gateway.backlog_s


def _is_likely_to_arrive(opportunity: Opportunity, route: Route) -> bool:
    success = route.success_probability - INTERFERENCE_PENALTY * route.is_interfered
    if success >= LAST_SLOT_SUCCESS:
        return True
    is_fallback = route.gateway.gateway_id != opportunity.candidates[0].gateway_id
    if not is_fallback and not route.is_interfered:
        return True  # The collar has no better route to wait for.
    required = LAST_SLOT_SUCCESS - SUCCESS_STEP_PER_SLOT * (route.free_slot_count - 1)
    backlog_s = _compute_backlog_s(opportunity, route.gateway)
    return success >= max(required * min(backlog_s / FULL_BACKLOG_S, 1.0), MIN_FALLBACK_SUCCESS * is_fallback)
