"""One HTTP/1.1 connection of an ingress, on the httptools parser. A request needs no task and no future."""

import asyncio
import select
import socket
import time
from collections.abc import Callable
from functools import cached_property, lru_cache
from http import HTTPStatus

import httptools

from cuesta.ingress.request_heads import HeadCache, HttpRequest
from cuesta.service.http.asgi import HttpError, build_size_error, encode_problem
from cuesta.service.http.listening import KEEP_ALIVE_TIMEOUT_S
from cuesta.service.logs import logger
from cuesta.service.overload import WEBHOOK_BUDGET_S
from cuesta.service.webhooks.endpoint import MAX_WEBHOOK_BYTES

_MAX_REQUEST_BYTES = 2 * MAX_WEBHOOK_BYTES  # This includes the request's head and its chunk headers.
_NO_CONTENT = b"HTTP/1.1 204 No Content\r\n\r\n"
_MAX_READ_BYTES = 16 * 1024
_DONT_WAIT = int(socket.MSG_DONTWAIT)
_known_heads = HeadCache()

# The handler must respond once on the connection, now or later.
RequestHandler = Callable[[HttpRequest, "HttpConnection"], None]


@lru_cache(maxsize=64)  # All webhooks that one queue sheds share an error.
def _encode_error(error: HttpError) -> bytes:
    headers, body = encode_problem(error)
    head = b"".join(b"%s: %s\r\n" % header for header in headers)
    return b"HTTP/1.1 %d %s\r\n%s\r\n%s" % (error.status, error.status.phrase.encode(), head, body)


class HttpConnection:
    """Hands on one request at a time, so pipelined requests are answered in order.

    While it is open, it is registered with `epoll` and is in `connections`, under its file descriptor.
    If `on_idle` is set, it is called after each response that leaves no request in progress.
    """

    def __init__(
        self,
        client_socket: socket.socket,
        key: int,
        epoll: select.epoll,
        connections: dict[int, "HttpConnection"],
        handle_request: RequestHandler,
    ) -> None:
        self.deadline = time.monotonic() + KEEP_ALIVE_TIMEOUT_S
        self.socket = client_socket
        self.key = key  # See `WorkerGroup.select_worker`.
        self.on_idle: Callable[[HttpConnection], None] | None = None
        self._epoll = epoll
        self._connections = connections
        self._handle_request = handle_request
        self._unanswered_requests: list[HttpRequest] = []
        self._partial_request = HttpRequest()
        self._partial_byte_count = 0
        self._is_between_requests = True
        self._is_draining = False
        self._is_closed = False
        epoll.register(client_socket, select.EPOLLIN)
        connections[client_socket.fileno()] = self

    @cached_property
    def _parser(self) -> httptools.HttpRequestParser:
        """A burst opens thousands of connections, and most of them send only known heads."""
        return httptools.HttpRequestParser(self)

    def read_requests(self) -> None:
        """Call when the socket is readable."""
        try:
            data = self.socket.recv(_MAX_READ_BYTES, _DONT_WAIT)
        except BlockingIOError:
            return
        except OSError:
            data = b""
        requests = self._unanswered_requests
        if not data:
            self.close()
        elif not requests and self._is_between_requests and (request := _known_heads.find_request(data)):
            self.deadline = time.monotonic() + KEEP_ALIVE_TIMEOUT_S
            requests.append(request)
            self._start_request()
        else:
            self._parse_requests(data)

    def respond(self, error: HttpError | None) -> None:
        """Answer the oldest request with `error`, or else with 204."""
        self._send_response(_encode_error(error) if error else _NO_CONTENT)

    def respond_with_json(self, body: bytes) -> None:
        head = b"HTTP/1.1 200 OK\r\ncontent-type: application/json\r\ncontent-length: %d\r\n\r\n" % len(body)
        self._send_response(head + body)

    def drain(self) -> None:
        """Close the connection as soon as no request is in progress."""
        self._is_draining = True
        if not self._unanswered_requests:
            self.read_requests()
        if not self._unanswered_requests and self._is_between_requests:
            self.close()

    def close(self) -> None:
        if not self._is_closed:
            self._is_closed = True
            del self._connections[self.socket.fileno()]
            self._epoll.unregister(self.socket)  # Closing would not, if another process has the socket.
            self.socket.close()
            # The parser refers back to this object. It may be running now, so it is released later.
            asyncio.get_running_loop().call_soon(vars(self).pop, "_parser", None)

    def on_message_begin(self) -> None:
        self._is_between_requests = False

    def on_url(self, part: bytes) -> None:
        self._partial_request.target += part

    def on_header(self, name: bytes, value: bytes) -> None:
        self._partial_request.headers[name.lower()] = value

    def on_headers_complete(self) -> None:
        if b"expect" in self._partial_request.headers and not self._unanswered_requests:
            self._send_data(b"HTTP/1.1 100 Continue\r\n\r\n")

    def on_body(self, part: bytes) -> None:
        self._partial_request.body += part

    def on_message_complete(self) -> None:
        request = self._partial_request
        request.method = self._parser.get_method()
        request.keeps_alive = self._parser.should_keep_alive()
        self._unanswered_requests.append(request)
        self._partial_request = HttpRequest()
        self._partial_byte_count = 0
        self._is_between_requests = True
        self.deadline = time.monotonic() + KEEP_ALIVE_TIMEOUT_S

    def _parse_requests(self, data: bytes) -> None:
        requests = self._unanswered_requests
        was_idle = not requests
        starts_request = self._is_between_requests
        if error := self._feed_parser(data):
            if not requests:
                self._send_data(_encode_error(error))
            self.close()
        if self._is_closed:
            return
        if len(requests) > 1:
            self._epoll.modify(self.socket, 0)
        if was_idle and requests:
            if starts_request:
                _known_heads.add_request(data, requests[0])
            self._start_request()

    def _feed_parser(self, data: bytes) -> HttpError | None:
        if not self._partial_byte_count:
            self.deadline = time.monotonic() + WEBHOOK_BUDGET_S
        self._partial_byte_count += len(data)
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade):
            return HttpError(HTTPStatus.BAD_REQUEST, "bad_request", "expected plain HTTP/1.1")
        return build_size_error(MAX_WEBHOOK_BYTES) if self._partial_byte_count > _MAX_REQUEST_BYTES else None

    def _start_request(self) -> None:
        try:
            self._handle_request(self._unanswered_requests[0], self)
        except Exception:
            logger.exception("webhook_failed")
            self.close()

    def _send_response(self, response: bytes) -> None:
        requests = self._unanswered_requests
        request = requests.pop(0)
        if request.method == b"HEAD":
            response = response[: response.index(b"\r\n\r\n")] + b"\r\n\r\n"
        if self._is_draining or not request.keeps_alive:
            self._send_data(response.replace(b"\r\n", b"\r\nconnection: close\r\n", 1))
            self.close()
            return
        self._send_data(response)
        if self._is_closed:
            return
        if requests:
            if len(requests) == 1:
                self._epoll.modify(self.socket, select.EPOLLIN)
            asyncio.get_running_loop().call_soon(self._start_request)
        elif self.on_idle and self._is_between_requests:
            self.on_idle(self)

    def _send_data(self, data: bytes) -> None:
        """Responses are short, so the kernel's buffer fills only if the client reads none of them."""
        try:
            if self.socket.send(data, _DONT_WAIT) < len(data):
                self.close()
        except OSError:
            self.close()
