"""Commits a collar's first contact before its first downlink is written.

The assessment of risk relies on this: a collar without a saved contact holds no fence.
"""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from math import inf

from msgspec import structs

from cuesta.protocol.records import Contact
from cuesta.server.ranches.registry import LoadedRanch, Ranches
from cuesta.server.runtime.ranch_batching import BATCH_LOCK_TIMEOUT_S, RanchBatcher
from cuesta.server.runtime.tasks import BackgroundTasks
from cuesta.storage.collars.contacts import write_contacts
from cuesta.storage.connection.database import Database
from cuesta.storage.errors import LockTimeoutError
from cuesta.storage.ranches.transactions import wait_for_changes


class FirstContacts:
    def __init__(self, database: Database, ranches: Ranches, tasks: BackgroundTasks) -> None:
        self._database = database
        self._ranches = ranches
        self._batcher = RanchBatcher(self._commit_contacts, tasks, min_interval_s=0.0)

    async def save_contact(self, ranch: LoadedRanch, contact: Contact) -> bool:
        """Return whether `contact` is durable, and `ranch` has every change that was assessed without it."""
        contact = structs.replace(contact, ranch_id=ranch.ranch_id)
        revision = await asyncio.shield(self._batcher.submit(ranch.ranch_id, contact.dev_eui, contact))
        if revision is None:
            return False
        if revision > (ranch.revision or 0):
            await asyncio.wait([self._ranches.start_load(ranch)])
        if revision > (ranch.revision or 0):
            return False
        if ranch.unapplied_records:
            self._ranches.apply_records(ranch, [contact.dev_eui])
        ranch.reconciler.resolve_first_contact(contact)
        return True

    async def record_saved_contacts(self, contacts: Sequence[Contact]) -> None:
        """Call after another transaction has committed `contacts`, so that no later downlink repeats that."""
        ranches = {ranch.ranch_id: ranch for ranch in self._ranches.list_all()}
        first_contacts = [
            (ranch, contact)
            for contact in contacts
            if (ranch := ranches.get(contact.ranch_id))
            and ranch.reconciler.awaits_first_contact(contact.dev_eui)
        ]
        if ranch_ids := {ranch.ranch_id for ranch, _ in first_contacts}:
            with suppress(LockTimeoutError):
                revisions = await wait_for_changes(self._database, ranch_ids, BATCH_LOCK_TIMEOUT_S)
                for ranch, contact in first_contacts:
                    if (
                        revisions.get(ranch.ranch_id, inf) <= (ranch.revision or 0)
                        and not ranch.unapplied_records
                    ):
                        ranch.reconciler.resolve_first_contact(contact)

    async def _commit_contacts(self, contacts: list[Contact]) -> Sequence[int | None]:
        await write_contacts(self._database, contacts, BATCH_LOCK_TIMEOUT_S)
        ranch_ids = [contact.ranch_id for contact in contacts]
        revisions = await wait_for_changes(self._database, set(ranch_ids), BATCH_LOCK_TIMEOUT_S)
        return [revisions.get(ranch_id) for ranch_id in ranch_ids]
