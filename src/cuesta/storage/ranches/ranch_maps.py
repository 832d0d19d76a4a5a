"""Loads a ranch's hazards and paddocks for assessments, and caches them until the map changes."""

from collections.abc import Iterable
from uuid import UUID

from cachetools import LRUCache

from cuesta.risk.inputs import MapFeature, RanchMap
from cuesta.storage.connection.threads import compute_in_transaction
from cuesta.storage.ranches.release_hazards import MAP_REVISION, SELECT_HAZARDS
from cuesta.storage.ranches.transactions import RanchSnapshot

# The size is in characters of GeoJSON. A map takes about twice as many bytes.
_CACHE_SIZE = 32 * 2**20
_MIN_ENTRY_SIZE = 2**13

_EMPTY_MAP = RanchMap()
_maps: LRUCache[str, tuple[UUID, RanchMap]] = LRUCache(
    _CACHE_SIZE, getsizeof=lambda entry: min(entry[1].geojson_length + _MIN_ENTRY_SIZE, _CACHE_SIZE)
)

# $1 is the ranch's id.
MAP_FEATURES = f"""ARRAY(
    SELECT (kind, feature_id, name, geometry::text) FROM map_features
    WHERE ranch_id = $1 AND kind <> 'water_point' ORDER BY feature_id
) || ARRAY(
    SELECT ('hazard'::text, feature_id, name, geometry::text) FROM ({SELECT_HAZARDS}) AS hazards
)"""


async def load_ranch_map(ranch: RanchSnapshot, revision: UUID | None = None) -> RanchMap:
    """`revision` is the map's present one, if the caller knows it."""
    connection, ranch_id = ranch.connection, ranch.ranch_id
    query = f"SELECT {MAP_REVISION} FROM ranches WHERE ranch_id = $1"
    revision = revision or await connection.fetchval(query, ranch_id)
    cached_revision, ranch_map = get_cached_map(ranch_id)
    if cached_revision == revision:
        return ranch_map
    rows = await connection.fetchval(f"SELECT {MAP_FEATURES}", ranch_id)
    return cache_map(ranch_id, revision, await compute_in_transaction(connection, build_map, rows))


def get_cached_map(ranch_id: str) -> tuple[UUID | None, RanchMap]:
    """Return a revision and its map. The revision is None if no map is cached."""
    return _maps.get(ranch_id) or (None, _EMPTY_MAP)


def build_map(rows: Iterable[Iterable[str]]) -> RanchMap:
    """Convert the value of `MAP_FEATURES`."""
    return RanchMap(map(MapFeature._make, rows))


def cache_map(ranch_id: str, revision: UUID, ranch_map: RanchMap) -> RanchMap:
    _maps[ranch_id] = revision, ranch_map
    return ranch_map
