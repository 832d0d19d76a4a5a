"""Sends the simulated network server's webhooks."""

from collections.abc import Sequence
from datetime import timedelta

from pyreqwest.client import ClientBuilder
from pyreqwest.exceptions import ConnectError, RequestError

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
        self._urls = [f"{base_url}/v1/webhooks/{settings.dialect}" for base_url in base_urls]
        self._url_index = 0
        self._client = (
            ClientBuilder()
            .no_proxy()
            .default_headers({"Authorization": f"Bearer {token}"})
            .timeout(timedelta(seconds=settings.webhook_timeout_s))
            .build()
        )

    async def aclose(self) -> None:
        await self._client.close()

    async def send_webhook(self, webhook: Webhook) -> int | None:
        """Return the response's status, or None if there was no response."""
        for _ in self._urls:
            url_index = self._url_index
            request = self._client.post(f"{self._urls[url_index]}/{webhook.ranch_id}?{webhook.query}")
            request = request.header("Content-Type", webhook.content_type).body_bytes(webhook.body)
            try:
                return (await request.build().send()).status
            except RequestError as error:
                self._url_index = (url_index + 1) % len(self._urls)
                if not isinstance(error, ConnectError):
                    break
        return None
