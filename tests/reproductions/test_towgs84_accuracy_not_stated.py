"""IMP2: a conversion that can be over 1 m off is stated.

Steps: import an ED50 shapefile whose .prj has TOWGS84[-87,-98,-121], GDAL 2's definition (EPSG:1133,
accurate to 10 m).
Expected: the note `datum_accuracy`.
Bug: no note, and the paddock is saved 9 m from where the same file without TOWGS84 puts it.
Control: the .prj has no TOWGS84.
"""

import pyproj

from tests.reproductions.support.files import build_archive, build_shapefile, upload_file
from tests.reproductions.support.maps import list_note_codes
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    corners = build_paddock(0)["coordinates"][0]
    transformer = pyproj.Transformer.from_crs(4326, 23030, always_xy=True)
    geometry = {"type": "Polygon", "coordinates": [[transformer.transform(*corner) for corner in corners]]}
    definition, spheroid_end = pyproj.CRS(23030).to_wkt("WKT1_GDAL"), 'AUTHORITY["EPSG","7022"]],'
    if not IS_CONTROL:
        definition = definition.replace(spheroid_end, spheroid_end + "TOWGS84[-87,-98,-121,0,0,0,0],")
    content = build_archive(build_shapefile({"North": geometry}) | {"farm.prj": definition})
    status, result = upload_file(Ranch(cluster), "paddocks", content, filename="map.zip")
    if status == 200 and "datum_accuracy" not in list_note_codes(result):
        offset_m = pyproj.Geod(ellps="WGS84").inv(
            *corners[0], *result["features"][0]["geometry"]["coordinates"][0][0]
        )[2]
        yield f"offset_m={offset_m:.1f}, notes={list_note_codes(result)}"


def test_towgs84_accuracy_not_stated(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
