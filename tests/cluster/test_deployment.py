"""The rendered configuration of production hosts."""

import asyncio
import itertools
import json
import re
import shutil
import ssl
import stat
import subprocess
import sys
from datetime import timedelta

import pytest
import yaml

from cuesta.cli.common.errors import CommandError
from cuesta.cli.operations.deploy import render_configuration
from cuesta.cluster.network.ports import PortAllocator
from cuesta.deploy.credentials import TlsIdentity
from cuesta.deploy.encryption import derive_recovery_key
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.files import read_environment, read_state, write_private_file, write_service_files
from cuesta.deploy.hosts import layout
from cuesta.deploy.hosts.checks import list_load_balancer_problems, list_untested_packages
from cuesta.deploy.hosts.installation import (
    HOST_LINE_PATTERN,
    list_stopped_units,
    remove_other_releases,
    validate_host_directory,
)
from cuesta.deploy.hosts.rendering import OPERATOR_FILES, remove_added_host, write_deployment
from cuesta.deploy.hosts.rotation import advance_rotation
from cuesta.deploy.hosts.sizing import add_local_parameters, compute_parameters
from cuesta.deploy.process import Command, run_command
from cuesta.deploy.programs import find_program
from cuesta.deploy.recovery.database_start import DatabaseStartConfig
from cuesta.service import overload

HOSTS = ["127.0.1.1", "127.0.1.2", "127.0.1.3"]


def read_files(directory):
    return {path: path.read_text() for path in directory.rglob("*") if path.is_file()}


def write_key_pair(directory, prefix=""):
    identity = TlsIdentity.generate(HOSTS)
    (directory / "public.crt").write_text(prefix + identity.certificate + identity.authority)
    (directory / "public.key").write_text(prefix + identity.private_key)


def test_second_render_keeps_the_secrets(tmp_path):
    subprocess.run(
        [sys.executable, "-m", "cuesta", "deploy", "render", *HOSTS, "--output", tmp_path], check=True
    )
    initial_files = read_files(tmp_path)
    write_deployment(HOSTS, tmp_path, 443)
    with pytest.raises(ClusterError, match="holds the certificate of hosts"):
        write_deployment(HOSTS[::-1], tmp_path, 443)
    assert read_files(tmp_path) == initial_files


def test_adding_a_backend_host_changes_only_lines_that_the_other_hosts_reload(tmp_path):
    write_deployment(HOSTS, tmp_path, 443)
    initial_files = read_files(tmp_path)
    added_directory = write_deployment([*HOSTS, "127.0.1.4"], tmp_path, 443)[3]
    assert [path.name for path in added_directory.rglob("*.service")] == ["cuesta-backend.service"]
    assert added_directory in write_deployment(HOSTS, tmp_path, 443)
    changed_files = {
        path: text
        for path, text in initial_files.items()
        if path.read_text() != text and not path.match("host*.json")
    }
    assert {path.name for path in changed_files} == {"nginx.conf", "patroni.yml"}
    for path, text in changed_files.items():
        assert "127.0.1.4" in path.read_text()
        assert HOST_LINE_PATTERN.sub(b"", path.read_bytes()) == HOST_LINE_PATTERN.sub(b"", text.encode())

    with pytest.raises(ClusterError, match="only a host without a database"):
        remove_added_host(HOSTS[0], tmp_path)
    remove_added_host("127.0.1.4", tmp_path)
    write_deployment(HOSTS, tmp_path, 443)
    assert read_files(tmp_path) == initial_files


def test_settings_in_shell_syntax_are_rendered_for_systemd(tmp_path):
    lines = ["\ufeffexport CUESTA_REGION=US915  # Comment", r"""CUESTA_TILE_ATTRIBUTION='A "b" \c #d'"""]
    (tmp_path / "settings.env").write_text("\r\n".join(lines))
    render_configuration(HOSTS, output_directory=tmp_path)
    rendered = tmp_path / HOSTS[0] / "etc/cuesta/backend/settings.env"
    assert rendered.read_text().splitlines() == [
        "CUESTA_REGION=US915",
        r'CUESTA_TILE_ATTRIBUTION="A \"b\" \\c #d"',
    ]
    assert read_environment(rendered) == read_environment(tmp_path / "settings.env")


