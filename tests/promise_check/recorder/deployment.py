"""The cluster under test: three machines, and a fourth node whose links and clock can fail one at a time."""

import contextlib
import os
import shutil
from dataclasses import dataclass
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

from anyio.from_thread import BlockingPortal, start_blocking_portal

from cuesta.cluster.local import ClusterConfig, LocalCluster
from tests.promise_check.recorder.network_servers import ChirpStackServer, MulticastMock, TtsServer
from tests.reproductions.support.chirpstack_mock import ChirpStackMock
from tests.reproductions.support.clusters import Cluster, create_cluster
from tests.reproductions.support.proxied_nodes import ProxiedNode, TcpProxy, start_proxied_node
from tests.reproductions.support.responses import send_request


@dataclass
class Deployment:
    cluster: Cluster
    local_cluster: LocalCluster
    portal: BlockingPortal  # This runs the coroutines of `local_cluster`.
    proxied_node: ProxiedNode
    network_server_proxy: TcpProxy
    clock_path: Path
    servers: tuple  # The default network's server, and the second network's

    def get_other_server(self, server):
        return self.servers[server is self.servers[0]]

    def list_api_urls(self):
        """Return the load balancers, and each node as a client on its side of a partition reaches it."""
        direct_urls = [node.direct_url for node in self.local_cluster.nodes]
        return [*self.local_cluster.urls * 2, *direct_urls, self.proxied_node.url]


def write_clock_offset(clock_path, offset_s):
    temporary_path = clock_path.with_suffix(".new")
    temporary_path.write_text(f"{offset_s:+d}\n")
    temporary_path.replace(clock_path)


def build_clock_variables(faketime_library, clock_path):
    return {
        "LD_PRELOAD": str(faketime_library.resolve(strict=True)),
        "FAKETIME_TIMESTAMP_FILE": str(clock_path),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        "FAKETIME_DISABLE_SHM": "1",
        "NO_FAKE_STAT": "1",
    }


def copy_logs(directory, log_directory):
    log_directory.mkdir(exist_ok=True)
    for path in [*directory.glob("*.log"), *directory.glob("data/logs/*.log")]:
        shutil.copy(path, log_directory)


def add_network(cluster, stack):
    mock = ChirpStackMock()
    stack.callback(mock.shutdown)
    proxy = TcpProxy(int(mock.url.rpartition(":")[2]))
    body = {
        "dialect": "chirpstack",
        "url": f"http://127.0.0.1:{proxy.port}",
        "key": "mock",
        "region": "EU868",
    }
    path = f"/v1/networks/{ChirpStackServer.network_id}?verify=false"
    status, network, _ = send_request(cluster.url, cluster.admin_token, "PUT", path, body)
    assert status == 201, f"PUT {path}: status {status}: {network}"
    return ChirpStackServer(mock, proxy, network["webhook_token"])


@contextlib.contextmanager
def start_deployment(log_directory, faketime_library):
    with (
        create_cluster(MulticastMock) as cluster,
        start_blocking_portal() as portal,
        contextlib.ExitStack() as stack,
    ):
        stack.callback(copy_logs, cluster.directory, log_directory)
        outage_proxy = TcpProxy(cluster.mock.server_port)
        environment = cluster.variables | {
            "CUESTA_NETWORK_SERVER_URL": f"http://127.0.0.1:{outage_proxy.port}"
        }
        config = ClusterConfig(cluster.data_directory, environment=environment, partitionable=True)
        local_cluster = stack.enter_context(portal.wrap_async_context_manager(LocalCluster(config)))
        assert cluster.wait_until_started()
        clock_path = cluster.directory / "clock-offset"
        write_clock_offset(clock_path, 0)
        proxy = TcpProxy(outage_proxy.port)
        proxied_cluster = SimpleNamespace(
            directory=cluster.directory,
            descriptor=cluster.descriptor,
            mock=SimpleNamespace(url=f"http://127.0.0.1:{proxy.port}"),
        )
        variables = build_clock_variables(faketime_library, clock_path) if faketime_library else {}
        with patch.dict(os.environ, variables):
            node = stack.enter_context(start_proxied_node(proxied_cluster))
        default_server = TtsServer(cluster.mock, outage_proxy, cluster.descriptor["webhook_token"])
        servers = default_server, add_network(cluster, stack)
        yield Deployment(cluster, local_cluster, portal, node, proxy, clock_path, servers)
