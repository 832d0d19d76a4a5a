"""Times the forecast of every herd of `cuesta bench`'s fleet, while all collars send their idle reports.

    python -m benchmarks.load.fleet_forecast [--collars 1000000] [--nodes 10] [--cores 16] [--timeout 1800]

`benchmarks.forecast` measures the accuracy instead, which needs a radio model.
"""

import argparse
import asyncio
import contextlib
import math
import time

import psutil
import uvloop

from cuesta.bench.plan import IDLE_INTERVAL_S, LoadPlan, Traffic
from cuesta.bench.run import BenchOptions, run_bench
from cuesta.bench.setups import LocalSetup
from cuesta.cli.simulation.bench import COLLARS_PER_GENERATOR
from cuesta.client.api import CuestaClient
from cuesta.schema.forecasts import ForecastRequest

SAMPLING_INTERVAL_S = 2.0


async def sample_cpu_times(cluster, cpu_times_s):
    """Keep the latest CPU time of each prediction process in `cpu_times_s`, by process id."""
    while True:
        for node in cluster.nodes:
            for process in node.list_processes():
                with contextlib.suppress(psutil.NoSuchProcess):
                    if "cuesta.forecast" in process.cmdline():
                        cpu_times_s[process.pid] = sum(process.cpu_times()[:2])
        await asyncio.sleep(SAMPLING_INTERVAL_S)


async def time_forecast(cluster):
    cpu_times_s = {}
    sampler = asyncio.create_task(sample_cpu_times(cluster, cpu_times_s))
    started_at = time.monotonic()
    try:
        async with CuestaClient(cluster.urls, cluster.secrets.admin_token) as client:
            forecast = await client.wait_for_forecast((await client.start_forecast(ForecastRequest())).id)
    finally:
        sampler.cancel()
        print(
            f"{time.monotonic() - started_at:.0f} s elapsed;",
            f"{len(cpu_times_s)} prediction processes used {sum(cpu_times_s.values()):.0f} s of CPU time",
            flush=True,
        )
    ranches = forecast.ranches
    print(
        f"{forecast.status}: {len(ranches)} ranches, {sum(ranch.is_late for ranch in ranches)} late;",
        f"{sum(ranch.collar_count for ranch in ranches)} collars covered,",
        f"{sum(ranch.unobserved_collar_count for ranch in ranches)} unobserved",
        flush=True,
    )


async def run_benchmark(arguments):
    async def measure_forecast(cluster, generators, started_at):
        await asyncio.sleep(started_at - time.monotonic())
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(time_forecast(cluster), arguments.timeout)
        bench.cancel()

    generator_count = math.ceil(arguments.collars / COLLARS_PER_GENERATOR)
    options = BenchOptions(
        collar_count=arguments.collars,
        seed=1,
        load=LoadPlan(
            [arguments.rate or arguments.collars / IDLE_INTERVAL_S], arguments.timeout, edit_rates=[0]
        ),
        traffic=Traffic(),
        setup=LocalSetup(arguments.nodes, 3, generator_count, arguments.cores, True, measure_forecast),
        warms_up=True,
    )
    bench = asyncio.create_task(run_bench(options, lambda description, elapsed_s: None))
    with contextlib.suppress(asyncio.CancelledError):
        await bench


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--collars", type=int, default=1_000_000)
    parser.add_argument("--nodes", type=int, default=10)
    parser.add_argument("--cores", type=int, default=16)
    parser.add_argument("--rate", type=int, help="Uplinks per second meanwhile. Default: the idle reports.")
    parser.add_argument("--timeout", type=int, default=1800, help="Of the forecast, in seconds.")
    uvloop.run(run_benchmark(parser.parse_args()))


if __name__ == "__main__":
    main()
