"""The HTTP endpoint at which a cell receives a real server's webhooks."""

import hmac
from http import HTTPStatus

from starlette.requests import ClientDisconnect, Request
from starlette.responses import Response
from starlette.types import Receive, Scope, Send

from cuesta.integrations.dialect import WebhookParser
from cuesta.integrations.errors import WebhookError
from cuesta.simulator.udp.cell import UdpCell


class WebhookRelay:
    def __init__(self, cell: UdpCell, parse_webhook: WebhookParser, token: str) -> None:
        self._cell = cell
        self._parse_webhook = parse_webhook
        self._authorization = f"Bearer {token}".encode()

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        await Response(status_code=await self._relay_request(Request(scope, receive)))(scope, receive, send)

    async def _relay_request(self, request: Request) -> HTTPStatus:
        if not hmac.compare_digest(request.headers.get("authorization", "").encode(), self._authorization):
            return HTTPStatus.UNAUTHORIZED
        content_type = request.headers.get("content-type", "")
        query = request.url.query
        try:
            body = await request.body()
            event = self._parse_webhook(body, content_type.encode(), query.encode())
        except (WebhookError, ClientDisconnect):
            return HTTPStatus.BAD_REQUEST
        is_accepted = await self._cell.relay_webhook(event, query, content_type, body)
        return HTTPStatus.NO_CONTENT if is_accepted else HTTPStatus.BAD_GATEWAY
