"""etcd accepts writes again after its history has exceeded the quota."""

import base64

from cuesta.cluster.local import ClusterConfig, LocalCluster
from cuesta.cluster.services import etcd
from cuesta.cluster.tasks import wait_until
from cuesta.deploy.configuration import render_template
from cuesta.deploy.probes import fetch_json
from tests.support.cluster import RowWriter

QUOTA_BYTES = 2**22


async def test_standby_is_dropped_after_the_history_has_exceeded_the_quota(tmp_path, monkeypatch):
    def render_with_quota(name, **variables):
        return f"{render_template(name, **variables)}\nquota-backend-bytes: {QUOTA_BYTES}\n"

    monkeypatch.setattr(etcd, "render_template", render_with_quota)
    async with LocalCluster(ClusterConfig(tmp_path / "cluster", node_count=0)) as cluster:
        api_url = f"{cluster.database.etcd_members[0].client_url}/v3"
        request = {"key": "AQ==", "value": base64.b64encode(bytes(QUOTA_BYTES // 16)).decode()}

        async def put_until_alarm():
            await fetch_json(cluster.context.http_client, f"{api_url}/kv/put", request)
            status = await fetch_json(cluster.context.http_client, f"{api_url}/maintenance/status", {})
            return "NOSPACE" in str(status.get("errors"))

        async with RowWriter(cluster.database) as writer:
            await wait_until("etcd raises its space alarm", put_until_alarm)
            await cluster.inject_fault("kill", "database_replica")
            await writer.wait_for_commits()
            assert not await writer.find_lost_rows()
