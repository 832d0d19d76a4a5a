"""Divides a fleet's cells between the workers."""

from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from cuesta.simulator.scenario import Scenario
from cuesta.simulator.world.edit_plan import PlannedEdit
from cuesta.simulator.world.layout import CellLayout


class Share(NamedTuple):
    """A worker is the network server of its cells, so they are all on one network."""

    network_id: str
    layouts: list[CellLayout]

    def select_edits(self, edits: Iterable[PlannedEdit]) -> list[PlannedEdit]:
        cell_indexes = {layout.index for layout in self.layouts}
        return [edit for edit in edits if edit.cell_index in cell_indexes]


def divide_fleet(scenario: Scenario, layouts: list[CellLayout], worker_count: int) -> list[Share]:
    """Return at most `worker_count` shares, but at least one for each network."""
    layouts_by_network = defaultdict(list)
    for layout in layouts:
        layouts_by_network[scenario.get_network_id(layout.ranches[0].ranch_id)].append(layout)
    share_count = max(worker_count // len(layouts_by_network), 1)
    return [
        Share(network_id, cells)
        for network_id, network_layouts in layouts_by_network.items()
        for cells in _divide_cells(network_layouts, share_count)
    ]


def count_collars(layouts: Iterable[CellLayout]) -> int:
    return sum(len(herd.collars) for layout in layouts for ranch in layout.ranches for herd in ranch.herds)


def count_assignments(layouts: Iterable[CellLayout], edits: Iterable[PlannedEdit]) -> int:
    """Count those of reachable collars. Replacement collars add further ones during a run."""
    reachable_counts = {
        (ranch.ranch_id, herd.herd_id): sum(collar.is_reachable for collar in herd.collars)
        for layout in layouts
        for ranch in layout.ranches
        for herd in ranch.herds
    }
    return sum(reachable_counts[edit.ranch_id, edit.herd_id] for edit in edits)


def _divide_cells(layouts: list[CellLayout], max_share_count: int) -> list[list[CellLayout]]:
    """Assign each cell, largest first, to the share with the fewest collars."""
    shares: list[list[CellLayout]] = [[] for _ in range(min(max_share_count, len(layouts)))]
    collar_counts = [0] * len(shares)
    for layout in sorted(layouts, key=lambda layout: count_collars([layout]), reverse=True):
        index = collar_counts.index(min(collar_counts))
        shares[index].append(layout)
        collar_counts[index] += count_collars([layout])
    return shares
