import math
import random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from cuesta.geometry.errors import InputError
from cuesta.geometry.geojson import measure_area_ha, parse_polygons
from cuesta.geometry.polygons import build_fence_polygon
from cuesta.geometry.projection import LocalProjection
from cuesta.geometry.simplification import simplify_inward
from cuesta.geometry.transit import build_transit_fence
from cuesta.geometry.warnings import find_warnings
from cuesta.protocol.fence import NO_FENCE, snap_point
from tests.support.shapes import ORIGIN, convert_offset, make_fence, make_polygon, make_rectangle, make_star

ORIGINS = st.sampled_from([ORIGIN, (180, -16), (0, 0), (20, 70)])


def make_shape(*rings, origin=ORIGIN):
    [polygon] = parse_polygons(make_polygon(*rings, origin=origin), max_position_count=100_000)
    return polygon


def assert_covers(outer, inner):
    projection = LocalProjection(outer)
    assert projection.project_geometry(outer).covers(projection.project_geometry(inner))


def contains_offset(fence, east_m, north_m):
    return fence.contains(snap_point(*convert_offset(east_m, north_m)))


@settings(derandomize=True, deadline=None, max_examples=25)
@given(st.integers(), st.integers(33, 300), st.floats(200, 20_000), st.floats(0, 0.3), ORIGINS)
def test_simplification_stays_inside_the_original(seed, corner_count, radius_m, variation, origin):
    original = make_shape(make_star(random.Random(seed), corner_count, radius_m, variation), origin=origin)
    assert_covers(original, build_fence_polygon(simplify_inward(original)))


def test_simplified_circle_loses_little_more_than_the_best_polygon():
    original = make_shape(make_star(random.Random(1), 2000, 2000, variation=0))
    best_loss = 1 - math.sin(math.tau / 32) * 32 / math.tau
    assert 1 - build_fence_polygon(simplify_inward(original)).area / original.area < 1.5 * best_loss


def test_simplification_keeps_exclusion_zones_excluded():
    generator = random.Random(2)
    ponds = [make_star(generator, 60, 50, 0.05, centre) for centre in [(-200, 0), (200, 0)]]
    original = make_shape(make_star(generator, 200, 600, 0.02), *ponds)
    fence = simplify_inward(original)
    assert len(fence.rings) == 3
    assert_covers(original, build_fence_polygon(fence))


@pytest.mark.parametrize("hole_count", [7, 11, 40])
def test_many_small_exclusion_zones_stay_excluded_and_cost_little_area(hole_count):
    generator = random.Random(hole_count)
    centres = generator.sample(
        [(x, y) for x in range(-300, 301, 60) for y in range(-300, 301, 60)], hole_count
    )
    holes = [make_star(generator, 8, 3, 0.1, centre) for centre in centres]
    original = make_shape(make_rectangle(-500, -500, 500, 500), *holes)
    proposal = build_fence_polygon(simplify_inward(original))
    assert original.covers(proposal)
    assert proposal.area / original.area > (0.95 if hole_count < 20 else 0.7)


@settings(derandomize=True, deadline=None, max_examples=50)
@given(st.integers(), st.integers(3, 32), st.floats(60, 3000), st.floats(0, 4), ORIGINS)
def test_transit_fence_covers_both_paddocks(seed, corner_count, radius_m, separation, origin):
    generator = random.Random(seed)
    centres = [(0, 0), (separation * radius_m, separation * radius_m / 3)]
    fences = [
        make_fence(make_star(generator, corner_count, radius_m, centre=centre), origin=origin)
        for centre in centres
    ]
    transit = build_transit_fence(*fences)
    for fence in fences:
        assert_covers(build_fence_polygon(transit), build_fence_polygon(fence))


def test_transit_between_adjacent_paddocks_adds_almost_no_land():
    first, second = make_fence(make_rectangle(0, 0, 900, 300)), make_fence(make_rectangle(0, 300, 300, 900))
    transit = build_transit_fence(first, second)
    assert measure_area_ha(transit) < 1.02 * (measure_area_ha(first) + measure_area_ha(second))


@pytest.mark.parametrize("offset_m", [300, 800], ids=["touching at a corner", "separate"])
def test_transit_corridor_is_wide_enough(offset_m):
    second = make_rectangle(offset_m, offset_m, offset_m + 300, offset_m + 300)
    transit = build_transit_fence(make_fence(make_rectangle(0, 0, 300, 300)), make_fence(second))
    assert find_warnings(transit, {}, []) == []
    assert not contains_offset(transit, 450, 150)


def test_transit_fence_keeps_exclusion_zones():
    generator = random.Random(3)
    first = make_fence(make_star(generator, 28, 400), make_rectangle(-50, -50, 50, 50))
    transit = build_transit_fence(first, make_fence(make_star(generator, 32, 400, centre=(1200, 0))))
    assert [set(ring) for ring in transit.rings[1:]] == [set(first.rings[1])]


def test_transit_needs_two_fences():
    with pytest.raises(InputError, match="needs a current fence"):
        build_transit_fence(NO_FENCE, make_fence(make_rectangle(0, 0, 300, 300)))
