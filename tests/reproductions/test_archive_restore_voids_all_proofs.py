"""PRF4, BAK5: restoring the archive of a service whose nodes had been stopped marks its whole history as
`unrecorded`.

Steps: `cuesta deploy render`; one database host with the archive commands that Patroni runs, and one
`cuesta serve`; a herd confirms a fence; export the proof of a 5 s period; 15 s later stop the node with
SIGTERM, as before a move to new machines; restore the whole archive on an empty host with `cuesta deploy
bootstrap-database`; export the proof of the same period again.
Expected: no incident in that period, because `unrecorded` and `unknown_fence` start at the time that was
restored.
Bug: both start at the installation's creation, so every earlier signed proof now says that no animal was
known to be contained.
CONTROL=1 stops the node with SIGKILL.
"""

import asyncio
import contextlib
import json
import os
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

import boto3

from cuesta.deploy.archive.base_backups import upload_base_backup
from cuesta.deploy.archive.bucket import Bucket, read_archive
from cuesta.deploy.archive.wal import build_archive_parameters
from cuesta.deploy.programs import find_program
from tests.reproductions.support.clusters import EXECUTABLE
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import select_fields, send_request
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.times import format_time
from tests.reproductions.support.tts_mock import MockServer
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

USER_PREFIX = (
    ["unshare", "--map-user=65534"] if os.geteuid() == 0 else []
)  # PostgreSQL refuses to run as root.


def find_free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def wait_until(predicate, timeout_s=90):
    deadline = time.monotonic() + timeout_s
    while not predicate():
        assert time.monotonic() < deadline, f"timeout of {timeout_s} s"
        time.sleep(0.5)


def start_process(stack, arguments, log_path, variables=None, stop_signal=signal.SIGTERM):
    output = stack.enter_context(log_path.open("a"))
    process = subprocess.Popen(arguments, env=os.environ | (variables or {}), stdout=output, stderr=output)
    stack.callback(process.wait, 60)
    stack.callback(process.send_signal, stop_signal)
    return process


