"""Brings up what a run needs: the load generators on their hosts and, unless one is given, a cluster."""

import contextlib
import os
import secrets
import ssl
import tempfile
from collections.abc import AsyncIterator, Callable, Coroutine
from dataclasses import dataclass, field, replace
from enum import Enum
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from msgspec import structs

from cuesta.bench.generator import Generator
from cuesta.bench.hosts.local import LocalHost
from cuesta.bench.hosts.messages import GeneratorPlan, Host, StartGenerators, TakeSnapshot
from cuesta.bench.hosts.remote import RemoteHost
from cuesta.bench.node_settings import FLEET_KEY_VARIABLE, build_node_environment
from cuesta.bench.plan import RanchPlan, Target, Traffic, split_ranches
from cuesta.cluster.local import ClusterConfig, LocalCluster
from cuesta.cluster.network.ports import LOOPBACK_HOST
from cuesta.cluster.tasks import run_concurrently
from cuesta.deploy.credentials import SECRET_BYTES
from cuesta.protocol.v3.signatures import derive_signing_key
from cuesta.simulator.measurement.database import check_database
from cuesta.simulator.measurement.machine import MachineMonitor
from cuesta.simulator.run.shared_clock import SharedClock
from cuesta.simulator.run.worker_process import WorkerPool

# A disturbance runs concurrently with the load. Its last argument is the monotonic time at which the load
# starts.
Disturbance = Callable[[LocalCluster, WorkerPool[Generator], float], Coroutine[Any, Any, None]]


class LocalFault(Enum):
    """Each value is the option that schedules it."""

    KILL_NODE = "--kill-node-at"
    KILL_PRIMARY = "--kill-primary-at"
    RESTART_NODES = "--restart-nodes-at"


@dataclass(frozen=True)
class Testbed:
    target: Target
    hosts: list[Host]  # All of them are measured.
    load_hosts: list[Host]
    database_url: str | None
    disturb_cluster: Callable[[float], Coroutine[Any, Any, None]] | None = None
    inject_fault: Callable[[LocalFault], Coroutine[Any, Any, None]] | None = None

    def select_target(self, host: Host) -> Target:
        """A generator uses the ingress on its own host if there is one, as a network server does."""
        own_urls = [url for url in self.target.webhook_urls if urlsplit(url).hostname == host.name]
        return replace(self.target, webhook_urls=own_urls or self.target.webhook_urls)


@dataclass(frozen=True)
class LocalSetup:
    node_count: int
    database_node_count: int
    generator_count: int
    core_count: int | None  # It confines the cluster to this many CPUs, and the generators to the others.
    is_encrypted: bool
    disturb_cluster: Disturbance | None = None

    @contextlib.asynccontextmanager
    async def open_testbed(
        self, ranches: list[RanchPlan], traffic: Traffic, generator_type: type[Generator]
    ) -> AsyncIterator[Testbed]:
        cpus = sorted(os.sched_getaffinity(0))
        async with contextlib.AsyncExitStack() as stack:
            os.sched_setaffinity(0, cpus[self.core_count :])  # Child processes inherit the CPU affinity.
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="cuesta-bench-")))
            clock = SharedClock(directory / "clock")
            host = LocalHost(MachineMonitor(LOOPBACK_HOST, directory), clock, generator_type)
            stack.push_async_callback(host.aclose)
            fleet_key = secrets.token_bytes(SECRET_BYTES)
            addresses = [(LOOPBACK_HOST, 0)] * self.generator_count
            step = _plan_generators(ranches, traffic, addresses, secrets.token_hex(), fleet_key)
            servers = await host.run_step(step)
            config = ClusterConfig(
                directory,
                self.node_count,
                self.database_node_count,
                build_node_environment(traffic, step.queue_key, servers.queue_urls, servers.broker_urls)
                | {FLEET_KEY_VARIABLE: fleet_key.hex()},
                is_encrypted=self.is_encrypted,
                ingress_worker_count=None,
            )
            os.sched_setaffinity(0, cpus[: self.core_count])
            cluster = await stack.enter_async_context(LocalCluster(clock.configure_nodes(config)))
            os.sched_setaffinity(0, cpus[self.core_count :])
            cluster.ingresses[0].raise_priority()
            tokens = cluster.secrets.admin_token, cluster.secrets.webhook_token
            yield Testbed(
                Target(cluster.urls, [cluster.webhook_url], *tokens),
                [host],
                [host],
                cluster.database.url,
                partial(self.disturb_cluster, cluster, host.pool) if self.disturb_cluster else None,
                partial(_inject_fault, cluster, cpus[: self.core_count]),
            )


