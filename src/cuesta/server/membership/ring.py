"""The consistent hash ring of nginx's `hash KEY consistent`, which decides the owner of each ranch.

Nodes and load balancer compute the same ring from the same `host:port` names, so a webhook whose URL names
its ranch reaches the owner with no forwarding. nginx skips the points of a failed server, which is the same
as building the ring without it.
"""

from bisect import bisect_left
from collections.abc import Iterable, Iterator
from zlib import crc32

POINTS_PER_NODE = 4 * 160  # For the weight in nginx.conf.j2. More points spread the ranches more evenly.


class HashRing:
    def __init__(self, addresses: Iterable[str]) -> None:
        self.addresses = frozenset(addresses)
        points = sorted((point, address) for address in self.addresses for point in _generate_points(address))
        self._points = [point for point, _ in points]
        self._point_addresses = [address for _, address in points]

    def find_nodes(self, key: str, count: int) -> list[str]:
        """Return up to `count` addresses: the owner of `key`, then its successors in takeover order."""
        nodes: list[str] = []
        index = bisect_left(self._points, crc32(key.encode()))
        while len(nodes) < min(count, len(self.addresses)):
            address = self._point_addresses[index % len(self._points)]
            if address not in nodes:
                nodes.append(address)
            index += 1
        return nodes


def _generate_points(address: str) -> Iterator[int]:
    host, _, port = address.rpartition(":")
    base_hash = crc32(f"{host}\0{port}".encode())
    point = 0
    for _ in range(POINTS_PER_NODE):
        point = crc32(point.to_bytes(4, "little"), base_hash)
        yield point
