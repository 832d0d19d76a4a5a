"""Groups are durable, only one owner's change of them counts, and a restore retires them."""

import asyncio

from msgspec import structs

from cuesta.protocol.group_records import GroupRecord, Regrouping
from cuesta.protocol.v3.membership import SENDER_COUNT, Group
from cuesta.storage.backups.backup import restore_backup, write_backup
from cuesta.storage.delivery.changes import load_ranch
from cuesta.storage.delivery.multicast_groups import (
    delete_retired_group,
    lease_sender_indices,
    save_regrouping,
    save_session_periods,
)
from tests.support.simulated_group import SCHEDULE
from tests.support.storage import COW_1, COW_2, FLEET_KEY, START

GROUP = Group(5, 0x01AB_CDEF, bytes(range(16)), SCHEDULE, 869_525_000, 9, 20)
FIRST = GroupRecord(GROUP, (COW_1,), (b"digest",), "app/device", START)
SECOND = structs.replace(FIRST, group=structs.replace(GROUP, address=0xFFFF_FFFF))


async def save_change(ranch, expected=(), retired=(), new=(), extended=()):
    regrouping = Regrouping(
        {record.group.address: len(record.dev_euis) for record in expected},
        frozenset(record.group.address for record in retired),
        tuple(new),
        tuple(extended),
    )
    await save_regrouping(ranch.database, ranch.id, regrouping, START)


async def load_records(ranch):
    return (await load_ranch(ranch.database, ranch.id, bytes(32))).groups.records


async def lease_index(ranch, starts_at=START):
    leases = await lease_sender_indices(ranch.database, [GROUP.address], starts_at, starts_at + 900)
    return leases[GROUP.address].sender_index if leases else None


async def test_change_of_an_owner_that_has_not_seen_the_present_groups_is_dropped(ranch):
    await save_change(ranch, new=[FIRST])
    await save_change(ranch, new=[SECOND])
    assert await load_records(ranch) == (FIRST,)


async def test_two_owners_cannot_give_one_index_to_two_collars(ranch):
    await save_change(ranch, new=[FIRST])
    records = [
        structs.replace(FIRST, dev_euis=(COW_1, dev_eui), key_digests=(b"digest", b"other"))
        for dev_eui in (COW_2, "F" * 16)
    ]
    for record in records:
        await save_change(ranch, expected=[FIRST], extended=[record])
    assert await load_records(ranch) == (records[0],)


async def test_only_a_retired_group_is_deleted(ranch):
    await save_change(ranch, new=[FIRST])
    await save_session_periods(ranch.database, GROUP.address, frozenset({7, 8}))
    await save_change(ranch, expected=[FIRST], retired=[FIRST], new=[SECOND])
    retired = structs.replace(FIRST, session_periods=frozenset({7, 8}), is_retired=True)
    assert await load_records(ranch) == (retired, SECOND)
    for record in (FIRST, SECOND):
        await delete_retired_group(ranch.database, record.group.address)
    assert await load_records(ranch) == (SECOND,)


async def test_simultaneous_owners_never_get_the_same_sender_index(ranch):
    await save_change(ranch, new=[FIRST])
    indices = await asyncio.gather(*(lease_index(ranch) for _ in range(20)))
    assert sorted(index for index in indices if index is not None) == list(range(SENDER_COUNT))
    assert [await lease_index(ranch, START + delay_s) for delay_s in (-5000, 899, 900)] == [None, None, 0]


async def test_restore_retires_the_groups_of_the_backup_but_not_later_ones(ranch, tmp_path):
    await save_change(ranch, new=[FIRST])
    await write_backup(ranch.database, tmp_path / "backup.zip", FLEET_KEY)
    assert await lease_index(ranch) == 0
    await restore_backup(ranch.database, tmp_path / "backup.zip", replace=True, fleet_key=FLEET_KEY)
    await save_change(ranch, new=[SECOND])
    assert [record.is_retired for record in await load_records(ranch)] == [True, False]
    assert await lease_index(ranch) is None
