"""The webhook route: `POST /v1/webhooks/{dialect}[/{ranch_id}]`.

The network server presents the webhook token, and a peer that forwards a webhook presents the node token.
A webhook that causes no I/O is answered within its batch.
"""

import asyncio
from collections.abc import Callable
from functools import cache
from http import HTTPStatus
from typing import Literal

from starlette.types import Receive, Scope, Send

from cuesta.integrations.dialect import Dialect, load_adapter
from cuesta.integrations.errors import WebhookError
from cuesta.lorawan.events import NetworkEvent
from cuesta.server.http.asgi import HttpError, read_body, send_no_content, send_problem
from cuesta.server.observability.logs import ThrottledWarning, logger
from cuesta.server.observability.metrics import Metrics
from cuesta.server.runtime.clock import ClockSkewError
from cuesta.server.settings import AcceptedTokens, NodeSettings
from cuesta.server.webhooks.admission import AdmissionQueue, Webhook
from cuesta.server.webhooks.forwarding import WebhookRouter
from cuesta.server.webhooks.pacing import BatchPacer
from cuesta.server.webhooks.pending import Outcome

WEBHOOK_PREFIX = "/v1/webhooks/"
MAX_WEBHOOK_BYTES = 128 * 1024  # An uplink takes about 1.5 KB, and 0.5 KB more for each gateway.


def build_clock_error(fault: str) -> HttpError:
    return HttpError(HTTPStatus.SERVICE_UNAVAILABLE, "clock_skew", fault)


class WebhookEndpoint:
    def __init__(
        self, settings: NodeSettings, router: WebhookRouter, pacer: BatchPacer, metrics: Metrics
    ) -> None:
        self.queue = AdmissionQueue(self._handle_batch, pacer)
        self._router = router
        self._waiting: dict[asyncio.Future[Outcome], Webhook] = {}
        self._get_counter = cache(metrics.webhooks.labels)
        self._get_counter("handled")  # The alert CuestaNoWebhooks needs this series before the first one.
        self._dialect = settings.delivery.network_server
        self._parse_webhook = load_adapter(Dialect(self._dialect)).parse_webhook
        self._webhook_tokens = AcceptedTokens(settings.webhook_token, settings.webhook_token_alternate)
        self._node_tokens = AcceptedTokens(settings.node_token, settings.node_token_alternate)
        self._slow_path_counter = metrics.slow_path_webhooks
        self._refusal_warning = ThrottledWarning("webhook_refused")

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        response: asyncio.Future[HttpError | None] = asyncio.Future()
        try:
            if scope["method"] != "POST":
                raise HttpError(HTTPStatus.METHOD_NOT_ALLOWED, "method_not_allowed", "a webhook is a POST")
            self._slow_path_counter.inc()
            headers = dict(scope["headers"])
            credentials = headers.get(b"authorization", b"")
            self.submit_webhook(
                scope["path"],
                scope["query_string"],
                credentials,
                headers.get(b"content-type", b""),
                await read_body(receive, MAX_WEBHOOK_BYTES) if self.identify_sender(credentials) else b"",
                response.set_result,
            )
        except HttpError as refusal:
            response.set_result(self._record_failure(refusal))
        error = await asyncio.shield(response)
        await (send_problem(send, error) if error else send_no_content(send))

    def identify_sender(self, credentials: bytes) -> Literal["network_server", "peer"] | None:
        if credentials in self._webhook_tokens:
            return "network_server"
        return "peer" if credentials in self._node_tokens else None

    def submit_webhook(
        self,
        path: str,
        query: bytes,
        credentials: bytes,
        content_type: bytes,
        body: bytes,
        respond: Callable[[HttpError | None], None],
    ) -> None:
        """Call `respond` once, now or later, with the error to answer with, or with None for 204."""
        try:
            sender = self.identify_sender(credentials)
            if sender is None:
                detail = "expected `Authorization: Bearer WEBHOOK_TOKEN`"
                raise HttpError(HTTPStatus.UNAUTHORIZED, "unauthorized", detail)
            dialect, _, ranch_id = path.removeprefix(WEBHOOK_PREFIX).partition("/")
            if dialect != self._dialect:
                detail = (
                    f"CUESTA_NETWORK_SERVER is {self._dialect}, so the webhook path is {self._router.path}"
                )
                raise HttpError(HTTPStatus.NOT_FOUND, "not_found", detail)
            self.queue.add_webhook(Webhook(ranch_id, query, content_type, body, sender == "peer", respond))
        except HttpError as refusal:
            respond(self._record_failure(refusal))

    def _handle_batch(self, batch: list[Webhook]) -> None:
        """Each stage takes the whole batch, so that its code stays in the processor's caches."""
        events: list[tuple[Webhook, NetworkEvent | None]] = []
        for webhook in batch:
            try:
                events.append(
                    (webhook, self._parse_webhook(webhook.body, webhook.content_type, webhook.query))
                )
            except Exception as error:
                webhook.respond(self._record_failure(error))
        finished: list[Webhook] = []
        outcomes: list[Outcome] = []
        for webhook, event in events:
            try:
                outcome = self._router.route_webhook(webhook, event) if event else "ignored"
            except Exception as error:
                webhook.respond(self._record_failure(error))
                continue
            if isinstance(outcome, str):
                finished.append(webhook)
                outcomes.append(outcome)
            else:
                self._waiting[outcome] = webhook
                outcome.add_done_callback(self._finish_webhook)
        for outcome in set(outcomes):
            self._get_counter(outcome).inc(outcomes.count(outcome))
        for webhook in finished:  # Last, because each response is a system call.
            webhook.respond(None)

    def _finish_webhook(self, outcome: asyncio.Future[Outcome]) -> None:
        webhook = self._waiting.pop(outcome)
        if outcome.cancelled():  # The node is exiting.
            return
        try:
            self._get_counter(outcome.result()).inc()
        except Exception as error:
            webhook.respond(self._record_failure(error))
        else:
            webhook.respond(None)

    def _record_failure(self, error: Exception) -> HttpError:
        if isinstance(error, WebhookError):
            error = HttpError(HTTPStatus.BAD_REQUEST, "malformed", str(error))
        elif isinstance(error, ClockSkewError):
            error = build_clock_error(str(error))
        elif not isinstance(error, HttpError):
            logger.error("webhook_failed", exc_info=error)
            error = HttpError(
                HTTPStatus.INTERNAL_SERVER_ERROR, "internal_error", "the node's log has the cause"
            )
        self._get_counter(error.code).inc()
        self._refusal_warning.log(status=error.status.value, code=error.code, reason=str(error))
        return error.with_traceback(None)  # Its frames would form a reference cycle with the caller's.
