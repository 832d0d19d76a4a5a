"""Restores by the hosts' own commands, from nothing but a copy of the deployment directory and the bucket."""

import asyncio
import os
import shlex
import shutil
import signal
import socket
import sys
import threading
import uuid
from contextlib import asynccontextmanager
from datetime import UTC, datetime, timedelta
from pathlib import Path
from unittest.mock import Mock

import boto3
import msgspec
import pyrage
import pytest
import zstandard

from cuesta.cli.operations import deploy_services
from cuesta.cli.operations.deploy_services import _back_up_if_due
from cuesta.cluster.tasks import wait_until
from cuesta.deploy.archive import wal
from cuesta.deploy.archive.base_backups import list_base_backups, upload_base_backup
from cuesta.deploy.archive.bootstrap import TARGET_FILE, RecoveryTarget
from cuesta.deploy.archive.bucket import Bucket, read_archive
from cuesta.deploy.archive.timelines import MAX_COPY_REORDERING, find_current_timeline
from cuesta.deploy.archive.version_offsets import read_version_offset, write_version_offset
from cuesta.deploy.archive.wal import build_archive_parameters, upload_wal_file
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.files import write_state
from cuesta.deploy.hosts import layout
from cuesta.deploy.hosts.rendering import RECOVERY_KEY_FILE, write_deployment
from cuesta.deploy.hosts.reset import verify_target
from cuesta.deploy.probes import query_condition
from cuesta.deploy.process import Command, run_command
from cuesta.deploy.programs import find_program, get_cache_directory, replace_link
from cuesta.domain.schedules import VERSION_BURST
from cuesta.storage.connection.database import Database
from cuesta.storage.maintenance.schema import NUMBERED_MIGRATION_IDS, apply_migrations
from cuesta.storage.maintenance.upgrade import is_schema_current, migrate
from tests.reproductions.support.releases import RELEASE_COMMITS, install_release
from tests.support.cluster import connect_database
from tests.support.object_store import run_object_store

HOSTS = ["127.0.1.1", "127.0.1.2", "127.0.1.3"]
# PostgreSQL refuses to run as root, and `nobody` may be unable to read the interpreter of its commands.
USER_PREFIX = ["unshare", "--map-user=65534"] if os.geteuid() == 0 else []

# Release 0.2.0 installed Barman like this.
BARMAN_DIRECTORY = get_cache_directory() / "barman-3.20"
INSTALL_BARMAN = """
import os, pathlib, sys
from cuesta.deploy.installer import Bundle, install_bundle
bundle = Bundle("barman-3.20", (), ("python 3.12.*", "pip", "psycopg2"), ("barman[cloud,zstandard]==3.20.*",))
install_bundle(bundle, pathlib.Path(sys.argv[1]))
os._exit(0)
"""
MIGRATE_AND_BACK_UP = """
import asyncio, pathlib, sys
from cuesta.cli.operations.deploy_services import Bucket, Database, read_archive, upload_base_backup
from cuesta.storage.maintenance.upgrade import migrate
async def main(archive_path, url, superuser_url):
    async with Database(url) as database:
        await migrate(database)
    await upload_base_backup(Bucket(read_archive(pathlib.Path(archive_path))), superuser_url)
asyncio.run(main(*sys.argv[1:]))
"""


