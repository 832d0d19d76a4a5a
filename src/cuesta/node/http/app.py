"""A node's ASGI application: webhooks, connections, the routes for operators, and the public API."""

from collections.abc import Awaitable, Callable
from http import HTTPStatus

from prometheus_client import CONTENT_TYPE_LATEST
from starlette.responses import JSONResponse, Response
from starlette.types import ASGIApp, Receive, Scope, Send

from cuesta.api.load_balancers import CHECK_PATH
from cuesta.node.http.websocket import CHANNEL_KEY
from cuesta.node.node import PEER_PATH, Node
from cuesta.node.observability.exposition import encode_metrics
from cuesta.node.webhooks.pending import build_store_error
from cuesta.service.connections.messages import INGRESS_PATH
from cuesta.service.http.asgi import HttpError, send_problem
from cuesta.service.settings import AcceptedTokens
from cuesta.service.webhooks.sources import WEBHOOK_PREFIX

MAX_REROUTE_COUNT = 5  # A node that cannot serve has nginx try another, in turn. nginx allows 10 redirects.


class NodeApp:
    def __init__(self, node: Node, api: ASGIApp) -> None:
        self._node = node
        self._node_tokens = AcceptedTokens(node.settings.node_token, node.settings.node_token_alternate)
        self._api = api
        self._routes: dict[str, Callable[[Scope, Receive], Awaitable[Response]]] = {
            "/healthz": self._get_health,
            "/readyz": self._get_readiness,
            "/metrics": self._get_metrics,
            CHECK_PATH: self._pass_check,
        }

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        path = scope["path"]
        if scope["type"] == "websocket":
            await self._accept_connection(scope, receive, send)
        elif path.startswith(WEBHOOK_PREFIX):
            await self._node.webhook_endpoint(scope, receive, send)
        elif route := self._routes.get(path):
            try:
                response = await route(scope, receive)
            except HttpError as error:
                await send_problem(send, error)
            else:
                await response(scope, receive, send)
        elif path.startswith("/v1/") and (refusal := self._node.find_api_refusal()):
            if dict(scope["headers"]).get(b"x-earlier-statuses", b"").count(b"503") < MAX_REROUTE_COUNT:
                refusal.headers = [*refusal.headers, (b"x-accel-redirect", b"@reroute")]
            await send_problem(send, refusal)
        else:
            await self._api(scope, receive, send)

    async def _get_health(self, scope: Scope, receive: Receive) -> Response:
        return JSONResponse({"status": "alive"})

    async def _pass_check(self, scope: Scope, receive: Receive) -> Response:
        """After this status, nginx checks the next node without counting a failure."""
        self._node.metrics.load_balancer_checks.inc()
        return Response(status_code=HTTPStatus.NOT_FOUND)

    async def _get_readiness(self, scope: Scope, receive: Receive) -> Response:
        """A node stays ready in a database outage, because it still delivers the fences that it knows."""
        if not self._node.is_serving:
            raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, "draining", "the node is shutting down")
        if refusal := self._node.find_api_refusal():
            raise refusal
        if not self._node.ranches.is_store_available and self._node.peers.are_all_silent():
            raise build_store_error("no peer answers either, so this host is probably partitioned")
        return JSONResponse({"status": "ready", "store_available": self._node.ranches.is_store_available})

    async def _get_metrics(self, scope: Scope, receive: Receive) -> Response:
        return Response(await encode_metrics(self._node.metrics.registry), media_type=CONTENT_TYPE_LATEST)

    async def _accept_connection(self, scope: Scope, receive: Receive, send: Send) -> None:
        await receive()
        credentials = dict(scope["headers"]).get(b"authorization", b"")
        if scope["path"] == PEER_PATH and credentials in self._node_tokens:
            is_peer, token_digest = True, ""
        elif scope["path"] == INGRESS_PATH and (
            source := self._node.webhook_endpoint.sources.find_source(credentials)
        ):
            is_peer, token_digest = False, source.token_digest
        else:
            await send({"type": "websocket.close"})  # The server answers 403.
            return
        await send({"type": "websocket.accept"})
        with self._node.connections.serve_connection(is_peer, scope["state"][CHANNEL_KEY], token_digest):
            await receive()  # This returns when the connection closes.
