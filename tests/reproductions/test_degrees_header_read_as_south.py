"""IMP2, WARN4: a map is read where it lies.

Steps: import a hazard at 40.3 N from a table with the header "Latitude (degrees)" or "Latitud (grados
decimales)", and one at 5.5 E with the headers "Longitude (o)" and "Latitude (o)", where a superscript o
is the degree sign.
Expected: the hazard is saved at the table's coordinates, as by 0.3.0.
Bug: the plural's final "s" is read as "south", and "o" as "oeste". The hazard is mirrored, with no note.
Control: the headers are "Longitude (deg)" and "Latitude (deg)".
"""

from tests.reproductions.support.files import upload_file
from tests.reproductions.support.maps import list_note_codes
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import list_warning_codes
from tests.reproductions.support.shapes import build_rectangle
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

CASES = (
    [("Longitude (deg),Latitude (deg)", 1)]
    if IS_CONTROL
    else [
        ("Longitude (degrees),Latitude (degrees)", 1),
        ("Longitude (decimal degrees),Latitude (decimal degrees)", 1),
        ("Longitud (grados decimales),Latitud (grados decimales)", 1),
        ("Longitude (o),Latitude (o)", -1),
    ]
)


def find_violations(cluster):
    for header, longitude_sign in CASES:
        ranch = Ranch(cluster)
        corners = [[longitude_sign * x, y] for x, y in build_rectangle(400, 100, 500, 200)["coordinates"][0]]
        content = "\n".join([f"Name,{header}", *(f"Quarry,{x},{y}" for x, y in corners)]).encode()
        status, result = upload_file(ranch, "paddocks", content, filename="map.csv", default_kind="hazard")
        assert status == 200, result
        position = ranch.call_api("GET", "/hazards")["items"][0]["geometry"]["coordinates"][0][0]
        if position not in corners:
            yield (
                f"{header}: {corners[0]} was saved at {position}, notes={list_note_codes(result)}; "
                f"warnings of a fence at {corners[0]}: {list_fence_warnings(ranch, corners)}"
            )


def list_fence_warnings(ranch, corners):
    return list_warning_codes(ranch.save_edit({"type": "Polygon", "coordinates": [corners]}))


def test_degrees_header_read_as_south(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
