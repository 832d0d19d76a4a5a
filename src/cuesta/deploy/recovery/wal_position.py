"""How much WAL a database node has, whether it is stopped or a running standby."""

import asyncio
import re
import struct
import subprocess
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from cuesta.deploy.errors import ClusterError
from cuesta.deploy.probes import Client, query_condition
from cuesta.deploy.recovery.peer import Peer

SEGMENT_NAME_PATTERN = "[0-9A-F]" * 24  # The first 8 digits are the timeline.
RECORD_LSN_PATTERN = re.compile(rb"^rmgr: .*? lsn: (\w+)/(\w+),", re.MULTILINE)
FORK_PATTERN = re.compile(rb"^(\d+)\t(\w+)/(\w+)\t", re.MULTILINE)
# The startup process waits for this interval only when neither pg_wal nor a primary has more WAL.
HAS_REPLAYED_ALL_WAL = "SELECT true FROM pg_stat_activity WHERE wait_event = 'RecoveryRetrieveRetryInterval'"
SEGMENT_BYTES = 2**24
PAGE_BYTES = 2**13

_PAGE_LSN = struct.Struct("8xQ")  # xlp_pageaddr in the header of a WAL page.
_REDO_LSN = struct.Struct("40xQ")  # checkPointCopy.redo in pg_control.


class WalPosition(NamedTuple):
    timeline: int
    lsn: int


EMPTY_DISK = WalPosition(0, 0)


def format_segment_name(timeline: int, number: int) -> str:
    high, low = divmod(number, 2**32 // SEGMENT_BYTES)
    return f"{timeline:08X}{high:08X}{low:08X}"


def is_page_current(segment_path: Path, offset: int) -> bool:
    """Return whether the page at `offset` exists, and is not left over from before the file was recycled."""
    start_lsn = int(segment_path.name[8:16], 16) << 32 | int(segment_path.name[16:], 16) * SEGMENT_BYTES
    with suppress(FileNotFoundError, struct.error), segment_path.open("rb") as segment:
        segment.seek(offset)
        return _PAGE_LSN.unpack(segment.read(_PAGE_LSN.size)) == (start_lsn + offset,)
    return False


def read_last_record_position(pg_waldump: str, data_directory: Path) -> WalPosition:
    """Return the start of a stopped server's last WAL record."""
    segments = sorted((data_directory / "pg_wal").glob(SEGMENT_NAME_PATTERN), reverse=True)
    if not segments:
        return EMPTY_DISK
    last_segments: dict[int, Path] = {}
    reason = "every segment is recycled"
    for segment in (path for path in segments if is_page_current(path, 0)):
        timeline = int(segment.name[:8], 16)
        # A record can end in a later segment. The exit status is 1 also at the regular end of the WAL.
        command = [pg_waldump, str(segment), str(last_segments.setdefault(timeline, segment))]
        result = subprocess.run(command, capture_output=True, check=False)
        if records := RECORD_LSN_PATTERN.findall(result.stdout):
            high, low = records[-1]
            return WalPosition(timeline, int(high, 16) << 32 | int(low, 16))
        reason = result.stderr.decode().strip()
    raise ClusterError(f"{data_directory} has no readable WAL record: {reason}")


def _read_timeline_starts(data_directory: Path) -> dict[int, int]:
    """Return the first LSN of each timeline in the latest history file that is not empty, oldest first."""
    with suppress(OSError):  # A copy or rewind can move the directory.
        for path in sorted((data_directory / "pg_wal").glob("*.history"), reverse=True):
            if forks := FORK_PATTERN.findall(path.read_bytes()):
                timelines = [*(int(parent) for parent, _, _ in forks), int(path.stem, 16)]
                lsns = [0, *(int(high, 16) << 32 | int(low, 16) for _, high, low in forks)]
                return dict(zip(timelines, lsns, strict=True))
    return {}


def has_wal_gap(data_directory: Path, end_lsn: int) -> bool:
    """Return whether pg_wal lacks a segment that a replay from the last checkpoint needs before `end_lsn`."""
    if not (starts := _read_timeline_starts(data_directory)):
        return False
    try:  # The files are listed first, because a later checkpoint deletes some.
        names = {path.name for path in (data_directory / "pg_wal").iterdir()}
        [redo_lsn] = _REDO_LSN.unpack_from((data_directory / "global/pg_control").read_bytes())
    except (OSError, struct.error):
        return False
    for number in range(redo_lsn // SEGMENT_BYTES, end_lsn // SEGMENT_BYTES):
        timeline = max(candidate for candidate, lsn in starts.items() if lsn // SEGMENT_BYTES <= number)
        if format_segment_name(timeline, number) not in names:
            return True
    return False


async def fetch_final_positions(client: Client, peers: dict[str, Peer]) -> dict[str, WalPosition]:
    """Return the end of each standby's WAL by name, unless it is unreachable or still replaying."""
    positions = await asyncio.gather(*(_fetch_final_position(client, peer) for peer in peers.values()))
    return {name: position for name, position in zip(peers, positions, strict=True) if position}


async def _fetch_final_position(client: Client, peer: Peer) -> WalPosition | None:
    is_replayed = await query_condition(peer.superuser_url, HAS_REPLAYED_ALL_WAL)
    status = await peer.fetch_status(client)
    if status.get("role") == "uninitialized":
        return EMPTY_DISK
    timeline, lsn = status.get("timeline"), status.get("xlog", {}).get("replayed_location")
    return WalPosition(timeline, lsn) if is_replayed and timeline and lsn else None
