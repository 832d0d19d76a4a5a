"""A zipped GeoPackage with a committed edit in its -wal file must import that edit, or need approval."""

import contextlib
import sqlite3
import tempfile
from pathlib import Path

from tests.reproductions.support.files import build_archive, read_directory, upload_file, write_layer
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import SIDE, build_paddock, build_rectangle, convert_geometry
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    expected_geometry = build_rectangle(0, 0, SIDE // 2, SIDE)
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "farm.gpkg")
        write_layer(
            path,
            {"Ash": build_paddock(0), "Draft": expected_geometry},
            layer="paddocks",
            layer_options={"SPATIAL_INDEX": "NO"},
        )
        with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as database:
            [geometry_blob] = database.execute("SELECT geom FROM paddocks WHERE name = 'Draft'").fetchone()
            database.execute("DELETE FROM paddocks WHERE name = 'Draft'")
            database.execute("PRAGMA journal_mode = WAL")
            database.execute("UPDATE paddocks SET geom = ? WHERE name = 'Ash'", [geometry_blob])
            if IS_CONTROL:
                database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
            archive = build_archive(read_directory(directory))
    status, result = upload_file(Ranch(cluster), "paddocks", archive, filename="farm.zip")
    if status in (409, 422) and not IS_CONTROL:
        return
    assert status == 200, f"{status=}: {result}"
    [feature] = result["features"]
    if set(convert_geometry(feature["geometry"])[0]) != set(convert_geometry(expected_geometry)[0]):
        yield (
            f"saved the superseded boundary: area_ha={feature['area_ha']}, expected 4.25; "
            f"notes={result['notes']}"
        )


def test_geopackage_wal_ignored(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
