"""Conversion of a file's coordinates to WGS 84 degrees.

PROJ definitions can name grid files, so only EPSG codes and WKT without such references are accepted.
"""

import functools
import re

from pyproj import CRS, Transformer
from pyproj.exceptions import ProjError

from cuesta.geometry.coordinates import WGS84_NAME
from cuesta.geometry.errors import InputError, quote_value
from cuesta.geometry.files.maps.features import Reading
from cuesta.geometry.files.notes import create_note

WGS84_EPSG_CODE = 4326
GRID_ACCURACY_M = 1

_EPSG_NAME = re.compile(r"EPSG(?::[\d.]*:|:|/0/)(\d{4,6})$", re.IGNORECASE)
_FILE_REFERENCE = re.compile(r"EXTENSION|PARAMETERFILE|REMARK|=", re.IGNORECASE)


def create_named_transformer(crs_name: str) -> Transformer:
    """Return the transformer for a name such as 'urn:ogc:def:crs:EPSG::2193'."""
    if WGS84_NAME.search(crs_name):
        return _create_transformer(WGS84_EPSG_CODE)
    if match := _EPSG_NAME.search(crs_name):
        return _create_transformer(int(match[1]))
    raise InputError("unknown_crs", f"the crs member must name an EPSG code, not {quote_value(crs_name)}")


def create_wkt_transformer(wkt: str) -> Transformer:
    if _FILE_REFERENCE.search(wkt):
        raise InputError(
            "unknown_crs", "the coordinate system has a PROJ extension; export the layer as WGS 84"
        )
    return _create_transformer(wkt)


@functools.cache
def _create_transformer(definition: int | str) -> Transformer:
    try:
        crs = CRS.from_epsg(definition) if isinstance(definition, int) else CRS.from_wkt(definition)
        # A ballpark transformation ignores the datum shift, which can be hundreds of metres.
        return Transformer.from_crs(crs, WGS84_EPSG_CODE, always_xy=True, allow_ballpark=False)
    except ProjError:
        raise InputError(
            "unknown_crs",
            f"coordinate system {quote_value(definition)} cannot be converted; export the layer as WGS 84",
        ) from None


def reproject_geometry(geometry: object, transformer: Transformer, reading: Reading) -> object:
    """Transform unvalidated GeoJSON, and add a note to `reading` if the result can be metres off."""
    if transformer.source_crs == transformer.target_crs:
        return geometry
    converted = _transform_positions(geometry, transformer)
    # PROJ selects among several operations by position, and then knows the accuracy only after use.
    is_selected = transformer.accuracy < 0 and converted != geometry
    accuracy_m = (transformer.get_last_used_operation() if is_selected else transformer).accuracy
    if not 0 <= accuracy_m <= GRID_ACCURACY_M and converted != geometry and transformer.source_crs:
        name = transformer.source_crs.name.partition(" (with axis order")[0]
        if accuracy_m < 0:
            message = f"the accuracy of the conversion from {name} to WGS 84 is unknown; it can be metres off"
            note = create_note("datum_accuracy", message, name=name, accuracy_m=None)
        else:
            message = f"the conversion from {name} to WGS 84 is accurate to about {accuracy_m:g} m"
            note = create_note("datum_accuracy", message, name=name, accuracy_m=accuracy_m)
        if note not in reading.notes:
            reading.notes.append(note)
    return converted


def _transform_positions(value: object, transformer: Transformer) -> object:
    """Transform each position, and leave anything malformed for validation."""
    match value:
        case dict():
            return {key: _transform_positions(item, transformer) for key, item in value.items()}
        case [int() | float() as x, int() | float() as y, *_]:
            return transformer.transform(x, y)
        case list() | tuple():
            return [_transform_positions(item, transformer) for item in value]
        case _:
            return value
