"""Accepts an ingress's connections, and reads all of them once per batch.

Every webhook passes through here, also those that are shed, so its cost bounds the overload that can be
survived. Waking for a request costs more than handling it (journal/ingress.md). The sockets therefore have
their own epoll set, which the event loop watches only while no request arrives.
"""

import asyncio
import select
import socket
import time
from collections.abc import Callable

from cuesta.server.ingress.http_connection import HttpConnection, RequestHandler
from cuesta.server.observability.logs import logger
from cuesta.server.overload import LISTEN_QUEUE_LENGTH, TICK_INTERVAL_S

# This limit applies per iteration of the event loop, so that the nodes' responses and credit are read during
# a flood.
_MAX_BATCH_SIZE = 256
_EXPIRY_INTERVAL_S = 1.0
_TIMER_RESOLUTION_S = 0.001


class HttpServer:
    def __init__(
        self, listener: socket.socket, handle_request: RequestHandler, get_batch_interval: Callable[[], float]
    ) -> None:
        self._listener = listener
        self._handle_request = handle_request
        self._get_batch_interval = get_batch_interval
        self._connections: dict[int, HttpConnection] = {}  # The key is the file descriptor.
        self._epoll = select.epoll()
        self._loop = asyncio.get_running_loop()

    async def serve_until(self, should_exit: asyncio.Event) -> None:
        """When `should_exit` is set, stop listening, and finish the requests in progress."""
        self._listener.setblocking(False)
        self._listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)  # Connections inherit this.
        self._listener.listen(LISTEN_QUEUE_LENGTH)
        self._epoll.register(self._listener, select.EPOLLIN)
        self._run_batch()
        expiry = asyncio.create_task(self._close_expired_connections())
        await should_exit.wait()
        self._accept_connections()
        self._listener.close()
        for connection in list(self._connections.values()):
            connection.drain()
        while self._connections:  # noqa: ASYNC110 - An event would add work to every connection.
            await asyncio.sleep(TICK_INTERVAL_S)
        expiry.cancel()

    def _run_batch(self) -> None:
        events = self._epoll.poll(0, _MAX_BATCH_SIZE)
        if len(events) == _MAX_BATCH_SIZE:
            self._loop.call_soon(self._run_batch)
        elif events:
            self._schedule_batch()
        else:
            self._loop.add_reader(self._epoll, self._end_idle_period)
        for descriptor, _ in events:
            if connection := self._connections.get(descriptor):
                connection.read_requests()
            elif descriptor == self._listener.fileno():
                self._accept_connections()

    def _end_idle_period(self) -> None:
        self._loop.remove_reader(self._epoll)
        self._schedule_batch()

    def _schedule_batch(self) -> None:
        """All processes of an ingress read at the same instants, so that a node gets one batch."""
        if interval_s := self._get_batch_interval():
            # A timer can expire early by its resolution. Its instant must not be selected again.
            delay_s = (-time.monotonic() - _TIMER_RESOLUTION_S) % interval_s + _TIMER_RESOLUTION_S
            self._loop.call_later(delay_s, self._run_batch)
        else:
            self._loop.call_soon(self._run_batch)

    def _accept_connections(self) -> None:
        for _ in range(LISTEN_QUEUE_LENGTH):
            try:
                client_socket, _ = self._listener.accept()
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError as error:  # The process lacks descriptors or memory.
                logger.warning("accept_failed", reason=str(error))
                self._epoll.modify(self._listener, 0)
                self._loop.call_later(_EXPIRY_INTERVAL_S, self._resume_accepting)
                return
            HttpConnection(client_socket, self._epoll, self._connections, self._handle_request)

    def _resume_accepting(self) -> None:
        if self._listener.fileno() >= 0:
            self._epoll.modify(self._listener, select.EPOLLIN)

    async def _close_expired_connections(self) -> None:
        while True:
            checked_at = time.monotonic()
            # After a pause of this process, waiting requests are read first.
            await asyncio.sleep(_EXPIRY_INTERVAL_S)
            for connection in [each for each in self._connections.values() if each.deadline < checked_at]:
                connection.close()
