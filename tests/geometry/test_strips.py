"""Strips of paddocks of any shape."""

import random
from itertools import pairwise

import pytest
import shapely

from cuesta.domain.openings import has_walkable_opening
from cuesta.geometry.errors import InputError
from cuesta.geometry.geojson import parse_fence
from cuesta.geometry.polygons import build_fence_polygon
from cuesta.geometry.strips import cut_strips, is_strip_of
from tests.support.shapes import make_fence, make_rectangle, make_star

RINGS_BY_SHAPE = {
    "L": [[(0, 0), (600, 0), (600, 200), (200, 200), (200, 600), (0, 600)]],
    "U": [[(0, 0), (600, 0), (600, 600), (400, 600), (400, 200), (200, 200), (200, 600), (0, 600)]],
    "pond": [make_rectangle(0, 0, 600, 600), make_rectangle(200, 100, 400, 500)],
}


def check_strips(paddock, count, bearing_deg, has_back_fence):
    strips = cut_strips(paddock, count, bearing_deg, has_back_fence)
    polygons = list(map(build_fence_polygon, strips))
    area = build_fence_polygon(paddock).area
    opened_fractions = [shapely.union_all(polygons[: index + 1]).area / area for index in range(count)]
    assert opened_fractions == pytest.approx([(index + 1) / count for index in range(count)], abs=0.02)
    assert all(is_strip_of(strip, paddock) for strip in strips)
    assert all(has_walkable_opening(previous, following) for previous, following in pairwise(strips))


@pytest.mark.parametrize("has_back_fence", [True, False])
@pytest.mark.parametrize("shape", RINGS_BY_SHAPE)
def test_bent_paddock_is_opened_in_equal_connected_steps(shape, has_back_fence):
    for bearing_deg in range(0, 360, 45):
        check_strips(make_fence(*RINGS_BY_SHAPE[shape]), 5, bearing_deg, has_back_fence)


@pytest.mark.parametrize("seed", range(12))
def test_jagged_paddock_is_opened_in_equal_connected_steps(seed):
    generator = random.Random(seed)
    paddock = make_fence(make_star(generator, generator.choice([8, 20, 32]), 400, 0.3))
    check_strips(paddock, 5, 45 * (seed % 8), has_back_fence=seed % 3 > 0)


def test_strips_of_a_rectangle_are_equal_rectangles():
    paddock = make_fence(make_rectangle(0, 0, 400, 300))
    strips = cut_strips(paddock, 20, 90, True)
    assert {len(strip.rings[0]) for strip in strips} == {4}
    expected_area = pytest.approx(build_fence_polygon(paddock).area / 20, rel=0.06)
    assert [build_fence_polygon(strip).area for strip in strips] == [expected_area] * 20


def test_back_fence_stays_behind_only_to_connect_the_arms():
    paddock = make_fence(*RINGS_BY_SHAPE["U"])
    areas = [build_fence_polygon(strip).area for strip in cut_strips(paddock, 7, 0, True)]
    new_area = build_fence_polygon(paddock).area / 7
    assert areas[:3] == pytest.approx([new_area] * 3, rel=0.02)
    assert max(areas) < 4.5 * new_area  # The arms are four sevenths.


def test_strips_narrower_than_the_grid_are_refused():
    with pytest.raises(InputError, match="too narrow for a fence; choose fewer strips"):
        cut_strips(make_fence(make_rectangle(0, 0, 100, 100)), 100, 0, True)


def test_a_paddock_without_width_at_a_pole_is_refused():
    ring = [[0.001, 89.9999], [0.001, 90], [0, 90], [0.001, 89.9999]]
    with pytest.raises(InputError, match="too narrow"):
        cut_strips(parse_fence({"type": "Polygon", "coordinates": [ring]}), 4, 0, has_back_fence=True)
