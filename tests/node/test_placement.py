from collections import Counter
from random import Random
from unittest.mock import Mock

import pytest

from cuesta.node.membership.balancing import (
    MOVE_BURST_S,
    MOVED_COLLARS_PER_S,
    Load,
    Move,
    MoveBudget,
    apply_moves,
    place_ranches,
    select_moves,
    sum_loads,
)
from cuesta.node.membership.capacities import MIN_REPORT_COUNT, Capacities, NodeUsage
from cuesta.service.membership.peers import Peers
from cuesta.service.membership.placement import Placement

ADDRESSES = [f"10.0.0.{index}:8000" for index in range(8)]
SHARED_HOST_ADDRESSES = [f"10.0.0.{index // 3}:{8000 + index}" for index in range(9)]


def draw_loads(seed, ranch_count, pending_ratio=0):
    stream = Random(seed)
    sizes = [round(400 * stream.lognormvariate(0, 0.7)) for _ in range(ranch_count)]
    return {f"ranch-{index}": Load(size / 30, size, size * pending_ratio) for index, size in enumerate(sizes)}


def create_placement(ranch_ids, addresses):
    return Placement(1, place_ranches(Placement(), ranch_ids, {}, addresses))


def balance_placement(placement, loads, addresses):
    """Return the final placement, and the moves that led to it."""
    moves = []
    while batch := select_moves(placement, loads, addresses):
        moves += batch
        placement = Placement(1, apply_moves(placement.cells, batch, is_complete=True))
    return placement, moves


def compute_peak_ratio(placement, loads, addresses):
    rates = Counter()
    for ranch_id, load in loads.items():
        rates[placement.find_nodes(ranch_id, addresses)[0]] += load.webhook_rate
    return max(rates.values()) * len(addresses) / rates.total()


@pytest.mark.parametrize("seed", range(3))
def test_the_busiest_node_ends_near_the_mean_even_with_a_very_large_ranch(seed):
    loads = draw_loads(seed, 300) | {"large": Load(500, 15_000, 0)}
    placement = create_placement(loads, ADDRESSES)
    assert compute_peak_ratio(placement, loads, ADDRESSES) > 1.3
    placement, _ = balance_placement(placement, loads, ADDRESSES)
    assert compute_peak_ratio(placement, loads, ADDRESSES) < 1.1


def test_an_added_node_gets_its_share_during_a_rollout_and_no_other_cell_moves():
    loads = draw_loads(1, 140, pending_ratio=1)
    placement, _ = balance_placement(create_placement(loads, ADDRESSES[:3]), loads, ADDRESSES[:3])
    placement, moves = balance_placement(placement, loads, ADDRESSES[:4])
    assert {move.target for move in moves} == {ADDRESSES[3]}
    assert compute_peak_ratio(placement, loads, ADDRESSES[:4]) < 1.1


def test_the_traffic_of_a_rollout_does_not_move_its_cells():
    loads = draw_loads(1, 140)
    placement, _ = balance_placement(create_placement(loads, ADDRESSES[:3]), loads, ADDRESSES[:3])
    for ranch_id, load in loads.items():
        if placement.cells[ranch_id].addresses[0] == ADDRESSES[0]:
            loads[ranch_id] = Load(5 * load.webhook_rate, load.collar_count, load.collar_count)
    assert select_moves(placement, loads, ADDRESSES[:3]) == []


def run_coordinator(loads, costs, report_count, is_shedding=True, rate_factor=1, refuses_excess=False):
    """Return the final busy ratios and the moves. A node with cost 1 and a mean load is half busy."""
    placement, _ = balance_placement(create_placement(loads, ADDRESSES), loads, ADDRESSES)
    mean_rate = sum(load.webhook_rate for load in loads.values()) / len(ADDRESSES)
    capacities, moves = Capacities(), []
    for _ in range(report_count):
        rates = {key: load.webhook_rate for key, load in sum_loads(placement, loads, ADDRESSES)[0].items()}
        demands = {key: 0.5 * costs.get(key, 1) * rates[key] / mean_rate for key in ADDRESSES}
        busy_ratios = {key: min(demand, 1) for key, demand in demands.items()}
        answered = {key: rates[key] / (max(demands[key], 1) if refuses_excess else 1) for key in ADDRESSES}
        capacities.record_reports(
            {
                key: NodeUsage(ratio, rates[key], rate_factor * answered[key], is_shedding and ratio == 1)
                for key, ratio in busy_ratios.items()
            }
        )
        shedding = capacities.shedding_addresses
        for _ in range(4):
            moves += (batch := select_moves(placement, loads, ADDRESSES, capacities.by_address, shedding))
            placement = Placement(1, apply_moves(placement.cells, batch, is_complete=True))
    return busy_ratios, moves


