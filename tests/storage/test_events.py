import asyncio

from msgspec import structs

from cuesta.protocol.records import Condition
from cuesta.protocol.report import Containment
from cuesta.storage.contacts.contacts import write_contacts
from cuesta.storage.cooperative.event_stream import number_events
from cuesta.storage.ranches.event_log import NewEvent, append_events
from tests.support.storage import (
    COW_1,
    COW_2,
    COW_3,
    FENCE_A,
    FENCE_B,
    HOUR,
    START,
    build_claim,
    build_contact,
)


async def test_contacts_are_monotonic_and_keep_unreported_values(database, ranch):
    await write_contacts(database, [build_contact(COW_1, START + 1, position=(1, 2), battery_percent=80)])
    await write_contacts(database, [build_contact(COW_1, START + 3), build_contact(COW_1, START)])
    await write_contacts(database, [build_contact(COW_1, START + 2, position=(9, 9))])

    collar = await ranch.get_collar(COW_1)
    assert (collar.last_contact_at.timestamp(), collar.battery_percent) == (START + 3, 80)
    assert (collar.position.longitude, collar.position.latitude) == (0.00001, 0.00002)


async def test_deaf_collar_is_unreachable_but_a_silent_synced_one_stays_synced(database, ranch):
    await ranch.save("cows", FENCE_A)
    await ranch.acknowledge(COW_2)
    deaf_contact = build_contact(COW_1, START, condition=Condition.NOT_RECEIVING)
    await write_contacts(database, [deaf_contact, build_contact(COW_2, START - HOUR)])
    collars = await ranch.list_collars(only_unreachable=True, limit=9)
    assert [(each.status, each.flags) for each in collars] == [
        ("unreachable", ["not_receiving"]),
        ("synced", ["silent"]),
    ]


async def test_each_escape_is_one_event(database, ranch):
    names = ["NOT_ENTERED", "CONTAINED", "ESCAPED", "ESCAPED", "CONTAINED", "ESCAPED"]
    contacts = [
        build_contact(COW_1, START + index, containment=Containment[name]) for index, name in enumerate(names)
    ]
    for contact in contacts * 2:
        await write_contacts(database, [contact])
    assert await ranch.list_events() == [("animal_outside", COW_1, None)] * 2


async def test_overdue_and_complete_are_reported_once(database, ranch):
    async def list_events():
        await asyncio.gather(*(ranch.check_rollouts() for _ in range(3)))
        return await ranch.list_events()

    edit = await ranch.save("cows", FENCE_A)
    assert await list_events() == []
    await ranch.acknowledge(COW_1, COW_3)
    assert await list_events() == []
    ranch.now = START + 2 * HOUR
    overdue = ("collar_overdue", COW_2, edit.edit_id)
    assert await list_events() == [overdue]
    await ranch.acknowledge(COW_2)
    assert await list_events() == [
        overdue,
        ("edit_complete", None, edit.edit_id),
        ("herd_ready", None, edit.edit_id),
    ]


async def test_redrawn_edit_is_not_reported_as_complete(database, ranch):
    edit = await ranch.save("cows", FENCE_A)
    await ranch.acknowledge(COW_1)
    await ranch.save("cows", FENCE_B)
    await ranch.check_rollouts()
    assert await ranch.list_events() == [("edit_superseded", None, edit.edit_id)]


async def test_a_move_that_becomes_due_together_with_the_next_is_reported_as_superseded(database, ranch):
    edit = await ranch.save("cows", FENCE_A, activate_at=START + HOUR)
    await ranch.save("cows", FENCE_B, activate_at=START + HOUR + 60)
    ranch.now = START + HOUR + 120
    await ranch.check_rollouts()
    assert await ranch.list_events() == [("edit_superseded", None, edit.edit_id)]


async def test_reader_never_sees_a_gap_in_the_sequence(database, ranch):
    async def append_and_read(commit_delay_s):
        async with database.write() as connection:
            await append_events(connection, [NewEvent(ranch.id, "animal_outside", START, COW_1)] * 2)
            await asyncio.sleep(commit_delay_s)
        return [row[0] for row in await database.fetch("SELECT sequence FROM events ORDER BY 1")]

    snapshots = await asyncio.gather(*map(append_and_read, (0.1, 0, 0.05, 0, 0.02, 0)))
    assert all(sequences == list(range(1, len(sequences) + 1)) for sequences in snapshots)
    assert max(map(len, snapshots)) == 12


async def test_check_ends_while_collars_have_confirmed_moves_just_before_their_time(ranch, monkeypatch):
    monkeypatch.setattr("cuesta.storage.delivery.rollouts.BATCH_COLLAR_COUNT", 1)
    for dev_eui in (COW_1, COW_2):
        await ranch.save([dev_eui], FENCE_A)
        await ranch.save([dev_eui], FENCE_B, activate_at=START + 10)
        record = await ranch.load_record(dev_eui)
        await ranch.record(build_claim(structs.replace(record, assignments=record.assignments[1:])))
    await asyncio.wait_for(ranch.check_rollouts(), 20)
    assert await ranch.list_events() == []


async def test_the_periodic_numbering_does_not_wait_for_another_node(
    open_database, database_url, database, ranch
):
    async with database.write() as connection:
        await append_events(connection, [NewEvent(ranch.id, "gateway_silent", START)])
    query = "SELECT FROM events WHERE stream_sequence IS NULL"
    async with open_database(database_url).write(timeout_s=None) as connection:
        await connection.execute("SELECT pg_advisory_xact_lock(hashtext('event stream'))")
        await number_events(database, waits_for_lock=False)
        assert await database.fetch(query)
    await number_events(database, waits_for_lock=False)
    assert not await database.fetch(query)
