"""The gauges behind the alerts CuestaStandbyMissing, CuestaEtcdDegraded and CuestaStoreDiskLow."""

from pyreqwest.client import ClientBuilder

from cuesta.cluster.local import ClusterConfig, LocalCluster
from cuesta.storage.connection.database import Database
from cuesta.storage.connection.replication import fetch_redundancy
from tests.support.node_harness import Harness

METRIC_KEY = ("cuesta_store_streaming_standbys",)
ETCD_METRIC_KEY = ("cuesta_store_healthy_etcd_members",)


async def test_unreplicated_store_has_no_standby_count(database_url):
    async with Database(database_url) as database:
        assert await fetch_redundancy(database) is None


async def test_gauges_drop_when_an_etcd_member_and_a_standby_fail(tmp_path):
    harness = Harness()
    async with (
        LocalCluster(ClusterConfig(tmp_path / "cluster", node_count=1)) as cluster,
        ClientBuilder().build() as harness.http,
    ):
        await harness.wait_for_metric(cluster.nodes[0], METRIC_KEY, 2)
        await harness.wait_for_metric(cluster.nodes[0], ETCD_METRIC_KEY, 3)
        metrics = await harness.get_metrics(cluster.nodes[0])
        assert 0 < metrics["cuesta_store_disk_free_ratio",] < 1
        await cluster.database.etcd_members[0].kill()
        await harness.wait_for_metric(cluster.nodes[0], ETCD_METRIC_KEY, 2)
        await cluster.inject_fault("kill", "database_replica")
        await harness.wait_for_metric(cluster.nodes[0], METRIC_KEY, 1)
