"""Takes a webhook to the owner of its collar's ranch.

The ranch in a webhook's URL only saves a lookup: a collar that is not in that ranch is looked up by DevEUI.
A forwarded webhook is handled by the node that receives it, so nodes that disagree cannot form a loop.
"""

import asyncio
from http import HTTPStatus

from cuesta.lorawan.events import NetworkEvent
from cuesta.server.http.asgi import HttpError
from cuesta.server.membership.ownership import Ownership
from cuesta.server.membership.peers import PeerError, Peers
from cuesta.server.webhooks.admission import Webhook
from cuesta.server.webhooks.directory import NOT_REGISTERED, Directory
from cuesta.server.webhooks.ingestion import Attempt, Ingestion, await_attempt
from cuesta.server.webhooks.pending import Outcome, build_store_error

FORWARD_TIMEOUT_S = 2.0


class WebhookRouter:
    def __init__(
        self, path: str, ownership: Ownership, ingestion: Ingestion, directory: Directory, peers: Peers
    ) -> None:
        self.path = path
        self._ownership = ownership
        self._ingestion = ingestion
        self._directory = directory
        self._peers = peers

    def route_webhook(self, webhook: Webhook, event: NetworkEvent) -> Outcome | asyncio.Future[Outcome]:
        """Return a future only if the webhook causes I/O."""
        cached_ranch_id = None if webhook.is_forwarded else self._directory.get_cached(event.dev_eui)
        attempt = self._send_to_owner(cached_ranch_id or webhook.ranch_id, webhook, event)
        if isinstance(attempt, (str, asyncio.Future)):
            return attempt
        return asyncio.create_task(self._finish_attempt(attempt, webhook, event))

    async def _finish_attempt(self, attempt: Attempt, webhook: Webhook, event: NetworkEvent) -> Outcome:
        """Wait for `attempt`, and look the collar up if it is not in the assumed ranch."""
        if outcome := await await_attempt(attempt):
            return outcome
        ranch_id = await self._directory.look_up(event.dev_eui)
        if ranch_id == NOT_REGISTERED:  # The owner gets here first, and its leases must reflect the airtime.
            self._ingestion.counter_reads.record_unknown_device(webhook.ranch_id, event)
            return "unknown_collar"
        if webhook.is_forwarded:
            raise HttpError(HTTPStatus.MISDIRECTED_REQUEST, "misdirected", "the ranch has no such collar")
        if ranch_id and (outcome := await await_attempt(self._send_to_owner(ranch_id, webhook, event))):
            return outcome
        raise build_store_error(f"collar {event.dev_eui} is not loaded")

    def _send_to_owner(self, ranch_id: str, webhook: Webhook, event: NetworkEvent) -> Attempt:
        owner = self._ownership.get_owner(ranch_id)
        if owner is None:
            return None
        if owner == self._ownership.own_address or webhook.is_forwarded:
            return self._ingestion.ingest_event(ranch_id, event, webhook.is_late)
        return self._send_to_peer(owner, ranch_id, webhook, event)

    async def _send_to_peer(
        self, owner: str, ranch_id: str, webhook: Webhook, event: NetworkEvent
    ) -> Outcome | None:
        try:
            return await self._forward_webhook(owner, ranch_id, webhook)
        except PeerError as error:
            if self._ownership.get_owner(ranch_id) == owner:
                raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, "owner_unavailable", str(error)) from error
        return await await_attempt(self._send_to_owner(ranch_id, webhook, event))

    async def _forward_webhook(self, owner: str, ranch_id: str, webhook: Webhook) -> Outcome | None:
        target = f"{self.path}/{ranch_id}?".encode() + webhook.query
        content_type = webhook.content_type or b"application/json"
        status, _ = await self._peers.post(owner, target, webhook.body, content_type, FORWARD_TIMEOUT_S)
        if status == HTTPStatus.NO_CONTENT:
            return "forwarded"
        if status == HTTPStatus.MISDIRECTED_REQUEST:
            return None
        raise PeerError(f"{owner}, the owner of ranch {ranch_id!r}, returned {status}")
