import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from cuesta.node.runtime import batching
from cuesta.node.runtime.batching import MAX_BATCH_SIZE, MAX_QUEUE_LENGTH, Batcher
from cuesta.node.runtime.ranch_batching import RanchBatcher
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.storage.errors import LockTimeoutError


def create_batcher(batches):
    async def invert_batch(items):
        batches.append(items)
        await asyncio.sleep(0.01)
        return [1 / item for item in items]

    return Batcher(invert_batch, BackgroundTasks(), min_interval_s=0)


async def test_items_that_arrive_during_a_batch_form_the_next_and_equal_keys_share_a_result():
    batches = []
    batcher = create_batcher(batches)
    first = batcher.submit(1, 1)
    while not batches:  # noqa: ASYNC110
        await asyncio.sleep(0)
    results = await asyncio.gather(first, *(batcher.submit(item, item) for item in (1, 2, 4, 2)))
    assert results == [1, 1, 0.5, 0.25, 0.5]
    assert batches == [[1], [2, 4]]


async def test_a_failed_batch_gives_none_and_does_not_stop_later_ones():
    batcher = create_batcher([])
    assert await asyncio.gather(batcher.submit(0, 0), batcher.submit(2, 2)) == [None, None]
    assert await batcher.submit(2, 2) == 0.5


async def test_the_queue_and_each_batch_are_bounded():
    batches = []
    batcher = create_batcher(batches)
    results = await asyncio.gather(*(batcher.submit(key, 1) for key in range(MAX_QUEUE_LENGTH + 1)))
    assert results == [1] * MAX_QUEUE_LENGTH + [None]
    assert max(map(len, batches)) == MAX_BATCH_SIZE


@pytest.mark.parametrize(("duration_s", "expected_pause_s"), [(0.5, 4.5), (2, 3), (5, 0)])
async def test_the_interval_counts_from_the_start_of_a_batch(monkeypatch, duration_s, expected_pause_s):
    clock = SimpleNamespace(now=0)
    sleep = AsyncMock()
    monkeypatch.setattr(batching, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(batching, "asyncio", SimpleNamespace(Future=asyncio.Future, sleep=sleep))

    async def process_batch(items):
        clock.now += duration_s
        return items

    batcher = Batcher(process_batch, BackgroundTasks(), min_interval_s=5)
    for item in range(2):
        await batcher.submit(item, item)
    sleep.assert_awaited_with(expected_pause_s)


async def test_one_locked_ranch_does_not_cause_a_transaction_for_each_other_ranch():
    locked_ranch_ids = {"ranch-7"}
    batches = []
    tasks = BackgroundTasks()

    async def commit_batch(ranch_ids):
        batches.append(ranch_ids)
        if locked_ranch_ids.intersection(ranch_ids):
            raise LockTimeoutError("a row is locked")
        return ranch_ids

    batcher = RanchBatcher(commit_batch, tasks, 0.0)
    ranch_ids = [f"ranch-{index}" for index in range(64)]
    futures = {ranch_id: batcher.submit(ranch_id, ranch_id, ranch_id) for ranch_id in ranch_ids}
    blocked = futures.pop("ranch-7")
    assert await asyncio.gather(*futures.values()) == list(futures)
    assert len([batch for batch in batches if batch != ["ranch-7"]]) <= 12
    locked_ranch_ids.clear()
    assert await blocked == "ranch-7"


async def test_small_batches_grow_only_while_the_queue_is_long():
    batch_sizes = []

    async def process_batch(items):
        batch_sizes.append(len(items))
        return items

    batcher = Batcher(process_batch, BackgroundTasks(), min_interval_s=0.0, max_batch_size=8)
    items = list(range(2000))
    assert await asyncio.gather(*(batcher.submit(item, item) for item in items)) == items
    assert batch_sizes[0] > 3 * 8
    assert max(batch_sizes[-60:]) == 8
