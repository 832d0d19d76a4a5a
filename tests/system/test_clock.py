"""The cell clock skips idle time, and only that."""

import asyncio
import time
from functools import partial

import pytest

from cuesta.simulator.run.clock import CellClock, CellLimiter, run_in_lockstep
from cuesta.simulator.run.deferral import Deferral
from cuesta.simulator.run.probes import SuccessLog
from cuesta.simulator.scenario_loading import load_scenario
from cuesta.simulator.world.event_queue import EventQueue
from cuesta.simulator.world.messages import Webhook


@pytest.fixture
async def clock():
    return CellClock(EventQueue(), handle_output=print, publish_time=lambda *_: None)


async def test_accelerated_clock_skips_sleeps_but_not_requests(clock):
    times_s = []

    async def send_request():
        await clock.sleep_until(3600)
        times_s.append(clock.synchronize())
        await asyncio.sleep(0.2)
        times_s.append(clock.synchronize())

    started_at = time.monotonic()
    clock.start_task(send_request())
    await clock.run_accelerated(7200, CellLimiter(1), is_finished=lambda: not clock.tasks)
    assert 3600 <= times_s[0] <= times_s[1] - 0.2
    assert times_s[1] - 3600 <= time.monotonic() - started_at


async def test_clock_is_stopped_while_it_waits_for_the_limiter(clock):
    limiter = CellLimiter(0)
    run = asyncio.create_task(clock.run_accelerated(100, limiter, is_finished=lambda: False))
    await asyncio.sleep(0.05)
    assert clock.synchronize() == 0
    limiter.release()
    await run
    assert clock.synchronize() == 100


async def test_paced_clock_skips_nothing(clock):
    started_at = time.monotonic()
    clock.start_task(clock.sleep_until(0.2))
    await clock.run_paced(should_stop=lambda: not clock.tasks)
    assert time.monotonic() - started_at >= 0.2


async def test_lockstep_does_not_multiply_latency_and_keeps_clocks_together(clock):
    idle_clock = CellClock(EventQueue(), handle_output=print, publish_time=lambda *_: None)
    times_s = asyncio.get_running_loop().create_future()

    async def send_slow_request():
        await asyncio.sleep(1.2)
        times_s.set_result((clock.synchronize(), idle_clock.synchronize()))

    started_at = time.monotonic()
    clock.start_task(send_slow_request())
    run = asyncio.create_task(run_in_lockstep([clock, idle_clock], max_speed=100))
    busy_time_s, idle_time_s = await times_s
    run.cancel()
    assert busy_time_s <= time.monotonic() - started_at
    assert idle_time_s <= 50  # One step.


async def test_failure_of_a_task_ends_the_run(clock):
    async def raise_error():
        raise LookupError

    clock.start_task(raise_error())
    with pytest.raises(LookupError):
        await clock.run_accelerated(100, CellLimiter(1), is_finished=lambda: False)


async def test_limiter_admits_the_cell_that_is_furthest_behind():
    limiter = CellLimiter(0)
    waiters = {time_s: asyncio.create_task(limiter.acquire(time_s)) for time_s in (30, 10, 20)}
    await asyncio.sleep(0)
    waiters[10].cancel()
    limiter.release()
    await waiters[20]
    assert waiters[30].cancel()


async def test_limiter_admits_no_cell_beyond_its_horizon():
    limiter = CellLimiter(2)
    limiter.set_horizon(15)
    ahead = asyncio.create_task(limiter.acquire(20))
    await limiter.acquire(10)
    await asyncio.sleep(0)
    limiter.release()
    await asyncio.sleep(0)
    assert not ahead.done()
    limiter.set_horizon(20)
    await ahead


async def test_deferred_tasks_start_together_within_their_delay_and_before_any_other_task():
    events, start_times_s = EventQueue(), {}

    async def record_start(name):
        start_times_s[name] = events.time_s

    def handle_webhook(webhook):
        if webhook.dev_eui == "pending":
            clock.start_task(record_start(webhook.dev_eui))
        else:
            clock.defer_task(partial(record_start, webhook.dev_eui), max_delay_s=100)

    async def wake_up():
        await clock.sleep_until(305)
        await record_start("timer")

    for name, time_s in {"a": 101, "b": 102, "c": 201, "pending": 203, "d": 301}.items():
        events.schedule(time_s, events.emit, Webhook(time_s, "", name, "uplink", "", "", b""))
    clock = CellClock(events, handle_webhook, publish_time=lambda *_: None)
    clock.start_task(wake_up())
    await clock.run_accelerated(400, CellLimiter(1), is_finished=lambda: False)
    assert list(start_times_s) == ["a", "b", "c", "pending", "d", "timer"]
    assert 102 < start_times_s["a"] == start_times_s["b"] < 201
    assert 203 <= start_times_s["c"] == start_times_s["pending"]
    assert 301 < start_times_s["d"] < 305


@pytest.mark.parametrize(
    ("name", "overrides", "expected"),
    [
        ("dawn", [], 3),
        ("dawn", ["network_server.rx1_delay_s=1"], 0),
        ("dawn", ["network_server.dialect=chirpstack"], 0),
        ("chaos", [], 0),
    ],
)
def test_webhooks_are_deferred_only_where_rx1_leaves_time(name, overrides, expected):
    assert Deferral.from_scenario(load_scenario(name, overrides)).idle_delay_s == expected


async def test_paced_clock_catches_up_with_its_origin(clock):
    run = asyncio.create_task(
        clock.run_paced(lambda: False, until_s=3600.5, wall_origin=time.monotonic() - 3600)
    )
    await asyncio.sleep(0)
    assert clock.synchronize() >= 3600
    await run


def test_gap_includes_the_interval_in_which_the_fault_started():
    log = SuccessLog()
    for succeeded_at in (0, 50, 50.25, 53.25, 53.5):
        log.record_success(succeeded_at, succeeded_at)
    assert log.get_longest_gap(since=50.4) == 3
