"""Parsing of untrusted GeoJSON coordinate arrays.

Altitudes and consecutive repeats of a position carry no information for a fence and are dropped.
Longitudes are made continuous, so a ring across the antimeridian has values beyond 180 degrees.
"""

import math
import re
from collections.abc import Sequence

import numpy as np

from cuesta.geometry.errors import InputError, prefix_errors, quote_value
from cuesta.geometry.projection import Coordinates, Position, unwrap_longitudes

# EPSG:4258 is ETRS89, whose standard conversion to WGS 84 changes no coordinate.
WGS84_NAME = re.compile(r"CRS84h?$|^WGS ?84$|EPSG\b.*\b(4326|4258)$", re.IGNORECASE)


def get_ring_name(ring_index: int) -> str:
    return "the outer ring" if ring_index == 0 else f"exclusion zone {ring_index}"


def require_array(value: object, name: str) -> Sequence[object]:
    if not isinstance(value, list | tuple):
        raise InputError("malformed_geometry", f"{name} must be an array, not {quote_value(value)}")
    if not value:
        raise InputError("malformed_geometry", f"{name} must not be empty")
    return value


def get_crs_name(document: object) -> str | None:
    """Return the name in the `crs` member, which GeoJSON had before RFC 7946."""
    match document:
        case {"crs": {"properties": {"name": str(name)}} | str(name)}:
            return name
        case {"crs": {"type": "EPSG", "properties": {"code": int() | float() as code}}}:
            return f"EPSG:{code}".removesuffix(".0")
        case {"crs": crs} if crs is not None:
            raise InputError("unknown_crs", "the crs member must give an EPSG code in properties.name")
    return None


def split_geometry(geometry: object, allowed_types: Sequence[str]) -> tuple[str, Sequence[object]]:
    """Return the `type` and `coordinates` members of a GeoJSON geometry."""
    expected = " or ".join(allowed_types)
    if not isinstance(geometry, dict):
        raise InputError(
            "malformed_geometry", f"geometry must be a GeoJSON {expected}, not {quote_value(geometry)}"
        )
    geometry_type = geometry.get("type")
    if geometry_type not in allowed_types:
        raise InputError(
            "wrong_geometry_type", f"geometry type must be {expected}, not {quote_value(geometry_type)}"
        )
    if (crs_name := get_crs_name(geometry)) is not None and not WGS84_NAME.search(crs_name):
        message = (
            f"the crs member names {quote_value(crs_name)}; convert the geometry to WGS 84, or import it"
        )
        raise InputError("unknown_crs", message)
    return str(geometry_type), require_array(geometry.get("coordinates"), "coordinates")


def parse_position(value: object) -> Position:
    # A fourth element is the measure or timestamp that some GPS tools write.
    if not isinstance(value, list | tuple) or not 2 <= len(value) <= 4:
        raise InputError(
            "malformed_geometry", "a position must be [longitude, latitude], with an optional altitude"
        )
    for number in value:
        if isinstance(number, bool) or not isinstance(number, int | float):
            raise InputError(
                "malformed_geometry", f"a coordinate must be a number, not {quote_value(number)}"
            )
        if isinstance(number, float) and not math.isfinite(number):
            raise InputError("not_finite", f"coordinate {number} is not finite")
    longitude, latitude = value[:2]
    if abs(longitude) > 180 or abs(latitude) > 90:
        raise InputError("out_of_range", _describe_range_error(longitude, latitude))
    return float(longitude), float(latitude)


def _describe_range_error(longitude: float, latitude: float) -> str:
    if abs(longitude) > 180:
        cause = f"longitude {quote_value(longitude)} is out of range (-180 to 180)"
    else:
        cause = f"latitude {quote_value(latitude)} is out of range (-90 to 90)"
    if abs(longitude) <= 90 and abs(latitude) <= 180:
        return f"{cause}; the axes may be swapped: longitude comes first"
    if max(abs(longitude), abs(latitude)) > 360:
        return f"{cause}; these look like projected coordinates: convert them to WGS 84 degrees"
    return cause


def parse_path(positions: Sequence[object]) -> Coordinates:
    """Return the distinct consecutive positions of a line or ring, with continuous longitudes."""
    parsed = []
    try:
        for position in positions:
            parsed.append(parse_position(position))
    except InputError as error:
        raise InputError(error.code, f"position {len(parsed) + 1}: {error}") from None
    path = unwrap_longitudes(np.array(parsed))
    return path[np.concatenate([[True], np.diff(path, axis=0).any(axis=1)])]


def check_position_count(position_count: int, max_position_count: int) -> None:
    if position_count > max_position_count:
        raise InputError(
            "too_many_corners",
            f"too many corners: {position_count} positions exceed the input limit of {max_position_count}",
        )


def parse_rings(value: object, max_position_count: int) -> list[Coordinates]:
    """Return the open rings of a GeoJSON Polygon's `coordinates`, the outer ring first."""
    rings: list[Coordinates] = []
    position_count = 0
    for ring_index, item in enumerate(require_array(value, "coordinates")):
        positions = require_array(item, get_ring_name(ring_index))
        position_count += len(positions)
        check_position_count(position_count, max_position_count)
        with prefix_errors(get_ring_name(ring_index)):
            ring = _open_ring(parse_path(positions))
        if rings:
            ring[:, 0] -= 360 * round((ring[0, 0] - rings[0][0, 0]) / 360)
        rings.append(ring)
    return rings


def _open_ring(path: Coordinates) -> Coordinates:
    if abs(path[-1, 0] - path[0, 0]) > 180:
        raise InputError("encloses_pole", "it encloses a pole, which a fence cannot represent")
    if (path[0] != path[-1]).any():
        raise InputError("unclosed_ring", "it is not closed: the last position must equal the first")
    if len(path) < 4:
        raise InputError("zero_area", "it has zero area: fewer than 3 distinct corners")
    return path[:-1]
