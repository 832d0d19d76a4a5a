"""Gives each machine of a cluster its own tmpfs, in a mount namespace that ends with the cluster."""

import contextlib
import itertools
import json
import os
import re
import subprocess
import threading
from pathlib import Path

import pytest

from tests.reproductions.support.clusters import create_cluster
from tests.support.cluster import execute_statement

MACHINE_INDEXES = 0, 1, 2
UNSHARE_COMMAND = "unshare", "--mount", "--propagation", "private"
# As in production, a machine's PostgreSQL and etcd share one file system.
MOUNT_SCRIPT = """
set -e
for index in 0 1 2; do
    mkdir disk-$index
    mount -t tmpfs -o size=768m,nr_inodes=10000,mode=755 tmpfs disk-$index
    for name in database-$index etcd-$index; do
        mkdir -p disk-$index/$name data/$name
        mount --bind disk-$index/$name data/$name
    done
done
exec "$@"
"""


@contextlib.contextmanager
def start_on_small_disks():
    if os.geteuid() != 0 or subprocess.run([*UNSHARE_COMMAND, "true"]).returncode:
        pytest.skip("a private mount requires root")
    command_prefix = *UNSHARE_COMMAND, "sh", "-c", MOUNT_SCRIPT, "sh"
    with create_cluster(database_node_count=3, command_prefix=command_prefix) as cluster:
        cluster.start_cluster()
        yield cluster


def get_disk_path(cluster, index):
    """Return the path at which the test process, in its own namespace, reaches that machine's tmpfs."""
    path = Path(f"/proc/{cluster.process.pid}/root{cluster.directory}/disk-{index}")
    assert path.stat().st_dev != cluster.directory.stat().st_dev, f"{path} is not a separate file system"
    return path


def find_primary_index(cluster):
    return next(
        index
        for index in MACHINE_INDEXES
        if not (get_disk_path(cluster, index) / f"database-{index}/data/standby.signal").exists()
    )


def allocate_wal_segments(cluster):
    """From now on, a write of WAL needs no space until the segment ends, as with recycled segments."""
    password = json.loads((cluster.data_directory / "secrets.json").read_text())["superuser_password"]
    addresses = re.search(r"@([^/]+)/", cluster.descriptor["database_url"])[1].split(",")
    urls = [f"postgresql://postgres:{password}@{address}/postgres" for address in addresses]
    for url, statement in itertools.product(
        urls, ["ALTER SYSTEM SET wal_init_zero = on", "SELECT pg_reload_conf()"]
    ):
        execute_statement(url, statement)
    execute_statement(urls[find_primary_index(cluster)], "SELECT pg_sleep(1), pg_switch_wal()")


def use_up_bytes(directory):
    with (directory / "other.log").open("ab", buffering=0) as file:
        while True:
            file.write(bytes(2**20))


def use_up_inodes(directory):
    while True:
        (directory / os.urandom(8).hex()).touch()


@contextlib.contextmanager
def fill_disks(cluster, indexes, use_up=use_up_bytes):
    """Take whatever becomes free until the block ends, as a growing log does. Then delete the files."""
    directories = [get_disk_path(cluster, index) / "other" for index in indexes]
    has_ended = threading.Event()

    def fill_once():
        for directory in directories:
            with contextlib.suppress(OSError):
                use_up(directory)

    def fill_until_ended():
        while not has_ended.wait(0.01):
            fill_once()

    for directory in directories:
        directory.mkdir(exist_ok=True)
    fill_once()
    thread = threading.Thread(target=fill_until_ended)
    thread.start()
    try:
        yield
    finally:
        has_ended.set()
        thread.join()
        for path in [path for directory in directories for path in directory.iterdir()]:
            path.unlink()
