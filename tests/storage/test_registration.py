import asyncio

import pytest

from cuesta.protocol.fence import NO_FENCE
from cuesta.storage.collars.collar_states import find_ranch_ids
from cuesta.storage.connection.batches import BATCH_SIZE
from cuesta.storage.contacts.contacts import write_contacts
from cuesta.storage.cooperative.summaries import list_ranch_summaries
from cuesta.storage.errors import (
    ConflictError,
    InvalidInputError,
)
from cuesta.storage.operations.reverting import undo_edit
from cuesta.storage.operations.submissions import Submission
from cuesta.storage.progress.edit_progress import list_collar_progress
from cuesta.storage.progress.herd_states import list_herd_ids
from cuesta.storage.ranches.ranch_records import get_ranch, put_ranch
from cuesta.storage.ranches.transactions import lock_ranch
from cuesta.storage.registration.registration import (
    Registration,
    register_collars,
    replace_collar,
    retire_collar,
    update_collar,
)
from cuesta.storage.registration.transfers import transfer_collar
from tests.support.storage import (
    BULL_1,
    BULLS,
    CONSENT,
    COW_1,
    COW_2,
    COW_3,
    FENCE_A,
    FENCE_B,
    FENCE_C,
    FENCE_D,
    HOUR,
    SPARE,
    START,
    RanchDriver,
    build_contact,
)


async def test_omitted_ranch_settings_are_kept(database):
    assert await put_ranch(database, "east", "East", 50, "Europe/Madrid")
    assert not await put_ranch(database, "east", "Renamed")
    ranch = await get_ranch(database, "east")
    assert (ranch.name, ranch.queue_limit, ranch.time_zone) == ("Renamed", 50, "Europe/Madrid")


async def test_repeated_registration_keeps_key_ear_tag_and_status(database, ranch):
    await ranch.save("cows", FENCE_A)
    await ranch.run(register_collars, [Registration(SPARE, "cows", b"k" * 16, "ES-17")], CONSENT)
    await ranch.acknowledge(SPARE)

    assert await ranch.register(cows=[SPARE, SPARE]) == 0

    collar = await ranch.get_collar(SPARE)
    assert (collar.status, collar.desired_version, collar.animal_id) == ("synced", 1, "ES-17")
    assert (await ranch.load_record(SPARE)).key == b"k" * 16


async def test_refused_registration_registers_nothing(database, ranch):
    south = await RanchDriver(database, "south").create()
    with pytest.raises(ConflictError, match=f"{COW_1} belongs to another ranch"):
        await south.register(cows=[SPARE, COW_1])
    with pytest.raises(InvalidInputError, match=f"{SPARE} is listed twice"):
        await south.register(cows=[SPARE], bulls=[SPARE])
    assert await find_ranch_ids(database, [SPARE, COW_1]) == {COW_1: ranch.id}
    assert await south.read(list_herd_ids, limit=9) == []


async def test_registration_of_several_batches_is_atomic_and_shares_the_herds_version(database, ranch):
    dev_euis = [f"AA{index:014X}" for index in range(2 * BATCH_SIZE + 1)]
    await RanchDriver(database, "south").create(cows=["F" * 16])
    await ranch.save("cows", FENCE_A)
    with pytest.raises(ConflictError):
        await ranch.register(cows=[*dev_euis, "F" * 16])
    assert await find_ranch_ids(database, dev_euis) == {}

    revision = (await ranch.load_changes()).revision
    assert await ranch.register(cows=dev_euis[::-1]) == len(dev_euis)
    collars = await ranch.list_collars(after="A", limit=3 * BATCH_SIZE)
    assert [(each.dev_eui, each.desired_version) for each in collars] == [(each, 1) for each in dev_euis]
    assert sorted(each.dev_eui for each in (await ranch.load_changes(revision)).collars) == dev_euis


async def test_collar_gets_the_fence_and_moves_of_its_new_herd(database, ranch):
    await ranch.save("bulls", FENCE_A)
    await ranch.save("bulls", FENCE_B, activate_at=START + HOUR)
    await ranch.save("cows", FENCE_C)
    await ranch.run(update_collar, COW_1, CONSENT, herd_id="bulls")
    await ranch.run(update_collar, COW_2, CONSENT, herd_id="new")

    assert await ranch.list_pending(COW_1) == [(4, FENCE_A), (5, FENCE_B)]
    assert await ranch.list_pending(COW_2) == [(3, FENCE_C)]


async def test_old_fence_is_removed_until_the_first_move_of_the_new_herd(database, ranch):
    await ranch.save("bulls", FENCE_B, activate_at=START + HOUR)
    await ranch.save("cows", FENCE_A)
    await ranch.register(bulls=[COW_1, SPARE])
    assert [fence for _, fence in await ranch.list_pending(COW_1)] == [NO_FENCE, FENCE_B]
    assert [fence for _, fence in await ranch.list_pending(SPARE)] == [FENCE_B]


