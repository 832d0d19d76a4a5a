"""The sender's end of a connection to one node.

A node is reachable from its first status until the connection closes or stays silent for `SILENCE_TIMEOUT_S`.
Silence is counted in the sender's own ticks, so a sender that was stalled itself suspects nobody. It does not
close the connection: a paused node is reachable again with its next message.
"""

import asyncio
import socket
import ssl
import time
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from http import HTTPStatus
from itertools import count
from typing import Protocol, TypeVar

import msgspec
from websockets.exceptions import InvalidStatus, WebSocketException
from websockets.uri import parse_uri

from cuesta.service import overload
from cuesta.service.connections import messages
from cuesta.service.connections.messages import Call, Hints, NodeStatus, Reply, Request
from cuesta.service.connections.websocket import WebSocketClient
from cuesta.service.http.asgi import HttpError
from cuesta.service.webhooks.outcomes import OutcomeCounts
from cuesta.service.webhooks.queue import WebhookQueue
from cuesta.service.webhooks.webhook import Webhook

_RECONNECT_INTERVAL_S = overload.HEARTBEAT_INTERVAL_S / 2
_HEARTBEAT_TICK_COUNT = round(overload.HEARTBEAT_INTERVAL_S / overload.TICK_INTERVAL_S)
# A relayed status then arrives before the peer's last direct one expires, after `SILENCE_TIMEOUT_S`.
_OVERDUE_SILENCE_S = 2 * overload.HEARTBEAT_INTERVAL_S
_MAX_COUNTED_TICK_S = 2 * overload.TICK_INTERVAL_S
_EMPTY_REQUEST = Request()

Result = TypeVar("Result")


class CallError(Exception):
    """A node gave no valid reply."""


def build_unavailable_error(detail: str) -> HttpError:
    return HttpError(HTTPStatus.SERVICE_UNAVAILABLE, "node_unavailable", detail)


@dataclass(repr=False)
class ConnectionSettings:
    path: str
    token: str  # A new value applies from the next connection on.
    tls_context: ssl.SSLContext | None
    tls_server_name: str | None  # By default, a certificate must name the node's address.


class ConnectionListener(Protocol):
    def handle_status(self, connection: "OutboundConnection") -> None:
        """`connection.status` was received, or has become None."""

    def handle_hints(self, hints: Hints) -> None: ...

    def handle_takeovers(self, address: str, ages_s: dict[str, float]) -> None: ...


