"""The rules of the archive. test_archive_restore.py runs whole restores."""

import asyncio
import random
import subprocess
import sys
import uuid
from datetime import UTC, datetime, timedelta
from io import BytesIO
from pathlib import Path
from unittest.mock import Mock

import boto3
import msgspec
import pytest
import zstandard
from botocore.exceptions import IncompleteReadError
from botocore.response import StreamingBody

from cuesta.cluster.tasks import wait_until
from cuesta.deploy.archive.base_backups import RETENTION, BaseBackup, delete_expired_backups
from cuesta.deploy.archive.bootstrap import RecoveryTarget, create_data_directory
from cuesta.deploy.archive.bucket import Archive, Bucket
from cuesta.deploy.archive.exposure import check_archive_privacy
from cuesta.deploy.archive.target_times import Commit, select_target_lsn
from cuesta.deploy.archive.timelines import find_current_timeline, is_archive_continuous
from cuesta.deploy.archive.wal import (
    MAX_PENDING_SEGMENT_COUNT,
    build_restore_command,
    download_wal_file,
    limit_pending_segments,
    reencrypt_histories,
    upload_wal_file,
)
from cuesta.deploy.credentials import Secrets
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.files import write_state
from cuesta.deploy.hosts.reset import verify_target
from cuesta.deploy.probes import query_condition
from tests.support.object_store import run_object_store


@pytest.fixture(scope="module", autouse=True)
def object_store():
    with run_object_store():
        yield


@pytest.fixture
def bucket():
    boto3.client("s3").create_bucket(Bucket=(name := uuid.uuid4().hex))
    return Bucket(create_archive(name))


def create_archive(bucket_name):
    bin_directory = str(Path(sys.executable).parent)
    return Archive(
        f"s3://{bucket_name}/path", bin_directory, "password", "password", Secrets.generate().recovery_key
    )


def format_segment(number, timeline=1):
    return f"{timeline:08X}{number:016X}"


def format_stem(number, timeline=1):
    segment = format_segment(number, timeline)
    return f"wals/{segment[:16]}/{segment}"


def add_base_backup(bucket, backup):
    bucket.upload_stream(f"base/{backup.backup_id}/data.tar", BytesIO())
    bucket.write_metadata(f"base/{backup.backup_id}/backup.json", msgspec.json.encode(backup))


@pytest.mark.parametrize(
    ("number", "changed_fields", "expected_status"),
    [
        (1, {}, 0),
        (2, {}, 1),
        (1, {"url": "s3://missing"}, 255),
        (1, {"recovery_key": Secrets.generate().recovery_key}, 255),
    ],
    ids=["present", "absent", "no bucket", "wrong key"],
)
def test_only_a_missing_segment_ends_the_recovery(
    bucket, tmp_path, monkeypatch, number, changed_fields, expected_status
):
    bucket.upload_stream(format_stem(1), BytesIO(b"records"))
    write_state(tmp_path / "archive.json", msgspec.structs.replace(bucket.archive, **changed_fields))
    monkeypatch.setenv("CUESTA_ARCHIVE_PATH", str(tmp_path / "archive.json"))
    command = build_restore_command(bucket.archive, tmp_path / "spool")
    command = command.replace("%f", format_segment(number)).replace("%p", "restored")
    assert subprocess.run(["sh", "-c", command], cwd=tmp_path, check=False).returncode == expected_status
    assert (tmp_path / "restored").exists() == (expected_status == 0)


def test_interrupted_prefetch_leaves_no_segment_to_replay(bucket, tmp_path):
    content = random.Random(0).randbytes(1_000_000)
    for number in (1, 2, 3):
        bucket.upload_stream(format_stem(number), BytesIO(content))
    name = f"{format_stem(2)}.zst.age"
    complete_object = bucket.read_metadata(name)
    bucket.write_metadata(name, complete_object[:500_000])

    assert download_wal_file(bucket, format_segment(1), tmp_path)
    assert (tmp_path / format_segment(3)).read_bytes() == content
    with pytest.raises(ClusterError, match=name):
        download_wal_file(bucket, format_segment(2), tmp_path)
    assert not (tmp_path / format_segment(2)).exists()

    bucket.write_metadata(name, complete_object)
    assert download_wal_file(bucket, format_segment(2), tmp_path)
    assert (tmp_path / format_segment(2)).read_bytes() == content


