"""How much WAL a database node has, whether it is stopped or a running standby."""

import asyncio
import re
import subprocess
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from cuesta.deploy.errors import ClusterError
from cuesta.deploy.probes import Client, query_condition
from cuesta.deploy.recovery.peer import Peer

SEGMENT_NAME_PATTERN = "[0-9A-F]" * 24  # The first 8 digits are the timeline.
RECORD_LSN_PATTERN = re.compile(rb"^rmgr: .*? lsn: (\w+)/(\w+),", re.MULTILINE)
FORK_LSN_PATTERN = re.compile(rb"^\d+\t(\w+)/(\w+)\t", re.MULTILINE)
# The startup process waits for this interval only when neither pg_wal nor a primary has more WAL.
HAS_REPLAYED_ALL_WAL = "SELECT true FROM pg_stat_activity WHERE wait_event = 'RecoveryRetrieveRetryInterval'"


class WalPosition(NamedTuple):
    timeline: int
    lsn: int


EMPTY_DISK = WalPosition(0, 0)


def read_last_record_position(pg_waldump: str, data_directory: Path) -> WalPosition:
    """Return the start of a stopped server's last WAL record."""
    segments = sorted((data_directory / "pg_wal").glob(SEGMENT_NAME_PATTERN), reverse=True)
    if not segments:
        return EMPTY_DISK
    last_segments: dict[int, Path] = {}
    for segment in segments:  # Recycled segments have the highest names, and no valid record.
        timeline = int(segment.name[:8], 16)
        # A record can end in a later segment. The exit status is 1 also at the regular end of the WAL.
        command = [pg_waldump, str(segment), str(last_segments.setdefault(timeline, segment))]
        result = subprocess.run(command, capture_output=True, check=False)
        if records := RECORD_LSN_PATTERN.findall(result.stdout):
            high, low = records[-1]
            return WalPosition(timeline, int(high, 16) << 32 | int(low, 16))
    raise ClusterError(f"{data_directory} has no readable WAL record: {result.stderr.decode().strip()}")


def read_last_fork_lsn(data_directory: Path) -> int:
    """Return the start of the latest timeline of which the server has a history file, or 0."""
    with suppress(OSError):  # A copy or rewind can move the directory.
        for path in sorted((data_directory / "pg_wal").glob("*.history"), reverse=True):
            for high, low in reversed(FORK_LSN_PATTERN.findall(path.read_bytes())):
                return int(high, 16) << 32 | int(low, 16)
    return 0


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
