"""Keeps at most one item of the backend in each device queue of The Things Stack.

The API cannot delete one item, and replacing a queue loses or repeats the items that other services push or
send meanwhile. So the backend only lists and appends (journal/shared-device-queue.md).
"""

import asyncio
import time
from math import inf

import msgspec

from cuesta.integrations.errors import (
    NetworkServerError,
    NetworkServerUnavailableError,
    PermissionDeniedError,
    QueueOccupiedError,
)
from cuesta.integrations.tts.api import DOWNLINK_PRIORITY, TtsApi, validate_identifier
from cuesta.integrations.tts.correlation import format_correlation_id
from cuesta.lorawan.duty_cycle import HOUR_S
from cuesta.lorawan.events import QueueUpdate
from cuesta.lorawan.server_records import GatewayTotals

# A stalled server or proxy executes the requests that it holds in any order, within this time of resuming.
SETTLING_TIME_S = 0.5


class _Item(msgspec.Struct):
    f_port: int = 0


class _Queue(msgspec.Struct):
    downlinks: list[_Item] = []


class _SubBand(msgspec.Struct):
    min_frequency: int = 0
    max_frequency: int = 0
    downlink_utilization: float = 0.0  # This is the fraction of the last hour.


class _ConnectionStatistics(msgspec.Struct):
    connected_at: str
    sub_bands: list[_SubBand] = []


def _build_path(queue_address: str) -> str:
    application_id, _, device_id = queue_address.partition("/")
    return (
        f"as/applications/{validate_identifier(application_id)}/devices/{validate_identifier(device_id)}/down"
    )


class TtsQueueApi:
    def __init__(self, url: str, key: str, timeout_s: float) -> None:
        self._api = TtsApi(url, key, timeout_s)
        self._unanswered_addresses: set[str] = set()  # A push to each of these queues can still be executed.
        self._settled_at = 0.0  # On the monotonic clock; inf from an unanswered push until the next response.

    def get_application_id(self, queue_address: str) -> str:
        """Since version 3.35.2, pushes are limited per application."""
        return queue_address.partition("/")[0]

    async def clear_queue(self, update: QueueUpdate) -> None:
        """Repeat a listing that can have overtaken an unanswered push to the same queue."""
        started_at = time.monotonic()
        await self._check_queue(update)
        if update.queue_address in self._unanswered_addresses and started_at < self._settled_at:
            await asyncio.sleep(min(self._settled_at - time.monotonic(), SETTLING_TIME_S))
            await self._check_queue(update)
        self._unanswered_addresses.discard(update.queue_address)

    async def _send_request(self, method: str, path: str, body: object = None) -> bytes:
        content = await self._api.send_request(method, path, body)
        if self._settled_at == inf:
            self._settled_at = time.monotonic() + SETTLING_TIME_S
        return content

    async def _check_queue(self, update: QueueUpdate) -> None:
        path = _build_path(update.queue_address)
        try:
            content = await self._send_request("GET", path)
        except PermissionDeniedError:
            # A fragment that is sent twice is better than none. `network-server check` reports the right.
            return
        try:
            items = msgspec.json.decode(content or b"{}", type=_Queue).downlinks
        except ValueError as error:
            raise NetworkServerError(f"{path} is not a downlink queue: {error}") from None
        if any(item.f_port == update.port for item in items):
            raise QueueOccupiedError("an earlier downlink is still queued")

    async def enqueue_item(self, update: QueueUpdate) -> None:
        item = {
            "f_port": update.port,
            "frm_payload": update.payload,
            "priority": DOWNLINK_PRIORITY,
            "correlation_ids": [format_correlation_id(update.downlink_id)],
        }
        try:
            await self._send_request(
                "POST", f"{_build_path(update.queue_address)}/push", {"downlinks": [item]}
            )
        except NetworkServerUnavailableError:
            self._unanswered_addresses.add(update.queue_address)
            self._settled_at = inf
            raise

    async def fetch_gateway_totals(self, gateway_id: str) -> GatewayTotals:
        """Raise NotFoundError if the gateway is not connected."""
        path = f"gs/gateways/{validate_identifier(gateway_id)}/connection/stats"
        try:  # The frequencies are strings.
            statistics = msgspec.convert(
                await self._api.fetch_json(path), _ConnectionStatistics, strict=False
            )
        except ValueError as error:
            raise NetworkServerError(f"{path} is not a gateway's statistics: {error}") from None
        airtimes_s = {
            (band.min_frequency, band.max_frequency): band.downlink_utilization * HOUR_S
            for band in statistics.sub_bands
        }
        return GatewayTotals(statistics.connected_at, airtimes_s)

    async def aclose(self) -> None:
        await self._api.aclose()
