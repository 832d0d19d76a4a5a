import asyncio
from itertools import cycle

import pytest

from cuesta.protocol.fence import NO_FENCE
from cuesta.protocol.tags import ReceiptKind
from cuesta.storage.cooperative.summaries import get_ranch_summary
from cuesta.storage.errors import (
    QueueFullError,
)
from cuesta.storage.operations.reverting import cancel_edit
from cuesta.storage.ranches.ranch_records import put_ranch
from tests.support.storage import (
    COW_1,
    COW_2,
    COWS,
    FENCE_A,
    FENCE_B,
    HOUR,
    START,
    RanchDriver,
)

DEV_EUIS = [f"{index:016X}" for index in range(30)]


@pytest.fixture
async def ranch(database):
    ranch = await RanchDriver(database, "north").create(large=DEV_EUIS, cows=COWS)
    await put_ranch(database, ranch.id, "North", queue_limit=10)
    return ranch


async def get_queue_length(ranch):
    return (await get_ranch_summary(ranch.database, ranch.id, ranch)).queue_length


async def test_edits_fill_the_limit_exactly_and_are_refused_whole(ranch):
    await ranch.save(DEV_EUIS[:8], FENCE_A)
    with pytest.raises(QueueFullError, match="8 collars are waiting, the edit adds 3") as refusal:
        await ranch.save("cows", FENCE_A)
    assert refusal.value.retry_after_s > 0
    assert await ranch.list_pending(COW_1) == []

    await ranch.save(DEV_EUIS[5:10], FENCE_B)
    assert await get_queue_length(ranch) == 10


async def test_concurrent_edits_do_not_exceed_the_limit(ranch, nodes):
    results = await asyncio.gather(
        *(node.save([each], FENCE_A) for node, each in zip(cycle(nodes), DEV_EUIS)), return_exceptions=True
    )
    assert sum(isinstance(result, QueueFullError) for result in results) == 20
    assert await get_queue_length(ranch) == 10


async def test_urgent_edit_is_admitted_below_120_percent(ranch):
    await ranch.save(DEV_EUIS[:12], FENCE_A)
    with pytest.raises(QueueFullError):
        await ranch.save("cows", FENCE_A, urgent=True)
    await ranch.acknowledge(DEV_EUIS[0])
    await ranch.save("cows", FENCE_A, urgent=True)
    assert await get_queue_length(ranch) == 14


async def test_redraw_cancellation_and_removal_are_always_admitted(database, ranch):
    move = await ranch.save("cows", FENCE_A, activate_at=START + HOUR)
    await ranch.acknowledge(*COWS, kind=ReceiptKind.STORED)
    await ranch.save("large", FENCE_A)  # The queue is empty.
    with pytest.raises(QueueFullError):
        await ranch.save("cows", FENCE_B, scheduled_moves="keep")

    await ranch.save("large", FENCE_B)
    await ranch.run(cancel_edit, move.edit_id)
    await ranch.save([COW_1], NO_FENCE)
    assert await get_queue_length(ranch) == 33


async def test_pending_individual_edit_does_not_make_a_herd_edit_a_redraw(ranch):
    await ranch.save(DEV_EUIS[:1], FENCE_A)
    with pytest.raises(QueueFullError):
        await ranch.save("large", FENCE_B)


async def test_collar_leaves_the_queue_after_24_hours_without_progress(ranch):
    await ranch.save("cows", FENCE_A)
    late_claim = await ranch.build_claim(COW_1, received_at=START + 23 * HOUR)
    ranch.now = START + 23 * HOUR
    await ranch.save("cows", FENCE_B)
    await ranch.record(late_claim)
    assert await get_queue_length(ranch) == 3

    ranch.now = START + 25 * HOUR
    assert await get_queue_length(ranch) == 1
    assert await ranch.list_pending(COW_2) == [(2, FENCE_B)]