class Host:
    def __init__(self, stack, deployment_directory, directory, mock, target=None):
        self.stack, self.directory, self.mock, self.port = stack, directory, mock, find_free_port()
        self.secrets = json.loads((deployment_directory / "secrets.json").read_text())
        (directory / "bin").mkdir(parents=True)
        (directory / "bin" / "cuesta").symlink_to(EXECUTABLE)
        for name in ("initdb", "postgres", "pg_basebackup", "psql"):
            (directory / "bin" / name).symlink_to(asyncio.run(find_program(name)))
        rendered = json.loads(
            next(deployment_directory.glob("*/etc/cuesta/database/archive.json")).read_text()
        )
        (directory / "archive.json").write_text(
            json.dumps(rendered | {"bin_directory": str(directory / "bin")})
        )
        if target:
            (directory / "recovery-target.json").write_text(json.dumps(target))
        self.archive, variables = (
            read_archive(directory / "archive.json"),
            {"CUESTA_ARCHIVE_PATH": str(directory / "archive.json")},
        )
        result = subprocess.run(
            [*USER_PREFIX, EXECUTABLE, "deploy", "bootstrap-database", directory / "data"],
            env=os.environ | variables,
            text=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        assert result.returncode == 0, result.stdout
        parameters = build_archive_parameters(self.archive) | {
            "port": self.port,
            "listen_addresses": "127.0.0.1",
            "unix_socket_directories": "",
        }
        self.superuser_url = f"postgresql://postgres@127.0.0.1:{self.port}/postgres?sslmode=disable"
        self.database = start_process(
            stack,
            [
                *USER_PREFIX,
                directory / "bin" / "postgres",
                "-D",
                directory / "data",
                *(f"--{name}={value}" for name, value in parameters.items()),
            ],
            directory / "postgres.log",
            variables,
            signal.SIGQUIT,
        )
        wait_until(lambda: self.run_query("SELECT 1") == "1")

    def run_query(self, query):
        return subprocess.run(
            [self.directory / "bin" / "psql", "-XAtc", query, self.superuser_url],
            capture_output=True,
            text=True,
        ).stdout.strip()

    def create_database(self):
        self.run_query("CREATE ROLE replicator LOGIN REPLICATION")
        self.run_query(
            f"CREATE ROLE cuesta LOGIN PASSWORD '{self.secrets['database_password']}' IN ROLE "
            "pg_read_all_stats"
        )
        self.run_query("CREATE DATABASE cuesta OWNER cuesta")

    def archive_current_segment(self):
        segment = self.run_query("SELECT pg_walfile_name(pg_switch_wal())")
        wait_until(
            lambda: self.run_query(f"SELECT last_archived_wal >= '{segment}' FROM pg_stat_archiver") == "t"
        )

    def start_node(self):
        port, names = (
            find_free_port(),
            ("admin_token", "webhook_token", "node_token", "fleet_key", "signing_key"),
        )
        self.variables = {f"CUESTA_{name.upper()}": self.secrets[name] for name in names} | {
            "CUESTA_DATABASE_URL": f"postgresql://cuesta@127.0.0.1:{self.port}/cuesta",
            "CUESTA_PORT": str(port),
            "CUESTA_NETWORK_SERVER_KEY": "NNSXS.mock",
            "CUESTA_NETWORK_SERVER_URL": self.mock.url,
        }
        self.node = start_process(
            self.stack, [EXECUTABLE, "serve"], self.directory / "node.log", self.variables
        )
        url, token = f"http://127.0.0.1:{port}", self.secrets["admin_token"]
        wait_until(lambda: send_request(url, token, "GET", "/v1/ranches")[0] == 200)
        return SimpleNamespace(url=url, admin_token=token, mock=self.mock, descriptor=self.secrets)


def create_deployment(stack):
    """Start the bucket, and return a temporary directory that contains the rendered `deployment`."""
    directory, port = (
        Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="cuesta-archive-"))),
        find_free_port(),
    )
    start_process(
        stack, [EXECUTABLE.with_name("moto_server"), "-H", "127.0.0.1", "-p", str(port)], directory / "s3.log"
    )
    os.environ.update(
        AWS_ENDPOINT_URL=f"http://127.0.0.1:{port}",
        AWS_ACCESS_KEY_ID="test",
        AWS_SECRET_ACCESS_KEY="test",
        AWS_DEFAULT_REGION="us-east-1",
        AWS_CONFIG_FILE=os.devnull,
        AWS_EC2_METADATA_DISABLED="true",
        no_proxy="127.0.0.1",
    )
    wait_until(lambda: send_request(f"http://127.0.0.1:{port}", "", "GET", "/moto-api/")[0] > 0)
    boto3.Session().client("s3").create_bucket(Bucket="archive")
    (directory / "deployment").mkdir()
    (directory / "deployment" / "archive.env").write_text("CUESTA_ARCHIVE_URL=s3://archive/path\n")
    subprocess.run(
        [EXECUTABLE, "deploy", "render", "127.0.1.1", "127.0.1.2", "127.0.1.3", "--output", "deployment"],
        cwd=directory,
        check=True,
        stdout=subprocess.DEVNULL,
    )
    return directory


def find_violations(stack):
    directory, mock = create_deployment(stack), MockServer()
    host = Host(stack, directory / "deployment", directory / "old", mock)
    host.create_database()
    ranch = Ranch(host.start_node())
    asyncio.run(
        upload_base_backup(Bucket(host.archive), host.superuser_url)
    )  # `cuesta deploy maintain` calls this daily.
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    ranch.exchange_frames(3)
    started_at = time.time()
    ranch.exchange_frames(20)
    path = f"/proof?herd_id=cows&start={format_time(started_at)}&end={format_time(started_at + 5)}"
    assert not ranch.call_api("GET", path)["statement"]["incidents"], (
        "the period has an incident before the restore"
    )
    host.node.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
    host.node.wait()
    stopped_at = time.time()
    host.archive_current_segment()
    host.database.send_signal(signal.SIGQUIT)
    ranch.cluster = Host(stack, directory / "deployment", directory / "new", mock).start_node()
    ranch.wait_until_ready()
    for incident in ranch.call_api("GET", path)["statement"]["incidents"]:
        yield (
            f"the node was stopped at {format_time(stopped_at)} and no data was lost, but the proof for "
            f"{format_time(started_at)} has {select_fields(incident, 'kind started_at ended_at')}"
        )


def test_archive_restore_voids_all_proofs():
    with patch.dict(os.environ), contextlib.ExitStack() as stack:
        assert_no_violations(find_violations(stack))