class Host:
    """The database of a host, which knows only its rendered archive.json."""

    def __init__(self, deployment_directory, directory):
        self.directory = directory
        self.data_directory = directory / "data"
        rendered = read_archive(layout.rebase_path(deployment_directory / HOSTS[0], layout.ARCHIVE_PATH))
        self.archive = msgspec.structs.replace(rendered, bin_directory=str(directory / "bin"))
        self.bucket = Bucket(self.archive)
        self.environment = {"CUESTA_ARCHIVE_PATH": str(directory / "archive.json")}
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.port = listener.getsockname()[1]
        self.superuser_url = f"postgresql://postgres@127.0.0.1:{self.port}/postgres?sslmode=disable"
        self.url = f"postgresql://cuesta@127.0.0.1:{self.port}/cuesta"

    async def bootstrap_database(self, target=None):
        for name in ("initdb", "postgres", "pg_basebackup", "pg_waldump"):
            replace_link(self.directory / "bin" / name, await find_program(name))
        replace_link(self.directory / "bin/cuesta", Path(sys.executable).with_name("cuesta"))
        write_state(self.directory / "archive.json", self.archive)
        if target:
            write_state(self.directory / TARGET_FILE, target)
        arguments = [self.directory / "bin/cuesta", "deploy", "bootstrap-database", self.data_directory]
        await run_command("the bootstrap", Command([*USER_PREFIX, *arguments], self.environment))

    @asynccontextmanager
    async def run_server(self, **changed_parameters):
        parameters = build_archive_parameters(self.archive) | changed_parameters
        parameters |= {"port": self.port, "listen_addresses": "127.0.0.1", "unix_socket_directories": ""}
        arguments = [self.directory / "bin/postgres", "-F", "-D", self.data_directory]
        options = [f"--{name}={value}" for name, value in parameters.items()]
        server = await asyncio.create_subprocess_exec(
            *USER_PREFIX, *arguments, *options, env=os.environ | self.environment
        )
        try:
            await self.wait_for_condition("SELECT true")
            async with Database(self.url) as database:
                yield database
        finally:
            server.send_signal(signal.SIGQUIT)  # As in a crash, nothing more is archived.
            await server.wait()

    async def create_database(self):
        async with connect_database(self.superuser_url) as connection:
            await connection.execute("CREATE ROLE replicator LOGIN REPLICATION")
            await connection.execute(f"CREATE ROLE cuesta LOGIN PASSWORD '{self.archive.database_password}'")
            await connection.execute("CREATE DATABASE cuesta OWNER cuesta")

    async def archive_current_segment(self):
        async with connect_database(self.superuser_url) as connection:
            segment = await connection.fetchval("SELECT pg_walfile_name(pg_switch_wal())")
        await self.wait_for_condition(f"SELECT last_archived_wal >= '{segment}' FROM pg_stat_archiver")

    async def wait_for_condition(self, query):
        await wait_until(query, lambda: query_condition(self.superuser_url, query))

    async def restore_ranch_ids(self, target=None):
        await self.bootstrap_database(target)
        async with self.run_server(archive_mode="off") as database:
            assert await is_schema_current(database)
            ranch_ids = {row[0] for row in await database.fetch("SELECT ranch_id FROM ranches")}
        shutil.rmtree(self.directory)
        return ranch_ids

    async def restore_and_add_ranch(self, ranch_id, target=None):
        await self.bootstrap_database(target)
        async with self.run_server() as database:
            await add_ranch(database, ranch_id)
            await self.archive_current_segment()

    def build_barman_arguments(self, name, *options):
        return [f"{BARMAN_DIRECTORY}/bin/barman-cloud-{name}", "--zstd", *options, self.archive.url, "cuesta"]


@pytest.fixture
def directory(tmp_path_factory):
    """The path of a Unix socket below `tmp_path` would be too long."""
    return tmp_path_factory.mktemp("restore")


@pytest.fixture
def deployment_directory(directory):
    with run_object_store():
        boto3.Session().client("s3").create_bucket(Bucket=(name := uuid.uuid4().hex))
        (output_directory := directory / "deployment").mkdir()
        (output_directory / "archive.env").write_text(f"CUESTA_ARCHIVE_URL=s3://{name}/path")
        write_deployment(HOSTS, output_directory, 443)
        yield output_directory


async def add_ranch(database, ranch_id):
    async with database.write() as connection:
        await connection.execute("INSERT INTO ranches VALUES ($1, $1, 'UTC', 1, 0, 1)", ranch_id)


async def test_deployment_directory_and_encrypted_bucket_suffice_for_a_restore(
    deployment_directory, directory
):
    # The operator copies the directory before any host has run.
    copied_directory = shutil.copytree(deployment_directory, directory / "copy")
    host = Host(deployment_directory, directory / "lost")
    await host.bootstrap_database()
    async with host.run_server() as database:
        with pytest.raises(ClusterError, match='role "replicator" does not exist'):
            await upload_base_backup(host.bucket, host.superuser_url)
        assert not host.bucket.list_objects("base/")
        await host.create_database()
        await migrate(database)
        await add_ranch(database, "in-base-backup")
        await upload_base_backup(host.bucket, host.superuser_url)
        await add_ranch(database, "in-wal")
        await host.archive_current_segment()
    shutil.rmtree(host.directory)
    shutil.rmtree(deployment_directory)

    identity = pyrage.x25519.Identity.from_str((copied_directory / RECOVERY_KEY_FILE).read_text().strip())
    plaintexts = (
        zstandard.ZstdDecompressor()
        .decompressobj()
        .decompress(pyrage.decrypt(host.bucket.read_metadata(name), [identity]))
        for name in host.bucket.list_objects("")
        if not name.endswith("backup.json")
    )
    assert sum(b"in-base-backup" in plaintext for plaintext in plaintexts) >= 2
    assert await Host(copied_directory, directory / "new").restore_ranch_ids() == {"in-base-backup", "in-wal"}

    (copied_directory / "secrets.json").unlink()
    write_deployment(HOSTS, copied_directory, 443)
    with pytest.raises(ClusterError, match="cannot decrypt"):
        await Host(copied_directory, directory / "other").bootstrap_database()


