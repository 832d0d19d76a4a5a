"""Paddocks from GeoJSON. GDAL is not used, because it fetches the URL in a linked `crs` member."""

import json
from collections.abc import Iterator

from pyproj import Transformer

from cuesta.geometry.errors import InputError
from cuesta.geometry.files.features import Feature, select_name
from cuesta.geometry.files.reprojection import create_named_transformer, reproject_geometry
from cuesta.geometry.files.tables import decode_text


def read_geojson_features(content: bytes) -> Iterator[Feature]:
    try:
        document = json.loads(decode_text(content), parse_int=float)
    except json.JSONDecodeError as error:
        raise InputError("malformed_file", f"the file is not valid JSON: {error}") from None
    transformer = _create_legacy_transformer(document)
    for feature_number, item in enumerate(_list_features(document), start=1):
        location = f"feature {feature_number}"
        if not isinstance(item, dict) or "geometry" not in item:
            raise InputError("malformed_file", f"{location} is not an object with a geometry member")
        properties = item.get("properties")
        name = select_name(properties) if isinstance(properties, dict) else ""
        geometry = reproject_geometry(item["geometry"], transformer) if transformer else item["geometry"]
        yield Feature(location, name, geometry)


def _list_features(document: object) -> list[object]:
    match document:
        case {"features": list(features)} | list(features):
            return features
        case {"geometry": _}:
            return [document]
        case {"coordinates": _} | {"geometries": _}:
            return [{"geometry": document}]
    raise InputError("malformed_file", "the JSON is not a GeoJSON FeatureCollection, Feature or geometry")


def _create_legacy_transformer(document: object) -> Transformer | None:
    match document:
        case {"crs": {"properties": {"name": str(name)}}}:
            return create_named_transformer(name)
        case {"crs": crs} if crs is not None:
            raise InputError("unknown_crs", "the crs member must give an EPSG code in properties.name")
    return None
