"""Planned changes of the set of backend nodes fail no request."""

import asyncio
import collections
import itertools

from pyreqwest.client import ClientBuilder

from cuesta.cluster.local import ClusterConfig, LocalCluster

RANCH_IDS = [f"ranch-{index}" for index in range(8)]
SQUARE = {"type": "Polygon", "coordinates": [[[1, 1], [1.01, 1], [1.01, 1.01], [1, 1.01], [1, 1]]]}


async def test_adding_a_node_and_a_rolling_restart_fail_no_request(tmp_path):
    statuses = collections.Counter()
    stop_requested = asyncio.Event()

    async def send_once(request, token):
        response = await request.bearer_auth(token).build().send()
        statuses[response.status] += 1

    async def send_requests(ranch_id, dev_eui):
        admin_token = cluster.secrets.admin_token
        path = f"/v1/ranches/{ranch_id}"
        collars = {"collars": [{"dev_eui": dev_eui, "herd_id": "cows"}]}
        edit = {"herd_id": "cows", "geometry": SQUARE}
        device_ids = {
            "device_id": "collar",
            "application_ids": {"application_id": "cuesta"},
            "dev_eui": dev_eui,
        }
        webhook = {"end_device_ids": device_ids, "received_at": "2026-01-01T00:00:00Z", "join_accept": {}}
        await send_once(client.put(cluster.url + path).body_json({"name": ranch_id}), admin_token)
        await send_once(client.post(f"{cluster.url}{path}/collars").body_json(collars), admin_token)
        for url in itertools.takewhile(lambda _: not stop_requested.is_set(), itertools.cycle(cluster.urls)):
            await send_once(client.post(f"{url}{path}/edits").body_json(edit), admin_token)
            await send_once(client.get(f"{url}{path}/collars/{dev_eui}"), admin_token)
            for webhook_path in ("/v1/webhooks/tts", f"/v1/webhooks/tts/{ranch_id}"):
                await send_once(
                    client.post(url + webhook_path).body_json(webhook), cluster.secrets.webhook_token
                )
            await asyncio.sleep(0.2)

    config = ClusterConfig(tmp_path, node_count=2, database_node_count=1)
    async with LocalCluster(config) as cluster, ClientBuilder().no_proxy().build() as client:
        senders = asyncio.gather(
            *(send_requests(name, f"{index:016X}") for index, name in enumerate(RANCH_IDS, 1))
        )
        try:
            await cluster.add_node()
            old_pids = {node.pid for node in cluster.nodes}
            await cluster.restart_nodes()
        finally:
            stop_requested.set()
            await senders
        assert len({node.pid for node in cluster.nodes} - old_pids) == 3
    assert statuses.keys() == {200, 201, 204}, statuses


async def test_a_wiped_node_gets_its_certificates_again(tmp_path):
    config = ClusterConfig(tmp_path, node_count=1, database_node_count=1, is_encrypted=True)
    async with LocalCluster(config) as cluster:
        await cluster.recover_fault(await cluster.inject_fault("wipe", "backend"))
        assert await cluster.nodes[0].is_ready()
