"""A restore under a running node: a collar that holds a lost version keeps it until a farmer's edit."""

import asyncio
from datetime import UTC, datetime

import pytest

from cuesta.cluster.tasks import wait_until
from cuesta.node.commits.contact_writes import WRITE_INTERVAL_S
from cuesta.protocol.collar import Flash
from cuesta.protocol.fence import Assignment
from cuesta.schema.edits import EditRequest
from cuesta.storage.backups.backup import restore_backup, write_backup
from cuesta.storage.connection.database import Database
from cuesta.storage.plans.versions import VERSION_INTERVAL_S
from tests.support.node_harness import start_harness
from tests.support.shapes import make_polygon, make_rectangle
from tests.support.storage import FENCE_A


@pytest.fixture
async def harness(tmp_path):
    async with start_harness(tmp_path / "cluster", node_count=1) as harness:
        yield harness


async def store_new_move(collar):
    geometry = make_polygon(make_rectangle(0, 0, 400, 300), origin=(-4.5, 40.2))
    activate_at = datetime.fromtimestamp(int(collar.timestamp) + 86_400, UTC)
    await collar.ranch.save_edit(EditRequest(herd_id="herd", geometry=geometry, activate_at=activate_at))

    async def is_stored():
        await collar.send_uplink()
        return (await collar.get_status()).status == "stored"

    await wait_until("the collar stores the move", is_stored)


async def get_synced_counts(ranch):
    return (await ranch.get_ranch()).synced_count, (await ranch.get_herd("herd")).synced_count


@pytest.mark.parametrize("is_pending_in_backup", [False, True])
@pytest.mark.parametrize("is_scheduled", [False, True])
async def test_collar_keeps_a_lost_version_until_the_next_edit(
    harness, tmp_path, is_pending_in_backup, is_scheduled
):
    collar = await harness.create_collar()
    await collar.confirm_new_edit()
    if is_pending_in_backup:
        await collar.save_edit()
    fleet_key = bytes.fromhex(harness.cluster.secrets.fleet_key)
    async with Database(harness.cluster.database.url) as database:
        await write_backup(database, tmp_path / "backup.zip", fleet_key)
        await (store_new_move(collar) if is_scheduled else collar.confirm_new_edit())
        await restore_backup(database, tmp_path / "backup.zip", replace=True, fleet_key=fleet_key)
    expected_flash = collar.firmware.flash
    harness.queue_requests.clear()

    async def is_flagged():
        assert await collar.send_uplink() == 204
        await asyncio.sleep(2 * WRITE_INTERVAL_S)
        return (await collar.get_status()).flags == ["unknown_version"]

    await asyncio.sleep(VERSION_INTERVAL_S)  # The node reloads the ranch, which gains one usable version.
    async with asyncio.timeout(15):
        await wait_until("the collar is flagged", is_flagged)
    assert await collar.send_uplink() == 204
    status = await collar.get_status()
    assert (status.status, status.probable_cause) == ("pending", "unknown_version")
    assert [each.dev_eui async for each in collar.ranch.list_collars(unconfirmed=True)] == [collar.dev_eui]
    assert await get_synced_counts(collar.ranch) == (0, 0)
    assert b"synced" not in await collar.ranch.export_status()
    assert collar.firmware.flash == expected_flash
    assert not any(request.items for request in harness.queue_requests)

    await collar.confirm_new_edit()
    for body in reversed(collar.sent_bodies):
        assert (await harness.post(harness.cluster.url + collar.path, body)).status == 204
    await asyncio.sleep(2 * WRITE_INTERVAL_S)
    status = await collar.get_status()
    assert (status.status, status.flags) == ("synced", [])
    assert await get_synced_counts(collar.ranch) == (1, 1)
    assert collar.firmware.flash.stored is None


async def test_only_a_farmers_edit_replaces_a_version_that_an_earlier_restore_issued(harness, tmp_path):
    """Another restored database can have run ahead of the ceiling from which this one continues."""

    async def deliver_over(collar, lost_version, is_reported_first):
        collar.firmware._write_flash(Flash(Assignment(lost_version, FENCE_A)))
        for _ in range(5 * is_reported_first):
            await collar.send_uplink()
            await asyncio.sleep(1)
            assert collar.firmware.flash.active.version == lost_version
        version = await collar.save_edit()
        assert (version > lost_version) == is_reported_first

        async def is_synced():
            await collar.send_uplink()
            return (await collar.get_status()).status == "synced"

        await wait_until("the collar confirms the fence", is_synced)
        assert collar.firmware.flash.active.version == lost_version + 2
        assert collar.firmware.flash.active.fence != FENCE_A

    collars = [await harness.create_collar() for _ in range(3)]
    for collar in collars:
        await collar.confirm_new_edit()
    fleet_key = bytes.fromhex(harness.cluster.secrets.fleet_key)
    async with Database(harness.cluster.database.url) as database:
        await write_backup(database, tmp_path / "backup.zip", fleet_key)
        await restore_backup(database, tmp_path / "backup.zip", replace=True, fleet_key=fleet_key)
        [[floor]] = await database.fetch("SELECT version_floor FROM installation")
    async with asyncio.timeout(40):
        await asyncio.gather(
            *map(deliver_over, collars, [floor + 1, floor + 120, floor + 120], [False, False, True])
        )
