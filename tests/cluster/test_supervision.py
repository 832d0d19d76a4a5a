"""Start-up, restarts and shutdown of a local cluster."""

import errno
import json
import signal
import socket
import sys

import asyncpg
import psutil
import pytest

from cuesta.cluster.local import LocalCluster
from cuesta.cluster.tasks import wait_until
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.programs import find_program
from tests.support.cluster import send_request


async def test_crashed_services_restart_and_the_manifest_follows(create_config):
    async with LocalCluster(create_config(node_count=1)) as cluster:
        old_processes = [process for service in cluster.services for process in service.list_processes()]
        old_pids = {service.pid for service in cluster.services}
        for service in cluster.services:
            service.send_signal(signal.SIGKILL)

        async def have_restarted():
            pids = {service.pid for service in cluster.services}
            readiness = [await service.is_ready() for service in cluster.services]
            return pids.isdisjoint({None, *old_pids}) and all(readiness)

        await wait_until("all services have restarted", have_restarted)
        _, _, body = await send_request(cluster.url)
        assert json.loads(cluster.manifest_path.read_text())["nodes"][0]["pid"] == body["pid"]
        assert not any(process.is_running() for process in old_processes)


async def test_service_restarts_once_although_the_manifest_cannot_be_written(create_config):
    async with LocalCluster(create_config(node_count=1)) as cluster:
        [node] = cluster.nodes
        publish_manifest, attempt_pids = node.on_spawn, []

        def publish_at_third_attempt():
            attempt_pids.append(node.pid)
            if len(attempt_pids) < 3:
                raise OSError(errno.ENOSPC, "No space left on device")
            publish_manifest()

        async def is_published():
            return len(attempt_pids) == 3

        node.on_spawn = publish_at_third_attempt
        node.send_signal(signal.SIGKILL)
        await wait_until("the manifest is written", is_published)
        assert set(attempt_pids) == {json.loads(cluster.manifest_path.read_text())["nodes"][0]["pid"]}


async def test_services_are_unprivileged_and_reachable_only_on_loopback(create_config):
    async with LocalCluster(create_config(node_count=1)) as cluster:
        for service in (*cluster.database.nodes, *cluster.load_balancers):
            assert 0 not in psutil.Process(service.pid).uids()
            port = int(service.endpoint.address.split(":")[1])
            listeners = [
                entry for entry in psutil.net_connections("tcp") if entry.status == psutil.CONN_LISTEN
            ]
            assert {entry.laddr.ip for entry in listeners if entry.laddr.port == port} == {"127.0.0.1"}
        with pytest.raises(asyncpg.InvalidPasswordError):
            await asyncpg.connect(
                cluster.database.url.replace(cluster.secrets.database_password, "incorrect")
            )


async def test_restart_keeps_a_free_port_and_replaces_an_occupied_one(create_config):
    async with LocalCluster(create_config(node_count=1)) as first:
        host, port = first.nodes[0].endpoint.address.split(":")
    with socket.create_server((host, int(port))):
        async with LocalCluster(create_config(node_count=1)) as second:
            assert second.url == first.url
            assert second.nodes[0].url != first.nodes[0].url
            assert second.secrets == first.secrets
    with pytest.raises(ClusterError, match="created with --database-nodes 1, not 3"):
        await LocalCluster(create_config(database_node_count=3)).start()


@pytest.mark.parametrize(
    ("command", "expected_message"),
    [
        ([sys.executable, "-c", "raise SystemExit('invalid region')"], "invalid region"),
        (["/absent"], "cannot execute"),
    ],
)
async def test_startup_failure_quotes_the_log_and_stops_everything(create_config, command, expected_message):
    cluster = LocalCluster(create_config(node_count=1, backend_command=command))
    initial_children = set(psutil.Process().children())
    with pytest.raises(ClusterError, match=f"(?s)backend-0 exited during start-up.*{expected_message}"):
        await cluster.start()
    assert set(psutil.Process().children()) <= initial_children
    assert not cluster.manifest_path.exists()


async def test_configured_program_directory_replaces_the_cache(tmp_path, monkeypatch):
    (tmp_path / "nginx").touch(mode=0o755)
    monkeypatch.setenv("CUESTA_PROGRAM_DIR", f"{tmp_path / 'empty'}:{tmp_path}")
    monkeypatch.setenv("CUESTA_CACHE_DIR", str(tmp_path / "cache"))
    assert await find_program("nginx") == tmp_path / "nginx"
    with pytest.raises(ClusterError, match="no executable named etcd"):
        await find_program("etcd")
    assert not (tmp_path / "cache").exists()
