"""The default policy: spend each gateway's scarce downlinks where they shorten the rollout most.

A gateway's capacity cannot be saved up, and a collar that is refused may not be heard again for 300 s. So an
uplink is refused only if its downlink would probably be lost, or if the gateway's last free slots will
probably be needed within seconds by collars of higher priority. journal/scheduler.md has the measurements
behind each constant.
"""

from collections import defaultdict, deque
from itertools import takewhile
from math import inf
from typing import NamedTuple

from cuesta.protocol.fragment import HINT_ACKNOWLEDGEMENT_COUNTS, HINT_INTERVALS_S, NO_HINT, PollHint
from cuesta.reconciler.gateways import Gateway
from cuesta.reconciler.routing import Route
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
MAX_DEMAND_COUNT = 48

# A gateway's last slot needs this chance of success. The bar falls with each further free slot, and in
# proportion to the backlog below FULL_BACKLOG_S.
LAST_SLOT_SUCCESS = 0.85
SUCCESS_STEP_PER_SLOT = 0.09
FULL_BACKLOG_S = 540.0
MIN_FALLBACK_SUCCESS = 0.35  # For any gateway but the collar's best.
INTERFERENCE_PENALTY = 0.7  # Two downlinks that overlap can destroy each other.

# One of an edit's last collars that finds its gateway full has a slot held for its next uplink.
STRAGGLER_COUNT = 60
HOLD_LEAD_S = 35.0
IDLE_INTERVAL_S = 300.0
IDLE_JITTER_S = 30.0

CONGESTED_FRAMES_PER_UPLINK = 1.5
SLOW_POLL_MARGIN = 2.0
SLOW_POLL_LOSS_EXPONENT = 4.0
REPEAT_BACKLOG_S = 360.0  # Per frame per uplink. With more backlog, a regular report acknowledges in time.
ACKNOWLEDGEMENT_LOSS_FACTOR = 0.4  # Accepted loss, relative to the frames that the cell loses per uplink.


class _Demand(NamedTuple):
    time: float
    priority: float
    success_probability: float
    is_urgent: bool


class _Hold(NamedTuple):
    gateway: Gateway | None
    expected_at: float
    queued_at: float


class AirtimeScheduler(Scheduler):
    def __init__(self) -> None:
        self._demands: defaultdict[str, deque[_Demand]] = defaultdict(lambda: deque(maxlen=MAX_DEMAND_COUNT))
        self._holds: dict[str, _Hold] = {}  # By DevEUI, earliest first.

    def admit(self, opportunity: Opportunity) -> bool:
        delivery, routes = opportunity.delivery, opportunity.routes
        priority = (
            STARTED_BONUS_S * opportunity.has_started
            + MISSED_UPLINK_BONUS_S * (opportunity.frames_per_uplink - 1)
            - delivery.queued_at
        )
        self._holds.pop(delivery.collar.record.dev_eui, None)
        is_admitted = any(
            _is_likely_to_arrive(opportunity, route)
            and not self._is_held(opportunity, route)
            and not self._must_yield(opportunity, route, priority)
            for route in routes
        )
        for reception in opportunity.candidates:
            success_probability = opportunity.rx1.predict_success(reception)
            demand = _Demand(opportunity.now, priority, success_probability, delivery.assignment.urgent)
            self._demands[reception.gateway_id].append(demand)
            if routes and reception.gateway_id == routes[-1].gateway.gateway_id:
                break  # The network server would not reach the others.
        is_straggler = opportunity.version_pending_count <= STRAGGLER_COUNT or delivery.assignment.urgent
        if is_straggler and delivery.missing_count > is_admitted and not opportunity.has_started:
            self._holds[delivery.collar.record.dev_eui] = _Hold(
                delivery.gateway,
                opportunity.now + IDLE_INTERVAL_S,
                -inf if delivery.assignment.urgent else delivery.queued_at,
            )
        return is_admitted

    def choose_hint(self, opportunity: Opportunity) -> PollHint:
        delivery, frames_per_uplink = opportunity.delivery, opportunity.frames_per_uplink
        gateway = delivery.gateway or opportunity.routes[0].gateway
        backlog_s = _compute_backlog_s(opportunity, gateway)
        if delivery.missing_count > 1 and gateway.frame_gap.value >= CONGESTED_FRAMES_PER_UPLINK:
            # Strong collars win collisions. Slowing them while there is time lets the weak ones be heard.
            max_interval_s = backlog_s / (SLOW_POLL_MARGIN * frames_per_uplink**SLOW_POLL_LOSS_EXPONENT)
            intervals_s = [item for item in HINT_INTERVALS_S if item and item < max_interval_s]
            return PollHint(interval_s=max(intervals_s, default=None))
        if delivery.missing_count == 1 and backlog_s <= REPEAT_BACKLOG_S * frames_per_uplink:
            # A lost acknowledgement costs a whole idle interval, but each repeat adds to the congestion.
            loss = 1 - 1 / frames_per_uplink
            accepted_loss = ACKNOWLEDGEMENT_LOSS_FACTOR * max(gateway.frame_gap.value - 1, 0.01)
            counts = [count for count in HINT_ACKNOWLEDGEMENT_COUNTS if loss**count <= accepted_loss]
            return PollHint(acknowledgement_count=min(counts, default=HINT_ACKNOWLEDGEMENT_COUNTS[-1]))
        return NO_HINT

    def _is_held(self, opportunity: Opportunity, route: Route) -> bool:
        if route.free_slot_count > 1 or opportunity.delivery.assignment.urgent:
            return False
        is_held = False
        due = takewhile(lambda item: item[1].expected_at < opportunity.now + HOLD_LEAD_S, self._holds.items())
        for dev_eui, hold in list(due):
            if hold.expected_at < opportunity.now - IDLE_JITTER_S:
                del self._holds[dev_eui]
            else:
                is_held |= hold.gateway is route.gateway and hold.queued_at < opportunity.delivery.queued_at
        return is_held

    def _must_yield(self, opportunity: Opportunity, route: Route, priority: float) -> bool:
        demands = self._demands[route.gateway.gateway_id]
        period_s = DEMAND_PERIOD_S
        if len(demands) == MAX_DEMAND_COUNT:
            period_s = min(max(opportunity.now - demands[0].time, 1.0), period_s)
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


def _compute_backlog_s(opportunity: Opportunity, gateway: Gateway) -> float:
    """Return the time that the gateway's waiting fragments take. An urgent edit waits for none of them."""
    if opportunity.delivery.assignment.urgent:
        return 0.0
    return gateway.pending_fragment_count / opportunity.downlink_rate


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
