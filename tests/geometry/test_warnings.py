import pytest

from cuesta.geometry.landmarks import Landmark
from cuesta.geometry.warnings import find_warnings
from cuesta.protocol.fence import NO_FENCE
from tests.support.shapes import convert_offset, make_fence, make_rectangle

PADDOCK = make_rectangle(0, 0, 400, 300)
POND = make_rectangle(150, 100, 250, 200)


def collect_warnings(fence, positions=None, landmarks=()):
    warnings = find_warnings(fence, positions or {}, landmarks)
    return {warning.code: warning for warning in warnings}


def make_trough(east_m, north_m):
    return Landmark("Trough", {"type": "Point", "coordinates": convert_offset(east_m, north_m)})


def test_ordinary_paddock_and_removal_have_no_warnings():
    positions = {"A": convert_offset(50, 50)}
    landmarks = [make_trough(20, 20)]
    assert collect_warnings(make_fence(PADDOCK, POND), positions, landmarks) == {}
    assert collect_warnings(NO_FENCE, positions, landmarks) == {}


def test_swapped_axes_are_far_from_the_herd():
    warnings = collect_warnings(make_fence(PADDOCK, origin=(40, -5)), {"A": (-5, 40)})
    assert "6,792 km" in warnings["far_from_herd"].message


def test_one_distant_collar_does_not_make_a_fence_far():
    positions = {"A": convert_offset(1, 1), "B": convert_offset(2, 2), "in storage": (0, 0)}
    assert "far_from_herd" not in collect_warnings(make_fence(PADDOCK), positions)


def test_herd_at_the_edge_of_a_large_fence_is_not_far():
    assert (
        collect_warnings(make_fence(make_rectangle(0, 0, 50_000, 50_000)), {"A": convert_offset(9, 9)}) == {}
    )


@pytest.mark.parametrize("step", [1, -1], ids=["counterclockwise", "clockwise"])
def test_acute_corner_is_numbered_and_located(step):
    fence = make_fence([(0, 0), (500, 0), (0, 200)][::step])
    warning = collect_warnings(fence)["acute_corner"]
    assert warning.message.endswith(": corner 2 (21°).")
    assert warning.locations == [pytest.approx(tuple(convert_offset(500, 0)), abs=1e-5)]


def test_sharp_obstacles_and_thin_notches_trap_no_animal():
    notched = [(0, 0), (195, 0), (200, 150), (205, 0), (400, 0), (400, 300), (0, 300)]
    assert collect_warnings(make_fence(notched, [(50, 50), (60, 50), (55, 200)])) == {}


@pytest.mark.parametrize(
    ("rings", "expected"),
    [
        ([[(0, 0), (400, 0), (400, 300), (200, 10.5), (0, 300)]], "corner 4 (9 m)"),
        ([[*PADDOCK, (0, 160), (-200, 160), (-200, 140), (0, 140)]], "corner 5 (19 m), corner 8 (19 m)"),
        ([PADDOCK, [(200, 12.5), (250, 100), (150, 100)]], "corner 1 of exclusion zone 1 (12 m)"),
        ([make_rectangle(0, 0, 500, 15)], "whole fence"),
    ],
    ids=["neck", "dead end", "beside an exclusion zone", "strip"],
)
def test_narrow_corridor(rings, expected):
    assert expected in collect_warnings(make_fence(*rings))["narrow_corridor"].message


def test_water_points_in_an_exclusion_zone_are_out_of_reach():
    warnings = collect_warnings(make_fence(PADDOCK, POND), landmarks=[make_trough(200, 150)])
    assert list(warnings) == ["no_water"]
