"""Takes a webhook to the owner of its collar's ranch, which is normally this node.

The ranch in a webhook's URL only saves a lookup: a collar that is not in that ranch is looked up by DevEUI.
A forwarded webhook is handled by the node that receives it, so nodes that disagree cannot form a loop.
"""

import asyncio
from http import HTTPStatus

from cuesta.lorawan.events import Uplink
from cuesta.node.commits.late_reports import LateReports
from cuesta.node.membership.ownership import Ownership
from cuesta.node.ranches.registry import Ranches
from cuesta.node.webhooks.directory import NOT_REGISTERED, Directory
from cuesta.node.webhooks.ingestion import Handling, Ingestion, await_handling
from cuesta.node.webhooks.pending import WebhookOutcome, build_store_error
from cuesta.service.connections.messages import Hints
from cuesta.service.http.asgi import HttpError
from cuesta.service.logs import logger
from cuesta.service.membership.peers import Peers
from cuesta.service.runtime.clock import ClockSkewError
from cuesta.service.webhooks.outcomes import OutcomeCounts
from cuesta.service.webhooks.webhook import Priority, Webhook

# These priorities of an uplink show whether its sender believes that the collar awaits a fragment.
_IS_PENDING_BY_PRIORITY = {Priority.IDLE: False, Priority.DELIVERY: True}


def build_clock_error(fault: str) -> HttpError:
    return HttpError(HTTPStatus.SERVICE_UNAVAILABLE, "clock_skew", fault)


class WebhookRouter:
    """Records in `hints` what the sender of a webhook had wrong."""

    def __init__(
        self,
        ownership: Ownership,
        ranches: Ranches,
        ingestion: Ingestion,
        directory: Directory,
        late_reports: LateReports,
        peers: Peers,
        outcomes: OutcomeCounts,
        hints: Hints,
    ) -> None:
        self._ownership = ownership
        self._ranches = ranches
        self._ingestion = ingestion
        self._directory = directory
        self._late_reports = late_reports
        self._peers = peers
        self._outcomes = outcomes
        self._hints = hints
        self._waiting: dict[asyncio.Future[WebhookOutcome], Webhook] = {}

    def handle_batch(self, batch: list[Webhook]) -> None:
        """A webhook that causes no I/O is answered at once, and needs no task."""
        counts = self._outcomes.counts
        for webhook in batch:
            known_ranch_id = (
                None if webhook.is_forwarded else self._directory.get_cached(webhook.event.dev_eui)
            )
            try:
                handling = self._send_to_owner(known_ranch_id or webhook.ranch_id, webhook)
            except Exception as error:
                self._refuse_webhook(webhook, error)
                continue
            if isinstance(handling, str):
                counts[handling] += 1
                webhook.respond(None)
                continue
            if not isinstance(handling, asyncio.Future):
                handling = asyncio.create_task(self._finish_handling(handling, webhook))
            self._waiting[handling] = webhook
            handling.add_done_callback(self._finish_webhook)

    def _finish_webhook(self, outcome: asyncio.Future[WebhookOutcome]) -> None:
        webhook = self._waiting.pop(outcome)
        if outcome.cancelled():  # The node is exiting.
            return
        try:
            self._outcomes.counts[outcome.result()] += 1
        except Exception as error:
            self._refuse_webhook(webhook, error)
        else:
            webhook.respond(None)

    def _refuse_webhook(self, webhook: Webhook, error: Exception) -> None:
        if isinstance(error, ClockSkewError):
            error = build_clock_error(str(error))
        elif not isinstance(error, HttpError):
            logger.error("webhook_failed", exc_info=error)
            error = HttpError(
                HTTPStatus.INTERNAL_SERVER_ERROR, "internal_error", "the node's log has the cause"
            )
        # The traceback's frames would form a reference cycle with the caller's.
        self._outcomes.refuse_webhook(error.with_traceback(None), webhook)

    async def _finish_handling(self, handling: Handling, webhook: Webhook) -> WebhookOutcome:
        """Wait for `handling`, and look the collar up if it is not in the assumed ranch."""
        if outcome := await await_handling(handling):
            return outcome
        event = webhook.event
        ranch_id = await self._directory.look_up(event.dev_eui)
        if ranch_id == NOT_REGISTERED:  # The owner gets here first, and its leases must reflect the airtime.
            network = self._ranches.networks.get_source_network(webhook.source)
            self._ranches.networks.qualify_event(network, event)
            self._ingestion.counter_reads.record_unknown_device(webhook.ranch_id, event, network)
            await self._late_reports.record_event(event, network.network_id)
            return "unknown_collar"
        if webhook.is_forwarded:
            raise HttpError(
                HTTPStatus.MISDIRECTED_REQUEST,
                "misdirected",
                f"ranch {webhook.ranch_id!r} has no collar {event.dev_eui}",
            )
        if ranch_id:
            self._ownership.add_ranch(ranch_id)  # A new ranch is not in the placement yet.
            if outcome := await await_handling(self._send_to_owner(ranch_id, webhook)):
                return outcome
        raise build_store_error(f"collar {event.dev_eui} is not loaded")

    def _send_to_owner(self, ranch_id: str, webhook: Webhook) -> Handling:
        owner = self._ownership.get_owner(ranch_id)
        if owner is None:
            if not webhook.is_forwarded:
                return None
            owner = self._ownership.add_ranch(ranch_id)
        event, priority = webhook.event, webhook.priority
        if ranch_id != webhook.ranch_id:
            self._hints.ranch_ids[event.dev_eui] = ranch_id
        if owner != self._ownership.own_address and not webhook.is_forwarded:
            return self._send_to_peer(owner, ranch_id, webhook)
        handling = self._ingestion.ingest_event(ranch_id, event, webhook.source)
        if priority in _IS_PENDING_BY_PRIORITY and isinstance(event, Uplink):
            is_pending = self._ranches.is_pending(ranch_id, event.dev_eui)
            if is_pending != _IS_PENDING_BY_PRIORITY[priority]:
                self._hints.is_pending[event.dev_eui] = is_pending
        return handling

    async def _send_to_peer(self, owner: str, ranch_id: str, webhook: Webhook) -> WebhookOutcome | None:
        response: asyncio.Future[HttpError | None] = asyncio.Future()
        copy = Webhook(
            ranch_id,
            webhook.event,
            webhook.priority,
            response.set_result,
            webhook.arrived_at,
            source=webhook.source,
        )
        self._peers.send_webhook(owner, copy)
        error = await asyncio.shield(response)
        webhook.send_count += 1
        if error is None:
            return "forwarded"
        if error.status == HTTPStatus.MISDIRECTED_REQUEST:
            return None
        if self._ownership.get_owner(ranch_id) == owner or webhook.send_count > 1:
            raise HttpError(error.status, error.code, f"{owner}, the owner of ranch {ranch_id!r}: {error}")
        return await await_handling(self._send_to_owner(ranch_id, webhook))
