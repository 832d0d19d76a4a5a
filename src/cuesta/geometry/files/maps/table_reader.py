"""Features from tables: one row per feature with a WKT column, or one row per corner."""

import re
from collections import Counter
from collections.abc import Iterator, Sequence
from functools import cache
from itertools import permutations, product
from unicodedata import normalize

import shapely
from shapely.errors import ShapelyError
from shapely.geometry import mapping

from cuesta.domain.names import fold_name
from cuesta.geometry.coordinates import parse_position
from cuesta.geometry.errors import InputError, prefix_errors, quote_value
from cuesta.geometry.files.maps.features import KIND_COLUMN, NAME_COLUMNS, Feature, Reading, parse_kind
from cuesta.geometry.files.maps.items import Kind
from cuesta.geometry.files.maps.name_columns import infer_corner_names
from cuesta.geometry.files.tables.formula_errors import refuse_formula_errors
from cuesta.geometry.files.tables.rows import Row, TableLayout, read_rows
from cuesta.geometry.files.tables.sheets import Sheet
from cuesta.geometry.projection import Position

_LONGITUDE_COLUMNS = ("longitude", "longitud", "lon", "lng", "long")
_LATITUDE_COLUMNS = ("latitude", "latitud", "lat")
_HEMISPHERE_SUFFIXES = ("ref", "dir", "direction", "hem", "hemi", "hemisphere", "hemisferio", "ns", "ew")
LAYOUT = TableLayout(
    aliases_by_field={
        "name": NAME_COLUMNS,
        "kind": (KIND_COLUMN,),
        "wkt": ("wkt", "geometry", "geom", "thegeom", "wktgeom", "geometria"),
        "longitude": (*_LONGITUDE_COLUMNS, "x"),
        "latitude": (*_LATITUDE_COLUMNS, "y"),
        "longitude_hemisphere": (
            *("ew", "we", "eo", "eastwest", "ewindicator"),
            *map("".join, product(_LONGITUDE_COLUMNS, _HEMISPHERE_SUFFIXES)),
        ),
        "latitude_hemisphere": (
            *("ns", "northsouth", "nsindicator"),
            *map("".join, product(_LATITUDE_COLUMNS, _HEMISPHERE_SUFFIXES)),
        ),
        "order": ("order", "sequence", "seq", "corner", "vertex", "vertexindex", "orden", "vertice"),
    },
    required_field_sets=[{"longitude", "latitude"}, {"wkt"}],
)
HEMISPHERES_BY_AXIS = {"longitude": ("E", "W"), "latitude": ("N", "S")}
# A lower-case "o" is a typed degree sign, so single letters count only as capitals.
_NEGATIVE_WORDS = {"longitude": {"W", "w", "O", "west", "oeste"}, "latitude": {"S", "south", "sur"}}
_UNIT_WORDS = {"deg", "degrees", "grados", "dec", "decimal", "decimales", "dd", "mm", "dm", "ddm", "gps"}
# The S and W of these are no hemispheres.
_NOTATION = re.compile(
    r"""\b(?:
        (?:wgs|nad|etrs|ed|gda|nzgd|sirgas|epsg)[ :-]?\d*  # a datum
        | (?:[dg]\W+m\W+s|[dg]ms|[dg]*m*ss)(?:\.s+)? | s\.s+  # a format with seconds
        | \w(?:\.\w)+  # an abbreviation such as G.P.S.
    )\b | \bw/(?=[\so])  # with, without""",
    re.IGNORECASE | re.VERBOSE,
)
_SIGN_EXPLANATION = re.compile(
    r"[<>=+\N{MINUS SIGN}]|(?<!\w)-\w|\b(?:neg|pos|minus|menos)|-\W*(?:for|is|means|para)\b|\b(?:is|es)\W*-",
    re.IGNORECASE,
)
# More than a prefix, because a column such as "hemlock" or "hembra" can have N or S for no or yes.
_HEMISPHERE_HEADER = re.compile(r"[\W_]*hem(?:is|i?(?:lat|lon|lng|[nsewoxy]{0,2}(?![a-z])))")
_HEMISPHERES = re.compile(
    "(?:(?P<N>n|north|northern|norte|nor)|(?P<S>s|south|southern|sur|sud))?"
    "(?:(?P<E>e|east|eastern|este|oriental)|(?P<W>w|o|west|western|oeste|occidental))?"
)

# An angle is below 1,000, so a comma in it can only be a decimal separator. O is west in Spanish.
_ANGLE_SPELLINGS = str.maketrans(",\N{MINUS SIGN}O", ".-W")
_NUMBER = r"\d{1,12}(?:\.\d+)?"
_ANGLE = re.compile(
    rf"""(?P<prefix>[NSEW+-]?)\ ?
    (?P<degrees>{_NUMBER}(?:E[+-]\d\d?)?)
    (?:(?:[°º:]\ ?|\ )(?P<minutes>{_NUMBER}) (?:(?:['\u2019\u2032:]\ ?|\ )(?P<seconds>{_NUMBER}))?)?
    [°º'"\u2019\u201d\u2032\u2033]{{0,2}}\ ?(?P<suffix>[NSEW]?)""",
    re.VERBOSE,
)


