"""IMP1 and files.md#kinds: an entry's kind comes from its `kind` column; a defective entry needs approval.

Steps: import, without approval, a table whose kinds are "Paddock", "Hazard" and "Exclusion zone", as a
spreadsheet capitalizes them.
Expected: a paddock without its bog, and a hazard; or `unusable` rows.
Bug: all three are saved as paddocks, with no note, and `kind` is listed as read. A move onto the quarry
has no warning.
Control: the kinds are "paddock", "hazard" and "exclusion_zone".
"""

import shapely

from tests.reproductions.support.files import upload_file
from tests.reproductions.support.maps import list_note_codes
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import list_warning_codes
from tests.reproductions.support.shapes import build_paddock, build_rectangle
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster)
    kinds = ["paddock", "hazard", "exclusion_zone"] if IS_CONTROL else ["Paddock", "Hazard", "Exclusion zone"]
    shapes = {
        "North": build_paddock(0),
        "Quarry": build_rectangle(250, 100, 400, 200),
        "Bog": build_rectangle(-50, 100, 50, 200),
    }
    rows = [
        f'{name},{kind},"{shapely.geometry.shape(shapes[name]).wkt}"'
        for name, kind in zip(shapes, kinds, strict=False)
    ]
    status, result = upload_file(
        ranch, "paddocks", "\n".join(["name,kind,wkt", *rows]).encode(), filename="map.csv"
    )
    names = [item["name"] for item in ranch.call_api("GET", "/paddocks")["items"]]
    if "Quarry" in names:
        yield (
            f"{status=}, paddocks={names}, notes={list_note_codes(result)}; "
            f"a move has warnings={list_warning_codes(ranch.save_edit(build_paddock(0)))}"
        )


def test_capitalized_kind_saves_hazard_as_paddock(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
