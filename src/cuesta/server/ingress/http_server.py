"""The HTTP/1.1 server of an ingress, on the httptools parser.

Every webhook passes through here, also those that are shed, so its cost bounds the overload that can be
survived. It needs no task per request, and costs half as much as an ASGI server (journal/ingress.md).
"""

import asyncio
import socket
import time
from collections import deque
from collections.abc import Callable
from functools import lru_cache
from http import HTTPStatus
from typing import cast

import httptools
from msgspec import Struct

from cuesta.server.http.asgi import HttpError, build_size_error, encode_problem
from cuesta.server.http.listening import KEEP_ALIVE_TIMEOUT_S, duplicate_listener
from cuesta.server.overload import LISTEN_QUEUE_LENGTH, TICK_INTERVAL_S, WEBHOOK_BUDGET_S
from cuesta.server.webhooks.endpoint import MAX_WEBHOOK_BYTES

_MAX_REQUEST_BYTES = 2 * MAX_WEBHOOK_BYTES  # This includes the request's head and its chunk headers.
_NO_CONTENT = b"HTTP/1.1 204 No Content\r\n\r\n"


class HttpRequest(Struct, gc=False):
    method: bytes = b""
    target: bytes = b""
    headers: dict[bytes, bytes] = {}  # The key is the lowercase header name.
    body: bytes = b""
    keeps_alive: bool = True


@lru_cache(maxsize=64)  # All webhooks that one queue sheds share an error.
def _encode_error(error: HttpError) -> bytes:
    headers, body = encode_problem(error)
    head = b"".join(b"%s: %s\r\n" % header for header in headers)
    return b"HTTP/1.1 %d %s\r\n%s\r\n%s" % (error.status, error.status.phrase.encode(), head, body)


class HttpConnection(asyncio.Protocol):
    """Hands on one request at a time, so pipelined requests are answered in order."""

    def __init__(self, server: "HttpServer") -> None:
        self.requests: deque[HttpRequest] = deque()  # Complete and unanswered.
        self.deadline = time.monotonic() + KEEP_ALIVE_TIMEOUT_S
        self.partial_byte_count = 0  # This counts the bytes of the request that is being read.
        self._server = server
        self._request = HttpRequest()
        self._parser = httptools.HttpRequestParser(self)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self._server.connections.add(self)

    def connection_lost(self, error: Exception | None) -> None:
        self._server.connections.remove(self)
        del self._parser  # It refers back to this object.

    def pause_writing(self) -> None:
        self.transport.abort()  # The client sends requests, and reads no response.

    def data_received(self, data: bytes) -> None:
        if not self.partial_byte_count:
            self.deadline = time.monotonic() + WEBHOOK_BUDGET_S
        self.partial_byte_count += len(data)
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade):
            self._close_with(HttpError(HTTPStatus.BAD_REQUEST, "bad_request", "expected plain HTTP/1.1"))
        if self.partial_byte_count > _MAX_REQUEST_BYTES:
            self._close_with(build_size_error(MAX_WEBHOOK_BYTES))

    def on_url(self, part: bytes) -> None:
        self._request.target += part

    def on_header(self, name: bytes, value: bytes) -> None:
        self._request.headers[name.lower()] = value

    def on_headers_complete(self) -> None:
        if b"expect" in self._request.headers and not self.requests:
            self.transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")

    def on_body(self, part: bytes) -> None:
        self._request.body += part

    def on_message_complete(self) -> None:
        request = self._request
        self._request = HttpRequest()
        request.method, request.keeps_alive = self._parser.get_method(), self._parser.should_keep_alive()
        self.partial_byte_count = 0
        self.deadline = time.monotonic() + KEEP_ALIVE_TIMEOUT_S
        self.requests.append(request)
        if len(self.requests) == 1:
            self._server.handle_request(self)
        else:
            self.transport.pause_reading()

    def respond(self, error: HttpError | None) -> None:
        """Answer the oldest request with `error`, or else with 204."""
        self._send_response(_encode_error(error) if error else _NO_CONTENT)

    def respond_with_json(self, body: bytes) -> None:
        head = b"HTTP/1.1 200 OK\r\ncontent-type: application/json\r\ncontent-length: %d\r\n\r\n" % len(body)
        self._send_response(head + body)

    def _send_response(self, response: bytes) -> None:
        request = self.requests.popleft()
        if self.transport.is_closing():
            return
        if request.method == b"HEAD":
            response = response[: response.index(b"\r\n\r\n")] + b"\r\n\r\n"
        if self._server.is_closing or not request.keeps_alive:
            self.transport.write(response.replace(b"\r\n", b"\r\nconnection: close\r\n", 1))
            self.transport.close()
            return
        self.transport.write(response)
        if self.requests:
            self.transport.resume_reading()
            self._server.handle_request(self)

    def _close_with(self, error: HttpError) -> None:
        if not self.requests and not self.transport.is_closing():
            self.transport.write(_encode_error(error))
        self.transport.close()


class HttpServer:
    """`handle_request` must schedule the response to the oldest request of its connection."""

    def __init__(self, handle_request: Callable[[HttpConnection], None]) -> None:
        self.handle_request = handle_request
        self.connections: set[HttpConnection] = set()
        self.is_closing = False

    async def serve_until(self, listener: socket.socket, should_exit: asyncio.Event) -> None:
        """When `should_exit` is set, stop listening, and finish the requests in progress."""
        loop = asyncio.get_running_loop()
        servers = [
            await loop.create_server(lambda: HttpConnection(self), sock=each, backlog=LISTEN_QUEUE_LENGTH)
            for each in duplicate_listener(listener)
        ]
        expiry = asyncio.create_task(self._close_expired_connections())
        await should_exit.wait()
        self.is_closing = True
        for server in servers:
            server.close()
        while self.connections:
            for connection in self.connections:
                if not connection.requests and not connection.partial_byte_count:
                    connection.transport.close()
            await asyncio.sleep(TICK_INTERVAL_S)
        expiry.cancel()

    async def _close_expired_connections(self) -> None:
        while True:
            checked_at = time.monotonic()
            await asyncio.sleep(1)  # After a pause of this process, waiting requests are read first.
            for connection in self.connections:
                if connection.deadline < checked_at:
                    connection.transport.abort()
