"""Reads the end of a stopped etcd member's Raft log. etcd itself reports it only once it has voted."""

import struct
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

from google.protobuf.empty_pb2 import Empty
from google.protobuf.message import DecodeError
from google.protobuf.unknown_fields import UnknownFieldSet

FRAME_HEADER = struct.Struct("<Q")  # The low 56 bits are the length of a record, which is padded to 8 bytes.
RECORD_TYPE_FIELD, RECORD_DATA_FIELD = 1, 3  # Field numbers of walpb.Record.
# The record type and field numbers of raftpb.Entry.
ENTRY_TYPE, ENTRY_TERM_FIELD, ENTRY_INDEX_FIELD = 2, 2, 3
# The record type and field numbers of walpb.Snapshot.
SNAPSHOT_TYPE, SNAPSHOT_TERM_FIELD, SNAPSHOT_INDEX_FIELD = 5, 2, 1
# The record type and field number of etcdserverpb.Metadata.
METADATA_TYPE, METADATA_MEMBER_ID_FIELD = 1, 1


class LogPosition(NamedTuple):
    """Ordered as in a Raft election."""

    term: int
    entry_index: int


EMPTY_LOG = LogPosition(0, 0)


def read_log_position(data_directory: Path) -> LogPosition:
    last_entry = last_snapshot = EMPTY_LOG
    for segment in sorted((data_directory / "member" / "wal").glob("*.wal"), reverse=True):
        for record_type, fields in _decode_records(segment.read_bytes()):
            if record_type == ENTRY_TYPE:  # An entry replaces all earlier ones from its index on.
                last_entry = LogPosition(fields[ENTRY_TERM_FIELD], fields[ENTRY_INDEX_FIELD])
            elif record_type == SNAPSHOT_TYPE:
                snapshot = LogPosition(fields[SNAPSHOT_TERM_FIELD], fields[SNAPSHOT_INDEX_FIELD])
                last_snapshot = max(last_snapshot, snapshot)
        if last_entry != EMPTY_LOG:
            break
    return max(last_entry, last_snapshot)


def read_member_id(data_directory: Path) -> int | None:
    for segment in (data_directory / "member" / "wal").glob("*.wal"):
        for record_type, fields in _decode_records(segment.read_bytes()):
            if record_type == METADATA_TYPE:
                return int(fields[METADATA_MEMBER_ID_FIELD])
    return None


def _decode_records(segment: bytes) -> Iterator[tuple[int, dict[int, Any]]]:
    """Yield the metadata, entry and snapshot records that precede the preallocated zeros or a torn write."""
    offset = 0
    while offset + FRAME_HEADER.size <= len(segment):
        length = FRAME_HEADER.unpack_from(segment, offset)[0] % 2**56
        offset += FRAME_HEADER.size
        try:
            record = _decode_fields(segment[offset : offset + length])
            if record[RECORD_TYPE_FIELD] in (METADATA_TYPE, ENTRY_TYPE, SNAPSHOT_TYPE):
                yield record[RECORD_TYPE_FIELD], _decode_fields(record[RECORD_DATA_FIELD])
        except (DecodeError, KeyError):
            return
        offset += length + -length % FRAME_HEADER.size


def _decode_fields(message: bytes) -> dict[int, Any]:
    fields: Any = UnknownFieldSet(Empty.FromString(message))
    return {field.field_number: field.data for field in fields}
