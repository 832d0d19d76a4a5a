"""A request for the overview of a large fleet has another worker of the node renew the summaries."""

from cuesta.client.api import CuestaClient
from cuesta.cluster.local import ClusterConfig, LocalCluster
from cuesta.cluster.tasks import wait_until
from cuesta.storage.connection.database import Database
from cuesta.storage.cooperative.overview import MAX_LIVE_RANCH_COUNT
from cuesta.storage.ranches.ranch_records import insert_ranch


async def test_reading_the_overview_renews_summaries_that_would_otherwise_last_15_minutes(tmp_path):
    async with (
        LocalCluster(ClusterConfig(tmp_path, node_count=1, database_node_count=1)) as cluster,
        Database(cluster.database.url) as database,
        CuestaClient(cluster.url, cluster.secrets.admin_token) as client,
    ):
        async with database.write(timeout_s=None) as connection:
            for index in range(MAX_LIVE_RANCH_COUNT + 1):
                await insert_ranch(connection, f"ranch-{index}", "La Loma", "UTC")

        async def get_oldest_time():
            dawn = await client.get_dawn()
            return None if dawn.totals.unsummarized_count else dawn.summarized_at

        async def is_renewed():
            return await get_oldest_time() > first_time

        first_time = await wait_until("all ranches are summarized", get_oldest_time)
        await wait_until("the oldest summary is renewed", is_renewed)
