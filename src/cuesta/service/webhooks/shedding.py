"""The one rule for when a backlog of webhooks is shed, in a queue or in the sockets of an ingress."""

from math import inf

from cuesta.service.overload import HEARTBEAT_INTERVAL_S, MAX_BACKLOG_DURATION_S


class SheddingState:
    """A backlog is waited out for `MAX_BACKLOG_DURATION_S`, and its owner then sheds webhooks.

    `is_strict` holds from the first shed webhook until a tick in which there was room and nothing was shed.
    """

    def __init__(self) -> None:
        self.is_strict = False
        self.backlog_started_at = inf
        self._shed_at = -inf
        # Both values cover the time since the previous tick.
        self._had_room = True
        self._has_shed = False

    def should_shed(self, now: float) -> bool:
        return self.is_strict or now >= self.backlog_started_at + MAX_BACKLOG_DURATION_S

    def has_shed_recently(self, now: float) -> bool:
        return self._has_shed or now < self._shed_at + HEARTBEAT_INTERVAL_S

    def record_backlog(self, now: float) -> None:
        if self.backlog_started_at == inf:
            self.backlog_started_at = now

    def record_room(self) -> None:
        self.backlog_started_at = inf
        self._had_room = True

    def record_shedding(self) -> None:
        self.is_strict = self._has_shed = True

    def record_tick(self, now: float) -> None:
        if self._has_shed:
            self._shed_at = now
        elif self._had_room:
            self.is_strict = False
        self._has_shed = self._had_room = False
