import contextlib
import json
import math
import random

import pyproj
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from cuesta.geometry.errors import InputError
from cuesta.geometry.geojson import format_fence, measure_area_ha, parse_fence
from cuesta.geometry.hazards import HazardIndex
from cuesta.geometry.landmarks import parse_landmark_geometry
from cuesta.geometry.warnings import find_warnings
from cuesta.protocol.fence import NO_FENCE, snap_point
from tests.support.shapes import close_rings, make_fence, make_polygon, make_rectangle, make_star

SQUARE = [[10.0, 50.0], [10.01, 50.0], [10.01, 50.01], [10.0, 50.01]]
OUTER_RING = make_rectangle(0, 0, 500, 500)


def make_multipolygon(*polygons):
    return {"type": "MultiPolygon", "coordinates": [polygon["coordinates"] for polygon in polygons]}


def make_circle(corner_count):
    return make_star(random.Random(1), corner_count, 400, variation=0)


@pytest.mark.parametrize("ring", [SQUARE, SQUARE[::-1]])
def test_winding_and_first_corner_are_kept(ring):
    assert format_fence(parse_fence(close_rings(ring))) == close_rings(ring)


@pytest.mark.parametrize(
    "geometry",
    [
        close_rings([[*position, 412.5] for position in SQUARE]),
        close_rings([position for position in SQUARE for _ in range(20)]),
        close_rings([*SQUARE, SQUARE[0]]),
        close_rings([*SQUARE, [10.0, 50.000000001]]),
        make_multipolygon(close_rings(SQUARE)),
        {**close_rings(SQUARE), "bbox": [10, 50, 10.01, 50.01]},
    ],
    ids=["altitudes", "repeats", "closed twice", "near repeat", "one part", "bbox"],
)
def test_equivalent_forms_give_the_same_fence(geometry):
    assert format_fence(parse_fence(geometry)) == close_rings(SQUARE)


@pytest.mark.parametrize(
    ("geometry", "code", "message"),
    [
        (close_rings([SQUARE[i] for i in (0, 2, 1, 3)]), "self_intersection", "10.00500, latitude 50.00500"),
        (make_polygon([(0, 0), (130, 70), (390, 210)]), "zero_area", "one line"),
        (make_polygon([(0, 0), (100, 100)]), "zero_area", "fewer than 3"),
        (make_polygon(make_circle(33)), "too_many_corners", "has 33"),
        (make_polygon(make_circle(29), make_rectangle(0, 0, 50, 50)), "too_many_corners", "has 33"),
        ({"type": "Polygon", "coordinates": [[None] * 1_000_000]}, "too_many_corners", "input limit"),
        (close_rings([[-43.5, 172.6], *SQUARE]), "out_of_range", "position 1: latitude 172.6 .* swapped"),
        (close_rings([*SQUARE, [181, 50]]), "out_of_range", "position 5: longitude 181"),
        (close_rings([[1_570_000, 5_180_000], *SQUARE]), "out_of_range", "projected"),
        (close_rings([[10**400, 0], *SQUARE]), "out_of_range", "longitude"),
        (close_rings([[math.nan, 50], *SQUARE]), "not_finite", "nan is not finite"),
        (close_rings([["10", 50], *SQUARE]), "malformed_geometry", "must be a number"),
        (close_rings([[True, 50], *SQUARE]), "malformed_geometry", "must be a number"),
        ({"type": "Polygon", "coordinates": [SQUARE]}, "unclosed_ring", "not closed"),
        ({"type": "Polygon", "coordinates": []}, "malformed_geometry", "empty"),
        ({"type": "LineString", "coordinates": SQUARE}, "wrong_geometry_type", "LineString"),
        (make_multipolygon(close_rings(SQUARE), make_polygon(OUTER_RING)), "several_polygons", "has 2"),
        (make_polygon(OUTER_RING, make_rectangle(600, 0, 700, 50)), "misplaced_hole", "outside"),
        (make_polygon(OUTER_RING, make_rectangle(400, 10, 700, 50)), "self_intersection", "longitude"),
        (close_rings([[0, 89.99], [120, 89.99], [-120, 89.99]]), "encloses_pole", "pole"),
        (close_rings([[10, 50], [10.01, 50], [10.01, -50.01]]), "too_wide", "mistyped"),
        (close_rings([[0, 0], [1.4e-5, -4e-6], [1.4e-5, 4e-6]]), "zero_area", "after snapping"),
        (
            close_rings([[0, 0], [0.01, 0], [0.01, 0.01], [0.005, 0.000003], [0, 0.01]]),
            "self_intersection",
            "after snapping",
        ),
    ],
)
def test_refusal_names_the_cause(geometry, code, message):
    with pytest.raises(InputError, match=message) as error:
        parse_fence(geometry)
    assert error.value.code == code


