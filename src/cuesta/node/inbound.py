"""A node's end of its connections: admits their webhooks, runs their calls, and grants them credit."""

import asyncio
import inspect
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from functools import partial
from math import inf
from typing import Any, Protocol

import msgspec

from cuesta.node.webhooks.admission import Admission
from cuesta.service.connections import messages
from cuesta.service.connections.messages import Call, Hints, NodeStatus, Refusal, Reply, Request, Response
from cuesta.service.http.asgi import HttpError
from cuesta.service.overload import HEARTBEAT_INTERVAL_S, SILENCE_TIMEOUT_S, TICK_INTERVAL_S
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.service.webhooks.outcomes import OutcomeCounts
from cuesta.service.webhooks.sources import SOURCES_PROCEDURE
from cuesta.service.webhooks.webhook import Webhook, get_priority


class Channel(Protocol):
    """The node's end of a WebSocket."""

    handle_message: Callable[[bytes], None] | None

    @property
    def is_writable(self) -> bool: ...

    def send_message(self, data: bytes) -> None: ...

    def close_channel(self) -> None: ...


def _convert_to_ages(use_times: Iterable[tuple[str, float]]) -> dict[str, float]:
    now = time.monotonic()
    return {ranch_id: now - used_at for ranch_id, used_at in use_times}


def _restrict_request(request: Request, source: str) -> Request:
    """The ingress of a stored network can neither report for the default one, nor affect other ranches."""
    webhooks = [
        (ranch_id, priority, event, webhook_source or source)
        for ranch_id, priority, event, webhook_source in request.webhooks
    ]
    return Request(webhooks, request.echoed_time, request.calls, outcome_counts=request.outcome_counts)


class _Connection:
    """Collects what there is to send in `response`.

    A message follows each batch of webhooks. Later answers wait for the next one, for at most one batch
    interval, because waking up to send them costs as much as handling several webhooks.
    """

    def __init__(self, is_peer: bool, admission: Admission, channel: Channel) -> None:
        self.is_peer = is_peer
        self.response = Response()
        self._channel = channel
        self._is_send_scheduled = False
        self._admission = admission
        self._received_count = self._dequeued_count = 0
        self._send_timer: asyncio.TimerHandle | None = None

    def admit_webhooks(self, request: Request, now: float) -> None:
        if now - request.echoed_time > SILENCE_TIMEOUT_S:
            self._return_webhooks(len(request.webhooks))
            return
        answer_webhook, is_peer = self._answer_webhook, self.is_peer
        if not is_peer:
            self._admission.senders.add(self)
        webhooks = [
            Webhook(ranch_id, event, priority, partial(answer_webhook, number), now, is_peer, None, 0, source)
            for number, (ranch_id, priority, event, source) in enumerate(
                request.webhooks, self._received_count
            )
        ]
        self._received_count += len(webhooks)
        if self._admission.add_ready_webhooks(webhooks):
            self._dequeued_count += len(webhooks)
            # The response follows the webhook that is handled last.
            min(reversed(webhooks), key=get_priority).on_dequeue = self.schedule_send
            return
        for webhook in webhooks:
            webhook.on_dequeue = self._return_credit
            self._admission.add_webhook(webhook)

    def send_status(
        self, status: NodeStatus, peer_addresses: list[str] | None, takeover_ages_s: dict[str, float]
    ) -> None:
        self.response.status = status
        if peer_addresses is not None and not self.is_peer:
            self.response.peer_addresses = peer_addresses
        self.response.takeover_ages_s |= takeover_ages_s
        self.schedule_send()

    def schedule_send(self) -> None:
        if not self._is_send_scheduled:
            self._is_send_scheduled = True
            asyncio.get_running_loop().call_soon(self._send_response)

    def _send_response(self) -> None:
        """While the sender reads nothing, the response accumulates."""
        self._is_send_scheduled = False
        if self._send_timer:
            self._send_timer.cancel()
            self._send_timer = None
        if self._channel.is_writable:
            response, self.response = self.response, Response()
            response.sent_at = time.monotonic()
            response.credit_limit = self._dequeued_count + self._admission.credit
            response.batch_interval_s = self._get_batch_interval()
            self._channel.send_message(messages.encode_message(response))
        elif self._channel.handle_message:
            self._send_timer = asyncio.get_running_loop().call_later(TICK_INTERVAL_S, self.schedule_send)

    def _return_webhooks(self, webhook_count: int) -> None:
        """A standby may have handled them and later uplinks, whose contacts they would then replace."""
        self.response.late_numbers += range(self._received_count, self._received_count + webhook_count)
        self._received_count += webhook_count
        self._dequeued_count += webhook_count
        self.schedule_send()

    def _get_batch_interval(self) -> float:
        """A forwarded webhook has already waited for one batch."""
        return 0.0 if self.is_peer else self._admission.batch_interval_s

    def _start_send_timer(self) -> None:
        loop = asyncio.get_running_loop()
        self._send_timer = loop.call_later(self._get_batch_interval(), self.schedule_send)

    def _return_credit(self) -> None:
        self._dequeued_count += 1
        if self._dequeued_count == self._received_count:
            self.schedule_send()
        elif not self._send_timer:
            self._start_send_timer()

    def _answer_webhook(self, number: int, error: HttpError | None) -> None:
        if error:
            self.response.refusals.append(Refusal(number, error.status, error.code, str(error)))
        else:
            self.response.accepted_numbers.append(number)
        if not self._send_timer:
            self._start_send_timer()


