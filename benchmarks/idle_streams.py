"""Measures the CPU time of a cluster with and without idle event streams, which reconnect as they end.

Usage, in the repository root: python -m benchmarks.idle_streams [STREAM_COUNT [RANCH_COUNT]]
"""

import asyncio
import contextlib
import random
import resource
import sys
import tempfile
from collections import Counter
from pathlib import Path
from urllib.parse import urlsplit

import psutil

from cuesta.client.api import CuestaClient
from cuesta.cluster.local import ClusterConfig, LocalCluster
from cuesta.schema.ranches import RanchRequest

STREAM_DURATION_S = 30


async def hold_streams(url, ranch_id, token, statuses):
    await asyncio.sleep(random.uniform(0, STREAM_DURATION_S))
    request = f"GET /v1/ranches/{ranch_id}/events/stream HTTP/1.1\r\nHost: cuesta\r\n"
    request += f"Authorization: Bearer {token}\r\nConnection: close\r\n\r\n"
    while True:
        reader, writer = await asyncio.open_connection(*urlsplit(url).netloc.split(":"))
        with contextlib.closing(writer):
            writer.write(request.encode())
            statuses[(await reader.read()).split()[1].decode()] += 1
        await asyncio.sleep(1)


async def measure_cores():
    def read_cpu_times():
        times = {}
        for process in psutil.Process().children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess):
                times[process.pid] = sum(process.cpu_times()[:2])
        return times

    before = read_cpu_times()
    await asyncio.sleep(STREAM_DURATION_S)
    return sum(time_s - before.get(pid, 0) for pid, time_s in read_cpu_times().items()) / STREAM_DURATION_S


async def main(stream_count=4000, ranch_count=400):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory() as directory:
        async with (
            LocalCluster(ClusterConfig(Path(directory))) as cluster,
            CuestaClient(cluster.urls, cluster.secrets.admin_token) as client,
        ):
            tokens = {}
            for ranch_id in (f"ranch-{index}" for index in range(ranch_count)):
                await client.select_ranch(ranch_id).put_ranch(RanchRequest())
                tokens[ranch_id] = (await client.select_ranch(ranch_id).create_token("Ana")).token
            idle_cores, statuses = await measure_cores(), Counter()
            tasks = [
                asyncio.create_task(hold_streams(random.choice(cluster.urls), *entry, statuses))
                for entry in random.choices(list(tokens.items()), k=stream_count)
            ]
            await asyncio.sleep(STREAM_DURATION_S)
            cores = await measure_cores()
            for task in tasks:
                task.cancel()
    print(
        f"{stream_count:,} streams: {cores:.2f} cores, {idle_cores:.2f} without. Statuses: {dict(statuses)}"
    )


if __name__ == "__main__":
    asyncio.run(main(*map(int, sys.argv[1:])))
