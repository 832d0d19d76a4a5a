"""Compares the end of a running standby's WAL with its primary's."""

from typing import NamedTuple

from cuesta.deploy.probes import Client, query_value
from cuesta.deploy.recovery.peer import Peer

# After a switch of segments, the replayed position can be beyond the received pages. Those of a recycled file
# have another segment's number in bytes 11 to 13 of their header.
_SELECT_LAST_SEGMENT = """
    SELECT (start_lsn + byte_count, path, byte_count, md5(substr(wal, 1, byte_count)))
    FROM CAST(greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) - '0/0' AS bigint) AS end_lsn,
        CAST((end_lsn - 1) >> 24 AS bigint) AS number, CAST(number << 24 AS bigint) AS start_lsn,
        upper(lpad(to_hex((number >> 8 << 32) + number % 256), 16, '0')) AS digits,
        concat('pg_wal/{timeline:08X}', digits) AS path,
        pg_read_binary_file(path, 0, end_lsn - start_lsn, true) AS wal,
        LATERAL (
            SELECT least(max(page) + 8192, length(wal)) FROM generate_series(0, length(wal) - 16, 8192) page
            WHERE substr(wal, page + 12, 3) = substr(wal, 12, 3)
        ) AS received (byte_count)
"""
# A segment that the primary has already deleted is no evidence of a rollback.
_HAS_SEGMENT = """
    SELECT pg_current_wal_flush_lsn() - '0/0' >= {}
        AND (md5(pg_read_binary_file('{}', 0, {}, true)) = '{}') IS NOT FALSE
"""


class WalComparison(NamedTuple):
    end_lsn: int  # This is 0 for a standby that does not run on the primary's timeline.
    is_divergent: bool  # The standby has received WAL that the primary lacks.


async def compare_wal(client: Client, primary: Peer, standby: Peer, timeline: int) -> WalComparison | None:
    """Return None without an answer, or if `standby` has left the primary's `timeline` for a later one."""
    status = await standby.fetch_status(client)
    standby_timeline = status.get("timeline") or timeline
    if status.get("state", "unknown") == "unknown" or standby_timeline > timeline:
        return None
    if status["state"] != "running" or standby_timeline < timeline:
        return WalComparison(0, is_divergent=False)
    if not (
        segment := await query_value(standby.superuser_url, _SELECT_LAST_SEGMENT.format(timeline=timeline))
    ):
        return None
    if (end_lsn := segment[0]) is None:
        return WalComparison(0, is_divergent=False)
    has_segment = await query_value(primary.superuser_url, _HAS_SEGMENT.format(*segment))
    return None if has_segment is None else WalComparison(end_lsn, is_divergent=not has_segment)
