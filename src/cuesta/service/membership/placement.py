"""The table of each ranch's owner and standby. Ingresses and nodes cache it, and fail over by it."""

from collections.abc import Collection
from hashlib import blake2b

from msgspec import Struct

# A machine can fail with both a ranch's owner and the database primary. The standby then delivers the ranch's
# fences from memory until the failover ends.
COPY_COUNT = 2


class CellPlacement(Struct, frozen=True, array_like=True, gc=False):
    cell_id: str
    addresses: tuple[str, ...]  # The owner is first, and the standby is second.


class Placement(Struct, frozen=True):
    version: int = 0  # Between two tables, the one with the higher version applies.
    cells: dict[str, CellPlacement] = {}  # The key is the ranch id.

    def find_nodes(self, ranch_id: str, live_addresses: Collection[str]) -> list[str]:
        """Return the ranch's acting owner and standby. Other live nodes replace those that are not live."""
        cell = self.cells.get(ranch_id) or CellPlacement(ranch_id, ())
        addresses = [address for address in cell.addresses if address in live_addresses]
        if len(addresses) < COPY_COUNT:
            addresses += [each for each in rank_nodes(cell.cell_id, live_addresses) if each not in addresses]
        return addresses[:COPY_COUNT]


def rank_nodes(key: str, addresses: Collection[str]) -> list[str]:
    """Order `addresses` by rendezvous hashing, so that removing one does not reorder the others."""
    return sorted(addresses, key=lambda address: blake2b(f"{key} {address}".encode(), digest_size=8).digest())