async def test_archive_that_spans_the_upgrade_restores_to_any_time(deployment_directory, directory):
    await run_command("installing Barman", Command([sys.executable, "-c", INSTALL_BARMAN, BARMAN_DIRECTORY]))
    host = Host(deployment_directory, directory / "lost")
    await host.bootstrap_database()
    async with host.run_server(
        archive_command=shlex.join([*host.build_barman_arguments("wal-archive"), "%p"])
    ) as database:
        await host.create_database()
        async with database.write(timeout_s=None) as connection:
            await apply_migrations(connection, NUMBERED_MIGRATION_IDS)
        arguments = host.build_barman_arguments(
            "backup", f"--dbname=host=127.0.0.1 port={host.port} user=postgres", "--immediate-checkpoint"
        )
        await run_command("the base backup", Command(arguments))
        await add_ranch(database, "unencrypted")
        upgraded_at = datetime.now(UTC)
        await host.archive_current_segment()
    async with host.run_server() as database:
        await migrate(database)
        await add_ranch(database, "encrypted")
        await host.archive_current_segment()
    shutil.rmtree(host.directory)
    assert {Path(name).suffix for name in host.bucket.list_objects("wals/")} == {".zst", ".age"}

    # The operator's copy dates from before the upgrade, so it has no recovery key until it is rendered again.
    ignore = shutil.ignore_patterns(RECOVERY_KEY_FILE, *HOSTS)
    copied_directory = shutil.copytree(deployment_directory, directory / "copy", ignore=ignore)
    write_deployment(HOSTS, copied_directory, 443)
    host = Host(copied_directory, directory / "new")
    assert await host.restore_ranch_ids(RecoveryTarget(upgraded_at)) == {"unencrypted"}
    assert await host.restore_ranch_ids() == {"unencrypted", "encrypted"}

    host.bucket.encrypt_plain_objects()
    assert {Path(name).suffix for name in host.bucket.list_objects("")} == {".age", ".info"}
    assert await host.restore_ranch_ids() == {"unencrypted", "encrypted"}


@asynccontextmanager
async def run_archived_host(deployment_directory, directory):
    host = Host(deployment_directory, directory / "lost")
    await host.bootstrap_database()
    async with host.run_server(archive_timeout="1h") as database:  # Only the test switches segments.
        await host.create_database()
        await migrate(database)
        await upload_base_backup(host.bucket, host.superuser_url)
        await add_ranch(database, "archived")
        yield host, database
        await host.archive_current_segment()


async def test_fleet_key_is_the_only_secret_that_a_restore_needs(deployment_directory, directory):
    async with run_archived_host(deployment_directory, directory):
        host = Host(deployment_directory, directory / "new")
    host.archive = msgspec.structs.replace(host.archive, database_password="new", replication_password="new")
    assert await host.restore_ranch_ids() == {"archived"}


async def test_restore_skips_a_base_backup_that_an_earlier_restore_has_undone(
    deployment_directory, directory
):
    async with run_archived_host(deployment_directory, directory) as (host, database):
        target = RecoveryTarget(datetime.now(UTC))
        await add_ranch(database, "undone")
        await upload_base_backup(host.bucket, host.superuser_url)
        await add_ranch(database, "undone-too")
    await Host(deployment_directory, directory / "restored").restore_and_add_ranch("later", target)
    assert await Host(deployment_directory, directory / "new").restore_ranch_ids() == {"archived", "later"}