def read_table_features(sheets: Sequence[Sheet], reading: Reading) -> Iterator[Feature]:
    for rows in read_rows(sheets, LAYOUT, reading.columns, reading.notes):
        if rows and "wkt" in rows[0].values:
            yield from map(_read_wkt_row, rows)
        else:
            infer_corner_names(rows, reading)
            _select_hemisphere_columns(rows, reading)
            groups = _group_corner_rows(rows)
            for group in groups:
                yield _read_corner_rows(group, len(groups) == len(rows), reading.default_kind)


def _read_wkt_row(row: Row) -> Feature:
    feature = Feature(row.location, row.values.get("name", ""), row.values.get("kind"))
    feature.properties = dict(zip(row.header, row.cells, strict=False))
    if text := row.values["wkt"].removeprefix("SRID=4326;"):
        try:
            feature.geometry = mapping(shapely.from_wkt(text))
        except (ShapelyError, NotImplementedError) as error:
            feature.error = InputError("malformed_geometry", f"the WKT is invalid: {error}")
    with feature.capture_errors():
        refuse_formula_errors(row.values)
    return feature


def _select_hemisphere_columns(rows: Sequence[Row], reading: Reading) -> None:
    if not rows:
        return
    first = rows[0]
    indices_by_axis = {axis: _find_hemisphere_indices(rows, axis, reading) for axis in HEMISPHERES_BY_AXIS}
    # In `lat,hem,lon,hem`, the values `40,W,5,N` suggest that the angles are swapped too.
    is_swapped = all(
        indices_by_axis[axis] == [first.column_indices[other_axis] + 1]
        for axis, other_axis in permutations(HEMISPHERES_BY_AXIS)
    )
    if is_swapped and not any(f"{axis}_hemisphere" in first.column_indices for axis in HEMISPHERES_BY_AXIS):
        message = f"{first.location}: each angle is followed by a hemisphere of the other axis"
        raise InputError("malformed_geometry", message)
    for axis, indices in indices_by_axis.items():
        field = f"{axis}_hemisphere"
        names = [first.header[index] for index in indices]
        reading.columns.record_use(names, dict.fromkeys(names, field))
        for row in rows:
            row.values.pop(field, None)
            if indices:
                cells = [row.cells[index] for index in indices]
                # An unknown word, or two different hemispheres, fit no angle.
                values = {_parse_hemispheres(cell).get(axis, cell) for cell in cells if cell}
                row.values[field] = "/".join(sorted(values))
        # A column with only N, or only E, changes no sign, so an empty cell of it leaves no doubt.
        if {row.values.get(field) for row in rows} == {HEMISPHERES_BY_AXIS[axis][0], ""}:
            for row in rows:
                if not row.values[field]:
                    del row.values[field]


def _find_hemisphere_indices(rows: Sequence[Row], axis: str, reading: Reading) -> list[int]:
    """Return the columns with a hemisphere of `axis`. The values give the axis, unless the header does."""
    field, first = f"{axis}_hemisphere", rows[0]
    named_index = first.column_indices.get(field)
    indices = []
    # A column without any hemisphere has another meaning: in Spanish, N/S is a serial number.
    if named_index is not None and any(_parse_hemispheres(row.cells[named_index]) for row in rows):
        indices.append(named_index)
    if field in reading.columns.chosen_names:
        return indices
    return indices + [
        index
        for index, name in enumerate(first.header)
        if _HEMISPHERE_HEADER.match(fold_name(name))
        and index not in first.column_indices.values()
        and any(axis in _parse_hemispheres(row.cells[index]) for row in rows)
    ]


def _parse_hemispheres(cell: str) -> dict[str, str]:
    """Return the hemisphere letter of each axis that a value such as "S", "Western" or "SW" names."""
    match = _HEMISPHERES.fullmatch(re.sub(r"[\W_]|hemis\w*", "", cell.lower()))
    if not match or cell in ("no", "No"):  # In capitals, NO is the Spanish north-west.
        return {}
    return {
        axis: letter for axis, letters in HEMISPHERES_BY_AXIS.items() for letter in letters if match[letter]
    }


def _group_corner_rows(rows: Sequence[Row]) -> list[list[Row]]:
    """Group rows by name and kind, which are in every row or, as with merged cells, only in the first."""
    names = [" ".join(normalize("NFKC", row.values.get("name", "")).casefold().split()) for row in rows]
    has_repeated_names = any(name and count > 1 for name, count in Counter(names).items())
    groups: dict[tuple[str, str], list[Row]] = {}
    declares_kinds = any(parse_kind(row.values.get("kind")) for row in rows)
    kinds_by_name: dict[str, str] = {}
    group_name = ""
    for row, name in zip(rows, names, strict=True):
        if has_repeated_names and not name:
            message = f"{row.location}: the paddock name is missing"
            raise InputError("malformed_file", message, reason="missing_name", line_number=row.line_number)
        with prefix_errors(row.location):  # This corner may be missing from any other paddock.
            refuse_formula_errors({field: row.values.get(field, "") for field in ("name", "kind", "order")})
        group_name = name or group_name
        if declares_kinds and (kind := row.values["kind"]):
            kinds_by_name[group_name] = parse_kind(kind) or kind
        groups.setdefault((group_name, kinds_by_name.get(group_name, "paddock")), []).append(row)
    return list(groups.values())


