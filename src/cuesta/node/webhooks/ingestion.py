"""Applies a network server event to its ranch on this node, and carries out the reconciler's commands.

An event succeeds only if every receipt in it is durable. Its outcome also waits for its queue update, unless
the network server is slow. The queue update never waits for a receipt.

No recording gap would show the contacts that an isolated node loses in a crash. Such a node still applies and
answers an uplink that changes a status, but its webhook fails.
"""

import asyncio
import time
from collections.abc import Awaitable
from http import HTTPStatus
from typing import Any

from cuesta.domain.clock import Clock
from cuesta.lorawan.events import NetworkEvent, Uplink
from cuesta.node.commits.receipts import Receipts
from cuesta.node.delivery.downlinks import QueueWriters
from cuesta.node.delivery.groups import GroupRunner
from cuesta.node.gateways.counter_reads import CounterReads
from cuesta.node.ranches.registry import LoadedRanch, Ranches
from cuesta.node.webhooks.pending import Deadlines, PendingOutcome, WebhookOutcome, build_store_error
from cuesta.reconciler.ranch import Commands
from cuesta.service import overload
from cuesta.service.http.asgi import HttpError
from cuesta.service.runtime.loop_monitor import LoopMonitor

# None means that the ranch does not exist or lacks the collar. It is awaitable only if it causes I/O.
Handling = WebhookOutcome | Awaitable[WebhookOutcome | None] | None


class Ingestion:
    def __init__(
        self,
        ranches: Ranches,
        receipts: Receipts,
        queue_writers: QueueWriters,
        group_runner: GroupRunner,
        counter_reads: CounterReads,
        loop_monitor: LoopMonitor,
        clock: Clock,
    ) -> None:
        self.counter_reads = counter_reads
        self._clock = clock
        self._ranches = ranches
        self._receipts = receipts
        self._queue_writers = queue_writers
        self._group_runner = group_runner
        self._loop_monitor = loop_monitor
        self.deadlines = Deadlines()

    def ingest_event(self, ranch_id: str, event: NetworkEvent, source: str = "") -> Handling:
        started_at = time.monotonic()
        self._loop_monitor.detect_pause(started_at)
        ranch = self._ranches.activate(ranch_id)
        ranch.record_webhook(started_at)
        if ranch.is_stale:
            apply_event = self._catch_up_and_apply if ranch.must_catch_up else self._apply_event
            return apply_event(ranch, event, source, started_at)
        if ranch.load_task and not ranch.has_collar(event.dev_eui):
            return self._finish_load_and_apply(ranch, event, source, started_at)
        return self._apply_event(ranch, event, source, started_at)

    async def _catch_up_and_apply(
        self, ranch: LoadedRanch, event: NetworkEvent, source: str, started_at: float
    ) -> WebhookOutcome | None:
        await self._ranches.catch_up(ranch)
        if ranch.revision is None:
            raise build_store_error(f"ranch {ranch.ranch_id!r} is not loaded yet")
        return await await_handling(self._apply_event(ranch, event, source, started_at))

    async def _finish_load_and_apply(
        self, ranch: LoadedRanch, event: NetworkEvent, source: str, started_at: float
    ) -> WebhookOutcome | None:
        """The load in progress can be that of the collar's registration."""
        if ranch.load_task and self._ranches.is_store_available:
            await asyncio.wait([ranch.load_task], timeout=overload.CATCH_UP_TIMEOUT_S)
        return await await_handling(self._apply_event(ranch, event, source, started_at))

    def _apply_event(
        self, ranch: LoadedRanch, event: NetworkEvent, source: str, started_at: float
    ) -> Handling:
        if ranch.unapplied_records:
            self._ranches.apply_records(ranch, [event.dev_eui])
        if not ranch.reconciler.has_collar(event.dev_eui):
            return None
        overload.check_ranch_capacity(ranch.ranch_id, ranch.waiting_webhook_count)
        overload.check_contact_backlog(self._ranches.contact_backlog.contact_count)
        is_overloaded = self._loop_monitor.is_overloaded
        now = self._clock.get_time(ranch.ranch_id)
        if source or ranch.network.prefix or ranch.previous_network:
            commands = self._handle_network_event(ranch, event, source, now, is_overloaded)
        else:
            commands = ranch.reconciler.handle_event(event, now, is_overloaded)
        if other_downlinks := ranch.reconciler.other_downlinks:
            self.counter_reads.start_reads(ranch.ranch_id, other_downlinks)
        commits = self._receipts.start_commits(ranch, commands) if commands else []
        if self._ranches.may_be_isolated and not commits and self._may_lose_report(ranch, event):
            commits.append(asyncio.Future())
            commits[0].set_result(None)
        if commands or commits or ranch.reconciler.downlinks.wakeups or ranch.needs_group_timer:
            return self._await_writes(ranch, commits, started_at)
        return "handled"

    def _handle_network_event(
        self, ranch: LoadedRanch, event: NetworkEvent, source: str, now: float, is_overloaded: bool
    ) -> Commands | None:
        networks = self._ranches.networks
        network = networks.get_source_network(source)
        is_previous = network.network_id != ranch.network.network_id
        if is_previous and network.network_id not in ranch.network_ids:
            detail = f"collar {event.dev_eui} is in no ranch of network {network.network_id!r}"
            raise HttpError(HTTPStatus.FORBIDDEN, "wrong_network", detail)
        networks.qualify_event(network, event)
        reconciler = ranch.reconciler
        if reconciler.previous_server is None:
            return reconciler.handle_event(event, now, is_overloaded)
        commands = reconciler.handle_event_during_move(event, now, is_overloaded, is_previous)
        if other_downlinks := reconciler.previous_server.other_downlinks:
            self.counter_reads.start_reads(ranch.ranch_id, other_downlinks)
        return commands

    def _may_lose_report(self, ranch: LoadedRanch, event: NetworkEvent) -> bool:
        return isinstance(event, Uplink) and self._ranches.has_unwritten_status(ranch, event.dev_eui)

    def _await_writes(
        self, ranch: LoadedRanch, commits: list[asyncio.Future[Any]], started_at: float
    ) -> Handling:
        writes = self._group_runner.start_writes_and_timer(ranch)
        pending = PendingOutcome(ranch, commits, writes is not None, started_at)
        self.deadlines.add_outcome(pending)
        if writes:
            writes.add_done_callback(lambda _: pending.stop_awaiting_update())
            if self._queue_writers.writer_count >= overload.MAX_AWAITED_QUEUE_UPDATES:
                pending.stop_awaiting_update()
        return pending.future


async def await_handling(handling: Handling) -> WebhookOutcome | None:
    return handling if handling is None or isinstance(handling, str) else await handling
