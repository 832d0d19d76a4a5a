"""A pool of HTTP/1.1 connections to one server, for small requests and responses.

A request is one write and one future: no task, timer or thread. General clients cost a node several times as
much CPU per request (journal/http-clients.md). It follows no redirect, uses no proxy and repeats nothing.
"""

import asyncio
import socket
import ssl
import struct
import time
from contextlib import suppress
from http import HTTPStatus
from typing import cast
from urllib.parse import quote, urlsplit

import httptools
from msgspec import Struct

from cuesta.network.origin import DEADLINE_CHECK_INTERVAL_S, Origin

IDLE_TIMEOUT_S = 50.0  # Below the usual 60 s of proxies, so that this side closes first.
MAX_RESPONSE_BYTES = 16 * 2**20
_MIN_FINAL_STATUS = HTTPStatus.OK.value


class Response(Struct, gc=False):
    status: int
    headers: list[tuple[bytes, bytes]]
    body: bytes

    def get_header(self, lowercase_name: bytes) -> bytes | None:
        return next((value for name, value in self.headers if name.lower() == lowercase_name), None)


class _Connection(asyncio.Protocol):
    def __init__(self, idle: dict["_Connection", float], busy: set["_Connection"]) -> None:
        self.deadline = 0.0
        self._idle = idle
        self._busy = busy
        self._parser = httptools.HttpResponseParser(self)
        self._future: asyncio.Future[Response] | None = None
        self._headers: list[tuple[bytes, bytes]] = []
        self._body = bytearray()

    def send_request(self, data: bytes, future: asyncio.Future[Response], deadline: float) -> None:
        if self.transport.is_closing():
            raise ConnectionError("the server closed the connection")
        self._future = future
        self.deadline = deadline
        self._busy.add(self)
        self.transport.write(data)

    def abort(self, error: OSError) -> None:
        self._idle.pop(self, None)
        if future := self._take_future():
            future.set_exception(error)
        self.transport.abort()

    def discard_unsent_data(self) -> None:
        """Make `abort` reset the connection. After a plain close, the kernel retransmits for minutes."""
        if connection_socket := self.transport.get_extra_info("socket"):
            with suppress(OSError):
                connection_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            self.abort(ConnectionError(f"the response is not valid HTTP/1.1: {error}"))

    def eof_received(self) -> None:
        """A response that states no length ends with the connection."""
        names = {name.lower() for name, _ in self._headers}
        if names and names.isdisjoint([b"content-length", b"transfer-encoding"]):
            self.on_message_complete()

    def connection_lost(self, error: Exception | None) -> None:
        self.abort(ConnectionError(str(error or "the server closed the connection")))

    def on_header(self, name: bytes, value: bytes) -> None:
        self._headers.append((name, value))

    def on_body(self, body: bytes) -> None:
        self._body += body
        if len(self._body) > MAX_RESPONSE_BYTES:
            self.abort(ConnectionError(f"the response exceeds {MAX_RESPONSE_BYTES} bytes"))

    def on_message_complete(self) -> None:
        response = Response(self._parser.get_status_code(), self._headers, bytes(self._body))
        self._headers = []
        self._body.clear()
        if response.status < _MIN_FINAL_STATUS:
            return
        if self._future and self._parser.should_keep_alive():
            self._idle[self] = time.monotonic() + IDLE_TIMEOUT_S
        else:
            self.transport.close()
        if future := self._take_future():
            future.set_result(response)

    def _take_future(self) -> asyncio.Future[Response] | None:
        future = self._future
        self._future = None
        self._busy.discard(self)
        return None if future is None or future.done() else future


class Http1Client:
    """Every request goes below `url`, with `token` as its bearer token."""

    def __init__(self, url: str, token: str | None, tls_context: ssl.SSLContext | None = None) -> None:
        self._origin = Origin(url, tls_context)
        self._base_path = quote(urlsplit(url).path, safe="/%").encode()
        self._headers = f"Host: {self._origin.authority}".encode()
        if token:
            self._headers += f"\r\nAuthorization: Bearer {token}".encode()
        # This maps each idle connection to its expiry time, the oldest first.
        self._idle: dict[_Connection, float] = {}
        self._busy: set[_Connection] = set()
        self._connect_tasks: set[asyncio.Task[None]] = set()
        self._timer: asyncio.TimerHandle | None = None

    def send_request(
        self, method: bytes, target: bytes, content_type: bytes, body: bytes, timeout_s: float
    ) -> asyncio.Future[Response]:
        """Return the future response. It raises TimeoutError, or another OSError for a failed connection.

        The caller must ensure that `target` and `content_type` contain no line break.
        """
        data = b"%s %s%s HTTP/1.1\r\n%s\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s" % (
            method,
            self._base_path,
            target,
            self._headers,
            content_type,
            len(body),
            body,
        )
        future: asyncio.Future[Response] = asyncio.Future()
        now = time.monotonic()
        if self._timer is None:
            self._timer = future.get_loop().call_later(DEADLINE_CHECK_INTERVAL_S, self._check_deadlines)
        while self._idle:
            connection, expires_at = self._idle.popitem()
            if now < expires_at and not connection.transport.is_closing():
                connection.send_request(data, future, now + timeout_s)
                return future
            connection.transport.close()
        task = asyncio.create_task(self._connect_and_send(data, future, now + timeout_s))
        self._connect_tasks.add(task)
        task.add_done_callback(self._connect_tasks.discard)
        return future

    def close(self) -> None:
        for task in self._connect_tasks:
            task.cancel()
        for connection in [*self._idle, *self._busy]:
            connection.abort(ConnectionError("the client was closed"))

    async def _connect_and_send(self, data: bytes, future: asyncio.Future[Response], deadline: float) -> None:
        failure: OSError | None = ConnectionError("the client was closed")
        try:
            connection = await self._origin.connect(
                lambda: _Connection(self._idle, self._busy), deadline - time.monotonic()
            )
            connection.send_request(data, future, deadline)
            failure = None
        except OSError as error:
            failure = error
        finally:
            if failure and not future.done():
                future.set_exception(failure)

    def _check_deadlines(self) -> None:
        now = time.monotonic()
        for connection in [connection for connection in self._busy if connection.deadline < now]:
            connection.discard_unsent_data()
            connection.abort(TimeoutError("timed out"))
        if (oldest := next(iter(self._idle), None)) and self._idle[oldest] < now:
            oldest.transport.close()
        self._timer = None
        if self._busy or self._connect_tasks:
            self._timer = asyncio.get_running_loop().call_later(
                DEADLINE_CHECK_INTERVAL_S, self._check_deadlines
            )
