"""Polls the database once a second, and starts the work that the result calls for."""

import asyncio
import time
from collections import deque
from collections.abc import Awaitable, Callable
from contextlib import suppress

from cuesta.domain.clock import Clock
from cuesta.node.membership.ownership import Ownership
from cuesta.node.ranches.foreign_versions import FOREIGN_VERSION_INTERVAL_S, check_foreign_versions
from cuesta.node.ranches.registry import Ranches
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.storage.connection.database import Database
from cuesta.storage.cooperative.event_stream import number_events
from cuesta.storage.errors import StoreUnavailableError
from cuesta.storage.ranches.ranch_records import COOPERATIVE_ID
from cuesta.storage.signals import Signals, poll_signals

INTERVAL_S = 1.0  # A collar's reports are at least 10 s apart, so an escape is known before its return.
# No event shows a new destination, a test or the expired lease of a failed node. So each poll also examines
# the recipients of this many ranches, in turn.
_OUTBOXES_PER_POLL = 100


class SignalPolls:
    def __init__(
        self, database: Database, ranches: Ranches, ownership: Ownership, tasks: BackgroundTasks, clock: Clock
    ) -> None:
        # The worker pool sets this. It receives the ranches that have a due recipient.
        self.send_notifications: Callable[[list[str]], Awaitable[None]] | None = None
        self.apply_releases: Callable[[], Awaitable[None]] | None = None  # The worker pool sets this too.
        self._database = database
        self._ranches = ranches
        self._ownership = ownership
        self._tasks = tasks
        self._clock = clock
        self._signals: Signals | None = None
        self._unexamined_ids: deque[str] = deque()
        self._foreign_versions_due_at = 0.0
        self._running: dict[str, asyncio.Task[None]] = {}

    async def poll_signals(self) -> None:
        reads = {
            ranch.ranch_id: (ranch.reconciler, self._clock.get_time(ranch.ranch_id))
            for ranch in self._ranches.list_all()
            if ranch.can_deliver
        }
        previous = self._signals
        self._signals = signals = await poll_signals(
            self._database,
            [ranch.ranch_id for ranch in self._ranches.list_all()],
            [
                *self._take_outbox_ids(),
                *[COOPERATIVE_ID] * self._ownership.is_coordinator,
                *filter(self._ownership.is_held, previous.outboxes if previous else ()),
            ],
            previous and previous.stream_cursor,
        )
        # A reconciler commits the return from an escape that another node has committed.
        for ranch_id in reads.keys() & signals.escaped_dev_euis:
            reconciler, read_at = reads[ranch_id]
            reconciler.record_stored_escapes(signals.escaped_dev_euis[ranch_id], read_at)
        self._start_work(signals)

    def _take_outbox_ids(self) -> list[str]:
        queue = self._unexamined_ids = self._unexamined_ids or deque(self._ownership.list_held())
        return [queue.popleft() for _ in range(min(len(queue), _OUTBOXES_PER_POLL))]

    def _start_work(self, signals: Signals) -> None:
        database, ranches, send_notifications = self._database, self._ranches, self.send_notifications
        if send_notifications and (due_ids := [key for key, is_due in signals.outboxes.items() if is_due]):
            self._start_once("send_notifications", lambda: send_notifications(due_ids))
        if signals.has_release_tasks and self.apply_releases:
            self._start_once("apply_releases", self.apply_releases)
        if signals.has_unnumbered_events and self._ownership.is_coordinator:
            # Readers of the stream then find little left to number.
            self._start_once(
                "number_events", lambda: number_events(database.background, waits_for_lock=False)
            )
        if signals.networks_revision != ranches.networks.source_list.revision:
            self._start_once("poll_networks", lambda: ranches.networks.poll_store(database))
        if signals.has_refused_receipts and time.monotonic() >= self._foreign_versions_due_at:
            self._foreign_versions_due_at = time.monotonic() + FOREIGN_VERSION_INTERVAL_S
            self._start_once(
                "check_foreign_versions", lambda: check_foreign_versions(database, ranches, self._clock)
            )

    def _start_once(self, name: str, function: Callable[[], Awaitable[None]]) -> None:
        """Run `function` in the background, unless the previous one of that `name` is still running."""

        async def run_function() -> None:
            try:
                with suppress(StoreUnavailableError):  # The next poll reports an outage.
                    await function()
            except Exception as error:
                self._tasks.record_failure(name, error)

        if name not in self._running or self._running[name].done():
            self._running[name] = self._tasks.start(run_function())