@pytest.mark.parametrize(
    ("settings", "expected_message"),
    [
        ("CUESTA_BAND=US915", "CUESTA_BAND is not a setting"),
        ("CUESTA_NETWORK_SERVER_URL=ftp://server", "'ftp://server' is not of the form"),
        ("A=1\n\nCUESTA_REGION US915", "line 3 of"),
        ("export CUESTA_NETWORK_SERVER_KEY=a CUESTA_REGION=US915", "line 1 of"),
    ],
)
def test_invalid_settings_are_not_rendered(tmp_path, settings, expected_message):
    (tmp_path / "settings.env").write_text(settings)
    with pytest.raises(CommandError, match=expected_message):
        render_configuration(HOSTS, output_directory=tmp_path)
    assert list(read_files(tmp_path)) == [tmp_path / "settings.env"]


def test_certificate_with_another_key_is_neither_rendered_nor_installed(tmp_path):
    write_key_pair(tmp_path, prefix="\ufeff")
    directory = write_deployment(HOSTS, tmp_path, 443)[0]
    installed = shutil.copytree(directory, tmp_path / "installed")
    (tmp_path / "public.crt").write_text(TlsIdentity.generate(HOSTS).certificate)
    expected_files = read_files(tmp_path)
    with pytest.raises(CommandError, match="is not the unencrypted PEM key"):
        render_configuration(HOSTS, output_directory=tmp_path)
    assert read_files(tmp_path) == expected_files

    (tmp_path / "public.key").unlink()
    render_configuration(HOSTS, output_directory=tmp_path)
    with pytest.raises(ClusterError, match=r"installed/etc/cuesta/nginx/public\.key is not the"):
        validate_host_directory(directory, root=installed)


def test_deleted_input_files_leave_no_content_in_the_host_directories(tmp_path):
    write_deployment(HOSTS, tmp_path, 443)
    expected_files = read_files(tmp_path)
    write_key_pair(tmp_path)
    (tmp_path / "settings.env").write_text(f"CUESTA_WEBHOOK_TOKEN={'a' * 32}")
    (tmp_path / "archive.env").write_text("CUESTA_ARCHIVE_URL=s3://bucket/path")
    write_deployment(HOSTS, tmp_path, 443)
    for name in OPERATOR_FILES:
        (tmp_path / name).unlink()
    for directory in write_deployment(HOSTS, tmp_path, 443)[:3]:
        for name in ("backend/settings.env", "database/archive.env"):
            expected_files[directory / "etc/cuesta" / name] = ""  # This replaces the installed file.
    assert read_files(tmp_path) == expected_files


def test_each_secret_is_only_in_private_files_of_the_services_that_use_it(tmp_path):
    write_deployment(HOSTS, tmp_path, 443)
    secrets = json.loads((tmp_path / "secrets.json").read_text())
    files = read_files(tmp_path / HOSTS[0]) | read_files(tmp_path / "network-server")
    expected_services = dict.fromkeys(secrets, ("backend",)) | {
        "database_password": ("backend", "database"),
        "webhook_token": ("backend", "ingress"),
        "superuser_password": ("database",),
        "replication_password": ("database",),
    }
    for name, secret in secrets.items():
        paths = [path for path, content in files.items() if secret in content]
        assert {path.parent.name for path in paths} == set(expected_services[name])
        assert {stat.S_IMODE(path.stat().st_mode) for path in paths} == {0o600}


@pytest.mark.parametrize(
    ("memory_gib", "disk_gib", "expected"),
    [
        (3.8, 500, {}),
        (31, 32, {"shared_buffers": "8GB"}),
        (31, 160, {"shared_buffers": "8GB", "max_wal_size": "20GB", "max_slot_wal_keep_size": "20GB"}),
        (500, 4000, {"shared_buffers": "16GB", "max_wal_size": "64GB", "max_slot_wal_keep_size": "64GB"}),
    ],
)
def test_the_database_is_sized_to_its_host(tmp_path, memory_gib, disk_gib, expected):
    rendered = (write_deployment(HOSTS, tmp_path, 443)[1] / "etc/cuesta/database/patroni.yml").read_text()
    installed = add_local_parameters(rendered, compute_parameters(memory_gib * 2**30, disk_gib * 2**30))
    expected_config = yaml.safe_load(rendered)
    expected_config["postgresql"]["parameters"] |= expected
    assert yaml.safe_load(installed) == expected_config


