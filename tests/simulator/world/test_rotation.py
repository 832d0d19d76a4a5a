from collections import defaultdict
from itertools import combinations, pairwise
from math import dist
from random import Random

import pytest
from shapely import Point, Polygon

from benchmarks.in_process import run_cell
from cuesta.protocol.fence import Fence
from cuesta.simulator.scenario import ScenarioError
from cuesta.simulator.scenario_loading import load_scenario
from cuesta.simulator.world.animal import RotatingAnimal
from cuesta.simulator.world.edit_plan import plan_edits
from cuesta.simulator.world.layout import build_layout
from tests.support.world import create_driver, load_small_scenario


def draw_loop(*overrides):
    scenario = load_small_scenario("edits.shape=rotate", *overrides)
    (edit,) = plan_edits(scenario)
    projection = build_layout(scenario)[0].projection
    return edit.loop, [Polygon(map(projection.to_position, each.ring)) for each in edit.loop], projection


@pytest.mark.parametrize("paddock_count", [2, 3, 20, 70])
@pytest.mark.parametrize(("area_ha", "corner_count"), [([2, 200], [32, 32]), ([0.1, 0.1], [3, 12])])
def test_consecutive_paddocks_share_a_boundary_and_none_overlap(paddock_count, area_ha, corner_count):
    loop, polygons, _ = draw_loop(
        f"edits.paddock_count={paddock_count}",
        f"edits.area_ha={area_ha}",
        f"edits.corner_count={corner_count}",
    )
    assert len({paddock.ring for paddock in loop}) == paddock_count
    assert all(corner_count[0] <= len(paddock.ring) <= corner_count[1] for paddock in loop)
    for first, second in pairwise([*polygons, polygons[0]]):
        assert first.boundary.intersection(second.boundary).length >= 50
    assert all(first.intersection(second).area == 0 for first, second in combinations(polygons, 2))


def test_later_wave_continues_the_loop_as_a_plan_that_is_saved_at_once():
    edits_by_herd = defaultdict(list)
    for edit in plan_edits(load_scenario("week")):
        edits_by_herd[edit.ranch_id, edit.herd_id].append(edit)
    for edits in edits_by_herd.values():
        first_round, plan = edits[:20], edits[20:]
        assert [edit.at_s - edits[0].at_s for edit in first_round] == pytest.approx(range(0, 216_000, 10_800))
        assert [edit.ring for edit in plan] == [edit.ring for edit in first_round[:7]]
        assert len({edit.at_s for edit in plan}) == 1
        assert [edit.activate_at_s for edit in plan] == list(range(248_400, 324_000, 10_800))


def test_repeat_after_the_end_of_the_run_is_an_error():
    with pytest.raises(ScenarioError, match=r"last repeat of edits\[0\]"):
        load_small_scenario("edits.repeat_count=2")


def test_animal_walks_through_each_opening_within_an_hour():
    loop, polygons, projection = draw_loop()
    animal = RotatingAnimal(loop, 300, projection, Random(1))
    assert polygons[0].contains(Point(animal.position))
    for index in range(1, len(loop)):
        fence = Fence((loop[index].ring,))
        walked_positions = []
        for time_s in range(3600 * (index - 1), 3600 * index, 30):
            animal.advance_time(time_s, fence)
            if animal.is_walking:
                walked_positions.append(Point(animal.position))
        assert all(polygons[index - 1].union(polygons[index]).contains(walked_positions))
        assert polygons[index].contains(walked_positions[-1]) and not animal.is_walking


def test_animal_that_has_escaped_into_the_next_paddock_does_not_walk_back():
    loop, _, projection = draw_loop()
    animal = RotatingAnimal(loop, 300, projection, Random(1))
    fence = Fence((loop[1].ring,))
    animal.position, animal.point = loop[1].center, projection.to_point(loop[1].center)
    for time_s in range(0, 3600, 30):
        animal.advance_time(time_s, fence)
        assert fence.contains(animal.point) or not animal.is_walking


def test_gps_error_stimulates_no_animal_on_its_way_between_small_paddocks():
    scenario = load_small_scenario(
        "fleet.collar_count=100",
        "collar.gps_error_m=5",
        'edits=[{spread_s=0, shape="rotate", area_ha=[1, 1], repeat_count=6, repeat_interval_s=8000}]',
    )
    handovers = run_cell(scenario, build_layout(scenario)[0], plan_edits(scenario), {}).handovers
    assert len(handovers.closing_delays_s) >= 400
    assert (handovers.walking_stimulus_count, handovers.premature_closing_count) == (0, 0)


@pytest.mark.parametrize("is_measured", [True, False])
def test_move_without_handover_leaves_animals_unfenced_until_they_arrive(is_measured):
    result = create_driver(
        'edits=[{spread_s=0, shape="rotate"},'
        f'{{start_s=7200, spread_s=0, shape="rotate", measured={str(is_measured).lower()}}},'
        '{start_s=14400, spread_s=0, shape="rotate", measured=false}]'
    ).run_rollout()
    if is_measured:
        assert 300 < result.unfenced_animal_s / 10 < 3600
    else:
        assert result.unfenced_animal_s == 0


@pytest.mark.parametrize("first_shape", ["rotate", "new"])
def test_redraw_moves_two_corners_inward_and_keeps_the_openings(first_shape):
    scenario = load_small_scenario(
        "fleet.herd_size=1",
        f'edits=[{{shape="{first_shape}"}}, {{start_s=2000, shape="redraw"}}]',
        "edits.herd_fraction=1",
    )
    projection = build_layout(scenario)[0].projection
    edits = plan_edits(scenario)
    originals = {edit.herd_id: edit for edit in edits if edit.at_s < 2000}
    assert len(edits) == 2 * len(originals) > 2
    for redraw in edits[len(originals) :]:
        original = originals[redraw.herd_id]
        moved = {old: new for old, new in zip(original.ring, redraw.ring, strict=True) if old != new}
        assert len(moved) == 2
        assert not any(moved.keys() & paddock.ring for paddock in original.loop[1:])
        for old, new in moved.items():
            assert 9 <= dist(projection.to_position(old), projection.to_position(new)) <= 51
            assert original.fence.contains(new)


def test_redraw_of_a_tiny_fence_is_an_error():
    waves = '[{area_ha=[0.1, 0.1]}, {start_s=2000, shape="redraw", repeat_count=99, repeat_interval_s=1}]'
    with pytest.raises(ScenarioError, match='too small for shape "redraw"'):
        plan_edits(load_small_scenario(f"edits={waves}"))


@pytest.mark.parametrize("shape", ["strip", "release"])
def test_larger_fence_and_release_count_as_no_unfenced_time(shape):
    result = create_driver(
        f'edits=[{{spread_s=0}}, {{start_s=14400, spread_s=0, shape="{shape}"}}]'
    ).run_rollout()
    assert result.unfenced_animal_s == 0