def test_fence_across_the_antimeridian_keeps_its_exclusion_zone():
    shell = [[179.99, -16.8], [-179.99, -16.8], [-179.99, -16.7], [179.99, -16.7]]
    hole = [[-179.995, -16.76], [-179.995, -16.74], [179.995, -16.75]]
    fence = parse_fence(close_rings(shell, hole))
    assert format_fence(fence) == close_rings(shell, hole)
    assert fence.contains(snap_point(180, -16.79))
    assert not fence.contains(snap_point(180, -16.75))


def test_polygon_cut_at_the_antimeridian_is_joined_without_extra_corners():
    eastern = close_rings([[179.99, 0], [180, 0.001], [180, 0.01], [179.99, 0.01]])
    western = close_rings([[-180, 0.001], [-179.99, 0.002], [-179.99, 0.01], [-180, 0.01]])
    expected = [(179.99, 0), (-179.99, 0.002), (-179.99, 0.01), (179.99, 0.01)]
    fence = parse_fence(make_multipolygon(eastern, western))
    assert sorted(fence.corners) == sorted(snap_point(*position) for position in expected)


@pytest.mark.parametrize("sign", [1, -1])
def test_corner_on_the_antimeridian_keeps_its_sign(sign):
    geometry = close_rings([[sign * 180.0, 0.0], [sign * 180.0, 0.01], [sign * 179.99, 0.0]])
    assert format_fence(parse_fence(geometry)) == geometry


def test_removal_has_no_geometry():
    assert format_fence(NO_FENCE) is None


def test_area_matches_the_geodesic_area():
    fence = make_fence(make_star(random.Random(1), 32, 25_000))
    longitudes, latitudes = zip(*format_fence(fence)["coordinates"][0], strict=True)
    area_m2, _ = pyproj.Geod(ellps="WGS84").polygon_area_perimeter(longitudes, latitudes)
    assert measure_area_ha(fence) == pytest.approx(area_m2 / 10_000, rel=1e-3)


@settings(derandomize=True, deadline=None)
@given(
    origin=st.tuples(st.floats(-180, 180) | st.just(180), st.floats(-89, 89)),
    corner_count=st.integers(3, 32),
    radius_m=st.floats(50, 30_000),
    seed=st.integers(),
)
def test_snapping_moves_at_most_half_a_unit_and_is_idempotent(origin, corner_count, radius_m, seed):
    geometry = make_polygon(make_star(random.Random(seed), corner_count, radius_m), origin=origin)
    fence = parse_fence(geometry)
    snapped = format_fence(fence)
    for before, after in zip(geometry["coordinates"][0], snapped["coordinates"][0], strict=True):
        assert abs(math.remainder(before[0] - after[0], 360)) < 0.501e-5
        assert abs(before[1] - after[1]) < 0.501e-5
    assert parse_fence(snapped) == fence
    assert fence.contains(snap_point(*origin))


EXTREME_POSITIONS = st.tuples(
    st.sampled_from([0, 1e-5, 1e-300, 0.01, 90, 179.999996, 180, -180, -179.99]),
    st.sampled_from([0, 1e-5, 1e-300, 0.01, 89.99, 90]),
)
EXTREME_RINGS = st.lists(EXTREME_POSITIONS, min_size=3, max_size=5).map(lambda ring: [*ring, ring[0]])
JSON_VALUES = st.recursive(st.none() | st.floats() | st.integers() | st.text(max_size=2), st.lists)


@settings(derandomize=True, deadline=None, max_examples=300)
@given(
    geometry_type=st.sampled_from(["Polygon", "MultiPolygon", "LineString", "Point", [], None]),
    coordinates=st.lists(EXTREME_RINGS, min_size=1, max_size=2) | EXTREME_RINGS | JSON_VALUES,
)
def test_arbitrary_input_raises_only_input_errors(geometry_type, coordinates):
    geometry = {"type": geometry_type, "coordinates": coordinates}
    with contextlib.suppress(InputError):
        find_warnings(parse_fence(geometry), {"A": (0, 0)}, [])
    with contextlib.suppress(InputError):
        hazards = HazardIndex(["Hazard"], [json.dumps(parse_landmark_geometry(geometry))])
        hazards.find_near_fence(make_fence(OUTER_RING, origin=(0, 0)))