async def test_unencrypted_segment_is_downloaded_again_after_a_lost_connection(tmp_path, monkeypatch):
    content = random.Random(0).randbytes(1_000_000)
    sent_sizes = [500_000, None]

    async def answer_request(reader, writer):
        if b"list-type" in await reader.readuntil(b"\r\n\r\n"):
            item = f"<Key>path/cuesta/{format_stem(1)}.zst</Key><LastModified>2027-01-01</LastModified>"
            body = f"<ListBucketResult><Contents>{item}</Contents></ListBucketResult>".encode()
            sent_size = None
        else:
            body = zstandard.compress(content)
            sent_size = sent_sizes.pop(0)
        writer.write(f"HTTP/1.0 200 -\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body[:sent_size])
        writer.close()

    async with await asyncio.start_server(answer_request, "127.0.0.1") as server:
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}")
        await asyncio.to_thread(
            download_wal_file, Bucket(create_archive("bucket")), format_segment(1), tmp_path
        )
    assert (tmp_path / format_segment(1)).read_bytes() == content


def test_partial_segment_is_used_only_without_the_complete_one(bucket, tmp_path):
    bucket.write_metadata(f"{format_stem(1)}.zst", zstandard.compress(b"complete"))
    for number in (1, 2):
        bucket.upload_stream(f"{format_stem(number)}.partial", BytesIO(b"partial"))
    download_wal_file(bucket, format_segment(1), tmp_path)
    assert [path.read_bytes() for path in sorted(tmp_path.iterdir())] == [b"complete", b"partial"]


def test_segment_is_replaced_only_after_another_promotion_to_its_timeline(bucket, tmp_path):
    def upload_file(name, content):
        (path := tmp_path / "pg_wal" / name).write_bytes(content)
        upload_wal_file(bucket, path)
        download_wal_file(bucket, name, tmp_path)
        return (tmp_path / name).read_bytes()

    for name in ("global", "pg_wal"):
        (tmp_path / name).mkdir()
    (tmp_path / "global/pg_control").write_bytes(bytes(8))
    segment = format_segment(1, timeline=2)
    for content in (b"original", b"after a rollback"):
        assert upload_file(segment, content) == b"original"
    upload_file("00000002.history", b"")
    assert upload_file(segment, b"of the successor") == b"of the successor"


def test_failed_upload_is_reported():
    with pytest.raises(ClusterError, match="NoSuchBucket"):
        Bucket(create_archive("missing")).upload_stream(
            "name", BytesIO(random.Random(0).randbytes(20_000_000))
        )


def test_retention_keeps_what_a_restore_within_its_period_needs(bucket):
    now = datetime.now(UTC) + 2 * RETENTION
    for backup_id, number, age_days in [("expired", 1, 32), ("needed", 3, 31), ("recent", 4, 1)]:
        add_base_backup(bucket, BaseBackup(backup_id, format_segment(number), now - timedelta(days=age_days)))
    # An earlier restore has started timeline 2 at a lower position.
    add_base_backup(bucket, BaseBackup("restored", format_segment(2, timeline=2), now))
    kept_stems = ["wals/00000002.history", format_stem(2, timeline=2), format_stem(3)]
    for stem in ["base/interrupted/data.tar", format_stem(1), *kept_stems]:
        bucket.write_metadata(f"{stem}.zst", b"")

    delete_expired_backups(bucket, now)
    assert {name.split("/")[1] for name in bucket.list_objects("base/")} == {"needed", "recent", "restored"}
    assert bucket.list_objects("wals/").keys() == {f"{stem}.zst" for stem in kept_stems}


async def test_no_empty_database_is_created_unless_the_archive_is_known_to_be_empty(bucket, tmp_path):
    bucket.upload_stream(format_stem(1), BytesIO())
    for archive, message in [(create_archive("missing"), "NoSuchBucket"), (bucket.archive, "no base backup")]:
        with pytest.raises(ClusterError, match=message):
            await create_data_directory(archive, tmp_path / "data", finish_restore=None)
    assert not (tmp_path / "data").exists()


