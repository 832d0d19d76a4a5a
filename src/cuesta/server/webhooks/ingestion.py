"""Applies a network server event to its ranch on this node, and carries out the reconciler's commands.

An event has its outcome after the enqueue has finished or timed out, and only if every receipt in it is
durable. The enqueue never waits for the database.
"""

import asyncio
import time
from collections.abc import Awaitable
from http import HTTPStatus
from typing import Literal

from cuesta.lorawan.events import NetworkEvent, Uplink
from cuesta.reconciler.ranch import Commands
from cuesta.server.http.asgi import HttpError
from cuesta.server.membership.peers import Peers
from cuesta.server.observability.metrics import Metrics
from cuesta.server.ranches.registry import LoadedRanch, Ranches
from cuesta.server.runtime.loop_monitor import LoopMonitor
from cuesta.server.webhooks.downlinks import Downlinks
from cuesta.server.webhooks.receipts import Receipts

# From the arrival of a webhook. The load balancer tries another node after 2.5 s.
COMMIT_TIMEOUT_S = 1.5
# A gateway sends a few downlinks a minute, so only a flood or a replay has this many to wait for. The limit
# keeps one ranch from filling the commit queue or the connections to the network server.
MAX_WAITING_WEBHOOKS_PER_RANCH = 256

Outcome = Literal["handled", "forwarded", "unknown_collar", "ignored"]


class Ingestion:
    """Both methods return None if the ranch lacks the collar, and raise HttpError if the event failed."""

    def __init__(
        self,
        ranches: Ranches,
        receipts: Receipts,
        downlinks: Downlinks,
        loop_monitor: LoopMonitor,
        peers: Peers,
        metrics: Metrics,
    ) -> None:
        self._ranches = ranches
        self._receipts = receipts
        self._downlinks = downlinks
        self._loop_monitor = loop_monitor
        self._peers = peers
        self._metrics = metrics

    def ingest_if_current(
        self, ranch_id: str, event: NetworkEvent, is_late: bool
    ) -> Outcome | Awaitable[Outcome] | None:
        """Also return None if the ranch must be loaded first."""
        ranch = self._use_ranch(ranch_id)
        return None if ranch.is_stale else self._apply_event(ranch, event, is_late, ranch.used_at)

    async def ingest_event(self, ranch_id: str, event: NetworkEvent, is_late: bool) -> Outcome | None:
        ranch = self._use_ranch(ranch_id)
        started_at = ranch.used_at
        if ranch.is_stale:
            await self._ranches.catch_up(ranch)
            if ranch.revision is None:
                raise build_store_error(f"ranch {ranch_id!r} is not loaded yet")
        outcome = self._apply_event(ranch, event, is_late, started_at)
        return await outcome if isinstance(outcome, Awaitable) else outcome

    def _use_ranch(self, ranch_id: str) -> LoadedRanch:
        now = time.monotonic()
        self._loop_monitor.detect_pause(now)
        ranch = self._ranches.activate(ranch_id)
        ranch.used_at = now
        return ranch

    def _apply_event(
        self, ranch: LoadedRanch, event: NetworkEvent, is_late: bool, started_at: float
    ) -> Outcome | Awaitable[Outcome] | None:
        if not ranch.reconciler.has_collar(event.dev_eui):
            return None
        if is_late and isinstance(event, Uplink) and not ranch.reconciler.has_new_receipt(event):
            detail = "the node is behind, and handles only acknowledgements until it has caught up"
            raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, "overloaded", detail)
        if ranch.waiting_webhook_count >= MAX_WAITING_WEBHOOKS_PER_RANCH:
            detail = f"ranch {ranch.ranch_id!r} has {MAX_WAITING_WEBHOOKS_PER_RANCH} webhooks in progress"
            raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, "overloaded", detail)
        # One node's backlog makes the load balancers refuse the webhooks of all nodes.
        is_overloaded = self._loop_monitor.is_overloaded or self._peers.is_any_overloaded
        if commands := ranch.reconciler.handle_event(event, time.time(), is_overloaded):
            ranch.waiting_webhook_count += 1
            return self._execute_commands(ranch, event.dev_eui, commands, started_at)
        return "handled"

    async def _execute_commands(
        self, ranch: LoadedRanch, dev_eui: str, commands: Commands, started_at: float
    ) -> Outcome:
        try:
            commits = self._receipts.start_commits(ranch, commands)
            if commands.queue_update:
                if await self._downlinks.update_queue(ranch.ranch_id, commands.queue_update):
                    self._metrics.enqueue_duration.observe(time.monotonic() - started_at)
                else:
                    ranch.reconciler.handle_enqueue_failure(dev_eui)
            if commits:
                await asyncio.wait(commits, timeout=started_at + COMMIT_TIMEOUT_S - time.monotonic())
                if not all(commit.done() and commit.result() for commit in commits):
                    raise build_store_error("the acknowledgement is not known to be durable")
        finally:
            ranch.waiting_webhook_count -= 1
        return "handled"


def build_store_error(consequence: str) -> HttpError:
    detail = f"the database did not answer in time, so {consequence}"
    return HttpError(HTTPStatus.SERVICE_UNAVAILABLE, "store_unavailable", detail)
