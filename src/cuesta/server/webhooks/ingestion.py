"""Applies a network server event to its ranch on this node, and carries out the reconciler's commands.

An event succeeds only if every receipt in it is durable. Its outcome also waits for its queue update, unless
the network server is slow. The queue update never waits for a receipt.
"""

import asyncio
import time
from collections.abc import Awaitable
from http import HTTPStatus
from typing import Literal

from cuesta.domain.clock import Clock, Timer
from cuesta.lorawan.events import NetworkEvent, QueueUpdate, Uplink
from cuesta.reconciler.airtime_ledger import AirtimeClaim
from cuesta.reconciler.ranch import Commands
from cuesta.server import overload
from cuesta.server.gateways.leases import AirtimeLeases
from cuesta.server.http.asgi import HttpError
from cuesta.server.membership.peers import Peers
from cuesta.server.observability.metrics import Metrics
from cuesta.server.ranches.registry import LoadedRanch, Ranches
from cuesta.server.runtime.loop_monitor import LoopMonitor
from cuesta.server.webhooks.downlinks import Downlinks
from cuesta.server.webhooks.receipts import Receipts

# From the arrival of a webhook. The load balancer tries another node after 2.5 s.
COMMIT_TIMEOUT_S = 1.5
ENQUEUE_WAIT_S = 1.0  # A queue update continues after its webhook is answered.

Outcome = Literal["handled", "forwarded", "unknown_collar", "ignored"]
# None means that the ranch does not exist or lacks the collar. An attempt is awaitable only if it causes I/O.
Attempt = Outcome | Awaitable[Outcome | None] | None


class Ingestion:
    def __init__(
        self,
        ranches: Ranches,
        receipts: Receipts,
        downlinks: Downlinks,
        leases: AirtimeLeases,
        loop_monitor: LoopMonitor,
        peers: Peers,
        metrics: Metrics,
        clock: Clock,
    ) -> None:
        self._clock = clock
        self._ranches = ranches
        self._receipts = receipts
        self._downlinks = downlinks
        self._leases = leases
        self._loop_monitor = loop_monitor
        self._peers = peers
        self._metrics = metrics
        self._queue_updates: set[asyncio.Task[None]] = set()

    def ingest_event(self, ranch_id: str, event: NetworkEvent, is_late: bool) -> Attempt:
        started_at = time.monotonic()
        self._loop_monitor.detect_pause(started_at)
        ranch = self._ranches.activate(ranch_id)
        ranch.used_at = started_at
        return (self._catch_up_and_apply if ranch.is_stale else self._apply_event)(
            ranch, event, is_late, started_at
        )

    async def _catch_up_and_apply(
        self, ranch: LoadedRanch, event: NetworkEvent, is_late: bool, started_at: float
    ) -> Outcome | None:
        await self._ranches.catch_up(ranch)
        if ranch.revision is None:
            raise build_store_error(f"ranch {ranch.ranch_id!r} is not loaded yet")
        return await await_attempt(self._apply_event(ranch, event, is_late, started_at))

    def _apply_event(
        self, ranch: LoadedRanch, event: NetworkEvent, is_late: bool, started_at: float
    ) -> Attempt:
        if ranch.unapplied_records:
            self._ranches.apply_records(ranch, [event.dev_eui])
        if not ranch.reconciler.has_collar(event.dev_eui):
            return None
        is_late_report = is_late and isinstance(event, Uplink) and not ranch.reconciler.needs_commit(event)
        overload.check_ranch_capacity(ranch.ranch_id, ranch.waiting_webhook_count, is_late_report)
        # One node's backlog makes the load balancers refuse the webhooks of all nodes.
        is_overloaded = self._loop_monitor.is_overloaded or self._peers.is_any_overloaded
        if commands := ranch.reconciler.handle_event(
            event, self._clock.get_time(ranch.ranch_id), is_overloaded
        ):
            ranch.waiting_webhook_count += 1
            return self._execute_commands(ranch, event.dev_eui, commands, started_at)
        return "handled"

    async def _execute_commands(
        self, ranch: LoadedRanch, dev_eui: str, commands: Commands, started_at: float
    ) -> Outcome:
        try:
            commits = self._receipts.start_commits(ranch, commands)
            if update := commands.queue_update:
                if commands.enqueue_at:
                    timer = await self._clock.start_timer(ranch.ranch_id, commands.enqueue_at)
                    operation = self._update_queue_later(ranch, dev_eui, update, timer)
                else:
                    operation = self._update_queue(ranch, dev_eui, update, commands.airtime_claim, started_at)
                self._queue_updates.add(task := asyncio.create_task(operation))
                task.add_done_callback(self._queue_updates.discard)
                if len(self._queue_updates) <= overload.MAX_AWAITED_QUEUE_UPDATES and not commands.enqueue_at:
                    await asyncio.wait([task], timeout=ENQUEUE_WAIT_S)
            if commits:
                await asyncio.wait(commits, timeout=started_at + COMMIT_TIMEOUT_S - time.monotonic())
                if not all(commit.done() and commit.result() for commit in commits):
                    raise build_store_error("the report is not known to be durable")
        finally:
            ranch.waiting_webhook_count -= 1
        return "handled"

    async def _update_queue_later(
        self, ranch: LoadedRanch, dev_eui: str, update: QueueUpdate, timer: Timer
    ) -> None:
        async with timer:
            if ranch.reconciler.has_queue_item(dev_eui):  # An edit may have superseded it.
                await self._update_queue(ranch, dev_eui, update, None, time.monotonic())

    async def _update_queue(
        self,
        ranch: LoadedRanch,
        dev_eui: str,
        update: QueueUpdate,
        claim: AirtimeClaim | None,
        started_at: float,
    ) -> None:
        is_paid = claim is None or await self._leases.pay_claim(ranch.ranch_id, claim)
        if is_paid and await self._downlinks.update_queue(ranch.ranch_id, update):
            self._metrics.enqueue_duration.observe(time.monotonic() - started_at)
        else:
            ranch.reconciler.handle_enqueue_failure(dev_eui, self._clock.get_time(ranch.ranch_id))


async def await_attempt(attempt: Attempt) -> Outcome | None:
    return attempt if attempt is None or isinstance(attempt, str) else await attempt


def build_store_error(consequence: str) -> HttpError:
    detail = f"the database did not answer in time, so {consequence}"
    return HttpError(HTTPStatus.SERVICE_UNAVAILABLE, "store_unavailable", detail)
