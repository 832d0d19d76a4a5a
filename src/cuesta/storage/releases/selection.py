"""Finds the herds that an area touches, and those whose position is unknown. It takes no lock."""

from collections.abc import Collection, Mapping, Sequence, Set
from dataclasses import dataclass, field
from functools import cache
from typing import Any, Literal

from asyncpg import Record

from cuesta.domain.status import SILENCE_S
from cuesta.geometry.areas import Area, locate_fence
from cuesta.protocol.fence import Fence, convert_to_degrees
from cuesta.storage.connection.database import Connection
from cuesta.storage.connection.threads import compute_in_transaction

Reason = Literal["ranch", "named", "fence", "animals"]

# Until a herd is ready, its collars can hold other fences than the due ones.
# The fence that another release has suspended counts too, because its undo would bring that fence back.
# A schedule's first version is due. Its second can be due too, until the ranch's next transaction.
_SELECT_HERDS = f"""
    SELECT h.ranch_id, herd_key, herd_id, located.longitude, located.latitude, ARRAY(
        SELECT (fence, index > 1 AND start_times[index] > greatest(now, plan_time), start_times[index],
            edit_id, paddock_name)
        FROM cohorts c, unnest(versions[:CASE WHEN start_times[2] <= now THEN 99 ELSE 2 END])
            WITH ORDINALITY AS step (version, index), LATERAL (
            SELECT edit_id FROM versions WHERE ranch_id = h.ranch_id AND version = step.version LIMIT 1
        ) AS v JOIN LATERAL (
            SELECT fence, paddock_name FROM edits WHERE edit_id = v.edit_id AND fence <> '' OFFSET 0
        ) AS e ON true
        WHERE c.ranch_id = h.ranch_id AND c.herd_key = h.herd_key ORDER BY index
    ) AS steps, CASE WHEN awaits_ready THEN ARRAY(
        SELECT (
            SELECT fence FROM edits WHERE edit_id = CASE WHEN transferred_dev_eui IS NULL
                THEN (
                    SELECT edit_id FROM versions
                    WHERE ranch_id = h.ranch_id AND version = held.confirmed_version LIMIT 1
                )  -- A transferred collar can hold a version of its former ranch.
                ELSE (SELECT edit_id FROM find_assignment(transferred_dev_eui, confirmed_version) LIMIT 1)
            END
        ) FROM (
            SELECT DISTINCT confirmed_version,
                CASE WHEN dev_eui IN (SELECT dev_eui FROM departures) THEN dev_eui END AS transferred_dev_eui
            FROM collars
            WHERE ranch_id = h.ranch_id AND herd_id = h.herd_id AND retired_at IS NULL
        ) AS held WHERE confirmed_version > 0
    ) END || CASE WHEN strpos(moves::text, '"release_id"') > 0 THEN ARRAY(
        SELECT (SELECT fence FROM edits WHERE edit_id = move.edit_id)
        FROM json_to_recordset(moves) AS move (edit_id text, starts_at float8, key integer, release_id text)
        WHERE release_id IS NULL AND starts_at <= greatest(now, plan_time)
        ORDER BY starts_at DESC, key DESC LIMIT 1
    ) END AS other_fences
    FROM unnest($1::text[], $2::float8[]) AS listed (ranch_id, now)
    JOIN ranches USING (ranch_id) JOIN herds h USING (ranch_id) LEFT JOIN LATERAL (
        SELECT longitude, latitude FROM collars c, LATERAL (
            SELECT longitude, latitude, position_at FROM contacts WHERE dev_eui = c.dev_eui OFFSET 0
        ) AS contact
        WHERE c.ranch_id = h.ranch_id AND c.herd_id = h.herd_id AND retired_at IS NULL
            AND position_at >= now - {SILENCE_S} AND longitude IS NOT NULL
        LIMIT 1
    ) AS located ON true
    ORDER BY h.ranch_id, herd_id
"""
# No index has the positions, because it would double the cost of each report.
_SELECT_POSITIONS = """
    SELECT ranch_id, herd_id, array_agg(longitude), array_agg(latitude)
    FROM contacts JOIN collars USING (dev_eui)
    WHERE longitude BETWEEN $1 AND $3 AND latitude BETWEEN $2 AND $4 AND retired_at IS NULL
        AND (ranch_id = ANY ($5) OR $5 IS NULL)
    GROUP BY ranch_id, herd_id
"""
_COUNT_COLLARS = """
    SELECT ARRAY(
        SELECT (
            SELECT count(*) FROM collars
            WHERE ranch_id = listed.ranch_id AND herd_id = listed.herd_id AND retired_at IS NULL
        ) FROM unnest($1::text[], $2::text[]) WITH ORDINALITY AS listed (ranch_id, herd_id, index)
        ORDER BY index
    )
"""


