from collections import Counter
from random import Random

import pytest

from cuesta.node.membership.balancing import Load, assign_cell, place_ranches, select_move
from cuesta.service.membership.placement import Placement

ADDRESSES = [f"10.0.0.{index}:8000" for index in range(8)]


def draw_loads(seed, ranch_count, pending_ratio=0):
    stream = Random(seed)
    sizes = [round(400 * stream.lognormvariate(0, 0.7)) for _ in range(ranch_count)]
    return {f"ranch-{index}": Load(size / 30, size, size * pending_ratio) for index, size in enumerate(sizes)}


def create_placement(ranch_ids, addresses):
    return Placement(1, place_ranches(Placement(), ranch_ids, {}, addresses))


def balance_placement(placement, loads, addresses):
    """Return the final placement, and the moves that led to it."""
    moves = []
    while move := select_move(placement, loads, addresses):
        moves.append(move)
        placement = Placement(1, assign_cell(placement.cells, move.cell_id, move.target, move.source))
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
    assert select_move(placement, loads, ADDRESSES[:3]) is None


def test_a_failure_moves_only_the_ranches_of_that_node_to_their_standbys():
    placement = create_placement(draw_loads(1, 140), ADDRESSES)
    for ranch_id, cell in placement.cells.items():
        expected_owner = cell.addresses[cell.addresses[0] == ADDRESSES[0]]
        owner, standby = placement.find_nodes(ranch_id, ADDRESSES[1:])
        assert owner == expected_owner != standby


def test_a_cell_stays_together_when_both_of_its_nodes_fail():
    ranch_ids = list(draw_loads(1, 12))
    cell_ids = dict.fromkeys(ranch_ids, ranch_ids[0])
    placement = Placement(
        2, place_ranches(create_placement(ranch_ids, ADDRESSES), ranch_ids, cell_ids, ADDRESSES)
    )
    survivors = set(ADDRESSES) - set(placement.cells[ranch_ids[0]].addresses)
    assert len({placement.find_nodes(ranch_id, survivors)[0] for ranch_id in ranch_ids}) == 1
