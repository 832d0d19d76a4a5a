"""A node sleeps between batches only while it is busy and nothing waits."""

import asyncio
from types import SimpleNamespace

import pytest

from cuesta.server.webhooks import pacing


@pytest.mark.parametrize(
    ("interval_s", "batch_size", "queue_length", "operation_count", "is_expected_to_sleep"),
    [
        (0.008, 20, 0, 0, True),
        (0.008, 1, 0, 0, False),
        (0.008, 20, 1, 0, False),
        (0.008, 20, 0, 1, False),
        (0, 20, 0, 0, False),
    ],
)
async def test_sleep_conditions(
    monkeypatch, interval_s, batch_size, queue_length, operation_count, is_expected_to_sleep
):
    sleeps_s, clock = [], SimpleNamespace(now=0.0)
    monkeypatch.setattr(pacing, "time", SimpleNamespace(monotonic=lambda: clock.now, sleep=sleeps_s.append))
    pacer = pacing.BatchPacer(
        interval_s, SimpleNamespace(operation_count=operation_count), lambda: queue_length
    )
    for _ in range(100):
        clock.now += 0.006
        pacer.finish_batch(batch_size)
        for _ in range(3):
            await asyncio.sleep(0)
    assert any(sleeps_s) == is_expected_to_sleep
    assert max(sleeps_s, default=0) <= interval_s
