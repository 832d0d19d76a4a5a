"""A release across ranches outlives the node that has answered it."""

from cuesta.client.api import CuestaClient
from cuesta.cluster.tasks import run_concurrently, wait_until
from cuesta.schema.collars import CollarRegistration
from cuesta.schema.ranches import RanchRequest
from cuesta.schema.releases import CooperativeReleaseRequest
from cuesta.storage.connection.primary import open_connection
from tests.support.api import allocate_dev_euis
from tests.support.node_harness import start_harness

RANCH_IDS = [f"ranch-{index:02}" for index in range(12)]
LOCKED_IDS = RANCH_IDS[::4]


async def test_another_node_releases_the_ranches_that_were_locked(tmp_path):
    async def create_ranch(ranch_id):
        ranch = harness.client.select_ranch(ranch_id)
        await ranch.put_ranch(RanchRequest(name=ranch_id))
        await ranch.register_collars([CollarRegistration(dev_eui=allocate_dev_euis(1)[0], herd_id="herd")])

    async def count_releases():
        """This reads the database, because a read of the API would apply the release itself."""
        rows = await connection.fetch(
            "SELECT ranch_id, count(*) FROM changes WHERE kind = 'release' GROUP BY 1"
        )
        return dict(map(tuple, rows))

    async def are_released(ranch_ids):
        return await count_releases() == dict.fromkeys(ranch_ids, 1)

    async with start_harness(tmp_path, 2) as harness:
        await run_concurrently(map(create_ranch, RANCH_IDS))
        node = harness.cluster.nodes[0]
        connection = await open_connection(harness.cluster.database.url)
        try:
            await connection.execute("BEGIN; SET LOCAL idle_in_transaction_session_timeout = 0")
            await connection.execute("SELECT FROM ranches WHERE ranch_id = ANY ($1) FOR UPDATE", LOCKED_IDS)
            async with CuestaClient(node.url, harness.cluster.secrets.admin_token) as client:
                release = await client.releases.start_release(CooperativeReleaseRequest(ranch_ids=RANCH_IDS))
            assert set(LOCKED_IDS) <= set(release.pending_ranch_ids)
            async with harness.inject_fault("kill", node):
                free_ids = set(RANCH_IDS).difference(LOCKED_IDS)
                await wait_until("the free ranches are released", lambda: are_released(free_ids))
                await connection.execute("COMMIT")
                await wait_until("all ranches are released", lambda: are_released(RANCH_IDS))
        finally:
            await connection.close()