class InboundConnections:
    def __init__(
        self,
        admission: Admission,
        outcomes: OutcomeCounts,
        tasks: BackgroundTasks,
        get_status: Callable[[], NodeStatus],
        record_news: Callable[[Request], None] = lambda _: None,
    ) -> None:
        self.opened_count = 0
        self.late_receipts_reported_at = -inf
        self._admission = admission
        self._outcomes = outcomes
        self._tasks = tasks
        self._get_status = get_status
        self._record_news = record_news
        # The latest values that every connection has received.
        self._peer_addresses: list[str] = []
        self._takeover_times: dict[str, float] = {}
        self._connections: set[_Connection] = set()
        self._procedures: dict[str, tuple[Any, Callable[[Any], object]]] = {}
        self._shedding_until = -inf

    def is_shedding(self, now: float) -> bool:
        """Return whether a sender is refusing some of this node's webhooks."""
        return now < self._shedding_until

    def add_procedure(self, name: str, argument_type: object, function: Callable[[Any], object]) -> None:
        """Let peers call `function`, which may return an awaitable."""
        self._procedures[name] = argument_type, function

    def send_status(self, peer_addresses: list[str], takeover_times: dict[str, float]) -> None:
        """Send the status, and what has changed in the arguments. The times are monotonic, by ranch id."""
        status = self._get_status()
        new_addresses = None if peer_addresses == self._peer_addresses else peer_addresses
        ages_s = _convert_to_ages(takeover_times.items() - self._takeover_times.items())
        self._peer_addresses, self._takeover_times = peer_addresses, takeover_times
        for connection in self._connections:
            connection.send_status(status, new_addresses, ages_s)

    def send_hints(self, hints: Hints) -> None:
        """Add `hints` to the next message to each ingress."""
        for connection in self._connections:
            if not connection.is_peer:
                connection.response.hints.append(hints)

    @contextmanager
    def serve_connection(self, is_peer: bool, channel: Channel, source: str = "") -> Iterator[None]:
        """Serve an accepted WebSocket during the block. `source` is that of an ingress's own token."""
        connection = _Connection(is_peer, self._admission, channel)
        self.opened_count += 1
        self._connections.add(connection)
        ages_s = _convert_to_ages(self._takeover_times.items())
        connection.send_status(self._get_status(), self._peer_addresses, ages_s)

        def handle_message(data: bytes) -> None:
            try:
                request = messages.decode_request(data)
                self._handle_request(connection, _restrict_request(request, source) if source else request)
            except Exception as error:  # Both ends would number the later webhooks differently.
                self._tasks.record_failure("serve_connection", error)
                channel.handle_message = lambda _: None
                channel.close_channel()

        channel.handle_message = handle_message
        try:
            yield
        finally:
            channel.handle_message = None
            self._connections.remove(connection)

    def _handle_request(self, connection: _Connection, request: Request) -> None:
        now = time.monotonic()
        self._record_news(request)
        if request.webhooks:
            connection.admit_webhooks(request, now)
        for call in request.calls:
            self._tasks.start(self._run_call(connection, call))
        if request.is_shedding:
            self._shedding_until = now + 2 * HEARTBEAT_INTERVAL_S
        if request.has_late_receipts:
            self.late_receipts_reported_at = now
        if request.outcome_counts:
            self._outcomes.counts.update(request.outcome_counts)

    async def _run_call(self, connection: _Connection, call: Call) -> None:
        try:
            if not connection.is_peer and call.procedure not in (
                messages.PLACEMENT_PROCEDURE,
                SOURCES_PROCEDURE,
            ):
                raise PermissionError(f"{call.procedure} requires the node token")
            argument_type, function = self._procedures[call.procedure]
            result = function(msgspec.msgpack.decode(call.argument, type=argument_type))
            if inspect.isawaitable(result):
                result = await result
            reply = Reply(call.call_id, msgspec.Raw(messages.encode_message(result)))
        except Exception as error:
            self._tasks.record_failure("run_call", error, procedure=call.procedure)
            reply = Reply(call.call_id, msgspec.Raw(messages.encode_message(None)), repr(error))
        connection.response.replies.append(reply)
        connection.schedule_send()
