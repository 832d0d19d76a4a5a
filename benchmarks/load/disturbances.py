"""Faults to apply to the cluster of `cuesta bench`, and the time that it needs to recover from them."""

import asyncio
import contextlib
import os
import time

import psutil

from benchmarks.load.generator import DisturbedGenerator
from cuesta.bench.generator import Generator
from cuesta.cluster.tasks import run_concurrently
from cuesta.simulator.measurement import disruptions
from cuesta.simulator.measurement.disruptions import RECOVERED_SECOND_COUNT


async def pause_services(services, duration_s):
    for service in services:
        service.pause()
    await asyncio.sleep(duration_s)
    for service in services:
        service.resume()


async def pause_all_nodes(cluster, generators, duration_s):
    await pause_services(cluster.nodes, duration_s)


async def pause_one_node(cluster, generators, duration_s):
    await pause_services(cluster.nodes[:1], duration_s)


async def pause_ingress(cluster, generators, duration_s):
    await pause_services(cluster.ingresses, duration_s)


async def restart_ingress(cluster, generators, duration_s):
    """Restart the ingress. Its recovery time includes the time to start the program."""
    [ingress] = cluster.ingresses
    await ingress.kill()
    await asyncio.sleep(duration_s)
    own_cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, os.sched_getaffinity(cluster.nodes[0].pid))
    await ingress.start()
    os.sched_setaffinity(0, own_cpus)


async def kill_node(cluster, generators, duration_s):
    await cluster.inject_fault("kill", "backend")


async def pause_primary(cluster, generators, duration_s):
    """A paused primary is silent, like one that is cut off."""
    await pause_services([cluster.database.nodes[await cluster.database.find_primary()]], duration_s)


async def slow_database(cluster, generators, duration_s):
    """Let the primary run for 20 ms in every 500."""
    end_time = time.monotonic() + duration_s
    primary = cluster.database.nodes[await cluster.database.find_primary()]
    while (remaining_s := end_time - time.monotonic()) > 0:
        await pause_services([primary], min(0.48, remaining_s))
        await asyncio.sleep(0.02)


async def slow_network_server(cluster, generators, duration_s):
    await generators.call_all(Generator.set_queue_delay, 3.0)
    await asyncio.sleep(duration_s)
    await generators.call_all(Generator.set_queue_delay, 0.0)


async def send_copies(cluster, generators, duration_s):
    """Send each gateway's copy of an uplink, in the phases that begin within `duration_s`."""
    await generators.call_all(DisturbedGenerator.set_deduplication, False)
    await asyncio.sleep(duration_s)
    await generators.call_all(DisturbedGenerator.set_deduplication, True)


async def withhold_half_of_the_cpus(cluster, generators, duration_s):
    cpus = sorted(os.sched_getaffinity(cluster.nodes[-1].pid))
    set_affinity(cluster.services, cpus[: len(cpus) // 2])
    await asyncio.sleep(duration_s)
    set_affinity(cluster.services, cpus)


def set_affinity(services, cpus):
    for service in services:
        for process in service.list_processes():
            with contextlib.suppress(psutil.NoSuchProcess, ProcessLookupError):
                for thread in process.threads():
                    os.sched_setaffinity(thread.id, cpus)


async def run_schedule(schedule, cluster, generators, started_at):
    """Each entry of `schedule` has a function of this module, its start and its duration, in seconds."""

    async def run_entry(disturb, start_s, duration_s):
        await asyncio.sleep(started_at + start_s - time.monotonic())
        await disturb(cluster, generators, duration_s)

    await run_concurrently(
        run_entry(disturb, start_s, duration_s) for disturb, start_s, duration_s in schedule
    )


def measure_recovery_s(timeline, end_s):
    """Return the time from `end_s` to the first of three normal seconds, or None if the run has none."""
    is_normal = [disruptions.is_normal("webhook", second) for second in timeline[end_s:]]
    starts = range(len(is_normal) - RECOVERED_SECOND_COUNT + 1)
    return next((start for start in starts if all(is_normal[start : start + RECOVERED_SECOND_COUNT])), None)
