"""IMP2 and WARN4: every feature of a map is read.

Steps: import, without approval, a corner table with the paddock "Quarry" and, beside it, the hazard
"quarry".
Expected: a paddock and a hazard, or a refusal.
Bug: one `new` paddock, with no note, whose boundary encloses the hazard. No hazard is saved.
Control: the hazard is named "Pit".
"""

from tests.reproductions.support.files import upload_file
from tests.reproductions.support.maps import build_corner_table, list_covering_names, list_note_codes
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster)
    content = build_corner_table(
        ("Quarry", "paddock", [(0, 0), (1000, 0), (1000, 1000), (0, 1000)]),
        ("Pit" if IS_CONTROL else "quarry", "hazard", [(-100, 900), (-200, 900), (-200, 100), (-100, 100)]),
    )
    status, result = upload_file(ranch, "paddocks", content, filename="map.csv")
    if names := list_covering_names(ranch, "paddocks", (-150, 500)):
        yield (
            f"{status=}, notes={list_note_codes(result)}: the hazard lies inside the paddocks {names}; "
            f"hazards={ranch.call_api('GET', '/hazards')['items']}"
        )


def test_corner_table_merges_hazard_into_paddock(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
