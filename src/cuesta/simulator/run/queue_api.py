"""Serves the downlink queue API: HTTP for The Things Stack, gRPC for ChirpStack."""

import asyncio
import contextlib
import hmac
import re
from abc import ABC, abstractmethod
from collections.abc import AsyncIterator, Callable
from contextlib import AbstractAsyncContextManager
from http import HTTPStatus
from typing import Any

import grpc
from chirpstack_api import api
from google.protobuf.empty_pb2 import Empty
from starlette.requests import ClientDisconnect, Request
from starlette.responses import Response
from starlette.types import Receive, Scope, Send

from cuesta.cluster.network.ports import LOOPBACK_HOST
from cuesta.simulator.run.http_server import serve_application
from cuesta.simulator.world.messages import GatewayStatistics, MulticastRequest, QueueRequest, QueueResponse
from cuesta.simulator.world.network_server import chirpstack_format, tts_format
from cuesta.simulator.world.network_server.chirpstack_frame_log import encode_gateway_metrics, encode_log_item
from cuesta.simulator.world.network_server.tts_multicast_devices import MulticastDeviceRegistry

MulticastHandler = Callable[[MulticastRequest], QueueResponse]
QueueHandler = Callable[[QueueRequest], QueueResponse]
StatisticsReader = Callable[[str], list[GatewayStatistics]]  # It takes a gateway's EUI.

_TTS_PATH = re.compile(
    r"/api/v3/as/applications/([^/]+)(?:/webhooks/[^/]+)?/devices/([^/]+)/down(?:/(push|replace))?"
)
_TTS_DEVICE_PATH = re.compile(r"/api/v3/(ns/|as/|)applications/([^/]+)/devices(?:/([^/]+))?")
_GRPC_CODES = {
    403: grpc.StatusCode.UNAUTHENTICATED,
    404: grpc.StatusCode.NOT_FOUND,
    409: grpc.StatusCode.INTERNAL,  # ChirpStack does not translate a primary key violation.
    429: grpc.StatusCode.RESOURCE_EXHAUSTED,
    503: grpc.StatusCode.UNAVAILABLE,
}


def _refuse_multicast(request: MulticastRequest) -> QueueResponse:
    return QueueResponse(404)


async def _refuse_method(message: Any, context: Any) -> None:
    """The generated default would also log a traceback."""
    await context.abort(grpc.StatusCode.UNIMPLEMENTED, "the simulator lacks this method")


def serve_queue_api(
    dialect: str,
    key: str,
    handle_request: QueueHandler,
    address: tuple[str, int] = (LOOPBACK_HOST, 0),
    handle_multicast: MulticastHandler = _refuse_multicast,
    list_statistics: StatisticsReader = lambda _: [],
) -> AbstractAsyncContextManager[str]:
    """Return a context that serves the API to holders of `key`, and yields its URL."""
    host, port = address
    if dialect == "tts":
        return _TtsServer(key, handle_request, handle_multicast).serve(host, port)
    return _ChirpStackServer(key, handle_request, list_statistics).serve(host, port)


class _QueueServer(ABC):
    def __init__(self, key: str, handle_request: QueueHandler) -> None:
        self._authorization = f"Bearer {key}".encode()
        self._handle_request = handle_request

    @abstractmethod
    def serve(self, host: str, port: int) -> AbstractAsyncContextManager[str]: ...

    def _is_authorized(self, authorization: bytes) -> bool:
        return hmac.compare_digest(authorization, self._authorization)

    async def _update_queue(self, request: QueueRequest) -> QueueResponse:
        response = self._handle_request(request)
        if response.delay_s:
            await asyncio.sleep(response.delay_s)
        return response


class _TtsServer(_QueueServer):
    def __init__(self, key: str, handle_request: QueueHandler, handle_multicast: MulticastHandler) -> None:
        super().__init__(key, handle_request)
        self._handle_multicast = handle_multicast
        self._registry = MulticastDeviceRegistry()

    def serve(self, host: str, port: int) -> AbstractAsyncContextManager[str]:
        return serve_application(self, host, port)

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        response = await self._process_request(scope, receive)
        await response(scope, receive, send)

    async def _process_request(self, scope: Scope, receive: Receive) -> Response:
        if not self._is_authorized(dict(scope["headers"]).get(b"authorization", b"")):
            return Response(status_code=HTTPStatus.UNAUTHORIZED)
        try:
            body = await Request(scope, receive).body()
            if route := _TTS_DEVICE_PATH.fullmatch(scope["path"]):
                return Response(b"{}", self._access_device(scope["method"], route, body))
            if (route := _TTS_PATH.fullmatch(scope["path"])) and scope["method"] == (
                "POST" if route[3] else "GET"
            ):
                return await self._access_queue(route, body)
        except (ValueError, ClientDisconnect):
            return Response(status_code=HTTPStatus.BAD_REQUEST)
        return Response(status_code=HTTPStatus.NOT_FOUND)

    def _access_device(self, method: str, route: re.Match[str], body: bytes) -> HTTPStatus:
        component, application_id, device_id = route.groups("")
        if method == "POST":
            return self._registry.create_record(component, application_id, body)
        if method == "DELETE":
            return self._registry.delete_record(component, application_id, device_id)
        return self._registry.find_record(component, application_id, device_id)

    async def _access_queue(self, route: re.Match[str], body: bytes) -> Response:
        application_id, device_id, operation = route.groups("")
        if multicast_request := self._registry.parse_push(application_id, device_id, body):
            response = self._handle_multicast(multicast_request)
            await asyncio.sleep(response.delay_s)
        else:
            response = await self._update_queue(tts_format.parse_queue_request(device_id, operation, body))
        if response.status == HTTPStatus.TOO_MANY_REQUESTS.value:
            return Response(None, response.status, {"X-Rate-Limit-Retry": str(int(response.retry_after_s))})
        return Response(tts_format.encode_queue(() if operation else response.queue), response.status)


