"""Tests whether a server has a piece of another server's WAL. Equal positions can hold different records."""

import hashlib
from pathlib import Path
from typing import NamedTuple

from cuesta.deploy.probes import query_value
from cuesta.deploy.recovery.wal_position import (
    EMPTY_DISK,
    PAGE_BYTES,
    SEGMENT_BYTES,
    format_segment_name,
    is_page_current,
    read_last_record_position,
)

RECORD_HEADER_BYTES = 24  # The header of a record ends with the checksum of the whole record.

# A later timeline starts with a copy of its parent's last segment. A deleted segment counts as equal.
_CONTAINS_WAL = r"""
    SELECT coalesce(
        bool_or(sha256(pg_read_binary_file('pg_wal/' || name, {offset}, {length}, true)) = '\x{digest}'),
        CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_lsn() END - '0/0'
            >= {end_lsn}
    ) FROM pg_ls_waldir()
    WHERE name ~ '^[0-9A-F]{{24}}(\.partial)?$' AND substr(name, 9, 16) = substr('{segment}', 9)
        AND name >= '{segment}' COLLATE "C"
"""


class WalFingerprint(NamedTuple):
    """The SHA-256 of the bytes from `start_lsn` to `end_lsn`, which lie in one segment."""

    timeline: int
    start_lsn: int
    end_lsn: int
    digest: str


def read_fingerprint(data_directory: Path, end_lsn: int) -> WalFingerprint | None:
    """Cover the last two pages before `end_lsn`, on the latest timeline that has them."""
    number, page_offset = divmod((end_lsn - 1) // PAGE_BYTES * PAGE_BYTES, SEGMENT_BYTES)
    paths = (data_directory / "pg_wal").glob("?" * 8 + format_segment_name(0, number)[8:])
    if not (path := max((path for path in paths if is_page_current(path, page_offset)), default=None)):
        return None
    start_lsn = number * SEGMENT_BYTES + max(page_offset - PAGE_BYTES, 0)
    with path.open("rb") as segment:
        segment.seek(start_lsn % SEGMENT_BYTES)
        digest = hashlib.sha256(segment.read(end_lsn - start_lsn)).hexdigest()
    return WalFingerprint(int(path.name[:8], 16), start_lsn, end_lsn, digest)


def read_last_fingerprint(pg_waldump: str, data_directory: Path) -> WalFingerprint | None:
    """Cover the last record on the disk, whether or not the server has replayed it."""
    if (position := read_last_record_position(pg_waldump, data_directory)) == EMPTY_DISK:
        return None
    segment_end_lsn = (position.lsn // SEGMENT_BYTES + 1) * SEGMENT_BYTES
    return read_fingerprint(data_directory, min(position.lsn + RECORD_HEADER_BYTES, segment_end_lsn))


async def contains_wal(superuser_url: str, fingerprint: WalFingerprint) -> bool | None:
    """Return None if the server does not answer."""
    query = _CONTAINS_WAL.format(
        segment=format_segment_name(fingerprint.timeline, fingerprint.start_lsn // SEGMENT_BYTES),
        offset=fingerprint.start_lsn % SEGMENT_BYTES,
        length=fingerprint.end_lsn - fingerprint.start_lsn,
        digest=fingerprint.digest,
        end_lsn=fingerprint.end_lsn,
    )
    result: bool | None = await query_value(superuser_url, query)
    return result
