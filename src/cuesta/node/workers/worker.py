"""The worker's end of the channel: runs the public API on the requests that the node relays."""

import asyncio
import gc
import os
import socket
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, nullcontext, suppress
from functools import partial
from typing import Any, cast

import uvloop
from starlette.types import Message, Scope

from cuesta.api import ranch_delays
from cuesta.api.app import create_app
from cuesta.api.context import ApiContext, classify_request
from cuesta.api.live_view import LiveView
from cuesta.node.workers.channel import Channel
from cuesta.node.workers.notifier import Notifier
from cuesta.node.workers.warm_up import load_edit_code, prepare_edit_statements
from cuesta.service.http.asgi import HttpError, send_problem
from cuesta.service.logs import logger
from cuesta.service.overload import (
    LATE_API_REQUEST_DELAY_S,
    MAX_API_QUEUE_DELAY_S,
    MAX_RELAYED_CHUNK_BYTES,
    SOLE_WORKER_POOL_SIZE,
    WORKER_POOL_SIZE,
    ApiRefusals,
    build_overload_error,
    is_bulk_request,
    is_sheddable_request,
)
from cuesta.service.runtime.clock import VerifiedClock
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.service.settings import NodeSettings
from cuesta.storage.collars.status_log import StatusLogPruner
from cuesta.storage.connection.admission import WorkClass
from cuesta.storage.connection.database import Database
from cuesta.storage.errors import RequestError, StoreUnavailableError

# Most objects of a large response are freed before a collection sees them, and full collections, which visit
# every cached fence, are rare.
_COLLECTION_THRESHOLDS = (20_000, 10, 100)


class _RemoteLiveView:
    """Calls each method of the node's `LiveView` through the channel."""

    def __init__(self, channel: Channel) -> None:
        self._channel = channel

    def __getattr__(self, method_name: str) -> Callable[..., Awaitable[Any]]:
        return lambda *arguments, **keywords: self._channel.call(
            "call_live_view", method_name, arguments, keywords
        )