class _ChirpStackServer(_QueueServer):
    def __init__(self, key: str, handle_request: QueueHandler, list_statistics: StatisticsReader) -> None:
        super().__init__(key, handle_request)
        self._list_statistics = list_statistics

    @contextlib.asynccontextmanager
    async def serve(self, host: str, port: int) -> AsyncIterator[str]:
        service = api.DeviceServiceServicer()
        service.Enqueue = self._enqueue_item
        service.FlushQueue = self._flush_queue
        service.DeleteQueueItem = self._delete_item
        service.GetActivation = self._get_activation
        internal_service = api.InternalServiceServicer()
        internal_service.StreamDeviceFrames = self._stream_frame_log
        gateway_service = api.GatewayServiceServicer()
        gateway_service.GetMetrics = self._get_metrics
        gateway_service.Get = self._get_gateway
        internal_service.StreamGatewayFrames = _refuse_method
        profile_service = api.DeviceProfileServiceServicer()
        profile_service.ListAdrAlgorithms = self._list_adr_algorithms
        server = grpc.aio.server()
        api.add_DeviceProfileServiceServicer_to_server(profile_service, server)
        api.add_GatewayServiceServicer_to_server(gateway_service, server)
        api.add_InternalServiceServicer_to_server(internal_service, server)
        api.add_DeviceServiceServicer_to_server(service, server)
        port = server.add_insecure_port(f"{host}:{port}")
        await server.start()
        try:
            yield f"http://{host}:{port}"
        finally:
            await server.stop(grace=None)

    async def _enqueue_item(self, message: Any, context: Any) -> Any:
        response = await self._process_request(chirpstack_format.parse_enqueue_request(message), context)
        return api.EnqueueDeviceQueueItemResponse(id=response.item_id)

    async def _delete_item(self, message: Any, context: Any) -> Empty:
        await self._process_request(QueueRequest(message.dev_eui.upper(), [], False, message.id), context)
        return Empty()

    async def _get_activation(self, message: Any, context: Any) -> Any:
        request = QueueRequest(message.dev_eui.upper(), [], False, reads_counter=True)
        response = await self._process_request(request, context)
        return api.GetDeviceActivationResponse(device_activation={"n_f_cnt_down": response.downlink_counter})

    async def _stream_frame_log(self, message: Any, context: Any) -> AsyncIterator[Any]:
        """Unlike the real stream, this one ends after the stored entries."""
        request = QueueRequest(message.dev_eui.upper(), [], False, reads_counter=True)
        for frame in (await self._process_request(request, context)).frame_log:
            yield encode_log_item(frame)

    async def _get_gateway(self, message: Any, context: Any) -> Any:
        await self._check_key(context)
        timestamp = max((report.timestamp for report in self._list_statistics(message.gateway_id)), default=0)
        return api.GetGatewayResponse(last_seen_at={"seconds": int(timestamp)})

    async def _list_adr_algorithms(self, message: Any, context: Any) -> Any:
        await self._check_key(context)
        return api.ListDeviceProfileAdrAlgorithmsResponse()

    async def _get_metrics(self, message: Any, context: Any) -> Any:
        await self._check_key(context)
        reports = self._list_statistics(message.gateway_id)
        return encode_gateway_metrics(reports, message.start.seconds, message.end.seconds)

    async def _flush_queue(self, message: Any, context: Any) -> Empty:
        await self._process_request(QueueRequest(message.dev_eui.upper(), [], replace=True), context)
        return Empty()

    async def _check_key(self, context: Any) -> None:
        if not self._is_authorized(dict(context.invocation_metadata()).get("authorization", "").encode()):
            await context.abort(grpc.StatusCode.UNAUTHENTICATED, "invalid API key")

    async def _process_request(self, request: QueueRequest, context: Any) -> QueueResponse:
        await self._check_key(context)
        response = await self._update_queue(request)
        if response.status in _GRPC_CODES:
            await context.abort(_GRPC_CODES[response.status], HTTPStatus(response.status).phrase)
        return response
