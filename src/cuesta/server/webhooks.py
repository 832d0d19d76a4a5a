"""The webhook route: `POST /v1/webhooks/{dialect}[/{ranch_id}]`.

The network server presents the webhook token, and a peer that forwards a webhook presents the node token.
"""

from hmac import compare_digest
from http import HTTPStatus
from typing import get_args

from starlette.types import Receive, Scope, Send

from cuesta.integrations.dialect import Dialect, load_adapter
from cuesta.integrations.errors import WebhookError
from cuesta.server.asgi import HttpError, read_body, send_no_content, send_problem
from cuesta.server.logs import ThrottledWarning
from cuesta.server.metrics import Metrics
from cuesta.server.routing import Outcome, Webhook, WebhookRouter
from cuesta.server.settings import NodeSettings

WEBHOOK_PREFIX = "/v1/webhooks/"
MAX_WEBHOOK_BYTES = 128 * 1024  # An uplink takes about 1.5 KB, and 0.5 KB more for each gateway.


class WebhookEndpoint:
    def __init__(self, settings: NodeSettings, router: WebhookRouter, metrics: Metrics) -> None:
        self._router = router
        self._metrics = metrics
        self._dialect = settings.delivery.network_server
        self._parse_webhook = load_adapter(Dialect(self._dialect)).parse_webhook
        self._webhook_credentials = f"Bearer {settings.webhook_token}".encode()
        self._node_credentials = f"Bearer {settings.node_token}".encode()
        self._outcome_counters = {outcome: metrics.webhooks.labels(outcome) for outcome in get_args(Outcome)}
        self._refusal_warning = ThrottledWarning("webhook_refused")

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        try:
            outcome = await self._handle_request(scope, receive)
        except HttpError as error:
            self._metrics.webhooks.labels(error.code).inc()
            self._refusal_warning.log(status=error.status.value, code=error.code, reason=str(error))
            await send_problem(send, error)
        else:
            self._outcome_counters[outcome].inc()
            await send_no_content(send)

    async def _handle_request(self, scope: Scope, receive: Receive) -> Outcome:
        headers = dict(scope["headers"])
        credentials = headers.get(b"authorization", b"")
        if compare_digest(credentials, self._webhook_credentials):
            handle_webhook = self._router.route_webhook
        elif compare_digest(credentials, self._node_credentials):
            handle_webhook = self._router.accept_forwarded
        else:
            raise HttpError(
                HTTPStatus.UNAUTHORIZED, "unauthorized", "expected `Authorization: Bearer WEBHOOK_TOKEN`"
            )
        dialect, _, ranch_id = scope["path"].removeprefix(WEBHOOK_PREFIX).partition("/")
        if dialect != self._dialect:
            detail = f"CUESTA_NETWORK_SERVER is {self._dialect}, so the webhook path is {self._router.path}"
            raise HttpError(HTTPStatus.NOT_FOUND, "not_found", detail)
        if scope["method"] != "POST":
            raise HttpError(HTTPStatus.METHOD_NOT_ALLOWED, "method_not_allowed", "a webhook must be a POST")
        body = await read_body(receive, MAX_WEBHOOK_BYTES)
        content_type, query = headers.get(b"content-type", b""), scope["query_string"]
        try:
            event = self._parse_webhook(body, content_type, query)
        except WebhookError as error:
            raise HttpError(HTTPStatus.BAD_REQUEST, "malformed", str(error)) from None
        if event is None:
            return "ignored"
        return await handle_webhook(ranch_id, Webhook(event, body, content_type, query))
