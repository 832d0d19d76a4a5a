"""Finds the names of features whose column has no conventional name, such as PAST_NAME or NOM_RECINTO."""

import re
from collections import Counter, defaultdict
from collections.abc import Sequence

from cuesta.geometry.errors import quote_value
from cuesta.geometry.files.maps.features import Feature, Reading, format_name
from cuesta.geometry.files.notes import create_note
from cuesta.geometry.files.tables.columns import normalize_column_name
from cuesta.geometry.files.tables.rows import Row
from cuesta.protocol.fence import MIN_RING_CORNERS

_NAME_HEADER = re.compile(r"name|nombre|^nom|^denom|(?:nam|nm|nom)$")
_PADDOCK_HEADER = re.compile(r"past|padd|pdk|field|fld|potr|cercad|parcel|recint|unit")
_OTHER_HEADER = re.compile(r"^(?:kind|type|style|stroke|fill|marker|icon|wkt|geom|thegeom)|date|user")
# This matches words, as opposed to a number, a time, a colour, a URL, a GUID or markup.
_NAME_VALUE = re.compile(r"(?!.*[0-9a-fA-F]{8})(?=.*[^\W\d_]{3})\w[^<>{}:]{0,59}")


def infer_names(features: Sequence[Feature], reading: Reading) -> None:
    """Name the features of each layer in which none has a name, unless the user has chosen the column."""
    if "name" in reading.columns.chosen_names:
        return
    layers = defaultdict(list)
    for feature in features:
        layers[feature.layer].append(feature)
    for members in layers.values():
        if not any(feature.name for feature in members) and (column := _select_column(members)):
            for feature in members:
                feature.name = format_name(feature.properties.get(column))
            _report_column(column, reading)


def infer_corner_names(rows: Sequence[Row], reading: Reading) -> None:
    """Name the rows of a table of corners from a column whose every value has enough rows for a boundary."""
    if not rows or "name" in rows[0].values or "name" in reading.columns.chosen_names:
        return
    ranks = {}
    for index, header in enumerate(map(normalize_column_name, rows[0].header)):
        row_counts = Counter(row.cells[index] for row in rows)
        is_name, is_of_paddock = bool(_NAME_HEADER.search(header)), bool(_PADDOCK_HEADER.search(header))
        if (
            (is_name or is_of_paddock)
            and "" not in row_counts
            and min(row_counts.values()) >= MIN_RING_CORNERS
        ):
            ranks[index] = (len(row_counts), is_name, is_of_paddock)
    if ranks:
        index = max(ranks, key=ranks.__getitem__)
        for row in rows:
            row.values["name"] = row.cells[index]
        _report_column(rows[0].header[index], reading)


def _report_column(column: str, reading: Reading) -> None:
    reading.columns.record_use([column], {column: "name"})
    message = f"the names are read from column {quote_value(column)}; choose another if that is wrong"
    reading.notes.append(create_note("inferred_name_column", message, name=column))


def _select_column(features: Sequence[Feature]) -> str | None:
    values_by_column = defaultdict(set)
    for feature in features:
        for column, value in feature.properties.items():
            if name := format_name(value):
                values_by_column[column].add(name)
    ranks = {}
    for column, values in values_by_column.items():
        header = normalize_column_name(column)
        is_name, is_of_paddock = bool(_NAME_HEADER.search(header)), bool(_PADDOCK_HEADER.search(header))
        is_distinct = len(values) > len(features) / 2
        has_words = sum(bool(_NAME_VALUE.fullmatch(value)) for value in values) > len(values) / 2
        is_identifier = is_distinct and len(values) > 1 and (has_words or is_of_paddock)
        if (is_name or is_identifier) and not _OTHER_HEADER.search(header):
            ranks[column] = (is_name and is_of_paddock, is_distinct, is_name, has_words, len(values))
    return max(ranks, key=ranks.__getitem__, default=None)