def test_database_unit_checks_its_disk_against_the_other_hosts_before_patroni_starts(tmp_path):
    host_directory = write_deployment(HOSTS, tmp_path, 443)[1]
    unit = (host_directory / "etc/systemd/system/cuesta-database.service").read_text()
    assert "ExecStart=/opt/cuesta/bin/cuesta deploy start-database /etc/cuesta/database/rejoin.json " in unit
    config = read_state(host_directory / "etc/cuesta/database/rejoin.json", DatabaseStartConfig)
    patroni_config = (host_directory / "etc/cuesta/database/patroni.yml").read_text()
    assert f'name: "{config.name}"' in patroni_config
    assert f"data_dir: {config.data_directory}\n" in patroni_config
    assert {name: peer.api_address for name, peer in config.peers.items()} == {
        "database-0": "127.0.1.1:8008",
        "database-2": "127.0.1.3:8008",
    }


def render_backend_variables(output_directory):
    directory = write_deployment(HOSTS, output_directory, 443)[0]
    return read_environment(directory / "etc/cuesta/backend/generated.env")


def test_traffic_between_hosts_requires_verified_tls(tmp_path):
    variables = render_backend_variables(tmp_path)
    assert "sslmode=verify-full" in variables["CUESTA_DATABASE_URL"]
    assert variables["CUESTA_TLS_DIRECTORY"] == "/etc/cuesta/backend"
    config_root = tmp_path / HOSTS[0] / "etc/cuesta"
    patroni_config = (config_root / "database/patroni.yml").read_text()
    assert (patroni_config.count("sslmode: verify-full"), patroni_config.count("- host ")) == (2, 0)
    assert (config_root / "backend/member.key").read_text() != (config_root / "etcd/member.key").read_text()


def test_a_load_balancer_waits_for_the_slowest_answer_of_its_ingress(tmp_path):
    write_deployment(HOSTS, tmp_path, 443)
    config = (tmp_path / HOSTS[0] / "etc/cuesta/nginx/nginx.conf").read_text()
    timeout_s = int(re.search(r"location @webhook [^}]*proxy_read_timeout (\d+)s;", config)[1])
    assert timeout_s > overload.RESPONSE_TIMEOUT_S + 2 * overload.TICK_INTERVAL_S


def test_hosts_at_adjacent_steps_of_a_rotation_accept_each_other(tmp_path):
    steps = []
    for _ in range(4):
        variables = render_backend_variables(tmp_path)
        steps.append((variables["CUESTA_NODE_TOKEN"], variables.get("CUESTA_NODE_TOKEN_ALTERNATE")))
        advance_rotation(tmp_path, "node-token")
    for earlier, later in itertools.pairwise(steps):
        assert earlier[0] in later
        assert later[0] in earlier
    assert steps[0][0] not in steps[-1]


def test_token_from_the_settings_is_rotated_once_it_has_left_them(tmp_path):
    old_token = "a-token-of-the-operator"
    (tmp_path / "settings.env").write_text(f"CUESTA_ADMIN_TOKEN={old_token}\n")
    write_deployment(HOSTS, tmp_path, 443)
    with pytest.raises(ClusterError, match="sets CUESTA_ADMIN_TOKEN"):
        advance_rotation(tmp_path, "admin-token")
    (tmp_path / "settings.env").write_text("")
    for is_accepted in (True, True, False):
        advance_rotation(tmp_path, "admin-token")
        assert (old_token in render_backend_variables(tmp_path).values()) == is_accepted


async def test_check_reports_each_load_balancer_that_is_down_or_about_to_expire(tmp_path, monkeypatch):
    monkeypatch.setattr("cuesta.deploy.credentials.CERTIFICATE_VALIDITY", timedelta(days=1))
    identity = TlsIdentity.generate(HOSTS)
    (tmp_path / "public.pem").write_text(identity.certificate + identity.private_key)
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(tmp_path / "public.pem")
    async with await asyncio.start_server(
        lambda _, writer: writer.close(), HOSTS[0], 0, ssl=context
    ) as server:
        port = server.sockets[0].getsockname()[1]
        [problem] = await list_load_balancer_problems(HOSTS[:1], port)
        assert f"{HOSTS[0]}:{port} expires on" in problem
    [problem] = await list_load_balancer_problems(HOSTS[:1], port)
    assert "does not answer" in problem