async def test_time_that_a_restore_has_undone_needs_a_timeline(deployment_directory, directory):
    async with run_archived_host(deployment_directory, directory) as (_, database):
        first_target = RecoveryTarget(datetime.now(UTC))
        await add_ranch(database, "undone")
        undone_time = datetime.now(UTC)
        await add_ranch(database, "undone-too")
    host = Host(deployment_directory, directory / "restored")
    await host.bootstrap_database(first_target)
    async with host.run_server() as database:
        await add_ranch(database, "later")
        later_time = datetime.now(UTC)
        await add_ranch(database, "latest")
        await host.archive_current_segment()
    host = Host(deployment_directory, directory / "new")
    with pytest.raises(ClusterError, match="pass --timeline 1 to restore them, or --timeline 500"):
        await host.bootstrap_database(RecoveryTarget(undone_time))
    for target, expected_ids in [
        (RecoveryTarget(undone_time, timeline=1), {"archived", "undone"}),
        (RecoveryTarget(undone_time, timeline=500), {"archived"}),
        (first_target, {"archived"}),
        (RecoveryTarget(later_time), {"archived", "later"}),
    ]:
        assert await host.restore_ranch_ids(target) == expected_ids

    # The operator returns to the end of timeline 1, which undoes all of timeline 500.
    await host.restore_and_add_ranch("returned", RecoveryTarget(timeline=1))
    with pytest.raises(ClusterError, match="pass --timeline 500 to restore them, or --timeline 1000"):
        verify_target(host.archive, RecoveryTarget(later_time))
    verify_target(host.archive, RecoveryTarget(undone_time))


async def test_timeline_without_its_history_file_restores(deployment_directory, directory):
    async with run_archived_host(deployment_directory, directory):
        host = Host(deployment_directory, directory / "restored")
    await host.bootstrap_database()
    async with host.run_server() as database:
        await upload_base_backup(host.bucket, host.superuser_url)
        await add_ranch(database, "later")
        await host.archive_current_segment()
    host.bucket.delete_objects([name for name in host.bucket.list_objects("wals/") if ".history" in name])
    verify_target(host.archive, target := RecoveryTarget(timeline=500))
    assert await Host(deployment_directory, directory / "new").restore_ranch_ids(target) == {
        "archived",
        "later",
    }


async def test_another_database_does_not_overwrite_the_archive(deployment_directory, directory):
    other = Host(deployment_directory, directory / "other")
    await other.bootstrap_database()
    async with run_archived_host(deployment_directory, directory) as (host, _):
        bucket = host.bucket
    async with other.run_server():
        await other.create_database()
        for _ in range(2):
            expected_objects = bucket.list_objects("")
            with pytest.raises(ClusterError, match="archive of another database"):
                upload_wal_file(bucket, min(other.data_directory.glob("pg_wal/0*")))
            with pytest.raises(ClusterError, match="archive of another database"):
                await upload_base_backup(bucket, other.superuser_url)
            assert bucket.list_objects("") == expected_objects
            bucket.delete_objects(bucket.list_objects("owner/"))  # Release 0.3.0 recorded no owner.
    upload_wal_file(bucket, min(host.data_directory.glob("pg_wal/0*")))


async def test_repeated_restore_skips_the_versions_of_a_lost_restored_database(
    deployment_directory, directory
):
    async with run_archived_host(deployment_directory, directory):
        floors = []
    for name in ("first", "second"):
        host = Host(deployment_directory, directory / name)
        await host.bootstrap_database()
        async with host.run_server(archive_mode="off") as database:
            floors += (await database.fetch("SELECT version_floor FROM installation"))[0]
    assert floors[1] > floors[0] + VERSION_BURST


async def test_primary_records_a_version_offset_with_one_connection_pool(
    deployment_directory, directory, monkeypatch
):
    async with run_archived_host(deployment_directory, directory) as (host, database):
        async with database.write() as connection:
            await connection.execute("UPDATE installation SET version_offset = 7")
        monkeypatch.setattr(deploy_services, "CHECK_INTERVAL_S", 0)
        monkeypatch.setattr(deploy_services, "Database", open_database := Mock(wraps=Database))

        def write_offset_and_stop(*arguments):
            write_version_offset(*arguments)
            raise StopAsyncIteration

        monkeypatch.setattr(deploy_services, "write_version_offset", write_offset_and_stop)
        with pytest.raises(StopAsyncIteration):
            await deploy_services._record_restores(host.archive, host.superuser_url)
    assert (read_version_offset(host.bucket), open_database.call_count) == (7, 1)


