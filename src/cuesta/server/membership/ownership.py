"""Assigns each ranch an owner and a standby: the first two live nodes on the hash ring.

All ranches of a radio cell take the position of one of them. The load balancer knows no cells, so the nodes
forward the webhooks of the others.
"""

from collections.abc import Collection, Iterable

from cuesta.server.membership.ring import HashRing

# A machine can fail with both a ranch's owner and the database primary. The standby then delivers the ranch's
# fences from memory until the failover ends.
COPY_COUNT = 2


class Ownership:
    def __init__(self, own_address: str) -> None:
        self.own_address = own_address
        self._ring = HashRing([own_address])
        self._nodes_by_ranch: dict[str, list[str]] = {}
        self._cell_ids: dict[str, str] = {}  # By ranch id, for those that share a gateway.

    def set_nodes(self, addresses: Iterable[str]) -> None:
        self._ring = HashRing(addresses)
        self._nodes_by_ranch = {key: self._find_nodes(key) for key in self._nodes_by_ranch}

    def set_cells(self, cell_ids: dict[str, str]) -> None:
        if cell_ids != self._cell_ids:
            self._cell_ids = cell_ids
            self.set_nodes(self._ring.addresses)

    def add_ranch(self, ranch_id: str) -> None:
        if ranch_id not in self._nodes_by_ranch:
            self._nodes_by_ranch[ranch_id] = self._find_nodes(ranch_id)

    def add_ranches(self, ranch_ids: Collection[str]) -> None:
        for ranch_id in ranch_ids - self._nodes_by_ranch.keys():
            self.add_ranch(ranch_id)

    def remove_ranch(self, ranch_id: str) -> None:
        self._nodes_by_ranch.pop(ranch_id, None)

    def get_owner(self, ranch_id: str) -> str | None:
        """Return the owner's address, or None for an unknown ranch."""
        nodes = self._nodes_by_ranch.get(ranch_id)
        return nodes[0] if nodes else None

    def is_owned(self, ranch_id: str) -> bool:
        return self.get_owner(ranch_id) == self.own_address

    def is_held(self, ranch_id: str) -> bool:
        """Return whether this node is the ranch's owner or its standby."""
        return self.own_address in self._nodes_by_ranch.get(ranch_id, ())

    def list_held(self) -> list[str]:
        """List the ranches of which this node is owner or standby, the owned ones first."""
        held = [key for key, nodes in self._nodes_by_ranch.items() if self.own_address in nodes]
        return sorted(held, key=self.is_owned, reverse=True)

    def _find_nodes(self, ranch_id: str) -> list[str]:
        return self._ring.find_nodes(self._cell_ids.get(ranch_id, ranch_id), COPY_COUNT)
