"""Reads what the drafts of an edit depend on, in one statement and before the ranch is locked."""

import asyncio
from collections.abc import Collection, Sequence
from typing import NamedTuple

from msgspec.json import decode

from cuesta.protocol.fence import Point
from cuesta.risk.inputs import RanchMap
from cuesta.storage.connection.database import Database
from cuesta.storage.ranches.features import FeatureRecord
from cuesta.storage.ranches.ranch_maps import MAP_FEATURES, build_map, cache_map, get_cached_map
from cuesta.storage.ranches.ranch_records import RanchNotFoundError
from cuesta.storage.ranches.release_hazards import MAP_REVISION

_POSITION_SAMPLE_SIZE = 101  # The sample gives the median distance of the animals from a fence.

_SELECT_INPUTS = f"""
    SELECT plan_time, time_zone, {MAP_REVISION}, ARRAY(
        SELECT (dev_eui, longitude, latitude) FROM (
            SELECT dev_eui FROM (
                SELECT dev_eui, retired_at FROM collars WHERE ranch_id = $1 AND herd_id = $2
                UNION ALL
                SELECT dev_eui, retired_at FROM collars WHERE ranch_id || '' = $1 AND dev_eui = ANY ($3)
            ) AS targets WHERE retired_at IS NULL ORDER BY hashtext(dev_eui) OFFSET 0
        ) c, LATERAL (SELECT longitude, latitude FROM contacts WHERE dev_eui = c.dev_eui OFFSET 0) AS contact
        WHERE longitude IS NOT NULL LIMIT {_POSITION_SAMPLE_SIZE}
    ), ARRAY(
        SELECT (feature_id, kind, name, geometry::text, area_ha) FROM map_features
        WHERE ranch_id = $1 AND (kind = 'water_point' OR feature_id = ANY ($4) OR name = ANY ($5))
        ORDER BY feature_id
    ), CASE WHEN {MAP_REVISION} IS DISTINCT FROM $6 THEN {MAP_FEATURES} END
    FROM ranches WHERE ranch_id = $1
"""


class DraftInputs(NamedTuple):
    plan_time: float
    time_zone: str
    positions: dict[str, Point]  # The last positions of a sample of the collars, by DevEUI.
    features: list[FeatureRecord]  # All water points, and the requested paddocks.
    ranch_map: RanchMap


async def fetch_draft_inputs(
    database: Database,
    ranch_id: str,
    herd_id: str | None,
    dev_euis: Collection[str] | None,
    paddock_ids: Sequence[str],
    paddock_names: Sequence[str],
) -> DraftInputs:
    """Also cache a changed map, so that the operation need not load it while it holds the ranch's lock."""
    cached_revision, ranch_map = get_cached_map(ranch_id)
    arguments = ranch_id, herd_id, dev_euis, paddock_ids, paddock_names, cached_revision
    if not (rows := await database.fetch(_SELECT_INPUTS, *arguments, reuses_plans=True)):
        raise RanchNotFoundError(ranch_id)
    [(plan_time, time_zone, map_revision, positions, features, map_rows)] = rows
    if map_rows is not None:
        ranch_map = cache_map(ranch_id, map_revision, await asyncio.to_thread(build_map, map_rows))
    return DraftInputs(
        plan_time,
        time_zone,
        {dev_eui: (longitude, latitude) for dev_eui, longitude, latitude in positions},
        [FeatureRecord(key, kind, name, decode(text), area) for key, kind, name, text, area in features],
        ranch_map,
    )
