"""Collects an ingress's requests for as long as the nodes ask, and then parses and routes them together."""

import asyncio
import time
from http import HTTPStatus
from urllib.parse import unquote

import msgspec

from cuesta.server.connections.outbound import build_unavailable_error
from cuesta.server.http.asgi import HttpError
from cuesta.server.ingress.http_server import HttpConnection
from cuesta.server.ingress.router import IngressRouter
from cuesta.server.observability.logs import logger
from cuesta.server.webhooks.endpoint import WEBHOOK_PREFIX, WebhookEndpoint

# This limit applies per iteration of the event loop, so that the nodes' responses and credit are read during
# a flood.
_MAX_BATCH_SIZE = 256


class RequestBatcher:
    def __init__(self, endpoint: WebhookEndpoint, router: IngressRouter) -> None:
        self._endpoint = endpoint
        self._router = router
        self._waiting: list[HttpConnection] = []

    def add_request(self, connection: HttpConnection) -> None:
        if not self._waiting:
            # All processes of an ingress send at the same instants, so a node gets one batch.
            interval_s = self._router.get_batch_interval()
            delay_s = -time.monotonic() % interval_s if interval_s else 0.0
            asyncio.get_running_loop().call_later(delay_s, self._run_batch)
        self._waiting.append(connection)

    def _run_batch(self) -> None:
        batch = self._waiting[:_MAX_BATCH_SIZE]
        self._waiting = self._waiting[_MAX_BATCH_SIZE:]
        if self._waiting:
            asyncio.get_running_loop().call_soon(self._run_batch)
        for connection in batch:
            try:
                self._handle_request(connection)
            except Exception:
                logger.exception("webhook_failed")
                connection.transport.abort()

    def _handle_request(self, connection: HttpConnection) -> None:
        request = connection.requests[0]
        encoded_path, _, query = request.target.partition(b"?")
        path = unquote(encoded_path.decode("latin-1"))
        if not path.startswith(WEBHOOK_PREFIX):
            self._answer_probe(path, connection)
        elif error := self._endpoint.check_head(request.method, path, request.headers):
            connection.respond(error)
        else:
            self._endpoint.submit_body(path, query, request.headers, request.body, connection.respond)

    def _answer_probe(self, path: str, connection: HttpConnection) -> None:
        if path == "/healthz":
            connection.respond_with_json(msgspec.json.encode({"status": "alive"}))
        elif path != "/readyz":
            connection.respond(HttpError(HTTPStatus.NOT_FOUND, "not_found", "an ingress takes only webhooks"))
        elif addresses := self._router.peers.get_live_addresses():
            connection.respond_with_json(msgspec.json.encode({"status": "ready", "nodes": sorted(addresses)}))
        else:
            connection.respond(build_unavailable_error(self._router.describe_failures()))
