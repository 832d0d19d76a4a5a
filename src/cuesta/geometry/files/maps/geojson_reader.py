"""Features from GeoJSON. GDAL is not used, because it fetches the URL in a linked `crs` member."""

import json
import re
from collections.abc import Iterator

from pyproj import Transformer

from cuesta.geometry.coordinates import get_crs_name
from cuesta.geometry.errors import InputError
from cuesta.geometry.files.maps.features import Feature, Reading
from cuesta.geometry.files.maps.reprojection import create_named_transformer, reproject_geometry
from cuesta.geometry.files.tables.sheets import decode_text

# Exporters of web maps assign the document to a JavaScript variable.
_ASSIGNMENT = re.compile(r"\A\s*(?:var|let|const)\s+\w+\s*=|;\s*\Z")


def read_geojson_features(content: bytes, reading: Reading) -> Iterator[Feature]:
    try:
        document = json.loads(_ASSIGNMENT.sub("", decode_text(content)), parse_int=float)
    except json.JSONDecodeError as error:
        raise InputError(
            "malformed_file", f"the file is not valid JSON: {error}", line_number=error.lineno
        ) from None
    return read_document_features(document, reading)


def read_document_features(document: object, reading: Reading) -> Iterator[Feature]:
    default_transformer = _create_legacy_transformer(document)
    for feature_number, item in enumerate(_list_features(document), start=1):
        members = item if isinstance(item, dict) else {}
        properties = members["properties"] if isinstance(members.get("properties"), dict) else {}
        feature = reading.create_feature(f"feature {feature_number}", properties)
        with feature.capture_errors():
            if "geometry" not in members:
                raise InputError("malformed_geometry", "it is not an object with a geometry member")
            feature.geometry = members["geometry"]
            own_transformer = _create_legacy_transformer(feature.geometry) or _create_legacy_transformer(item)
            if transformer := own_transformer or default_transformer:
                if isinstance(feature.geometry, dict):
                    feature.geometry.pop("crs", None)
                feature.geometry = reproject_geometry(feature.geometry, transformer, reading)
        yield feature


def _list_features(document: object) -> list[object]:
    parameters = {}
    match document:
        case {"type": "Topology"}:
            name = "TopoJSON"
        case {"spatialReference": _, **members} if "type" not in members:
            name = "Esri JSON"
        case {"features": list(features)} | list([{"geometry": _}, *_] as features):
            return features
        case {"geometry": _}:
            return [document]
        case {"coordinates": _} | {"geometries": _}:
            return [{"geometry": document}]
        case _:
            name = "JSON other than GeoJSON"
            parameters["reason"] = "not_geojson"
    raise InputError(
        "unknown_format",
        f"{name} is not a supported format; export the map as GeoJSON",
        name=name,
        **parameters,
    )


def _create_legacy_transformer(document: object) -> Transformer | None:
    name = get_crs_name(document)
    return None if name is None else create_named_transformer(name)
