"""Transport for The Things Stack's HTTP API."""

import asyncio
import re
from contextlib import suppress
from http import HTTPStatus
from typing import Any

import msgspec

from cuesta.integrations.errors import (
    AlreadyExistsError,
    NetworkServerError,
    NetworkServerUnavailableError,
    NotFoundError,
    PermissionDeniedError,
    RateLimitedError,
    ServiceRefusedError,
    convert_os_error,
)
from cuesta.network.http1 import Http1Client

# The default priority, LOWEST, may use only 60% of a gateway's duty cycle. HIGH may use all of it.
DOWNLINK_PRIORITY = "HIGH"
_IDENTIFIER = re.compile(r"[a-z0-9][a-z0-9-]{1,35}")
_MAX_ERROR_LENGTH = 300
_MIN_FAILURE_STATUS = HTTPStatus.MULTIPLE_CHOICES.value
_ERROR_TYPES: dict[int, type[NetworkServerError]] = {
    HTTPStatus.CONFLICT: AlreadyExistsError,
    HTTPStatus.FORBIDDEN: PermissionDeniedError,
    HTTPStatus.NOT_FOUND: NotFoundError,
    HTTPStatus.GATEWAY_TIMEOUT: NetworkServerUnavailableError,
}
# A limit is a rate per minute, so even the lowest admits a request within this time.
MAX_RATE_LIMIT_WAIT_S = 120.0
# The server rounds X-Rate-Limit-Retry down to whole seconds, so it is 0 for limits above 60 per minute.
_RETRY_MARGIN_S = 0.5


class _ErrorBody(msgspec.Struct):
    message: str


def validate_identifier(identifier: str) -> str:
    """Return `identifier` if the server could have issued it. It is then one literal URL path segment."""
    if not _IDENTIFIER.fullmatch(identifier):
        raise NetworkServerError(
            f"identifier {identifier[:80]!r} is not 2 to 36 lowercase letters, digits or hyphens"
        )
    return identifier


class TtsApi:
    """A pool of connections to one server. Redirects are not followed, so requests go only to `url`."""

    def __init__(self, url: str, key: str, timeout_s: float) -> None:
        self._url = url
        self._client = Http1Client(url, key)
        self._timeout_s = timeout_s

    async def send_request(self, method: str, path: str, body: object = None) -> bytes:
        """Return the response body of a request to `path` under `/api/v3/`."""
        target = f"/api/v3/{path}"
        content = b"" if body is None else msgspec.json.encode(body)
        try:
            response = await self._client.send_request(
                method.encode(), target.encode(), b"application/json", content, self._timeout_s
            )
        except OSError as error:
            raise convert_os_error(f"{method} {self._url}{target}", error) from error
        status, content = response.status, response.body
        if status < _MIN_FAILURE_STATUS:
            return content
        message = f"{method} {self._url}{target} returned {status}: {_get_error_message(content)}"
        if status == HTTPStatus.TOO_MANY_REQUESTS:
            retry_after = response.get_header(b"x-rate-limit-retry") or b""
            raise RateLimitedError(message, int(retry_after) if retry_after.isdigit() else 0)
        default_type = (
            ServiceRefusedError if status >= HTTPStatus.INTERNAL_SERVER_ERROR else NetworkServerError
        )
        raise _ERROR_TYPES.get(status, default_type)(message)

    async def fetch_json(self, path: str) -> dict[str, Any]:
        content = await self.send_request("GET", path)
        try:
            return msgspec.json.decode(content, type=dict[str, Any])
        except ValueError:
            raise NetworkServerError(f"{self._url} is not The Things Stack: {path} is not JSON") from None

    async def fetch_gateway_name(self, gateway_id: str) -> str:
        gateway = await self.fetch_json(f"gateways/{validate_identifier(gateway_id)}?field_mask=name")
        return str(gateway.get("name", ""))

    async def create_device_record(
        self, component_prefix: str, application_id: str, ids: dict[str, str], record: dict[str, object]
    ) -> None:
        """A device has one record in each of the Identity (""), Join, Network and Application Servers."""
        body = {"end_device": {"ids": ids, **record}, "field_mask": {"paths": _list_paths(record)}}
        await self.send_request("POST", f"{component_prefix}applications/{application_id}/devices", body)

    async def delete_device(self, application_id: str, device_id: str) -> None:
        """Delete whichever records exist of a device that has none in the Join Server."""
        for component_prefix in ("as/", "ns/", ""):
            with suppress(NotFoundError):
                await self.send_request(
                    "DELETE", f"{component_prefix}applications/{application_id}/devices/{device_id}"
                )

    async def aclose(self) -> None:
        self._client.close()


class RetryingTtsApi(TtsApi):
    """This client waits while it is rate limited. It serves operators' commands, which have no deadline."""

    async def send_request(self, method: str, path: str, body: object = None) -> bytes:
        waited_s = 0.0
        while True:
            try:
                return await super().send_request(method, path, body)
            except RateLimitedError as error:
                delay_s = error.retry_after_s + _RETRY_MARGIN_S
                waited_s += delay_s
                if waited_s > MAX_RATE_LIMIT_WAIT_S:
                    raise
                await asyncio.sleep(delay_s)


def _list_paths(record: dict[str, object]) -> list[str]:
    """Return the dotted path of each leaf of `record`."""
    paths = []
    for name, value in record.items():
        paths += [f"{name}.{path}" for path in _list_paths(value)] if isinstance(value, dict) else [name]
    return paths


def _get_error_message(content: bytes) -> str:
    try:
        return msgspec.json.decode(content, type=_ErrorBody).message[:_MAX_ERROR_LENGTH]
    except ValueError:
        return content[:_MAX_ERROR_LENGTH].decode(errors="replace")
