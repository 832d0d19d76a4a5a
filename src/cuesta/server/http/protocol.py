"""uvicorn's HTTP protocol, with a fast path for the usual webhook (journal/webhook-cost.md).

The fast path takes a request only if the connection is idle and a read starts with the whole head of a
webhook, in the form that the load balancer gives it. The body may take several reads, as it does with packets
of 1,500 bytes. It needs no parser, task or ASGI message. uvicorn handles all other input, and both paths call
the same `WebhookEndpoint`.
"""

import re
from typing import Any

from uvicorn.protocols.http.httptools_impl import STATUS_LINE, HttpToolsProtocol

from cuesta.server.http.asgi import HttpError, encode_problem
from cuesta.server.webhooks.endpoint import WEBHOOK_PREFIX, WebhookEndpoint

# The headers that nginx.conf.j2 sets, in its order. Five digits are below MAX_WEBHOOK_BYTES.
WEBHOOK_HEAD = re.compile(
    rb"POST (%s[\w./-]++)(?:\?([\w=]*+))? HTTP/1\.1\r\nHost: [!-~]++\r\nAuthorization: (Bearer [!-~]++)\r\n"
    rb"Content-Type: ([!-~]++)\r\nContent-Length: (\d{1,5})\r\n\r\n" % WEBHOOK_PREFIX.encode()
)
_NO_CONTENT = b"HTTP/1.1 204 No Content\r\n\r\n"


class NodeProtocol(HttpToolsProtocol):
    def __init__(self, endpoint: WebhookEndpoint, **arguments: Any) -> None:
        super().__init__(**arguments)
        self._endpoint = endpoint
        self._deferred_data: bytes | None = None  # Not None while the fast path has a request in progress.
        self._partial_request = b""  # A webhook's head, and the start of its body.
        self._has_recent_webhook = False
        self._is_parsing = False  # uvicorn has read a part of a request.
        self._must_close = False

    def data_received(self, data: bytes) -> None:  # type: ignore[override]  # A transport passes bytes.
        if self._deferred_data is not None:
            self._deferred_data += data
            self.flow.pause_reading()
            return
        if self._partial_request:
            data, self._partial_request = self._partial_request + data, b""
        head = WEBHOOK_HEAD.match(data)
        if head is None or not self._is_idle():
            super().data_received(data)
            return
        path, query, credentials, content_type, content_length = head.groups(b"")
        missing_bytes = head.end() + int(content_length) - len(data)
        if missing_bytes == 0:
            self._deferred_data = b""
            self._has_recent_webhook = True
            self._endpoint.submit_webhook(
                path.decode(), query, credentials, content_type, data[head.end() :], self._send_response
            )
        elif missing_bytes > 0 and self._endpoint.identify_sender(credentials):
            self._partial_request = data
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
        if self._deferred_data is None and not self._partial_request:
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

    def _send_response(self, error: HttpError | None) -> None:
        if self.transport.is_closing():
            return
        must_close = self._must_close or self.server_state.lame_duck
        if error is None and not must_close:
            self.transport.write(_NO_CONTENT)
        else:
            headers, content = encode_problem(error) if error else ([], b"")
            if must_close:  # Otherwise the client may send its next request into the closed connection.
                headers.append((b"connection", b"close"))
            lines = [b"%s: %s\r\n" % header for header in headers]
            self.transport.writelines([STATUS_LINE[error.status if error else 204], *lines, b"\r\n", content])
        deferred_data, self._deferred_data = self._deferred_data, None
        if self.timeout_keep_alive_task is None:
            self._start_keep_alive_timer()
        if must_close:
            self.transport.close()
        elif deferred_data:
            self.flow.resume_reading()
            super().data_received(deferred_data)
