import asyncio
from unittest.mock import Mock

from cuesta.node.commits import first_contacts
from cuesta.node.commits.contact_writes import ContactWrites
from cuesta.node.commits.first_contacts import FirstContacts
from cuesta.node.ranches.registry import Ranches
from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.reconciler.settings import DeliverySettings
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.storage.contacts.contacts import write_contacts
from cuesta.storage.contacts.first_contacts import publish_first_contacts
from cuesta.storage.delivery.collar_records import apply_first_contact
from cuesta.storage.maintenance.retention import prune_history
from cuesta.storage.ranches.transactions import write_ranch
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

    async def record_publication(database, dev_euis):
        await asyncio.sleep(0)
        published_ranch_ids.extend(dev_euis)
        return set()

    monkeypatch.setattr(first_contacts, "publish_first_contacts", record_publication)
    ranch_ids = ["north", "south"]
    ranches = Mock(list_all=lambda: [Mock(ranch_id=ranch_id) for ranch_id in ranch_ids])
    contacts = FirstContacts(Mock(), ranches, BackgroundTasks())
    contacts.record_saved_contacts([build_contact(COW_1, START, ranch_id=ranch_id) for ranch_id in ranch_ids])
    await asyncio.gather(contacts.publish_saved_contacts(), contacts.publish_saved_contacts())
    assert published_ranch_ids == ranch_ids


async def test_a_published_contact_gives_the_record_of_a_complete_load_without_reloading_the_collar(ranch):
    await ranch.save("cows", FENCE_A)
    unheard, revision = await ranch.load_record(COW_1), (await ranch.load_changes()).revision
    values = {"capabilities": REFERENCE_CAPABILITIES.to_int(), "has_valid_time": False, "uplink_order": b"1"}
    await write_contacts(ranch.database, [build_contact(COW_1, START, reported_version=0, **values)])
    assert await publish_first_contacts(ranch.database, {ranch.id: [COW_1]}) == set()
    changes = await ranch.load_changes(revision)
    [contact] = changes.first_contacts
    assert (changes.collars, changes.has_same_groups) == ([], True)
    assert apply_first_contact(unheard, contact) == await ranch.load_record(COW_1) != unheard
    assert not (await ranch.load_changes(changes.revision)).first_contacts


async def test_a_publication_hides_no_earlier_change_of_a_collar(ranch):
    revision = (await ranch.load_changes()).revision
    await ranch.register(cows=["F" * 16])
    await publish_first_contacts(ranch.database, {ranch.id: [COW_1]})
    assert [record.dev_eui for record in (await ranch.load_changes(revision)).collars] == ["F" * 16]


async def test_a_locked_ranch_is_published_by_a_later_call_and_a_missing_one_is_dropped(database, ranch):
    ranch_ids = ranch.id, "missing"
    ranches = Mock(list_all=lambda: [Mock(ranch_id=ranch_id) for ranch_id in ranch_ids])
    contacts = FirstContacts(database, ranches, BackgroundTasks())
    contacts.record_saved_contacts([build_contact(COW_1, START, ranch_id=ranch_id) for ranch_id in ranch_ids])
    query = "SELECT ranch_id, dev_euis FROM first_contacts"
    async with write_ranch(database, ranch.id, START):
        await contacts.publish_saved_contacts()
    assert not await database.fetch(query)
    for _ in range(2):
        await contacts.publish_saved_contacts()
    assert list(map(tuple, await database.fetch(query))) == [(ranch.id, COW_1)]


async def test_pruning_deletes_only_the_expired_publications(database, ranch):
    await publish_first_contacts(database, {ranch.id: ["expired"]})
    await database.commit("UPDATE first_contacts SET published_at = now() - interval '25 hours'")
    await publish_first_contacts(database, {ranch.id: [COW_1]})
    await prune_history(database, 365 * 86_400, START)
    assert [row[0] for row in await database.fetch("SELECT dev_euis FROM first_contacts")] == [COW_1]