@pytest.mark.parametrize("pending_ratio", [0, 1])
def test_a_slow_machine_loses_cells_until_it_keeps_up(pending_ratio):
    slow_costs = dict.fromkeys(ADDRESSES[:2], 2.5)
    loads = draw_loads(1, 600, pending_ratio)
    busy_ratios, moves = run_coordinator(loads, slow_costs, report_count=15)
    assert max(busy_ratios.values()) < (1 if pending_ratio else 0.8)
    assert not slow_costs.keys() & {move.target for move in moves}
    assert run_coordinator(loads, slow_costs, report_count=60)[1] == moves


@pytest.mark.parametrize(
    ("slow_count", "report_count", "is_shedding"),
    [(2, MIN_REPORT_COUNT - 1, True), (len(ADDRESSES), 20, True), (2, 20, False)],
    ids=["a short peak", "all nodes saturated", "a rollout without shedding"],
)
def test_busy_time_moves_no_cell_where_that_would_not_help(slow_count, report_count, is_shedding):
    costs = dict.fromkeys(ADDRESSES[:slow_count], 2.5)
    assert run_coordinator(draw_loads(1, 600, pending_ratio=1), costs, report_count, is_shedding)[1] == []


def test_a_node_that_alone_sheds_loses_cells_although_the_others_are_nearly_as_busy():
    costs = dict.fromkeys(ADDRESSES, 1.7) | {ADDRESSES[0]: 2.4}
    busy_ratios, _ = run_coordinator(draw_loads(1, 600), costs, report_count=10)
    assert max(busy_ratios.values()) < 1


def test_the_node_that_sheds_first_in_a_backlog_keeps_its_cells():
    costs = dict.fromkeys(ADDRESSES, 1.8) | {ADDRESSES[0]: 2.4}
    assert run_coordinator(draw_loads(1, 600), costs, report_count=20, rate_factor=3.5)[1] == []


def test_a_node_that_refuses_its_share_of_a_surge_loses_cells():
    costs = dict.fromkeys(ADDRESSES, 1.7) | dict.fromkeys(ADDRESSES[:2], 2.6)
    loads = draw_loads(1, 600)
    busy_ratios, moves = run_coordinator(loads, costs, 20, rate_factor=3.5, refuses_excess=True)
    assert max(busy_ratios.values()) < 1
    assert run_coordinator(loads, costs, 60, rate_factor=3.5, refuses_excess=True)[1] == moves


def test_a_surge_that_most_nodes_shed_moves_no_cell():
    costs = dict.fromkeys(ADDRESSES, 2.3) | {ADDRESSES[0]: 3}
    assert run_coordinator(draw_loads(1, 600), costs, 20, rate_factor=3.5, refuses_excess=True)[1] == []


def test_moves_exceed_their_rate_only_by_one_burst():
    budget, moves, moved_count = MoveBudget(), [Move("cell", "a", "b", 1250)] * 7, 0
    for now in range(300):
        if budget.is_available(now):
            budget.record_moves(moves, now)
            moved_count += 7 * 1250
    assert moved_count == pytest.approx((300 + MOVE_BURST_S) * MOVED_COLLARS_PER_S, rel=0.02)


def record_busy_ratios(capacities, busy_ratio, peer_ratio, is_loading=False):
    peer = NodeUsage(peer_ratio, 100, 100)
    for _ in range(50):
        capacities.record_reports(
            {"a": NodeUsage(busy_ratio, 100, 100, False, is_loading), "b": peer, "c": peer}
        )
    return capacities.by_address


def test_a_node_regains_its_capacity_only_once_it_is_less_busy_than_its_peers():
    capacities = Capacities()
    for busy_ratio, peer_ratio in [(1, 0.3), (0.6, 0.3), (0.05, 0.05), (0.4, 0.5)]:
        assert record_busy_ratios(capacities, busy_ratio, peer_ratio) == pytest.approx({"a": 0.85})
    assert record_busy_ratios(capacities, 0.2, 0.5) == {}


def test_a_node_that_is_busy_loading_its_new_cells_is_not_slow():
    assert record_busy_ratios(Capacities(), 1, 0.3, is_loading=True) == {}


