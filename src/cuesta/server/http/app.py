"""A node's ASGI application: webhooks, the routes for operators and peers, and the public API."""

from collections.abc import Awaitable, Callable
from http import HTTPStatus
from typing import TypeVar

import msgspec
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest
from starlette.responses import JSONResponse, Response
from starlette.types import ASGIApp, Receive, Scope, Send

from cuesta.server.http.asgi import HttpError, read_body, send_problem
from cuesta.server.membership.peers import HEARTBEAT_PATH, NodeStatus
from cuesta.server.node import Node
from cuesta.server.ranches.owner_view import RANCH_VIEW_PATH, SURVEY_PATH, RanchQuery
from cuesta.server.settings import AcceptedTokens
from cuesta.server.webhooks.directory import LOOKUP_PATH
from cuesta.server.webhooks.endpoint import WEBHOOK_PREFIX, build_clock_error

MAX_PEER_MESSAGE_BYTES = 2**20
MAX_REROUTE_COUNT = 5  # A node with a wrong clock has nginx try another, in turn. nginx allows 10 redirects.

Message = TypeVar("Message")


class NodeApp:
    def __init__(self, node: Node, api: ASGIApp) -> None:
        self._node = node
        self._node_tokens = AcceptedTokens(node.settings.node_token, node.settings.node_token_alternate)
        self._api = api
        self._routes: dict[str, Callable[[Scope, Receive], Awaitable[Response]]] = {
            "/healthz": self._get_health,
            "/readyz": self._get_readiness,
            "/metrics": self._get_metrics,
            HEARTBEAT_PATH: self._receive_heartbeat,
            RANCH_VIEW_PATH: self._get_ranch_view,
            SURVEY_PATH: self._get_survey,
            LOOKUP_PATH: self._find_collars,
        }

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        path = scope["path"]
        if path.startswith(WEBHOOK_PREFIX):
            await self._node.webhook_endpoint(scope, receive, send)
        elif route := self._routes.get(path):
            try:
                response = await route(scope, receive)
            except HttpError as error:
                await send_problem(send, error)
            else:
                await response(scope, receive, send)
        elif path.startswith("/v1/") and (fault := self._node.clock.find_fault()):
            refusal = build_clock_error(fault)
            if dict(scope["headers"]).get(b"x-earlier-statuses", b"").count(b"503") < MAX_REROUTE_COUNT:
                refusal.headers = [*refusal.headers, (b"x-accel-redirect", b"@reroute")]
            await send_problem(send, refusal)
        else:
            await self._api(scope, receive, send)

    async def _get_health(self, scope: Scope, receive: Receive) -> Response:
        return JSONResponse({"status": "alive"})

    async def _get_readiness(self, scope: Scope, receive: Receive) -> Response:
        """A node stays ready without the database, because it still delivers the fences that it knows."""
        if not self._node.is_serving:
            raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, "draining", "the node is shutting down")
        if fault := self._node.clock.find_fault():
            raise build_clock_error(fault)
        return JSONResponse({"status": "ready", "store_available": self._node.ranches.is_store_available})

    async def _get_metrics(self, scope: Scope, receive: Receive) -> Response:
        return Response(generate_latest(self._node.metrics.registry), media_type=CONTENT_TYPE_LATEST)

    async def _receive_heartbeat(self, scope: Scope, receive: Receive) -> Response:
        status = await self._read_peer_message(scope, receive, NodeStatus)
        self._node.clock.record_peer_report(status.address, status.has_clock_skew)
        return _encode_reply(self._node.peers.receive_heartbeat(status))

    async def _get_ranch_view(self, scope: Scope, receive: Receive) -> Response:
        query = await self._read_peer_message(scope, receive, RanchQuery)
        return _encode_reply(await self._node.live_view.build_ranch_view(query))

    async def _get_survey(self, scope: Scope, receive: Receive) -> Response:
        ranch_id = await self._read_peer_message(scope, receive, str)
        return _encode_reply(self._node.live_view.build_survey(ranch_id))

    async def _find_collars(self, scope: Scope, receive: Receive) -> Response:
        dev_euis = await self._read_peer_message(scope, receive, list[str])
        return _encode_reply(self._node.directory.find_in_memory(dev_euis))

    async def _read_peer_message(
        self, scope: Scope, receive: Receive, message_type: type[Message]
    ) -> Message:
        if dict(scope["headers"]).get(b"authorization", b"") not in self._node_tokens:
            raise HttpError(HTTPStatus.UNAUTHORIZED, "unauthorized", "this route requires the node token")
        try:
            return msgspec.json.decode(await read_body(receive, MAX_PEER_MESSAGE_BYTES), type=message_type)
        except (ValueError, RecursionError) as error:
            raise HttpError(HTTPStatus.BAD_REQUEST, "malformed", str(error)) from None


def _encode_reply(reply: object) -> Response:
    return Response(msgspec.json.encode(reply), media_type="application/json")
