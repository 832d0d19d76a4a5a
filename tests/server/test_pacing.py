"""A busy node delays its batches, and sleeps meanwhile unless other work is in progress."""

import asyncio
from types import SimpleNamespace

import pytest

from cuesta.server.webhooks import pacing


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=0.0, sleeps_s=[])
    monkeypatch.setattr(
        pacing, "time", SimpleNamespace(monotonic=lambda: clock.now, sleep=clock.sleeps_s.append)
    )
    return clock


def schedule_batch(clock, max_interval_s, rate, may_sleep):
    pacer, batch_started = pacing.BatchPacer(max_interval_s, may_sleep), asyncio.Event()
    clock.now += 1
    pacer.record_batch(rate)
    pacer.schedule_batch(batch_started.set)
    return batch_started


@pytest.mark.parametrize(
    ("max_interval_s", "rate", "expected_sleeps_s"),
    [(0.02, 500, [0.02]), (0.02, 8000, [pacing.TARGET_BATCH_SIZE / 8000]), (0.02, 100, []), (0, 500, [])],
)
async def test_the_interval_depends_on_the_rate(clock, max_interval_s, rate, expected_sleeps_s):
    await schedule_batch(clock, max_interval_s, rate, lambda: True).wait()
    assert clock.sleeps_s == pytest.approx(expected_sleeps_s)


async def test_work_in_progress_continues_while_the_batch_is_delayed(clock):
    batch_started = schedule_batch(clock, 0.02, 500, lambda: False)
    await asyncio.sleep(0.01)
    assert not batch_started.is_set()
    clock.now += 0.02
    await batch_started.wait()
    assert clock.sleeps_s == []


@pytest.mark.parametrize("connection_count", [2, 16])
async def test_a_sender_that_waits_for_each_response_keeps_its_rate(clock, connection_count):
    pacer, round_trip_count, round_trip_s = pacing.BatchPacer(0.03, lambda: True), 2000, 0.004
    for _ in range(round_trip_count):
        batch_started = asyncio.Event()
        pacer.schedule_batch(batch_started.set)
        await batch_started.wait()
        clock.now += clock.sleeps_s.pop() if clock.sleeps_s else 0
        pacer.record_batch(connection_count)
        clock.now += round_trip_s
    assert clock.now < 1.1 * round_trip_count * round_trip_s
