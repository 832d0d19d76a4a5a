"""A new database delivers to collars that hold the versions of another one."""

import asyncio

from cuesta.cluster.tasks import wait_until
from cuesta.protocol.collar import Flash
from cuesta.protocol.fence import Assignment
from tests.support.node_harness import start_harness
from tests.support.storage import FENCE_A


async def test_fence_reaches_collars_that_hold_the_same_or_a_higher_version(tmp_path):
    async def deliver_over(foreign_version):
        collar = await harness.create_collar()
        collar.firmware._write_flash(Flash(Assignment(foreign_version, FENCE_A)))
        assert await collar.save_edit() == 1

        async def is_synced():
            await collar.send_uplink()
            return (await collar.get_status()).status == "synced"

        await wait_until("the collar confirms the fence", is_synced)
        assert collar.firmware.flash.active.version == foreign_version + 2  # One version stays free.
        assert collar.firmware.flash.active.fence != FENCE_A

    async with start_harness(tmp_path, node_count=1) as harness, asyncio.timeout(30):
        await asyncio.gather(*map(deliver_over, [1, 37, 900_000]))
