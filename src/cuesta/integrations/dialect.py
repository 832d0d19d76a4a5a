"""Selects an adapter. Each is imported on demand, so a node behind The Things Stack never loads gRPC."""

import re
from collections.abc import AsyncGenerator, Callable
from enum import StrEnum
from typing import NamedTuple, Protocol
from urllib.parse import urlsplit

from cuesta.integrations.errors import NetworkServerError
from cuesta.lorawan.events import NetworkEvent, QueueUpdate, UplinkPreview
from cuesta.lorawan.server_records import DownlinkCounters, FrameLog, GatewayHour, GatewayLog, GatewayTotals

# A parser takes the request body, Content-Type header and query string as ASGI supplies them. It raises
# WebhookError for an invalid webhook.
WebhookParser = Callable[[bytes, bytes, bytes], NetworkEvent | None]
UplinkPreviewer = Callable[[bytes, bytes, bytes], UplinkPreview | None]


class Dialect(StrEnum):
    TTS = "tts"
    CHIRPSTACK = "chirpstack"


class QueueApi(Protocol):
    def get_application_id(self, queue_address: str) -> str | None:
        """Return the application whose rate limit applies to the device, if the address names it."""

    async def clear_queue(self, update: QueueUpdate) -> None:
        """Remove the backend's item, or raise QueueOccupiedError if the server has one and cannot."""

    async def enqueue_item(self, update: QueueUpdate) -> None:
        """Raise QueueOccupiedError if the server detects that it has an item of the backend already."""

    async def aclose(self) -> None: ...


class TotalsApi(Protocol):
    """Only the adapter of The Things Stack has this API."""

    async def fetch_gateway_totals(self, gateway_id: str) -> GatewayTotals: ...


class RecordsApi(Protocol):
    """Only ChirpStack's adapter has this API. The Things Stack enforces the duty cycle itself."""

    async def fetch_counters(self, dev_euis: list[str]) -> list[DownlinkCounters | NetworkServerError]:
        """Read the counters of `dev_euis` concurrently."""

    async def fetch_frame_log(self, dev_eui: str) -> FrameLog: ...

    async def fetch_gateway_hours(self, gateway_id: str, start: float, end: float) -> list[GatewayHour]: ...

    async def fetch_gateway_log(self, gateway_id: str) -> GatewayLog: ...

    def follow_gateway_log(self, gateway_id: str) -> AsyncGenerator[GatewayLog, None]: ...

    async def fetch_gateway_use(self, gateway_id: str, dev_eui: str) -> bool: ...


class Adapter(NamedTuple):
    parse_webhook: WebhookParser
    preview_uplink: UplinkPreviewer
    # The function takes the URL, the API key and a timeout in seconds.
    open_api: Callable[[str, str, float], QueueApi]


def load_adapter(dialect: Dialect) -> Adapter:
    if dialect == Dialect.TTS:
        from cuesta.integrations.tts.queue_api import TtsQueueApi
        from cuesta.integrations.tts.webhook import parse_webhook, preview_uplink

        return Adapter(parse_webhook, preview_uplink, TtsQueueApi)
    from cuesta.integrations.chirpstack.queue_api import ChirpStackQueueApi
    from cuesta.integrations.chirpstack.webhook import parse_webhook, preview_uplink

    return Adapter(parse_webhook, preview_uplink, ChirpStackQueueApi)


def validate_base_url(url: str) -> str:
    """Return `url` without a trailing slash, or raise ValueError if a path cannot be appended to it."""
    parts = urlsplit(url)
    if "@" in parts.netloc:
        raise ValueError("URL must not contain a user name or password")
    if (
        parts.scheme not in ("http", "https")
        or not parts.hostname
        or parts.port == 0
        or re.search(r"[?#\s]", url)
    ):
        raise ValueError(f"URL {url!r} is not of the form http(s)://HOST[:PORT][/PATH]")
    return url.rstrip("/")


def validate_api_key(key: str) -> str:
    if not re.fullmatch(r"[!-~]+", key):
        raise ValueError("network server key must be non-empty printable ASCII without whitespace")
    return key
