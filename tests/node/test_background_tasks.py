"""A ranch whose background work keeps failing is counted and logged, and holds up no other ranch."""

import asyncio

from cuesta.cluster.tasks import wait_until
from cuesta.node.runtime.ranch_slots import RanchSlots
from cuesta.storage.connection.database import Database
from tests.support.node_harness import start_harness


async def test_failing_rollout_checks_are_reported_and_other_ranches_get_their_events(tmp_path):
    async with (
        start_harness(tmp_path, node_count=1) as harness,
        Database(harness.cluster.database.url) as database,
    ):
        [node] = harness.cluster.nodes
        failing = await harness.create_collar()
        healthy = await harness.create_collar()
        async with database.write() as connection:
            await connection.execute(f"""
                CREATE FUNCTION fail() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE query_canceled; END';
                CREATE TRIGGER fail BEFORE INSERT ON events
                FOR EACH ROW WHEN (NEW.ranch_id = '{failing.ranch_id}') EXECUTE FUNCTION fail()
            """)
        await failing.confirm_new_edit()
        await healthy.confirm_new_edit()

        async def has_event_and_failure():
            failure_count = (await harness.get_metrics(node)).get(
                ("cuesta_task_failures_total", "check_rollouts")
            )
            return failure_count and [event async for event in healthy.ranch.list_events()]

        await asyncio.wait_for(wait_until("the healthy ranch has its event", has_event_and_failure), 30)
        [line, *_] = (line for line in node.log_path.read_text().splitlines() if "task_failed" in line)
        assert failing.ranch_id in line


async def test_blocked_retries_leave_the_slots_of_other_ranches_free():
    slots = RanchSlots()

    async def run_work(ranch_id, duration_s):
        async with slots.acquire(ranch_id):
            await asyncio.sleep(duration_s)
            if ranch_id != "healthy":
                raise TimeoutError

    await asyncio.gather(*(run_work(ranch_id, 0) for ranch_id in "abcd"), return_exceptions=True)
    retries = [asyncio.create_task(run_work(ranch_id, 600)) for ranch_id in "abcd"]
    await asyncio.wait_for(run_work("healthy", 0), 10)
    assert slots.failing_ranch_ids == set("abcd")
    for retry in retries:
        retry.cancel()
