"""uvicorn's HTTP protocol, with a fast path for the usual webhook (journal/webhook-cost.md).

The fast path takes a request only if the connection is idle and one read holds exactly one complete
keep-alive webhook. It skips the ASGI scope, events and messages. uvicorn handles all other input, including
split, pipelined and malformed webhooks, and both paths call the same `WebhookEndpoint`.
"""

from typing import Any

import httptools
from uvicorn.protocols.http.httptools_impl import STATUS_LINE, HttpToolsProtocol

from cuesta.server.asgi import encode_problem
from cuesta.server.webhooks import MAX_WEBHOOK_BYTES, WEBHOOK_PREFIX, WebhookEndpoint

_REQUEST_PREFIX = f"POST {WEBHOOK_PREFIX}".encode()
_NO_CONTENT = b"HTTP/1.1 204 No Content\r\n\r\n"


class _Request:
    """Receives the callbacks of the parser."""

    __slots__ = ("headers", "url")

    def __init__(self) -> None:
        self.headers: dict[bytes, bytes] = {}

    def on_url(self, url: bytes) -> None:
        self.url = url

    def on_header(self, name: bytes, value: bytes) -> None:
        self.headers[name.lower()] = value


def _parse_single_webhook(data: bytes) -> tuple[_Request, bytes] | None:
    if not data.startswith(_REQUEST_PREFIX) or len(data) > MAX_WEBHOOK_BYTES:
        return None
    request, body = _Request(), data.partition(b"\r\n\r\n")[2]
    parser = httptools.HttpRequestParser(request)
    try:
        parser.feed_data(data[: -len(body)])
    except (httptools.HttpParserError, httptools.HttpParserUpgrade):
        return None
    is_complete = request.headers.get(b"content-length") == b"%d" % len(body)
    is_persistent = parser.should_keep_alive() and parser.get_http_version() == "1.1"
    return (request, body) if is_complete and is_persistent else None


class NodeProtocol(HttpToolsProtocol):
    def __init__(self, endpoint: WebhookEndpoint, **arguments: Any) -> None:
        super().__init__(**arguments)
        self._endpoint = endpoint
        self._deferred_data: bytes | None = None  # Not None while the fast path has a request in progress.
        self._has_recent_webhook = False
        self._is_parsing = False  # uvicorn has read a part of a request.
        self._must_close = False

    def data_received(self, data: bytes) -> None:  # type: ignore[override]  # A transport passes bytes.
        if self._deferred_data is not None:
            self._deferred_data += data
            self.flow.pause_reading()
        elif self._is_idle() and (webhook := _parse_single_webhook(data)):
            self._deferred_data = b""
            self._has_recent_webhook = True
            self._task = self.loop.create_task(self._answer_webhook(*webhook))
        else:
            super().data_received(data)

    def on_message_begin(self) -> None:
        self._is_parsing = True
        super().on_message_begin()

    def on_message_complete(self) -> None:
        self._is_parsing = False
        super().on_message_complete()

    def timeout_keep_alive_handler(self) -> None:
        """The fast path does not restart the timer for each request, so the timer checks for one."""
        if self._has_recent_webhook:
            self._start_keep_alive_timer()
        else:
            super().timeout_keep_alive_handler()

    def shutdown(self) -> None:
        if self._deferred_data is None:
            super().shutdown()
        else:
            self._must_close = True

    def _is_idle(self) -> bool:
        is_responding = self.cycle is not None and not self.cycle.response_complete
        return not (
            self._is_parsing or is_responding or self.flow.write_paused or self.server_state.lame_duck
        )

    def _start_keep_alive_timer(self) -> None:
        self._has_recent_webhook = False
        timer = self.loop.call_later(self.timeout_keep_alive, self.timeout_keep_alive_handler)
        self.timeout_keep_alive_task = timer

    async def _answer_webhook(self, request: _Request, body: bytes) -> None:
        path, _, query = request.url.partition(b"?")
        error = await self._endpoint.handle_webhook(path.decode("latin-1"), query, request.headers, body)
        if self.transport.is_closing():
            return
        if error is None:
            self.transport.write(_NO_CONTENT)
        else:
            headers, content = encode_problem(error)
            lines = [b"%s: %s\r\n" % header for header in headers]
            self.transport.writelines([STATUS_LINE[error.status], *lines, b"\r\n", content])
        deferred_data, self._deferred_data = self._deferred_data, None
        if self.timeout_keep_alive_task is None:
            self._start_keep_alive_timer()
        if self._must_close:
            self.transport.close()
        elif deferred_data:
            self.flow.resume_reading()
            self.data_received(deferred_data)
