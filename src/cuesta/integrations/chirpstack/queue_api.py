"""Keeps at most one item of the backend in each ChirpStack device queue."""

import asyncio
from collections.abc import AsyncGenerator
from contextlib import suppress
from functools import cache, partial
from typing import Any

import grpc
from chirpstack_api import api
from google.protobuf.message import DecodeError

from cuesta.integrations.chirpstack import records
from cuesta.integrations.chirpstack.api import ChirpStackApi, InternalError, convert_status
from cuesta.integrations.chirpstack.queue_items import get_item_id
from cuesta.integrations.errors import NetworkServerError, NotFoundError, QueueOccupiedError, convert_os_error
from cuesta.lorawan.events import QueueUpdate
from cuesta.lorawan.server_records import DownlinkCounters, FrameLog, GatewayHour, GatewayLog
from cuesta.network.grpc_client import GrpcClient, GrpcError

_ACTIVATION_PATH = "/api.DeviceService/GetActivation"
_COUNTER_READ_DELAY_S = 0.01
_STATUS_CODES = {code.value[0]: code for code in grpc.StatusCode}


class ChirpStackQueueApi:
    def __init__(self, url: str, key: str, timeout_s: float) -> None:
        self._url = url
        self._client = GrpcClient(url, key, timeout_s)
        self._counter_client = GrpcClient(url, key, timeout_s, _COUNTER_READ_DELAY_S)
        self._open_records_api = cache(partial(ChirpStackApi, url, key, timeout_s))

    def get_application_id(self, queue_address: str) -> None:
        """ChirpStack has no rate limits, though a proxy in front of it may."""

    async def clear_queue(self, update: QueueUpdate) -> None:
        dev_eui = update.queue_address
        with suppress(NotFoundError):
            request = api.DeleteDeviceQueueItemRequest(dev_eui=dev_eui, id=get_item_id(dev_eui))
            await self._send_request("/api.DeviceService/DeleteQueueItem", request)

    async def fetch_counters(self, dev_euis: list[str]) -> list[DownlinkCounters | NetworkServerError]:
        requests = [api.GetDeviceActivationRequest(dev_eui=dev_eui.lower()) for dev_eui in dev_euis]
        calls = [
            asyncio.ensure_future(self._counter_client.call(_ACTIVATION_PATH, request.SerializeToString()))
            for request in requests
        ]
        results: list[DownlinkCounters | NetworkServerError] = []
        try:
            for request, call in zip(requests, calls, strict=True):  # `gather` would add a callback to each.
                try:
                    results.append(self._decode_counters(request, await call))
                except (GrpcError, OSError) as error:
                    results.append(self._convert_error(_ACTIVATION_PATH, request, error))
        finally:
            for call in calls[len(results) :]:
                call.cancel()
        return results

    async def fetch_frame_log(self, dev_eui: str) -> FrameLog:
        return await records.fetch_frame_log(self._open_records_api(), dev_eui)

    async def fetch_gateway_hours(self, gateway_id: str, start: float, end: float) -> list[GatewayHour]:
        return await records.fetch_gateway_hours(self._open_records_api(), gateway_id, start, end)

    async def fetch_gateway_log(self, gateway_id: str) -> GatewayLog:
        return await records.fetch_gateway_log(self._open_records_api(), gateway_id)

    def follow_gateway_log(self, gateway_id: str) -> AsyncGenerator[GatewayLog, None]:
        return records.follow_gateway_log(self._open_records_api(), gateway_id)

    async def fetch_gateway_use(self, gateway_id: str, dev_eui: str) -> bool:
        return await records.fetch_gateway_use(self._open_records_api(), gateway_id, dev_eui)

    async def aclose(self) -> None:
        self._client.close()
        self._counter_client.close()
        if self._open_records_api.cache_info().currsize:
            await self._open_records_api().aclose()

    async def enqueue_item(self, update: QueueUpdate) -> None:
        request = api.EnqueueDeviceQueueItemRequest()
        item = request.queue_item
        item.id = get_item_id(update.queue_address)
        item.dev_eui = update.queue_address
        item.f_port = update.port
        item.data = update.payload
        if update.expires_at is not None:
            item.expires_at.seconds, item.expires_at.nanos = divmod(int(update.expires_at * 1e9), 10**9)
        try:
            await self._send_request("/api.DeviceService/Enqueue", request)
        except InternalError as error:
            raise QueueOccupiedError(str(error)) from None

    async def _send_request(self, method_path: str, request: Any) -> bytes:
        try:
            return await self._client.call(method_path, request.SerializeToString())
        except (GrpcError, OSError) as error:
            raise self._convert_error(method_path, request, error) from None

    def _decode_counters(self, request: Any, response: bytes) -> DownlinkCounters | NetworkServerError:
        try:
            activation = api.GetDeviceActivationResponse.FromString(response).device_activation
        except DecodeError:
            return NetworkServerError(f"{self._url} returned an invalid activation of {request.dev_eui}")
        return DownlinkCounters(activation.n_f_cnt_down, activation.a_f_cnt_down, activation.dev_addr)

    def _convert_error(
        self, method_path: str, request: Any, error: GrpcError | OSError
    ) -> NetworkServerError:
        if isinstance(error, GrpcError):
            code = _STATUS_CODES.get(error.code, grpc.StatusCode.UNKNOWN)
            return convert_status(self._url, request, code, str(error))
        return convert_os_error(f"{self._url}{method_path}", error)
