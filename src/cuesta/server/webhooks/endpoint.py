"""The webhook route of an ingress and of a node: `POST /v1/webhooks/{dialect}[/{ranch_id}]`."""

import asyncio
import time
from collections.abc import Callable
from http import HTTPStatus

from starlette.types import Receive, Scope, Send

from cuesta.integrations.dialect import Dialect, load_adapter
from cuesta.integrations.errors import WebhookError
from cuesta.lorawan.events import NetworkEvent
from cuesta.server.http.asgi import HttpError, read_body, send_no_content, send_problem
from cuesta.server.overload import WEBHOOK_BUDGET_S
from cuesta.server.settings import AcceptedTokens
from cuesta.server.webhooks.outcomes import OutcomeCounts
from cuesta.server.webhooks.priorities import Classifier
from cuesta.server.webhooks.webhook import Webhook

WEBHOOK_PREFIX = "/v1/webhooks/"
MAX_WEBHOOK_BYTES = 128 * 1024  # An uplink takes about 1.5 KB, and 0.5 KB more for each gateway.


class WebhookEndpoint:
    """Counts in `outcomes` only the webhooks that it does not pass to `submit_webhook`."""

    def __init__(
        self,
        dialect: Dialect,
        tokens: AcceptedTokens,
        classifier: Classifier,
        submit_webhook: Callable[[Webhook], None],
        outcomes: OutcomeCounts,
    ) -> None:
        self._dialect = dialect
        self._parse_webhook = load_adapter(dialect).parse_webhook
        self._tokens = tokens
        self._classifier = classifier
        self._submit_webhook = submit_webhook
        self._outcomes = outcomes

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        dialect, _, ranch_id = scope["path"].removeprefix(WEBHOOK_PREFIX).partition("/")
        try:
            event = await self._read_event(dialect, scope, receive)
        except HttpError as refusal:
            self._outcomes.count_refusal(refusal)
            return await send_problem(send, refusal)
        if event is None:
            self._outcomes.counts["ignored"] += 1
            return await send_no_content(send)
        priority, receipts = self._classifier.classify_event(event)
        response: asyncio.Future[HttpError | None] = asyncio.Future()

        def respond(error: HttpError | None) -> None:
            if not response.cancelled():  # The server cancels its last requests when it exits.
                response.set_result(error)

        self._submit_webhook(Webhook(ranch_id, event, priority, respond, time.monotonic()))
        if error := await response:
            return await send_problem(send, error)
        if receipts:
            self._classifier.record_receipts(event.dev_eui, receipts)
        return await send_no_content(send)

    async def _read_event(self, dialect: str, scope: Scope, receive: Receive) -> NetworkEvent | None:
        if scope["method"] != "POST":
            raise HttpError(HTTPStatus.METHOD_NOT_ALLOWED, "method_not_allowed", "a webhook is a POST")
        headers = dict(scope["headers"])
        if headers.get(b"authorization", b"") not in self._tokens:
            detail = "expected `Authorization: Bearer WEBHOOK_TOKEN`"
            raise HttpError(HTTPStatus.UNAUTHORIZED, "unauthorized", detail)
        if dialect != self._dialect:
            path = WEBHOOK_PREFIX + self._dialect
            detail = f"CUESTA_NETWORK_SERVER is {self._dialect}, so the webhook path is {path}"
            raise HttpError(HTTPStatus.NOT_FOUND, "not_found", detail)
        body = await read_body(receive, MAX_WEBHOOK_BYTES, WEBHOOK_BUDGET_S)
        try:
            return self._parse_webhook(body, headers.get(b"content-type", b""), scope["query_string"])
        except WebhookError as error:
            raise HttpError(HTTPStatus.BAD_REQUEST, "malformed", str(error)) from None
