"""Sends the simulated network server's webhooks."""

from collections.abc import Sequence

from cuesta.network.http1 import Http1Client
from cuesta.simulator.scenario import NetworkServerSettings
from cuesta.simulator.world.messages import Webhook


def is_success(status: int | None) -> bool:
    return status is not None and 200 <= status < 300


class WebhookSender:
    """Treats `base_urls` like the addresses of one host name.

    A refused connection moves the same request to the next address. A request that fails after connecting is
    lost, and only later requests use the next address.
    """

    def __init__(self, base_urls: Sequence[str], token: str, settings: NetworkServerSettings) -> None:
        self._clients = [Http1Client(f"{url}/v1/webhooks/{settings.dialect}", token) for url in base_urls]
        self._client_index = 0
        self._timeout_s = settings.webhook_timeout_s

    async def aclose(self) -> None:
        for client in self._clients:
            client.close()

    async def send_webhook(self, webhook: Webhook) -> int | None:
        """Return the response's status, or None if there was no response."""
        request = f"/{webhook.ranch_id}?{webhook.query}".encode(), webhook.content_type.encode(), webhook.body
        for _ in self._clients:
            index = self._client_index
            try:
                return (await self._clients[index].send_request(b"POST", *request, self._timeout_s)).status
            except OSError as error:
                self._client_index = (index + 1) % len(self._clients)
                if not isinstance(error, ConnectionRefusedError):
                    break
        return None
