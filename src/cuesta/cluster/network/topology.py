"""Assigns addresses to services, and partitions the network between them.

In a partitionable network, each advertised address belongs to the `proxy` process, which relays to the
address on which the service listens. Otherwise the two addresses are equal and there is no proxy.
"""

import asyncio
import re
import socket
import sys
from collections.abc import Sequence
from pathlib import Path

import msgspec

from cuesta.cluster.network.ports import LOOPBACK_HOST, PortAllocator
from cuesta.cluster.network.proxy import ProxyState, Route
from cuesta.cluster.services.service import Service
from cuesta.cluster.spec import Layout
from cuesta.deploy.endpoint import Endpoint
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.process import Command, ProcessTree

LOOPBACK_ADDRESS_PATTERN = re.compile(r"\b(?:127\.0\.0\.1|localhost):(\d+)")


class ProxyProcess:
    """The control connection to a running `proxy`."""

    def __init__(self, log_path: Path) -> None:
        self._log_path = log_path
        self._lock = asyncio.Lock()
        self._socket, remote_socket = socket.socketpair()
        self._socket.setblocking(False)
        log_path.parent.mkdir(mode=0o700, exist_ok=True)
        with remote_socket, log_path.open("ab") as log:
            command = Command([sys.executable, "-P", "-m", "cuesta.cluster.network.proxy"])
            self._tree = ProcessTree(command, log, stdin=remote_socket.fileno())

    async def apply_state(self, state: ProxyState) -> None:
        loop = asyncio.get_running_loop()
        async with self._lock:
            await loop.sock_sendall(self._socket, msgspec.json.encode(state) + b"\n")
            if not await loop.sock_recv(self._socket, 1):
                raise ClusterError(f"the partition proxy exited; see {self._log_path}")

    async def stop(self) -> None:
        await self._tree.kill()
        self._socket.close()


class Network:
    def __init__(self, data_directory: Path, *, partitionable: bool = False) -> None:
        self._ports = PortAllocator(data_directory / "ports.json")
        self._proxy = ProxyProcess(data_directory / "logs" / "proxy.log") if partitionable else None
        self._state = ProxyState(routes=[], partitions=[])

    def create_endpoint(
        self, service: Service, purpose: str, *, is_fixed: bool = False, is_proxied: bool = True
    ) -> Endpoint:
        """Allocate an endpoint, which is usable after `apply_changes`."""
        name = f"{service.name}.{purpose}"
        port = listen_port = self._ports.reserve_port(name, is_fixed=is_fixed)
        if self._proxy and is_proxied:
            listen_port = self._ports.reserve_port(f"{name}.listen")
            self._state.routes.append(Route(port, listen_port, service.name))
        return Endpoint(f"{LOOPBACK_HOST}:{port}", f"{LOOPBACK_HOST}:{listen_port}")

    def list_abandoned_addresses(self) -> set[str]:
        return {f"{LOOPBACK_HOST}:{port}" for port in self._ports.abandoned_ports}

    def route_external_addresses(self, setting: str) -> str:
        """Rewrite the loopback addresses in `setting`, so that partitions also apply to those servers."""
        if not self._proxy:
            return setting
        return LOOPBACK_ADDRESS_PATTERN.sub(lambda match: self._route_external_port(int(match[1])), setting)

    def _route_external_port(self, target_port: int) -> str:
        route = next((route for route in self._state.routes if route.target_port == target_port), None)
        if route is None:
            route = Route(self._ports.reserve_port(f"external.{target_port}"), target_port, "external")
            self._state.routes.append(route)
        return f"{LOOPBACK_HOST}:{route.port}"

    async def apply_changes(self) -> None:
        self._ports.save_ports()
        if self._proxy:
            await self._proxy.apply_state(self._state)

    async def isolate_services(self, services: Sequence[Service]) -> None:
        """Block all traffic between `services` and everything else."""
        if not self._proxy:
            raise ClusterError("a partition requires a cluster that was started with partitionable=True")
        self._state.partitions.append({service.name: service.reaper_pid for service in services})
        await self.apply_changes()

    async def cut_link(self, service: Service, others: Sequence[Service]) -> None:
        """Block the traffic between `service` and `others`, or else the external servers, until healed."""
        side = {other.name: other.reaper_pid for other in others} or {"external": None}
        self._state.cut_links.append(({service.name: service.reaper_pid}, side))
        await self.apply_changes()

    async def reconnect_services(self, services: Sequence[Service]) -> None:
        names = {service.name for service in services}
        self._state.partitions = [side for side in self._state.partitions if side.keys() != names]
        await self.apply_changes()

    async def heal_partitions(self) -> None:
        if self._state.partitions or self._state.cut_links:
            self._state.partitions = []
            self._state.cut_links = []
            await self.apply_changes()

    async def close(self) -> None:
        if self._proxy:
            await self._proxy.stop()
        self._ports.close()


class LayoutNetwork(Network):
    """A network of several hosts, whose layout fixes every address."""

    def __init__(self, data_directory: Path, layout: Layout) -> None:
        super().__init__(data_directory)
        self._layout = layout

    def create_endpoint(
        self, service: Service, purpose: str, *, is_fixed: bool = False, is_proxied: bool = True
    ) -> Endpoint:
        address = self._layout.get_address(service.name, purpose)
        return Endpoint(address, address)
