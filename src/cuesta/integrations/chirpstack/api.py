"""Transport for ChirpStack's gRPC API."""

from typing import Any
from urllib.parse import urlsplit
from uuid import UUID

import grpc
from chirpstack_api import api

from cuesta.integrations.errors import NetworkServerError, NetworkServerUnavailableError, NotFoundError
from cuesta.lorawan.events import QueueUpdate

# INTERNAL is no outage: ChirpStack returns it to the loser of two concurrent updates of one device.
_ERROR_TYPES: dict[grpc.StatusCode, type[NetworkServerError]] = {
    grpc.StatusCode.NOT_FOUND: NotFoundError,
    grpc.StatusCode.UNAVAILABLE: NetworkServerUnavailableError,
    grpc.StatusCode.DEADLINE_EXCEEDED: NetworkServerUnavailableError,
    grpc.StatusCode.CANCELLED: NetworkServerUnavailableError,  # The server's report of an expired deadline.
    grpc.StatusCode.RESOURCE_EXHAUSTED: NetworkServerUnavailableError,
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

    async def update_queue(self, update: QueueUpdate) -> None:
        dev_eui = update.queue_address
        if update.payload is None:
            await self.send_request(self.devices.FlushQueue, api.FlushDeviceQueueRequest(dev_eui=dev_eui))
            return
        item = api.DeviceQueueItem(
            id=_get_item_id(dev_eui), dev_eui=dev_eui, f_port=update.port, data=update.payload
        )
        request = api.EnqueueDeviceQueueItemRequest(queue_item=item, flush_queue=True)
        await self.send_request(self.devices.Enqueue, request)

    async def aclose(self) -> None:
        await self.channel.close()


def _get_item_id(dev_eui: str) -> str:
    """Return the one UUID that all of a device's queue items use.

    Flush and insert are separate statements, so only this primary key keeps concurrent updates from queueing
    two items. It also lets the transmit acknowledgement of an item that was replaced in flight find a row.
    Without one, ChirpStack does not advance FCntDown, and the device discards the next downlink as a replay.
    """
    return f"c0e57a00-0000-8000-{dev_eui[:4]}-{dev_eui[4:]}"
