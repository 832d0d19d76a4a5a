"""Loads a ranch's hazards and paddocks for assessments, and caches them until the map changes."""

from uuid import UUID

from cachetools import LRUCache

from cuesta.risk.inputs import MapFeature, RanchMap
from cuesta.storage.connection.threads import compute_in_transaction
from cuesta.storage.ranches.transactions import RanchSnapshot

# The size is in characters of GeoJSON. A map takes about twice as many bytes.
_CACHE_SIZE = 32 * 2**20
_MIN_ENTRY_SIZE = 2**13

_maps: LRUCache[str, tuple[UUID, RanchMap]] = LRUCache(
    _CACHE_SIZE, getsizeof=lambda entry: min(entry[1].geojson_length + _MIN_ENTRY_SIZE, _CACHE_SIZE)
)


async def load_ranch_map(ranch: RanchSnapshot) -> RanchMap:
    connection, ranch_id = ranch.connection, ranch.ranch_id
    revision = await connection.fetchval("SELECT map_revision FROM ranches WHERE ranch_id = $1", ranch_id)
    cached_revision, ranch_map = _maps.get(ranch_id, (None, None))
    if ranch_map is None or cached_revision != revision:
        rows = await connection.fetch(
            """
            SELECT kind, feature_id, name, geometry::text FROM map_features
            WHERE ranch_id = $1 AND kind <> 'water_point' ORDER BY feature_id
            """,
            ranch_id,
        )
        ranch_map = await compute_in_transaction(connection, RanchMap, map(MapFeature._make, rows))
        _maps[ranch_id] = revision, ranch_map
    return ranch_map
