"""Accepts an ingress's connections, and reads all of them once per batch.

Every webhook passes through here, also those that are shed, so its cost bounds the overload that can be
survived. Waking for a request costs more than handling it (journal/ingress.md). The sockets therefore have
their own epoll set, which the event loop watches only while no request arrives.
"""

import asyncio
import random
import select
import socket
import time
from collections.abc import Callable

from cuesta.ingress.http_connection import HttpConnection, RequestHandler
from cuesta.ingress.worker_group import LOAD_WINDOW_S, WorkerGroup
from cuesta.service.logs import logger
from cuesta.service.overload import LISTEN_QUEUE_LENGTH, TICK_INTERVAL_S

# This limit applies per iteration of the event loop, so that the nodes' responses and credit are read during
# a flood.
_MAX_BATCH_SIZE = 256
_EXPIRY_INTERVAL_S = 1.0
_KEY_RANDOM_BITS = 16
_ITERATIONS_PER_BATCH = 2  # The event loop needs these to send a batch, and to read the nodes' responses.


class HttpServer:
    def __init__(
        self,
        listener: socket.socket,
        handle_request: RequestHandler,
        get_batch_interval: Callable[[], float],
        group: WorkerGroup,
        worker_index: int,
        record_poll: Callable[[bool], None] = lambda _: None,
    ) -> None:
        """`record_poll` is told before each batch whether further requests wait to be read."""
        self._record_poll = record_poll
        self._group = group
        self._worker_index = worker_index
        self._receiver = group.get_receiver(worker_index)
        self._active_count = group.active_count  # The `on_idle` of each connection reflects this value.
        self._window_started_at = time.monotonic()
        self._waiting_time_s = 0.0  # This covers the time since `_window_started_at`.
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
        self._epoll.register(self._receiver, select.EPOLLIN)
        async with asyncio.TaskGroup() as tasks:
            reading = tasks.create_task(self._read_batches())
            expiry = tasks.create_task(self._close_expired_connections())
            await should_exit.wait()
            await self._drain_connections()
            reading.cancel()
            expiry.cancel()

    async def _drain_connections(self) -> None:
        self._accept_connections()
        self._listener.close()
        self._group.stop_receiving(self._worker_index)
        self._epoll.unregister(self._receiver)
        self._receive_connections()
        for connection in list(self._connections.values()):
            connection.drain()
        while self._connections:  # noqa: ASYNC110 - An event would add work to every connection.
            await asyncio.sleep(TICK_INTERVAL_S)

    async def _read_batches(self) -> None:
        while True:
            self._balance_workers()
            events = self._epoll.poll(0, _MAX_BATCH_SIZE)
            self._record_poll(len(events) == _MAX_BATCH_SIZE)
            for descriptor, _ in events:
                if connection := self._connections.get(descriptor):
                    connection.read_requests()
                elif descriptor == self._listener.fileno():
                    self._accept_connections()
                elif descriptor == self._receiver.fileno():
                    self._receive_connections()
            if len(events) == _MAX_BATCH_SIZE:
                await asyncio.sleep(0)
            elif events:
                await self._wait_for_next_batch()
            else:
                await self._wait_for_request()

    async def _wait_for_request(self) -> None:
        is_readable = asyncio.Event()
        self._loop.add_reader(self._epoll, is_readable.set)
        started_at = time.monotonic()
        try:
            await is_readable.wait()
        finally:
            self._loop.remove_reader(self._epoll)
        self._waiting_time_s += time.monotonic() - started_at

    async def _wait_for_next_batch(self) -> None:
        """Block the whole process, so that the nodes' responses are read and answered with a batch too.

        The system clock gives all ingresses the same instants, so a node wakes once for all their batches.
        """
        interval_s = self._get_batch_interval()
        batch_time = time.monotonic() + interval_s - time.time() % interval_s if interval_s else 0.0
        for _ in range(_ITERATIONS_PER_BATCH):
            await asyncio.sleep(0)
        if (now := time.monotonic()) < batch_time:
            time.sleep(batch_time - now)  # noqa: ASYNC251
            self._waiting_time_s += time.monotonic() - now

    def _balance_workers(self) -> None:
        now = time.monotonic()
        if (elapsed_s := now - self._window_started_at) > LOAD_WINDOW_S:
            self._group.record_load(self._worker_index, 1 - self._waiting_time_s / elapsed_s, now)
            self._window_started_at, self._waiting_time_s = now, 0.0
        if self._active_count != self._group.active_count:
            self._active_count = self._group.active_count
            for connection in self._connections.values():
                self._check_worker(connection)

    def _check_worker(self, connection: HttpConnection) -> None:
        is_own = self._group.select_worker(connection.key) == self._worker_index
        connection.on_idle = None if is_own else self._send_connection

    def _send_connection(self, connection: HttpConnection) -> None:
        index = self._group.select_worker(connection.key)
        if self._group.send_connection(index, connection.socket, connection.key):
            connection.close()

    def _receive_connections(self) -> None:
        for client_socket, key in self._group.receive_connections(self._worker_index):
            self._add_connection(client_socket, key)

    def _add_connection(self, client_socket: socket.socket, key: int) -> None:
        self._check_worker(
            HttpConnection(client_socket, key, self._epoll, self._connections, self._handle_request)
        )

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
            key = random.getrandbits(_KEY_RANDOM_BITS) * self._group.worker_count + self._worker_index
            self._add_connection(client_socket, key)

    def _resume_accepting(self) -> None:
        if self._listener.fileno() >= 0:
            self._epoll.modify(self._listener, select.EPOLLIN)

    async def _close_expired_connections(self) -> None:
        while True:
            checked_at = time.monotonic()
            # After a pause of this process, waiting requests are read first.
            await asyncio.sleep(_EXPIRY_INTERVAL_S)
            for connection in [
                connection for connection in self._connections.values() if connection.deadline < checked_at
            ]:
                connection.close()
