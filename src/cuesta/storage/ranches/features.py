"""Paddocks, hazards and water points. An edit copies its paddock's fence, so these rows may change."""

import hashlib
import json
import re
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager
from dataclasses import dataclass
from typing import Any, NamedTuple

from cuesta.storage.connection.database import TIMEOUT_S, Connection, Database
from cuesta.storage.errors import ConflictError, NotFoundError
from cuesta.storage.ranches.ranch_records import fetch_ranch

_SELECT = "SELECT feature_id, kind, name, geometry, area_ha FROM map_features WHERE ranch_id = $1"
_SELECT_ONE = f"{_SELECT} AND kind = $2 AND feature_id = $3"
_UPSERT = """
INSERT INTO map_features (ranch_id, feature_id, kind, name, geometry, area_ha)
SELECT $1, feature.*
FROM json_to_recordset($2) AS feature (id text, kind text, name text, geometry jsonb, area_ha float8)
ON CONFLICT (ranch_id, kind, feature_id) DO UPDATE
SET name = excluded.name, geometry = excluded.geometry, area_ha = excluded.area_ha
"""


class FeatureKey(NamedTuple):
    kind: str
    feature_id: str


@dataclass(frozen=True, slots=True)
class FeatureRecord:
    id: str
    kind: str
    name: str
    geometry: dict[str, Any]
    area_ha: float | None

    @property
    def revision(self) -> str:
        # The database does not keep the sign of a zero.
        content = json.dumps([self.name, self.geometry], sort_keys=True)
        return hashlib.sha256(re.sub(r"-(0\.0\b)", r"\1", content).encode()).hexdigest()[:16]


@asynccontextmanager
async def write_features(
    database: Database, ranch_id: str, timeout_s: float = TIMEOUT_S
) -> AsyncIterator[Connection]:
    """Run a transaction during which no other one changes the ranch's features."""
    async with database.write(
        timeout_s, lock_key=f"{ranch_id}/features", priority="preemptible"
    ) as connection:
        await fetch_ranch(connection, ranch_id)
        await connection.execute(
            "SELECT pg_advisory_xact_lock(hashtext('map_features'), hashtext($1))", ranch_id
        )
        yield connection


async def change_features(
    connection: Connection,
    ranch_id: str,
    features: Sequence[FeatureRecord],
    deleted_keys: Sequence[FeatureKey],
) -> None:
    await connection.executemany(
        "DELETE FROM map_features WHERE ranch_id = $1 AND kind = $2 AND feature_id = $3",
        [(ranch_id, kind, feature_id) for kind, feature_id in deleted_keys],
    )
    await connection.execute(_UPSERT, ranch_id, features)
    await connection.execute("UPDATE ranches SET map_revision = DEFAULT WHERE ranch_id = $1", ranch_id)


async def check_revision(
    connection: Connection, ranch_id: str, feature: FeatureRecord, revision: str
) -> None:
    """Refuse to replace a saved feature by `feature` unless it has `revision`."""
    row = await connection.fetchrow(_SELECT_ONE, ranch_id, feature.kind, feature.id)
    if row is None or FeatureRecord(*row).revision != revision:
        message = f"{feature.kind} {feature.id!r} was changed or deleted after expected_revision was read"
        raise ConflictError(message, "feature_changed", name=feature.name)


async def get_feature(database: Database, ranch_id: str, kind: str, feature_id: str) -> FeatureRecord:
    rows = await database.fetch(_SELECT_ONE, ranch_id, kind, feature_id)
    if not rows:
        raise NotFoundError(f"{kind} {feature_id!r} does not exist in ranch {ranch_id!r}")
    return FeatureRecord(*rows[0])


async def list_features(
    database: Database, ranch_id: str, kinds: Sequence[str], after: str = "", limit: int | None = None
) -> list[FeatureRecord]:
    async with database.read() as connection:
        await fetch_ranch(connection, ranch_id)
        return await fetch_features(connection, ranch_id, kinds, after, limit)


async def fetch_features(
    connection: Connection, ranch_id: str, kinds: Sequence[str], after: str = "", limit: int | None = None
) -> list[FeatureRecord]:
    query = f"{_SELECT} AND kind = ANY ($2) AND feature_id > $3 ORDER BY feature_id, kind LIMIT $4"
    return [FeatureRecord(*row) for row in await connection.fetch(query, ranch_id, kinds, after, limit)]
