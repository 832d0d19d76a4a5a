"""The outlines that a ranch's paddocks have and had."""

from collections.abc import Sequence
from typing import Any

from cuesta.storage.ranches.features import FeatureKey, FeatureRecord
from cuesta.storage.ranches.transactions import LockedRanch, RanchSnapshot

_INSERT_FORMER_PADDOCKS = """
    INSERT INTO former_paddocks
    SELECT $1, feature_id, name, f.geometry, $2
    FROM json_to_recordset($3) AS new (id text, geometry jsonb), LATERAL (
        SELECT * FROM map_features WHERE (ranch_id, kind, feature_id) = ($1, 'paddock', new.id) OFFSET 0
    ) f WHERE f.geometry IS DISTINCT FROM new.geometry
"""
_SELECT_OUTLINES = """
    SELECT paddock_id, name, geometry, replaced_at FROM former_paddocks WHERE ranch_id = $1
    UNION ALL
    SELECT feature_id, name, geometry, 'Infinity' FROM map_features WHERE ranch_id = $1 AND kind = 'paddock'
    ORDER BY replaced_at, paddock_id
"""


async def keep_former_outlines(
    ranch: LockedRanch, saved: Sequence[FeatureRecord], deleted_keys: Sequence[FeatureKey]
) -> None:
    """Call this before the map changes."""
    rows: list[dict[str, Any]] = [
        {"id": deleted_key.feature_id} for deleted_key in deleted_keys if deleted_key.kind == "paddock"
    ]
    rows += (
        {"id": feature.id, "geometry": feature.geometry} for feature in saved if feature.kind == "paddock"
    )
    if rows:
        await ranch.connection.execute(_INSERT_FORMER_PADDOCKS, ranch.ranch_id, ranch.plan_time, rows)


async def fetch_outlines(ranch: RanchSnapshot) -> list[tuple[str, str, dict[str, Any], float]]:
    """Return the id, name, geometry and time of replacement of each outline, in the order of those times."""
    return [tuple(row) for row in await ranch.connection.fetch(_SELECT_OUTLINES, ranch.ranch_id)]
