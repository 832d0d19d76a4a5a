"""Commits a collar's first contact before its first downlink is written.

The assessment of risk relies on this: a collar without a saved contact holds no fence.
"""

import asyncio
from collections import defaultdict
from collections.abc import Sequence
from itertools import islice

from msgspec import structs

from cuesta.node.ranches.registry import LoadedRanch, Ranches
from cuesta.node.runtime.ranch_batching import BATCH_LOCK_TIMEOUT_S, RanchBatcher
from cuesta.protocol.records import Contact
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.storage.connection.database import Database
from cuesta.storage.contacts.contacts import write_contacts
from cuesta.storage.contacts.first_contacts import publish_first_contacts
from cuesta.storage.errors import StoreUnavailableError
from cuesta.storage.ranches.transactions import wait_for_changes

_MAX_PUBLISHED_RANCH_COUNT = 10  # Each causes a load on two nodes, which can delay that of an edit.


class FirstContacts:
    def __init__(self, database: Database, ranches: Ranches, tasks: BackgroundTasks) -> None:
        self._database = database
        self._ranches = ranches
        self._batcher = RanchBatcher(self._commit_contacts, tasks, min_interval_s=0.0)
        self._unpublished: defaultdict[str, set[str]] = defaultdict(set)  # DevEUIs by ranch id.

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
        self._unpublished[ranch.ranch_id].add(contact.dev_eui)
        return True

    def record_saved_contacts(self, contacts: Sequence[Contact]) -> None:
        """Call after another transaction has committed `contacts`."""
        ranches = {ranch.ranch_id: ranch for ranch in self._ranches.list_all()}
        for contact in contacts:
            if (ranch := ranches.get(contact.ranch_id)) and ranch.reconciler.awaits_first_contact(
                contact.dev_eui
            ):
                self._unpublished[ranch.ranch_id].add(contact.dev_eui)

    async def publish_saved_contacts(self) -> None:
        """Have the owner and the standby load the first contacts, so that both can deliver in an outage."""
        ranch_ids = list(islice(self._unpublished, _MAX_PUBLISHED_RANCH_COUNT))
        if not (dev_euis := {ranch_id: self._unpublished.pop(ranch_id) for ranch_id in ranch_ids}):
            return
        try:
            skipped_ids = await publish_first_contacts(self._database, dev_euis)
        except StoreUnavailableError:
            skipped_ids = set(dev_euis)
        for ranch_id in skipped_ids:
            self._unpublished[ranch_id] |= dev_euis[ranch_id]

    async def _commit_contacts(self, contacts: list[Contact]) -> Sequence[int | None]:
        await write_contacts(self._database, contacts, BATCH_LOCK_TIMEOUT_S)
        ranch_ids = [contact.ranch_id for contact in contacts]
        revisions = await wait_for_changes(self._database, set(ranch_ids), BATCH_LOCK_TIMEOUT_S)
        return [revisions.get(ranch_id) for ranch_id in ranch_ids]
