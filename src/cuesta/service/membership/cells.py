"""Groups ranches that share gateways into radio cells. A cell has one owner."""

from collections.abc import Iterable

# A chain of neighbours must not put a whole cooperative on one node. Cells that still share a gateway keep
# its duty cycle through their leases, and compete for its slots.
MAX_CELL_SIZE = 12


def assign_cells(neighbours: Iterable[tuple[str, str]]) -> dict[str, str]:
    """Map each ranch of `neighbours` to the lowest ranch id of its cell. Earlier pairs are joined first."""
    cells: dict[str, set[str]] = {}
    for first_id, second_id in neighbours:
        cell = cells.get(first_id, {first_id}) | cells.get(second_id, {second_id})
        if len(cell) <= MAX_CELL_SIZE:
            cells |= dict.fromkeys(cell, cell)
    return {ranch_id: min(cell) for ranch_id, cell in cells.items()}
