"""Decides how the placement table changes. Nothing here performs I/O (journal/placement.md)."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass
from typing import NamedTuple

from cuesta.service.membership.placement import CellPlacement, Placement

LOAD_TOLERANCE = 0.1  # The busiest node and the least busy one may differ by this fraction of the mean load.
# The unit is webhooks per second. A smaller difference costs a node no noticeable time.
MIN_LOAD_DIFFERENCE = 10.0
# A new owner knows nothing of the fragments in flight. So a cell in which more than this share of the collars
# is pending moves only to a node with less than `_UNDERFILLED_RATIO` of the mean number of collars.
_MAX_QUIET_PENDING_RATIO = 0.1
_UNDERFILLED_RATIO = 0.9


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


def place_ranches(
    placement: Placement, ranch_ids: Iterable[str], cell_ids: Mapping[str, str], addresses: Collection[str]
) -> dict[str, CellPlacement]:
    """Return the table's cells with each of `ranch_ids` in its cell. A new cell stays where it hashes to.

    `cell_ids` has the ranches that share a gateway. A cell's id is that of one of its ranches.
    """
    cells = dict(placement.cells)
    for ranch_id in ranch_ids:
        cell_id = cell_ids.get(ranch_id, ranch_id)
        known = cells.get(cell_id)
        if known is None:
            known = cells[cell_id] = CellPlacement(cell_id, tuple(placement.find_nodes(cell_id, addresses)))
        elif known.cell_id != cell_id:
            known = cells[cell_id] = CellPlacement(cell_id, known.addresses)
        cells[ranch_id] = known
    return cells


def assign_cell(
    cells: Mapping[str, CellPlacement], cell_id: str, owner: str, standby: str
) -> dict[str, CellPlacement]:
    assigned = CellPlacement(cell_id, (owner, standby))
    return {ranch_id: assigned if cell.cell_id == cell_id else cell for ranch_id, cell in cells.items()}


def select_move(
    placement: Placement, ranch_loads: Mapping[str, Load], live_addresses: Collection[str]
) -> Move | None:
    """Return the move of one cell to the least busy node, or None if the load is balanced.

    Every move reduces the variance of the nodes' loads, so moves end unless the loads change.
    """
    node_loads = {address: Load() for address in sorted(live_addresses)}
    cell_loads: dict[str, defaultdict[str, Load]] = {address: defaultdict(Load) for address in node_loads}
    for ranch_id, load in ranch_loads.items():
        if cell := placement.cells.get(ranch_id):
            owner = placement.find_nodes(ranch_id, node_loads)[0]
            node_loads[owner].add_load(load)
            cell_loads[owner][cell.cell_id].add_load(load)
    mean_rate = sum(load.webhook_rate for load in node_loads.values()) / len(node_loads)
    mean_collar_count = sum(load.collar_count for load in node_loads.values()) / len(node_loads)
    target, *sources = sorted(node_loads, key=lambda address: node_loads[address].webhook_rate)
    is_underfilled = node_loads[target].collar_count < _UNDERFILLED_RATIO * mean_collar_count
    for source in reversed(sources):
        difference = node_loads[source].webhook_rate - node_loads[target].webhook_rate
        if difference <= max(LOAD_TOLERANCE * mean_rate, MIN_LOAD_DIFFERENCE):
            break
        # Each has the difference that would remain. A move must remove at least a hundredth of it.
        candidates = [
            (abs(difference - 2 * load.webhook_rate), cell_id)
            for cell_id, load in cell_loads[source].items()
            if load.is_quiet or is_underfilled
        ]
        if candidates and (best := min(candidates))[0] < 0.99 * difference:
            return Move(best[1], source, target)
    return None
