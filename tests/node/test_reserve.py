"""A node behind ChirpStack, whose airtime reserve the database does not grant at once."""

from cuesta.cluster.tasks import wait_until
from tests.support.cluster import connect_database
from tests.support.node_harness import start_harness


async def test_a_node_starts_without_its_reserve_and_obtains_it_later(tmp_path):
    async with (
        start_harness(tmp_path, 1, settings={"CUESTA_NETWORK_SERVER": "chirpstack"}) as harness,
        connect_database(harness.cluster.database.url) as connection,
    ):
        [node] = harness.cluster.nodes
        async with harness.inject_fault("kill", node):
            await connection.execute("DELETE FROM airtime_reserves")
            await connection.execute("BEGIN; LOCK airtime_reserves")
        await harness.wait_until_healthy()
        await harness.create_collar()
        await connection.execute("COMMIT")
        query = "SELECT fraction > 0 FROM airtime_reserves"
        await wait_until("the node has a share", lambda: connection.fetchval(query))
