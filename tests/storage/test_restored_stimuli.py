"""A collar's next counts make up for those that a restore has lost."""

from cuesta.storage.backups.backup import write_backup
from tests.support.api import FLEET_KEY, create_sample_ranch, run_api_in_thread
from tests.support.backups import restore_copy
from tests.support.welfare import report_stimuli


async def test_the_total_is_the_collars_own_again_after_a_restore(create_database, tmp_path):
    with run_api_in_thread(create_database()) as server:
        async with create_sample_ranch(server) as ranch:

            async def get_total():
                total = (await ranch.admin.welfare.get_stimuli()).total
                return total.cue_count, total.pulse_count

            await report_stimuli(ranch, ranch.dev_euis[0], 5, 1)
            await write_backup(ranch.database, tmp_path / "backup", FLEET_KEY)
            await report_stimuli(ranch, ranch.dev_euis[0], 9, 3)
            await restore_copy(ranch.database, tmp_path / "backup")
            assert await get_total() == (5, 1)
            await report_stimuli(ranch, ranch.dev_euis[0], 12, 4)
            assert await get_total() == (12, 4)
