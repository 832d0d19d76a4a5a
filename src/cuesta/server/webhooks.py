"""The webhook route: `POST /v1/webhooks/{dialect}[/{ranch_id}]`.

The network server presents the webhook token, and a peer that forwards a webhook presents the node token.
"""

import time
from hmac import compare_digest
from http import HTTPStatus
from typing import get_args

from starlette.types import Receive, Scope, Send

from cuesta.integrations.dialect import Dialect, load_adapter
from cuesta.integrations.errors import WebhookError
from cuesta.server.admission import MAX_QUEUE_DELAY_S, AdmissionQueue
from cuesta.server.asgi import HttpError, read_body, send_no_content, send_problem
from cuesta.server.logs import ThrottledWarning, logger
from cuesta.server.metrics import Metrics
from cuesta.server.routing import Outcome, Webhook, WebhookRouter
from cuesta.server.settings import NodeSettings

WEBHOOK_PREFIX = "/v1/webhooks/"
MAX_WEBHOOK_BYTES = 128 * 1024  # An uplink takes about 1.5 KB, and 0.5 KB more for each gateway.


class WebhookEndpoint:
    def __init__(
        self, settings: NodeSettings, router: WebhookRouter, admission: AdmissionQueue, metrics: Metrics
    ) -> None:
        self._router = router
        self._admission = admission
        self._metrics = metrics
        self._dialect = settings.delivery.network_server
        self._parse_webhook = load_adapter(Dialect(self._dialect)).parse_webhook
        self._webhook_credentials = f"Bearer {settings.webhook_token}".encode()
        self._node_credentials = f"Bearer {settings.node_token}".encode()
        self._outcome_counters = {outcome: metrics.webhooks.labels(outcome) for outcome in get_args(Outcome)}
        self._refusal_warning = ThrottledWarning("webhook_refused")

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        try:
            if scope["method"] != "POST":
                raise HttpError(HTTPStatus.METHOD_NOT_ALLOWED, "method_not_allowed", "a webhook is a POST")
            body = await read_body(receive, MAX_WEBHOOK_BYTES)
            error = await self.handle_webhook(
                scope["path"], scope["query_string"], dict(scope["headers"]), body
            )
        except HttpError as refusal:
            error = self._record_refusal(refusal)
        await (send_problem(send, error) if error else send_no_content(send))

    async def handle_webhook(
        self, path: str, query: bytes, headers: dict[bytes, bytes], body: bytes
    ) -> HttpError | None:
        """Return the error to answer with, or None for 204."""
        try:
            is_forwarded = self._authenticate_sender(headers.get(b"authorization", b""))
            ranch_id = self._parse_path(path)
            is_late = False
            if slot := self._admission.request_slot(ranch_id):
                deadline = time.monotonic() + MAX_QUEUE_DELAY_S
                await slot
                is_late = time.monotonic() > deadline
            content_type = headers.get(b"content-type", b"")
            outcome: Outcome = "ignored"
            if event := self._parse_webhook(body, content_type, query):
                route_webhook = self._router.accept_forwarded if is_forwarded else self._router.route_webhook
                outcome = await route_webhook(ranch_id, Webhook(event, body, content_type, query, is_late))
        except HttpError as error:
            return self._record_refusal(error)
        except WebhookError as error:
            return self._record_refusal(HttpError(HTTPStatus.BAD_REQUEST, "malformed", str(error)))
        except Exception:
            logger.exception("webhook_failed", path=path)
            return self._record_refusal(
                HttpError(HTTPStatus.INTERNAL_SERVER_ERROR, "internal_error", "the node's log has the cause")
            )
        self._outcome_counters[outcome].inc()
        return None

    def _authenticate_sender(self, credentials: bytes) -> bool:
        """Return whether the sender is a peer."""
        if compare_digest(credentials, self._webhook_credentials):
            return False
        if compare_digest(credentials, self._node_credentials):
            return True
        raise HttpError(
            HTTPStatus.UNAUTHORIZED, "unauthorized", "expected `Authorization: Bearer WEBHOOK_TOKEN`"
        )

    def _parse_path(self, path: str) -> str:
        """Return the ranch id, which may be empty."""
        dialect, _, ranch_id = path.removeprefix(WEBHOOK_PREFIX).partition("/")
        if dialect != self._dialect:
            detail = f"CUESTA_NETWORK_SERVER is {self._dialect}, so the webhook path is {self._router.path}"
            raise HttpError(HTTPStatus.NOT_FOUND, "not_found", detail)
        return ranch_id

    def _record_refusal(self, error: HttpError) -> HttpError:
        self._metrics.webhooks.labels(error.code).inc()
        self._refusal_warning.log(status=error.status.value, code=error.code, reason=str(error))
        return error.with_traceback(None)  # Its frames would form a reference cycle with the caller's.
