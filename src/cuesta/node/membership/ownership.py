"""This node's view of each ranch's acting owner and standby: the placement table, less the failed nodes."""

from collections.abc import Collection, Iterable

from cuesta.service.membership.placement import Placement


class Ownership:
    def __init__(self, own_address: str) -> None:
        self.own_address = own_address
        self._placement = Placement()
        self._live_addresses = frozenset([own_address])
        self._nodes_by_ranch: dict[str, list[str]] = {}

    def set_placement(self, placement: Placement, live_addresses: Iterable[str]) -> None:
        previous_cells = self._placement.cells
        previous_addresses = self._live_addresses
        self._placement = placement
        self._live_addresses = frozenset(live_addresses)
        has_same_nodes = self._live_addresses == previous_addresses
        for ranch_id in self._nodes_by_ranch:
            if not has_same_nodes or placement.cells.get(ranch_id) != previous_cells.get(ranch_id):
                self._nodes_by_ranch[ranch_id] = placement.find_nodes(ranch_id, self._live_addresses)

    def add_ranch(self, ranch_id: str) -> None:
        if ranch_id not in self._nodes_by_ranch:
            self._nodes_by_ranch[ranch_id] = self._placement.find_nodes(ranch_id, self._live_addresses)

    def add_ranches(self, ranch_ids: Collection[str]) -> None:
        for ranch_id in ranch_ids - self._nodes_by_ranch.keys():
            self.add_ranch(ranch_id)

    def remove_ranch(self, ranch_id: str) -> None:
        self._nodes_by_ranch.pop(ranch_id, None)

    def list_ranch_ids(self) -> list[str]:
        return list(self._nodes_by_ranch)

    def get_owner(self, ranch_id: str) -> str | None:
        """Return the owner's address, or None for an unknown ranch."""
        nodes = self._nodes_by_ranch.get(ranch_id)
        return nodes[0] if nodes else None

    def is_owned(self, ranch_id: str) -> bool:
        return self.get_owner(ranch_id) == self.own_address

    def is_assigned(self, ranch_id: str) -> bool:
        """Return whether this node owns the ranch while every node is live."""
        cell = self._placement.cells.get(ranch_id)
        return self.own_address in cell.addresses[:1] if cell else self.is_owned(ranch_id)

    def is_held(self, ranch_id: str) -> bool:
        """Return whether this node is the ranch's owner or its standby."""
        return self.own_address in self._nodes_by_ranch.get(ranch_id, ())

    def list_held(self) -> list[str]:
        """List the ranches of which this node is owner or standby, the owned ones first."""
        held = [key for key, nodes in self._nodes_by_ranch.items() if self.own_address in nodes]
        return sorted(held, key=self.is_owned, reverse=True)
