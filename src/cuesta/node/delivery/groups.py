"""Runs each ranch's group delivery on time, and performs its I/O.

A ranch has a timer only while one of its groups needs a frame, or a maintenance pass is planned.
"""

import asyncio
from math import inf
from random import SystemRandom
from typing import Any

from cuesta.domain.clock import Clock, Timer
from cuesta.integrations.errors import NetworkServerError
from cuesta.node.delivery.downlinks import QueueWriters
from cuesta.node.networks.clients import NetworkClients
from cuesta.node.ranches.registry import LoadedRanch, Ranches
from cuesta.protocol.group_records import Regrouping
from cuesta.reconciler.groups.sessions import LEASE_DURATION_S, GroupSessions
from cuesta.service.logs import ThrottledWarning
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.storage.connection.batches import iterate_with_pauses
from cuesta.storage.connection.database import Database
from cuesta.storage.delivery.multicast_groups import (
    delete_retired_group,
    lease_sender_indices,
    save_regrouping,
    save_session_periods,
)
from cuesta.storage.errors import StoreUnavailableError


class GroupRunner:
    def __init__(
        self,
        database: Database,
        ranches: Ranches,
        queue_writers: QueueWriters,
        multicast: NetworkClients,
        clock: Clock,
        tasks: BackgroundTasks,
    ) -> None:
        self._database = database
        self._ranches = ranches
        self._queue_writers = queue_writers
        self._multicast = multicast
        self._clock = clock
        self._tasks = tasks
        self._maintained_ranch_ids: set[str] = set()  # These ranches have a pass in progress.
        self._refusal_warning = ThrottledWarning("multicast_refused")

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
            groups.fill_windows(now)
            writes = self.start_writes_and_timer(ranch)
            if addresses := groups.take_lease_requests(now):
                await self._lease_sender_indices(ranch, addresses, now)
            if needs_maintenance and not ranch.is_stale and ranch.ranch_id not in self._maintained_ranch_ids:
                await self._maintain_groups(ranch, now)
            if writes:
                await writes

    async def _lease_sender_indices(self, ranch: LoadedRanch, addresses: list[int], now: float) -> None:
        groups = ranch.reconciler.groups
        leases = {}
        try:
            leases = await lease_sender_indices(self._database, addresses, now, now + LEASE_DURATION_S)
        except StoreUnavailableError as error:
            self._tasks.record_failure("save_groups", error, ranch_id=ranch.ranch_id)
        groups.record_leases(addresses, leases)

    async def _maintain_groups(self, ranch: LoadedRanch, now: float) -> None:
        groups = ranch.reconciler.groups
        groups.is_supported = self._multicast.get_unsupported_reason(ranch.ranch_id) is None
        self._maintained_ranch_ids.add(ranch.ranch_id)
        try:
            if regrouping := await _plan_regrouping(ranch, now):
                await save_regrouping(self._database, ranch.ranch_id, regrouping, now)
                await self._ranches.start_load(ranch)
            if groups.is_supported:
                await self._update_sessions(ranch, now)
        except StoreUnavailableError as error:
            self._tasks.record_failure("save_groups", error, ranch_id=ranch.ranch_id)
        except NetworkServerError as error:
            groups.record_session_failure(now)
            self._refusal_warning.log(ranch_id=ranch.ranch_id, reason=str(error))
        finally:
            self._maintained_ranch_ids.remove(ranch.ranch_id)

    async def _update_sessions(self, ranch: LoadedRanch, now: float) -> None:
        roster = ranch.reconciler.groups.roster
        for state in [state for state in roster.groups.values() if state.sessions.needs_update(now)]:
            sessions = state.sessions
            previous_periods, periods = sessions.periods, sessions.get_needed_periods(now)
            for period in sorted(periods):
                await self._multicast.ensure_session(ranch.ranch_id, sessions.build_session(period))
            sessions.record_periods(periods | previous_periods)  # A failed deletion must not stop the group.
            await self._delete_sessions(ranch, sessions, previous_periods - periods)
            sessions.record_periods(periods)
            if periods != previous_periods:
                await save_session_periods(self._database, state.group.address, periods)
        while roster.retired_groups:
            state = roster.retired_groups.pop()
            # A node can have stopped after it created a session, and before it saved that.
            periods = state.sessions.periods | state.sessions.get_needed_periods(now)
            await self._delete_sessions(ranch, state.sessions, periods)
            await delete_retired_group(self._database, state.group.address)

    async def _delete_sessions(
        self, ranch: LoadedRanch, sessions: GroupSessions, periods: frozenset[int]
    ) -> None:
        for period in sorted(periods):
            await self._multicast.delete_session(ranch.ranch_id, sessions.build_session(period))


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
