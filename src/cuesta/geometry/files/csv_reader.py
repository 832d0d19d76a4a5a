"""Paddocks from CSV: one row per paddock with a WKT column, or one row per corner."""

import re
import unicodedata
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence

import shapely
from shapely.errors import ShapelyError
from shapely.geometry import mapping

from cuesta.geometry.coordinates import parse_position
from cuesta.geometry.errors import InputError, prefix_errors, quote_value
from cuesta.geometry.files.features import NAME_COLUMNS, Feature
from cuesta.geometry.files.tables import Row, read_rows
from cuesta.geometry.projection import Position

COLUMN_ALIASES = {
    "name": NAME_COLUMNS,
    "wkt": ("wkt", "geometry", "geom", "thegeom", "wktgeom"),
    "longitude": ("longitude", "lon", "lng", "long", "x"),
    "latitude": ("latitude", "lat", "y"),
    "order": ("order", "sequence", "seq", "corner", "vertex", "vertexindex"),
}
HEMISPHERES_BY_AXIS = {"longitude": ("E", "W"), "latitude": ("N", "S")}

_NUMBER = r"\d{1,12}(?:\.\d+)?"
_ANGLE = re.compile(
    rf"""(?P<prefix>[NSEW+-]?)\ ?
    (?P<degrees>{_NUMBER}(?:E[+-]\d\d?)?)
    (?:(?:[°º:]\ ?|\ )(?P<minutes>{_NUMBER}) (?:(?:['\u2019\u2032:]\ ?|\ )(?P<seconds>{_NUMBER}))?)?
    [°º'"\u2019\u201d\u2032\u2033]{{0,2}}\ ?(?P<suffix>[NSEW]?)""",
    re.VERBOSE,
)


def read_csv_features(content: bytes) -> Iterator[Feature]:
    rows = list(read_rows(content, COLUMN_ALIASES, [{"longitude", "latitude"}, {"wkt"}]))
    if rows and "wkt" in rows[0].values:
        return map(_read_wkt_row, rows)
    return map(_read_corner_rows, _group_corner_rows(rows))


def _read_wkt_row(row: Row) -> Feature:
    location = f"line {row.line_number}"
    text = row.values["wkt"].removeprefix("SRID=4326;")
    try:
        geometry = mapping(shapely.from_wkt(text)) if text else None
    except (ShapelyError, NotImplementedError) as error:
        raise InputError("malformed_geometry", f"{location}: the WKT is invalid: {error}") from None
    return Feature(location, row.values.get("name", ""), geometry)


def _group_corner_rows(rows: Sequence[Row]) -> Iterable[list[Row]]:
    """Group rows by paddock name, which is in every row or, as with merged cells, only in the first."""
    names = [
        " ".join(unicodedata.normalize("NFKC", row.values.get("name", "")).casefold().split()) for row in rows
    ]
    has_repeated_names = any(name and count > 1 for name, count in Counter(names).items())
    groups: dict[str, list[Row]] = {}
    group_name = ""
    for row, name in zip(rows, names, strict=True):
        if has_repeated_names and not name:
            raise InputError("malformed_file", f"line {row.line_number}: the paddock name is missing")
        group_name = name or group_name
        groups.setdefault(group_name, []).append(row)
    return groups.values()


def _read_corner_rows(rows: list[Row]) -> Feature:
    name = rows[0].values.get("name", "")
    location = f"lines {rows[0].line_number} to {rows[-1].line_number}"
    if all(re.fullmatch(_NUMBER, row.values.get("order", "")) for row in rows):
        rows = sorted(rows, key=lambda row: float(row.values["order"]))
    corners = [_parse_corner(row) for row in rows]
    return Feature(location, name, {"type": "Polygon", "coordinates": [[*corners, corners[0]]]})


def _parse_corner(row: Row) -> Position:
    with prefix_errors(f"line {row.line_number}"):
        return parse_position([_parse_angle(row.values[axis], axis) for axis in ("longitude", "latitude")])


def _parse_angle(text: str, axis: str) -> float:
    """Parse degrees with optional minutes and seconds, and either a sign or a hemisphere letter."""
    positive, negative = HEMISPHERES_BY_AXIS[axis]
    # An angle is below 1,000, so a comma in it can only be a decimal separator.
    match = _ANGLE.fullmatch(" ".join(text.upper().split()).replace(",", ".").replace("\N{MINUS SIGN}", "-"))
    if match:
        sign = match["prefix"] + match["suffix"]
        parts = [part for part in match.group("degrees", "minutes", "seconds") if part]
        is_sexagesimal = all(map(str.isdecimal, parts[:-1])) and all(float(part) < 60 for part in parts[1:])
        if is_sexagesimal and sign in ("", "+", "-", positive, negative):
            degrees = sum(float(part) / 60.0**index for index, part in enumerate(parts))
            return -degrees if sign in ("-", negative) else degrees
    raise InputError(
        "malformed_geometry",
        f"{axis} {quote_value(text)} is not an angle such as -41.5, 41.5 {negative} or 41°30'{negative}",
    )
