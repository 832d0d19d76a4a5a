"""This node's view of each ranch's acting owner and standby: the placement table, less the failed nodes."""

from collections.abc import Iterable

from cuesta.service.membership.placement import Placement


class Ownership:
    def __init__(self, own_address: str) -> None:
        self.own_address = own_address
        self.change_count = 0  # While this stays the same, so does every answer about a ranch.
        self._placement = Placement()
        self._live_addresses = frozenset([own_address])
        self._owners: dict[str, str] = {}  # This has every known ranch.
        self._held_ranch_ids: set[str] = set()
        self._new_ranch_ids: set[str] = set()
        self._sorted_held_ids: tuple[int, list[str]] = 0, []  # With the `change_count` of the sort

    def set_placement(self, placement: Placement, live_addresses: Iterable[str]) -> None:
        """A node learns of the ranches that it does not hold from `placement`."""
        self.change_count += 1
        previous_cells = self._placement.cells
        previous_addresses = self._live_addresses
        self._placement = placement
        self._live_addresses = frozenset(live_addresses)
        has_same_nodes = self._live_addresses == previous_addresses
        for ranch_id in self._owners:
            if not has_same_nodes or placement.cells.get(ranch_id) is not previous_cells.get(ranch_id):
                self._update_ranch(ranch_id)
        self.add_ranches(placement.cells.keys() - self._owners.keys())

    def add_ranch(self, ranch_id: str) -> str:
        """Return the owner's address."""
        if ranch_id not in self._owners:
            self._update_ranch(ranch_id)
            self._new_ranch_ids.add(ranch_id)
        return self._owners[ranch_id]

    def add_ranches(self, ranch_ids: Iterable[str]) -> None:
        for ranch_id in ranch_ids:
            self.add_ranch(ranch_id)

    def remove_ranch(self, ranch_id: str) -> None:
        self.change_count += 1
        self._owners.pop(ranch_id, None)
        self._held_ranch_ids.discard(ranch_id)
        self._new_ranch_ids.discard(ranch_id)

    def take_new_ranch_ids(self) -> list[str]:
        """Return the ranches that have become known since the previous call."""
        ranch_ids, self._new_ranch_ids = self._new_ranch_ids, set()
        return sorted(ranch_ids)

    def list_ranch_ids(self) -> list[str]:
        return list(self._owners)

    @property
    def is_coordinator(self) -> bool:
        return self.own_address == min(self._live_addresses, default=None)

    def count_nodes(self) -> int:
        """Count the nodes that are live or have cells."""
        return len(self._live_addresses | self._placement.list_addresses())

    def get_owner(self, ranch_id: str) -> str | None:
        """Return the owner's address, or None for an unknown ranch."""
        return self._owners.get(ranch_id)

    def find_holders(self, ranch_id: str) -> list[str]:
        """Return the addresses of the acting owner and standby, also for an unknown ranch."""
        return self._placement.find_nodes(ranch_id, self._live_addresses)

    def is_owned(self, ranch_id: str) -> bool:
        return self._owners.get(ranch_id) == self.own_address

    def is_assigned(self, ranch_id: str) -> bool:
        """Return whether this node owns the ranch while every node is live."""
        cell = self._placement.cells.get(ranch_id)
        return self.own_address in cell.addresses[:1] if cell else self.is_owned(ranch_id)

    def is_held(self, ranch_id: str) -> bool:
        """Return whether this node is the ranch's owner or its standby, by the table or in place of one."""
        return ranch_id in self._held_ranch_ids

    def list_held(self) -> list[str]:
        """List the ranches of which this node is owner or standby, the owned ones first."""
        if self._sorted_held_ids[0] != self.change_count:
            ranch_ids = sorted(self._held_ranch_ids, key=lambda key: (not self.is_owned(key), key))
            self._sorted_held_ids = self.change_count, ranch_ids
        return self._sorted_held_ids[1].copy()

    def _update_ranch(self, ranch_id: str) -> None:
        self.change_count += 1
        self._owners[ranch_id] = self._placement.find_owner(ranch_id, self._live_addresses)
        cell = self._placement.cells.get(ranch_id)
        # A node that has handed over its ranches keeps their copies, because they return without notice.
        is_placed = cell is not None and self.own_address in cell.addresses
        if is_placed or self._placement.is_held_by(ranch_id, self.own_address, self._live_addresses):
            self._held_ranch_ids.add(ranch_id)
        else:
            self._held_ranch_ids.discard(ranch_id)
