"""Learns a gateway's limit on downlinks per minute from which queue items were sent.

The Things Stack falls back to other gateways without saying which one it used, so counting a gateway's sent
items does not show its limit. Each possible limit is a hypothesis instead: it replays the server's choice of
gateway, and is penalized for each outcome that it fails to predict (journal/learned-downlink-limit.md).

Lost events and missed windows can imitate a limit, and a scheduler that keeps it gets no contrary evidence.
So a gateway that has been full for a while is offered a growing excess, until the outcomes decide.
"""

from collections import deque
from collections.abc import Sequence
from functools import cached_property
from math import inf

from cuesta.lorawan.duty_cycle import MINUTE_S
from cuesta.lorawan.regions import RX2_OFFSET_S

_LIMITS = (30, 24, 20, 15, 12, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1)
# An item that is unsent although a gateway had capacity costs 1: its event may be lost, or its enqueue late.
_SENT_BEYOND_LIMIT_PENALTY = 2.0
_TIME_TOLERANCE_S = 2.0  # A frame's window is only predicted, and sent events are not in its order.
_ACCEPTED_PENALTY = 1.5  # The estimate is the highest limit within this of the best hypothesis.
_PENALTY_DECAY = 0.9995  # The decay applies per outcome, so that new evidence can outweigh the old.
# This applies at full load. A low limit is the likelier and costlier error, so it is tested sooner.
_MAX_MINUTES_BEFORE_TEST = 60
_TEST_BACKOFF_FACTOR = 4
_REFUTING_SENT_COUNT = 3


class DownlinkLimitEstimator:
    def __init__(self) -> None:
        self.limit: float = inf
        self.test_excess = 0  # This many downlinks per minute are offered beyond `limit`.
        self.has_evidence = False
        self._full_count = 0  # This counts the items that have filled the gateway since the last test.
        self._confirmation_count = 0
        # This counts the excess downlinks that were sent, minus those that were not.
        self._excess_sent_count = 0
        self._penalties = [0.0] * len(_LIMITS)
        self._no_limit_penalty = 0.0

    @cached_property
    def sent_times(self) -> list[deque[float]]:
        """Return the sent times under each hypothesis.

        They take 10 KB, which a configured limit never needs.
        """
        return [deque([-inf] * limit, 2 * limit) for limit in _LIMITS]

    def restore_limit(self, limit: int) -> None:
        """Start from another node's estimate, unless this one has its own."""
        if self.limit == inf:
            self.limit = limit
            self._no_limit_penalty = 2 * _ACCEPTED_PENALTY
            self._penalties = [self._no_limit_penalty * (item > limit) for item in _LIMITS]

    def test_limit(self, time: float, is_sent: bool, penalties: list[float]) -> None:
        """Call after `add_penalties`, with the same `penalties`."""
        if self.limit == inf:
            self._full_count = self.test_excess = 0
            return
        limit = int(self.limit)
        index = _LIMITS.index(limit)
        # Beyond the limit, a sent item is penalized and an unsent one is not.
        if self.test_excess and is_sent == bool(penalties[index]):
            self._excess_sent_count += 1 if is_sent else -1
        self._full_count += is_sent and time < self.sent_times[index][-limit] + MINUTE_S
        if self._excess_sent_count < 0:
            self._confirmation_count = min(self._confirmation_count + 1, 2)
            self._full_count = self._excess_sent_count = 0
        elif self._excess_sent_count >= _REFUTING_SENT_COUNT:
            self.limit = inf
            self._no_limit_penalty = 0.0
            penalty = _REFUTING_SENT_COUNT * _SENT_BEYOND_LIMIT_PENALTY
            self._penalties = [penalty * (item <= limit) for item in _LIMITS]
            self._full_count = self._excess_sent_count = self._confirmation_count = 0
        wait_minutes = (
            min(2 * limit**3, _MAX_MINUTES_BEFORE_TEST) * _TEST_BACKOFF_FACTOR**self._confirmation_count
        )
        self.test_excess = min(max(self._full_count // limit - wait_minutes, 0), _LIMITS[0])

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


def update_limits(estimators: Sequence[DownlinkLimitEstimator], time: float, is_sent: bool) -> None:
    """Record an attempt at `time` for which the server tried the gateways of `estimators`, in order."""
    penalties = []
    no_limit_penalty = 0.0 if is_sent else 1.0
    # Any one of the gateways may have a higher limit.
    no_capacity_penalty = is_sent * _SENT_BEYOND_LIMIT_PENALTY / len(estimators)
    for limit, *hypothesis in zip(_LIMITS, *[estimator.sent_times for estimator in estimators], strict=True):
        for sent_times in hypothesis:
            if is_sent:
                if has_capacity := sent_times[-limit] + MINUTE_S <= time:
                    sent_times.append(time)
            # An unsent item is known only after a timeout. The items that were sent meanwhile did not
            # displace it.
            else:
                has_capacity = (
                    sum(time - MINUTE_S < sent_time <= time + RX2_OFFSET_S for sent_time in sent_times)
                    < limit
                )
            if has_capacity:
                penalties.append(no_limit_penalty)
                break
        else:
            latest_start = time - MINUTE_S + _TIME_TOLERANCE_S
            is_marginal = any(sorted(times)[-limit] <= latest_start for times in hypothesis)
            penalties.append(0.0 if is_marginal else no_capacity_penalty)
    for estimator in estimators:
        estimator.add_penalties(penalties, no_limit_penalty)
        estimator.test_limit(time, is_sent, penalties)
