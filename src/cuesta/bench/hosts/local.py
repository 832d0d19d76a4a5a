"""Performs the steps of a run on this machine, with one process for each load generator."""

import asyncio
import contextlib
import time
from functools import partial

from cuesta.bench.generator import Generator
from cuesta.bench.group_generator import GroupGenerator
from cuesta.bench.hosts import messages
from cuesta.bench.hosts.messages import Reply, Step
from cuesta.simulator.measurement.intervals import GENERATOR_ROLE
from cuesta.simulator.measurement.machine import MachineMonitor
from cuesta.simulator.run.gateway_broker import get_broker_address
from cuesta.simulator.run.shared_clock import SharedClock
from cuesta.simulator.run.worker_process import WorkerPool, start_worker_pool


class LocalHost:
    """`node_clock` is None for a cluster on its system clock."""

    def __init__(
        self,
        monitor: MachineMonitor,
        node_clock: SharedClock | None = None,
        generator_type: type[Generator] = Generator,
    ) -> None:
        self.name = monitor.host
        self.pool = WorkerPool[Generator]([])
        self._monitor = monitor
        self._node_clock = node_clock
        self._generator_type = generator_type
        self._cleanup = contextlib.AsyncExitStack()

    async def aclose(self) -> None:
        await self._cleanup.aclose()

    async def run_step(self, step: Step) -> Reply:
        match step:
            case messages.StartGenerators():
                return await self._start_generators(step)
            case messages.RegisterFleet(target):
                await self.pool.call_all(self._generator_type.register_fleet, target)
            case messages.StartWarmUp(is_whole_fleet):
                await self.pool.call_all(self._generator_type.start_warm_up, is_whole_fleet)
            case messages.FinishWarmUp(is_whole_fleet):
                await self.pool.call_all(self._generator_type.finish_warm_up, is_whole_fleet)
            case messages.CollectBacklog(duration_s):
                await self.pool.call_all(self._generator_type.collect_backlog, duration_s)
            case messages.GenerateLoad(load, delay_s):
                started_at = time.monotonic() + delay_s
                return Reply(
                    results=await self.pool.call_all(self._generator_type.generate_load, load, started_at)
                )
            case messages.VerifyFleet():
                parts = await self.pool.call_all(self._generator_type.verify_fleet)
                return Reply(violations=[violation for part in parts for violation in part])
            case messages.TakeSnapshot():
                return Reply(snapshot=await asyncio.to_thread(self._monitor.take_snapshot))
        return Reply()

    async def _start_generators(self, step: messages.StartGenerators) -> Reply:
        traffic = step.traffic
        if traffic.group_fraction:
            self._generator_type = GroupGenerator
        factories = [
            partial(self._generator_type, plan.ranches, step.total_collar_count, traffic, self._node_clock)
            for plan in step.generators
        ]
        self.pool = await self._cleanup.enter_async_context(start_worker_pool(list(factories)))
        reply = Reply()
        for plan, process in zip(step.generators, self.pool.processes, strict=True):
            pid = await process.call(Generator.get_pid)
            self._monitor.generator_names[pid] = f"{GENERATOR_ROLE}-{plan.index}"
            self._cleanup.callback(self._monitor.generator_names.pop, pid)
            reply.queue_urls.append(
                await process.call(Generator.start_queue_api, step.queue_key, plan.queue_address)
            )
            if traffic.needs_broker:
                address = get_broker_address(plan.queue_address)
                reply.broker_urls.append(
                    await process.call(Generator.start_gateway_broker, step.queue_key, address)
                )
        return reply