@dataclass(slots=True)
class SurveyedHerd:
    ranch_id: str
    key: str
    herd_id: str
    is_located: bool  # An animal has reported a position within SILENCE_S.
    location: tuple[float, float] | None  # Such a position, or else the centre of a fence.
    reason: Reason | None = None  # None unless the herd is selected.
    collar_count: int = 0  # Only `count_collars` sets it.
    # The details of a `hazard_conflict`, if the herd's next move leads into the area.
    conflict: dict[str, Any] = field(default_factory=dict)


async def survey_herds(
    connection: Connection,
    times: Mapping[str, float],
    area: Area | None,
    *,
    is_every_ranch: bool = False,
    added_area: Area | None = None,
    listed_keys: Set[str] = frozenset(),
) -> list[SurveyedHerd]:
    """Return all herds of the ranches in `times`, which maps each ranch id to its present time.

    A herd has a reason if `area` touches it. For the herds of `listed_keys`, `added_area` counts instead.
    """
    rows = await connection.fetch(_SELECT_HERDS, list(times), list(times.values()))
    ranch_ids = None if is_every_ranch else list(times)
    positions = await connection.fetch(_SELECT_POSITIONS, *area.grid_bounds, ranch_ids) if area else []
    areas = dict.fromkeys(listed_keys, added_area)
    return await compute_in_transaction(connection, _test_herds, rows, positions, area, areas)


async def count_collars(connection: Connection, herds: Collection[SurveyedHerd]) -> None:
    """Set `collar_count` of `herds`."""
    arguments = [herd.ranch_id for herd in herds], [herd.herd_id for herd in herds]
    for herd, count in zip(herds, await connection.fetchval(_COUNT_COLLARS, *arguments), strict=True):
        herd.collar_count = count


def _test_herds(
    rows: Sequence[Record],
    position_rows: Sequence[Record],
    default_area: Area | None,
    areas_by_key: Mapping[str, Area | None],
) -> list[SurveyedHerd]:
    positions = {(row[0], row[1]): row[2:] for row in position_rows}
    decode_fence = cache(Fence.from_bytes)
    herds = []
    for ranch_id, key, herd_id, longitude, latitude, steps, other_fences in rows:
        fences = [step[0] for step in steps if not step[1]] + list(filter(None, other_fences or ()))
        herd = SurveyedHerd(ranch_id, key, herd_id, longitude is not None, None)
        herds.append(herd)
        if herd.is_located:
            herd.location = convert_to_degrees((longitude, latitude))
        elif fences:
            herd.location = locate_fence(decode_fence(fences[0]))
        if (area := areas_by_key.get(key, default_area)) is None:
            continue
        if any(area.touches_fence(decode_fence(encoded_fence)) for encoded_fence in dict.fromkeys(fences)):
            herd.reason = "fence"
        elif (points := positions.get((ranch_id, herd_id))) and area.touches_points(*points):
            herd.reason = "animals"
        else:
            for fence, is_pending, starts_at, edit_id, paddock_name in steps:
                if is_pending and not herd.conflict and area.touches_fence(decode_fence(fence)):
                    herd.conflict = {"herd_id": herd_id, "activate_at": starts_at}
                    herd.conflict |= {"edit_id": edit_id, "paddock_name": paddock_name}
    return herds
