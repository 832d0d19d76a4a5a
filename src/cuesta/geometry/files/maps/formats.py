"""Selects the reader of an upload, or of each member of an archive, by extension."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import PurePosixPath

from cuesta.geometry.errors import InputError, quote_value
from cuesta.geometry.files.archives import ARCHIVE_SUFFIXES, create_ignored_member_note, expand_archive
from cuesta.geometry.files.maps.features import Feature, Reading
from cuesta.geometry.files.maps.gdal_reader import (
    GEOPACKAGE_SUFFIXES,
    read_geopackage_features,
    read_shapefile_features,
)
from cuesta.geometry.files.maps.geojson_reader import read_geojson_features
from cuesta.geometry.files.maps.shapefiles import SHAPEFILE_SUFFIXES
from cuesta.geometry.files.maps.table_reader import read_table_features
from cuesta.geometry.files.maps.xml_readers import read_gpx_features, read_kml_features
from cuesta.geometry.files.tables.sheets import (
    CSV_SUFFIXES,
    WORKBOOK_SUFFIXES,
    read_csv_sheets,
    read_workbook_sheets,
)

READERS: dict[str, Callable[[bytes, Reading], Iterator[Feature]]] = {
    ".kml": read_kml_features,
    ".gpx": read_gpx_features,
    ".geojson": read_geojson_features,
    ".json": read_geojson_features,
    ".gpkg": lambda content, reading: read_geopackage_features({".gpkg": content}, reading),
    **dict.fromkeys(
        CSV_SUFFIXES, lambda content, reading: read_table_features(read_csv_sheets(content), reading)
    ),
    **dict.fromkeys(
        WORKBOOK_SUFFIXES,
        lambda content, reading: read_table_features(read_workbook_sheets(content), reading),
    ),
}
# With these errors a member of an archive is something other than a map, such as metadata.
NOT_A_MAP_CODES = ("missing_column", "unknown_format", "no_paddocks")
# These suffixes belong to indexes, styles, metadata and icons.
COMPANION_SUFFIXES = (*SHAPEFILE_SUFFIXES, ".sbn", ".sbx", ".qix", ".qpj", ".qmd", ".xsl", ".png", ".jpg")


def read_features(content: bytes, suffix: str, reading: Reading) -> Iterator[Feature]:
    if suffix in ARCHIVE_SUFFIXES:
        return _read_archive_features(expand_archive(content), reading)
    if suffix in READERS:
        return READERS[suffix](content, reading)
    advice = f"use one of {', '.join(sorted([*READERS, *ARCHIVE_SUFFIXES]))}"
    if suffix in SHAPEFILE_SUFFIXES:
        advice = "put a shapefile in a ZIP archive with its .shx, .dbf and .prj files"
    raise InputError(
        "unknown_format", f"{quote_value(suffix)} is not a supported format; {advice}", name=suffix
    )


def _read_archive_features(members: Mapping[PurePosixPath, bytes], reading: Reading) -> Iterator[Feature]:
    for path in members:
        member_name = quote_value(str(path))
        try:
            for feature in _read_member_features(members, path, reading):
                feature.location = f"{member_name}, {feature.location}"
                feature.layer = (str(path), *feature.layer)
                yield feature
        except InputError as error:
            if error.code in NOT_A_MAP_CODES or (path.suffix, error.code) == (".txt", "wrong_encoding"):
                reading.notes.append(create_ignored_member_note(path))
            else:
                yield Feature(member_name, error=error)


def _read_member_features(
    members: Mapping[PurePosixPath, bytes], path: PurePosixPath, reading: Reading
) -> Iterator[Feature]:
    shapefile_parts = _select_parts(members, path, SHAPEFILE_SUFFIXES)
    geopackage_parts = _select_parts(members, path, GEOPACKAGE_SUFFIXES)
    if path.suffix == ".shp" or (path.suffix == ".shx" and ".shp" not in shapefile_parts):
        yield from read_shapefile_features(shapefile_parts, reading)
    elif path.suffix == ".gpkg":
        yield from read_geopackage_features(geopackage_parts, reading)
    elif not (
        path.suffix in COMPANION_SUFFIXES
        or path.name.endswith(".shp.xml")
        or (path.suffix.startswith(".gpkg-") and ".gpkg" in geopackage_parts)
    ):
        yield from read_features(members[path], path.suffix, reading)


def _select_parts(
    members: Mapping[PurePosixPath, bytes], path: PurePosixPath, suffixes: Sequence[str]
) -> dict[str, bytes]:
    parts = {suffix: path.parent / f"{path.stem}{suffix}" for suffix in suffixes}
    return {suffix: members[part] for suffix, part in parts.items() if part in members}
