"""Groups are durable, only one owner's change of them counts, and a restore retires them."""

from msgspec import structs

from cuesta.protocol.group_records import GroupRecord, Regrouping
from cuesta.storage.backups.backup import restore_backup, write_backup
from cuesta.storage.delivery.changes import load_ranch
from cuesta.storage.delivery.multicast_groups import delete_retired_group, save_regrouping
from tests.protocol.test_groups import GROUP
from tests.support.storage import COW_1, COW_2, FLEET_KEY, START

FIRST = GroupRecord(structs.replace(GROUP, member_count=2), (COW_1, COW_2), b"digest", "app/device", START)
SECOND = structs.replace(FIRST, group=structs.replace(FIRST.group, address=0xFFFF_FFFF))


async def save_change(ranch, expected=(), retired=(), new=()):
    regrouping = Regrouping(
        frozenset(record.group.address for record in expected),
        frozenset(record.group.address for record in retired),
        tuple(new),
    )
    await save_regrouping(ranch.database, ranch.id, regrouping, START)


async def load_records(ranch):
    return (await load_ranch(ranch.database, ranch.id, bytes(32))).groups.records


async def test_change_of_an_owner_that_has_not_seen_the_present_groups_is_dropped(ranch):
    await save_change(ranch, new=[FIRST])
    await save_change(ranch, new=[SECOND])
    assert await load_records(ranch) == (FIRST,)


async def test_only_a_retired_group_is_deleted(ranch):
    await save_change(ranch, new=[FIRST])
    await save_change(ranch, expected=[FIRST], retired=[FIRST], new=[SECOND])
    assert await load_records(ranch) == (structs.replace(FIRST, is_retired=True), SECOND)
    for record in (FIRST, SECOND):
        await delete_retired_group(ranch.database, record.group.address)
    assert await load_records(ranch) == (SECOND,)


async def test_restore_retires_the_groups_of_the_backup_but_not_later_ones(ranch, tmp_path):
    await save_change(ranch, new=[FIRST])
    await write_backup(ranch.database, tmp_path / "backup.zip", FLEET_KEY)
    await restore_backup(ranch.database, tmp_path / "backup.zip", replace=True, fleet_key=FLEET_KEY)
    await save_change(ranch, new=[SECOND])
    assert [record.is_retired for record in await load_records(ranch)] == [True, False]
