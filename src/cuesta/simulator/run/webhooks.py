"""Sends the simulated network server's webhooks."""

import ssl

from cuesta.network.http1 import Http1Client
from cuesta.simulator.run.access import BackendAccess
from cuesta.simulator.scenario import NetworkServerSettings
from cuesta.simulator.world.messages import Webhook


def is_success(status: int | None) -> bool:
    return status is not None and 200 <= status < 300


class WebhookSender:
    """`base_url` is that of the ingress, or of a node."""

    def __init__(self, base_url: str, access: BackendAccess, settings: NetworkServerSettings) -> None:
        tls_context = (
            ssl.create_default_context(cadata=access.node_authority) if access.node_authority else None
        )
        self._client = Http1Client(
            f"{base_url}/v1/webhooks/{settings.dialect}", access.webhook_token, tls_context
        )
        self._timeout_s = settings.webhook_timeout_s

    async def aclose(self) -> None:
        self._client.close()

    async def send_webhook(self, webhook: Webhook) -> int | None:
        """Return the response's status, or None if there was no response."""
        target, content_type = f"/{webhook.ranch_id}?{webhook.query}".encode(), webhook.content_type.encode()
        try:
            response = await self._client.send_request(
                b"POST", target, content_type, webhook.body, self._timeout_s
            )
        except OSError:
            return None
        return response.status
