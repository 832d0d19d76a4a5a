"""Reads the fences that a collar had confirmed along its track."""

import math
from collections.abc import Sequence
from typing import NamedTuple

from cuesta.domain.history import Span
from cuesta.protocol.fence import MAX_VERSION, Fence
from cuesta.storage.plans.edit_records import decode_fence
from cuesta.storage.ranches.transactions import RanchSnapshot

# This selects the version confirmed by the time $3, and the later ones until $4. A version of another ranch
# has no fence here.
_SELECT_CONFIRMATIONS = f"""
    WITH first AS (SELECT version FROM find_latest_receipts($2, 'confirmed', $3, 1))
    SELECT floor(received_at), c.version, edit_id, fence, previous_fence, paddock_name FROM (
        SELECT version, $3 AS received_at FROM first
        UNION ALL
        SELECT version, received_at
        FROM find_next_confirmations($2, coalesce((TABLE first), 0), $3, {MAX_VERSION})
        WHERE floor(received_at) <= $4
    ) c LEFT JOIN LATERAL (
        SELECT edit_id, fence, previous_fence, paddock_name FROM find_assignment($2, c.version) v,
            LATERAL (SELECT fence, paddock_name FROM edits WHERE edit_id = v.edit_id OFFSET 0) e
        WHERE ranch_id = $1
    ) AS assignment ON true ORDER BY c.version
"""


class TrackFence(NamedTuple):
    started_at: float
    ended_at: float
    dev_eui: str
    version: int
    edit_id: str
    fence: Fence
    previous_fence: Fence | None
    paddock_name: str | None
    is_last: bool  # No other version was confirmed at `ended_at`.


async def fetch_track_fences(ranch: RanchSnapshot, dev_eui: str, spans: Sequence[Span]) -> list[TrackFence]:
    """Each fence lasts from its confirmation to that of the next version, within `spans`."""
    fences = []
    for start, end in spans:
        rows = await ranch.connection.fetch(_SELECT_CONFIRMATIONS, ranch.ranch_id, dev_eui, start, end)
        for row, next_time in zip(rows, [*(later_row[0] for later_row in rows[1:]), math.inf], strict=False):
            started_at, version, edit_id, fence, previous_fence, paddock_name = row
            if fence and started_at < next_time:
                is_last = next_time > end
                times = max(started_at, start), min(next_time, end, max(started_at, ranch.now))
                outlines = decode_fence(fence), decode_fence(previous_fence) if previous_fence else None
                fences.append(TrackFence(*times, dev_eui, version, edit_id, *outlines, paddock_name, is_last))
    return fences
