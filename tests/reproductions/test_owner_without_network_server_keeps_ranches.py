"""PLAN14, P4, CL2: a release reaches the collars while one node, the database and the network server are
available.

Steps: the owner of a ranch loses only its link to the network server's API. The farmer saves a release.
The collars keep reporting for 45 s.
Expected: the healthy node delivers the release.
Bug: the owner keeps the ranch, and no collar loses its fence.
CONTROL=1: the link stays up.
"""

from types import SimpleNamespace

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.proxied_nodes import TcpProxy, create_owned_ranch, start_proxied_node
from tests.reproductions.support.times import wait_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    proxy = TcpProxy(cluster.mock.server_port)
    proxied_cluster = SimpleNamespace(
        **vars(cluster) | {"mock": SimpleNamespace(url=f"http://127.0.0.1:{proxy.port}")}
    )
    with start_proxied_node(proxied_cluster) as node:
        ranch = create_owned_ranch(cluster, node)
        if not IS_CONTROL:
            proxy.is_connected.clear()
        ranch.call_api("POST", "/release")
        if not wait_until(
            lambda: ranch.exchange_until(lambda: all(each.is_enforcing(None) for each in ranch.animals), 1),
            45,
        ):
            yield (
                "the release has not arrived after 45 s; "
                f"the owner is unchanged: {ranch.call_api('GET', '')['owner'] == node.address}"
            )
        proxy.is_connected.set()


def test_owner_without_network_server_keeps_ranches():
    with start_cluster() as cluster:
        assert_no_violations(find_violations(cluster))
