from math import dist, inf

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from cuesta.protocol.fence import convert_to_degrees, snap_point
from cuesta.simulator.scenario_loading import load_scenario
from cuesta.simulator.world.custom_layout import build_custom_cell
from cuesta.simulator.world.layout import apportion_count, build_layout


def list_ranches(*overrides, seed=None):
    return [ranch for cell in build_layout(load_scenario("chaos", overrides, seed)) for ranch in cell.ranches]


@settings(derandomize=True, deadline=None)
@given(st.lists(st.floats(0.001, 1000), min_size=1, max_size=30), st.integers(0, 500))
def test_apportioned_counts_are_positive_and_sum_to_the_total(weights, surplus):
    counts = apportion_count(len(weights) + surplus, weights)
    assert sum(counts) == len(weights) + surplus
    assert min(counts) >= 1


def test_fleet_has_exactly_the_counts_of_the_scenario():
    ranches = list_ranches()
    collars = [collar for ranch in ranches for collar in ranch.list_devices()]
    assert len(ranches) == 14
    assert len({collar.dev_eui for collar in collars}) == 6000
    assert len({gateway.eui for ranch in ranches for gateway in ranch.gateways}) == 42
    assert sum(collar.silent_from_s < inf for collar in collars) == 30
    assert sum(collar.is_deaf for collar in collars) == 12
    for ranch in ranches:
        assert len(ranch.gateways) == pytest.approx(len(ranch.list_devices()) * 42 / 6000, abs=1)
        assert all(
            dist(collar.position, herd.center) <= 300 for herd in ranch.herds for collar in herd.collars
        )


def test_equal_allocation_and_equal_sizes():
    assert {len(ranch.gateways) for ranch in list_ranches("fleet.gateway_allocation=equal")} == {3}
    assert {len(ranch.list_devices()) for ranch in list_ranches("fleet.ranch_size_sigma=0")} == {428, 429}


def test_layout_depends_on_the_seed_but_not_on_the_network():
    assert list_ranches() == list_ranches("radio.region=AU915", "network_server.dialect=chirpstack")
    assert list_ranches() != list_ranches(seed=99)


def test_extra_gateway_in_a_selected_cell_changes_nothing_else():
    expected = list_ranches()[4:6]
    neighbour, ranch = list_ranches('fleet.only_ranches=["ranch-006"]', "fleet.extra_gateways.ranch-006=1")
    assert neighbour == expected[0]
    assert (ranch.herds, ranch.gateways[:-1]) == (expected[1].herds, expected[1].gateways)
    assert ranch.gateways[-1].position in [herd.center for herd in ranch.herds]


def test_gateway_site_adds_a_gateway_at_its_coordinates():
    cell = build_layout(load_scenario("chaos"))[0]
    position = cell.ranches[0].herds[0].center
    site = list(convert_to_degrees(cell.projection.to_point(position)))
    *gateways, added = list_ranches(f"fleet.gateway_sites.ranch-001={site}")[0].gateways
    assert gateways == cell.ranches[0].gateways
    assert dist(added.position, position) < 2


def test_custom_cell_has_a_gateway_near_each_herd():
    herds = {"a": (179.999, -17.0, ["01" * 8]), "b": (-179.999, -17.0, ["02" * 8]), "c": (179.9, -17.0, [])}
    cell = build_custom_cell(load_scenario("dawn"), 0, "mine", herds, {"01" * 8: bytes(16)})
    (ranch,) = cell.ranches
    assert [collar.key for collar in ranch.list_devices()] == [bytes(16), None]
    assert [cell.projection.to_point(gateway.position) for gateway in ranch.gateways] == [
        snap_point(179.999, -17.0),
        snap_point(179.9, -17.0),
    ]


def test_regrouped_collars_come_from_one_other_herd_and_nothing_else_changes():
    overrides = ["warmup_s=600", "fleet.regrouping_lead_s=600"]
    [unchanged], [regrouped] = (
        build_layout(load_scenario("interop", [*overrides, f"fleet.regrouped_fraction={value}"]))[0].ranches
        for value in (0, 0.4)
    )
    assert regrouped.regrouping_at_s == -600
    for herd, unchanged_herd in zip(regrouped.herds, unchanged.herds, strict=True):
        former_ids = [collar.former_herd_id for collar in herd.collars if collar.former_herd_id]
        assert 10 < len(former_ids) < 30
        assert len(set(former_ids)) == 1 and herd.herd_id not in former_ids
        assert [replace(collar, former_herd_id=None) for collar in herd.collars] == unchanged_herd.collars


def test_split_herds_have_the_same_collars_and_their_own_replacements():
    overrides = ["warmup_s=60", "collar.replaced_fraction=0.2"]
    [whole], [split] = (
        build_layout(load_scenario("interop", [*overrides, f"fleet.split_herds={value}"]))[0].ranches
        for value in ("false", "true")
    )
    first_half, second_half = split.herds[:2]
    assert (first_half.collars, second_half.collars) == (
        whole.herds[0].collars[::2],
        [replace(collar, former_herd_id=first_half.herd_id) for collar in whole.herds[0].collars[1::2]],
    )
    herd_ids = {collar.dev_eui: herd.herd_id for herd in split.herds for collar in herd.collars}
    assert [each.herd_id for each in split.replacements] == [
        herd_ids[each.old_dev_eui] for each in whole.replacements
    ]
