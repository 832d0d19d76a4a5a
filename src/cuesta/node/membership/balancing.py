"""Decides how the placement table changes. Nothing here performs I/O (journal/placement.md)."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass
from functools import cache
from math import inf
from typing import NamedTuple

from cuesta.service.membership.placement import CellPlacement, Placement, get_host, select_holders

LOAD_TOLERANCE = 0.1  # The busiest node and the least busy one may differ by this fraction of the mean load.
# The unit is webhooks per second. A smaller difference costs a node no noticeable time.
MIN_LOAD_DIFFERENCE = 10.0
# A new owner knows nothing of the fragments in flight. So a cell in which more than this share of the collars
# is pending moves only to a node with less than `_UNDERFILLED_RATIO` of the mean number of collars, or from a
# node that sheds webhooks for lack of capacity.
_MAX_QUIET_PENDING_RATIO = 0.1
_UNDERFILLED_RATIO = 0.9
MOVED_COLLARS_PER_S = 2000  # This applies to the whole cluster, unless a slow node sheds webhooks.
MOVE_BURST_S = 30.0


@dataclass
class Load:
    webhook_rate: float = 0.0
    collar_count: int = 0
    pending_count: int = 0

    def add_load(self, other: "Load") -> None:
        self.webhook_rate += other.webhook_rate
        self.collar_count += other.collar_count
        self.pending_count += other.pending_count

    @property
    def is_quiet(self) -> bool:
        return self.pending_count <= _MAX_QUIET_PENDING_RATIO * self.collar_count


class Move(NamedTuple):
    cell_id: str
    source: str
    target: str
    collar_count: int


class Handover(NamedTuple):
    """A ranch gets another owner, because its cell moves or because it joins the cell."""

    ranch_id: str
    cell_id: str
    source: str
    target: str


class MoveBudget:
    """Bounds the rate of moves, each of which makes the database read its collars twice."""

    def __init__(self) -> None:
        self._paid_until = -inf

    def is_available(self, now: float) -> bool:
        return now >= self._paid_until

    def record_moves(self, moves: Iterable[Move], now: float) -> None:
        cost_s = sum(move.collar_count for move in moves) / MOVED_COLLARS_PER_S
        self._paid_until = min(max(self._paid_until, now - MOVE_BURST_S) + cost_s, now + MOVE_BURST_S)


def place_ranches(
    placement: Placement, ranch_ids: Collection[str], cell_ids: Mapping[str, str], addresses: Collection[str]
) -> dict[str, CellPlacement]:
    """Return the cell of each of `ranch_ids`. A new cell stays where it hashes to.

    `cell_ids` has the ranches that share a gateway. A cell's id is that of one of its ranches. A standby on
    its owner's host, as after a move within that host, is replaced if `addresses` has another host.
    """
    cells = dict(placement.cells)
    has_several_hosts = len(set(map(get_host, addresses))) > 1

    @cache  # Thousands of cells share a few hundred pairs of nodes.
    def needs_other_standby(holders: tuple[str, ...]) -> bool:
        return has_several_hosts and get_host(holders[0]) in map(get_host, holders[1:])

    for ranch_id in ranch_ids:
        cell_id = cell_ids.get(ranch_id, ranch_id)
        known = cells.get(cell_id)
        if known is None:
            known = cells[cell_id] = CellPlacement(cell_id, tuple(placement.find_nodes(cell_id, addresses)))
        elif known.cell_id != cell_id:
            known = cells[cell_id] = CellPlacement(cell_id, known.addresses)
        if needs_other_standby(known.addresses):
            owner = known.addresses[0]
            known = cells[cell_id] = CellPlacement(cell_id, tuple(select_holders(cell_id, owner, addresses)))
        cells[ranch_id] = known
    return {ranch_id: cells[ranch_id] for ranch_id in ranch_ids}


def apply_moves(
    cells: Mapping[str, CellPlacement], moves: Iterable[Move], is_complete: bool
) -> dict[str, CellPlacement]:
    """Make each target the standby of its cell or, if `is_complete`, the owner."""
    moved = {
        cell_id: CellPlacement(cell_id, (target, source) if is_complete else (source, target))
        for cell_id, source, target, _ in moves
    }
    return {ranch_id: moved.get(cell.cell_id, cell) for ranch_id, cell in cells.items()}


def list_handovers(
    placement: Placement, cells: dict[str, CellPlacement], live_addresses: Collection[str]
) -> list[Handover]:
    """List the ranches of `placement` whose acting owner differs in `cells`."""
    planned = Placement(cells=cells)
    changes = (
        Handover(
            key, cell.cell_id, *(table.find_owner(key, live_addresses) for table in (placement, planned))
        )
        for key, cell in cells.items()
        if placement.cells.get(key, cell) != cell
    )
    return [change for change in changes if change.source != change.target]


def defer_handovers(
    placement: Placement, handovers: Iterable[Handover], unready_cell_ids: Collection[str]
) -> dict[str, CellPlacement]:
    """Return entries that keep the owners of those cells' ranches, with each target as standby."""
    return {
        ranch_id: CellPlacement(placement.cells[ranch_id].cell_id, (source, target))
        for ranch_id, cell_id, source, target in handovers
        if cell_id in unready_cell_ids
    }


