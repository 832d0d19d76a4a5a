from collections import Counter, defaultdict
from math import dist
from statistics import geometric_mean

import pytest
from pyproj import Geod
from shapely import Point, Polygon

from cuesta.simulator.scenario import ScenarioError
from cuesta.simulator.scenario_loading import load_scenario
from cuesta.simulator.world.edit_plan import plan_edits
from cuesta.simulator.world.layout import build_layout
from tests.support.world import load_small_scenario


def index_herds(scenario):
    return {
        (ranch.ranch_id, herd.herd_id): (herd, cell.projection)
        for cell in build_layout(scenario)
        for ranch in cell.ranches
        for herd in ranch.herds
    }


def measure_area_ha(edit):
    longitudes, latitudes = zip(*edit.to_geojson()["coordinates"][0], strict=True)
    return abs(Geod(ellps="WGS84").polygon_area_perimeter(longitudes, latitudes)[0]) / 10_000


def test_dawn_gives_half_of_the_collars_an_irregular_paddock_around_their_herd():
    scenario = load_scenario("dawn")
    edits = plan_edits(scenario)
    herds = index_herds(scenario)
    assert 29_800 < sum(len(herds[edit.ranch_id, edit.herd_id][0].collars) for edit in edits) <= 30_000
    assert [edit.at_s for edit in edits] == sorted(edit.at_s for edit in edits)
    assert edits[0].at_s < 60 and 1740 < edits[-1].at_s <= 1800
    areas_ha = [measure_area_ha(edit) for edit in edits]
    assert min(areas_ha) > 1.95 and max(areas_ha) < 205
    assert geometric_mean(areas_ha) == pytest.approx(20, rel=0.25)
    for edit in edits:
        herd, projection = herds[edit.ranch_id, edit.herd_id]
        positions = [projection.to_position(corner) for corner in edit.ring]
        radii_m = [dist(position, herd.center) for position in positions]
        assert len(set(edit.ring)) == 32
        assert Polygon(positions).is_valid
        assert 1.4 < max(radii_m) / min(radii_m) < 1.3 / 0.7 + 0.05


def test_rotation_returns_advances_strips_and_selects_disjoint_herds():
    scenario = load_scenario("rotation")
    herds = index_herds(scenario)
    rings_by_herd = defaultdict(list)
    shapes = Counter()
    for edit in plan_edits(scenario):
        rings_by_herd[edit.ranch_id, edit.herd_id].append(edit.ring)
    assert {len(rings) for rings in rings_by_herd.values()} == {2, 3}
    for key, (herd, projection) in herds.items():
        first, second, *rest = (
            [projection.to_position(corner) for corner in ring] for ring in rings_by_herd[key]
        )
        for third in rest:
            moved = [index for index in range(32) if second[index] != third[index]]
            shapes["return" if third == first else "strip" if len(moved) == 2 else "new"] += len(herd.collars)
            if len(moved) == 2:
                assert moved[1] - moved[0] in (1, 31)
                assert all(9 < dist(second[index], third[index]) < 51 for index in moved)
                assert Polygon(third).area > Polygon(second).area
    assert shapes == pytest.approx({"return": 1425, "strip": 1425, "new": 225}, abs=75)


def test_previous_candidates_are_the_herds_of_the_preceding_wave():
    edits = plan_edits(load_scenario("chaos", ["edits.1.urgent=true"]))
    first, second = (
        {(edit.ranch_id, edit.herd_id) for edit in edits if edit.urgent == urgent} for urgent in (False, True)
    )
    assert second < first
    assert len(second) == pytest.approx(len(first) / 2, abs=2)


def test_selected_ranch_keeps_its_edits():
    def list_edits(*overrides):
        return [
            (edit.ranch_id, edit.at_s, edit.ring) for edit in plan_edits(load_scenario("storm", overrides))
        ]

    selected = list_edits('fleet.only_ranches=["ranch-003"]', "fleet.extra_gateways.ranch-003=2")
    assert selected == [edit for edit in list_edits() if edit[0] == "ranch-003"] != []


def test_small_fraction_selects_one_herd_and_triangles_have_the_requested_area():
    (edit,) = plan_edits(
        load_scenario("storm", ["edits=[{herd_fraction=1e-6, corner_count=[3,3], area_ha=[50,50]}]"])
    )
    assert measure_area_ha(edit) == pytest.approx(50, rel=0.03)


def test_paddocks_with_few_corners_surround_their_herd():
    scenario = load_scenario("storm", ["edits.corner_count=[3, 4]"])
    herds = index_herds(scenario)
    for edit in plan_edits(scenario):
        herd, projection = herds[edit.ranch_id, edit.herd_id]
        assert Polygon(map(projection.to_position, edit.ring)).distance(Point(herd.center)) < 1


def test_wave_without_an_eligible_herd_is_an_error():
    with pytest.raises(ScenarioError, match=r"edits\[1\] selects no herd"):
        plan_edits(load_small_scenario("edits.1.start_s=0"))
