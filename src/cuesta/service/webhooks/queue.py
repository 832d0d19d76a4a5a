"""The queue in which webhooks wait for a node, and from which an excess is shed.

A higher priority is always served first. Within a priority the ranches take turns, so one ranch's flood sheds
only its own webhooks.
"""

from collections import OrderedDict, deque
from collections.abc import Callable
from math import inf

from cuesta.service import overload
from cuesta.service.webhooks.webhook import Priority, Webhook

_DURABLE = Priority.DURABLE
_RanchQueues = OrderedDict[str, deque[Webhook]]


class WebhookQueue:
    """`shed_webhook` must answer each webhook that the queue gives up.

    It sheds nothing until it is full, or its backlog has lasted for `MAX_BACKLOG_DURATION_S`. From then on,
    late reports are shed, and so are those that would wait behind `shedding_length` others. That ends with a
    tick in which the node had room and nothing was shed.
    """

    def __init__(
        self,
        shed_webhook: Callable[[Webhook], None],
        max_length: int = overload.MAX_QUEUE_LENGTH,
        shedding_length: int = overload.MAX_QUEUE_LENGTH,
    ) -> None:
        self.length = 0
        self.has_late_receipts = False
        self._shed_webhook = shed_webhook
        self._max_length = max_length
        self._shedding_length = shedding_length
        self._levels: list[_RanchQueues] = [OrderedDict() for _ in Priority]
        self._level_lengths = [0] * len(Priority)
        self._backlog_deadline = inf
        self._shed_at = -inf
        self._is_strict = False
        # Both values cover the time since the previous tick.
        self._had_room = True
        self._has_shed = False

    def is_shedding(self, now: float) -> bool:
        return self._has_shed or now < self._shed_at + overload.HEARTBEAT_INTERVAL_S

    def add_webhook(self, webhook: Webhook) -> None:
        if self._is_strict and not self._has_room_for(webhook):
            self._has_shed = True
            self._shed_webhook(webhook)
            return
        level = self._levels[webhook.priority]
        if (ranch_queue := level.get(webhook.ranch_id)) is None:
            ranch_queue = level[webhook.ranch_id] = deque()
        ranch_queue.append(webhook)
        self._level_lengths[webhook.priority] += 1
        self.length += 1
        if self._backlog_deadline == inf:
            self._backlog_deadline = webhook.arrived_at + overload.MAX_BACKLOG_DURATION_S
        if self.length > self._max_length:
            lowest_level = next(filter(None, self._levels))
            ranch_id = webhook.ranch_id if webhook.ranch_id in lowest_level else next(iter(lowest_level))
            self._shed_oldest(lowest_level, ranch_id)

    def take_webhooks(self, max_count: int) -> list[Webhook]:
        webhooks: list[Webhook] = []
        for level in reversed(self._levels):
            while level and len(webhooks) < max_count:
                ranch_id, ranch_queue = level.popitem(last=False)
                webhook = ranch_queue.popleft()
                webhooks.append(webhook)
                self._level_lengths[webhook.priority] -= 1
                if ranch_queue:
                    level[ranch_id] = ranch_queue
        self.length -= len(webhooks)
        if len(webhooks) < max_count:
            self._backlog_deadline = inf
            self._had_room = True
        return webhooks

    def take_all_webhooks(self) -> list[Webhook]:
        """This ends the backlog, like a node with room to spare."""
        return self.take_webhooks(self.length + 1)

    def shed_late_webhooks(self, now: float) -> None:
        """Call once per tick."""
        if self._is_strict or now >= self._backlog_deadline:
            for priority, level in enumerate(self._levels):
                timeout_s = (
                    overload.DURABLE_QUEUE_TIMEOUT_S if priority == _DURABLE else overload.QUEUE_TIMEOUT_S
                )
                for ranch_id, ranch_queue in list(level.items()):
                    while ranch_queue and ranch_queue[0].arrived_at < now - timeout_s:
                        self._shed_oldest(level, ranch_id)
        self.has_late_receipts = any(
            each[0].arrived_at < now - overload.LATE_RECEIPT_DELAY_S
            for each in self._levels[_DURABLE].values()
        )
        if self._has_shed:
            self._shed_at = now
        elif self._had_room:
            self._is_strict = False
        self._has_shed = self._had_room = False

    def _has_room_for(self, webhook: Webhook) -> bool:
        """Other ranches' webhooks of the same priority do not keep out a ranch that has none waiting."""
        priority = webhook.priority
        has_waiting_webhook = webhook.ranch_id in self._levels[priority]
        preceding_count = sum(self._level_lengths[priority if has_waiting_webhook else priority + 1 :])
        return preceding_count < self._shedding_length or priority is _DURABLE

    def _shed_oldest(self, level: _RanchQueues, ranch_id: str) -> None:
        webhook = level[ranch_id].popleft()
        if not level[ranch_id]:
            del level[ranch_id]
        self._level_lengths[webhook.priority] -= 1
        self.length -= 1
        self._is_strict = self._has_shed = True
        self._shed_webhook(webhook)
