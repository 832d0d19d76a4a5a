"""Writes the contacts of this node's ranches, in batches that they share.

A write that fails is repeated by the next call. A reconciler keeps only each collar's latest contact, so the
contacts move to a `ContactBacklog` for as long as no write completes.
"""

import time
from collections.abc import Collection
from itertools import islice

from cuesta.node.commits.first_contacts import FirstContacts
from cuesta.node.ranches.registry import Ranches
from cuesta.node.runtime.ranch_batching import BATCH_LOCK_TIMEOUT_S, halve_ranch_ids
from cuesta.protocol.records import Contact
from cuesta.service import overload
from cuesta.service.runtime.loop_monitor import LoopMonitor
from cuesta.storage.connection.batches import iterate_with_pauses
from cuesta.storage.connection.database import Database
from cuesta.storage.contacts.contacts import write_contacts
from cuesta.storage.errors import LockTimeoutError
from cuesta.storage.escapes.recording_gaps import (
    MAX_WATERMARK_AGE_S,
    Epoch,
    advance_watermarks,
    record_overtaken_contacts,
)

WRITE_INTERVAL_S = 0.5
_WATERMARK_INTERVAL_S = 1.0
CONTACT_BATCH_SIZE = 500  # Encoding a batch blocks the event loop for about two milliseconds.
_MIN_ROUTINE_FRACTION = WRITE_INTERVAL_S / overload.MAX_CONTACT_DEFERRAL_S


class ContactWrites:
    def __init__(
        self, database: Database, ranches: Ranches, first_contacts: FirstContacts, loop_monitor: LoopMonitor
    ) -> None:
        self._database = database
        self._ranches = ranches
        self._first_contacts = first_contacts
        self._loop_monitor = loop_monitor
        self._deferred_count = 0.0  # The next call may leave this many routine contacts unwritten.
        self._epoch: Epoch | None = None
        self._written_at = self._watermarks_due_at = time.monotonic()

    async def retain_contacts(self) -> None:
        """Call as often as `write_due_contacts`, but from another task, because a write can hang."""
        if time.monotonic() - self._written_at > 2 * WRITE_INTERVAL_S:
            async for ranch in iterate_with_pauses(self._ranches.list_all()):
                self._ranches.drain_contacts(ranch, _MIN_ROUTINE_FRACTION)

    async def write_earlier_contacts(self, dev_euis: Collection[str]) -> None:
        """Call before writing newer contacts of `dev_euis`, after which the database would ignore these."""
        contacts = self._ranches.unwritten_contacts
        while batch := [contacts[dev_eui] for dev_eui in dev_euis if dev_eui in contacts]:
            await self._commit_batch(batch)

    async def write_due_contacts(self) -> None:
        """Write all urgent contacts, and as many routine ones as the load allows.

        After an overload or an outage, each call writes as many as have arrived since the previous one, and
        spends `CONTACT_BACKLOG_TIME_S` more. So the backlog causes no new overload.
        """
        routine_count = sum(ranch.reconciler.contacts.routine_count for ranch in self._ranches.list_all())
        fraction = _MIN_ROUTINE_FRACTION
        if not (self._loop_monitor.is_overloaded or self._database.background.is_throttled):
            fraction = max(fraction, 1 - self._deferred_count / max(routine_count, 1))
        self._deferred_count = routine_count  # This value remains if the write fails.
        started_at = time.monotonic()
        taken_at = time.time()
        watermarks = self._ranches.list_watermarks() if started_at >= self._watermarks_due_at else []
        locked_ranch_ids = await self.write_contacts(fraction)
        batch_count = max(fraction * routine_count / CONTACT_BATCH_SIZE, 1)
        backlog_batch_count = batch_count * overload.CONTACT_BACKLOG_TIME_S / (time.monotonic() - started_at)
        self._deferred_count = max(
            (1 - fraction) * routine_count - backlog_batch_count * CONTACT_BATCH_SIZE, 0
        )
        if watermarks := [
            watermark for watermark in watermarks if watermark.ranch_id not in locked_ranch_ids
        ]:
            self._epoch = await advance_watermarks(self._database, watermarks, taken_at, self._epoch)
            self._watermarks_due_at = started_at + _WATERMARK_INTERVAL_S

    async def write_contacts(self, routine_fraction: float = 1.0) -> set[str]:
        """Write the urgent contacts first. Return the ranches with locked rows, whose contacts remain."""
        locked_ranch_ids: set[str] = set()
        ranches = [ranch for ranch in self._ranches.list_all() if ranch.reconciler.contacts]
        for fraction in (0.0, routine_fraction):
            async for ranch in iterate_with_pauses(ranches):
                if len(self._ranches.unwritten_contacts) >= CONTACT_BATCH_SIZE:
                    await self._write_batches(CONTACT_BATCH_SIZE, locked_ranch_ids)
                self._ranches.drain_contacts(ranch, fraction)
        await self._write_batches(1, locked_ranch_ids)
        self._written_at = time.monotonic()
        await self._first_contacts.publish_saved_contacts()
        return locked_ranch_ids

    async def _write_batches(self, min_batch_size: int, locked_ranch_ids: set[str]) -> None:
        """Skip the ranches in `locked_ranch_ids`, and add those that have a lock timeout."""
        contacts = self._ranches.unwritten_contacts
        while len(contacts) >= min_batch_size:
            writable = (contact for contact in contacts.values() if contact.ranch_id not in locked_ranch_ids)
            if len(batch := list(islice(writable, CONTACT_BATCH_SIZE))) < min_batch_size:
                return
            await self._write_batch(batch, locked_ranch_ids)

    async def _write_batch(self, batch: list[Contact], locked_ranch_ids: set[str]) -> None:
        """Halve the ranches after a lock timeout. A transaction for each would take 10 s in an overload."""
        try:
            await self._commit_batch(batch)
        except LockTimeoutError:
            ranch_ids = {contact.ranch_id for contact in batch}
            if len(ranch_ids) == 1:
                locked_ranch_ids.update(ranch_ids)
                return
            for half in halve_ranch_ids(ranch_ids):
                await self._write_batch(
                    [contact for contact in batch if contact.ranch_id in half], locked_ranch_ids
                )

    async def _commit_batch(self, batch: list[Contact]) -> None:
        await write_contacts(self._database, batch, BATCH_LOCK_TIMEOUT_S)
        if time.monotonic() - self._written_at > MAX_WATERMARK_AGE_S:
            successors = self._ranches.contact_backlog.list_successors(batch)
            await record_overtaken_contacts(self._database, [*batch, *successors])
        contacts = self._ranches.unwritten_contacts
        written = [
            contacts.pop(contact.dev_eui) for contact in batch if contacts.get(contact.dev_eui) is contact
        ]
        self._ranches.record_contact_writes(written)
        self._first_contacts.record_saved_contacts(written)
