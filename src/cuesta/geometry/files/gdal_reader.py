"""Paddocks from KML, GPX and shapefiles, read by GDAL. Only the import worker imports this module."""

import tempfile
from collections.abc import Iterator, Mapping
from dataclasses import replace
from pathlib import Path

import pyogrio
import shapely
from pyogrio.errors import DataLayerError, DataSourceError
from shapely.geometry import mapping

from cuesta.geometry.errors import InputError, quote_value
from cuesta.geometry.files.features import Feature, select_name
from cuesta.geometry.files.reprojection import create_wkt_transformer, reproject_geometry
from cuesta.geometry.files.tables import decode_text
from cuesta.geometry.files.xml_checks import check_gpx, check_kml

SHAPEFILE_SUFFIXES = (".shp", ".shx", ".dbf", ".prj", ".cpg")
REQUIRED_SHAPEFILE_PARTS = {".shx": "index", ".dbf": "names", ".prj": "coordinate system"}
SHAPEFILE_WORD_COUNT_FIELD = slice(24, 28)  # The file's length in 16-bit words.
# These GPX layers repeat the positions of the tracks and routes as one feature each.
REDUNDANT_GPX_LAYERS = ("track_points", "route_points")
# GDAL names a layer after its file if the content gives no name.
FILE_STEM = "upload"


def read_kml_features(content: bytes) -> Iterator[Feature]:
    check_kml(content)
    return _read_dataset({".kml": content}, ".kml")


def read_gpx_features(content: bytes) -> Iterator[Feature]:
    check_gpx(content)
    for feature in _read_dataset({".gpx": content}, ".gpx", REDUNDANT_GPX_LAYERS):
        geometry = feature.geometry
        match geometry:
            # A receiver starts a new segment of the same track after losing its fix.
            case {"type": "MultiLineString", "coordinates": segments}:
                positions = [position for segment in segments for position in segment]
                geometry = {"type": "LineString", "coordinates": positions}
        yield replace(feature, geometry=geometry, is_boundary_line=True)


def read_shapefile_features(contents_by_suffix: Mapping[str, bytes]) -> Iterator[Feature]:
    for suffix, purpose in REQUIRED_SHAPEFILE_PARTS.items():
        if suffix not in contents_by_suffix:
            raise InputError(
                "incomplete_shapefile", f"the {suffix} file, which holds the {purpose}, is missing"
            )
    contents = dict(contents_by_suffix)
    # GDAL reads the records that a truncated file lacks as features without a geometry.
    if len(contents[".shp"]) < 2 * int.from_bytes(contents[".shp"][SHAPEFILE_WORD_COUNT_FIELD], "big"):
        raise InputError("malformed_file", "the .shp file is damaged: it is shorter than its header states")
    transformer = create_wkt_transformer(decode_text(contents.pop(".prj")))
    for feature in _read_dataset(contents, ".shp"):
        yield replace(feature, geometry=reproject_geometry(feature.geometry, transformer))


def _read_dataset(
    contents_by_suffix: Mapping[str, bytes], main_suffix: str, ignored_layers: tuple[str, ...] = ()
) -> Iterator[Feature]:
    """Yield the features of every layer. No name from the upload becomes part of a path."""
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, FILE_STEM + main_suffix)
        for suffix, content in contents_by_suffix.items():
            path.with_suffix(suffix).write_bytes(content)
        try:
            for layer_index, (layer_name, _) in enumerate(pyogrio.list_layers(path)):
                if layer_name not in ignored_layers:
                    yield from _read_layer(path, layer_index, layer_name)
        except (DataSourceError, DataLayerError):
            raise InputError("malformed_file", f"the {main_suffix} file is damaged or incomplete") from None


def _read_layer(path: Path, layer_index: int, layer_name: str) -> Iterator[Feature]:
    metadata, _, geometries, columns = pyogrio.raw.read(
        path, layer=layer_index, force_2d=True, datetime_as_string=True
    )
    layer = "" if layer_name == FILE_STEM else f"layer {quote_value(layer_name)}, "
    for index, wkb in enumerate(geometries):
        properties = {
            field: column.item(index) for field, column in zip(metadata["fields"], columns, strict=True)
        }
        feature = Feature(f"{layer}feature {index + 1}", select_name(properties), None)
        # "fix" only closes unclosed rings, as Google Earth does when it draws them.
        shape = shapely.from_wkb(wkb, on_invalid="fix")
        if wkb is not None and shape is None:
            raise InputError("malformed_geometry", f"{feature.source}: a ring or line has too few positions")
        yield replace(feature, geometry=mapping(shape)) if shape else feature
