"""IMP4 and IMP1: a repair keeps exclusion zones, needs approval, and warns of a loss over 5%.

Steps: import (a) a paddock and a self-crossing exclusion zone with a loop of 0.4 ha; (b) a road of 3.3 km
as a corner table of kind hazard; (c) a paddock whose inner ring, a stream, cuts off five pieces that are
8% of it together.
Expected: (a) the loop is excluded; (b) the whole road is a hazard; (c) the note `large_loss`.
Bug: (a) the paddock includes the loop, is `new`, and is saved without approval; (b) the road's last 1.1
km is missing, with lost_area_ha 0, and a fence across it has no warning; (c) lost_area_ha is 0.38 instead
of 9.1, with no warning.
Control: each of those pieces is over 2% of the largest.
"""

import shapely

from tests.reproductions.support.files import upload_file
from tests.reproductions.support.maps import (
    build_collection,
    build_corner_table,
    build_offset_polygon,
    list_covering_names,
    list_note_codes,
)
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import list_warning_codes
from tests.reproductions.support.shapes import build_rectangle
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

SQUARE = [(0, 0), (1000, 0), (1000, 1000), (0, 1000)]


def find_violations(cluster):
    ranch, half_width = Ranch(cluster), 150 if IS_CONTROL else 50
    zone = build_offset_polygon([(100, 100), (100, 900), (880, 500 - half_width), (880, 500 + half_width)])
    content = build_collection(
        ({"name": "North"}, build_offset_polygon(SQUARE)), ({"name": "Bog", "kind": "exclusion_zone"}, zone)
    )
    upload_file(ranch, "paddocks", content, filename="map.geojson")
    if list_covering_names(ranch, "paddocks", (850, 500)):
        yield "(a) a paddock that includes part of its exclusion zone was saved without approval"

    ranch = Ranch(cluster)
    road = [(0, 0), (300, 1000), (0, 2000), (-100 if IS_CONTROL else -10, 2500), (0, 3000)]
    status, result = upload_file(
        ranch,
        "paddocks",
        build_corner_table(("Road", "hazard", road)),
        filename="map.csv",
        approve_simplification="true",
    )
    codes = list_warning_codes(ranch.save_edit(build_rectangle(-150, 2400, 150, 2700)))
    if status == 200 and "hazard_overlap" not in codes:
        yield (
            f"(b) a fence across the road has warnings={codes}; "
            f"lost_area_ha={result['features'][0]['simplification']['lost_area_ha']}"
        )

    north = 1400 if IS_CONTROL else 1200
    bays = [
        corner
        for x in range(900, 0, -200)
        for corner in [(x + 50, 1000), (x + 50, north), (x - 50, north), (x - 50, 1000)]
    ]
    paddock = build_offset_polygon(
        [*SQUARE[:3], *bays, SQUARE[3]], [(-10, 1005), (1010, 1005), (1010, 1015), (-10, 1015)]
    )
    _, result = upload_file(
        ranch,
        "paddocks",
        build_collection(({"name": "North"}, paddock)),
        filename="map.geojson",
        dry_run="true",
    )
    shell, hole = map(shapely.Polygon, paddock["coordinates"])
    lost_fraction = (
        1
        - sum(shapely.geometry.shape(item["geometry"]).area for item in result["features"])
        / (shell - hole).area
    )
    if lost_fraction > 0.05 and "large_loss" not in list_note_codes(result):
        yield (
            f"(c) {lost_fraction:.1%} is lost without a warning; "
            f"lost_area_ha={result['features'][0]['simplification']['lost_area_ha']}"
        )


def test_repair_drops_small_loops(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
