"""The node's end of the channels: selects a worker for each API request, and relays its ASGI messages.

Urgent requests, bulk requests and streams each have their own worker. For the others, a ranch keeps one
worker while it has a request in progress, so no ranch can occupy both. A worker asks for a large body, so it
can refuse one unread. On a node without API workers, the bulk worker runs every request but streams.
"""

import asyncio
import os
import re
import signal
import time
from collections import Counter
from contextlib import nullcontext, suppress
from http import HTTPStatus
from itertools import count
from typing import Any, NamedTuple

from starlette.types import Message, Receive, Scope, Send

from cuesta.api import ranch_delays, stalled_writes
from cuesta.forecast.processes import list_usable_cpus
from cuesta.node.node import Node
from cuesta.node.ranches.owner_view import CPUS_PROCEDURE, PREDICTION_PROCEDURE
from cuesta.node.workers.channel import Channel, ChannelError
from cuesta.node.workers.fork_server import ForkServer
from cuesta.node.workers.urgency import UrgentSlots, detect_urgency
from cuesta.service import overload
from cuesta.service.http.asgi import HttpError, send_problem
from cuesta.service.logs import logger
from cuesta.storage.collars import status_log

HEALTH_CHECK_INTERVAL_S = 1.0
HEALTH_CHECK_TIMEOUT_S = 60.0  # A worker whose event loop is blocked for this long is killed.
STREAM_WORKER_IDLE_TIMEOUT_S = 60.0

_RANCH_PATH = re.compile(r"/v1/ranches/([^/]+)")


class _Request(NamedTuple):
    receive: Receive
    send: Send
    arrival: stalled_writes.Arrival
    # The upper bound of the database's clock less the monotonic one, on arrival.
    clock_offset_s: float
    unread_messages: list[Message]


