"""Grazing history and the index of fences through a restore."""

import time

from cuesta.storage.backups.backup import restore_backup, write_backup
from cuesta.storage.grazing.history import fetch_grazing_history
from cuesta.storage.maintenance.retention import prune_history
from tests.support.storage import BULLS, COWS, FENCE_A, FENCE_B, FENCE_D, FLEET_KEY, HOUR


async def test_a_restore_keeps_the_archive_and_marks_the_time_that_it_lost(database, ranch, tmp_path):
    for fence in FENCE_A, FENCE_D, FENCE_A, FENCE_D:
        ranch.now += HOUR
        await ranch.save("cows", fence)
        await ranch.acknowledge(*COWS, received_at=ranch.now)
    await ranch.save("bulls", FENCE_B)
    await ranch.acknowledge(*BULLS, received_at=ranch.now)
    assert (await prune_history(database, 0, ranch.now + HOUR)).edit_count
    await write_backup(database, tmp_path / "backup.zip", FLEET_KEY)
    await ranch.save("cows", FENCE_B)
    await restore_backup(database, tmp_path / "backup.zip", replace=True, fleet_key=FLEET_KEY)
    ranch.now = time.time() + HOUR
    edit = await ranch.save("cows", FENCE_A)
    assert [each["code"] for each in edit.warnings].count("overlaps_herd") == 1
    history = await ranch.read(fetch_grazing_history)
    assert [
        history.is_uncertain(each.started_at, each.ended_at)
        for each in history.occupancies
        if history.herd_ids[each.herd_key] == "cows"
    ] == [False, False, False, True, False]
    assert len(await database.fetch("SELECT FROM herd_fences")) == 2
