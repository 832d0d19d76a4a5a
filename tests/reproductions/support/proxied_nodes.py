"""An additional node whose links can be cut one at a time."""

import contextlib
import json
import os
import re
import socket
import subprocess
import threading
import time

from tests.reproductions.support.clusters import EXECUTABLE
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import send_request
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.times import wait_until


class TcpProxy:
    """Relays to `target_port` on the loopback interface.

    While it is cut, no byte passes in either direction.
    """

    def __init__(self, target_port):
        self.target_port, self.is_connected = target_port, threading.Event()
        self.is_connected.set()
        self.listener = socket.create_server(("127.0.0.1", 0), backlog=512)
        self.port = self.listener.getsockname()[1]
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            try:
                server = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            for source, destination in ((client, server), (server, client)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.relay_bytes, args=(source, destination), daemon=True).start()

    def inspect_bytes(self, data):
        """Called before `data` is relayed."""

    def finish_bytes(self):
        """Called after bytes were relayed, on the same thread."""

    def relay_bytes(self, source, destination):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                self.inspect_bytes(data)
                self.is_connected.wait()
                destination.sendall(data)
                self.finish_bytes()
        self.is_connected.wait()
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)
        source.close()


class ProxiedNode:
    def __init__(self, process, port_proxy, proxies):
        self.process, self.port_proxy, self.proxies = process, port_proxy, proxies
        self.address, self.url = f"127.0.0.1:{port_proxy.port}", f"http://127.0.0.1:{port_proxy.target_port}"

    def set_database_link(self, is_connected):
        for proxy in self.proxies:
            proxy.is_connected.set() if is_connected else proxy.is_connected.clear()


@contextlib.contextmanager
def start_proxied_node(cluster, proxy_class=TcpProxy):
    """Add a `cuesta serve` node to `cluster`.

    Its database connections and its own port each pass through a proxy.
    """
    proxies = []

    def replace_address(match):
        proxies.append(proxy_class(int(match[1])))
        return f"127.0.0.1:{proxies[-1].port}"

    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
        port_proxy = TcpProxy(port)
    secrets = json.loads((cluster.directory / "data" / "secrets.json").read_text())
    variables = {
        f"CUESTA_{name.upper()}": secrets[name]
        for name in ("admin_token", "webhook_token", "node_token", "fleet_key", "signing_key")
    }
    variables |= {
        "CUESTA_DATABASE_URL": re.sub(
            r"127\.0\.0\.1:(\d+)", replace_address, cluster.descriptor["database_url"]
        ),
        "CUESTA_PORT": str(port),
        "CUESTA_NODE_ADDRESS": f"127.0.0.1:{port_proxy.port}",
        "CUESTA_NETWORK_SERVER": "tts",
        "CUESTA_NETWORK_SERVER_KEY": "NNSXS.mock",
        "CUESTA_NETWORK_SERVER_URL": cluster.mock.url,
    }
    with (cluster.directory / f"node-{port}.log").open("w") as output:
        process = subprocess.Popen(
            [EXECUTABLE, "serve"], env=os.environ | variables, stdout=output, stderr=output
        )
    node = ProxiedNode(process, port_proxy, proxies)
    try:
        assert wait_until(lambda: send_request(node.url, "", "GET", "/readyz")[0] == 200, 90), (
            "the added node did not become ready"
        )
        time.sleep(6)
        yield node
    finally:
        node.set_database_link(True)
        port_proxy.is_connected.set()
        process.terminate()
        process.wait(60)


def create_owned_ranch(cluster, node, protocols=(2, 2)):
    """Return a ranch that `node` owns, and whose collars have confirmed a fence."""
    for _ in range(40):
        ranch = Ranch(cluster, protocols)
        ranch.save_edit(build_paddock(0))
        ranch.wait_until_ready()
        ranch.exchange_frames(3)
        if ranch.call_api("GET", "")["owner"] == node.address:
            return ranch
    raise AssertionError(f"node {node.address} owns none of 40 ranches")
