import json
import random
from unittest.mock import Mock

import pytest
import shapely

from cuesta.geometry.hazards import HazardIndex
from cuesta.geometry.landmarks import parse_landmark_geometry
from cuesta.geometry.polygons import group_by_containment
from cuesta.geometry.surroundings import select_surroundings
from cuesta.protocol.fence import snap_point
from tests.support.shapes import ORIGIN, convert_offset, make_fence, make_polygon, make_rectangle

PADDOCK = make_rectangle(0, 0, 400, 300)
POND = make_rectangle(150, 100, 250, 200)
ORIGINS = [ORIGIN, (-179.999, -16), (179.998, -16.8)]


def build_index(**geometries):
    return HazardIndex(
        list(geometries), [json.dumps(parse_landmark_geometry(each)) for each in geometries.values()]
    )


def make_road(north_m, origin):
    return {
        "type": "LineString",
        "coordinates": [convert_offset(east_m, north_m, origin) for east_m in (-1000, 1000)],
    }


def list_names(hits):
    return [hit.name for hit in hits]


@pytest.mark.parametrize("origin", ORIGINS)
def test_hazards_are_divided_by_their_distance_from_the_fence(origin):
    offsets_m = {"Lane": 50, "SH1": 303, "Track": 328, "Far": 336}
    index = build_index(**{name: make_road(north_m, origin) for name, north_m in offsets_m.items()})
    overlapping, nearby = index.find_near_fence(make_fence(PADDOCK, origin=origin))
    assert (list_names(overlapping), list_names(nearby)) == (["Lane", "SH1"], ["Track"])


@pytest.mark.parametrize("origin", ORIGINS)
def test_hazard_area_overlaps_a_fence(origin):
    index = build_index(Bog=make_polygon(PADDOCK, POND, origin=origin))
    assert list_names(index.find_near_fence(make_fence(PADDOCK, origin=origin)).overlapping) == ["Bog"]


def test_hazard_in_an_exclusion_zone_is_out_of_reach():
    index = build_index(Bog=make_polygon(make_rectangle(170, 120, 230, 180)))
    assert index.find_near_fence(make_fence(PADDOCK, POND)) == ((), ())


@pytest.mark.parametrize("origin", ORIGINS)
def test_only_hazards_between_start_and_destination_are_on_the_route(origin):
    index = build_index(
        Behind=make_road(-50, origin), Between=make_road(400, origin), Beyond=make_road(900, origin)
    )
    destination = make_fence(make_rectangle(0, 500, 400, 800), origin=origin)
    assert list_names(index.find_between_fences(make_fence(PADDOCK, origin=origin), destination)) == [
        "Between"
    ]
    assert list_names(index.find_on_walk([convert_offset(9, 9, origin)], destination)) == ["Between"]
    assert index.find_on_walk([convert_offset(9, 450, origin)], destination) == []


@pytest.mark.parametrize("origin", ORIGINS)
def test_a_herd_is_grouped_by_the_rule_of_its_collars_even_on_a_boundary(origin):
    fence = make_fence(PADDOCK, POND, origin=origin)
    offsets_m = [(east, north) for east in range(-50, 500, 50) for north in range(-50, 400, 50)]
    positions = {offset_m: snap_point(*convert_offset(*offset_m, origin)) for offset_m in offsets_m}
    groups = group_by_containment([fence], positions, [*positions, "unlocated"])
    assert groups == {
        (is_inside,): [key for key, position in positions.items() if fence.contains(position) == is_inside]
        for is_inside in (True, False)
    }
    assert [key in groups[True,] for key in [(350, 50), (200, 150), (450, 50)]] == [True, False, False]


def test_hazard_on_a_route_is_found_although_its_namesake_overlaps_the_destination():
    index = HazardIndex(["Road"] * 2, [json.dumps(make_road(north_m, ORIGIN)) for north_m in (-200, 302)])
    [hit] = index.find_between_fences(make_fence(make_rectangle(0, -700, 300, -400)), make_fence(PADDOCK))
    assert hit.location[1] == pytest.approx(convert_offset(0, -200)[1], abs=1e-5)


def test_self_crossing_line_is_not_split_at_its_crossings(monkeypatch):
    generator = random.Random(1)
    offsets_m = [(generator.gauss(150, 5), generator.gauss(-200, 5)) for _ in range(300)] + [(5000, -200)]
    track = {"type": "LineString", "coordinates": [convert_offset(*offset) for offset in offsets_m]}
    paddock = make_fence(PADDOCK)
    assert len(select_surroundings([track], paddock.rings[0])) == 1
    monkeypatch.setattr(shapely, "intersection", intersect := Mock(wraps=shapely.intersection))
    [hit] = build_index(Track=track).find_between_fences(
        make_fence(make_rectangle(0, -700, 300, -400)), paddock
    )
    assert shapely.LineString(track["coordinates"]).distance(shapely.Point(hit.location)) < 1e-5
    assert not any(len(call.args[1]) for call in intersect.call_args_list)
