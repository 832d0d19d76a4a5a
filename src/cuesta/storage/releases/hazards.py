"""The areas of releases that a ranch's list of hazards shows."""

import asyncio
from collections.abc import Sequence
from typing import Any

from cuesta.geometry.areas import Area
from cuesta.geometry.landmarks import Landmark
from cuesta.storage.connection.database import Database
from cuesta.storage.errors import ForbiddenError
from cuesta.storage.ranches.features import FeatureRecord
from cuesta.storage.ranches.release_hazards import SELECT_HAZARDS

_SELECT_AREAS = """
    SELECT release_id, area, EXISTS (
        SELECT FROM release_tasks WHERE release_id = releases.release_id AND ranch_id = $1
    ) FROM releases WHERE hazards NOTNULL
"""


async def list_release_hazards(database: Database, ranch_id: str) -> list[tuple[FeatureRecord, str]]:
    """Return each hazard with its release's id, if that release touches a herd or a feature of the ranch."""
    if not (areas := await database.fetch(_SELECT_AREAS, ranch_id)):
        return []
    release_ids = {release_id for release_id, _, has_task in areas if has_task}
    if others := [row for row in areas if row[0] not in release_ids]:
        features = await database.fetch("SELECT geometry FROM map_features WHERE ranch_id = $1", ranch_id)
        geometries = [row[0] for row in features]
        release_ids |= {row[0] for row in others if await asyncio.to_thread(_touches_any, row[1], geometries)}
    query = f"SELECT * FROM ({SELECT_HAZARDS}) AS hazards WHERE release_id = ANY ($1)"
    return [
        (FeatureRecord(feature_id, "hazard", name, geometry, None), release_id)
        for feature_id, name, geometry, release_id in await database.fetch(query, release_ids)
    ]


async def protect_release_hazard(database: Database, feature_id: str) -> None:
    """Refuse a change of the hazard `feature_id` if it belongs to a release."""
    query = f"SELECT name FROM ({SELECT_HAZARDS}) AS hazards WHERE feature_id = $1"
    if feature_id.startswith("release-") and (rows := await database.fetch(query, feature_id)):
        message = f"hazard {feature_id!r} is the area of a release, which only the staff can end"
        raise ForbiddenError(message, "release_hazard", name=rows[0][0])


def _touches_any(area_bytes: bytes, geometries: Sequence[dict[str, Any]]) -> bool:
    area = Area.from_bytes(area_bytes)
    return any(area.touches_shape(Landmark("", geometry).build_shape()) for geometry in geometries)
