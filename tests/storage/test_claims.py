import asyncio
import random

import pytest
from msgspec import structs

from cuesta.protocol.records import ClaimResult, StorageLoss
from cuesta.protocol.report import Containment
from cuesta.protocol.tags import ReceiptKind
from cuesta.storage.contacts.contacts import write_contacts
from cuesta.storage.operations.repairs import record_storage_loss
from tests.support.storage import (
    BULL_1,
    COW_1,
    COW_2,
    FENCE_A,
    FENCE_B,
    HOUR,
    START,
    RanchDriver,
    build_contact,
)


async def test_only_a_valid_tag_of_an_assigned_version_is_recorded(database, ranch):
    await ranch.save("cows", FENCE_A)
    claim = await ranch.build_claim(COW_1)
    results = await ranch.record(
        structs.replace(claim, tag=bytes(4)),
        structs.replace(claim, kind=ReceiptKind.STORED),
        structs.replace(claim, dev_eui=COW_2),
        structs.replace(claim, dev_eui=BULL_1),
        structs.replace(claim, version=2),
    )
    assert results == [ClaimResult.INVALID_TAG] * 3 + [ClaimResult.UNKNOWN_VERSION] * 2
    assert (await ranch.get_collar(COW_1)).confirmed_version == 0

    assert await ranch.record(claim, claim) == [ClaimResult.RECORDED] * 2
    assert (await ranch.get_collar(COW_1)).status == "synced"
    [receipt] = await database.fetch("SELECT tag, received_at, gateway_ids FROM receipts")
    assert tuple(receipt) == (claim.tag, START, ["g1", "g2"])


async def test_late_and_replayed_claims_never_lower_the_status(ranch):
    first = await ranch.save("cows", FENCE_A)
    late_claim = await ranch.build_claim(COW_1, received_at=START + 90)
    await ranch.save("cows", FENCE_B)
    claim = await ranch.build_claim(COW_1)
    await ranch.record(claim)
    expected = await ranch.get_collar(COW_1)

    await ranch.record(late_claim, structs.replace(claim, received_at=START + 60))

    assert await ranch.get_collar(COW_1) == expected
    assert await ranch.get_progress(first) == {"confirmed": 1, "superseded": 2}


async def test_concurrent_claims_edits_and_contacts_do_not_deadlock(database):
    dev_euis = [f"{index:016X}" for index in range(40)]
    ranch = await RanchDriver(database, "large").create(cows=dev_euis)
    await ranch.save("cows", FENCE_A)
    claims = [await ranch.build_claim(dev_eui) for dev_eui in dev_euis]
    generator = random.Random(1)
    operations = []
    for index in range(10):
        contacts = [build_contact(each, START + index, containment=Containment.ESCAPED) for each in dev_euis]
        operations += [
            ranch.record(*generator.sample(claims, 40)),
            ranch.save(generator.sample(dev_euis, 40), FENCE_B),
            write_contacts(database, generator.sample(contacts, 40)),
            ranch.check_rollouts(),
        ]
    await asyncio.gather(*operations)

    collars = await ranch.list_collars(limit=99)
    assert {(collar.confirmed_version, collar.desired_version) for collar in collars} == {(1, 11)}


async def test_lost_storage_reassigns_the_fence_once(database, ranch):
    await ranch.save("cows", FENCE_A)
    await ranch.acknowledge(COW_1)
    loss = StorageLoss(COW_1, 1, START + 60)
    await asyncio.gather(*(record_storage_loss(database, ranch.id, loss) for _ in range(3)))
    collar = await ranch.get_collar(COW_1)
    assert (collar.confirmed_version, "storage_lost" in collar.flags) == (1, True)
    assert await ranch.list_pending(COW_1) == [(2, FENCE_A)]
    assert (await ranch.load_record(COW_1)).held_fences == ()

    await ranch.acknowledge(COW_1, received_at=START + 120)
    await record_storage_loss(database, ranch.id, loss)
    collar = await ranch.get_collar(COW_1)
    assert (collar.status, "storage_lost" in collar.flags) == ("synced", False)


async def test_lost_storage_reissues_nothing_if_a_new_fence_is_pending(database, ranch):
    await ranch.save("cows", FENCE_A)
    await ranch.acknowledge(COW_1)
    await ranch.save("cows", FENCE_B)
    await record_storage_loss(database, ranch.id, StorageLoss(COW_1, 1, START + 60))
    assert await ranch.list_pending(COW_1) == [(2, FENCE_B)]


@pytest.mark.parametrize("has_confirmed", [True, False])
async def test_versions_that_a_collar_ignores_are_reissued_once(database, ranch, has_confirmed):
    await ranch.save("cows", FENCE_A)
    if has_confirmed:
        await ranch.acknowledge(COW_1)
    await ranch.save("cows", FENCE_B)
    loss = StorageLoss(COW_1, int(has_confirmed), START + 60, spent_version=2, is_new=False)
    await asyncio.gather(*(record_storage_loss(database, ranch.id, loss) for _ in range(3)))
    assert await ranch.list_pending(COW_1) == [(3, FENCE_B)]
    assert ("storage_lost" in (await ranch.get_collar(COW_1)).flags) == has_confirmed


async def test_collar_with_a_receipt_has_been_heard_even_if_its_contact_was_lost(ranch):
    await ranch.save("cows", FENCE_A)
    assert "never_heard" in (await ranch.get_collar(COW_1)).flags
    await ranch.acknowledge(COW_1)
    assert "never_heard" not in (await ranch.get_collar(COW_1)).flags


async def test_lost_storage_reissues_the_current_fence_before_a_scheduled_move(database, ranch):
    await ranch.save("cows", FENCE_A)
    await ranch.acknowledge(COW_1)
    await ranch.save("cows", FENCE_B, activate_at=START + HOUR)
    await record_storage_loss(database, ranch.id, StorageLoss(COW_1, 1, START + 60))
    assert await ranch.list_pending(COW_1) == [(3, FENCE_A), (4, FENCE_B)]


async def test_lost_storage_is_repaired_after_a_late_receipt_from_before_the_loss(database, ranch):
    await ranch.save("cows", FENCE_A)
    await ranch.acknowledge(COW_1)
    await ranch.save("cows", FENCE_B)
    await record_storage_loss(database, ranch.id, StorageLoss(COW_1, 1, START + 60))
    await ranch.acknowledge(COW_1, received_at=START + 30)
    await record_storage_loss(database, ranch.id, StorageLoss(COW_1, 2, START + 90))
    assert await ranch.list_pending(COW_1) == [(3, FENCE_B)]