def sum_loads(
    placement: Placement, ranch_loads: Mapping[str, Load], live_addresses: Collection[str]
) -> tuple[dict[str, Load], dict[str, defaultdict[str, Load]]]:
    """Return the load of each node, and that of each of its cells."""
    node_loads = {address: Load() for address in sorted(live_addresses)}
    cell_loads: dict[str, defaultdict[str, Load]] = {address: defaultdict(Load) for address in node_loads}
    for ranch_id, load in ranch_loads.items():
        if cell := placement.cells.get(ranch_id):
            if (owner := cell.addresses[0]) not in node_loads:
                owner = placement.find_owner(ranch_id, node_loads)
            node_loads[owner].add_load(load)
            cell_loads[owner][cell.cell_id].add_load(load)
    return node_loads, cell_loads


def select_moves(
    placement: Placement,
    ranch_loads: Mapping[str, Load],
    live_addresses: Collection[str],
    capacities: Mapping[str, float] | None = None,
    shedding_addresses: Collection[str] = (),
) -> list[Move]:
    """Return moves to the least busy nodes, with no node in two of them, or none if the load is balanced.

    A node's load counts relative to its entry in `capacities`, which defaults to 1. Every move reduces the
    sum of the squared loads over the capacities, so moves end unless those change.
    """
    node_loads, cell_loads = sum_loads(placement, ranch_loads, live_addresses)
    costs = {address: 1 / (capacities or {}).get(address, 1.0) for address in node_loads}
    rates = {address: costs[address] * load.webhook_rate for address, load in node_loads.items()}
    mean_rate = sum(rates.values()) / len(rates)
    mean_collar_count = sum(load.collar_count for load in node_loads.values()) / len(node_loads)
    tolerance = max(LOAD_TOLERANCE * mean_rate, MIN_LOAD_DIFFERENCE)
    addresses = sorted(rates, key=rates.__getitem__)
    moves: list[Move] = []
    # A further target is below the mean, because any other would later pass its new cell on.
    while addresses and (not moves or rates[addresses[0]] < mean_rate - tolerance / 2):
        target = addresses.pop(0)
        is_underfilled = (
            costs[target] * node_loads[target].collar_count < _UNDERFILLED_RATIO * mean_collar_count
        )
        for source in reversed(addresses):
            difference = rates[source] - rates[target]
            may_be_busy = is_underfilled or source in shedding_addresses
            ideal_rate = difference / (costs[source] + costs[target])
            if difference > tolerance and (
                cell_id := _select_cell(cell_loads[source], ideal_rate, may_be_busy)
            ):
                moves.append(Move(cell_id, source, target, cell_loads[source][cell_id].collar_count))
                addresses.remove(source)
                break
        else:
            break
    return moves


def _select_cell(cell_loads: Mapping[str, Load], ideal_rate: float, may_be_busy: bool) -> str | None:
    """Return the cell that is closest to `ideal_rate`, if its move removes a hundredth of the difference."""
    remainder, cell_id = min(
        (
            (abs(ideal_rate - load.webhook_rate), cell_id)
            for cell_id, load in cell_loads.items()
            if load.is_quiet or may_be_busy
        ),
        default=(ideal_rate, None),
    )
    return cell_id if remainder < 0.99 * ideal_rate else None
