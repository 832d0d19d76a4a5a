"""The gauge behind the alert CuestaStandbyMissing."""

from pyreqwest.client import ClientBuilder

from cuesta.cluster.local import ClusterConfig, LocalCluster
from cuesta.storage.connection.database import Database
from cuesta.storage.connection.replication import count_streaming_standbys
from tests.support.node_harness import Harness

METRIC_KEY = ("cuesta_store_streaming_standbys",)


async def test_unreplicated_store_has_no_standby_count(database_url):
    async with Database(database_url) as database:
        assert await count_streaming_standbys(database) is None


async def test_gauge_drops_when_a_standby_fails(tmp_path):
    harness = Harness()
    async with (
        LocalCluster(ClusterConfig(tmp_path / "cluster", node_count=1)) as cluster,
        ClientBuilder().build() as harness.http,
    ):
        await harness.wait_for_metric(cluster.nodes[0], METRIC_KEY, 2)
        await cluster.inject_fault("kill", "database_replica")
        await harness.wait_for_metric(cluster.nodes[0], METRIC_KEY, 1)