def test_target_that_the_archive_lacks_is_refused(bucket):
    bucket.write_metadata("base/failed/backup.info", b"begin_wal=None\nend_time=None\nstatus=FAILED\n")
    with pytest.raises(ClusterError, match="no base backup"):
        verify_target(bucket.archive, RecoveryTarget())
    add_base_backup(bucket, BaseBackup("first", format_segment(1), datetime(2027, 1, 1, tzinfo=UTC)))
    with pytest.raises(ClusterError, match="precedes the first base backup"):
        verify_target(bucket.archive, RecoveryTarget(datetime(2026, 1, 8, tzinfo=UTC)))
    with pytest.raises(ClusterError, match="has no timeline 9"):
        verify_target(bucket.archive, RecoveryTarget(timeline=9))
    bucket.upload_stream("wals/00000009.history", BytesIO(b"1\t0/2000000\tno recovery target specified\n"))
    bucket.upload_stream(format_stem(1), BytesIO())
    verify_target(bucket.archive, RecoveryTarget(timeline=9))


def test_timeline_with_a_base_backup_needs_no_history_file(bucket):
    """A bucket that was added after the last failover has none."""
    add_base_backup(bucket, BaseBackup("first", format_segment(1, timeline=3), datetime.now(UTC)))
    bucket.upload_stream(format_stem(1, timeline=3), BytesIO())
    verify_target(bucket.archive, RecoveryTarget(timeline=3))


def test_base_backup_of_a_fast_clock_hides_no_later_one(bucket):
    now = datetime.now(UTC)
    for number, finished_at in [(1, now + RETENTION), (3, now)]:  # Segment 2 is missing.
        add_base_backup(bucket, BaseBackup(str(number), format_segment(number), finished_at))
        bucket.upload_stream(format_stem(number), BytesIO())
    assert is_archive_continuous(bucket)
    verify_target(bucket.archive, RecoveryTarget())


def test_archive_is_continuous_only_with_a_base_backup_and_all_later_segments(bucket):
    def add_segments(*numbers, timeline=1):
        for number in numbers:
            bucket.upload_stream(format_stem((number >> 8 << 32) + number % 256, timeline), BytesIO())
        return is_archive_continuous(bucket)

    assert not add_segments(250, 254, 255)
    add_base_backup(bucket, BaseBackup("first", format_segment(254), datetime.now(UTC)))
    assert add_segments(256, 257)
    assert not add_segments(259)
    bucket.upload_stream("wals/00000002.history", BytesIO(b"1\t1/1000028\tbefore 2027-01-01\n"))
    assert add_segments(257, 258, timeline=2)
    assert not add_segments(260, timeline=2)


def test_restore_names_the_file_that_it_needs_to_reach_the_latest_timeline(bucket):
    add_base_backup(bucket, BaseBackup("first", format_segment(1), datetime.now(UTC)))
    for stem in (format_stem(1), format_stem(2), format_stem(3, timeline=2)):
        bucket.upload_stream(stem, BytesIO())
    for stem in ("wals/00000002.history", format_stem(2, timeline=2)):
        with pytest.raises(ClusterError, match=f"lacks the WAL file {Path(stem).name}"):
            verify_target(bucket.archive, RecoveryTarget())
        bucket.upload_stream(stem, BytesIO(b"1\t0/2000028\tno recovery target specified\n"))
    verify_target(bucket.archive, RecoveryTarget())


def test_restore_needs_a_timeline_if_two_databases_were_uploading(bucket, monkeypatch):
    now = datetime.now(UTC)
    uploads = [(now + timedelta(seconds=15 * index), each) for index, each in enumerate([1, 500, 2, 500])]
    monkeypatch.setattr("cuesta.deploy.archive.timelines.list_uploads", lambda _: uploads)
    with pytest.raises(ClusterError, match="timelines 2 and 500"):
        find_current_timeline(bucket)
    uploads.append((now + timedelta(hours=1), 1))  # A standby uploads a segment of its former timeline.
    assert find_current_timeline(bucket) == 2


