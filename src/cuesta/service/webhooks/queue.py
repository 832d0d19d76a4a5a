"""The queue in which webhooks wait for a node, and from which an excess is shed.

A higher priority is always served first. Within a priority the ranches take turns, so one ranch's flood sheds
only its own webhooks.
"""

from collections import OrderedDict, deque
from collections.abc import Callable, Collection

from cuesta.service import overload
from cuesta.service.webhooks.shedding import SheddingState
from cuesta.service.webhooks.webhook import Priority, Webhook

_DURABLE = Priority.DURABLE
_LENGTH_DECAY_FACTOR = 0.75  # One tick in which a node takes nothing must not close the queue.
_RanchQueues = OrderedDict[str, deque[Webhook]]


class WebhookQueue:
    """`shed_webhook` must answer each webhook that the queue gives up.

    It sheds nothing until it is full, or `SheddingState` says so. From then on, late reports are shed. A
    sender's queue then also holds no more reports than its node takes in a tick, because each occupies a
    connection of the network server, which a receipt may be waiting for (journal/held-connections.md).
    """

    def __init__(self, shed_webhook: Callable[[Webhook], None], is_in_sender: bool = False) -> None:
        self.length = 0
        self.has_late_receipts = False
        self._shed_webhook = shed_webhook
        self._is_in_sender = is_in_sender
        self._max_length = overload.MAX_SENDER_QUEUE_LENGTH if is_in_sender else overload.MAX_QUEUE_LENGTH
        self._shedding_length = overload.MIN_SENDER_QUEUE_LENGTH if is_in_sender else self._max_length
        self._levels: list[_RanchQueues] = [OrderedDict() for _ in Priority]
        self._level_lengths = [0] * len(Priority)
        self._shedding = SheddingState()
        self.taken_count = 0  # The count is since the previous tick. A sender adds what it sends at once.

    @staticmethod
    def limit_total_length(queues: Collection["WebhookQueue"], now: float) -> None:
        """Call once per tick with all queues of a sender, before their `shed_late_webhooks`.

        While one of them sheds, the others wait out a backlog only if all together hold at most a tick's
        work. In an overload of many nodes, the waiting ones would otherwise hold all of the network server's
        connections (journal/overload-on-many-nodes.md).
        """
        excess_count = sum(queue.length - queue.taken_count for queue in queues)
        if excess_count > 0 and any(queue._shedding.has_shed_recently(now) for queue in queues):
            for queue in queues:
                if queue.length > queue._shedding_length:
                    queue._shedding.record_shedding()

    def is_overloaded(self, now: float) -> bool:
        """Return whether webhooks are being shed, or soon will be unless the node defers other work."""
        started_at = self._shedding.backlog_started_at
        return (
            self._shedding.has_shed_recently(now) or now > started_at + overload.OVERLOAD_BACKLOG_DURATION_S
        )

    def add_webhook(self, webhook: Webhook) -> None:
        max_length = self._shedding_length if self._shedding.is_strict else self._max_length
        if self.length >= max_length and not self._make_room(webhook):
            self._shedding.record_shedding()
            self._shed_webhook(webhook)
            return
        level = self._levels[webhook.priority]
        if (ranch_queue := level.get(webhook.ranch_id)) is None:
            ranch_queue = level[webhook.ranch_id] = deque()
        ranch_queue.append(webhook)
        self._level_lengths[webhook.priority] += 1
        self.length += 1
        self._shedding.record_backlog(webhook.arrived_at)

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
        self.taken_count += len(webhooks)
        if len(webhooks) < max_count:
            self._shedding.record_room()
        return webhooks

    def take_all_webhooks(self) -> list[Webhook]:
        """This ends the backlog, like a node with room to spare."""
        return self.take_webhooks(self.length + 1)

    def shed_late_webhooks(self, now: float) -> None:
        """Call once per tick."""
        if self.length and self._shedding.should_shed(now):
            for priority, level in enumerate(self._levels):
                timeout_s = (
                    overload.DURABLE_QUEUE_TIMEOUT_S if priority == _DURABLE else overload.QUEUE_TIMEOUT_S
                )
                for ranch_id, ranch_queue in list(level.items()):
                    while ranch_queue and ranch_queue[0].arrived_at < now - timeout_s:
                        self._shed_oldest(level, ranch_id)
        self.has_late_receipts = self.length > 0 and any(
            webhooks[0].arrived_at < now - overload.LATE_RECEIPT_DELAY_S
            for webhooks in self._levels[_DURABLE].values()
        )
        if self._is_in_sender:
            length = max(self.taken_count, int(self._shedding_length * _LENGTH_DECAY_FACTOR))
            self._shedding_length = min(max(length, overload.MIN_SENDER_QUEUE_LENGTH), self._max_length)
        self.taken_count = 0
        self._shedding.record_tick(now)

    def _make_room(self, webhook: Webhook) -> bool:
        """Return whether `webhook` may join a queue that is at its limit, and shed one that it displaces."""
        priority = webhook.priority
        if lower_level := next(filter(None, self._levels[:priority]), None):
            self._shed_oldest(lower_level, next(iter(lower_level)))
            return True
        if priority is _DURABLE and self.length < self._max_length:
            return True
        level = self._levels[priority]
        if webhook.ranch_id in level or self._level_lengths[priority] == len(level):
            return False
        self._shed_oldest(level, next(key for key, ranch_queue in level.items() if len(ranch_queue) > 1))
        return True

    def _shed_oldest(self, level: _RanchQueues, ranch_id: str) -> None:
        webhook = level[ranch_id].popleft()
        if not level[ranch_id]:
            del level[ranch_id]
        self._level_lengths[webhook.priority] -= 1
        self.length -= 1
        self._shedding.record_shedding()
        self._shed_webhook(webhook)