def _read_corner_rows(rows: list[Row], is_point_table: bool, default_kind: Kind | None) -> Feature:
    first = rows[0]
    location = f"{first.location} to {rows[-1].line_number}" if len(rows) > 1 else first.location
    feature = Feature(location, first.values.get("name", ""), first.values.get("kind"))
    is_water = (parse_kind(feature.declared_kind) or default_kind) == "water_point"
    is_ordered = any(row.values.get("order") for row in rows)
    if all(re.fullmatch(_NUMBER, row.values.get("order", "")) for row in rows):
        rows = sorted(rows, key=lambda row: float(row.values["order"]))
    with feature.capture_errors():
        corners = [_parse_corner(row) for row in rows]
        # Among boundaries, a row with a name of its own is more likely a corner whose name is mistyped.
        if len(corners) == 1 and (
            is_point_table or parse_kind(feature.declared_kind) in ("hazard", "water_point")
        ):
            feature.geometry = {"type": "Point", "coordinates": corners[0]}
        elif is_water and not is_ordered and corners[0] != corners[-1]:
            # An outline through troughs with one name would make all land between them water.
            feature.geometry = {"type": "MultiPoint", "coordinates": corners}
        else:
            feature.geometry = {"type": "Polygon", "coordinates": [[*corners, corners[0]]]}
    return feature


def _parse_corner(row: Row) -> Position:
    with prefix_errors(row.location):
        return parse_position([_parse_coordinate(row, axis) for axis in ("longitude", "latitude")])


def _parse_coordinate(row: Row, axis: str) -> float:
    text, hemisphere = row.values[axis], row.values.get(f"{axis}_hemisphere")
    if hemisphere is None:
        header = row.header[row.column_indices[axis]]
        angle, *others = {_parse_angle(text, axis, sign) for sign in _list_header_signs(header, axis)}
        if others:
            message = (
                f"the header {quote_value(header)} leaves the hemisphere of {quote_value(text)} unclear; "
                "give each angle a sign or a letter, or shorten the header"
            )
            raise InputError("malformed_geometry", message)
        return angle
    highest, lowest = (
        _parse_angle(text, axis, sign) for sign in "+-"
    )  # They are equal if `text` has a sign.
    positive, negative = HEMISPHERES_BY_AXIS[axis]
    if hemisphere == negative and lowest <= 0:
        return lowest
    if (hemisphere == positive and highest >= 0) or (not hemisphere and lowest == highest):
        return highest
    message = f"the hemisphere {quote_value(hemisphere)} does not fit {axis} {quote_value(text)}"
    raise InputError("malformed_geometry", message)


@cache
def _list_header_signs(header: str, axis: str) -> str:
    """Return the possible signs of unsigned values: "-" under "Longitude (°W)", and "+-" if unclear."""
    remark = _NOTATION.sub(" ", header.partition("(")[2].replace("_", " "))
    words = {word.lower() if word[1:] else word for word in re.findall(r"[^\W\dº]+", remark)}
    letters = {
        hemispheres.get(axis)
        for hemispheres in map(_parse_hemispheres, words - {"o", "s"})
        if len(hemispheres) == 1
    }
    positive, negative = HEMISPHERES_BY_AXIS[axis]
    if negative not in letters or positive in letters or _SIGN_EXPLANATION.search(remark):
        return "+"
    return "-" if words - _UNIT_WORDS <= _NEGATIVE_WORDS[axis] and "-" not in remark else "+-"


def _parse_angle(text: str, axis: str, default_sign: str) -> float:
    """Parse degrees with optional minutes and seconds, and either a sign or a hemisphere letter."""
    positive, negative = HEMISPHERES_BY_AXIS[axis]
    match = _ANGLE.fullmatch(" ".join(text.upper().split()).translate(_ANGLE_SPELLINGS))
    if match:
        sign = match["prefix"] + match["suffix"] or default_sign
        parts = [part for part in match.group("degrees", "minutes", "seconds") if part]
        is_sexagesimal = all(map(str.isdecimal, parts[:-1])) and all(float(part) < 60 for part in parts[1:])
        if is_sexagesimal and sign in ("", "+", "-", positive, negative):
            degrees = sum(float(part) / 60.0**index for index, part in enumerate(parts))
            return -degrees if sign in ("-", negative) else degrees
    raise InputError(
        "malformed_geometry",
        f"{axis} {quote_value(text)} is not an angle such as -41.5, 41.5 {negative} or 41°30'{negative}",
    )
