from contextlib import suppress
from dataclasses import replace

from cuesta.storage.connection.nodes import list_nodes, register_node, remove_node
from cuesta.storage.contacts.contacts import write_contacts
from cuesta.storage.delivery.changes import list_revisions
from cuesta.storage.ranches.ranch_records import RanchNotFoundError
from cuesta.storage.ranches.transactions import lock_ranch, write_ranch
from cuesta.storage.registration.registration import (
    retire_collar,
)
from tests.support.storage import (
    BULL_1,
    BULLS,
    COW_1,
    COW_2,
    FARMER,
    FENCE_A,
    START,
    build_contact,
    build_fence,
)


async def test_incremental_load_returns_only_changed_collars(database, ranch):
    initial = await ranch.load_changes()
    assert (initial.is_complete, len(initial.collars)) == (True, 5)
    await ranch.save("bulls", FENCE_A, urgent=True)
    await ranch.run(retire_collar, COW_1)

    changes = await ranch.load_changes(initial.revision)
    first, second = changes.collars
    assert ({first.dev_eui, second.dev_eui}, changes.removed_dev_euis) == (set(BULLS), [COW_1])
    assert first.assignments[0] is second.assignments[0]
    assert first.assignments[0].urgent
    assert not changes.is_complete

    await ranch.acknowledge(BULL_1)
    await write_contacts(database, [build_contact(BULL_1, START)])
    assert await list_revisions(database, [ranch.id, "missing"]) == {ranch.id: changes.revision}


async def test_held_fences_are_the_latest_distinct_ones(ranch):
    for size in (1, 2, 3, 4, 5, 4):
        await ranch.save("cows", build_fence(size))
        await ranch.acknowledge(COW_1)
    await ranch.save("cows", FENCE_A)
    expected = tuple(map(build_fence, (4, 5, 3, 2, 1)))
    assert (await ranch.load_record(COW_1)).held_fences == expected
    assert (await ranch.load_record(COW_2)).held_fences == ()


async def test_a_listener_is_called_once_for_a_committed_change_and_not_for_any_other(database, ranch):
    ranch_ids = []
    database.add_change_listener(ranch_ids.append)
    await ranch.save("cows", FENCE_A, submission=replace(FARMER, is_dry_run=True))
    with suppress(RanchNotFoundError):
        async with write_ranch(database, ranch.id, START) as locked:
            await lock_ranch(locked.connection, "missing", START)
    async with write_ranch(database, ranch.id, START) as locked:
        await lock_ranch(locked.connection, ranch.id, START)
        assert ranch_ids == []
    assert ranch_ids == [ranch.id]


async def test_nodes_register_and_leave(database):
    for address in ("a:1", "b:2", "a:1"):
        await register_node(database, address, 1)
    await remove_node(database, "b:2")
    assert list(await list_nodes(database)) == ["a:1"]