def test_installation_refuses_a_directory_that_is_not_for_the_host(tmp_path):
    installed, other_host, *_ = write_deployment(HOSTS, tmp_path / "first", 443)
    for directory, expected_message in [
        (tmp_path / "first", "is not a host directory"),
        (other_host, "its CUESTA_HOST differs"),
        (write_deployment(HOSTS, tmp_path / "second", 443)[0], "its CUESTA_FLEET_KEY differs"),
        (installed, "public.crt is missing"),
    ]:
        with pytest.raises(ClusterError, match=expected_message):
            validate_host_directory(directory, root=installed)


def test_installation_removes_only_the_environments_of_other_releases(tmp_path):
    for path in ("current/pyvenv.cfg", "previous/pyvenv.cfg", "notes/file"):
        (tmp_path / path).parent.mkdir()
        (tmp_path / path).touch()
    remove_other_releases(tmp_path, tmp_path / "current")
    assert {path.name for path in tmp_path.iterdir()} == {"current", "notes"}


def test_package_with_an_untested_version_is_reported(tmp_path, monkeypatch):
    (tmp_path / "asyncpg-0.1.dist-info").mkdir()
    (tmp_path / "asyncpg-0.1.dist-info/METADATA").write_text("Name: asyncpg\nVersion: 0.1\n")
    monkeypatch.setattr(sys, "path", [str(tmp_path)])
    [problem] = list_untested_packages()
    assert problem.startswith("asyncpg is 0.1, but")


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
        "node-authority.crt": (tmp_path / "node-authority.crt").read_text(),
        "public.crt": identity.certificate,
        "public.key": identity.private_key,
    }
    write_service_files(tmp_path / "nginx", files)
    arguments = [await find_program("nginx"), "-t", "-p", "./", "-c", "nginx.conf", "-e", "stderr"]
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


def test_fleet_key_of_the_settings_encrypts_the_archive(tmp_path):
    (tmp_path / "archive.env").write_text("CUESTA_ARCHIVE_URL=s3://bucket/path")
    write_deployment(HOSTS, tmp_path, 443)
    directory = tmp_path / HOSTS[0]
    archive_path = directory / "etc/cuesta/database/archive.json"
    former_key = json.loads(archive_path.read_text())["recovery_key"]
    installed = shutil.copytree(directory, tmp_path / "installed")
    for parent in (tmp_path, installed / "etc/cuesta/backend"):
        (parent / "settings.env").write_text(f"CUESTA_FLEET_KEY={bytes(32).hex()}")
    write_key_pair(tmp_path)
    write_deployment(HOSTS, tmp_path, 443)
    archive = json.loads(archive_path.read_text())
    assert archive["recovery_key"] == str(derive_recovery_key(bytes(32)))
    assert archive["former_recovery_keys"] == [former_key]
    assert read_environment(directory / "etc/cuesta/backend/generated.env")["CUESTA_FLEET_KEY"] == "00" * 32
    with pytest.raises(
        ClusterError, match="not an address of this host"
    ):  # This check follows that of the key.
        validate_host_directory(directory, root=installed)


def test_second_render_keeps_the_https_port(tmp_path):
    render_configuration(HOSTS, output_directory=tmp_path, https_port=8443)
    expected_files = read_files(tmp_path)
    render_configuration(HOSTS, output_directory=tmp_path)
    assert read_files(tmp_path) == expected_files


def test_stopped_maintenance_service_is_reported(tmp_path, monkeypatch):
    [directory, *_] = write_deployment(HOSTS, tmp_path, 443)
    write_private_file(tmp_path / "systemctl", '#!/bin/sh\n[ "$*" != "is-active cuesta-maintenance" ]')
    monkeypatch.setenv("PATH", str(tmp_path))
    manifest = read_state(layout.rebase_path(directory, layout.MANIFEST_PATH), layout.HostManifest)
    [problem] = list_stopped_units(manifest)
    assert problem.startswith("cuesta-maintenance is not running")
