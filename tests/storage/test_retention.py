import pytest

from cuesta.storage.collars.registration import (
    retire_collar,
)
from cuesta.storage.edits.idempotency import Submission
from cuesta.storage.edits.progress import list_edits
from cuesta.storage.edits.reverts import undo_edit
from cuesta.storage.edits.rollouts import check_rollouts
from cuesta.storage.errors import (
    ConflictError,
)
from cuesta.storage.maintenance.retention import PruneResult, prune_history
from tests.support.storage import (
    COW_1,
    COW_2,
    COW_3,
    COWS,
    FARMER,
    FENCE_A,
    FENCE_B,
    FENCE_C,
    HOUR,
    START,
)


async def test_edit_expires_when_all_its_collars_left_it_before_the_cutoff(database, ranch):
    for hours, fence in enumerate((FENCE_A, FENCE_B, FENCE_C)):
        await ranch.set_time(START + hours * HOUR)
        await ranch.save("cows", fence, submission=Submission("farmer", f"key {hours}"))
        await ranch.acknowledge(*COWS, received_at=START + hours * HOUR)
        await check_rollouts(database, [ranch.id])

    assert await prune_history(database, HOUR / 2) == PruneResult(1, 2)
    statuses = await list_edits(database, ranch.id, limit=9)
    assert [(each.edit.version, each.progress.confirmed) for each in statuses] == [(3, 3), (2, 3)]
    for table, row_count in (("assignments", 6), ("receipts", 6), ("idempotency_keys", 2)):
        assert len(await database.fetch(f"TABLE {table}")) == row_count

    await ranch.set_time(START + 9 * HOUR)
    assert await prune_history(database, HOUR) == PruneResult(1, 1)
    assert (await ranch.get_collar(COW_1)).status == "synced"
    with pytest.raises(ConflictError, match="data retention"):
        await undo_edit(database, ranch.id, FARMER, statuses[0].edit.edit_id)


async def test_fence_of_a_silent_collar_is_kept_until_it_is_retired(database, ranch):
    await ranch.save("cows", FENCE_A)
    await ranch.acknowledge(*COWS)
    await ranch.save("cows", FENCE_B)
    await ranch.acknowledge(COW_1, COW_2)
    await ranch.set_time(START + 2 * HOUR)
    assert (await prune_history(database, HOUR)).edit_count == 0
    await retire_collar(database, ranch.id, COW_3)
    await ranch.set_time(START + 4 * HOUR)
    assert (await prune_history(database, HOUR)).edit_count == 1
