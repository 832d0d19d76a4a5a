import random
import time

import pytest

from cuesta.protocol.records import StorageLoss
from cuesta.protocol.tags import ReceiptKind
from cuesta.storage.collars.claims import record_storage_loss
from cuesta.storage.edits.admission import Target
from cuesta.storage.edits.edit_records import EditDraft
from cuesta.storage.edits.herds import get_herd
from cuesta.storage.edits.progress import Progress, get_edit, list_collar_progress
from cuesta.storage.edits.reverts import cancel_edit, undo_edit
from cuesta.storage.edits.saving import save_edits
from cuesta.storage.errors import (
    ConflictError,
    ScheduledMoveError,
)
from tests.support.storage import (
    BULLS,
    COW_1,
    COW_2,
    COW_3,
    COWS,
    FARMER,
    FENCE_A,
    FENCE_B,
    FENCE_C,
    FENCE_D,
    HOUR,
    SPARE,
    START,
    build_fence,
)

MORNING, NOON, EVENING = (START + hours * HOUR for hours in (6, 12, 18))


@pytest.fixture
async def move(ranch):
    """Version 2, stored by COW_1. The herd has confirmed FENCE_A as version 1."""
    await ranch.save("cows", FENCE_A)
    await ranch.acknowledge(*COWS)
    move = await ranch.save("cows", FENCE_B, activate_at=NOON)
    await ranch.acknowledge(COW_1, kind=ReceiptKind.STORED)
    return move


async def test_stored_fence_is_synced_only_after_its_activation_is_acknowledged(ranch, move):
    await ranch.set_time(EVENING)
    collar = await ranch.get_collar(COW_1)
    assert (collar.status, collar.stored_version, collar.confirmed_version) == ("stored", 2, 1)
    await ranch.acknowledge(COW_1)
    assert (await ranch.get_collar(COW_1)).status == "synced"


async def test_later_move_follows_and_a_move_at_the_same_time_replaces(database, ranch, move):
    await ranch.save("cows", FENCE_C, activate_at=EVENING)
    redraw = await ranch.save("cows", FENCE_D, activate_at=EVENING)
    assert await ranch.list_pending(COW_1) == [(2, FENCE_B), (4, FENCE_D)]

    await ranch.set_time(NOON)
    herd = await get_herd(database, ranch.id, "cows")
    assert [herd.current_edit.edit, *(each.edit for each in herd.scheduled_edits)] == [move, redraw]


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
    status = await get_edit(database, ranch.id, move.edit_id)
    assert (status.versions, status.progress) == ([2, 4], Progress(pending=2, superseded=1))


async def test_cancellation_reassigns_current_fences_and_keeps_other_moves(database, ranch, move):
    await ranch.save("cows", FENCE_C, activate_at=EVENING)
    await ranch.save([COW_3], FENCE_D, scheduled_moves="keep")
    await cancel_edit(database, ranch.id, FARMER, move.edit_id)
    assert await ranch.list_pending(COW_1) == [(7, FENCE_A), (8, FENCE_C)]
    assert await ranch.list_pending(COW_3) == [(9, FENCE_D), (10, FENCE_C)]


async def test_collars_may_still_switch_until_they_confirm_the_cancellation(database, ranch, move):
    async def list_switching():
        rows = await list_collar_progress(database, ranch.id, move.edit_id, may_still_switch=True, limit=9)
        return [row.dev_eui for row in rows]

    assert await list_switching() == []
    await undo_edit(database, ranch.id, FARMER, move.edit_id)
    assert await list_switching() == COWS
    await ranch.acknowledge(COW_2, COW_3)
    assert await list_switching() == [COW_1]


async def test_confirmed_activation_ends_the_move_although_the_ranch_clock_lags(database, ranch, move):
    await ranch.acknowledge(COW_1)
    with pytest.raises(ConflictError, match="not a pending scheduled move"):
        await cancel_edit(database, ranch.id, FARMER, move.edit_id)
    await ranch.save("cows", FENCE_C)
    assert await ranch.list_pending(COW_2) == [(3, FENCE_C)]


