"""Deployments whose hosts are described in hosts.toml."""

import re
import shlex
import shutil
import socket
from pathlib import Path

import msgspec
import pytest

from cuesta.deploy.errors import ClusterError
from cuesta.deploy.files import read_environment
from cuesta.deploy.hosts.installation import validate_host_directory
from cuesta.deploy.hosts.layout import DATABASE_START_PATH
from cuesta.deploy.hosts.rendering import remove_added_host, write_deployment
from tests.cluster.test_deployment import HOSTS, read_files, write_key_pair

MANUAL_PATH = Path(__file__).parents[2] / "docs/operator/large-deployments.md"
OWN_URL = "CUESTA_DATABASE_URL=postgresql://cuesta:secret@db.internal/cuesta?sslmode=verify-full"
NO_API = "--api-workers", "0", "--load-balancer-urls="
SIZE = {"cores": 8, "memory_gib": 32}
DATABASE_HOSTS = [{"name": address, "database": True} for address in HOSTS]
NODE_HOSTS = [
    {"name": f"node{index}", "address": f"127.0.2.{index}", "nodes": 3, "api_nodes": 1} for index in (1, 2)
]
BALANCER_HOSTS = [
    {"name": f"127.0.3.{index}", "load_balancer": True, "ingress_workers": 4} for index in (1, 2)
]
ALL_HOSTS = DATABASE_HOSTS + NODE_HOSTS + BALANCER_HOSTS


def render_hosts(directory, hosts, **keys):
    lines = [f"{name} = {value}" for name, value in keys.items()]
    for host in hosts:
        lines += [
            "[[hosts]]",
            *(f"{name} = {msgspec.json.encode(value).decode()}" for name, value in (SIZE | host).items()),
        ]
    (directory / "hosts.toml").write_text("\n".join(lines))
    return write_deployment([], directory, 443)


def read_commands(directory):
    """Return the arguments of each unit's program, by unit name."""
    return {
        path.stem.removeprefix("cuesta-"): shlex.split(re.search("ExecStart=(.*)", path.read_text())[1])[1:]
        for path in directory.rglob("*.service")
    }


def list_accounts(directory):
    return sorted(path.name for path in directory.glob("etc/cuesta/*/"))


def test_each_host_gets_only_the_services_and_secrets_of_its_roles(tmp_path):
    render_hosts(tmp_path, ALL_HOSTS, network_server_ingress_workers=6)
    database, node, balancer = (tmp_path / name for name in (HOSTS[0], "node1", "127.0.3.1"))
    assert list(map(list_accounts, (database, node, balancer))) == [
        ["database", "etcd"],
        ["backend"],
        ["ingress", "nginx"],
    ]
    assert read_commands(node) == {
        "backend": ["serve"],
        "backend-2": ["serve", "--port", "8010", "--node-address", "127.0.2.1:8010", *NO_API],
        "backend-3": ["serve", "--port", "8020", "--node-address", "127.0.2.1:8020", *NO_API],
    }
    assert read_commands(balancer)["ingress"] == ["ingress", "--workers", "4"]
    assert read_commands(tmp_path / "network-server") == {"ingress": ["ingress", "--workers", "6"]}
    nginx_config = (balancer / "etc/cuesta/nginx/nginx.conf").read_text()
    assert set(re.findall(r"server (127\.0\.2\S+)", nginx_config)) == {"127.0.2.1:8000", "127.0.2.2:8000"}
    assert "worker_processes 4;" in nginx_config
    patroni_config = (database / "etc/cuesta/database/patroni.yml").read_text()
    assert set(re.findall(r"all all (\S+)/32", patroni_config)) == {*HOSTS, "127.0.2.1", "127.0.2.2"}


@pytest.mark.parametrize(("nodes_per_host", "expected_size"), [(3, None), (4, "4GB"), (8, "8GB")])
def test_many_nodes_keep_the_wal_that_a_rewind_needs(tmp_path, nodes_per_host, expected_size):
    node_hosts = [host | {"nodes": nodes_per_host} for host in NODE_HOSTS]
    render_hosts(tmp_path, DATABASE_HOSTS + node_hosts + BALANCER_HOSTS)
    directory = tmp_path / HOSTS[0] / "etc/cuesta/database"
    assert f" wal_keep_size: {expected_size or '1GB'}\n" in (directory / "patroni.yml").read_text()
    # A running cluster takes the value from here.
    start_config = msgspec.json.decode((directory / DATABASE_START_PATH.name).read_bytes())
    assert start_config["required_parameters"].get("wal_keep_size") == expected_size


def test_the_manuals_example_renders_with_resolved_names(tmp_path, monkeypatch):
    addresses = {}

    def resolve_name(name, *_):
        return [(0, 0, 0, "", (addresses.setdefault(name, f"10.0.0.{len(addresses) + 1}"), 0))]

    monkeypatch.setattr(socket, "getaddrinfo", resolve_name)
    (tmp_path / "hosts.toml").write_text(re.search(r"```toml\n(.*?)```", MANUAL_PATH.read_text(), re.S)[1])
    write_deployment([], tmp_path, 443)
    variables = read_environment(tmp_path / "node1.internal/etc/cuesta/backend/generated.env")
    assert variables["CUESTA_HOST"] == "10.0.0.4"


