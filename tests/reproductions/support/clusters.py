"""Starts, stops and restarts `cuesta cluster up` of any release on one data directory."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from tests.reproductions.support.processes import list_process_tree, signal_processes
from tests.reproductions.support.times import wait_until
from tests.reproductions.support.tts_mock import MockServer

EXECUTABLE = Path(sys.executable).with_name("cuesta")


class Cluster:
    def __init__(
        self, directory, mock, node_count=1, database_node_count=1, variables=None, command_prefix=()
    ):
        self.directory, self.data_directory, self.mock = directory, directory / "data", mock
        self.node_count, self.database_node_count, self.process = node_count, database_node_count, None
        self.variables = mock.build_variables() | (variables or {})
        self.command_prefix = command_prefix

    def read_descriptor(self):
        with contextlib.suppress(OSError, ValueError):
            self.descriptor = json.loads((self.data_directory / "cluster.json").read_text())
        return self.descriptor

    def spawn_process(self, executable=EXECUTABLE):
        (self.data_directory / "cluster.json").unlink(missing_ok=True)
        command = [
            *self.command_prefix,
            executable,
            "cluster",
            "up",
            "--data-dir",
            self.data_directory,
            "--nodes",
            str(self.node_count),
            "--database-nodes",
            str(self.database_node_count),
        ]
        with (self.directory / "output.log").open("w") as output:
            self.process = subprocess.Popen(
                command, cwd=self.directory, env=os.environ | self.variables, stdout=output, stderr=output
            )

    def wait_until_started(self, timeout_s=150):
        """Return whether the cluster became ready within `timeout_s`."""
        manifest_path = self.data_directory / "cluster.json"
        wait_until(lambda: manifest_path.exists() or self.process.poll() is not None, timeout_s)
        if not manifest_path.exists():
            return False
        self.descriptor = json.loads(manifest_path.read_text())
        self.url, self.admin_token = self.descriptor["url"], self.descriptor["admin_token"]
        return True

    def start_cluster(self, executable=EXECUTABLE):
        self.spawn_process(executable)
        assert self.wait_until_started(), self.read_output()

    def read_output(self):
        return (self.directory / "output.log").read_text()

    def read_log(self, service_name):
        return (self.data_directory / "logs" / f"{service_name}.log").read_text(errors="replace")

    def stop_cluster(self):
        if self.process and self.process.poll() is None:
            self.process.terminate()
            self.process.wait(120)

    def cut_power(self):
        """Send SIGKILL to every process of this cluster at once."""
        pids = list_process_tree(self.process.pid)
        signal_processes(pids, signal.SIGSTOP)
        pids = list_process_tree(self.process.pid)
        signal_processes(pids, signal.SIGKILL)
        self.process.wait()
        time.sleep(1)

    def list_service_pids(self, service_name):
        """The parent of a service's main process also adopts its daemons, such as the PostgreSQL server."""
        stat = Path(f"/proc/{self.read_descriptor()['pids'][service_name]}/stat").read_text()
        parent_pid = int(stat.rpartition(")")[2].split()[1])
        assert parent_pid in list_process_tree(self.process.pid)[1:], f"{service_name} is not in this cluster"
        return list_process_tree(parent_pid)[1:]

    def lose_database(self, executable=EXECUTABLE):
        """Restart the cluster with its secrets and an empty database."""
        self.stop_cluster()
        shutil.rmtree(self.data_directory / "database-0")
        self.start_cluster(executable)


@contextlib.contextmanager
def create_cluster(mock_class=MockServer, **options):
    """Yield a cluster that has not been started."""
    with tempfile.TemporaryDirectory(prefix="cuesta-case-", ignore_cleanup_errors=True) as directory:
        Path(directory).chmod(0o755)  # PostgreSQL runs as an unprivileged user.
        cluster = Cluster(Path(directory), mock_class(), **options)
        try:
            yield cluster
        finally:
            cluster.stop_cluster()
            cluster.mock.shutdown()


@contextlib.contextmanager
def start_cluster(**options):
    with create_cluster(**options) as cluster:
        cluster.start_cluster()
        yield cluster
