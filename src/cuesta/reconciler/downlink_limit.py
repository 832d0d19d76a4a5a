"""Learns a gateway's limit on downlinks per minute from which queue items were sent.

The Things Stack falls back to other gateways without saying which one it used, so counting a gateway's sent
items does not show its limit. Each possible limit is a hypothesis instead: it replays the server's choice of
gateway, and is penalized for each outcome that it fails to predict (journal/learned-downlink-limit.md).
"""

from collections import deque
from collections.abc import Sequence
from functools import cached_property
from math import inf

from cuesta.lorawan.duty_cycle import MINUTE_S

_LIMITS = (30, 24, 20, 15, 12, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1)
# An item that is unsent although a gateway had capacity costs 1: its event may be lost, or its enqueue late.
_SENT_BEYOND_LIMIT_PENALTY = 2.0
_ACCEPTED_PENALTY = 1.5  # The estimate is the highest limit within this of the best hypothesis.
_PENALTY_DECAY = 0.997  # Per outcome, so that a limit that no longer applies is tried again.


class DownlinkLimitEstimator:
    def __init__(self) -> None:
        self.limit: float = inf
        self.has_evidence = False
        self._penalties = [0.0] * len(_LIMITS)
        self._no_limit_penalty = 0.0

    @cached_property
    def sent_times(self) -> list[deque[float]]:
        """Under each hypothesis. They take 10 KB, which a gateway with a configured limit never needs."""
        return [deque([-inf] * limit, limit) for limit in _LIMITS]

    def restore_limit(self, limit: int) -> None:
        """Start from another node's estimate, unless this one has its own."""
        if self.limit == inf:
            self.limit, self._no_limit_penalty = limit, 2 * _ACCEPTED_PENALTY
            self._penalties = [self._no_limit_penalty * (item > limit) for item in _LIMITS]

    def add_penalties(self, penalties: list[float], no_limit_penalty: float) -> None:
        self._penalties = [
            total * _PENALTY_DECAY + penalty
            for total, penalty in zip(self._penalties, penalties, strict=True)
        ]
        self._no_limit_penalty = self._no_limit_penalty * _PENALTY_DECAY + no_limit_penalty
        self.has_evidence = True
        if self._no_limit_penalty <= _ACCEPTED_PENALTY:
            self.limit = inf
            return
        max_penalty = min(self._penalties) + _ACCEPTED_PENALTY
        pairs = zip((inf, *_LIMITS), (self._no_limit_penalty, *self._penalties), strict=True)
        self.limit = next(limit for limit, penalty in pairs if penalty <= max_penalty)


def record_outcome(estimators: Sequence[DownlinkLimitEstimator], time: float, is_sent: bool) -> None:
    """Record an attempt at `time` for which the server tried the gateways of `estimators`, in order."""
    penalties, no_limit_penalty = [], 0.0 if is_sent else 1.0
    # Any one of the gateways may have a higher limit.
    no_capacity_penalty = is_sent * _SENT_BEYOND_LIMIT_PENALTY / len(estimators)
    for hypothesis in zip(*[estimator.sent_times for estimator in estimators], strict=True):
        for sent_times in hypothesis:
            if sent_times[0] + MINUTE_S <= time:
                if is_sent:
                    sent_times.append(time)
                penalties.append(no_limit_penalty)
                break
        else:
            penalties.append(no_capacity_penalty)
    for estimator in estimators:
        estimator.add_penalties(penalties, no_limit_penalty)
