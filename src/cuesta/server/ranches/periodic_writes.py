"""Periodic writes of data that may be late: contacts and events.

A write that fails is repeated by the next call. A reconciler keeps only each collar's latest contact, so the
backlog during an outage or an overload is bounded by the number of collars.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from itertools import islice

from cuesta.domain.clock import Clock
from cuesta.protocol.records import Contact
from cuesta.server import overload
from cuesta.server.ranches.registry import Ranches
from cuesta.server.runtime.loop_monitor import LoopMonitor
from cuesta.server.runtime.ranch_batching import BATCH_LOCK_TIMEOUT_S
from cuesta.server.runtime.ranch_slots import RanchSlots
from cuesta.server.runtime.tasks import BackgroundTasks
from cuesta.storage.collars.contacts import write_contacts
from cuesta.storage.connection.database import Database
from cuesta.storage.edits.rollouts import check_rollouts, list_ranches_to_check
from cuesta.storage.errors import LockTimeoutError, StoreUnavailableError
from cuesta.storage.notifications.conditions import announce_conditions
from cuesta.storage.notifications.moves_at_risk import announce_moves_at_risk
from cuesta.storage.notifications.off_plan_collars import announce_off_plan_collars

WRITE_INTERVAL_S = 0.5
ROLLOUT_INTERVAL_S = 2.0
CONDITION_PASS_DURATION_S = 59.0
CONDITION_INTERVAL_S = 1.0  # This is the interval between passes.
CONTACT_BATCH_SIZE = 500  # Encoding a batch blocks the event loop for a few milliseconds.


class PeriodicWrites:
    def __init__(
        self,
        database: Database,
        ranches: Ranches,
        tasks: BackgroundTasks,
        loop_monitor: LoopMonitor,
        clock: Clock,
    ) -> None:
        self._clock = clock
        self._database = database
        self._ranches = ranches
        self._tasks = tasks
        self._loop_monitor = loop_monitor
        self._contacts_written_at = time.monotonic()
        self._check_slots = RanchSlots()
        self._checked_ranch_ids: set[str] = set()  # These ranches have a check in progress.

    async def write_contacts_unless_overloaded(self) -> None:
        """Write contacts with a part of the spare capacity, so that their backlog causes no new overload."""
        await self.write_contacts(self._yield_to_webhooks)

    async def write_contacts(self, pause: Callable[[float], Awaitable[None]] | None = None) -> None:
        """The contacts of a ranch with locked rows remain for the next call.

        `pause` is awaited before each ranch, with the time that the previous one took.
        """
        locked_ranch_ids: set[str] = set()
        duration_s = 0.0
        for ranch in self._ranches.list_all():
            if pause:
                await pause(duration_s)
            started_at = time.monotonic()
            self._ranches.drain_contacts(ranch)
            await self._write_contact_batches(CONTACT_BATCH_SIZE, locked_ranch_ids)
            duration_s = time.monotonic() - started_at
        await self._write_contact_batches(1, locked_ranch_ids)
        self._contacts_written_at = time.monotonic()

    async def _yield_to_webhooks(self, write_duration_s: float) -> None:
        monitor = self._loop_monitor
        if monitor.disturbed_at > self._contacts_written_at and not self._are_contacts_overdue():
            await asyncio.sleep(
                overload.CONTACT_BACKLOG_PAUSE_RATIO * min(write_duration_s, WRITE_INTERVAL_S)
            )
        while monitor.is_overloaded and not self._are_contacts_overdue():  # noqa: ASYNC110 - It has no event.
            await asyncio.sleep(WRITE_INTERVAL_S)

    def _are_contacts_overdue(self) -> bool:
        return time.monotonic() > self._contacts_written_at + overload.MAX_CONTACT_DEFERRAL_S

    async def write_rollout_events(self) -> None:
        times = {ranch.ranch_id: self._clock.get_time(ranch.ranch_id) for ranch in self._ranches.list_owned()}
        for ranch_id in set(await list_ranches_to_check(self._database, times)) - self._checked_ranch_ids:
            self._checked_ranch_ids.add(ranch_id)
            self._tasks.start(self._check_rollouts(ranch_id))

    async def _check_rollouts(self, ranch_id: str) -> None:
        try:
            async with self._check_slots.acquire(ranch_id):
                await check_rollouts(self._database, ranch_id, self._clock.get_time(ranch_id))
        except Exception as error:
            self._tasks.record_failure("check_rollouts", error, ranch_id=ranch_id)
        finally:
            self._checked_ranch_ids.remove(ranch_id)

    async def write_condition_events(self) -> None:
        """A pass reads every collar. In one burst, it would delay the commits of all nodes."""
        ranches = self._ranches.list_owned()
        for ranch in ranches:
            await asyncio.sleep(CONDITION_PASS_DURATION_S / len(ranches))
            await self._yield_to_webhooks(0.0)
            if not ranch.is_active:
                continue
            now = self._clock.get_time(ranch.ranch_id)
            try:
                await announce_conditions(self._database, ranch.ranch_id, now)
                await announce_off_plan_collars(self._database, ranch.ranch_id, now)
                if versions := ranch.reconciler.estimator.list_versions_at_risk(now):
                    await announce_moves_at_risk(self._database, ranch.ranch_id, versions, now)
            except StoreUnavailableError:
                raise
            except Exception as error:
                self._tasks.record_failure("announce_conditions", error, ranch_id=ranch.ranch_id)

    async def _write_contact_batches(self, min_batch_size: int, locked_ranch_ids: set[str]) -> None:
        """Skip the ranches in `locked_ranch_ids`, and add those that have a lock timeout."""
        contacts = self._ranches.unwritten_contacts
        while len(contacts) >= min_batch_size:
            writable = (each for each in contacts.values() if each.ranch_id not in locked_ranch_ids)
            if len(batch := list(islice(writable, CONTACT_BATCH_SIZE))) < min_batch_size:
                return
            if not await self._write_unless_locked(batch):
                for ranch_id in {each.ranch_id for each in batch}:
                    ranch_batch = [each for each in batch if each.ranch_id == ranch_id]
                    if not await self._write_unless_locked(ranch_batch):
                        locked_ranch_ids.add(ranch_id)

    async def _write_unless_locked(self, batch: list[Contact]) -> bool:
        try:
            await write_contacts(self._database, batch, BATCH_LOCK_TIMEOUT_S)
        except LockTimeoutError:
            return False
        contacts = self._ranches.unwritten_contacts
        for contact in batch:
            if contacts.get(contact.dev_eui) is contact:
                del contacts[contact.dev_eui]
        return True
