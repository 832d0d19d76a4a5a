"""Routes that export the map and collar status as files."""

import asyncio
from collections.abc import Sequence

import msgspec
from fastapi import Response

from cuesta.api.collar_views import describe_collar
from cuesta.api.context import Context
from cuesta.api.downloads import build_download
from cuesta.api.route_class import create_router
from cuesta.geometry.files.export import export_csv, export_geojson, export_kml
from cuesta.schema.base import RanchId
from cuesta.schema.features import COLLECTION_PATHS, ExportFormat
from cuesta.storage.collars import collar_states
from cuesta.storage.connection.database import BULK_TIMEOUT_S
from cuesta.storage.ranches import features

router = create_router("files")

_ALL_ROWS = 2**31 - 1
_MAP_EXPORTERS = {
    "geojson": (export_geojson, "application/geo+json"),
    "kml": (export_kml, "application/vnd.google-earth.kml+xml"),
}
_STATUS_COLUMNS = (
    "dev_eui",
    "animal_id",
    "herd_id",
    "status",
    "desired_version",
    "confirmed_version",
    "stored_version",
    "containment",
    "probable_cause",
    "last_contact_at",
    "longitude",
    "latitude",
    "battery_percent",
    "gateway_id",
    "is_motionless",
    "is_pulse_limit_reached",
    "stolen_at",
)


def _add_map_route(collection: str, kinds: Sequence[str]) -> None:
    @router.get(
        f"/exports/{collection}.{{file_format}}",
        name=f"export_{collection.replace('-', '_')}",
        response_class=Response,
        responses={200: {"content": {media_type: {} for _, media_type in _MAP_EXPORTERS.values()}}},
    )
    async def export_features(context: Context, ranch_id: RanchId, file_format: ExportFormat) -> Response:
        records = await features.list_features(context.database, ranch_id, kinds)
        encode_features, media_type = _MAP_EXPORTERS[file_format]
        content = await asyncio.to_thread(encode_features, records)
        return build_download(content, media_type, f"{ranch_id}-{collection}.{file_format}")


_add_map_route("map", list(COLLECTION_PATHS))
for _kind, _collection in COLLECTION_PATHS.items():
    _add_map_route(_collection, [_kind])


@router.get("/exports/status.csv", response_class=Response, responses={200: {"content": {"text/csv": {}}}})
async def export_status(context: Context, ranch_id: RanchId, stolen: bool = False) -> Response:
    """Return the collars in service, or with `stolen` those that are marked as stolen."""
    async with context.read_ranch(ranch_id, BULK_TIMEOUT_S) as ranch:
        records = await collar_states.list_collars(ranch, only_stolen=stolen, limit=_ALL_ROWS)
    content = await asyncio.to_thread(export_csv, _STATUS_COLUMNS, map(_build_status_row, records))
    return build_download(content, "text/csv", f"{ranch_id}-status.csv")


def _build_status_row(record: collar_states.Collar) -> Sequence[object]:
    values = describe_collar(record)
    values["last_contact_at"] = msgspec.to_builtins(values["last_contact_at"])
    values |= values["position"] or {}
    return list(map(values.get, _STATUS_COLUMNS))
