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

    def __init__(self, shed_webhook: Callable[[Webhook], None]) -> None:
        self.length = 0
        self._shed_webhook = shed_webhook
        self._levels: list[_RanchQueues] = [OrderedDict() for _ in Priority]
        self._shedding_until = -inf
        self._timeout_s = overload.QUEUE_TIMEOUT_S

    def is_shedding(self, now: float) -> bool:
        return now < self._shedding_until

    def add_webhook(self, webhook: Webhook) -> None:
        level = self._levels[webhook.priority]
        if (ranch_queue := level.get(webhook.ranch_id)) is None:
            ranch_queue = level[webhook.ranch_id] = deque()
        ranch_queue.append(webhook)
        self.length += 1
        if self.length > overload.MAX_QUEUE_LENGTH:
            lowest_level = next(filter(None, self._levels))
            ranch_id = webhook.ranch_id if webhook.ranch_id in lowest_level else next(iter(lowest_level))
            self._shed_oldest(lowest_level, ranch_id, webhook.arrived_at)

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
            self._timeout_s = overload.QUEUE_TIMEOUT_S
        return webhooks

    def shed_late_webhooks(self, now: float) -> None:
        timeout_s = self._timeout_s
        for priority, level in enumerate(self._levels):
            cutoff = now - (overload.DURABLE_QUEUE_TIMEOUT_S if priority == Priority.DURABLE else timeout_s)
            for ranch_id, ranch_queue in list(level.items()):
                while ranch_queue and ranch_queue[0].arrived_at < cutoff:
                    self._shed_oldest(level, ranch_id, now)

    def _shed_oldest(self, level: _RanchQueues, ranch_id: str, now: float) -> None:
        webhook = level[ranch_id].popleft()
        if not level[ranch_id]:
            del level[ranch_id]
        self.length -= 1
        self._shedding_until = now + overload.HEARTBEAT_INTERVAL_S
        self._timeout_s = overload.SHEDDING_QUEUE_TIMEOUT_S
        self._shed_webhook(webhook)