async def _inject_fault(cluster: LocalCluster, cluster_cpus: list[int], fault: LocalFault) -> None:
    if fault is not LocalFault.RESTART_NODES:
        await cluster.inject_fault("kill", "backend" if fault is LocalFault.KILL_NODE else "database_primary")
        return
    own_cpus = os.sched_getaffinity(0)
    await run_concurrently(node.kill() for node in cluster.nodes)
    os.sched_setaffinity(0, cluster_cpus)
    try:
        await run_concurrently(node.start() for node in cluster.nodes)
    finally:
        os.sched_setaffinity(0, own_cpus)


@dataclass(frozen=True)
class RemoteSetup:
    """A running cluster, whose nodes send the downlinks of each generator to its queue address.

    A generator runs on the worker that has the host of that address, or else in this process's machine.
    """

    target: Target
    queue_addresses: list[tuple[str, int]]
    queue_key: str = field(repr=False)
    fleet_key: bytes | None = field(repr=False)
    database_url: str | None = field(repr=False)
    worker_ports: dict[str, int]  # By host.
    worker_tls_context: ssl.SSLContext | None  # It is None only without workers.

    @contextlib.asynccontextmanager
    async def open_testbed(
        self, ranches: list[RanchPlan], traffic: Traffic, generator_type: type[Generator]
    ) -> AsyncIterator[Testbed]:
        if self.database_url:
            await check_database(self.database_url)
        step = _plan_generators(ranches, traffic, self.queue_addresses, self.queue_key, self.fleet_key)
        plans: dict[str, list[GeneratorPlan]] = {}
        for plan in step.generators:
            plans.setdefault(plan.queue_address[0], []).append(plan)
        async with contextlib.AsyncExitStack() as stack:
            hosts: dict[str, Host] = {}
            for name in dict.fromkeys([*self.worker_ports, *plans]):
                host = (
                    RemoteHost(name, self.worker_ports[name], self.worker_tls_context)
                    if self.worker_tls_context and name in self.worker_ports
                    else LocalHost(MachineMonitor(name, None), None, generator_type)
                )
                hosts[name] = await stack.enter_async_context(contextlib.aclosing(host))
            await run_concurrently(hosts[name].run_step(TakeSnapshot()) for name in self.worker_ports)
            await run_concurrently(
                hosts[name].run_step(structs.replace(step, generators=own_plans))
                for name, own_plans in plans.items()
            )
            yield Testbed(
                self.target, list(hosts.values()), [hosts[name] for name in plans], self.database_url
            )


def _plan_generators(
    ranches: list[RanchPlan],
    traffic: Traffic,
    queue_addresses: list[tuple[str, int]],
    queue_key: str,
    fleet_key: bytes | None,
) -> StartGenerators:
    """A fleet with few cells leaves the last of `queue_addresses` unused."""
    if fleet_key:
        traffic = replace(traffic, public_key=derive_signing_key(fleet_key).public_key)
    shares = split_ranches(ranches, len(queue_addresses))
    plans = [GeneratorPlan(index, share, queue_addresses[index]) for index, share in enumerate(shares)]
    return StartGenerators(plans, sum(ranch.collar_count for ranch in ranches), traffic, queue_key)
