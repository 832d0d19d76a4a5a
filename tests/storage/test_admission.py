"""The order in which transactions get connections, and how a slow primary limits them."""

import asyncio
from types import SimpleNamespace

import pytest

from cuesta.storage.connection import admission
from cuesta.storage.connection.admission import AdmissionQueue, WorkClass

BASELINE_S = 0.004


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(admission, "time", clock)
    return clock


def record_delay(queue, clock, delay_s, duration_s):
    for _ in range(2 * duration_s):
        clock.now += 0.5
        queue.record_commit_time(BASELINE_S + delay_s)


async def request_slots(queue, *work_classes):
    requests = [asyncio.create_task(queue.acquire(work_class, None)) for work_class in work_classes]
    await run_timers()
    return requests


async def run_timers():
    for _ in range(3):
        await asyncio.sleep(0.01)


async def test_one_connection_is_reserved_for_urgent_work():
    requests = await request_slots(AdmissionQueue(3), *[WorkClass.NORMAL] * 3, *[WorkClass.URGENT] * 2)
    assert [request.done() for request in requests] == [True, True, False, True, False]


async def test_a_released_connection_goes_to_the_highest_class():
    queue = AdmissionQueue(1)
    slot = await queue.acquire(WorkClass.NORMAL, None)
    requests = set(await request_slots(queue, *reversed(WorkClass)))
    order = []
    while requests:
        queue.release(slot)
        [granted], requests = await asyncio.wait(requests, return_when=asyncio.FIRST_COMPLETED)
        slot = granted.result()
        order.append(slot.work_class)
    assert order == list(WorkClass)


@pytest.mark.parametrize("is_granted_first", [True, False])
async def test_a_cancelled_request_leaves_no_slot_occupied(is_granted_first):
    queue = AdmissionQueue(1)
    slot = await queue.acquire(WorkClass.NORMAL, None)
    cancelled, successor = await request_slots(queue, WorkClass.NORMAL, WorkClass.NORMAL)
    steps = [cancelled.cancel, lambda: queue.release(slot)]
    for step in reversed(steps) if is_granted_first else steps:
        step()
    await run_timers()
    assert (cancelled.cancelled(), successor.done()) == (True, True)


@pytest.mark.parametrize(
    ("delay_s", "throttled_classes"),
    [
        (0.03, []),
        (0.058, [WorkClass.BACKGROUND]),
        (0.2, [WorkClass.NORMAL, WorkClass.READ, WorkClass.BACKGROUND]),
    ],
)
def test_the_lowest_classes_are_throttled_first_and_all_recover(clock, delay_s, throttled_classes):
    queue = AdmissionQueue(5)
    record_delay(queue, clock, 0, duration_s=1)
    record_delay(queue, clock, delay_s, duration_s=5)
    assert list(filter(queue.is_throttled, WorkClass)) == throttled_classes
    record_delay(queue, clock, 0, duration_s=4)
    assert not any(map(queue.is_throttled, WorkClass))


def test_a_primary_that_is_always_slow_throttles_nothing(clock):
    queue = AdmissionQueue(5)
    record_delay(queue, clock, 0.2, duration_s=10)
    assert not any(map(queue.is_throttled, WorkClass))


async def test_a_throttled_class_pauses_between_transactions_but_waits_for_no_blocked_one(clock):
    queue = AdmissionQueue(5)
    record_delay(queue, clock, 0, duration_s=1)
    record_delay(queue, clock, 0.2, duration_s=5)
    first, second, third, urgent = await request_slots(queue, *[WorkClass.NORMAL] * 3, WorkClass.URGENT)
    assert urgent.done()
    clock.now += 0.1
    queue.release(first.result())
    for step_s, expected in [(0.05, (False, False)), (0.1, (True, False)), (0.6, (True, True))]:
        clock.now += step_s
        await run_timers()
        assert (second.done(), third.done()) == expected


def test_only_limited_work_asks_for_a_new_measurement(clock):
    queue = AdmissionQueue(5)
    assert not any(map(queue.needs_sample, WorkClass))
    clock.now += 2
    assert set(filter(queue.needs_sample, WorkClass)) == set(WorkClass) - {WorkClass.URGENT}
