"""Keeps the collars of several ranches reporting during a fault, and releases them."""

import asyncio
import contextlib

from cuesta.cluster.tasks import wait_until

FAILOVER_TIMEOUT_S = 20  # The longest failover that the manual states.
RANCH_COUNT = 12


async def report_continuously(collar, webhook_url, is_stopped):
    while not is_stopped.is_set():
        await collar.send_uplink(webhook_url)
        await asyncio.sleep(0.1)


async def assert_no_regression(collar, is_stopped):
    confirmed_version = 0
    while not is_stopped.is_set():
        status = await collar.get_status()
        assert confirmed_version <= status.confirmed_version <= collar.firmware.flash.active.version
        confirmed_version = status.confirmed_version
        await asyncio.sleep(0.2)


async def wait_until_confirmed(collar, version):
    async def is_confirmed():
        return (await collar.get_status()).confirmed_version == version

    await wait_until(f"{collar.ranch_id} has confirmed version {version}", is_confirmed)


async def release_ranch(collar, timeout_s=FAILOVER_TIMEOUT_S):
    async with asyncio.timeout(timeout_s):
        version = (await collar.ranch.release_ranch()).version
        await wait_until_confirmed(collar, version)


@contextlib.asynccontextmanager
async def generate_load(harness, collar):
    """Yield `collar` and further ones. No status may regress, and each must finally confirm a new fence."""
    collars = [collar, *[await harness.create_collar() for _ in range(RANCH_COUNT - 1)]]
    await asyncio.gather(*(each.confirm_new_edit() for each in collars))
    webhook_url = harness.cluster.webhook_url
    is_stopped = asyncio.Event()
    async with asyncio.TaskGroup() as group:
        for each in collars:
            group.create_task(report_continuously(each, webhook_url, is_stopped))
            group.create_task(assert_no_regression(each, is_stopped))
        try:
            yield collars
            await harness.wait_until_healthy()
            await asyncio.gather(*[wait_until_confirmed(each, await each.save_edit()) for each in collars])
        finally:
            is_stopped.set()  # pyreqwest can lose a cancellation that races with a response.
