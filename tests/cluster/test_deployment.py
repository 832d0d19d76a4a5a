"""The rendered configuration of production hosts."""

import json
import stat
import subprocess
import sys

import pytest

from cuesta.cluster.network.ports import PortAllocator
from cuesta.deploy.credentials import TlsIdentity
from cuesta.deploy.deployment import write_deployment
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.files import read_state, write_service_files
from cuesta.deploy.process import Command, run_command
from cuesta.deploy.programs import link_programs
from cuesta.deploy.rejoin import RejoinConfig

HOSTS = ["127.0.1.1", "127.0.1.2", "127.0.1.3"]


def read_files(directory):
    return {path: path.read_text() for path in directory.rglob("*") if path.is_file()}


def test_second_render_keeps_the_secrets(tmp_path):
    subprocess.run(
        [sys.executable, "-m", "cuesta", "deploy", "render", *HOSTS, "--output", tmp_path], check=True
    )
    initial_files = read_files(tmp_path)
    write_deployment(HOSTS, tmp_path, 443)
    with pytest.raises(ClusterError, match="holds the certificate of hosts"):
        write_deployment(HOSTS[::-1], tmp_path, 443)
    assert read_files(tmp_path) == initial_files


def test_each_secret_is_only_in_private_files_of_the_services_that_use_it(tmp_path):
    write_deployment(HOSTS, tmp_path, 443)
    secrets = json.loads((tmp_path / "secrets.json").read_text())
    files = read_files(tmp_path / HOSTS[0]) | read_files(tmp_path / "network-server")
    expected_services = dict.fromkeys(secrets, ("backend",)) | {
        "database_password": ("backend", "database"),
        "superuser_password": ("database",),
        "replication_password": ("database",),
    }
    for name, secret in secrets.items():
        paths = [path for path, content in files.items() if secret in content]
        assert {path.parent.name for path in paths} == set(expected_services[name])
        assert {stat.S_IMODE(path.stat().st_mode) for path in paths} == {0o600}


def test_database_unit_checks_its_disk_against_the_other_hosts_before_patroni_starts(tmp_path):
    host_directory = write_deployment(HOSTS, tmp_path, 443)[1]
    unit = (host_directory / "etc/systemd/system/cuesta-database.service").read_text()
    assert "ExecStart=/opt/cuesta/bin/cuesta deploy start-database /etc/cuesta/database/rejoin.json " in unit
    config = read_state(host_directory / "etc/cuesta/database/rejoin.json", RejoinConfig)
    patroni_config = (host_directory / "etc/cuesta/database/patroni.yml").read_text()
    assert f'name: "{config.name}"' in patroni_config
    assert f"data_dir: {config.data_directory}\n" in patroni_config
    assert {name: peer.api_address for name, peer in config.peers.items()} == {
        "database-0": "127.0.1.1:8008",
        "database-2": "127.0.1.3:8008",
    }


def test_postgres_wrapper_is_executable(tmp_path):
    directory = write_deployment(HOSTS, tmp_path, 443)[0] / "etc/cuesta/database"
    assert "postgres: /etc/cuesta/database/postgres.sh\n" in (directory / "patroni.yml").read_text()
    assert stat.S_IMODE((directory / "postgres.sh").stat().st_mode) == 0o700


async def test_linked_nginx_accepts_the_tls_configuration(tmp_path):
    ports = PortAllocator(tmp_path / "ports.json")  # `nginx -t` binds the port.
    host_directory = write_deployment(HOSTS, tmp_path, ports.reserve_port("https"))[0]
    config = (host_directory / "etc/cuesta/nginx/nginx.conf").read_text()
    identity = TlsIdentity.generate(HOSTS)
    files = {
        "nginx.conf": config.replace("/etc/cuesta/nginx", ".").replace("listen ", "listen 127.0.0.1:"),
        "public.crt": identity.certificate,
        "public.key": identity.private_key,
    }
    write_service_files(tmp_path / "nginx", files)
    await link_programs(tmp_path / "bin")
    arguments = [(tmp_path / "bin/nginx").resolve(), "-t", "-p", "./", "-c", "nginx.conf", "-e", "stderr"]
    await run_command("nginx -t", Command(arguments, service_directory=tmp_path / "nginx"))
    ports.close()


@pytest.mark.parametrize(
    ("hosts", "https_port", "expected_message"),
    [
        (HOSTS[:2], 443, "expected 3 distinct hosts"),
        ([*HOSTS[:2], HOSTS[0]], 443, "expected 3 distinct hosts"),
        ([*HOSTS[:2], "../host"], 443, "not an IPv4 address"),
        ([*HOSTS[:2], "0.0.0.0"], 443, "not a private address"),
        (HOSTS, 8000, "port of an internal service"),
    ],
)
def test_invalid_options_write_nothing(tmp_path, hosts, https_port, expected_message):
    with pytest.raises(ClusterError, match=expected_message):
        write_deployment(hosts, tmp_path, https_port)
    assert not read_files(tmp_path)
