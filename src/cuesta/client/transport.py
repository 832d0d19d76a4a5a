"""HTTP requests with retries and failover.

Every write carries an ``Idempotency-Key``, so it can be repeated safely. A request that ends without a
definite answer (no connection, a timeout, 502, 503, 504 or a proxy's own error) is repeated on the next base
URL until the server answers or ``RetryPolicy.timeout_s`` elapses. After a proxy's own refusal it is repeated
until the proxy of every base URL has refused it. Such a refusal can replace the response to a saved write,
so it leaves the write's outcome unknown.
"""

import asyncio
import random
import sys
import time
import traceback
import uuid
from collections import Counter
from collections.abc import AsyncGenerator, Awaitable, Callable, Mapping, Sequence
from contextlib import AsyncExitStack, suppress
from dataclasses import dataclass, field, replace
from datetime import timedelta
from http import HTTPStatus
from math import inf
from typing import TypeVar

import msgspec
from pydantic import ValidationError
from pyreqwest.client import ClientBuilder
from pyreqwest.exceptions import RequestError
from pyreqwest.http import Url

from cuesta.schema.base import Problem, ResponseModel

_INDEFINITE_STATUSES = {
    None,
    HTTPStatus.BAD_GATEWAY,
    HTTPStatus.SERVICE_UNAVAILABLE,
    HTTPStatus.GATEWAY_TIMEOUT,
}
# Every other refusal precedes the lookup of the idempotency key, and says nothing about an earlier attempt.
_RECORDED_REFUSAL_STATUSES = {
    HTTPStatus.NOT_FOUND,
    HTTPStatus.CONFLICT,
    HTTPStatus.REQUEST_ENTITY_TOO_LARGE,
    HTTPStatus.UNPROCESSABLE_ENTITY,
}
_RECORDED_REFUSAL_CODES = {"queue_full", "too_many_edits"}
_NO_API_RESPONSE = "no_api_response"
_INVALID_BODY = "the response is truncated, or not an answer of the API"
# Repeating a write that a proxy has refused can still get the API's answer.
_MAX_WRITE_REJECTIONS_PER_URL = 3
_INITIAL_BACKOFF_S = 0.1
_MAX_BACKOFF_DOUBLINGS = 5
# A partitioned host drops packets silently; fail over long before the request timeout.
_CONNECT_TIMEOUT = timedelta(seconds=3)
# Otherwise each 503 of a database failover can send the client back to a partitioned host.
_UNRESPONSIVE_URL_BACKOFF_S = 30.0
# While a URL has answered nothing for this long, other requests do not wait for its timeout too.
_SILENCE_TIMEOUT_S = 2.0
# This rate extends the attempt timeout for the transfer and the parsing of a large file.
_MIN_UPLOAD_BYTES_PER_S = 30_000
_STREAM_TIMEOUT_S = 8.0  # The API sends a message or a comment at least every 5 s.

_Result = TypeVar("_Result")


@dataclass(frozen=True, slots=True)
class RetryPolicy:
    # Retries end after this time; 0 allows one attempt. The default outlasts a database failover.
    timeout_s: float = 90.0
    attempt_timeout_s: float = 30.0
    # If this is true, a 429 response is retried after its Retry-After instead of raising an error.
    wait_for_queue: bool = False
    sleep: Callable[[float], Awaitable[object]] = asyncio.sleep
    # With several URLs, this limits attempt_timeout_s until one of a request's attempts is unanswered.
    failover_timeout_s: float = 12.0


@dataclass(frozen=True, slots=True)
class Request:
    method: str
    path: str
    query: Mapping[str, str | list[str]] = field(default_factory=dict)
    body: bytes | None = None
    content_type: str = "application/json"
    idempotency_key: str | None = None
    expects_json: bool = False  # The response to a write is JSON or 204 in any case.
    response_type: type[ResponseModel] | None = None  # A 2xx response of another type is not the API's.
    headers: Mapping[str, str] = field(default_factory=dict, repr=False)

    @property
    def is_saving(self) -> bool:
        is_computation = self.method == "POST" and self.path.endswith(("/strips", "/dry-run"))
        return self.method != "GET" and self.query.get("dry_run") != "true" and not is_computation


