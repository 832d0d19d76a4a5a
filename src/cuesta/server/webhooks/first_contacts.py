"""Commits a collar's first contact before its first downlink is written.

The assessment of risk relies on this: a collar without a saved contact holds no fence.
"""

import asyncio
from collections.abc import Sequence

from msgspec import structs

from cuesta.protocol.records import Contact
from cuesta.server.ranches.registry import LoadedRanch, Ranches
from cuesta.server.runtime.ranch_batching import BATCH_LOCK_TIMEOUT_S, RanchBatcher
from cuesta.server.runtime.tasks import BackgroundTasks
from cuesta.storage.collars.contacts import write_contacts
from cuesta.storage.connection.database import Database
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

    async def _commit_contacts(self, contacts: list[Contact]) -> Sequence[int | None]:
        await write_contacts(self._database, contacts, BATCH_LOCK_TIMEOUT_S)
        ranch_ids = [contact.ranch_id for contact in contacts]
        revisions = await wait_for_changes(self._database, set(ranch_ids), BATCH_LOCK_TIMEOUT_S)
        return [revisions.get(ranch_id) for ranch_id in ranch_ids]
