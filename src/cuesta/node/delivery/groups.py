"""Runs each ranch's group delivery on time, and performs its I/O.

A ranch has a timer only while one of its groups needs a frame, or a maintenance pass is planned.
"""

import asyncio
from math import inf
from random import SystemRandom
from typing import Any

from cuesta.domain.clock import Clock, Timer
from cuesta.integrations.errors import NetworkServerError
from cuesta.integrations.multicast_client import MulticastClient
from cuesta.node.delivery.downlinks import QueueWriters
from cuesta.node.ranches.registry import LoadedRanch, Ranches
from cuesta.protocol.bursts import SENDER_COUNT
from cuesta.protocol.group_records import Regrouping
from cuesta.service.logs import ThrottledWarning
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.storage.connection.batches import iterate_with_pauses
from cuesta.storage.connection.database import Database
from cuesta.storage.delivery.multicast_groups import delete_retired_group, save_regrouping
from cuesta.storage.errors import StoreUnavailableError


class GroupRunner:
    def __init__(
        self,
        database: Database,
        ranches: Ranches,
        queue_writers: QueueWriters,
        multicast: MulticastClient,
        clock: Clock,
        tasks: BackgroundTasks,
    ) -> None:
        self._database = database
        self._ranches = ranches
        self._queue_writers = queue_writers
        self._multicast = multicast
        self._clock = clock
        self._tasks = tasks
        self._sender_index = 0
        self._maintained_ranch_ids: set[str] = set()  # These ranches have a pass in progress.
        self._refusal_warning = ThrottledWarning("multicast_refused")

    def set_nodes(self, own_address: str, other_addresses: list[str]) -> None:
        """Give this node its own frame counters, by its rank among the registered nodes."""
        self._sender_index = sum(address < own_address for address in other_addresses) % SENDER_COUNT

    def start_timer(self, ranch: LoadedRanch) -> asyncio.Task[None] | None:
        """Return a task that ends once the timer is set, or None if the ranch needs no earlier timer."""
        if not (ranch.needs_group_timer and ranch.can_deliver):
            return None
        ranch.group_timer_at = ranch.reconciler.groups.wakeup_at
        return self._tasks.start(self._set_timer(ranch, ranch.group_timer_at))

    def start_writes_and_timer(self, ranch: LoadedRanch) -> asyncio.Future[Any] | None:
        """Return a future that ends once the new downlinks are written and the timer is set, or None."""
        writes = self._queue_writers.start_writes(ranch) if ranch.reconciler.downlinks.wakeups else None
        timer = self.start_timer(ranch)
        return asyncio.gather(writes, timer, return_exceptions=True) if writes and timer else writes or timer

    async def _set_timer(self, ranch: LoadedRanch, wakeup_at: float) -> None:
        timer = await self._clock.start_timer(ranch.ranch_id, wakeup_at)
        self._tasks.start(self._run_when_due(ranch, wakeup_at, timer))

    async def _run_when_due(self, ranch: LoadedRanch, wakeup_at: float, timer: Timer) -> None:
        async with timer:
            if ranch.group_timer_at != wakeup_at:
                return  # An earlier timer has replaced this one.
            ranch.group_timer_at = inf
            if not ranch.can_deliver:
                return  # The ranch's next uplink sets a new timer.
            groups = ranch.reconciler.groups
            now = max(self._clock.get_time(ranch.ranch_id), wakeup_at)  # A timer can expire slightly early.
            needs_maintenance = groups.take_maintenance(now)
            groups.fill_windows(self._sender_index, now)
            writes = self.start_writes_and_timer(ranch)
            if needs_maintenance and not ranch.is_stale and ranch.ranch_id not in self._maintained_ranch_ids:
                await self._maintain_groups(ranch, now)
            if writes:
                await writes

    async def _maintain_groups(self, ranch: LoadedRanch, now: float) -> None:
        groups = ranch.reconciler.groups
        groups.is_supported = self._multicast.get_unsupported_reason(ranch.ranch_id) is None
        self._maintained_ranch_ids.add(ranch.ranch_id)
        try:
            if regrouping := await _plan_regrouping(ranch, now):
                await save_regrouping(self._database, ranch.ranch_id, regrouping, now)
                await self._ranches.start_load(ranch)
            if groups.is_supported:
                await self._update_sessions(ranch)
        except StoreUnavailableError as error:
            self._tasks.record_failure("save_groups", error, ranch_id=ranch.ranch_id)
        except NetworkServerError as error:
            groups.record_session_failure(now)
            self._refusal_warning.log(ranch_id=ranch.ranch_id, reason=str(error))
        finally:
            self._maintained_ranch_ids.remove(ranch.ranch_id)

    async def _update_sessions(self, ranch: LoadedRanch) -> None:
        roster = ranch.reconciler.groups.roster
        for state in [state for state in roster.groups.values() if state.needs_session]:
            await self._multicast.ensure_session(ranch.ranch_id, state.session)
            state.record_session()
        while roster.retired_sessions:
            session = roster.retired_sessions.pop()
            await self._multicast.delete_session(ranch.ranch_id, session)
            await delete_retired_group(self._database, session.address)


async def _plan_regrouping(ranch: LoadedRanch, now: float) -> Regrouping | None:
    """Plan between webhooks. If a change of the ranch interrupts that, leave it to the next pass."""
    reconciler = ranch.reconciler
    revision = ranch.revision
    async for regrouping in iterate_with_pauses(reconciler.groups.plan_regrouping(now, SystemRandom())):
        if ranch.reconciler is not reconciler or ranch.revision != revision or not ranch.can_deliver:
            break
        if regrouping:
            return regrouping
    return None
