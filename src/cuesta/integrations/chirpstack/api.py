"""Transport for ChirpStack's gRPC API."""

from contextlib import suppress
from typing import Any
from urllib.parse import urlsplit
from uuid import UUID

import grpc
from chirpstack_api import api

from cuesta.integrations.chirpstack.queue_items import get_item_id
from cuesta.integrations.errors import (
    NetworkServerError,
    NetworkServerUnavailableError,
    NotFoundError,
    RateLimitedError,
)
from cuesta.lorawan.events import QueueUpdate


class _InternalError(NetworkServerError):
    """No outage: ChirpStack reports a duplicate item id in this way."""


_ERROR_TYPES: dict[grpc.StatusCode, type[NetworkServerError]] = {
    grpc.StatusCode.NOT_FOUND: NotFoundError,
    grpc.StatusCode.UNAVAILABLE: NetworkServerUnavailableError,
    grpc.StatusCode.DEADLINE_EXCEEDED: NetworkServerUnavailableError,
    grpc.StatusCode.CANCELLED: NetworkServerUnavailableError,  # The server's report of an expired deadline.
    grpc.StatusCode.RESOURCE_EXHAUSTED: RateLimitedError,
    grpc.StatusCode.INTERNAL: _InternalError,
}
# gRPC's default reconnection backoff grows to 120 s, which would extend an outage by that much.
_CHANNEL_OPTIONS = [("grpc.initial_reconnect_backoff_ms", 100), ("grpc.max_reconnect_backoff_ms", 1000)]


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
            code = error.code()
            error_type = _ERROR_TYPES.get(code, NetworkServerError)
            is_denied = code == grpc.StatusCode.UNAUTHENTICATED  # ChirpStack then sends no details.
            details = "the API key is invalid or lacks access" if is_denied else error.details()
            raise error_type(
                f"{type(request).__name__} to {self._url} returned {code.name}: {details}"
            ) from error

    def get_application_id(self, queue_address: str) -> None:
        """ChirpStack has no rate limits, though a proxy in front of it may."""

    async def update_queue(self, update: QueueUpdate) -> None:
        if update.payload is not None and not update.may_be_queued:
            with suppress(_InternalError):  # Another node's item is still queued.
                return await self._enqueue_item(update)
        dev_eui = update.queue_address
        with suppress(NotFoundError):
            request = api.DeleteDeviceQueueItemRequest(dev_eui=dev_eui, id=get_item_id(dev_eui))
            await self.send_request(self.devices.DeleteQueueItem, request)
        return None if update.payload is None else await self._enqueue_item(update)

    async def aclose(self) -> None:
        await self.channel.close()

    async def _enqueue_item(self, update: QueueUpdate) -> None:
        dev_eui = update.queue_address
        item = api.DeviceQueueItem(
            id=get_item_id(dev_eui), dev_eui=dev_eui, f_port=update.port, data=update.payload
        )
        if update.expires_at is not None:
            item.expires_at.FromMicroseconds(round(update.expires_at * 1e6))
        await self.send_request(self.devices.Enqueue, api.EnqueueDeviceQueueItemRequest(queue_item=item))
