import pytest

from cuesta.storage.errors import (
    ConflictError,
)
from cuesta.storage.maintenance.retention import PruneResult, prune_history
from cuesta.storage.operations.reverting import undo_edit
from cuesta.storage.operations.submissions import Submission
from cuesta.storage.progress.edit_progress import list_edits
from cuesta.storage.registration.registration import (
    retire_collar,
)
from tests.support.storage import (
    COW_1,
    COW_2,
    COW_3,
    COWS,
    FENCE_A,
    FENCE_B,
    FENCE_C,
    HOUR,
    START,
)


async def test_edit_expires_when_all_its_collars_left_it_before_the_cutoff(database, ranch):
    for hours, fence in enumerate((FENCE_A, FENCE_B, FENCE_C)):
        ranch.now = START + hours * HOUR
        await ranch.save("cows", fence, submission=Submission("farmer", f"key {hours}"))
        await ranch.acknowledge(*COWS, received_at=START + hours * HOUR)
        await ranch.check_rollouts()

    assert await prune_history(database, HOUR / 2, ranch.now) == PruneResult(1, 4)
    statuses = await ranch.read(list_edits, limit=9)
    assert [(each.edit.version, each.progress.counts["confirmed"]) for each in statuses] == [(3, 3), (2, 3)]
    for table, row_count in (("versions", 2), ("receipts", 6), ("idempotency_keys", 2)):
        assert len(await database.fetch(f"TABLE {table}")) == row_count

    ranch.now = START + 9 * HOUR
    assert await prune_history(database, HOUR, ranch.now) == PruneResult(0, 2)
    assert (await ranch.get_collar(COW_1)).status == "synced"
    assert (await ranch.run(undo_edit, statuses[0].edit.edit_id)).edits[0].fence == FENCE_B
    with pytest.raises(ConflictError, match="data retention"):
        await ranch.run(undo_edit, statuses[1].edit.edit_id)


async def test_fence_of_a_silent_collar_is_kept_until_it_is_retired(database, ranch):
    await ranch.save("cows", FENCE_A)
    await ranch.acknowledge(*COWS)
    await ranch.save("cows", FENCE_B)
    await ranch.acknowledge(COW_1, COW_2)
    ranch.now = START + 2 * HOUR
    await prune_history(database, HOUR, ranch.now)
    assert len(await database.fetch("SELECT FROM receipts WHERE version = 1")) == 3
    await ranch.run(retire_collar, COW_3)
    ranch.now = START + 4 * HOUR
    await prune_history(database, HOUR, ranch.now)
    assert await database.fetch("SELECT dev_eui FROM receipts WHERE version = 1") == [(COW_3,)]