class _Worker:
    def __init__(
        self, fork_server: ForkServer, node: Node, niceness: int, bulk_worker: "_Worker | None" = None
    ) -> None:
        self._bulk_worker = bulk_worker or self
        self.request_counts: Counter[str] = Counter()  # This counts the requests in progress, by ranch.
        self._assigned_at: dict[str, float] = {}  # The key is the ranch id.
        self._fork_server = fork_server
        self._node = node
        self._niceness = niceness
        self._channel: Channel | None = None
        self._pid: int | None = None
        self._start_lock = asyncio.Lock()
        self._request_ids = count()
        self._requests: dict[int, _Request] = {}
        self._started_responses: set[int] = set()

    def compute_load(self) -> float:
        """Return the total time for which its present ranches have occupied this worker."""
        return len(self._assigned_at) * time.monotonic() - sum(self._assigned_at.values())

    async def relay_request(self, ranch_id: str, scope: Scope, request: _Request) -> None:
        overload.check_worker_capacity(len(self._requests), self.request_counts[ranch_id])
        request_id = next(self._request_ids)
        self._requests[request_id] = request
        self.request_counts[ranch_id] += 1
        self._assigned_at.setdefault(ranch_id, time.monotonic())
        try:
            channel = await self._open_channel()
            messages = await channel.call(
                "handle_request", request_id, scope, self._node.clock.offset_bounds_s
            )
            await self.send_messages(request_id, messages)
        except (ChannelError, OSError) as error:
            if request_id not in self._started_responses:
                detail = (
                    "the API worker failed: a change may be saved; repeat it with the same Idempotency-Key"
                )
                raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, "outcome_unknown", detail) from error
            if overload.is_stream_request(scope):  # Its client resumes it, wherever it ends.
                await request.send({"type": "http.response.body"})
        finally:
            del self._requests[request_id]
            self._started_responses.discard(request_id)
            self.request_counts[ranch_id] -= 1
            if not self.request_counts[ranch_id]:
                del self.request_counts[ranch_id], self._assigned_at[ranch_id]

    @property
    def is_started(self) -> bool:
        return self._channel is not None

    def stop_process(self) -> None:
        """End the requests in progress. The next request starts another process."""
        if channel := self._channel:
            self._channel = None
            channel.transport.abort()

    async def check_api_worker(self) -> None:
        """Start the process unless it runs, and kill it if it does not answer."""
        channel = await self._open_channel()
        try:
            async with asyncio.timeout(HEALTH_CHECK_TIMEOUT_S):
                self._pid, disk_full_at = await channel.call("get_health")
        except TimeoutError:
            channel.transport.abort()
            with suppress(ProcessLookupError):
                if self._pid:
                    os.kill(self._pid, signal.SIGKILL)
            raise
        self._node.database.record_full_disk(disk_full_at)

    async def warm_up(self) -> None:
        await (await self._open_channel()).call("warm_up")

    async def send_notifications(self, ranch_ids: list[str]) -> None:
        await (await self._open_channel()).call("send_notifications", ranch_ids)

    async def apply_releases(self) -> None:
        await (await self._open_channel()).call("apply_releases", self._node.clock.offset_bounds_s)

    async def prune_status_log(self) -> None:
        await (await self._open_channel()).call("prune_status_log")

    async def renew_overviews(self, max_age_s: float = ranch_delays.MAX_IDLE_AGE_S) -> None:
        channel = await self._open_channel()
        await channel.call("renew_overviews", self._node.clock.offset_bounds_s, max_age_s)

    async def delegate_renewal(self, max_age_s: float) -> None:
        """A renewal computes for seconds, which would delay this worker's edits and the next overview."""
        await self._bulk_worker.renew_overviews(max_age_s)

    async def receive_message(self, request_id: int) -> Message:
        request = self._requests.get(request_id)
        if request and request.unread_messages:
            return request.unread_messages.pop(0)
        return await request.receive() if request else {"type": "http.disconnect"}

    async def predict_cell(self, cell: bytes) -> Any:
        return await (await self._open_channel()).call("predict_cell", cell)

    async def is_abandoned(self, request_id: int) -> bool:
        """Return whether the request's connection is closed."""
        if request := self._requests.get(request_id):
            try:
                async with asyncio.timeout(0):
                    while (message := await request.receive())["type"] != "http.disconnect":
                        request.unread_messages.append(message)
            except TimeoutError:
                return False
        return True

    async def find_interruption(self, request_id: int, database_time: float) -> str | None:
        """Return what has separated a write from its client."""
        if request := self._requests.get(request_id):
            lost_time_s = database_time - time.monotonic() - request.clock_offset_s
            if stalled_writes.has_paused(request.arrival, self._node.get_latest_pause(), lost_time_s):
                return stalled_writes.PAUSE_REASON
        return "its connection was closed" if await self.is_abandoned(request_id) else None

    async def send_messages(self, request_id: int, messages: list[Message]) -> None:
        for message in messages:
            if "status" in message:
                self._started_responses.add(request_id)
                self._node.metrics.api_responses.labels(message["status"]).inc()
            await self._requests[request_id].send(message)

    async def announce_change(self, ranch_id: str) -> None:
        self._node.announce_change(ranch_id)

    async def call_live_view(self, name: str, arguments: tuple[Any, ...], keywords: dict[str, Any]) -> Any:
        return await getattr(self._node.live_view, name)(*arguments, **keywords)

    async def _open_channel(self) -> Channel:
        async with self._start_lock:
            if self._channel and not self._channel.transport.is_closing():
                return self._channel
            if self._channel:
                logger.error("api_worker_restarting", pid=self._pid)
            try:
                connection = self._fork_server.start_worker(self._niceness)
            except BrokenPipeError:  # Only a restart of the node can replace the fork server.
                logger.error("fork_server_exited")
                signal.raise_signal(signal.SIGTERM)
                raise
            channel = Channel(
                [
                    self.receive_message,
                    self.is_abandoned,
                    self.find_interruption,
                    self.send_messages,
                    self.announce_change,
                    self.call_live_view,
                    self.delegate_renewal,
                ]
            )
            await asyncio.get_running_loop().create_unix_connection(lambda: channel, sock=connection)
            self._channel = channel
            self._pid = None
            return channel


