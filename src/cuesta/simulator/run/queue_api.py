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
from starlette.responses import Response, StreamingResponse
from starlette.types import Receive, Scope, Send

from cuesta.cluster.network.ports import LOOPBACK_HOST
from cuesta.simulator.run.http_server import serve_application
from cuesta.simulator.world.messages import QueueItem, QueueRequest, QueueResponse
from cuesta.simulator.world.network_server import chirpstack_format, tts_format

QueueHandler = Callable[[QueueRequest], QueueResponse]

_TTS_PATH = re.compile(
    r"/api/v3/as/applications/[^/]+(?:/webhooks/[^/]+)?/devices/([^/]+)/down(?:/(push|replace))?"
)
_GRPC_CODES = {
    404: grpc.StatusCode.NOT_FOUND,
    409: grpc.StatusCode.INTERNAL,  # ChirpStack does not translate a primary key violation.
    429: grpc.StatusCode.RESOURCE_EXHAUSTED,
    503: grpc.StatusCode.UNAVAILABLE,
}


def serve_queue_api(
    dialect: str, key: str, handle_request: QueueHandler, address: tuple[str, int] = (LOOPBACK_HOST, 0)
) -> AbstractAsyncContextManager[str]:
    """Return a context that serves the API to holders of `key`, and yields its URL."""
    server_type = {"tts": _TtsServer, "chirpstack": _ChirpStackServer}[dialect]
    return server_type(key, handle_request).serve(*address)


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
    def serve(self, host: str, port: int) -> AbstractAsyncContextManager[str]:
        return serve_application(self, host, port)

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        response = await self._process_request(scope, receive)
        await response(scope, receive, send)

    async def _process_request(self, scope: Scope, receive: Receive) -> Response:
        if not self._is_authorized(dict(scope["headers"]).get(b"authorization", b"")):
            return Response(status_code=HTTPStatus.UNAUTHORIZED)
        if scope["path"] == "/api/v3/events":
            return await self._stream_events(await Request(scope, receive).body())
        route = _TTS_PATH.fullmatch(scope["path"])
        if route is None or scope["method"] != ("POST" if route[2] else "GET"):
            return Response(status_code=HTTPStatus.NOT_FOUND)
        try:
            request = tts_format.parse_queue_request(route[1], route[2], await Request(scope, receive).body())
        except (ValueError, ClientDisconnect):
            return Response(status_code=HTTPStatus.BAD_REQUEST)
        response = await self._update_queue(request)
        if response.status == HTTPStatus.TOO_MANY_REQUESTS.value:
            return Response(None, response.status, {"X-Rate-Limit-Retry": str(int(response.retry_after_s))})
        return Response(tts_format.encode_queue(() if route[2] else response.queue), response.status)

    async def _stream_events(self, body: bytes) -> Response:
        items: asyncio.Queue[QueueItem] = asyncio.Queue()
        response = await self._update_queue(tts_format.parse_subscription(body, items.put_nowait))

        async def generate_events() -> AsyncIterator[bytes]:
            yield tts_format.encode_stream_events(None)
            while True:
                yield tts_format.encode_stream_events(await items.get())

        return StreamingResponse(generate_events(), response.status)


class _ChirpStackServer(_QueueServer):
    @contextlib.asynccontextmanager
    async def serve(self, host: str, port: int) -> AsyncIterator[str]:
        service = api.DeviceServiceServicer()
        service.Enqueue, service.FlushQueue = self._enqueue_item, self._flush_queue
        service.DeleteQueueItem, service.GetActivation = self._delete_item, self._get_activation
        server = grpc.aio.server()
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

    async def _flush_queue(self, message: Any, context: Any) -> Empty:
        await self._process_request(QueueRequest(message.dev_eui.upper(), [], replace=True), context)
        return Empty()

    async def _process_request(self, request: QueueRequest, context: Any) -> QueueResponse:
        if not self._is_authorized(dict(context.invocation_metadata()).get("authorization", "").encode()):
            await context.abort(grpc.StatusCode.UNAUTHENTICATED, "invalid API key")
        response = await self._update_queue(request)
        if response.status in _GRPC_CODES:
            await context.abort(_GRPC_CODES[response.status], HTTPStatus(response.status).phrase)
        return response
