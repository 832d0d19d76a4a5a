"""Admission policies: whether a collar that has just transmitted gets its next fragment now."""

from collections import defaultdict
from typing import Protocol

from cuesta.protocol.fragment import NO_HINT, PollHint
from cuesta.reconciler.downlinks.answers import Answer
from cuesta.reconciler.transfers.delivery import Delivery


class Scheduler(Protocol):
    def add_delivery(self, delivery: Delivery) -> None:
        """Note a new delivery, before its collar's first uplink."""
        return

    def admit(self, delivery: Delivery, answer: Answer) -> bool: ...

    def choose_hint(self, delivery: Delivery, answer: Answer) -> PollHint:
        return NO_HINT


class GreedyScheduler(Scheduler):
    """The baseline: the next missing fragment on every uplink."""

    def admit(self, delivery: Delivery, answer: Answer) -> bool:
        return True


class WindowScheduler(Scheduler):
    """Limits the half-received collars of each gateway, and so their fast polling."""

    WINDOW_SIZE = 12
    MEMBERSHIP_TIMEOUT_S = 100.0  # This spans three polls.

    def __init__(self) -> None:
        self._windows: defaultdict[str, dict[str, float]] = defaultdict(dict)

    def admit(self, delivery: Delivery, answer: Answer) -> bool:
        window = self._windows[answer.candidates[0].gateway_id]
        dev_eui = answer.uplink.dev_eui
        now = answer.collar.uplink_at
        for member, heard_at in list(window.items()):
            if member == dev_eui or heard_at < now - self.MEMBERSHIP_TIMEOUT_S:
                del window[member]
        is_admitted = bool(answer.routes) and (delivery.has_started or len(window) < self.WINDOW_SIZE)
        if delivery.missing_count > is_admitted and (is_admitted or delivery.has_started):
            window[dev_eui] = now
        return is_admitted
