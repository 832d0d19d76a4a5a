import pytest

from cuesta.domain.editing import ScheduledMoveError
from cuesta.protocol.tags import ReceiptKind
from cuesta.storage.operations.reverting import cancel_edit, undo_edit
from cuesta.storage.progress.edit_progress import fetch_edit_status, list_collar_progress
from cuesta.storage.progress.herd_states import fetch_herds
from tests.support.storage import (
    COW_1,
    COW_2,
    COW_3,
    COWS,
    FENCE_A,
    FENCE_B,
    FENCE_C,
    FENCE_D,
    HOUR,
    START,
)

MORNING, NOON, EVENING = (START + hours * HOUR for hours in (6, 12, 18))


@pytest.fixture
async def move(ranch):
    """Provide version 2, stored by COW_1. The herd has confirmed FENCE_A as version 1."""
    await ranch.save("cows", FENCE_A)
    await ranch.acknowledge(*COWS)
    move = await ranch.save("cows", FENCE_B, activate_at=NOON)
    await ranch.acknowledge(COW_1, kind=ReceiptKind.STORED)
    return move


async def test_stored_fence_is_synced_only_after_its_activation_is_acknowledged(ranch, move):
    ranch.now = EVENING
    collar = await ranch.get_collar(COW_1)
    assert (collar.status, collar.stored_version, collar.confirmed_version) == ("stored", 2, 1)
    await ranch.acknowledge(COW_1)
    assert (await ranch.get_collar(COW_1)).status == "synced"


async def test_later_move_follows_and_a_move_at_the_same_time_replaces(database, ranch, move):
    await ranch.save("cows", FENCE_C, activate_at=EVENING)
    redraw = await ranch.save("cows", FENCE_D, activate_at=EVENING)
    assert await ranch.list_pending(COW_1) == [(2, FENCE_B), (4, FENCE_D)]

    ranch.now = NOON
    [herd] = await ranch.read(fetch_herds, ["cows"])
    assert [each.edit_id for each in (herd.due_move, *herd.pending_moves)] == [move.edit_id, redraw.edit_id]


async def test_move_does_not_displace_an_undelivered_fence(ranch):
    await ranch.save("cows", FENCE_A)
    await ranch.save("cows", FENCE_B, activate_at=NOON)
    assert await ranch.list_pending(COW_1) == [(1, FENCE_A), (2, FENCE_B)]


@pytest.mark.parametrize("activate_at", [None, MORNING])
async def test_earlier_edit_must_cancel_or_keep_the_move(database, ranch, move, activate_at):
    with pytest.raises(ScheduledMoveError, match=move.edit_id):
        await ranch.save("cows", FENCE_C, activate_at=activate_at)

    await ranch.save([COW_1], FENCE_C, activate_at=activate_at, scheduled_moves="keep")
    await ranch.save([COW_2], FENCE_C, activate_at=activate_at, scheduled_moves="cancel")

    assert await ranch.list_pending(COW_1) == [(3, FENCE_C), (4, FENCE_B)]
    assert await ranch.list_pending(COW_2) == [(5, FENCE_C)]
    assert await ranch.list_pending(COW_3) == [(2, FENCE_B)]
    progress = (await ranch.read(fetch_edit_status, move.edit_id)).progress
    assert (progress.versions, progress.counts) == ({2, 4}, {"pending": 2, "superseded": 1})


async def test_cancellation_reassigns_current_fences_and_keeps_other_moves(database, ranch, move):
    await ranch.save("cows", FENCE_C, activate_at=EVENING)
    await ranch.save([COW_3], FENCE_D, scheduled_moves="keep")
    await ranch.run(cancel_edit, move.edit_id)
    assert await ranch.list_pending(COW_1) == [(7, FENCE_A), (9, FENCE_C)]
    assert await ranch.list_pending(COW_3) == [(8, FENCE_D), (9, FENCE_C)]


async def test_collars_may_still_switch_until_they_confirm_the_cancellation(database, ranch, move):
    async def list_switching():
        rows = await ranch.read(list_collar_progress, move.edit_id, may_still_switch=True, limit=9)
        return [row.dev_eui for row in rows]

    assert await list_switching() == []
    await ranch.run(undo_edit, move.edit_id)
    assert await list_switching() == COWS
    await ranch.acknowledge(COW_2, COW_3)
    assert await list_switching() == [COW_1]


async def test_undo_of_a_kept_move_restores_the_fence_saved_before_it(database, ranch, move):
    await ranch.save("cows", FENCE_C, scheduled_moves="keep")
    ranch.now = NOON
    [undo] = (await ranch.run(undo_edit, move.edit_id)).edits
    assert await ranch.list_pending(COW_1) == [(undo.version, FENCE_C)]


async def test_undo_never_restores_a_cancelled_move(database, ranch, move):
    second_move = await ranch.save("cows", FENCE_C, activate_at=EVENING)
    await ranch.run(cancel_edit, move.edit_id)
    ranch.now = EVENING
    await ranch.save("cows", FENCE_D, activate_at=EVENING + HOUR)
    [undo] = (await ranch.run(undo_edit, second_move.edit_id, "cancel")).edits
    assert await ranch.list_pending(COW_1) == [(undo.version, FENCE_A)]
