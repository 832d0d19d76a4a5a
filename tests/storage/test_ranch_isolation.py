"""A transaction that locks one ranch's rows delays no write of another ranch in the same batch."""

import asyncio
from contextlib import asynccontextmanager
from unittest.mock import MagicMock

import pytest

from cuesta.node.commits.contact_writes import ContactWrites
from cuesta.node.commits.first_contacts import FirstContacts
from cuesta.node.commits.receipts import Receipts
from cuesta.node.runtime.batching import MAX_QUEUE_LENGTH
from cuesta.protocol.records import ClaimResult, StorageLoss
from cuesta.protocol.report import Containment
from cuesta.reconciler.ranch import Commands
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.storage.contacts.contacts import write_contacts
from cuesta.storage.ranches.transactions import lock_ranch
from tests.support.storage import COW_1, FENCE_A, FLEET_KEY, SPARE, START, RanchDriver, build_contact


@pytest.fixture
async def south(database):
    return await RanchDriver(database, "south").create(cows=[SPARE])


@asynccontextmanager
async def lock_collar(ranch, dev_eui):
    await write_contacts(ranch.database, [build_contact(dev_eui, START)])
    async with ranch.database.write(timeout_s=None) as connection:
        await lock_ranch(connection, ranch.id, START)
        for table in ("collars", "contacts"):
            await connection.execute(f"SELECT FROM {table} WHERE dev_eui = $1 FOR NO KEY UPDATE", dev_eui)
        yield


async def build_commands(ranch, dev_eui):
    await ranch.save("cows", FENCE_A)
    return Commands(
        claims=[await ranch.build_claim(dev_eui)],
        storage_loss=StorageLoss(dev_eui, 9, START),
        possible_return=None,
        escape_contact=build_contact(dev_eui, START + 1, containment=Containment.ESCAPED),
    )


async def load_ranch(ranch, dev_eui, has_assignment):
    loaded = MagicMock(ranch_id=ranch.id, revision=(await ranch.load_changes()).revision)
    record = await ranch.load_record(dev_eui)
    loaded.reconciler.find_assignment.return_value = (
        (record.key, *record.assignments) if has_assignment else None
    )
    return loaded


@pytest.mark.parametrize("has_assignment", [True, False])
async def test_locked_ranch_delays_only_its_own_receipts_losses_and_escapes(
    database, ranch, south, has_assignment
):
    north_commands, south_commands = await build_commands(ranch, COW_1), await build_commands(south, SPARE)
    north_ranch = await load_ranch(ranch, COW_1, has_assignment)
    south_ranch = await load_ranch(south, SPARE, has_assignment)
    receipts = Receipts(database, FLEET_KEY, BackgroundTasks(), MagicMock(), batch_interval_s=0)
    async with lock_collar(ranch, COW_1):
        delayed = receipts.start_commits(north_ranch, north_commands)
        for _ in range(2):
            commits = receipts.start_commits(south_ranch, south_commands)
            assert None not in await asyncio.gather(*commits)
        assert not any(commit.done() for commit in delayed)
    assert None not in await asyncio.gather(*delayed)
    for driver, dev_eui in [(ranch, COW_1), (south, SPARE)]:
        assert (await driver.get_collar(dev_eui)).confirmed_version == 1
        assert (await driver.list_events()).count(("animal_outside", dev_eui, None)) == 1


async def test_reads_after_lost_uplinks_leave_room_for_a_receipt(database, ranch):
    await ranch.save("cows", FENCE_A)
    claim, loaded = await ranch.build_claim(COW_1), await load_ranch(ranch, COW_1, has_assignment=True)
    loaded.reconciler.resolve_possible_return = lambda *_: None
    receipts = Receipts(database, FLEET_KEY, BackgroundTasks(), MagicMock(), batch_interval_s=0)
    read_commands = Commands([], None, possible_return=(COW_1, 0))
    reads = [receipts.start_commits(loaded, read_commands)[0] for _ in range(MAX_QUEUE_LENGTH + 1)]
    [commit] = receipts.start_commits(loaded, Commands([claim], None))
    assert (await asyncio.gather(*reads)).count(None) == 1
    assert await commit is ClaimResult.RECORDED


async def test_locked_ranch_delays_only_its_own_contacts(database, ranch, south):
    contacts = {
        dev_eui: build_contact(dev_eui, START + 1, battery_percent=50, ranch_id=driver.id)
        for driver, dev_eui in [(ranch, COW_1), (south, SPARE)]
    }
    writes = ContactWrites(database, MagicMock(unwritten_contacts=contacts), MagicMock(FirstContacts), None)
    async with lock_collar(ranch, COW_1):
        await writes.write_contacts()
        assert list(contacts) == [COW_1]
        assert (await south.get_collar(SPARE)).battery_percent == 50
    await writes.write_contacts()
    assert (await ranch.get_collar(COW_1)).battery_percent == 50
