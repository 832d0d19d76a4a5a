"""Holds the views of one process, and decides when each is read (journal/pushed-views.md).

Statuses, plans and access are checked at every tick. What changes with every report or with time is read in
turns, whose interval grows with the number of views up to a limit.
"""

import asyncio
import random
import time
from dataclasses import replace
from functools import cached_property
from typing import NamedTuple

from cuesta.api.context import ApiContext
from cuesta.api.views import reads
from cuesta.api.views.ranch import WatchedRanch
from cuesta.api.views.subscribers import HEARTBEAT_INTERVAL_S, Subscriber
from cuesta.storage.collars.change_feed import Snapshot
from cuesta.storage.connection.admission import WorkClass
from cuesta.storage.errors import RequestError, StoreUnavailableError

TICK_INTERVAL_S = 0.5
_LINGER_S = 90.0  # A view outlasts its last stream, so that a reconnection or a failover does not rebuild it.
_RELOAD_CONCURRENCY = 6  # A reload mostly waits: for a connection, the barrier and the ranch's owner.
_MAX_QUEUED_ASSESSMENTS = 8
_MAX_SWEEP_DELAY_S = 2.0  # Ticks skip a view that is reloaded continually, so a reload then scans it.
_MAX_REPORTS_PER_TICK = 64
_COLLARS_PER_RANCH = 400  # A larger ranch weighs as much as several.


class _Pace(NamedTuple):
    ranches_per_s: float
    min_interval_s: float
    max_interval_s: float


_SWEEP_PACE = _Pace(25, 1, 20)  # This applies to positions, batteries and the onset of silence.
_REPORT_PACE = _Pace(4, 2, 40)  # This applies to gateways and estimates.
_ASSESSMENT_PACE = _Pace(1, 2, 300)  # This applies to the warnings of a herd whose plan and readiness stay.


class ViewHub:
    def __init__(self, context: ApiContext) -> None:
        self._context = context
        self._views: dict[str, WatchedRanch] = {}
        self._weight = 0.0
        self._snapshot: Snapshot | None = None
        self._reloads: set[asyncio.Task[None]] = set()
        self._waiting: dict[WatchedRanch, None] = {}  # These views await a reload, in order.
        self._reports: asyncio.Task[None] | None = None
        self._heartbeats: asyncio.Task[None] | None = None

    @cached_property
    def _read_context(self) -> ApiContext:
        """Ticks get a connection before the reads that can wait."""
        return replace(self._context, database=self._context.database.create_view(WorkClass.READ))

    def add_subscriber(self, ranch_id: str, subscriber: Subscriber) -> None:
        if self._heartbeats is None:
            self._heartbeats = self._context.tasks.start_periodic(self._send_heartbeats, HEARTBEAT_INTERVAL_S)
            self._context.tasks.start_periodic(self._advance_views, TICK_INTERVAL_S)
        if ranch_id not in self._views:
            self._views[ranch_id] = WatchedRanch(ranch_id)
        view = self._views[ranch_id]
        view.newcomers.append(subscriber)
        self._waiting[view] = None
        self._start_reloads()

    async def _send_heartbeats(self) -> None:
        """A load balancer takes a node for failed if a stream that awaits its reload stays silent."""
        for view in self._views.values():
            is_behind = view.is_stale or view.is_reloading
            for subscriber in view.newcomers + view.subscribers if is_behind else view.newcomers:
                subscriber.send_heartbeat()

    async def _advance_views(self) -> None:
        self._drop_unwatched_views()
        if not self._views:
            return
        self._weight = sum(
            max(1, ranch_view.collar_count / _COLLARS_PER_RANCH) for ranch_view in self._views.values()
        )
        self._snapshot, swept_views = await reads.run_tick(self._context, self._views, self._snapshot)
        for view in swept_views:
            view.sweep_at = self._draw_due_time(_SWEEP_PACE)
        now = time.monotonic()
        views = [view for view in self._views.values() if not view.is_reloading]
        # Open streams wait for their reload, so they precede the newcomers that the tick has not admitted.
        stale_views = [
            view for view in self._waiting | dict.fromkeys(views) if view.is_stale and view.subscribers
        ]
        self._waiting = dict.fromkeys([*stale_views, *(view for view in self._waiting if view.newcomers)])
        assessed_before = now - self._compute_interval_s(_ASSESSMENT_PACE)
        if overdue := [view for view in views if view.assessed_at < assessed_before and view.subscribers]:
            # A few at a time leave room for the reloads that a farmer awaits.
            overdue.sort(key=lambda view: view.assessed_at)
            count = max(0, _MAX_QUEUED_ASSESSMENTS - len(self._waiting))
            self._waiting.update((view, None) for view in overdue[:count])
        self._start_reloads()
        if self._reports is None or self._reports.done():
            due_views = [view for view in views if view.report_at <= now][:_MAX_REPORTS_PER_TICK]
            for view in due_views:
                view.report_at = self._draw_due_time(_REPORT_PACE)
            if due_views:
                self._reports = self._context.tasks.start(reads.fetch_reports(self._read_context, due_views))

    def _drop_unwatched_views(self) -> None:
        now = time.monotonic()
        for view in list(self._views.values()):
            view.subscribers = [subscriber for subscriber in view.subscribers if not subscriber.is_closed]
            if view.subscribers or view.newcomers or view.is_reloading:
                view.watched_at = now
            elif view.mark is None or now - view.watched_at > _LINGER_S:
                del self._views[view.ranch_id]
                self._waiting.pop(view, None)

    def _start_reloads(self) -> None:
        while len(self._reloads) < _RELOAD_CONCURRENCY and (
            view := next((waiting for waiting in self._waiting if not waiting.is_reloading), None)
        ):
            del self._waiting[view]
            view.newcomers = [newcomer for newcomer in view.newcomers if not newcomer.is_closed]
            view.is_reloading = True
            view.reload_count += 1
            self._reloads.add(self._context.tasks.start(self._reload_view(view)))

    async def _reload_view(self, view: WatchedRanch) -> None:
        was_stale, had_log_gap, checkpoint = view.is_stale, view.has_log_gap, view.checkpoint
        view.is_stale = view.has_log_gap = False
        try:
            now = time.monotonic()
            assessed_before = now - self._compute_interval_s(_ASSESSMENT_PACE)
            logged_until = None if had_log_gap or now > view.sweep_at + _MAX_SWEEP_DELAY_S else self._snapshot
            await reads.reload_view(self._read_context, view, logged_until, assessed_before)
        except Exception as error:
            # A failed read has not changed the view, which a tick can therefore continue after the outage.
            view.has_log_gap |= had_log_gap or not isinstance(error, StoreUnavailableError)
            view.is_stale |= was_stale or view.has_log_gap
            for subscriber in view.newcomers + view.subscribers:
                subscriber.close(error)
            view.newcomers.clear()
            if not isinstance(error, RequestError):
                self._context.tasks.record_failure("reload_view", error)
        finally:
            view.is_reloading = False
            if view.checkpoint is not checkpoint:
                view.sweep_at = self._draw_due_time(_SWEEP_PACE)
            view.report_at = min(view.report_at, self._draw_due_time(_REPORT_PACE))
            self._reloads.discard(asyncio.current_task())
        self._start_reloads()

    def _compute_interval_s(self, pace: _Pace) -> float:
        return min(max(self._weight / pace.ranches_per_s, pace.min_interval_s), pace.max_interval_s)

    def _draw_due_time(self, pace: _Pace) -> float:
        """The variation spreads the turns of views that were loaded together."""
        return time.monotonic() + self._compute_interval_s(pace) * random.uniform(0.6, 1)
