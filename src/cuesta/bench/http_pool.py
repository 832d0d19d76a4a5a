"""A minimal HTTP/1.1 client. A general one costs about as much per request as the node under test.

The load is open-loop: a request does not wait for an earlier one while another connection can be opened.
"""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import cast
from urllib.parse import SplitResult, urlsplit

import httptools

REQUEST_TIMEOUT_S = 5.0  # Both network servers use this timeout.
MAX_CONNECTING_COUNT = 32
CONNECT_TIMEOUT_S = 1.0
FAILED_URL_RETRY_S = 3.0
NO_RESPONSE = 0

# The encoded request, its scheduled time, and a function that receives the status and that time.
_Request = tuple[bytes, float, Callable[[int, float], None]]


@dataclass
class _Server:
    url: SplitResult
    failed_at: float = -math.inf


class _Connection(asyncio.Protocol):
    def __init__(self, pool: "HttpPool") -> None:
        self.request: _Request | None = None
        self.sent_at = 0.0
        self._pool = pool
        self._parser = httptools.HttpResponseParser(self)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        self._parser.feed_data(data)

    def on_message_complete(self) -> None:
        self._finish_request(self._parser.get_status_code())
        if self._parser.should_keep_alive():
            self._pool.release_connection(self)
        else:
            self.transport.close()

    def connection_lost(self, error: Exception | None) -> None:
        self._pool.remove_connection(self)
        self._finish_request(NO_RESPONSE)

    def send_request(self, request: _Request) -> None:
        self.request = request
        self.sent_at = time.monotonic()
        if not self.transport.is_closing():  # Otherwise `connection_lost` ends the request.
            self.transport.write(request[0])

    def _finish_request(self, status: int) -> None:
        if request := self.request:
            self.request = None
            _, scheduled_at, on_end = request
            on_end(
                status if time.monotonic() < scheduled_at + REQUEST_TIMEOUT_S else NO_RESPONSE, scheduled_at
            )


class HttpPool:
    """Spreads its connections over the reachable ones of equivalent `urls`."""

    def __init__(self, urls: list[str], token: str, max_connection_count: int) -> None:
        self._max_connection_count = max_connection_count
        self._servers = deque(_Server(urlsplit(url)) for url in urls)
        self._headers = (
            f"Host: {self._servers[0].url.netloc}\r\nUser-Agent: cuesta-bench\r\nAccept-Encoding: gzip\r\n"
            "Content-Type: application/json\r\nX-Tts-Domain: bench"
        ).encode()
        self._token = token.encode()
        self._connections: set[_Connection] = set()
        self._idle: dict[_Connection, None] = {}
        self._backlog: deque[_Request] = deque()
        self._connect_tasks: set[asyncio.Task[bool]] = set()

    @property
    def unanswered_count(self) -> int:
        return len(self._backlog) + len(self._connections) - len(self._idle)

    @property
    def is_idle(self) -> bool:
        return not self.unanswered_count

    def post(
        self,
        path: bytes,
        body: bytes,
        scheduled_at: float,
        on_end: Callable[[int, float], None],
        token: bytes | None = None,
    ) -> None:
        data = b"POST %s HTTP/1.1\r\n%s\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s" % (
            path,
            self._headers,
            token or self._token,
            len(body),
            body,
        )
        if self._idle:
            self._idle.popitem()[0].send_request((data, scheduled_at, on_end))
        else:
            self._backlog.append((data, scheduled_at, on_end))
            self._start_connecting()

    def expire_requests(self) -> None:
        """A request's timeout counts from its scheduled time, but its connection's from when it was sent.

        Otherwise a generator that is behind would close every connection, and fall further behind.
        """
        expired_before = time.monotonic() - REQUEST_TIMEOUT_S
        while self._backlog and self._backlog[0][1] < expired_before:
            _, scheduled_at, on_end = self._backlog.popleft()
            on_end(NO_RESPONSE, scheduled_at)
        for connection in self._connections:
            if connection.request and connection.sent_at < expired_before:
                connection.transport.abort()

    def release_connection(self, connection: _Connection) -> None:
        if self._backlog:
            connection.send_request(self._backlog.popleft())
        else:
            self._idle[connection] = None

    def remove_connection(self, connection: _Connection) -> None:
        self._connections.discard(connection)
        self._idle.pop(connection, None)

    def _start_connecting(self) -> None:
        limit = min(MAX_CONNECTING_COUNT, self._max_connection_count - len(self._connections))
        if len(self._connect_tasks) < limit:
            task = asyncio.create_task(self._open_connection())
            self._connect_tasks.add(task)
            task.add_done_callback(self._finish_connecting)

    def _finish_connecting(self, task: asyncio.Task[bool]) -> None:
        self._connect_tasks.remove(task)
        if self._backlog and not task.cancelled() and task.result():
            self._start_connecting()

    async def _open_connection(self) -> bool:
        retry_before = time.monotonic() - FAILED_URL_RETRY_S
        loop = asyncio.get_running_loop()
        self._servers.rotate()
        for server in sorted(self._servers, key=lambda server: server.failed_at > retry_before):
            is_tls = server.url.scheme == "https"
            address = server.url.hostname or "", server.url.port or (443 if is_tls else 80)
            try:
                async with asyncio.timeout(CONNECT_TIMEOUT_S):
                    factory = partial(_Connection, self)
                    _, connection = await loop.create_connection(factory, *address, ssl=is_tls)
            except OSError:
                server.failed_at = time.monotonic()
            else:
                if not connection.transport.is_closing():
                    self._connections.add(connection)
                    self.release_connection(connection)
                return True
        return False
