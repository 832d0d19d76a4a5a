"""The rules of a restore from the archive. benchmarks/production_hosts runs whole restores with Barman."""

import asyncio
import json
import subprocess
from datetime import UTC, datetime

import pytest

from cuesta.cluster.tasks import wait_until
from cuesta.deploy.archive.barman import (
    MAX_PENDING_SEGMENT_COUNT,
    Archive,
    BaseBackup,
    limit_pending_segments,
)
from cuesta.deploy.archive.bootstrap import RecoveryTarget, create_data_directory
from cuesta.deploy.archive.exposure import check_archive_privacy
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.files import write_private_file
from cuesta.deploy.hosts.reset import verify_target
from cuesta.deploy.probes import query_condition
from cuesta.deploy.programs import find_program


def mock_archive(directory, scripts):
    for name, script in scripts.items():
        write_private_file(directory / f"barman-cloud-{name}", f"#!/bin/sh\n{script}")
    return Archive("s3://bucket/path", str(directory), "password")


@pytest.mark.parametrize(("barman_status", "expected_status"), [(0, 0), (1, 1), (2, 255), (4, 255)])
def test_only_a_missing_segment_ends_the_recovery(tmp_path, barman_status, expected_status):
    command = mock_archive(tmp_path, {"wal-restore": f"exit {barman_status}"}).build_restore_command(tmp_path)
    assert subprocess.run(["sh", "-c", command], check=False).returncode == expected_status


@pytest.mark.parametrize(
    "scripts",
    [
        {"backup-list": "exit 2"},
        {"backup-list": """echo '{"backups_list": []}'""", "check-wal-archive": "exit 1"},
    ],
    ids=["unreachable", "only WAL"],
)
async def test_no_empty_database_is_created_unless_the_archive_is_known_to_be_empty(tmp_path, scripts):
    with pytest.raises(ClusterError, match="barman-cloud"):
        await create_data_directory(mock_archive(tmp_path, scripts), tmp_path / "data", finish_restore=None)
    assert not (tmp_path / "data").exists()


@pytest.mark.parametrize(
    ("status", "target", "expected_message"),
    [
        ("FAILED", RecoveryTarget(), "no base backup"),
        ("DONE", RecoveryTarget(datetime(2026, 1, 8, tzinfo=UTC)), "precedes the first base backup"),
        ("DONE", RecoveryTarget(timeline=9), "finding timeline 9"),
    ],
)
async def test_target_that_the_archive_lacks_is_refused(tmp_path, status, target, expected_message):
    backup = {"backup_id": "first", "timeline": 1, "end_time_iso": "2027-01-01T00:00:00Z", "status": status}
    scripts = {"backup-list": f"echo '{json.dumps({'backups_list': [backup]})}'", "wal-restore": "exit 1"}
    with pytest.raises(ClusterError, match=expected_message):
        await verify_target(mock_archive(tmp_path, scripts), target)


async def test_segments_are_not_padded_while_uploads_fail(postgres):
    url, data_directory = postgres.nodes[0].superuser_url, postgres.nodes[0].directory / "data"

    async def wait_for_archive_timeout(expected):
        async def has_expected_value():
            await limit_pending_segments(url)
            return await query_condition(url, f"SELECT current_setting('archive_timeout') = '{expected}'")

        await wait_until(f"archive_timeout is {expected}", has_expected_value)

    with (data_directory / "postgresql.conf").open("a") as config:
        config.write("archive_timeout = 30s\n")
    await wait_for_archive_timeout("30s")
    for index in range(MAX_PENDING_SEGMENT_COUNT + 1):
        (marker := data_directory / f"pg_wal/archive_status/{index:024X}.ready").touch()
    await wait_for_archive_timeout("0")
    marker.unlink()
    await wait_for_archive_timeout("30s")


@pytest.mark.parametrize(
    ("anonymous_status", "expected_texts"), [(403, []), (200, ["anyone can read"]), (501, ["501"])]
)
async def test_archive_is_private_only_if_an_anonymous_read_is_refused(anonymous_status, expected_texts):
    async def answer_request(reader, writer):
        request = (await reader.readuntil(b"\r\n\r\n")).decode()
        status, body = 404, ""
        if "Authorization:" in request and "prefix=path%2Fcuesta%2F" in request:
            status, body = 200, "<ListBucketResult><Contents><Key>segment</Key></Contents></ListBucketResult>"
        elif "Authorization:" not in request and request.startswith("HEAD /bucket/segment "):
            status = anonymous_status
        writer.write(f"HTTP/1.0 {status} -\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
        writer.close()

    archive = Archive("s3://bucket/path", str((await find_program("barman-cloud-backup")).parent), "password")
    async with await asyncio.start_server(answer_request, "127.0.0.1") as server:
        environment = dict.fromkeys(["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"], "test") | {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}",
            "AWS_EC2_METADATA_DISABLED": "true",
            "no_proxy": "127.0.0.1",
        }
        problems = await check_archive_privacy(archive, environment)
    assert all(text in problem for text, problem in zip(expected_texts, problems, strict=True))


def test_recovery_starts_from_the_latest_backup_before_its_target():
    days = [datetime(2027, 1, day, tzinfo=UTC) for day in range(1, 5)]
    first, second = backups = [BaseBackup("first", 1, days[1]), BaseBackup("second", 2, days[3])]
    assert RecoveryTarget().select_backup(backups) == second
    assert RecoveryTarget(days[2]).select_backup(backups) == first
    assert RecoveryTarget(timeline=1).select_backup(backups) == first
    with pytest.raises(ClusterError, match="precedes the first base backup"):
        RecoveryTarget(days[0]).select_backup(backups)
