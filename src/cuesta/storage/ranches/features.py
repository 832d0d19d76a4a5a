"""Paddocks, hazards and water points. An edit copies its paddock's fence, so these rows may change."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from cuesta.storage.connection.database import Database
from cuesta.storage.errors import ConflictError, NotFoundError
from cuesta.storage.ranches.applied_requests import claim_request
from cuesta.storage.ranches.ranch_records import fetch_ranch

_SELECT = "SELECT feature_id, kind, name, geometry, area_ha FROM map_features WHERE ranch_id = $1"
_UPSERT = """
INSERT INTO map_features AS existing (ranch_id, feature_id, kind, name, geometry, area_ha)
SELECT $1, feature.*
FROM json_to_recordset($2) AS feature (id text, kind text, name text, geometry jsonb, area_ha float8)
ORDER BY id  -- Concurrent imports lock rows in the same order.
ON CONFLICT (ranch_id, kind, feature_id) DO UPDATE
SET name = excluded.name, geometry = excluded.geometry, area_ha = excluded.area_ha
WHERE $3 OR (existing.name, existing.geometry) = (excluded.name, excluded.geometry)
RETURNING feature_id
"""


class FeatureExistsError(ConflictError):
    """Saving the feature would overwrite a different one."""


@dataclass(frozen=True, slots=True)
class FeatureRecord:
    id: str
    kind: str
    name: str
    geometry: dict[str, Any]
    area_ha: float | None


async def save_features(
    database: Database,
    ranch_id: str,
    features: Sequence[FeatureRecord],
    *,
    replace: bool,
    request_id: bytes | None = None,
) -> None:
    """Save all of `features` or none. Unless `replace` is true, an existing feature must be identical."""
    async with database.write() as connection:
        await fetch_ranch(connection, ranch_id)
        if not await claim_request(connection, request_id):
            return
        saved_ids = {
            row["feature_id"] for row in await connection.fetch(_UPSERT, ranch_id, features, replace)
        }
        for feature in features:
            if feature.id not in saved_ids:
                raise FeatureExistsError(f"a different {feature.kind} {feature.name!r} already exists")


async def get_feature(database: Database, ranch_id: str, kind: str, feature_id: str) -> FeatureRecord:
    rows = await database.fetch(f"{_SELECT} AND kind = $2 AND feature_id = $3", ranch_id, kind, feature_id)
    if not rows:
        raise NotFoundError(f"{kind} {feature_id!r} does not exist in ranch {ranch_id!r}")
    return FeatureRecord(*rows[0])


async def list_features(
    database: Database, ranch_id: str, kinds: Sequence[str], after: str = "", limit: int | None = None
) -> list[FeatureRecord]:
    query = f"{_SELECT} AND kind = ANY ($2) AND feature_id > $3 ORDER BY feature_id LIMIT $4"
    async with database.read() as connection:
        await fetch_ranch(connection, ranch_id)
        rows = await connection.fetch(query, ranch_id, kinds, after, limit)
    return [FeatureRecord(*row) for row in rows]


async def delete_feature(
    database: Database, ranch_id: str, kind: str, feature_id: str, request_id: bytes | None = None
) -> None:
    """Delete a feature if it exists, so that a retry succeeds too."""
    query = "DELETE FROM map_features WHERE ranch_id = $1 AND kind = $2 AND feature_id = $3"
    async with database.write() as connection:
        await fetch_ranch(connection, ranch_id)
        if not await claim_request(connection, request_id):
            return
        await connection.execute(query, ranch_id, kind, feature_id)
