"""The webhook route of an ingress and of a node: `POST /v1/webhooks/{dialect}[/{ranch_id}]`."""

import asyncio
import time
from collections.abc import Callable, Mapping
from functools import partial
from http import HTTPStatus

from starlette.types import Receive, Scope, Send

from cuesta.integrations.errors import WebhookError
from cuesta.service.connections.outbound import build_unavailable_error
from cuesta.service.http.asgi import HttpError, build_size_error, read_body, send_no_content, send_problem
from cuesta.service.overload import WEBHOOK_BUDGET_S, build_overload_error
from cuesta.service.webhooks.outcomes import OutcomeCounts
from cuesta.service.webhooks.priorities import Classifier, ReportedReceipts
from cuesta.service.webhooks.sources import WebhookSource, WebhookSources
from cuesta.service.webhooks.webhook import Priority, Webhook

MAX_WEBHOOK_BYTES = 128 * 1024  # An uplink takes about 1.5 KB, and 0.5 KB more for each gateway.

_BACKLOG_ERROR = build_overload_error("the ingress is behind, and has more urgent webhooks")
_NO_SOURCES_ERROR = build_unavailable_error("no node has listed the networks' webhook tokens yet")

_Respond = Callable[[HttpError | None], None]


class WebhookEndpoint:
    """Counts in `outcomes` only the webhooks that it does not pass to `submit_webhook`."""

    def __init__(
        self,
        sources: WebhookSources,
        classifier: Classifier,
        submit_webhook: Callable[[Webhook], None],
        outcomes: OutcomeCounts,
    ) -> None:
        self.sources = sources
        # Uplinks up to this priority are refused before they are parsed. See `IngressRoutes.record_poll`.
        self.refused_priority: Priority | None = None
        self._classifier = classifier
        self._submit_webhook = submit_webhook
        self._outcomes = outcomes

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        """Serve a webhook that is sent straight to a node."""
        path = scope["path"]
        headers = dict(scope["headers"])
        source = self.check_head(scope["method"].encode(), path, headers)
        if isinstance(source, HttpError):
            return await send_problem(send, source)
        try:
            body = await read_body(receive, MAX_WEBHOOK_BYTES, WEBHOOK_BUDGET_S)
        except HttpError as refusal:
            return await send_problem(send, self._outcomes.count_refusal(refusal))
        response: asyncio.Future[HttpError | None] = asyncio.Future()
        self.submit_body(source, path, scope["query_string"], headers, body, response.set_result)
        error = await asyncio.shield(response)
        return await (send_problem(send, error) if error else send_no_content(send))

    def check_head(
        self, method: bytes, path: str, headers: Mapping[bytes, bytes]
    ) -> WebhookSource | HttpError:
        if method != b"POST":
            error = HttpError(HTTPStatus.METHOD_NOT_ALLOWED, "method_not_allowed", "a webhook is a POST")
        elif (source := self.sources.find_source(headers.get(b"authorization", b""))) is None:
            detail = "expected `Authorization: Bearer WEBHOOK_TOKEN`"
            error = HttpError(HTTPStatus.UNAUTHORIZED, "unauthorized", detail)
            if not self.sources.is_loaded:
                error = _NO_SOURCES_ERROR
        elif not f"{path}/".startswith(source.ranch_prefix):
            setting = (
                "the dialect of this token's network" if source.token_digest else "CUESTA_NETWORK_SERVER"
            )
            detail = f"{setting} is {source.dialect}, so the webhook path is {source.ranch_prefix[:-1]}"
            error = HttpError(HTTPStatus.NOT_FOUND, "not_found", detail)
        else:
            return source
        return self._outcomes.count_refusal(error)

    def submit_body(
        self,
        source: WebhookSource,
        path: str,
        query: bytes,
        headers: Mapping[bytes, bytes],
        body: bytes,
        respond: _Respond,
    ) -> None:
        """Call `respond` once, now or later, for a request that has passed `check_head`."""
        if len(body) > MAX_WEBHOOK_BYTES:
            return respond(self._outcomes.count_refusal(build_size_error(MAX_WEBHOOK_BYTES)))
        content_type = headers.get(b"content-type", b"")
        if (
            self.refused_priority is not None
            and (preview := source.preview_uplink(body, content_type, query))
            and self._classifier.classify_report(*preview)[0] <= self.refused_priority
        ):
            return respond(self._outcomes.count_refusal(_BACKLOG_ERROR))
        try:
            event = source.parse_webhook(body, content_type, query)
        except WebhookError as error:
            refusal = HttpError(HTTPStatus.BAD_REQUEST, "malformed", str(error))
            return respond(self._outcomes.count_refusal(refusal))
        if event is None:
            self._outcomes.counts["ignored"] += 1
            return respond(None)
        priority, receipts = self._classifier.classify_event(event)
        if receipts:
            respond = partial(self._record_receipts, event.dev_eui, receipts, respond)
        ranch_id = path[len(source.ranch_prefix) :]
        return self._submit_webhook(
            Webhook(ranch_id, event, priority, respond, time.monotonic(), source=source.token_digest)
        )

    def _record_receipts(
        self, dev_eui: str, receipts: ReportedReceipts, respond: _Respond, error: HttpError | None
    ) -> None:
        if error is None:
            self._classifier.record_receipts(dev_eui, receipts)
        respond(error)