async def test_object_that_was_put_back_selects_no_abandoned_timeline(bucket):
    for stem in (format_stem(1), format_stem(2), format_stem(2, timeline=500)):
        bucket.upload_stream(stem, BytesIO())
    await asyncio.sleep(1)  # The bucket's times are whole seconds.
    bucket.upload_stream(format_stem(1), BytesIO())
    assert find_current_timeline(bucket) == 500


async def test_copied_range_needs_a_choice_but_its_history_does_not(bucket, monkeypatch):
    monkeypatch.setattr("cuesta.deploy.archive.timelines.MAX_COPY_REORDERING", timedelta())
    for stem in (format_stem(1), format_stem(2, 500), "wals/00000002.history", format_stem(3, 500)):
        bucket.upload_stream(stem, BytesIO())
        await asyncio.sleep(1)
    assert find_current_timeline(bucket) == 500
    bucket.upload_stream(format_stem(1), BytesIO())
    with pytest.raises(ClusterError, match="--timeline"):
        find_current_timeline(bucket)


def test_reencrypted_history_needs_no_former_recovery_key(bucket):
    bucket.upload_stream("wals/00000002.history", BytesIO(b"history"))
    archive = msgspec.structs.replace(bucket.archive, recovery_key=Secrets.generate().recovery_key)
    former_keys = [bucket.archive.recovery_key]
    reencrypt_histories(Bucket(msgspec.structs.replace(archive, former_recovery_keys=former_keys)))
    Bucket(archive).download_stream("wals/00000002.history.zst.age", output := BytesIO())
    assert output.getvalue() == b"history"


def test_clock_that_is_ahead_expires_no_backup(bucket, monkeypatch):
    now = datetime.now(UTC)
    for number in (1, 2):
        add_base_backup(bucket, BaseBackup(str(number), format_segment(number), now))
    monkeypatch.setattr(
        "cuesta.deploy.archive.base_backups.datetime", Mock(now=lambda _: now + 2 * RETENTION)
    )
    delete_expired_backups(bucket)
    assert len(bucket.list_objects("base/")) == 4


def test_object_under_a_former_recovery_key_stays_readable(bucket):
    bucket.upload_stream("name", BytesIO(b"records"))
    archive = msgspec.structs.replace(
        bucket.archive,
        recovery_key=Secrets.generate().recovery_key,
        former_recovery_keys=[bucket.archive.recovery_key],
    )
    Bucket(archive).download_stream("name.zst.age", output := BytesIO())
    assert output.getvalue() == b"records"


@pytest.mark.parametrize(
    ("commit_and_upload_times_s", "expected_index"),
    [
        ([(-5, 20), (5, 20), (-3600, 20)], 1),
        ([(3600, -10), (5, 20)], 1),
        ([(3600, 20), (-5, 20), (5, 20)], 2),
        ([(-5, 20), (3600, 20), (5, 20)], 1),
    ],
    ids=["later behind", "ahead in an earlier segment", "corrected before the target", "ahead at the target"],
)
def test_wrong_timestamps_do_not_move_the_target(commit_and_upload_times_s, expected_index):
    time = datetime.now(UTC)
    commits = [
        Commit(f"0/{index}", *(time + timedelta(seconds=each) for each in times_s))
        for index, times_s in enumerate(commit_and_upload_times_s)
    ]
    assert select_target_lsn(commits, time) == f"0/{expected_index}"


STOPS_EARLY = pytest.mark.xfail(strict=True, reason="Only the upload bounds the time of a wrong timestamp.")


@pytest.mark.parametrize(
    ("true_time_s", "clock_error_s"), [(5, 3595), pytest.param(-5, 3605, marks=STOPS_EARLY)]
)
def test_commit_of_a_wrong_clock_is_restored_only_if_it_preceded_the_target(true_time_s, clock_error_s):
    """Both histories leave the same archive. Stopping early never restores what the operator undoes."""
    time = datetime.now(UTC)
    uploaded_at = time + timedelta(seconds=20)
    commits = [
        Commit("0/0", time + timedelta(seconds=true_time_s + clock_error_s), uploaded_at),
        Commit("0/1", time + timedelta(seconds=10), uploaded_at),
    ]
    assert select_target_lsn(commits, time) == ("0/0" if true_time_s > 0 else "0/1")


