"""The queue in which webhooks wait for a node, and from which an excess is shed.

A higher priority is always served first. Within a priority the ranches take turns, so one ranch's flood sheds
only its own webhooks.
"""

from collections import OrderedDict, deque
from collections.abc import Callable
from math import inf

from cuesta.server import overload
from cuesta.server.webhooks.webhook import Priority, Webhook

_RanchQueues = OrderedDict[str, deque[Webhook]]


class WebhookQueue:
    """`shed_webhook` must answer each webhook that the queue gives up."""

    def __init__(
        self, shed_webhook: Callable[[Webhook], None], max_length: int = overload.MAX_QUEUE_LENGTH
    ) -> None:
        self.length = 0
        self._max_length = max_length
        self._shed_webhook = shed_webhook
        self._levels: list[_RanchQueues] = [OrderedDict() for _ in Priority]
        self._shedding_until = -inf
        # Late reports are shed after this time. It is None while the node has room for all that waits.
        self._backlog_deadline: float | None = None
        # Webhooks of this priority are timing out, so those of a lower one need not wait for their refusal.
        self._min_priority = 0

    def is_shedding(self, now: float) -> bool:
        return now < self._shedding_until

    def add_webhook(self, webhook: Webhook) -> None:
        if webhook.priority < self._min_priority:
            self._shed_webhook(webhook)
            return
        level = self._levels[webhook.priority]
        if (ranch_queue := level.get(webhook.ranch_id)) is None:
            ranch_queue = level[webhook.ranch_id] = deque()
        ranch_queue.append(webhook)
        self.length += 1
        if self._backlog_deadline is None:
            self._backlog_deadline = webhook.arrived_at + overload.MAX_BACKLOG_DURATION_S
        if self.length > self._max_length:
            self._displace_webhook(webhook)

    def take_webhooks(self, max_count: int) -> list[Webhook]:
        webhooks: list[Webhook] = []
        for level in reversed(self._levels):
            while level and len(webhooks) < max_count:
                ranch_id, ranch_queue = level.popitem(last=False)
                webhooks.append(ranch_queue.popleft())
                if ranch_queue:
                    level[ranch_id] = ranch_queue
        self.length -= len(webhooks)
        if len(webhooks) < max_count:
            self._backlog_deadline = None
            self._min_priority = 0
        return webhooks

    def shed_late_webhooks(self, now: float) -> None:
        if self._backlog_deadline is None or now < self._backlog_deadline:
            return
        late_webhooks = []
        self._min_priority = 0
        for priority, level in enumerate(self._levels):
            is_durable = priority == Priority.DURABLE
            cutoff = now - (overload.DURABLE_QUEUE_TIMEOUT_S if is_durable else overload.QUEUE_TIMEOUT_S)
            for ranch_id, ranch_queue in list(level.items()):
                while ranch_queue and ranch_queue[0].arrived_at < cutoff:
                    late_webhooks.append(ranch_queue.popleft())
                    self._min_priority = priority
                if not ranch_queue:
                    del level[ranch_id]
        if late_webhooks:
            self._shed_webhooks(late_webhooks, now)

    def _displace_webhook(self, added_webhook: Webhook) -> None:
        """Shed a webhook of the lowest priority, and of the same ranch if there is one."""
        level = next(filter(None, self._levels))
        ranch_id = added_webhook.ranch_id if added_webhook.ranch_id in level else next(iter(level))
        oldest_webhook = level[ranch_id].popleft()
        if not level[ranch_id]:
            del level[ranch_id]
        self._shed_webhooks([oldest_webhook], added_webhook.arrived_at)

    def _shed_webhooks(self, webhooks: list[Webhook], now: float) -> None:
        self.length -= len(webhooks)
        self._backlog_deadline = now
        self._shedding_until = now + overload.HEARTBEAT_INTERVAL_S
        for webhook in webhooks:
            self._shed_webhook(webhook)