async def test_transfer_assigns_a_version_above_all_earlier_ones(database, ranch):
    south = await RanchDriver(database, "south").create(heifers=[SPARE])
    await south.save("heifers", FENCE_D)
    for fence in (FENCE_A, FENCE_B, FENCE_C):
        edit = await ranch.save("cows", fence)
    late_claim = await ranch.build_claim(COW_1)
    await write_contacts(database, [build_contact(COW_1, START, position=(1, 2))])
    revision = (await ranch.load_changes()).revision

    for _ in range(2):
        async with database.write() as connection:
            ranches = [await lock_ranch(connection, each.id, START) for each in (ranch, south)]
            await transfer_collar(*ranches, Submission("administrator", "key"), COW_1, "heifers", CONSENT)

    assert await south.list_pending(COW_1) == [(4, FENCE_D)]
    assert (await south.get_collar(COW_1)).position is None
    assert (await ranch.load_changes(revision)).removed_dev_euis == [COW_1]
    await south.record(late_claim)
    [row] = await ranch.read(list_collar_progress, edit.edit_id, limit=1)
    assert (row.state, row.collar) == ("confirmed", None)


@pytest.mark.parametrize("has_contact", [True, False])
async def test_transfer_discards_contacts_of_the_former_ranch(database, ranch, has_contact):
    async def write_position(driver, seen_at):
        await write_contacts(database, [build_contact(COW_1, seen_at, position=(1, 2), ranch_id=driver.id)])

    south = await RanchDriver(database, "south").create(cows=[SPARE])
    if has_contact:
        await write_position(ranch, START)
    for source, target, now in [(ranch, south, START + 10), (south, ranch, START + 20)]:
        async with database.write() as connection:
            ranches = [await lock_ranch(connection, each.id, START) for each in (source, target)]
            await transfer_collar(*ranches, Submission("administrator"), COW_1, "cows", CONSENT)
            concurrent_write = asyncio.create_task(write_position(source, now))
            await asyncio.wait([concurrent_write], timeout=0.2)
        await concurrent_write
        await write_position(source, now + 1)
        assert (await target.get_collar(COW_1)).position is None
        await write_position(target, now + 2)
        assert (await target.get_collar(COW_1)).position is not None


async def test_retired_collar_leaves_the_queue_and_can_return(database, ranch):
    await ranch.save("cows", FENCE_A)
    await ranch.acknowledge(COW_2)
    await ranch.run(retire_collar, COW_1)
    [summary], _ = await list_ranch_summaries(database, ranch, limit=9)
    assert (summary.collar_count, summary.synced_count, summary.queue_length) == (4, 1, 1)
    assert (await ranch.save("cows", FENCE_B)).collar_count == 2

    await ranch.register(cows=[COW_1])
    assert await ranch.list_pending(COW_1) == [(2, FENCE_B)]


async def test_replacement_takes_over_ear_tag_and_individual_fence(database, ranch):
    await ranch.run(update_collar, COW_1, CONSENT, animal_id="ES-17")
    await ranch.save("cows", FENCE_A)
    await ranch.save([COW_1], FENCE_B)
    for _ in range(2):
        await ranch.run(replace_collar, COW_1, SPARE)

    [collar] = await ranch.list_collars(search="es-1", limit=9)
    assert (collar.dev_eui, collar.herd_id) == (SPARE, "cows")
    assert await ranch.list_pending(SPARE) == [(3, FENCE_B)]
    assert (await ranch.get_collar(COW_1)).retired_at is not None


async def test_collar_list_is_filtered_and_paged(database, ranch):
    await ranch.save([COW_2], FENCE_A)

    async def list_dev_euis(**options):
        return [collar.dev_eui for collar in await ranch.list_collars(limit=2, **options)]

    assert await list_dev_euis(after=COW_2) == [COW_3, BULL_1]
    assert await list_dev_euis(herd_id="bulls") == BULLS
    assert await list_dev_euis(only_unconfirmed=True) == [COW_2]
    assert await list_dev_euis(search="0a3") == [COW_3]
    assert await list_dev_euis(search="%") == []


async def test_unconfirmed_removal_survives_a_move_to_a_herd_with_only_a_scheduled_fence(ranch):
    await ranch.save("bulls", FENCE_B, activate_at=START + HOUR)
    await ranch.save("cows", FENCE_A)
    await ranch.acknowledge(COW_1)
    await ranch.save("cows", NO_FENCE)
    await ranch.register(bulls=[COW_1])
    assert [fence for _, fence in await ranch.list_pending(COW_1)] == [NO_FENCE, FENCE_B]


async def test_undo_returns_a_replacement_to_the_earlier_fence_of_its_animal(database, ranch):
    await ranch.save("cows", FENCE_A)
    edit = await ranch.save([COW_1], FENCE_B)
    await ranch.run(replace_collar, COW_1, SPARE)
    [undo] = (await ranch.run(undo_edit, edit.edit_id)).edits
    assert await ranch.list_pending(SPARE) == [(undo.version, FENCE_A)]
