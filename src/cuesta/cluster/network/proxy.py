"""A TCP proxy process that emulates network partitions without privileges.

While the two ends of a connection are on different sides of a partition, nothing is relayed in either
direction, not even a close. Pending data arrives when the partition heals, as after TCP retransmission.
Unlike in a real partition, the handshake of a new connection completes; the peer then stays silent.

The destination of a connection is known from its port, and the source from the process that owns the
client's socket. Standard input is a socket on which each line is a ProxyState, acknowledged by a newline.
"""

import asyncio
import contextlib
import multiprocessing
import resource
import socket
import sys
from concurrent.futures import Executor, ProcessPoolExecutor
from dataclasses import dataclass
from itertools import chain

import msgspec
import uvloop

from cuesta.cluster.network.ports import LOOPBACK_HOST
from cuesta.cluster.network.relay import Relay
from cuesta.cluster.network.socket_owners import find_owners

MAX_STATE_BYTES = 2**24
LISTEN_BACKLOG = 4096
MAJORITY_SIDE = -1  # The side of everything that is in no partition, such as external clients.


class Route(msgspec.Struct, frozen=True):
    port: int
    target_port: int
    service_name: str


class ProxyState(msgspec.Struct):
    routes: list[Route]
    partitions: list[dict[str, int | None]]
    """For each isolated side, the reaper pids of its services by service name."""
    cut_links: list[tuple[dict[str, int | None], dict[str, int | None]]] = []
    """Pairs of sides, in the same form, that cannot reach each other but reach everything else."""


@dataclass(eq=False)
class Connection:
    route: Route
    client_port: int
    relay: Relay
    client_service_name: str | None = None
    """Known once the client has been isolated, and retained after the client closes its socket."""


class Proxy:
    def __init__(self, scanner: Executor) -> None:
        self._scanner = scanner
        self._scan_lock = asyncio.Lock()
        self._has_new_connections = asyncio.Event()
        self._state = ProxyState(routes=[], partitions=[])
        self._listeners: dict[Route, socket.socket] = {}
        self._connections: set[Connection] = set()
        self._unclassified: set[Connection] = set()

    async def apply_state(self, state: ProxyState) -> None:
        self._state = state
        for route in set(state.routes) - self._listeners.keys():
            self._listeners[route] = socket.create_server((LOOPBACK_HOST, route.port), backlog=LISTEN_BACKLOG)
            self._listeners[route].setblocking(False)
            asyncio.get_running_loop().add_reader(self._listeners[route], self._accept_connections, route)
        self._unclassified |= self._connections
        await self._classify_connections()

    async def classify_new_connections(self) -> None:
        while True:
            await self._has_new_connections.wait()
            self._has_new_connections.clear()
            await self._classify_connections()

    async def _classify_connections(self) -> None:
        """Block or unblock each unclassified connection. They share one scan of the isolated processes."""
        async with self._scan_lock:
            connections = list(self._unclassified)
            self._unclassified = set()
            partitions = self._state.partitions
            cut_links = self._state.cut_links
            reaper_pids = {
                name: pid for side in chain(partitions, *cut_links) for name, pid in side.items() if pid
            }
            if connections and reaper_pids:
                await self._identify_isolated_clients(connections, reaper_pids)
        sides: dict[str | None, int] = {name: index for index, side in enumerate(partitions) for name in side}
        for connection in connections:
            names = {connection.client_service_name, connection.route.service_name}
            is_partitioned = len({sides.get(name, MAJORITY_SIDE) for name in names}) > 1
            is_cut = any(all(names & side.keys() for side in link) for link in cut_links)
            connection.relay.set_blocked(is_partitioned or is_cut)

    async def _identify_isolated_clients(
        self, connections: list[Connection], reaper_pids: dict[str, int]
    ) -> None:
        ports = [(connection.client_port, connection.route.port) for connection in connections]
        owners = await asyncio.wrap_future(self._scanner.submit(find_owners, reaper_pids, ports))
        for connection, owner in zip(connections, owners, strict=True):
            connection.client_service_name = owner or connection.client_service_name

    def _accept_connections(self, route: Route) -> None:
        self._has_new_connections.set()
        with contextlib.suppress(BlockingIOError):
            while True:
                client, (_, client_port) = self._listeners[route].accept()
                self._add_connection(route, client, client_port)

    def _add_connection(self, route: Route, client: socket.socket, client_port: int) -> None:
        relay = Relay(client, route.target_port, lambda: self._connections.remove(connection))
        connection: Connection = Connection(route, client_port, relay)
        self._connections.add(connection)
        self._unclassified.add(connection)


async def serve_control_socket(scanner: Executor) -> None:
    # Every connection attempt holds a descriptor until the partition heals.
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    control_socket = socket.socket(fileno=sys.stdin.fileno())
    reader, writer = await asyncio.open_unix_connection(sock=control_socket, limit=MAX_STATE_BYTES)
    proxy = Proxy(scanner)
    async with asyncio.TaskGroup() as tasks:
        classification = tasks.create_task(proxy.classify_new_connections())
        async for line in reader:
            await proxy.apply_state(msgspec.json.decode(line, type=ProxyState))
            writer.write(b"\n")
        classification.cancel()


def main() -> None:
    # On the event loop, the scans would delay all traffic between healthy services (journal/fault-runs.md).
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as scanner:
        # This forks the scanner process now, so that it inherits no connection.
        scanner.submit(find_owners, {}, [])
        uvloop.run(serve_control_socket(scanner))


if __name__ == "__main__":
    main()
