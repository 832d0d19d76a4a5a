"""Transport for ChirpStack's gRPC API, for management. Queue updates have a cheaper one in `queue_api`."""

import asyncio
import re
from collections.abc import AsyncGenerator
from typing import Any
from urllib.parse import urlsplit
from uuid import UUID

import grpc
from chirpstack_api import api

from cuesta.integrations.errors import (
    NetworkServerError,
    NetworkServerUnavailableError,
    NotFoundError,
    PermissionDeniedError,
    RateLimitedError,
    ServiceRefusedError,
)


class InternalError(NetworkServerError):
    """No outage: ChirpStack reports a duplicate item id in this way."""


_ERROR_TYPES: dict[grpc.StatusCode, type[NetworkServerError]] = {
    grpc.StatusCode.NOT_FOUND: NotFoundError,
    grpc.StatusCode.UNAUTHENTICATED: PermissionDeniedError,
    grpc.StatusCode.UNAVAILABLE: ServiceRefusedError,
    grpc.StatusCode.DEADLINE_EXCEEDED: NetworkServerUnavailableError,
    # The server reports an expired deadline with this code.
    grpc.StatusCode.CANCELLED: NetworkServerUnavailableError,
    grpc.StatusCode.RESOURCE_EXHAUSTED: RateLimitedError,
    grpc.StatusCode.INTERNAL: InternalError,
}
# A failure of the server's connection pool has the status of a duplicate id.
_DATABASE_FAILURE = re.compile("pool|time ?out|timed out|connection|database is locked", re.IGNORECASE)
_CHANNEL_OPTIONS = [("grpc.use_local_subchannel_pool", 1)]  # By default, channels share a connection.


def convert_status(
    url: str, request: object, code: grpc.StatusCode, details: str | None
) -> NetworkServerError:
    if code == grpc.StatusCode.UNAUTHENTICATED:  # ChirpStack then sends no details.
        details = "the API key is invalid or lacks access"
    error_type = _ERROR_TYPES.get(code, NetworkServerError)
    if error_type is InternalError and _DATABASE_FAILURE.search(details or ""):
        error_type = NetworkServerUnavailableError
    return error_type(f"{type(request).__name__} to {url} returned {code.name}: {details}")


def validate_uuid(name: str, value: str) -> str:
    try:
        return str(UUID(value))
    except ValueError:
        raise NetworkServerError(f"ChirpStack's {name} is a UUID, but {value!r} is not") from None


class ChirpStackApi:
    """A channel to one server: TLS if `url` is https, else plaintext. Create it inside the event loop."""

    def __init__(self, url: str, key: str, timeout_s: float) -> None:
        parts = urlsplit(url)
        if parts.scheme == "https":
            credentials = grpc.ssl_channel_credentials()
            self.channel = grpc.aio.secure_channel(parts.netloc, credentials, _CHANNEL_OPTIONS)
        else:
            target = parts.netloc if parts.port else f"{parts.netloc}:80"
            self.channel = grpc.aio.insecure_channel(target, _CHANNEL_OPTIONS)
        self.devices = api.DeviceServiceStub(self.channel)
        self._url = url
        self._metadata = (("authorization", f"Bearer {key}"),)
        self._timeout_s = timeout_s

    async def send_request(self, method: Any, request: Any) -> Any:
        """Call `method` of a service stub and return its response message."""
        try:
            return await method(request, metadata=self._metadata, timeout=self._timeout_s)
        except grpc.aio.AioRpcError as error:
            raise convert_status(self._url, request, error.code(), error.details()) from error

    async def read_stream(
        self, method: Any, request: Any, idle_timeout_s: float
    ) -> AsyncGenerator[Any, None]:
        """Yield the messages of a streaming `method` until it ends or pauses for `idle_timeout_s`."""
        call = method(request, metadata=self._metadata)
        message = None
        try:
            while True:
                timeout_s = self._timeout_s if message is None else idle_timeout_s
                if (message := await asyncio.wait_for(call.read(), timeout_s)) is grpc.aio.EOF:
                    return
                yield message
        except TimeoutError:
            if message is None:
                raise NetworkServerUnavailableError(
                    f"{type(request).__name__} to {self._url} returned nothing within {self._timeout_s} s"
                ) from None
        except grpc.aio.AioRpcError as error:
            raise convert_status(self._url, request, error.code(), error.details()) from error
        finally:
            call.cancel()

    async def fetch_gateway_name(self, gateway_id: str) -> str:
        request = api.GetGatewayRequest(gateway_id=gateway_id)
        return str((await self.send_request(api.GatewayServiceStub(self.channel).Get, request)).gateway.name)

    async def aclose(self) -> None:
        await self.channel.close()
