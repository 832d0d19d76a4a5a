"""IMP2: a valid GeoPackage is read.

Steps: write a GeoPackage with GDAL's OGR_SQLITE_JOURNAL=WAL and close it. SQLite checkpoints and deletes
the -wal file, and the header keeps the journal mode. Import the file, and a ZIP of its whole directory.
Expected: its paddock is saved on approval, because the file cannot be told from a copy of an open one.
Bug: 422 "copied while open; close it first". It is closed, and there is no -wal file to add.
Control: the default journal mode.
"""

import tempfile
from pathlib import Path

import pyogrio.raw

from tests.reproductions.support.files import (
    build_archive,
    build_paddocks,
    read_directory,
    upload_file,
    write_layer,
)
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    pyogrio.set_gdal_config_options({"OGR_SQLITE_JOURNAL": "DELETE" if IS_CONTROL else "WAL"})
    with tempfile.TemporaryDirectory() as directory:
        write_layer(Path(directory, "farm.gpkg"), build_paddocks(["North"]))
        files = read_directory(directory)
    assert list(files) == ["farm.gpkg"], list(files)
    for filename, content in [("farm.gpkg", files["farm.gpkg"]), ("farm.zip", build_archive(files))]:
        ranch = Ranch(cluster)
        status, result = upload_file(ranch, "paddocks", content, filename=filename, dry_run="true")
        if status == 200:
            assert upload_file(ranch, "paddocks", content, filename=filename)[0] == 409
            status, result = upload_file(
                ranch, "paddocks", content, filename=filename, expected_changes=result["digest"]
            )
        if status != 200:
            yield f"{filename}: {status=}: {result['detail']}"


def test_closed_wal_geopackage_refused(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
