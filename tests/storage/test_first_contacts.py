from unittest.mock import Mock

from cuesta.reconciler.settings import DeliverySettings
from cuesta.server.membership.ownership import Ownership
from cuesta.server.ranches.contact_writes import ContactWrites
from cuesta.server.ranches.registry import Ranches
from cuesta.server.runtime.tasks import BackgroundTasks
from cuesta.server.webhooks.first_contacts import FirstContacts
from tests.support.storage import COW_1, FENCE_A, FLEET_KEY, START, build_contact


async def test_periodic_write_counts_as_first_contact_once_earlier_changes_are_loaded(database, ranch):
    database.add_change_listener = Mock()
    tasks = BackgroundTasks()
    settings = Mock(delivery=DeliverySettings(), fleet_key=FLEET_KEY)
    ranches = Ranches(settings, database, Ownership("node:1"), tasks, Mock(is_pending={}), Mock())
    writes = ContactWrites(database, ranches, FirstContacts(database, ranches, tasks), Mock())

    async def awaits_first_contact_after_write():
        ranches.unwritten_contacts[COW_1] = build_contact(COW_1, START, ranch_id=ranch.id)
        await writes.write_contacts()
        return ranches.activate(ranch.id).reconciler.awaits_first_contact(COW_1)

    await ranches.poll_store()
    await ranch.save("bulls", FENCE_A)
    assert await awaits_first_contact_after_write()
    await ranches.poll_store()
    assert not await awaits_first_contact_after_write()