@pytest.fixture
async def prematurely_due_move(ranch):
    """Version 2, which is due in an hour. The ranch clock is two hours ahead."""
    await ranch.save("cows", FENCE_A)
    await ranch.acknowledge(*COWS)
    move = await ranch.save("cows", FENCE_B, activate_at=int(time.time()) + HOUR)
    await ranch.acknowledge(COW_1, kind=ReceiptKind.STORED)
    await ranch.set_time(move.activate_at + HOUR)
    return move


async def test_ranch_clock_alone_does_not_end_a_move(database, ranch, prematurely_due_move):
    with pytest.raises(ScheduledMoveError):
        await ranch.save("cows", FENCE_C)
    await ranch.save("cows", FENCE_C, scheduled_moves="keep")
    assert await ranch.list_pending(COW_1) == [(3, FENCE_C), (4, FENCE_B)]
    herd = await get_herd(database, ranch.id, "cows")
    assert [each.edit for each in herd.scheduled_edits] == [prematurely_due_move]

    await cancel_edit(database, ranch.id, FARMER, prematurely_due_move.edit_id)
    assert await ranch.list_pending(COW_1) == [(5, FENCE_C)]


async def test_ranch_clock_alone_does_not_expire_the_current_fence(database, ranch, prematurely_due_move):
    await ranch.register(cows=[SPARE])
    assert await ranch.list_pending(SPARE) == [(3, FENCE_A), (4, FENCE_B)]
    await record_storage_loss(database, ranch.id, StorageLoss(COW_1, 1, START + 60))
    assert await ranch.list_pending(COW_1) == [(5, FENCE_A), (6, FENCE_B)]


async def test_confirmed_activation_corroborates_the_ranch_clock(database, ranch, prematurely_due_move):
    await ranch.acknowledge(COW_1)
    assert (await get_herd(database, ranch.id, "cows")).current_edit.edit == prematurely_due_move
    await ranch.save([COW_2], FENCE_C)
    assert await ranch.list_pending(COW_2) == [(3, FENCE_C)]


async def test_transit_move_saves_both_edits(database, ranch):
    drafts = [
        EditDraft(kind="transit", fence=FENCE_A),
        EditDraft(kind="fence", fence=FENCE_B, activate_at=NOON),
    ]
    await save_edits(database, ranch.id, FARMER, Target(herd_id="cows", expected_version=0), drafts)
    assert await ranch.list_pending(COW_1) == [(1, FENCE_A), (2, FENCE_B)]


@pytest.mark.parametrize("seed", range(3))
async def test_random_edits_match_a_timetable_per_collar(ranch, seed):
    generator = random.Random(seed)
    timetables = {dev_eui: {} for dev_eui in COWS + BULLS}
    for size in range(1, 30):
        target = generator.choice(["cows", generator.sample(COWS, 1), generator.sample(COWS, 2)])
        start = generator.choice([0, MORNING, NOON, EVENING])
        policy = generator.choice(["keep", "keep", "cancel"])
        await ranch.save(target, build_fence(size), activate_at=start or None, scheduled_moves=policy)
        for dev_eui in COWS if target == "cows" else target:
            kept = {
                key: fence for key, fence in timetables[dev_eui].items() if key < start or policy == "keep"
            }
            timetables[dev_eui] = kept | {start: build_fence(size)}

        for record in (await ranch.load_changes()).collars:
            versions = [each.version for each in record.assignments]
            assert versions == sorted(set(versions))
            actual = [(each.activate_at or 0, each.fence) for each in record.assignments]
            assert actual == sorted(timetables[record.dev_eui].items())


async def test_undo_of_a_kept_move_restores_the_fence_saved_before_it(database, ranch, move):
    await ranch.save("cows", FENCE_C, scheduled_moves="keep")
    await ranch.set_time(NOON)
    [undo] = await undo_edit(database, ranch.id, FARMER, move.edit_id)
    assert await ranch.list_pending(COW_1) == [(undo.version, FENCE_C)]


async def test_undo_never_restores_a_cancelled_move(database, ranch, move):
    second_move = await ranch.save("cows", FENCE_C, activate_at=EVENING)
    await cancel_edit(database, ranch.id, FARMER, move.edit_id)
    await ranch.set_time(EVENING)
    await ranch.save("cows", FENCE_D, activate_at=EVENING + HOUR)
    [undo] = await undo_edit(database, ranch.id, FARMER, second_move.edit_id, "cancel")
    assert await ranch.list_pending(COW_1) == [(undo.version, FENCE_A)]
