"""Warns of new fences that overlap a fence which another herd, of any ranch, has at the same time.

A trigger keeps `herd_fences` equal to the herds' plans. A warning about another ranch has no name, time,
count or location, because those are that ranch's data.
"""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from asyncpg import Record

from cuesta.domain.state import PlanState
from cuesta.geometry.boundaries import do_fences_overlap
from cuesta.protocol.fence import GRID_UNITS_PER_DEGREE, Fence
from cuesta.risk.warnings import Finding, MoveReference, Risk
from cuesta.storage.connection.threads import compute_in_transaction
from cuesta.storage.plans.edit_records import Edit, decode_fence
from cuesta.storage.ranches.transactions import RanchSnapshot

# This bounds the work for one move, however many herds have fences on the same land.
_MAX_CANDIDATE_COUNT = 32
# A fence that starts beyond this longitude can meet one that starts on the other side of the antimeridian.
_ANTIMERIDIAN_LONGITUDE = 160 * GRID_UNITS_PER_DEGREE

# The candidates include fences that only touch, or that lie in an exclusion zone.
_SELECT_CANDIDATES = f"""
    SELECT DISTINCT index, other.*
    FROM unnest($3::integer[], $4::bytea[], $5::integer[], $6::int8[], $7::int8[])
        AS move (index, new_fence, turn_count, starts_at, ends_at),
    LATERAL (SELECT build_outline(new_fence, turn_count) AS new_outline OFFSET 0) AS new, LATERAL (
        SELECT fence, CASE WHEN ranch_id = $1 THEN herd_id END FROM (
            SELECT herd_key, fence FROM herd_fences
            WHERE outline && new_outline AND during && int8range(starts_at, ends_at) AND herd_key <> ALL ($2)
            OFFSET 0
        ) f, LATERAL (
            SELECT ranch_id, herd_id FROM herds h WHERE herd_key = f.herd_key AND EXISTS (
                SELECT FROM collars
                WHERE (ranch_id, herd_id) = (h.ranch_id, h.herd_id) AND retired_at IS NULL OFFSET 0
            ) OFFSET 0
        ) h LIMIT {_MAX_CANDIDATE_COUNT}
    ) AS other
"""


class _NewMove(NamedTuple):
    fence: Fence
    herd_id: str
    reference: MoveReference
    starts_at: float
    ends_at: float
    pen_dev_euis: frozenset[str]  # Empty for a herd's move.


async def find_herd_overlaps(ranch: RanchSnapshot, after: PlanState, edits: Sequence[Edit]) -> list[Finding]:
    """Return the overlaps of the moves that `edits` add to `after`, with herds that `after` lacks."""
    moves = list(_iterate_new_moves(after, edits))
    arguments = [
        (index, move.fence.to_bytes(), turn_count, *map(_floor_time, (move.starts_at, move.ends_at)))
        for index, move in enumerate(moves)
        for turn_count in _list_turn_counts(move.fence)
    ]
    if not arguments:
        return []
    columns = zip(*arguments, strict=True)
    rows = await ranch.connection.fetch(_SELECT_CANDIDATES, ranch.ranch_id, list(after.herds), *columns)
    return await compute_in_transaction(ranch.connection, _build_findings, moves, rows) if rows else []


def _iterate_new_moves(after: PlanState, edits: Sequence[Edit]) -> Iterator[_NewMove]:
    new_edits = {edit.edit_id: edit for edit in edits if edit.kind in ("fence", "transit")}
    timelines = [(herd.herd_id, herd.moves, frozenset[str]()) for herd in after.herds.values()]
    timelines += [
        (after.get_herd_of(cohort).herd_id, cohort.individual_moves, frozenset(cohort.dev_euis))
        for cohort in (after.cohorts if any(not edit.herd_key for edit in new_edits.values()) else ())
    ]
    for herd_id, timeline, dev_euis in timelines if new_edits else ():
        for index, move in enumerate(timeline):
            if edit := new_edits.get(move.edit_id):
                next_time = timeline[index + 1].starts_at if index + 1 < len(timeline) else math.inf
                starts_at = max(move.starts_at, after.now)
                ends_at = max(starts_at, min(next_time, move.ends_at or math.inf))
                activate_at = starts_at if starts_at > after.now else None
                reference = MoveReference(move.key, activate_at, edit.paddock_name, edit.edit_id)
                yield _NewMove(edit.fence, herd_id, reference, starts_at, ends_at, dev_euis)


def _floor_time(time: float) -> int | None:
    return None if time == math.inf else math.floor(time)


def _list_turn_counts(fence: Fence) -> list[int]:
    longitude = fence.rings[0][0][0]
    return [0] if abs(longitude) < _ANTIMERIDIAN_LONGITUDE else [0, -1 if longitude > 0 else 1]


def _build_findings(moves: Sequence[_NewMove], rows: Sequence[Record]) -> list[Finding]:
    overlaps: set[tuple[int, str]] = set()  # Each has a move's index, and a herd id or "" for another ranch.
    for index, fence, herd_id in rows:
        key = index, herd_id or ""
        if key not in overlaps and do_fences_overlap(moves[index].fence, decode_fence(fence)):
            overlaps.add(key)
    return [
        Finding(
            Risk("overlaps_herd", "note", (("other_herd_id", herd_id),))
            if herd_id
            else Risk("overlaps_other_ranch", "caution"),
            move.herd_id,
            move.reference,
            move.pen_dev_euis,
            is_whole_herd=not move.pen_dev_euis,
        )
        for index, herd_id in sorted(overlaps)
        for move in [moves[index]]
    ]
