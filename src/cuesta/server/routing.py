"""Takes a webhook to the owner of its collar's ranch.

The ranch in a webhook's URL only saves a lookup: a collar that is not in that ranch is looked up by DevEUI.
A forwarded webhook is handled by the node that receives it, so nodes that disagree cannot form a loop.
"""

from http import HTTPStatus
from typing import Literal

from msgspec import Struct

from cuesta.lorawan.events import NetworkEvent
from cuesta.server.asgi import HttpError
from cuesta.server.directory import NOT_REGISTERED, Directory
from cuesta.server.ingestion import Ingestion, build_store_error
from cuesta.server.ownership import Ownership
from cuesta.server.peers import PeerError, Peers

FORWARD_TIMEOUT_S = 2.0

Outcome = Literal["handled", "forwarded", "unknown_collar", "ignored"]


class Webhook(Struct, frozen=True, gc=False):
    """A parsed webhook, with the parts of the request that forwarding repeats."""

    event: NetworkEvent
    body: bytes
    content_type: bytes
    query: bytes
    is_late: bool  # It waited too long in the admission queue.


class WebhookRouter:
    def __init__(
        self, path: str, ownership: Ownership, ingestion: Ingestion, directory: Directory, peers: Peers
    ) -> None:
        self.path = path
        self._ownership = ownership
        self._ingestion = ingestion
        self._directory = directory
        self._peers = peers

    async def route_webhook(self, ranch_id: str, webhook: Webhook) -> Outcome:
        dev_eui = webhook.event.dev_eui
        ranch_id = self._directory.get_cached(dev_eui) or ranch_id
        if outcome := await self._send_to_owner(ranch_id, webhook):
            return outcome
        found_ranch_id = await self._directory.look_up(dev_eui)
        if found_ranch_id == NOT_REGISTERED:
            return "unknown_collar"
        if found_ranch_id and (outcome := await self._send_to_owner(found_ranch_id, webhook)):
            return outcome
        raise build_store_error(f"collar {dev_eui} is not loaded")

    async def accept_forwarded(self, ranch_id: str, webhook: Webhook) -> Outcome:
        if self._ownership.get_owner(ranch_id) and await self._ingestion.ingest_event(
            ranch_id, webhook.event, webhook.is_late
        ):
            return "handled"
        raise HttpError(HTTPStatus.MISDIRECTED_REQUEST, "misdirected", "the ranch has no such collar")

    async def _send_to_owner(self, ranch_id: str, webhook: Webhook) -> Outcome | None:
        """Return None if there is no such ranch, or no such collar in it."""
        while owner := self._ownership.get_owner(ranch_id):
            if owner == self._ownership.own_address:
                is_known = await self._ingestion.ingest_event(ranch_id, webhook.event, webhook.is_late)
                return "handled" if is_known else None
            try:
                return await self._forward_webhook(owner, ranch_id, webhook)
            except PeerError as error:
                if self._ownership.get_owner(ranch_id) == owner:
                    raise HttpError(
                        HTTPStatus.SERVICE_UNAVAILABLE, "owner_unavailable", str(error)
                    ) from error
        return None

    async def _forward_webhook(self, owner: str, ranch_id: str, webhook: Webhook) -> Outcome | None:
        target = f"{self.path}/{ranch_id}?{webhook.query.decode('latin-1')}"
        content_type = webhook.content_type.decode("ascii", errors="ignore")
        status, _ = await self._peers.post(owner, target, webhook.body, content_type, FORWARD_TIMEOUT_S)
        if status == HTTPStatus.NO_CONTENT:
            return "forwarded"
        if status == HTTPStatus.MISDIRECTED_REQUEST:
            return None
        raise PeerError(f"{owner}, the owner of ranch {ranch_id!r}, returned {status}")