def test_a_failure_moves_only_the_ranches_of_that_node_to_their_standbys():
    placement = create_placement(draw_loads(1, 140), ADDRESSES)
    for ranch_id, cell in placement.cells.items():
        expected_owner = cell.addresses[cell.addresses[0] == ADDRESSES[0]]
        owner, standby = placement.find_nodes(ranch_id, ADDRESSES[1:])
        assert owner == expected_owner != standby


def count_holder_hosts(placement, live_addresses):
    return {
        len({address.split(":")[0] for address in placement.find_nodes(ranch_id, live_addresses)})
        for ranch_id in placement.cells
    }


@pytest.mark.parametrize("failed_count", [0, 1, 3])
def test_a_standby_is_on_another_host_than_its_owner(failed_count):
    placement = create_placement(draw_loads(1, 140), SHARED_HOST_ADDRESSES)
    assert count_holder_hosts(placement, SHARED_HOST_ADDRESSES[failed_count:]) == {2}


def test_a_move_within_a_host_is_followed_by_a_standby_on_another_host():
    loads = draw_loads(1, 140)
    addresses = SHARED_HOST_ADDRESSES
    moved, _ = balance_placement(create_placement(loads, addresses), loads, addresses)
    assert count_holder_hosts(moved, addresses) == {1, 2}
    placement = Placement(2, place_ranches(moved, loads, {}, addresses))
    assert count_holder_hosts(placement, addresses) == {2}
    assert all(placement.find_owner(key, addresses) == moved.find_owner(key, addresses) for key in loads)


def test_a_cell_stays_together_when_both_of_its_nodes_fail():
    ranch_ids = list(draw_loads(1, 12))
    cell_ids = dict.fromkeys(ranch_ids, ranch_ids[0])
    placement = Placement(
        2, place_ranches(create_placement(ranch_ids, ADDRESSES), ranch_ids, cell_ids, ADDRESSES)
    )
    survivors = set(ADDRESSES) - set(placement.cells[ranch_ids[0]].addresses)
    assert len({placement.find_nodes(ranch_id, survivors)[0] for ranch_id in ranch_ids}) == 1


def test_added_nodes_are_filled_concurrently_and_no_other_cell_moves():
    loads = draw_loads(1, 600)
    placement, _ = balance_placement(create_placement(loads, ADDRESSES[:5]), loads, ADDRESSES[:5])
    batch = select_moves(placement, loads, ADDRESSES)
    assert sorted(move.target for move in batch) == ADDRESSES[5:]
    assert len({move.source for move in batch}) == 3
    placement, moves = balance_placement(placement, loads, ADDRESSES)
    assert {move.target for move in moves} == set(ADDRESSES[5:])
    assert compute_peak_ratio(placement, loads, ADDRESSES) < 1.1


@pytest.mark.parametrize("addresses", [ADDRESSES, SHARED_HOST_ADDRESSES], ids=["own hosts", "shared hosts"])
@pytest.mark.parametrize("live_count", [1, 2, 5, 8])
def test_the_shortcuts_agree_with_the_full_ranking(live_count, addresses):
    placement = create_placement(draw_loads(1, 100), addresses)
    live_addresses = addresses[:live_count]
    for ranch_id in draw_loads(1, 130):
        expected = placement.find_nodes(ranch_id, live_addresses)
        assert placement.find_owner(ranch_id, live_addresses) == expected[0]
        holders = {
            address for address in addresses if placement.is_held_by(ranch_id, address, live_addresses)
        }
        assert holders == set(expected)


@pytest.mark.parametrize(
    ("known_version", "ranch_count", "expected_size"),
    [(1, 52, 2), (2, 52, 1), (3, 52, 52), (0, 52, 52), (2, 40, 40)],
    ids=["two behind", "one behind", "lost in a restore", "empty", "ranches removed"],
)
def test_an_update_has_only_the_changes_from_a_known_version(known_version, ranch_count, expected_size):
    def build_table(version, size):
        return Placement(version, create_placement(draw_loads(1, size), ADDRESSES).cells)

    tables = [
        Placement(),
        build_table(1, 50),
        build_table(2, 51),
        build_table(3, 60),
        build_table(4, ranch_count),
    ]
    peers = Peers(None, Mock(), None, None)
    for version in (1, 2, 4):
        peers.adopt_placement(tables[version])
    update = peers.build_placement_update(known_version)
    assert len(update.cells) == expected_size
    assert tables[known_version].apply_update(update) == tables[4]