@dataclass(frozen=True, slots=True)
class Attempt:
    """One HTTP exchange. Without a response, ``status`` is None and ``error`` names the cause."""

    request: Request
    base_url: str
    started_at: float  # A value of time.monotonic().
    finished_at: float
    status: int | None = None
    body: bytes = b""
    retry_after_s: float | None = None
    error: str | None = None

    @property
    def is_indefinite(self) -> bool:
        """Return whether the request may or may not have taken effect, so that it should be repeated."""
        return (
            self.status in _INDEFINITE_STATUSES
            or self.error == _INVALID_BODY
            or (self.is_server_error and not self.is_api_problem)
        )

    @property
    def is_successful(self) -> bool:
        return self.status is not None and self.status < HTTPStatus.MULTIPLE_CHOICES and not self.error

    @property
    def is_server_error(self) -> bool:
        return (self.status or 0) >= HTTPStatus.INTERNAL_SERVER_ERROR

    @property
    def is_refusal(self) -> bool:
        """Return whether this attempt is known to have saved nothing."""
        has_refusal_status = (self.status or 0) >= HTTPStatus.MULTIPLE_CHOICES and not self.is_server_error
        return has_refusal_status and (self.is_api_problem or not self.request.is_saving)

    @property
    def is_api_problem(self) -> bool:
        return self.parse_problem().code != _NO_API_RESPONSE

    @property
    def is_proxy_rejection(self) -> bool:
        """Return whether a proxy, and not the API, sent a refusal, a redirect or a web page."""
        return not (self.is_successful or self.is_indefinite or self.is_api_problem)

    @property
    def refuses_earlier_attempts(self) -> bool:
        return self.parse_problem().code in _RECORDED_REFUSAL_CODES or (
            self.status in _RECORDED_REFUSAL_STATUSES and self.is_api_problem
        )

    @property
    def has_invalid_certificate(self) -> bool:
        return (self.error or "").startswith("invalid peer certificate")

    def parse_problem(self) -> Problem:
        """Return the response's problem details, or equivalent ones if the API did not produce it."""
        with suppress(ValidationError):
            problem = Problem.model_validate_json(self.body)
            if (problem.type, problem.status) == ("about:blank", self.status):
                return problem
        detail = f"{self.base_url}: {self.error or f'HTTP status {self.status}'}"
        return Problem(title="Request failed", status=self.status or 0, detail=detail, code=_NO_API_RESPONSE)


class InvalidArgumentError(ValueError):
    """A URL, token or id that cannot be sent."""


class ClientError(Exception):
    """A failed request. ``attempt`` is its last attempt."""

    def __init__(self, attempt: Attempt) -> None:
        self.attempt = attempt
        self.problem = attempt.parse_problem()
        super().__init__(self.problem.detail)


class ApiError(ClientError):
    """The server refused the request, or it was not sent because no server has a valid certificate."""


class UnavailableError(ClientError):
    """No server gave a definite answer in time. A write may have been saved: repeat it with the same key."""


