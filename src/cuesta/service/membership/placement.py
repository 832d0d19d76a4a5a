"""The table of each ranch's owner and standby. Ingresses and nodes cache it, and fail over by it."""

from collections.abc import Collection
from functools import partial
from hashlib import blake2b

from msgspec import Struct

# A machine can fail with both a ranch's owner and the database primary. The standby then delivers the ranch's
# fences from memory until the failover ends.
COPY_COUNT = 2


class CellPlacement(Struct, frozen=True, array_like=True, gc=False):
    cell_id: str
    addresses: tuple[str, ...]  # The owner is first, and the standby is second.


class PlacementUpdate(Struct, frozen=True):
    base_version: int  # `cells` has the entries that differ from this version, or all if this is 0.
    version: int
    cells: dict[str, CellPlacement]


class Placement(Struct, frozen=True):
    version: int = 0  # Between two tables, the one with the higher version applies.
    cells: dict[str, CellPlacement] = {}  # The key is the ranch id.

    def find_nodes(self, ranch_id: str, live_addresses: Collection[str]) -> list[str]:
        """Return the ranch's acting owner and standby. Other live nodes replace those that are not live."""
        cell_id, addresses = self._get_live_entry(ranch_id, live_addresses)
        if len(addresses) == COPY_COUNT:
            return addresses
        owners = addresses or rank_nodes(cell_id, live_addresses)[:1]
        return select_holders(cell_id, owners[0], live_addresses) if owners else []

    def find_owner(self, ranch_id: str, live_addresses: Collection[str]) -> str:
        """Return the first of `find_nodes`, without ranking the nodes for a missing standby."""
        cell_id, addresses = self._get_live_entry(ranch_id, live_addresses)
        return (addresses or rank_nodes(cell_id, live_addresses))[0]

    def is_held_by(self, ranch_id: str, address: str, live_addresses: Collection[str]) -> bool:
        """Return whether `address` is in `find_nodes`. A few ranks usually decide that."""
        cell_id, addresses = self._get_live_entry(ranch_id, live_addresses)
        if address in addresses or len(addresses) == COPY_COUNT or address not in live_addresses:
            return address in addresses
        if not addresses:
            return address in self.find_nodes(ranch_id, live_addresses)
        [owner] = addresses
        rank = _compute_standby_rank(cell_id, owner, address)
        return not any(
            _compute_standby_rank(cell_id, owner, rival) < rank for rival in live_addresses if rival != owner
        )

    def list_addresses(self) -> set[str]:
        return {address for cell in self.cells.values() for address in cell.addresses}

    def build_update(self, base: "Placement") -> PlacementUpdate:
        if not base.cells.keys() <= self.cells.keys():  # Only a restore removes a ranch.
            base = Placement()
        cells = {ranch_id: cell for ranch_id, cell in self.cells.items() if cell != base.cells.get(ranch_id)}
        return PlacementUpdate(base.version, self.version, cells)

    def apply_update(self, update: PlacementUpdate) -> "Placement":
        """Return this table if `update` is for another version."""
        if not update.base_version:
            return Placement(update.version, update.cells)
        return (
            Placement(update.version, self.cells | update.cells)
            if update.base_version == self.version
            else self
        )

    def _get_live_entry(self, ranch_id: str, live_addresses: Collection[str]) -> tuple[str, list[str]]:
        if (cell := self.cells.get(ranch_id)) is None:
            return ranch_id, []
        return cell.cell_id, [address for address in cell.addresses if address in live_addresses]


def rank_nodes(key: str, addresses: Collection[str]) -> list[str]:
    """Order `addresses` by rendezvous hashing, so that removing one does not reorder the others."""
    return sorted(addresses, key=partial(_compute_rank, key))


def select_holders(cell_id: str, owner: str, addresses: Collection[str]) -> list[str]:
    """Return `owner` and its standby, which is on another host if `addresses` has one."""
    candidates = (address for address in addresses if address != owner)
    standby = min(candidates, key=partial(_compute_standby_rank, cell_id, owner), default=None)
    return [owner, standby] if standby else [owner]


def get_host(address: str) -> str:
    return address.rpartition(":")[0]


def _compute_standby_rank(cell_id: str, owner: str, address: str) -> tuple[bool, bytes]:
    return get_host(address) == get_host(owner), _compute_rank(cell_id, address)


def _compute_rank(key: str, address: str) -> bytes:
    return blake2b(f"{key} {address}".encode(), digest_size=8).digest()
