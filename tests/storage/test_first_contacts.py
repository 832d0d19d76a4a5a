import asyncio
from unittest.mock import Mock

from cuesta.node.commits import first_contacts
from cuesta.node.commits.contact_writes import ContactWrites
from cuesta.node.commits.first_contacts import FirstContacts
from cuesta.node.ranches.registry import Ranches
from cuesta.reconciler.settings import DeliverySettings
from cuesta.service.runtime.tasks import BackgroundTasks
from tests.support.ownership import create_ownership
from tests.support.storage import COW_1, FENCE_A, FLEET_KEY, START, build_contact


async def test_periodic_write_counts_as_first_contact_once_earlier_changes_are_loaded(database, ranch):
    tasks = BackgroundTasks()
    settings = Mock(delivery=DeliverySettings(), fleet_key=FLEET_KEY)
    ranches = Ranches(
        settings, database, create_ownership("node:1", [ranch.id]), tasks, Mock(is_pending={}), Mock()
    )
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


async def test_the_owner_and_the_standby_learn_of_a_first_contact_that_an_edit_preceded(database, ranch):
    tasks = BackgroundTasks()
    settings = Mock(delivery=DeliverySettings(), fleet_key=FLEET_KEY)
    nodes = [
        Ranches(settings, database, create_ownership(name, [ranch.id]), tasks, Mock(is_pending={}), Mock())
        for name in "ab"
    ]
    for node in nodes:
        await node.poll_store()
    await ranch.save("bulls", FENCE_A)
    owner = nodes[0]
    owner.unwritten_contacts[COW_1] = build_contact(COW_1, START, ranch_id=ranch.id)
    await ContactWrites(database, owner, FirstContacts(database, owner, tasks), Mock()).write_contacts()
    for node in nodes:
        await node.poll_store()
        assert not node.activate(ranch.id).reconciler.awaits_first_contact(COW_1)


async def test_concurrent_calls_publish_the_first_contacts_of_each_ranch_once(monkeypatch):
    published_ranch_ids = []

    async def record_publication(database, ranch_id, dev_euis, lock_timeout_s):
        await asyncio.sleep(0)
        published_ranch_ids.append(ranch_id)

    monkeypatch.setattr(first_contacts, "publish_first_contacts", record_publication)
    ranch_ids = ["north", "south"]
    ranches = Mock(list_all=lambda: [Mock(ranch_id=ranch_id) for ranch_id in ranch_ids])
    contacts = FirstContacts(Mock(), ranches, BackgroundTasks())
    contacts.record_saved_contacts([build_contact(COW_1, START, ranch_id=ranch_id) for ranch_id in ranch_ids])
    await asyncio.gather(contacts.publish_saved_contacts(), contacts.publish_saved_contacts())
    assert published_ranch_ids == ranch_ids