class Transport:
    """A connection pool for equivalent base URLs. It keeps using the one that answered last."""

    def __init__(
        self,
        base_urls: Sequence[str],
        token: str,
        retry: RetryPolicy,
        on_attempt: Callable[[Attempt], None] | None,
        authority: str | None = None,
    ) -> None:
        if not base_urls:
            raise InvalidArgumentError("base_urls is empty")
        if not (token.isascii() and token.isprintable()):
            raise InvalidArgumentError("token contains characters other than printable ASCII")
        self._base_urls = [_normalize_base_url(url) for url in base_urls]
        self._url_index = 0
        self._url_backoff_deadlines = [0.0] * len(base_urls)
        self._silence_start_times: dict[int, float] = {}  # By URL index, since its latest attempt ended.
        self._token = token
        self.has_cancelled_write = False  # Such a write may have been saved.
        self._retry = retry
        self._on_attempt = on_attempt
        builder = ClientBuilder().follow_redirects(False).connect_timeout(_CONNECT_TIMEOUT)
        if authority:
            builder = builder.add_root_certificate_pem(authority.encode())
        self._client = builder.build()

    async def close(self) -> None:
        await self._client.close()
        await wait_for_native_callbacks()

    async def send_request(self, request: Request) -> bytes:
        """Return the body of a 2xx response, or raise ApiError or UnavailableError."""
        try:
            return await self._send_with_retries(request)
        except asyncio.CancelledError:
            self.has_cancelled_write |= request.is_saving
            raise

    async def stream_messages(self, request: Request) -> AsyncGenerator[bytes, None]:
        """Yield the data of each server-sent event. After an UnavailableError, another URL is used."""
        url_index, started_at = self._url_index, time.monotonic()
        base_url = self._base_urls[url_index]
        builder = self._client.get(base_url + request.path).bearer_auth(self._token).query(request.query)
        status, body, retry_after_s, cause = None, b"", None, None
        try:
            async with AsyncExitStack() as stack:
                stream = builder.streamed_read_buffer_limit(0).build_streamed()
                response = await _wait_for_stream(stack.enter_async_context(stream))
                if response.status == HTTPStatus.OK:
                    while (chunk := await _wait_for_stream(response.body_reader.read_chunk())) is not None:
                        *lines, body = (body + bytes(chunk)).split(b"\n")
                        for line in lines:
                            if line.startswith(b"data: "):
                                yield line.removeprefix(b"data: ")
                    return
                status, body = response.status, bytes(await response.bytes())
                retry_after_s = _parse_retry_after(response.get_header("Retry-After"))
        except RequestError as error:
            cause = _describe_error(error)
        except TimeoutError:
            cause = f"the stream was silent for {_STREAM_TIMEOUT_S:g} s"
        attempt = Attempt(request, base_url, started_at, time.monotonic(), status, body, retry_after_s, cause)
        if not attempt.is_indefinite:
            raise ApiError(attempt)
        self._url_index = self._select_next_url_index(url_index, has_response=status is not None)
        raise UnavailableError(attempt)

    async def _send_with_retries(self, request: Request) -> bytes:
        if request.method != "GET" and request.idempotency_key is None:
            request = replace(request, idempotency_key=str(uuid.uuid4()))
        deadline = time.monotonic() + self._retry.timeout_s
        attempt_count = 0
        may_be_saved = False
        is_unsent = True
        rejection_counts: Counter[str] = Counter()
        max_rejection_count = _MAX_WRITE_REJECTIONS_PER_URL if request.is_saving else 1
        timeout_s = self._retry.attempt_timeout_s
        if len(self._base_urls) > 1 and self._retry.failover_timeout_s < self._retry.timeout_s:
            timeout_s = min(timeout_s, self._retry.failover_timeout_s)
        if time.monotonic() - self._silence_start_times.get(self._url_index, inf) > _SILENCE_TIMEOUT_S:
            self._url_index = self._select_next_url_index(self._url_index, has_response=False)
        while True:
            attempt = await self._send_with_failover(request, timeout_s)
            if attempt.status is None:
                timeout_s = self._retry.attempt_timeout_s
            attempt_count += 1
            if attempt.is_successful:
                return attempt.body
            is_unsent = is_unsent and attempt.has_invalid_certificate
            if is_unsent and attempt_count == len(self._base_urls):
                raise ApiError(attempt)
            if request.method != "GET":
                may_be_saved = not attempt.is_refusal or (
                    may_be_saved and not attempt.refuses_earlier_attempts
                )
            if attempt.status == HTTPStatus.TOO_MANY_REQUESTS:
                is_repeatable = may_be_saved or self._retry.wait_for_queue or attempt.is_proxy_rejection
            elif attempt.is_proxy_rejection:
                rejection_counts[attempt.base_url] += 1
                is_repeatable = any(rejection_counts[url] < max_rejection_count for url in self._base_urls)
            else:
                is_repeatable = attempt.is_indefinite
            remaining_s = deadline - time.monotonic()
            if not is_repeatable or remaining_s <= 0:
                raise (
                    UnavailableError(attempt) if may_be_saved or attempt.is_indefinite else ApiError(attempt)
                )
            # A proxy's Retry-After says nothing about the API behind the other base URLs.
            retry_after_s = attempt.retry_after_s if attempt.is_api_problem else None
            await self._retry.sleep(min(retry_after_s or self._compute_backoff(attempt_count), remaining_s))

    def _compute_backoff(self, attempt_count: int) -> float:
        """Return a jittered delay that doubles each time that every base URL has failed."""
        doublings = min(attempt_count // len(self._base_urls), _MAX_BACKOFF_DOUBLINGS)
        return random.uniform(0.5, 1.0) * _INITIAL_BACKOFF_S * 2.0**doublings

    async def _send_with_failover(self, request: Request, timeout_s: float) -> Attempt:
        url_index = self._url_index
        self._silence_start_times.setdefault(url_index, time.monotonic())
        try:
            # Without the shield, pyreqwest loses a cancellation that races with the response.
            attempt = await asyncio.shield(self._send_once(request, self._base_urls[url_index], timeout_s))
        finally:
            self._silence_start_times.pop(url_index, None)
        shortest_timeout_s = min(_CONNECT_TIMEOUT.total_seconds(), timeout_s)
        if attempt.status is None and attempt.finished_at - attempt.started_at >= shortest_timeout_s:
            self._url_backoff_deadlines[url_index] = attempt.finished_at + _UNRESPONSIVE_URL_BACKOFF_S
        if attempt.is_indefinite or attempt.is_proxy_rejection:
            self._url_index = self._select_next_url_index(url_index, has_response=attempt.status is not None)
        if self._on_attempt is not None:
            self._on_attempt(attempt)
        return attempt

    def _select_next_url_index(self, failed_index: int, has_response: bool) -> int:
        """Skip the base URLs that recently timed out or just gave no response, unless most of them did.

        Then a common cause, such as a database failover, is more likely than several silent hosts. The only
        URL without a timeout can be that of a host which refuses every request at once.
        """
        url_count = len(self._base_urls)
        now = time.monotonic()
        indexes = [(failed_index + offset) % url_count for offset in range(1, url_count + 1)]
        responsive_indexes = [
            index
            for index in indexes
            if self._url_backoff_deadlines[index] <= now and (has_response or index != failed_index)
        ]
        return responsive_indexes[0] if 2 * len(responsive_indexes) >= url_count else indexes[0]

    async def _send_once(self, request: Request, base_url: str, timeout_s: float) -> Attempt:
        builder = self._client.request(request.method, base_url + request.path).bearer_auth(self._token)
        upload_time_s = len(request.body or b"") / _MIN_UPLOAD_BYTES_PER_S
        builder = builder.timeout(timedelta(seconds=timeout_s + upload_time_s))
        if request.query:
            builder = builder.query(request.query)
        for name, value in request.headers.items():
            builder = builder.header(name, value)
        if request.idempotency_key is not None:
            builder = builder.header("Idempotency-Key", request.idempotency_key)
            builder = builder.header("Attempt-Time", f"{time.time():.6f}")
        if request.body is not None:
            builder = builder.header("Content-Type", request.content_type).body_bytes(request.body)
        started_at = time.monotonic()
        try:
            response = await builder.build().send()
            body = bytes(await response.bytes())
        except RequestError as error:
            return Attempt(request, base_url, started_at, time.monotonic(), error=_describe_error(error))
        retry_after_s = _parse_retry_after(response.get_header("Retry-After"))
        attempt = Attempt(
            request, base_url, started_at, time.monotonic(), response.status, body, retry_after_s
        )
        if attempt.is_successful and (
            cause := _find_body_error(
                attempt, response.get_header("Content-Type"), response.get_header("File-Size")
            )
        ):
            return replace(attempt, error=cause)
        return attempt


async def _wait_for_stream(operation: Awaitable[_Result]) -> _Result:
    """Without the shield, pyreqwest loses a cancellation that races with the result."""
    task = asyncio.ensure_future(operation)
    try:
        async with asyncio.timeout(_STREAM_TIMEOUT_S):
            return await asyncio.shield(task)
    finally:
        task.cancel()


def _parse_retry_after(header: str | None) -> float | None:
    return float(header) if header and header.isdecimal() else None


def _find_body_error(attempt: Attempt, content_type: str | None, file_size: str | None) -> str | None:
    """A proxy can replace a response, or truncate one whose end it marks by closing the connection."""
    request = attempt.request
    content_type = (content_type or "").lower()
    if content_type.startswith("text/html"):
        return "the response is a web page, not an answer of the API"
    if file_size and file_size.isdecimal() and len(attempt.body) < int(file_size):
        return _INVALID_BODY
    expects_json = request.expects_json or request.method != "GET" or "json" in content_type
    try:
        if request.response_type:
            request.response_type.model_validate_json(attempt.body)
        elif expects_json and attempt.status != HTTPStatus.NO_CONTENT:
            msgspec.json.decode(attempt.body, type=msgspec.Raw)
    except (ValidationError, msgspec.DecodeError):
        return _INVALID_BODY
    return None


async def wait_for_native_callbacks() -> None:
    """Wait until pyreqwest's native thread has returned from the call that woke the event loop.

    If the interpreter starts to exit before that, the process aborts although its request succeeded.
    """
    while True:
        stacks = map(traceback.walk_stack, sys._current_frames().values())
        if all(frame.f_code.co_name != "call_soon_threadsafe" for stack in stacks for frame, _ in stack):
            return
        await asyncio.sleep(0.001)


def _normalize_base_url(text: str) -> str:
    with suppress(ValueError):
        if (url := Url(text)).scheme in ("http", "https"):
            return str(url).rstrip("/")
    raise InvalidArgumentError(f"{text!r} is not an http:// or https:// URL")


def _describe_error(error: RequestError) -> str:
    """Return the innermost cause, such as "Connection refused"."""
    causes = (error.details or {}).get("causes")
    return str(causes[-1]["message"]) if causes else error.message