class WorkerPool:
    """The ASGI application that stands for the public API in the node's process."""

    def __init__(self, fork_server: ForkServer, node: Node) -> None:
        self._node = node
        self._bulk_worker = _Worker(fork_server, node, overload.BULK_WORKER_NICENESS)
        node.connections.add_procedure(CPUS_PROCEDURE, None, lambda _: list_usable_cpus())
        node.connections.add_procedure(PREDICTION_PROCEDURE, bytes, self._bulk_worker.predict_cell)
        self._urgent_worker = self._bulk_worker
        self._stream_worker = _Worker(fork_server, node, 0)  # It starts with the first stream.
        self._streamed_at = 0.0
        self._urgent_slots = UrgentSlots()
        self._interactive_workers = [
            _Worker(fork_server, node, 0, self._bulk_worker) for _ in range(node.settings.api_worker_count)
        ]
        self._edit_workers = list(self._interactive_workers)
        if self._interactive_workers:
            self._urgent_worker = _Worker(fork_server, node, overload.URGENT_WORKER_NICENESS)
            self._edit_workers.append(self._urgent_worker)

    async def warm_up(self) -> None:
        await asyncio.gather(*(worker.warm_up() for worker in self._edit_workers))

    def start_periodic_calls(self) -> None:
        self._node.checks.signals.send_notifications = self._bulk_worker.send_notifications
        self._node.checks.signals.apply_releases = self._apply_releases
        for worker in (self._bulk_worker, *self._edit_workers):
            self._node.tasks.start_periodic(worker.check_api_worker, HEALTH_CHECK_INTERVAL_S)
        self._node.tasks.start_periodic(self._check_stream_worker, HEALTH_CHECK_INTERVAL_S)
        self._node.tasks.start_periodic(self._bulk_worker.prune_status_log, status_log.RETENTION_S)
        if self._interactive_workers:
            self._node.tasks.start_periodic(
                self._bulk_worker.renew_overviews, ranch_delays.RENEWAL_INTERVAL_S
            )

    async def _apply_releases(self) -> None:
        if not self._node.find_api_refusal():
            workers = self._edit_workers or [self._bulk_worker]
            await asyncio.gather(*(worker.apply_releases() for worker in workers))

    def end_streams(self) -> None:
        self._stream_worker.stop_process()

    async def _check_stream_worker(self) -> None:
        """If this node cannot serve the API, its clients reconnect, and so reach another."""
        if self._stream_worker.request_counts:
            self._streamed_at = time.monotonic()
        is_unused = time.monotonic() - self._streamed_at > STREAM_WORKER_IDLE_TIMEOUT_S
        if is_unused or self._node.find_api_refusal():
            self.end_streams()
        elif self._stream_worker.is_started:
            await self._stream_worker.check_api_worker()

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        ranch_id = match[1] if (match := _RANCH_PATH.match(scope["path"])) else ""
        try:
            _, clock_offset_s = self._node.clock.offset_bounds_s
            scope["read_at"] = time.time()
            scope["arrival"] = arrival = await stalled_writes.determine_arrival(
                scope, self._node.get_latest_pause(), self._node.load_balancers
            )
            is_urgent, receive = await detect_urgency(scope, receive)
            scope["is_urgent"] = is_urgent
            running_count = sum(worker.request_counts.total() for worker in self._interactive_workers)
            async with self._node.api_admission.admit_request(ranch_id, scope, is_urgent, running_count):
                with (
                    self._urgent_slots.try_acquire(ranch_id, scope)
                    if is_urgent
                    else nullcontext() as has_slot
                ):
                    worker = self._urgent_worker if has_slot else self._select_worker(ranch_id, scope)
                    await worker.relay_request(
                        ranch_id, scope, _Request(receive, send, arrival, clock_offset_s, [])
                    )
        except HttpError as error:
            self._node.metrics.api_responses.labels(error.status.value).inc()
            await send_problem(send, error)

    def _select_worker(self, ranch_id: str, scope: Scope) -> _Worker:
        if overload.is_stream_request(scope):
            self._streamed_at = time.monotonic()
            return self._stream_worker
        if overload.is_bulk_request(scope) or not self._interactive_workers:
            return self._bulk_worker
        return min(
            self._interactive_workers,
            key=lambda worker: (ranch_id not in worker.request_counts, worker.compute_load()),
        )