class OutboundConnection:
    def __init__(
        self,
        address: str,
        settings: ConnectionSettings,
        listener: ConnectionListener,
        outcomes: OutcomeCounts,
    ) -> None:
        self.address = address
        self.status: NodeStatus | None = None  # None unless the node is reachable.
        self.peer_addresses: list[str] = []  # The nodes that this one knew of at its latest status.
        self.failure_reason = "no connection was attempted"
        # If this is true, a server answers at the address but refuses this path and token.
        self.is_rejected = False
        self.is_closed_by_host = False  # If this is true, the node has stopped, but its host still runs.
        self._settings = settings
        self._listener = listener
        self._outcomes = outcomes
        refusal = overload.build_overload_error(f"node {address} is behind, and has more urgent webhooks")
        self.queue = WebhookQueue(partial(outcomes.refuse_webhook, refusal), is_in_sender=True)
        self._sent: dict[int, Webhook] = {}  # These webhooks have no response yet. The key is their number.
        self._replies: dict[int, asyncio.Future[Reply | None]] = {}
        self._call_ids = count()
        self._request = Request()
        self._next_number = self._credit_limit = self._tick_count = 0
        self._silence_s = self._silence_checked_at = self._response_sent_at = 0.0
        self.batch_interval_s = 0.0
        self._websocket: WebSocketClient | None = None
        self._is_send_scheduled = False
        self._should_reconnect = asyncio.Event()
        self._attempt_ended = asyncio.Event()

    @property
    def is_live(self) -> bool:
        """Return whether the node can own ranches."""
        return self.status is not None and self.status.is_serving and self.status.address == self.address

    @property
    def is_heartbeat_overdue(self) -> bool:
        return self.status is None or self._silence_s > _OVERDUE_SILENCE_S

    def send_webhook(self, webhook: Webhook) -> None:
        if self.queue.length or self._next_number >= self._credit_limit:
            self.queue.add_webhook(webhook)
        else:
            self.queue.taken_count += 1
            self._add_to_request(webhook)

    def send_outcome_counts(self, counts: dict[str, int]) -> None:
        for outcome, added_count in counts.items():
            self._request.outcome_counts[outcome] = self._request.outcome_counts.get(outcome, 0) + added_count

    def send_peer_statuses(self, statuses: list[NodeStatus]) -> None:
        self._request.peer_statuses = statuses
        self._schedule_send()

    def send_change(self, ranch_id: str) -> None:
        """Send at once, so that the change arrives before a webhook that follows its API response."""
        if self.status:
            self._request.changed_ranch_ids.append(ranch_id)
            self._send_request()

    def send_takeover(self, ranch_id: str, age_s: float) -> None:
        ages_s = self._request.takeover_ages_s
        ages_s[ranch_id] = min(age_s, ages_s.get(ranch_id, age_s))

    def withdraw_webhooks(self) -> list[Webhook]:
        """Return the unsent webhooks and, if the node is unreachable, the unanswered ones."""
        webhooks = []
        if self.status is None:
            webhooks = list(self._sent.values())
            self._sent = {}
        return webhooks + self.queue.take_all_webhooks()

    async def call(
        self, procedure: str, argument: object, result_type: type[Result], timeout_s: float
    ) -> Result:
        reply = None
        if self.status:
            call_id = next(self._call_ids)
            self._request.calls.append(
                Call(call_id, procedure, msgspec.Raw(messages.encode_message(argument)))
            )
            self._schedule_send()
            future = self._replies[call_id] = asyncio.Future()
            try:
                async with asyncio.timeout(timeout_s):
                    reply = await future
            except TimeoutError:
                raise CallError(f"{self.address} did not answer {procedure} within {timeout_s} s") from None
            finally:
                del self._replies[call_id]
        if reply is None or reply.error:
            reason = reply.error if reply else self.failure_reason
            raise CallError(f"{procedure} failed on {self.address}: {reason}")
        try:
            return msgspec.msgpack.decode(reply.result, type=result_type)
        except msgspec.DecodeError as error:
            raise CallError(f"{procedure} on {self.address} returned an invalid result: {error}") from error

    async def connect_now(self) -> None:
        """Unless the node is reachable, skip the delay before the next attempt, and wait for its result."""
        if self.status is None:
            self._attempt_ended.clear()
            self._should_reconnect.set()
            await _wait_for_event(self._attempt_ended, overload.SILENCE_TIMEOUT_S)

    def record_tick(self, now: float) -> None:
        self._tick_count += 1
        if self._tick_count % _HEARTBEAT_TICK_COUNT == 0 and self._needs_heartbeat(now):
            self._schedule_send()
        self.queue.shed_late_webhooks(now)
        cutoff = now - overload.RESPONSE_TIMEOUT_S
        for number in [number for number, webhook in self._sent.items() if webhook.arrived_at < cutoff]:
            error = build_unavailable_error(f"node {self.address} did not answer in time")
            self._outcomes.refuse_webhook(error, self._sent.pop(number))

    def check_silence(self, now: float) -> None:
        """Call once per tick."""
        self._silence_s += min(now - self._silence_checked_at, _MAX_COUNTED_TICK_S)
        self._silence_checked_at = now
        if self.status and self._silence_s > overload.SILENCE_TIMEOUT_S:
            self._set_unreachable(f"it has been silent for {overload.SILENCE_TIMEOUT_S:g} s")

    async def maintain_connection(self) -> None:
        """Connect, and reconnect whenever the connection is closed, until cancelled."""
        while True:
            self._should_reconnect.clear()
            try:
                await self._run_connection()
            except (OSError, EOFError, WebSocketException, msgspec.DecodeError) as error:
                self.is_rejected = isinstance(error, InvalidStatus)
                self.is_closed_by_host = isinstance(error, ConnectionError) or not isinstance(error, OSError)
                self._set_unreachable(str(error) or repr(error))
            if not self._should_reconnect.is_set():
                self._attempt_ended.set()
                await _wait_for_event(self._should_reconnect, _RECONNECT_INTERVAL_S)

    async def _run_connection(self) -> None:
        settings = self._settings
        uri = parse_uri(f"{'wss' if settings.tls_context else 'ws'}://{self.address}{settings.path}")
        websocket = WebSocketClient(uri, settings.token, self._handle_response)
        self._next_number = self._credit_limit = 0
        self._request.webhooks.clear()  # They were withdrawn when the previous connection ended.
        async with asyncio.timeout(overload.WEBHOOK_BUDGET_S):
            transport, _ = await asyncio.get_running_loop().create_connection(
                lambda: websocket,
                uri.host,
                uri.port,
                ssl=settings.tls_context,
                server_hostname=(settings.tls_server_name or uri.host) if settings.tls_context else None,
            )
        self._websocket = websocket
        try:
            # The kernel of a busy or paused node still acknowledges data. If it does not, retransmissions
            # back off so far that a new connection succeeds sooner.
            if tcp_socket := transport.get_extra_info("socket"):
                timeout_ms = round(1000 * overload.WEBHOOK_BUDGET_S)
                tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, timeout_ms)
            await asyncio.wait([websocket.failure], timeout=overload.WEBHOOK_BUDGET_S)
            if not websocket.is_open and not websocket.failure.done():
                raise TimeoutError("the WebSocket handshake timed out")
            raise await websocket.failure
        finally:
            self._websocket = None
            transport.abort()

    def _needs_heartbeat(self, now: float) -> bool:
        """The node's own heartbeats show that the link works. Without them, only a send detects its loss."""
        is_backlogged = self.queue.length > 0 or self.queue.is_overloaded(now)
        return self.is_heartbeat_overdue or is_backlogged or self._request != _EMPTY_REQUEST

    def _schedule_send(self) -> None:
        if not self._is_send_scheduled:
            self._is_send_scheduled = True
            asyncio.get_running_loop().call_soon(self._send_request)

    def _send_request(self) -> None:
        self._is_send_scheduled = False
        if self._websocket and self._websocket.is_open:
            self._websocket.send_message(messages.encode_message(self._take_request()))

    def _take_request(self) -> Request:
        request = self._request
        self._request = Request()
        if request.webhooks:
            request.echoed_time = self._response_sent_at
        request.is_shedding = self.queue.is_overloaded(time.monotonic())
        request.has_late_receipts = self.queue.has_late_receipts
        return request

    def _add_to_request(self, webhook: Webhook) -> None:
        """Spend one credit on `webhook`."""
        if not self._request.webhooks:
            self._schedule_send()
        self._request.webhooks.append((webhook.ranch_id, webhook.priority, webhook.event, webhook.source))
        webhook.send_count += 1
        self._sent[self._next_number] = webhook
        self._next_number += 1

    def _handle_response(self, data: bytes) -> None:
        response = messages.decode_response(data)
        self._silence_s = 0.0
        self._response_sent_at = response.sent_at
        self._credit_limit = response.credit_limit
        self.batch_interval_s = response.batch_interval_s
        self._answer_webhooks(response)
        for reply in response.replies:
            self._resolve_call(reply.call_id, reply)
        for hints in response.hints:
            self._listener.handle_hints(hints)
        if response.status:
            if response.takeover_ages_s:
                self._listener.handle_takeovers(response.status.address, response.takeover_ages_s)
            if response.peer_addresses is not None:
                self.peer_addresses = response.peer_addresses
            self.status = response.status
            self.is_rejected = self.is_closed_by_host = False
            self.failure_reason = "the node is not serving"
            self._attempt_ended.set()
            self._listener.handle_status(self)
        for webhook in self.queue.take_webhooks(self._credit_limit - self._next_number):
            self._add_to_request(webhook)

    def _answer_webhooks(self, response: messages.Response) -> None:
        for number in response.accepted_numbers:
            if webhook := self._sent.pop(number, None):
                webhook.respond(None)
        for refusal in response.refusals:
            if webhook := self._sent.pop(refusal.number, None):
                webhook.respond(HttpError(HTTPStatus(refusal.status), refusal.code, refusal.detail))
        for number in response.late_numbers:
            if webhook := self._sent.pop(number, None):
                webhook.send_count -= 1
                self.send_webhook(webhook)

    def _resolve_call(self, call_id: int, reply: Reply | None) -> None:
        if (future := self._replies.get(call_id)) and not future.done():
            future.set_result(reply)

    def _set_unreachable(self, reason: str) -> None:
        was_reachable = self.status is not None
        self.status = None
        self.failure_reason = reason
        self._request.calls.clear()
        for call_id in self._replies:
            self._resolve_call(call_id, None)
        if was_reachable:
            self._listener.handle_status(self)


async def _wait_for_event(event: asyncio.Event, timeout_s: float) -> None:
    with suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            await event.wait()
