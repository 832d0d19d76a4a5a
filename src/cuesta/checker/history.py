"""The history file: gzip-compressed JSON Lines with a header, the events, and a footer that counts them.

The events of one ranch are in time order. Ranches are independent, so each recording process writes its own
segment, and the file is the concatenation of those gzip members, with a boundary between each two.
"""

import gzip
import io
import shutil
import zlib
from collections.abc import Iterable, Iterator, Sequence
from itertools import groupby
from pathlib import Path
from typing import cast

import msgspec

from cuesta.checker.events import FORMAT_VERSION, Event, Footer, Header, HistoryError, SegmentBoundary

_Record = Header | Event | SegmentBoundary | Footer

_BUFFER_BYTES = 1 << 16  # Compressing one buffer blocks the recorder for less than a millisecond.
_COMPRESSION_LEVEL = 1
# This fits an `EditListing` of 80,000 edits, and bounds the memory that a malformed file can use.
_MAX_LINE_BYTES = 64 << 20


class Segment(msgspec.Struct, frozen=True):
    path: Path
    event_count: int


class SegmentWriter:
    """Appends the events of some ranches to a segment file."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._file = gzip.GzipFile(path, "wb", _COMPRESSION_LEVEL)
        self._encoder = msgspec.json.Encoder()
        self._buffer = bytearray()
        self._event_count = 0

    def write_event(self, event: Event) -> None:
        self._encoder.encode_into(event, self._buffer, -1)
        self._buffer += b"\n"
        self._event_count += 1
        if len(self._buffer) >= _BUFFER_BYTES:
            self._flush()

    def close(self) -> Segment:
        self._flush()
        self._file.close()
        return Segment(self._path, self._event_count)

    def _flush(self) -> None:
        self._file.write(self._buffer)
        self._buffer.clear()


def write_history(path: Path, scenario: str, seed: int, segments: Sequence[Segment]) -> None:
    """Join `segments` into a history file."""
    with path.open("wb") as output:
        output.write(_compress_line(Header(FORMAT_VERSION, scenario, seed)))
        for index, segment in enumerate(segments):
            if index:
                output.write(_compress_line(SegmentBoundary()))
            with segment.path.open("rb") as source:
                shutil.copyfileobj(source, output)
        output.write(_compress_line(Footer(sum(segment.event_count for segment in segments))))


def read_history(path: Path) -> Iterator[Event]:
    """Yield the events of a history file, and raise `HistoryError` unless the file is complete."""
    return (record for record in _read_records(path) if not isinstance(record, SegmentBoundary))


def read_segments(path: Path) -> Iterator[Iterator[Event]]:
    """Like `read_history`, but divide the events at each boundary. Consume the segments in order."""
    for is_boundary, records in groupby(_read_records(path), lambda each: type(each) is SegmentBoundary):
        if not is_boundary:
            yield cast(Iterator[Event], records)


def read_segment(path: Path) -> Iterator[Event]:
    """Yield the events that a `SegmentWriter` has written."""
    return cast(Iterator[Event], _read_lines(path))


def _read_records(path: Path) -> Iterator[Event | SegmentBoundary]:
    return _strip_framing(_read_lines(path))


def _read_lines(path: Path) -> Iterator[_Record]:
    try:
        with gzip.GzipFile(path) as compressed, io.BufferedReader(compressed, _BUFFER_BYTES) as file:
            yield from _decode_lines(iter(lambda: file.readline(_MAX_LINE_BYTES), b""))
    except (OSError, EOFError, zlib.error) as error:
        raise HistoryError(f"cannot read {path} as a gzip file: {error}") from error


def _compress_line(record: Header | SegmentBoundary | Footer) -> bytes:
    return gzip.compress(msgspec.json.encode(record) + b"\n")


def _decode_lines(lines: Iterable[bytes]) -> Iterator[_Record]:
    decoder: msgspec.json.Decoder[_Record] = msgspec.json.Decoder(_Record)
    for line_number, line in enumerate(lines, start=1):
        try:
            yield decoder.decode(line)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise HistoryError(f"line {line_number} is not a history record: {error}") from error


def _strip_framing(records: Iterator[_Record]) -> Iterator[Event | SegmentBoundary]:
    header = next(records, None)
    if not isinstance(header, Header) or header.format_version != FORMAT_VERSION:
        raise HistoryError(f"the first line is not a Header with format_version {FORMAT_VERSION}")
    event_count = 0
    for record in records:
        if isinstance(record, Header):
            raise HistoryError("the history has a second Header")
        if isinstance(record, Footer):
            if record.event_count != event_count:
                raise HistoryError(
                    f"the Footer counts {record.event_count} events, but {event_count} were read"
                )
            if next(records, None) is not None:
                raise HistoryError("the history continues after its Footer")
            return
        event_count += not isinstance(record, SegmentBoundary)
        yield record
    raise HistoryError("the history is truncated: it has no Footer")
