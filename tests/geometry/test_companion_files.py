"""A data set of several files is read whole, or refused with the cause."""

import contextlib
import sqlite3

import pytest

from cuesta.geometry.errors import InputError
from cuesta.geometry.files.maps.items import MapOptions
from cuesta.geometry.files.maps.worker import read_map
from tests.geometry.test_paddock_formats import NORTH, RINGS, SOUTH, read_geometries
from tests.support.paddock_files import make_kml, make_placemark, make_shapefile, make_zip, read_input


@pytest.mark.parametrize("filename", ["farm.shp", "farm.shx", "farm.dbf"])
@pytest.mark.parametrize("other_rings", [{"North": NORTH}, {"South": SOUTH}, RINGS | {"Third": NORTH}])
def test_a_part_of_another_version_of_the_shapefile_is_refused(tmp_path, filename, other_rings):
    parts = make_shapefile(tmp_path, RINGS, 4326)
    parts[filename] = make_shapefile(tmp_path, other_rings, 4326)[filename]
    with pytest.raises(InputError, match="different versions"):
        read_geometries(make_zip(parts), "farm.zip")


@pytest.mark.parametrize("filename", ["farm.shp", "farm.shx", "farm.dbf"])
@pytest.mark.parametrize("length", [0, -8])
def test_a_truncated_part_is_refused(tmp_path, filename, length):
    parts = make_shapefile(tmp_path, RINGS, 4326)
    with pytest.raises(InputError, match="damaged"):
        read_geometries(make_zip(parts | {filename: parts[filename][:length]}), "farm.zip")


def test_a_layer_without_its_shapes_is_not_left_out_silently(tmp_path):
    parts = make_shapefile(tmp_path, RINGS, 4326) | {"other.kml": make_kml(make_placemark("A", NORTH))}
    del parts["farm.shp"]
    with pytest.raises(InputError, match=r"\.shp file"):
        read_geometries(make_zip(parts), "farm.zip")


@pytest.mark.parametrize("encoded_name", ["Cañada".encode(), "Cañada ".encode("latin-1")])
def test_names_are_decoded_without_a_code_page_file(tmp_path, encoded_name):
    parts = make_shapefile(tmp_path, RINGS, 4326)
    del parts["farm.cpg"]
    parts["farm.dbf"] = parts["farm.dbf"].replace("Cañada".encode(), encoded_name)
    assert list(read_geometries(make_zip(parts), "farm.zip")) == list(RINGS)


def copy_open_geopackage(directory, *statements):
    """Return the files of a GeoPackage while an editor, which has deleted all its shapes, has it open."""
    (directory / "farm.gpkg").write_bytes(read_input("farm.gpkg"))
    with contextlib.closing(sqlite3.connect(directory / "farm.gpkg", isolation_level=None)) as database:
        for statement in statements:
            database.execute(statement)
        for [table] in database.execute("SELECT table_name FROM gpkg_geometry_columns").fetchall():
            database.execute(f'DELETE FROM "{table}"')
        return {path.name: path.read_bytes() for path in directory.iterdir()}


def test_the_write_ahead_log_of_a_geopackage_is_read(tmp_path):
    files = copy_open_geopackage(tmp_path, "PRAGMA journal_mode = WAL")
    files["other.kml"] = make_kml(make_placemark("A", NORTH))
    assert list(read_geometries(make_zip(files), "farm.zip")) == ["A"]
    assert "missing_wal" in [
        each.code for each in read_map(files["farm.gpkg"], MapOptions("farm.gpkg")).notes
    ]


def test_a_geopackage_in_a_transaction_is_refused(tmp_path):
    files = copy_open_geopackage(tmp_path, "PRAGMA synchronous = OFF", "BEGIN")
    with pytest.raises(InputError, match="unfinished change"):
        read_geometries(make_zip(files), "farm.zip")
