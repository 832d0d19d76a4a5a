"""Features from shapefiles and GeoPackages, read by GDAL. Only the import worker imports this module."""

import tempfile
from collections.abc import Iterator, Mapping
from pathlib import Path

import pyogrio
import shapely
from pyogrio.errors import DataLayerError, DataSourceError
from pyproj import Transformer
from shapely.geometry import mapping

from cuesta.geometry.errors import InputError, quote_value
from cuesta.geometry.files.maps.features import Feature, Reading
from cuesta.geometry.files.maps.reprojection import (
    create_named_transformer,
    create_wkt_transformer,
    reproject_geometry,
)
from cuesta.geometry.files.maps.shapefiles import prepare_shapefile
from cuesta.geometry.files.notes import create_note
from cuesta.geometry.files.tables.sheets import decode_text

# SQLite keeps committed changes in -wal, and the means to undo uncommitted ones in -journal.
GEOPACKAGE_SUFFIXES = (".gpkg", ".gpkg-wal", ".gpkg-journal")
SQLITE_VERSION_FIELD = slice(18, 20)
SQLITE_WAL_VERSIONS = b"\x02\x02"
# GDAL names a layer after its file if the content gives no name.
FILE_STEM = "upload"


def read_geopackage_features(contents_by_suffix: Mapping[str, bytes], reading: Reading) -> Iterator[Feature]:
    if any(contents_by_suffix.get(".gpkg-journal", b"")[:8]):  # An inactive journal is empty or zeroed.
        message = "the GeoPackage was copied with an unfinished change; close it first, or export a copy"
        raise InputError("malformed_file", message, reason="open_geopackage")
    is_in_wal_mode = contents_by_suffix[".gpkg"][SQLITE_VERSION_FIELD] == SQLITE_WAL_VERSIONS
    if is_in_wal_mode and ".gpkg-wal" not in contents_by_suffix:
        message = "if the GeoPackage was copied while open, it lacks the changes in its .gpkg-wal file"
        reading.notes.append(create_note("missing_wal", message))
    return _read_dataset(contents_by_suffix, ".gpkg", None, reading)


def read_shapefile_features(contents_by_suffix: Mapping[str, bytes], reading: Reading) -> Iterator[Feature]:
    contents = prepare_shapefile(contents_by_suffix)
    # By default GDAL tells holes by their winding, and reads one that is wound wrongly as an outer ring.
    pyogrio.set_gdal_config_options({"OGR_ORGANIZE_POLYGONS": "DEFAULT"})
    transformer = create_wkt_transformer(decode_text(contents.pop(".prj")))
    return _read_dataset(contents, ".shp", transformer, reading)


def _read_dataset(
    contents_by_suffix: Mapping[str, bytes],
    main_suffix: str,
    transformer: Transformer | None,
    reading: Reading,
) -> Iterator[Feature]:
    """Yield the features of every layer. No name from the upload becomes part of a path."""
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, FILE_STEM + main_suffix)
        for suffix, content in contents_by_suffix.items():
            path.with_suffix(suffix).write_bytes(content)
        try:
            for layer_name, geometry_type in pyogrio.list_layers(path):
                if geometry_type is not None:
                    yield from _read_layer(path, layer_name, transformer, reading)
        except (DataSourceError, DataLayerError):
            raise InputError("malformed_file", f"the {main_suffix} file is damaged or incomplete") from None


def _read_layer(
    path: Path, layer_name: str, transformer: Transformer | None, reading: Reading
) -> Iterator[Feature]:
    metadata, _, geometries, columns = pyogrio.raw.read(
        path, layer=layer_name, force_2d=True, datetime_as_string=True
    )
    layer = "" if layer_name == FILE_STEM else f"layer {quote_value(layer_name)}, "
    for index, wkb in enumerate(geometries):
        properties = {
            field: column.item(index) for field, column in zip(metadata["fields"], columns, strict=True)
        }
        feature = reading.create_feature(f"{layer}feature {index + 1}", properties)
        feature.layer = (layer_name,)
        with feature.capture_errors():
            transformer = transformer or _create_layer_transformer(metadata["crs"])
            # "fix" only closes unclosed rings.
            if shape := shapely.from_wkb(wkb, on_invalid="fix"):
                feature.geometry = reproject_geometry(mapping(shape), transformer, reading)
            elif wkb is not None and shape is None:
                raise InputError("malformed_geometry", "a ring or line has too few positions")
        yield feature


def _create_layer_transformer(crs: str | None) -> Transformer:
    if crs is None:
        raise InputError("unknown_crs", "the layer has no coordinate system")
    return create_named_transformer(crs) if crs.startswith(("EPSG:", "OGC:")) else create_wkt_transformer(crs)
