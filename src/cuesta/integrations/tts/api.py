"""Transport for The Things Stack's HTTP API."""

import re
from datetime import timedelta
from http import HTTPStatus
from typing import Any

import msgspec
from pyreqwest.client import ClientBuilder
from pyreqwest.exceptions import PyreqwestError

from cuesta.integrations.errors import NetworkServerError, NetworkServerUnavailableError, NotFoundError
from cuesta.lorawan.events import QueueUpdate

# The default priority, LOWEST, may use only 60% of a gateway's duty cycle. HIGH may use all of it.
DOWNLINK_PRIORITY = "HIGH"
_IDENTIFIER = re.compile(r"[a-z0-9][a-z0-9-]{1,35}")
_MAX_ERROR_LENGTH = 300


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
        self._client = (
            ClientBuilder()
            .default_headers({"Authorization": f"Bearer {key}", "Content-Type": "application/json"})
            .timeout(timedelta(seconds=timeout_s))
            .follow_redirects(False)
            .build()
        )

    async def send_request(self, method: str, path: str, body: object = None) -> bytes:
        """Return the response body of a request to `path` under `/api/v3/`."""
        url = f"{self._url}/api/v3/{path}"
        try:
            request = self._client.request(method, url)
            if body is not None:
                request = request.body_bytes(msgspec.json.encode(body))
            response = await request.build().send()
            content = (await response.bytes()).to_bytes()
        except PyreqwestError as error:
            raise NetworkServerUnavailableError(f"{method} {url} failed: {error.message}") from error
        status = response.status
        if status < HTTPStatus.MULTIPLE_CHOICES:
            return content
        raise _get_error_type(status)(f"{method} {url} returned {status}: {_get_error_message(content)}")

    async def fetch_json(self, path: str) -> dict[str, Any]:
        content = await self.send_request("GET", path)
        try:
            return msgspec.json.decode(content, type=dict[str, Any])
        except ValueError:
            raise NetworkServerError(f"{self._url} is not The Things Stack: {path} is not JSON") from None

    async def update_queue(self, update: QueueUpdate) -> None:
        application_id, _, device_id = update.queue_address.partition("/")
        path = (
            f"as/applications/{validate_identifier(application_id)}/devices/{validate_identifier(device_id)}"
        )
        item = {"f_port": update.port, "frm_payload": update.payload, "priority": DOWNLINK_PRIORITY}
        await self.send_request(
            "POST", f"{path}/down/replace", {"downlinks": [] if update.payload is None else [item]}
        )

    async def aclose(self) -> None:
        await self._client.close()


def _get_error_type(status: int) -> type[NetworkServerError]:
    if status == HTTPStatus.TOO_MANY_REQUESTS or status >= HTTPStatus.INTERNAL_SERVER_ERROR:
        return NetworkServerUnavailableError
    return NotFoundError if status == HTTPStatus.NOT_FOUND else NetworkServerError


def _get_error_message(content: bytes) -> str:
    try:
        return msgspec.json.decode(content, type=_ErrorBody).message[:_MAX_ERROR_LENGTH]
    except ValueError:
        return content[:_MAX_ERROR_LENGTH].decode(errors="replace")
