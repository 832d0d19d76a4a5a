"""Attributes the time for which a collar was pending to causes, from what became of each of its uplinks."""

from collections import defaultdict
from enum import IntFlag, auto
from math import inf
from typing import Literal

DelayCause = Literal[
    "report_interval",
    "no_group",
    "no_airtime",
    "lost_frame",
    "forged_frame",
    "lost_receipt",
    "late_webhook",
    "refused_edit",
    "backend_fault",
]

# The longest uplink, its last window and the frame in it. A group's next round is at least 27 s away.
_MAX_OUTCOME_DELAY_S = 25.0
_MIN_DELAY_S = 5.0  # A shorter delay, such as the response time of a normal save, is no cause.


class UplinkOutcome(IntFlag):
    OUTSIDE_BURST = auto()  # The collar's firmware has groups, but it opened no group window.
    HEARD = auto()
    WEBHOOK_ACCEPTED = auto()
    WEBHOOK_FAILED = auto()
    FRAME_TRANSMITTED = auto()  # A gateway transmitted to the collar or to its group.
    FRAME_RECEIVED = auto()
    FRAGMENT_RECEIVED = auto()
    FORGED_FRAME_RECEIVED = auto()
    POLLING = (
        auto()
    )  # Even without an answer, the next uplink would follow before an idle interval has passed.


class DelayLog:
    """The uplinks of one collar while it was pending."""

    __slots__ = ("_outcomes", "_start_times_s")

    def __init__(self) -> None:
        self._start_times_s: list[float] = []
        self._outcomes: list[int] = []

    def record_uplink(self, time_s: float, outcome: UplinkOutcome) -> None:
        self._start_times_s.append(time_s)
        self._outcomes.append(outcome)

    def record_outcome(self, time_s: float, outcome: UplinkOutcome) -> None:
        """Add `outcome` to the latest uplink, unless its windows are over at `time_s`."""
        if self._outcomes and time_s <= self._start_times_s[-1] + _MAX_OUTCOME_DELAY_S:
            self._outcomes[-1] |= outcome

    def find_next_uplink(self, from_s: float) -> tuple[float, int]:
        """Return its start and its outcome."""
        uplinks = zip(self._start_times_s, self._outcomes, strict=True)
        return next((uplink for uplink in uplinks if uplink[0] >= from_s), (inf, 0))

    def sum_delays(self, from_s: float, complete_s: float, until_s: float) -> defaultdict[DelayCause, float]:
        """Charge the time after each uplink without a fragment to its cause, up to `until_s`."""
        delays_s: defaultdict[DelayCause, float] = defaultdict(float)
        end_times_s = [*self._start_times_s[1:], until_s]
        for start_s, end_s, outcome in zip(self._start_times_s, end_times_s, self._outcomes, strict=False):
            if from_s <= start_s < until_s and not outcome & UplinkOutcome.FRAGMENT_RECEIVED:
                cause = _classify_uplink(UplinkOutcome(outcome), is_complete=start_s >= complete_s)
                # The uplink whose webhook ends the wait is no delay.
                if end_s < until_s or until_s - start_s > _MAX_OUTCOME_DELAY_S:
                    delays_s[cause] += min(end_s, until_s) - start_s
        return delays_s


def select_main_cause(delays_s: dict[DelayCause, float]) -> DelayCause:
    cause = max(delays_s, key=delays_s.__getitem__, default=None)
    return cause if cause and delays_s[cause] >= _MIN_DELAY_S else "report_interval"


def _classify_uplink(outcome: UplinkOutcome, is_complete: bool) -> DelayCause:
    if UplinkOutcome.HEARD in outcome and UplinkOutcome.WEBHOOK_ACCEPTED not in outcome:
        return "backend_fault" if UplinkOutcome.WEBHOOK_FAILED in outcome else "late_webhook"
    if is_complete:
        return "lost_receipt"
    if UplinkOutcome.FORGED_FRAME_RECEIVED in outcome:
        return "forged_frame"
    is_frame_lost = UplinkOutcome.FRAME_TRANSMITTED in outcome and UplinkOutcome.FRAME_RECEIVED not in outcome
    if is_frame_lost or UplinkOutcome.HEARD not in outcome:
        return "lost_frame"
    return "no_group" if UplinkOutcome.OUTSIDE_BURST in outcome else "no_airtime"
