"""Raw ASGI helpers for the webhook route, where a framework would cost more than the work itself."""

import asyncio
from collections.abc import Sequence
from functools import lru_cache
from http import HTTPStatus

from starlette.types import Message, Receive, Send

from cuesta.schema.base import Problem

_NO_CONTENT_START = {"type": "http.response.start", "status": HTTPStatus.NO_CONTENT.value}
_EMPTY_BODY = {"type": "http.response.body"}
_STATUS_HEADERS: dict[HTTPStatus, Sequence[tuple[bytes, bytes]]] = {
    HTTPStatus.UNAUTHORIZED: [(b"www-authenticate", b"Bearer")],
    HTTPStatus.METHOD_NOT_ALLOWED: [(b"allow", b"POST")],
    HTTPStatus.REQUEST_TIMEOUT: [(b"connection", b"close")],
    HTTPStatus.TOO_MANY_REQUESTS: [(b"retry-after", b"5")],
    HTTPStatus.SERVICE_UNAVAILABLE: [(b"retry-after", b"1")],
}


class HttpError(Exception):
    """Ends a request with RFC 9457 problem details."""

    def __init__(self, status: HTTPStatus, code: str, detail: str) -> None:
        super().__init__(detail)
        self.status = status
        self.code = code
        self.headers = _STATUS_HEADERS.get(status, ())


def build_size_error(max_bytes: int) -> HttpError:
    return HttpError(HTTPStatus.REQUEST_ENTITY_TOO_LARGE, "too_large", f"the body exceeds {max_bytes} bytes")


async def receive_within(receive: Receive, timeout_s: float) -> Message:
    try:
        async with asyncio.timeout(timeout_s):
            return await receive()
    except TimeoutError:
        detail = f"no part of the body arrived for {timeout_s:g} s"
        raise HttpError(HTTPStatus.REQUEST_TIMEOUT, "request_timeout", detail) from None


async def read_body(receive: Receive, max_bytes: int, timeout_s: float) -> bytes:
    body = b""
    while True:
        message = await receive_within(receive, timeout_s)
        chunk: bytes = message.get("body", b"")
        body += chunk
        if len(body) > max_bytes:
            raise build_size_error(max_bytes)
        if message["type"] == "http.disconnect":
            raise HttpError(HTTPStatus.BAD_REQUEST, "disconnected", "the client closed the connection")
        if not message.get("more_body"):
            return body


async def send_no_content(send: Send) -> None:
    await send(_NO_CONTENT_START)
    await send(_EMPTY_BODY)


@lru_cache(maxsize=64)  # Under overload, encoding the same refusal took a tenth of a node's time.
def _encode_problem_body(status: HTTPStatus, code: str, detail: str) -> bytes:
    return (
        Problem(title=status.phrase, status=status.value, detail=detail, code=code).model_dump_json().encode()
    )


def encode_problem(error: HttpError) -> tuple[list[tuple[bytes, bytes]], bytes]:
    """Return the headers and the body of the response."""
    body = _encode_problem_body(error.status, error.code, str(error))
    headers = [
        (b"content-type", b"application/problem+json"),
        (b"content-length", b"%d" % len(body)),
        *error.headers,
    ]
    return headers, body


async def send_problem(send: Send, error: HttpError) -> None:
    headers, body = encode_problem(error)
    await send({"type": "http.response.start", "status": error.status.value, "headers": headers})
    await send({"type": "http.response.body", "body": body})