class ApiWorker:
    """Construct it before the fork, so that all workers share the application's memory."""

    def __init__(self, settings: NodeSettings, clock: VerifiedClock) -> None:
        self._clock = clock
        self._channel = Channel(
            [
                self.handle_request,
                self.get_health,
                self.warm_up,
                self.send_notifications,
                self.apply_releases,
                self.prune_status_log,
                self.predict_cell,
                self.renew_overviews,
            ]
        )
        pool_size = WORKER_POOL_SIZE if settings.api_worker_count else SOLE_WORKER_POOL_SIZE
        self._database = Database(settings.database_url, pool_size)
        self._refusals = {WorkClass.NORMAL: ApiRefusals(), WorkClass.READ: ApiRefusals()}
        self._database.add_change_listener(partial(self._channel.start_call, "announce_change"))
        self._notifier = Notifier(self._database, clock, BackgroundTasks())
        self._log_pruner = StatusLogPruner(self._database)
        live_view = cast(LiveView, _RemoteLiveView(self._channel))
        delegate_renewal = partial(self._channel.start_call, "delegate_renewal")
        self._app = create_app(self._database, settings, live_view, clock, delegate_renewal)
        load_edit_code(self._app)

    def run(self, connection: socket.socket) -> None:
        async def serve_channel() -> None:
            await asyncio.get_running_loop().create_unix_connection(lambda: self._channel, sock=connection)
            await self._channel.closed.wait()

        gc.set_threshold(*_COLLECTION_THRESHOLDS)
        uvloop.run(serve_channel())

    async def warm_up(self) -> None:
        with suppress(StoreUnavailableError, RequestError):
            await prepare_edit_statements(self._database)

    async def get_health(self) -> tuple[int, float]:
        """Return the pid, and the monotonic time at which the database last reported a full disk."""
        return os.getpid(), self._database.disk_full_at

    async def send_notifications(self, ranch_ids: list[str]) -> None:
        with suppress(StoreUnavailableError):  # The node reports an outage.
            await self._notifier.start_deliveries(ranch_ids)

    async def _find_refusal(self, request_id: int, scope: Scope) -> HttpError | None:
        work_class = classify_request(scope)
        is_sheddable = work_class in self._refusals and is_sheddable_request(scope)
        if is_sheddable and self._database.create_view(work_class).queue_delay_s > MAX_API_QUEUE_DELAY_S:
            return self._refusals[work_class].build_error()
        is_late = time.monotonic() - scope["arrival"].read_at > LATE_API_REQUEST_DELAY_S
        if is_late and await self._channel.call("is_abandoned", request_id):
            return build_overload_error("the client has stopped waiting")
        return None

    @asynccontextmanager
    async def _cancel_if_abandoned(self, request_id: int) -> AsyncIterator[None]:
        async def watch_client() -> None:
            while True:
                await asyncio.sleep(LATE_API_REQUEST_DELAY_S)
                if await self._channel.call("is_abandoned", request_id):
                    return timeout.reschedule(0)

        try:
            async with asyncio.timeout(None) as timeout:
                watcher = asyncio.create_task(watch_client())
                try:
                    yield
                finally:
                    watcher.cancel()
        except TimeoutError:
            if not timeout.expired():
                raise

    async def prune_status_log(self) -> None:
        with suppress(StoreUnavailableError):
            await self._log_pruner.prune_status_log()

    async def apply_releases(self, clock_offset_bounds_s: tuple[float, float]) -> None:
        self._clock.offset_bounds_s = clock_offset_bounds_s
        context: ApiContext = self._app.state.context
        context.release_applier.start_passes(context.database, context.clock, context.tasks)

    async def predict_cell(self, cell: bytes) -> bytes:
        context: ApiContext = self._app.state.context
        return await context.prediction_processes.predict_cell(cell)

    async def renew_overviews(self, clock_offset_bounds_s: tuple[float, float], max_age_s: float) -> None:
        self._clock.offset_bounds_s = clock_offset_bounds_s
        with suppress(StoreUnavailableError):
            await ranch_delays.renew_overviews(self._app.state.context, max_age_s)

    async def handle_request(
        self, request_id: int, scope: Scope, clock_offset_bounds_s: tuple[float, float]
    ) -> list[Message]:
        """Return the response's last messages. Earlier messages wait until the client has room for them."""
        self._clock.offset_bounds_s = clock_offset_bounds_s
        messages: list[Message] = []

        async def send_chunk(body: bytes) -> None:
            chunk = [*messages, {"type": "http.response.body", "body": body, "more_body": True}]
            messages.clear()
            await self._channel.call("send_messages", request_id, chunk)

        async def send_message(message: Message) -> None:
            body, has_more = message.get("body", b""), message.get("more_body", False)
            if has_more or len(body) > MAX_RELAYED_CHUNK_BYTES:
                for offset in range(0, len(body), MAX_RELAYED_CHUNK_BYTES):
                    await send_chunk(body[offset : offset + MAX_RELAYED_CHUNK_BYTES])
                message = {"type": "http.response.body"}
            if not has_more:
                messages.append(message)

        if refusal := await self._find_refusal(request_id, scope):
            await send_problem(send_message, refusal)
            return messages
        scope["find_interruption"] = partial(self._channel.call, "find_interruption", request_id)
        # A write checks its client by itself, and a bulk request must keep its slot while its thread runs.
        is_cancellable = scope["method"] == "GET" and not is_bulk_request(scope)
        receive = partial(self._channel.call, "receive_message", request_id)
        try:
            async with self._cancel_if_abandoned(request_id) if is_cancellable else nullcontext():
                await self._app(scope, receive, send_message)
        except Exception:  # The application has sent its response to this.
            logger.exception("request_failed", method=scope["method"], path=scope["path"])
        return messages
