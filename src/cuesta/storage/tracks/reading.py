"""Reads the track of an animal or a collar."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from asyncpg import Record

from cuesta.domain.history import Period, Span, join_spans
from cuesta.protocol.fence import Point
from cuesta.storage.connection.threads import compute_in_transaction
from cuesta.storage.ranches.transactions import RanchSnapshot
from cuesta.storage.tracks.blocks import HOUR_S, decode_block, decode_entries, sort_positions
from cuesta.storage.tracks.fences import TrackFence, fetch_track_fences

# A recent row can have delayed positions, of any earlier hour.
_SELECT_ROWS = """
    SELECT true, block FROM position_blocks
    WHERE ranch_id = $1 AND hour BETWEEN $3 AND $4 AND $2 BETWEEN first_dev_eui AND last_dev_eui
    UNION ALL SELECT false, entries FROM recent_positions
    WHERE ranch_id = $1 AND hour >= $3 - 1 AND position(decode($2, 'hex') IN entries) > 0
"""
# The transfer of a retired collar ends no period, and only starts one in the other ranch.
_SELECT_LIMITS = """
    SELECT coalesce(max(CASE WHEN ranch_id = $1 THEN ended_at ELSE started_at END), 0),
        (SELECT stolen_at FROM collars WHERE dev_eui = $2 AND ranch_id = $1)
    FROM periods WHERE dev_eui = $2 AND (ranch_id <> $1 OR end_reason = 'transferred')
"""


class TrackPoint(NamedTuple):
    time: int
    position: Point
    dev_eui: str


class StoredTrack(NamedTuple):
    """Both lists are in time order."""

    points: list[TrackPoint]
    fences: list[TrackFence]


async def fetch_track(
    ranch: RanchSnapshot, periods: Sequence[Period], start: float, end: float, name: str = ""
) -> StoredTrack:
    """Return the positions that were reported during `periods`, from `start` to `end`.

    A transfer hides all earlier positions of its collar, also before they are erased. If `name` is the
    DevEUI of the collar, the track also has what the collar reported before its registration, in webhooks
    that were delayed, and after its theft.
    """
    points, fences = set(), []
    first = min(periods, key=lambda period: period.started_at)
    for dev_eui in {period.dev_eui for period in periods}:
        [(erased_at, stolen_at)] = await ranch.connection.fetch(_SELECT_LIMITS, ranch.ranch_id, dev_eui)
        spans = join_spans(
            Span(math.floor(max(period.started_at, start)), min(period.ended_at, end))
            for period in periods
            if period.dev_eui == dev_eui
            and period.ended_at > max(start, erased_at)
            and max(period.started_at, start) <= end
        )
        fences += await fetch_track_fences(ranch, dev_eui, spans)
        if dev_eui == name.upper() and (stolen_at or math.inf) <= end:
            spans.append(Span(math.floor(max(stolen_at, start)), end))
        if dev_eui == name.upper() == first.dev_eui and not erased_at and start < first.started_at:
            spans.append(Span(math.floor(start), min(first.started_at, end)))
        if spans:
            points.update(await _fetch_collar_points(ranch, dev_eui, spans))
    return StoredTrack(sorted(points), sorted(fences, key=lambda fence: fence[:4]))


async def _fetch_collar_points(
    ranch: RanchSnapshot, dev_eui: str, spans: Sequence[tuple[float, float]]
) -> list[TrackPoint]:
    hours = int(min(spans)[0] // HOUR_S), int(max(end for _, end in spans) // HOUR_S)
    rows = await ranch.connection.fetch(_SELECT_ROWS, ranch.ranch_id, dev_eui, *hours)
    return await compute_in_transaction(ranch.connection, _decode_points, rows, dev_eui, spans)


def _decode_points(
    rows: Sequence[Record], dev_eui: str, spans: Sequence[tuple[float, float]]
) -> list[TrackPoint]:
    parts = [decode_entries(b"")]
    for is_block, data in rows:
        positions = decode_block(data) if is_block else decode_entries(data)
        parts.append(positions[positions["dev_eui"] == int(dev_eui, 16)])
    return [
        TrackPoint(time, (longitude, latitude), dev_eui)
        for _, time, longitude, latitude in sort_positions(np.concatenate(parts)).tolist()
        if any(start <= time <= end for start, end in spans)
    ]
