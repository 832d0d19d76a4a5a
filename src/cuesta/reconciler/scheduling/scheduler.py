"""Admission policies: whether a collar that has just transmitted gets its next fragment now."""

from collections import defaultdict
from collections.abc import Sequence
from typing import Protocol

from msgspec import Struct

from cuesta.lorawan.events import Reception
from cuesta.protocol.fragment import NO_HINT, PollHint
from cuesta.reconciler.airtime.gateways import Gateway, GatewayTable
from cuesta.reconciler.links.routes import Route, Router
from cuesta.reconciler.links.windows import Window
from cuesta.reconciler.transfers.delivery import Delivery


class Opportunity(Struct, frozen=True, gc=False):
    """The receive windows after an uplink of a collar with fragments to receive."""

    delivery: Delivery
    now: float
    frames_per_uplink: float
    windows: tuple[Window, ...]
    payload_bytes: int
    candidates: Sequence[Reception]  # The receptions are in the network server's order.
    routes: list[Route]  # The list is empty if no gateway has capacity.
    router: Router
    gateways: GatewayTable
    version_pending_count: int  # This counts the collars that still await this version.

    @property
    def has_started(self) -> bool:
        return self.delivery.missing_count < self.delivery.plan.transfer.fragment_count

    @property
    def best_gateway(self) -> Gateway:
        return self.gateways[self.candidates[0].gateway_id]

    @property
    def backlog_s(self) -> float:
        """Return the time that the best gateway's waiting fragments take. An urgent edit waits for none."""
        return 0.0 if self.delivery.assignment.urgent else self.best_gateway.backlog_s

    def predict_success(self, reception: Reception) -> float:
        """Return the chance that a downlink arrives from the gateway of `reception`, if that is free."""
        return self.router.select_window(reception, self.windows, self.payload_bytes)[1]


class Scheduler(Protocol):
    def add_delivery(self, delivery: Delivery) -> None:
        """Note a new delivery, before its collar's first uplink."""
        return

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
    MEMBERSHIP_TIMEOUT_S = 100.0  # This spans three polls.

    def __init__(self) -> None:
        self._windows: defaultdict[str, dict[str, float]] = defaultdict(dict)

    def admit(self, opportunity: Opportunity) -> bool:
        window = self._windows[opportunity.candidates[0].gateway_id]
        dev_eui = opportunity.delivery.collar.record.dev_eui
        for member, heard_at in list(window.items()):
            if member == dev_eui or heard_at < opportunity.now - self.MEMBERSHIP_TIMEOUT_S:
                del window[member]
        is_admitted = bool(opportunity.routes) and (opportunity.has_started or len(window) < self.WINDOW_SIZE)
        if opportunity.delivery.missing_count > is_admitted and (is_admitted or opportunity.has_started):
            window[dev_eui] = opportunity.now
        return is_admitted