async def test_gap_in_the_wal_ends_a_restore_only_with_consent(deployment_directory, directory):
    async with run_archived_host(deployment_directory, directory) as (host, database):
        await host.archive_current_segment()
        await add_ranch(database, "in-gap")
        await host.archive_current_segment()
        host.bucket.delete_objects([max(host.bucket.list_objects("wals/"))])
        await add_ranch(database, "after-gap")
    host = Host(deployment_directory, directory / "new")
    with pytest.raises(ClusterError, match="lacks the WAL file"):
        await host.bootstrap_database()
    assert await host.restore_ranch_ids(RecoveryTarget(allows_gap=True)) == {"archived"}


async def test_gap_within_the_latest_base_backup_is_named_or_accepted(deployment_directory, directory):
    async with run_archived_host(deployment_directory, directory) as (host, database):
        await upload_base_backup(host.bucket, host.superuser_url)
        target = RecoveryTarget(datetime.now(UTC))
        await add_ranch(database, "after-gap")
    label_name = max(name for name in host.bucket.list_objects("wals/") if ".backup." in name)
    host.bucket.delete_objects([f"{label_name.partition('.')[0]}.zst.age"])
    host = Host(deployment_directory, directory / "new")
    with pytest.raises(ClusterError, match="lacks the WAL file"):
        await host.bootstrap_database(target)
    assert await host.restore_ranch_ids(RecoveryTarget(allows_gap=True)) == {"archived"}


async def test_restore_skips_a_later_base_backup_of_a_slow_clock(
    deployment_directory, directory, monkeypatch
):
    async with run_archived_host(deployment_directory, directory) as (host, database):
        slow_time = datetime.now(UTC)
        await asyncio.sleep(3)  # The bucket's times are whole seconds.
        target = RecoveryTarget(datetime.now(UTC))
        await asyncio.sleep(3)
        await add_ranch(database, "undone")
        monkeypatch.setattr("cuesta.deploy.archive.base_backups.datetime", Mock(now=lambda _: slow_time))
        await upload_base_backup(host.bucket, host.superuser_url)
        await add_ranch(database, "undone-too")
    assert await Host(deployment_directory, directory / "new").restore_ranch_ids(target) == {"archived"}


async def test_repeated_bootstrap_keeps_its_target(deployment_directory, directory):
    async with run_archived_host(deployment_directory, directory) as (_, database):
        target = RecoveryTarget(datetime.now(UTC))
        await add_ranch(database, "undone")
    host = Host(deployment_directory, directory / "new")
    await host.bootstrap_database(target)
    shutil.rmtree(host.data_directory)  # Patroni discards it if a later step of the bootstrap fails.
    assert await host.restore_ranch_ids() == {"archived"}


async def test_restore_skips_a_base_backup_that_was_running_at_the_target_of_an_earlier_restore(
    deployment_directory, directory
):
    async with run_archived_host(deployment_directory, directory) as (host, database):
        may_upload = threading.Event()
        upload_stream = host.bucket.upload_stream
        host.bucket.upload_stream = lambda *arguments: may_upload.wait(600) and upload_stream(*arguments)
        backup = asyncio.create_task(upload_base_backup(host.bucket, host.superuser_url))
        await host.wait_for_condition("SELECT backup_streamed > 0 FROM pg_stat_progress_basebackup")
        target = RecoveryTarget(datetime.now(UTC))
        await add_ranch(database, "undone")
        may_upload.set()
        await backup
        await add_ranch(database, "undone-too")
    await Host(deployment_directory, directory / "restored").restore_and_add_ranch("later", target)
    assert await Host(deployment_directory, directory / "new").restore_ranch_ids() == {"archived", "later"}


async def test_base_backup_is_not_repeated_if_the_bucket_refuses_deletes(
    deployment_directory, directory, monkeypatch
):
    async with run_archived_host(deployment_directory, directory) as (host, _):
        monkeypatch.setattr("cuesta.deploy.archive.base_backups.RETENTION", timedelta(0))
        monkeypatch.setattr(Bucket, "delete_objects", Mock(side_effect=ClusterError("AccessDenied")))
        for _ in range(2):
            await _back_up_if_due(host.archive, host.superuser_url)
    assert Bucket.delete_objects.called
    assert len(list_base_backups(host.bucket)) == 2


