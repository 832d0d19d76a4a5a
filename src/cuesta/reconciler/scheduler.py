"""Admission policies: whether a collar that has just transmitted gets its next fragment now."""

from collections import defaultdict, deque
from math import exp, log
from typing import NamedTuple, Protocol

from cuesta.protocol.fragment import NO_HINT, PollHint
from cuesta.reconciler.delivery import Delivery
from cuesta.reconciler.gateways import Route
from cuesta.reconciler.settings import SchedulerName


class Opportunity(NamedTuple):
    """The receive windows after an uplink of a collar with fragments to receive."""

    delivery: Delivery
    now: float
    missing_count: int
    frames_per_uplink: float
    success_probabilities: dict[str, float]  # By gateway id, in the network server's order.
    routes: list[Route]  # Empty if no gateway has capacity.

    @property
    def has_started(self) -> bool:
        return self.missing_count < self.delivery.plan.transfer.fragment_count


class Scheduler(Protocol):
    def admit(self, opportunity: Opportunity) -> bool: ...

    def choose_hint(self, opportunity: Opportunity) -> PollHint:
        return NO_HINT


class GreedyScheduler(Scheduler):
    """The baseline: the next missing fragment on every uplink."""

    def admit(self, opportunity: Opportunity) -> bool:
        return True


class WindowScheduler(Scheduler):
    """Limits the half-received collars of each gateway, and so their fast polling."""

    WINDOW_SIZE = 12
    MEMBERSHIP_TIMEOUT_S = 100.0  # Three polls.

    def __init__(self) -> None:
        self._windows: defaultdict[str, dict[str, float]] = defaultdict(dict)

    def admit(self, opportunity: Opportunity) -> bool:
        window = self._windows[next(iter(opportunity.success_probabilities))]
        dev_eui = opportunity.delivery.collar.record.dev_eui
        for member, heard_at in list(window.items()):
            if member == dev_eui or heard_at < opportunity.now - self.MEMBERSHIP_TIMEOUT_S:
                del window[member]
        is_admitted = bool(opportunity.routes) and (opportunity.has_started or len(window) < self.WINDOW_SIZE)
        if opportunity.missing_count > is_admitted and (is_admitted or opportunity.has_started):
            window[dev_eui] = opportunity.now
        return is_admitted


class AirtimeScheduler(Scheduler):
    """Spends a gateway's slot on an uplink unless a more valuable uplink is likely to need it."""

    DEMAND_PERIOD_S = 120.0
    AGE_SCALE_S = 900.0
    STARTED_BONUS = 0.7
    URGENT_BONUS = 6.0
    WEAK_BONUS = 3.0
    ACK_LOSS = 0.25
    INTERVAL = None
    INTERVAL_BELOW = 1.3
    SLOT_PRESSURE = 8.0
    SLOT_EXPONENT = 2.0

    def __init__(self) -> None:
        self._demands: defaultdict[str, deque[tuple[float, float]]] = defaultdict(deque)

    def admit(self, opportunity: Opportunity) -> bool:
        weight = self._compute_weight(opportunity)
        is_admitted = any(self._is_worth_slot(weight, route) for route in opportunity.routes)
        for gateway_id, success_probability in opportunity.success_probabilities.items():
            demands = self._demands[gateway_id]
            demands.append((opportunity.now, weight * success_probability))
            while demands[0][0] < opportunity.now - self.DEMAND_PERIOD_S:
                demands.popleft()
            if opportunity.routes and gateway_id == opportunity.routes[-1].gateway.gateway_id:
                break
        return is_admitted

    def choose_hint(self, opportunity: Opportunity) -> PollHint:
        if opportunity.missing_count > 1:
            return PollHint(self.INTERVAL if opportunity.frames_per_uplink < self.INTERVAL_BELOW else None)
        loss = 1 - 1 / opportunity.frames_per_uplink
        return PollHint(None, next((n for n in (1, 2, 4) if loss**n < self.ACK_LOSS), 8))

    def _compute_weight(self, opportunity: Opportunity) -> float:
        assignment = opportunity.delivery.assignment
        age_s = min(max(opportunity.now - assignment.assigned_at, 0.0), 4 * self.AGE_SCALE_S)
        return exp(
            age_s / self.AGE_SCALE_S
            + self.STARTED_BONUS * opportunity.has_started
            + self.URGENT_BONUS * assignment.urgent
            + self.WEAK_BONUS * log(opportunity.frames_per_uplink)
        )

    def _is_worth_slot(self, weight: float, route: Route) -> bool:
        value = weight * route.success_probability
        since = route.start - self.DEMAND_PERIOD_S
        demands = self._demands[route.gateway.gateway_id]
        excess = sum(other - value for time, other in demands if other > value and time > since)
        limit: float = self.SLOT_PRESSURE * route.free_slot_count**self.SLOT_EXPONENT
        return excess * 60 / self.DEMAND_PERIOD_S <= value * limit


SCHEDULERS: dict[SchedulerName, type[Scheduler]] = {
    SchedulerName.AIRTIME: AirtimeScheduler,
    SchedulerName.GREEDY: GreedyScheduler,
    SchedulerName.WINDOW: WindowScheduler,
}
