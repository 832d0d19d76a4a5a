"""IMP2: a map is read where it lies.

Steps: import a hazard from a table with the header "Longitude (W)" and unsigned values such as 5.52.
Expected: the hazard is at 5.52 W, or the file is refused.
Bug: it is saved at 5.52 E, 940 km away, with no note. A fence across the real hazard has no warning.
Control: the header is "Longitude" and the values are "5.52 W".
"""

from tests.reproductions.support.files import upload_file
from tests.reproductions.support.maps import list_note_codes
from tests.reproductions.support.ranch_actions import create_fenced_ranch
from tests.reproductions.support.responses import list_warning_codes
from tests.reproductions.support.shapes import build_paddock, build_rectangle
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = create_fenced_ranch(cluster)
    header, suffix = ("Longitude", " W") if IS_CONTROL else ("Longitude (W)", "")
    rows = [f"Quarry,{-x}{suffix},{y}" for x, y in build_rectangle(400, 100, 500, 200)["coordinates"][0]]
    content = "\n".join([f"Name,{header},Latitude (N)", *rows]).encode()
    status, result = upload_file(ranch, "paddocks", content, filename="map.csv", default_kind="hazard")
    if status == 200 and "hazard_overlap" not in list_warning_codes(ranch.save_edit(build_paddock(1))):
        yield (
            f"the hazard was saved at {result['features'][0]['geometry']['coordinates'][0][0]}, "
            f"notes={list_note_codes(result)}"
        )


def test_hemisphere_in_header_ignored(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
