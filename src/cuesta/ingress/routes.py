"""The routes of an ingress: webhooks, `/healthz` and `/readyz`."""

import time
from http import HTTPStatus
from urllib.parse import unquote

import msgspec

from cuesta.ingress.http_connection import HttpConnection
from cuesta.ingress.request_heads import HttpRequest
from cuesta.ingress.router import IngressRouter
from cuesta.service.connections.outbound import build_unavailable_error
from cuesta.service.http.asgi import HttpError
from cuesta.service.overload import MAX_BACKLOG_DURATION_S, TICK_INTERVAL_S
from cuesta.service.webhooks.endpoint import WebhookEndpoint
from cuesta.service.webhooks.shedding import SheddingState
from cuesta.service.webhooks.sources import WEBHOOK_PREFIX
from cuesta.service.webhooks.webhook import Priority


class IngressRoutes:
    def __init__(self, endpoint: WebhookEndpoint, router: IngressRouter) -> None:
        self._endpoint = endpoint
        self._router = router
        self._shedding = SheddingState()
        self._next_tick_at = 0.0

    def record_poll(self, has_unread_requests: bool) -> None:
        """Select the reports to refuse unparsed. An unread webhook has no priority, so all would time out."""
        now, shedding, priority = time.monotonic(), self._shedding, None
        if now >= self._next_tick_at:
            self._next_tick_at = now + TICK_INTERVAL_S
            shedding.record_tick(now)
        if not has_unread_requests:
            shedding.record_room()
        else:
            shedding.record_backlog(now)
            if shedding.should_shed(now):
                shedding.record_shedding()
                is_persistent = now > shedding.backlog_started_at + 1.5 * MAX_BACKLOG_DURATION_S
                priority = Priority.DELIVERY if is_persistent else Priority.IDLE
        self._endpoint.refused_priority = priority

    def handle_request(self, request: HttpRequest, connection: HttpConnection) -> None:
        encoded_path, _, query = request.target.partition(b"?")
        path = unquote(encoded_path.decode("latin-1"))
        if not path.startswith(WEBHOOK_PREFIX):
            self._answer_probe(path, connection)
        elif isinstance(
            source := self._endpoint.check_head(request.method, path, request.headers), HttpError
        ):
            connection.respond(source)
        else:
            self._endpoint.submit_body(source, path, query, request.headers, request.body, connection.respond)

    def _answer_probe(self, path: str, connection: HttpConnection) -> None:
        if path == "/healthz":
            connection.respond_with_json(msgspec.json.encode({"status": "alive"}))
        elif path != "/readyz":
            connection.respond(HttpError(HTTPStatus.NOT_FOUND, "not_found", "an ingress takes only webhooks"))
        elif addresses := self._router.peers.get_live_addresses():
            connection.respond_with_json(msgspec.json.encode({"status": "ready", "nodes": sorted(addresses)}))
        else:
            connection.respond(build_unavailable_error(self._router.describe_failures()))
