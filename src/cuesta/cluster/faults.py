"""Faults on the real processes and connections of a local cluster."""

from dataclasses import dataclass
from typing import Literal

from cuesta.cluster.network.topology import Network
from cuesta.cluster.services.service import Service
from cuesta.cluster.tasks import run_concurrently

FaultAction = Literal["kill", "pause", "partition", "wipe"]
FaultTarget = Literal["backend", "database_primary", "database_replica", "machine"]


@dataclass(frozen=True)
class Fault:
    action: FaultAction
    target: FaultTarget
    index: int
    """The index of the affected backend node, database node or machine."""
    services: tuple[Service, ...]


async def apply_fault(fault: Fault, network: Network) -> None:
    if fault.action == "partition":
        await network.isolate_services(fault.services)
        return
    # Services are paused before a kill too, so that the services of a machine fail together.
    for service in fault.services:
        service.pause()
    if fault.action == "kill":
        await run_concurrently(service.kill() for service in fault.services)
    elif fault.action == "wipe":
        await run_concurrently(service.wipe() for service in fault.services)


async def revert_fault(fault: Fault, network: Network) -> None:
    if fault.action == "partition":
        await network.reconnect_services(fault.services)
    elif fault.action == "pause":
        for service in fault.services:
            service.resume()
    else:
        await run_concurrently(service.start() for service in fault.services)