async def test_segments_are_not_padded_while_uploads_fail(postgres):
    url = postgres.nodes[0].superuser_url
    data_directory = postgres.nodes[0].directory / "data"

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
async def test_archive_is_private_only_if_an_anonymous_read_is_refused(
    monkeypatch, anonymous_status, expected_texts
):
    async def answer_request(reader, writer):
        request = (await reader.readuntil(b"\r\n\r\n")).decode()
        status = 404
        body = ""
        if "Authorization:" in request and "prefix=path%2Fcuesta%2F" in request:
            status = 200
            body = "<ListBucketResult><Contents><Key>segment</Key></Contents></ListBucketResult>"
        elif "Authorization:" not in request and request.startswith("HEAD /bucket/segment "):
            status = anonymous_status
        writer.write(f"HTTP/1.0 {status} -\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
        writer.close()

    async with await asyncio.start_server(answer_request, "127.0.0.1") as server:
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}")
        problems = await asyncio.to_thread(check_archive_privacy, create_archive("bucket"))
    assert all(text in problem for text, problem in zip(expected_texts, problems, strict=True))


def test_recovery_starts_from_the_latest_backup_before_its_target():
    days = [datetime(2027, 1, day, tzinfo=UTC) for day in range(1, 5)]
    first, second = backups = [
        BaseBackup("first", format_segment(1), days[1]),
        BaseBackup("second", format_segment(1, timeline=2), days[3]),
    ]
    assert RecoveryTarget().select_backup(backups) == second
    assert RecoveryTarget(days[2]).select_backup(backups) == first
    assert RecoveryTarget(timeline=1).select_backup(backups) == first
    with pytest.raises(ClusterError, match="precedes the first base backup"):
        RecoveryTarget(days[0]).select_backup(backups)


def test_an_interrupted_encryption_keeps_the_plain_object_and_can_be_repeated(bucket, monkeypatch):
    content = random.Random(1).randbytes(200_000)
    bucket.write_metadata(f"{format_stem(1)}.zst", zstandard.compress(content))
    read_body = StreamingBody.read

    def read_half(body, size=None):
        if body.tell() > len(content) // 2:
            raise IncompleteReadError(actual_bytes=body.tell(), expected_bytes=len(content))
        return read_body(body, size)

    with monkeypatch.context() as patch, pytest.raises(ClusterError):
        patch.setattr(StreamingBody, "read", read_half)
        bucket.encrypt_plain_objects()
    assert list(bucket.list_objects("wals/")) == [f"{format_stem(1)}.zst"]

    bucket.encrypt_plain_objects()
    [name] = bucket.list_objects("")
    bucket.download_stream(name, output := BytesIO())
    assert (name, output.getvalue()) == (f"{format_stem(1)}.zst.age", content)


def test_an_upload_takes_the_waiting_segments_in_order_up_to_a_failure(bucket, tmp_path, monkeypatch):
    (status_directory := tmp_path / "pg_wal/archive_status").mkdir(parents=True)
    (tmp_path / "global").mkdir()
    (tmp_path / "global/pg_control").write_bytes(bytes(8))
    for number in range(1, 8):
        (tmp_path / "pg_wal" / format_segment(number)).write_bytes(bytes([number]))
        if number != 7:  # This one is still being written.
            (status_directory / f"{format_segment(number)}.ready").touch()

    def upload_until(failing_number, first_number):
        def upload_stream(stem, source):
            if stem == format_stem(failing_number):
                raise ClusterError("the bucket does not answer")
            Bucket.upload_stream(bucket, stem, source)

        monkeypatch.setattr(bucket, "upload_stream", upload_stream)
        upload_wal_file(bucket, tmp_path / "pg_wal" / format_segment(first_number))
        done_numbers = sorted(int(path.stem[-1]) for path in status_directory.glob("*.done"))
        return len(bucket.list_objects("wals/")), done_numbers

    assert upload_until(4, first_number=1) == (3, [2, 3])
    assert upload_until(0, first_number=4) == (5, [2, 3, 5])
