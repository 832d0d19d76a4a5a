"""Conversion of a file's coordinates to WGS 84 degrees.

PROJ definitions can name grid files, so only EPSG codes and WKT without such references are accepted.
"""

import re

from pyproj import CRS, Transformer
from pyproj.exceptions import ProjError

from cuesta.geometry.errors import InputError, quote_value

WGS84_EPSG_CODE = 4326

_EPSG_NAME = re.compile(r"EPSG(?::[\d.]*:|:|/0/)(\d{4,6})$", re.IGNORECASE)
_FILE_REFERENCE = re.compile(r"EXTENSION|PARAMETERFILE|REMARK|=", re.IGNORECASE)


def create_named_transformer(crs_name: str) -> Transformer:
    """Return the transformer for a name such as 'urn:ogc:def:crs:EPSG::2193'."""
    if crs_name.endswith("CRS84"):
        return _create_transformer(WGS84_EPSG_CODE)
    if match := _EPSG_NAME.search(crs_name):
        return _create_transformer(int(match[1]))
    raise InputError("unknown_crs", f"the crs member must name an EPSG code, not {quote_value(crs_name)}")


def create_wkt_transformer(wkt: str) -> Transformer:
    if _FILE_REFERENCE.search(wkt):
        raise InputError("unknown_crs", "the .prj file has a PROJ extension; export the layer as WGS 84")
    return _create_transformer(wkt)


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


def reproject_geometry(value: object, transformer: Transformer) -> object:
    """Transform each position in unvalidated GeoJSON, and leave anything malformed for validation."""
    match value:
        case dict():
            return {key: reproject_geometry(item, transformer) for key, item in value.items()}
        case [int() | float() as x, int() | float() as y, *_]:
            return transformer.transform(x, y)
        case list() | tuple():
            return [reproject_geometry(item, transformer) for item in value]
        case _:
            return value
