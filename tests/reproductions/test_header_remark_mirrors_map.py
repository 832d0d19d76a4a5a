"""IMP2, WARN4: a map is read where it lies.

Steps: import a hazard at 40.3 N, 5.5 W from a table of signed degrees whose header has an abbreviation or
explains the signs.
Expected: the hazard is saved at the table's coordinates, as by 0.3.0.
Bug: it is saved at 40.3 S, with no note and no approval.
CONTROL=1: the abbreviation is "GPS".
"""

from tests.reproductions.support.files import upload_file
from tests.reproductions.support.maps import list_note_codes
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_rectangle
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

HEADERS = (
    ["Longitude (GPS),Latitude (GPS)"]
    if IS_CONTROL
    else [
        "Longitude (G.P.S.),Latitude (G.P.S.)",
        "Longitud (W.G.S. 84),Latitud (W.G.S. 84)",
        "Longitude (W<0),Latitude (S<0)",
        "Longitude (neg. = West),Latitude (neg. = South)",
        "Longitud (negativos al oeste),Latitud (negativos al sur)",
        "Longitude (\N{MINUS SIGN} = W),Latitude (\N{MINUS SIGN} = S)",
    ]
)


def find_violations(cluster):
    corners = build_rectangle(400, 100, 500, 200)["coordinates"][0]
    for header in HEADERS:
        ranch = Ranch(cluster)
        content = "\n".join([f"Name,{header}", *(f"Quarry,{x},{y}" for x, y in corners)]).encode()
        status, result = upload_file(ranch, "paddocks", content, filename="map.csv", default_kind="hazard")
        assert status == 200, result
        position = ranch.call_api("GET", "/hazards")["items"][0]["geometry"]["coordinates"][0][0]
        if position not in corners:
            yield f"{header}: {corners[0]} was saved at {position}, notes={list_note_codes(result)}"


def test_header_remark_mirrors_map(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