def test_a_file_continues_a_deployment_that_was_rendered_from_addresses(tmp_path):
    write_deployment(HOSTS, tmp_path, 443)
    expected_files = read_files(tmp_path)
    roles = {"cores": 2, "memory_gib": 4, "nodes": 1, "api_nodes": 1, "load_balancer": True}
    render_hosts(tmp_path, [host | roles for host in DATABASE_HOSTS])
    changed_names = {path.name for path, text in expected_files.items() if path.read_text() != text}
    assert changed_names == {"host.json"}
    with pytest.raises(ClusterError, match="give none as arguments"):
        write_deployment(HOSTS, tmp_path, 443)
    with pytest.raises(ClusterError, match=r"hosts\.toml instead"):
        remove_added_host(HOSTS[0], tmp_path)
    with pytest.raises(ClusterError, match="holds the certificate of hosts"):
        render_hosts(tmp_path, NODE_HOSTS + BALANCER_HOSTS)


def test_a_smaller_layout_leaves_no_unit_and_no_secret_of_the_former_one(tmp_path):
    spare = {"name": "spare", "address": "127.0.2.9", "nodes": 1}
    render_hosts(tmp_path, [*ALL_HOSTS[:-1], BALANCER_HOSTS[1] | {"nodes": 2}, spare])
    render_hosts(tmp_path, [*DATABASE_HOSTS, NODE_HOSTS[0] | {"nodes": 1}, NODE_HOSTS[1], *BALANCER_HOSTS])
    assert not (tmp_path / "spare").exists()
    assert list(read_commands(tmp_path / "node1")) == ["backend"]
    assert list_accounts(tmp_path / "127.0.3.2") == ["ingress", "nginx"]


@pytest.mark.parametrize(
    ("hosts", "expected_message"),
    [
        (ALL_HOSTS[1:], "2 hosts have a database"),
        (ALL_HOSTS[:-1], "load_balancer is set on 1 of the hosts"),
        ([*ALL_HOSTS[:4], NODE_HOSTS[1] | {"api_nodes": 0}, *BALANCER_HOSTS], "api_nodes is set on 1"),
        ([*ALL_HOSTS, {"name": "10.0.0.1", "nodes": 9}], "10.0.0.1 has 8 cores"),
        (
            [*ALL_HOSTS, {"name": "10.0.0.1", "nodes": 8, "memory_gib": 4}],
            "has 4 GiB, but its services need 8",
        ),
        ([*ALL_HOSTS, {"name": "10.0.0.1", "api_nodes": 1}], "has 1 api_nodes, but only 0 nodes"),
        ([*ALL_HOSTS, {"name": "10.0.0.1"}], "has no database, node or load_balancer"),
        ([*ALL_HOSTS, {"name": "10.0.0.1", "nodes": 1, "ingress_workers": 1}], "but no load_balancer"),
        ([*ALL_HOSTS, {"name": "again", "address": HOSTS[0], "nodes": 1}], "127.0.1.1 is listed 2 times"),
        ([*ALL_HOSTS, {"name": "../host", "nodes": 1}], "neither an IPv4 address nor a host name"),
        ([*ALL_HOSTS, {"name": "10.0.0.1", "node": 1}], "unknown field `node`"),
        ([*ALL_HOSTS, *({"name": f"10.0.0.{index}", "nodes": 8} for index in range(1, 9))], "have 70 nodes"),
        (
            [*ALL_HOSTS, *({"name": f"10.0.0.{index}", "nodes": 8} for index in range(1, 8))],
            r"can open \d+ database connections, but max_connections is 500",
        ),
        (NODE_HOSTS + BALANCER_HOSTS, "must set CUESTA_DATABASE_URL"),
    ],
)
def test_a_layout_that_cannot_work_is_refused(tmp_path, hosts, expected_message):
    with pytest.raises(ClusterError, match=expected_message):
        render_hosts(tmp_path, hosts)
    assert list(read_files(tmp_path)) == [tmp_path / "hosts.toml"]


def test_the_operators_own_server_needs_verified_tls_and_gets_no_archive(tmp_path):
    hosts = NODE_HOSTS + BALANCER_HOSTS
    (tmp_path / "settings.env").write_text(OWN_URL.replace("verify-full", "prefer"))
    with pytest.raises(ClusterError, match="sslmode=verify-full"):
        render_hosts(tmp_path, hosts)
    (tmp_path / "settings.env").write_text(OWN_URL)
    (tmp_path / "archive.env").write_text("CUESTA_ARCHIVE_URL=s3://bucket/path")
    with pytest.raises(ClusterError, match="no effect on your own PostgreSQL"):
        render_hosts(tmp_path, hosts)
    (tmp_path / "archive.env").unlink()
    (tmp_path / "database-authority.crt").write_text("the operator's authority")
    render_hosts(tmp_path, hosts)
    directory = tmp_path / "node1/etc/cuesta/backend"
    assert "CUESTA_DATABASE_URL" not in read_environment(directory / "generated.env")
    assert (directory / "database-authority.crt").read_text() == "the operator's authority"
    with pytest.raises(ClusterError, match="no host can have a database"):
        render_hosts(tmp_path, ALL_HOSTS)


def test_installation_refuses_another_host_deployment_or_size(tmp_path):
    for name in ("first", "second"):
        (tmp_path / name).mkdir()
        write_key_pair(tmp_path / name)
        large_host = {"name": "127.0.0.1", "nodes": 1, "memory_gib": 60_000}
        render_hosts(tmp_path / name, [*ALL_HOSTS, large_host])
    installed = shutil.copytree(tmp_path / "first" / HOSTS[0], tmp_path / "installed")
    for directory, root, expected_message in [
        (tmp_path / "first/node1", installed, "this host is installed as 127.0.1.1"),
        (tmp_path / "first/network-server", installed, "is for a network server"),
        (tmp_path / "second" / HOSTS[0], installed, "belongs to another deployment"),
        (tmp_path / "first/127.0.0.1", tmp_path / "empty", "8 cores and 60000 GiB, but it has"),
    ]:
        with pytest.raises(ClusterError, match=expected_message):
            validate_host_directory(directory, root)
