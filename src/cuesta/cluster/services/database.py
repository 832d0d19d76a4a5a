"""The store of a local cluster: one PostgreSQL server, or three under Patroni and etcd."""

import asyncio
from collections.abc import Sequence

from cuesta.cluster.context import ClusterContext
from cuesta.cluster.services.etcd import EtcdMember
from cuesta.cluster.services.patroni import PatroniNode, Role
from cuesta.cluster.services.postgres import DatabaseNode, StandalonePostgres
from cuesta.cluster.services.service import Service
from cuesta.cluster.tasks import run_concurrently, wait_until
from cuesta.deploy.configuration import REPLICATED_NODE_COUNT, format_database_url
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.files import load_state
from cuesta.deploy.programs import find_program


class LocalDatabase:
    """A store with one node. ReplicatedDatabase has the same interface."""

    def __init__(self, context: ClusterContext, nodes: Sequence[DatabaseNode]) -> None:
        self.nodes = nodes
        addresses = [node.endpoint.address for node in nodes]
        self.url = format_database_url(addresses, "cuesta", context.secrets.database_password)
        """The URL for backend nodes. Its role owns the database and is not a superuser."""

    def list_services(self, machine_index: int) -> list[Service]:
        return list(self.nodes[machine_index : machine_index + 1])

    async def start(self) -> None:
        await run_concurrently(node.start() for node in self.nodes)

    async def stop(self) -> None:
        await run_concurrently(node.stop() for node in self.nodes)

    async def find_primary(self) -> int:
        """Return the index of the primary, waiting for an election if necessary."""
        return 0

    async def find_replica(self) -> int:
        """Return the index of a synchronous standby, waiting until there is one."""
        raise ClusterError("a cluster with 1 database node has no replica")

    async def wait_until_healthy(self) -> None:
        """Wait until the store has its full redundancy."""
        await wait_until("PostgreSQL is ready", self.nodes[0].is_ready)


class ReplicatedDatabase(LocalDatabase):
    nodes: Sequence[PatroniNode]

    def __init__(self, context: ClusterContext) -> None:
        self.etcd_members = [EtcdMember(f"etcd-{index}", context) for index in range(REPLICATED_NODE_COUNT)]
        for member in self.etcd_members:
            member.members = self.etcd_members
        addresses = [member.endpoint.address for member in self.etcd_members]
        names = [f"database-{index}" for index in range(REPLICATED_NODE_COUNT)]
        super().__init__(context, [PatroniNode(name, context, addresses) for name in names])
        for node in self.nodes:
            node.peers = [peer for peer in self.nodes if peer is not node]

    def list_services(self, machine_index: int) -> list[Service]:
        return [*super().list_services(machine_index), *self.etcd_members[machine_index : machine_index + 1]]

    async def start(self) -> None:
        await run_concurrently([*(member.start() for member in self.etcd_members), find_program("postgres")])
        await super().start()
        await self.wait_until_healthy()

    async def stop(self) -> None:
        await super().stop()
        await run_concurrently(member.stop() for member in self.etcd_members)

    async def find_primary(self) -> int:
        return await self._find_role("primary")

    async def find_replica(self) -> int:
        return await self._find_role("synchronous")

    async def wait_until_healthy(self) -> None:
        async def is_healthy() -> bool:
            primary = self.nodes[await self.find_primary()]
            roles = [node.has_role("primary" if node is primary else "synchronous") for node in self.nodes]
            return all(await asyncio.gather(*roles, *(member.is_ready() for member in self.etcd_members)))

        await wait_until("the database has a primary, two synchronous standbys and all of etcd", is_healthy)

    async def _find_role(self, role: Role) -> int:
        """Poll each node independently, so that a paused node does not delay the result."""

        async def wait_for_node(index: int) -> int:
            await wait_until(f"a database node is {role}", lambda: self.nodes[index].has_role(role))
            return index

        tasks = [asyncio.create_task(wait_for_node(index)) for index in range(len(self.nodes))]
        try:
            finished, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            return finished.pop().result()
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)


def create_database(context: ClusterContext, node_count: int) -> LocalDatabase:
    """Return the store of a data directory, whose node count is fixed by its first start."""
    initial_count = load_state(context.data_directory / "database-nodes.json", int, lambda: node_count)
    if node_count != initial_count:
        raise ClusterError(
            f"{context.data_directory} was created with --database-nodes {initial_count}, not {node_count}; "
            "to change the count, restore a backup into a new data directory"
        )
    if node_count == REPLICATED_NODE_COUNT:
        return ReplicatedDatabase(context)
    return LocalDatabase(context, [StandalonePostgres("database-0", context)])
