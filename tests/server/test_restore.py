"""A restore under a running node."""

from cuesta.cluster.tasks import wait_until
from cuesta.storage.backup import restore_backup, write_backup
from cuesta.storage.database import Database
from tests.support.node_harness import start_harness


async def test_a_collar_with_a_lost_version_converges_on_the_restored_fence(tmp_path):
    backup_path = tmp_path / "backup.zip"
    async with (
        start_harness(tmp_path / "cluster", node_count=1) as harness,
        Database(harness.cluster.database.url) as database,
    ):
        collar = await harness.create_collar()
        await collar.confirm_new_edit()
        expected_fence = collar.firmware.flash.active.fence
        await write_backup(database, backup_path)
        await collar.confirm_new_edit()
        await restore_backup(database, backup_path, replace=True)

        async def is_synced_at_enforced_version():
            assert await collar.send_uplink() == 204
            status = await collar.get_status()
            return (status.status, status.confirmed_version) == (
                "synced",
                collar.firmware.flash.active.version,
            )

        await wait_until("the status matches the collar", is_synced_at_enforced_version)
        assert collar.firmware.flash.active.fence == expected_fence
