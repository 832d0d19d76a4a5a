"""Decides which uplinks a process of the ingress refuses because it cannot read all webhooks in time.

An unread webhook has no priority. Without this, all would wait in their senders until they time out.
"""

from math import inf

from cuesta.service.overload import MAX_BACKLOG_DURATION_S, TICK_INTERVAL_S
from cuesta.service.webhooks.webhook import Priority


class ReadBacklog:
    """Like `WebhookQueue`, it waits out a first backlog, and then ends each further one at once."""

    def __init__(self) -> None:
        self._started_at = inf
        self._strict_until = -inf

    def record_poll(self, has_unread_requests: bool, now: float) -> Priority | None:
        """Return the highest priority that the requests of this poll are refused with, if any."""
        if not has_unread_requests:
            self._started_at = inf
            return None
        self._started_at = min(self._started_at, now)
        duration_s = now - self._started_at
        if duration_s <= (TICK_INTERVAL_S if now < self._strict_until else MAX_BACKLOG_DURATION_S):
            return None
        self._strict_until = now + MAX_BACKLOG_DURATION_S
        return Priority.DELIVERY if duration_s > 1.5 * MAX_BACKLOG_DURATION_S else Priority.IDLE
