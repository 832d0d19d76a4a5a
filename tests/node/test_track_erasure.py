"""A real node erases the stored track of a transferred collar."""

import time

from cuesta.cluster.tasks import wait_until
from cuesta.schema.collars import CollarTransfer
from tests.support.api import open_database
from tests.support.node_harness import UPLINK_INTERVAL_S, start_harness

_SELECT_ROWS = """
    SELECT FROM recent_positions WHERE ranch_id = $1 UNION ALL SELECT FROM position_blocks WHERE ranch_id = $1
"""


async def test_the_owner_erases_the_positions_of_a_transferred_collar(tmp_path):
    async with (
        start_harness(tmp_path, node_count=1) as harness,
        open_database(harness.cluster.database.url) as database,
    ):
        await harness.wait_until_healthy()
        collar, neighbour = await harness.create_collar(), await harness.create_collar()
        ranch_id, other_id = [(await each.ranch.get_ranch()).id for each in (collar, neighbour)]

        async def is_erased():
            return not await database.fetch(_SELECT_ROWS, ranch_id)

        collar.timestamp = time.time() - UPLINK_INTERVAL_S
        assert await collar.send_uplink() == 204
        await wait_until("the position is stored", lambda: database.fetch(_SELECT_ROWS, ranch_id))
        await collar.ranch.transfer_collar(collar.dev_eui, CollarTransfer(ranch_id=other_id, herd_id="herd"))
        await wait_until("the position is erased", is_erased)