@pytest.mark.parametrize("release", list(RELEASE_COMMITS)[2:])  # 0.1.0 had none, and 0.2.0 used Barman.
async def test_archive_of_each_release_restores(deployment_directory, directory, release):
    executable = await asyncio.to_thread(install_release, release)
    host = Host(deployment_directory, directory / "lost")
    await host.bootstrap_database()
    replace_link(host.directory / "bin/cuesta", executable)
    async with host.run_server() as database:
        await host.create_database()
        arguments = [MIGRATE_AND_BACK_UP, host.directory / "archive.json", host.url, host.superuser_url]
        await run_command("the base backup", Command([executable.with_name("python"), "-c", *arguments]))
        await add_ranch(database, "archived")
        await host.archive_current_segment()
    assert bool(host.bucket.list_objects("owner/")) == (release != "0.3.0")
    assert await Host(deployment_directory, directory / "new").restore_ranch_ids() == {"archived"}


async def test_rehearsal_leaves_the_archive_to_the_database_that_keeps_running(
    deployment_directory, directory
):
    async with run_archived_host(deployment_directory, directory) as (host, database):
        await host.archive_current_segment()
        await Host(deployment_directory, directory / "copy").restore_and_add_ranch("rehearsed")
        await asyncio.sleep(MAX_COPY_REORDERING.seconds + 2)  # The bucket's times are whole seconds.
        await add_ranch(database, "later")
    bucket = host.bucket
    host = Host(deployment_directory, directory / "new")
    assert await host.restore_ranch_ids() == {"archived", "later"}
    assert await host.restore_ranch_ids(RecoveryTarget(timeline=500)) == {"archived", "rehearsed"}
    # Retention can delete every segment of the running database that preceded the rehearsal.
    bucket.delete_objects(sorted(bucket.list_objects("wals/00000001"))[:-1])
    assert find_current_timeline(bucket) == 1
    # A copy of the bucket writes the rehearsal's timeline last.
    await copy_objects_in_place(host.bucket, host.bucket.list_objects(""))
    with pytest.raises(ClusterError, match="--timeline"):
        await host.bootstrap_database()


async def copy_objects_in_place(bucket, names):
    await asyncio.sleep(1)  # The bucket's times are whole seconds.
    for name in sorted(names):
        bucket.write_metadata(name, bucket.read_metadata(name))


async def test_restore_ignores_an_abandoned_timeline_that_was_copied_back(
    deployment_directory, directory, monkeypatch
):
    monkeypatch.setattr("cuesta.deploy.archive.timelines.MAX_COPY_REORDERING", timedelta())
    async with run_archived_host(deployment_directory, directory) as (host, database):
        target = RecoveryTarget(datetime.now(UTC))
        await add_ranch(database, "undone")
    abandoned_names = host.bucket.list_objects("wals/")
    await Host(deployment_directory, directory / "restored").restore_and_add_ranch("later", target)
    # A database that kept running with a slow clock would upload its last segment in the same way.
    await copy_objects_in_place(host.bucket, [max(abandoned_names)])
    with pytest.raises(ClusterError, match="--timeline"):
        find_current_timeline(host.bucket)
    await copy_objects_in_place(host.bucket, abandoned_names)
    assert await Host(deployment_directory, directory / "new").restore_ranch_ids() == {"archived", "later"}


async def test_segment_is_uploaded_although_the_timer_of_postgresql_is_late(
    deployment_directory, directory, monkeypatch
):
    monkeypatch.setattr(wal, "SEGMENT_CHECK_INTERVAL_S", 0.1)
    async with run_archived_host(deployment_directory, directory) as (host, database):
        monkeypatch.setattr(wal, "SEGMENT_INTERVAL_S", 2)
        async with connect_database(host.superuser_url) as connection:
            segment = await connection.fetchval("SELECT pg_walfile_name(pg_current_wal_lsn())")
        async with asyncio.TaskGroup() as tasks:
            switching = tasks.create_task(wal.switch_segments_forever(host.superuser_url))
            await host.wait_for_condition(f"SELECT last_archived_wal >= '{segment}' FROM pg_stat_archiver")
            switching.cancel()
        await add_ranch(database, "later")
