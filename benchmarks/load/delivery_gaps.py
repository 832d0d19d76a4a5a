"""Runs `cuesta bench` with this script's options on a running cluster, and also measures its delivery gaps.

    python -m benchmarks.load.delivery_gaps --url URL... --webhook-url URL --queue-url URL --duration SECONDS

On each of 24 further ranches, a pending collar reports every 250 ms. A gap is the time between two enqueues
of one ranch.
"""

import asyncio
import importlib
import itertools
import os
import time
from collections import defaultdict
from pathlib import Path

import typer

from cuesta.bench import run
from cuesta.bench.generator import Generator
from cuesta.cli.simulation.bench import bench
from cuesta.client.api import CuestaClient
from cuesta.schema.collars import CollarRegistration
from cuesta.schema.edits import EditRequest
from cuesta.schema.ranches import RanchRequest
from cuesta.simulator.run.probe_uplinks import build_probe_uplink
from cuesta.simulator.run.probes import PROBE_INTERVAL_S
from cuesta.simulator.scenario_loading import load_scenario
from cuesta.simulator.world.messages import QueueResponse

RANCH_COUNT = 24  # With this many ranches, each of four nodes owns one, except once in 250 runs.
COLLAR_COUNT = 1200
FIRST_REPORT_INTERVAL_S = 0.001
REPORTED_GAP_S = 1.0
FENCE = {"type": "Polygon", "coordinates": [[[0, 0], [0.01, 0], [0.01, 0.01], [0, 0.01], [0, 0]]]}


def format_dev_eui(ranch_index, serial):
    return f"02CF{ranch_index:04X}{serial:08X}"


class ProbingGenerator(Generator):
    async def register_fleet(self, target):
        self._enqueue_times = defaultdict(list)
        self._ticks = itertools.count(COLLAR_COUNT)
        self._scenario = load_scenario("dawn")
        await super().register_fleet(target)
        async with CuestaClient(target.urls, target.admin_token) as client:
            for index in range(RANCH_COUNT):
                ranch = client.select_ranch(f"probe-{index}")
                await ranch.put_ranch(RanchRequest(name="Probe", queue_limit=COLLAR_COUNT))
                await ranch.register_collars(
                    CollarRegistration(dev_eui=format_dev_eui(index, serial), herd_id="herd")
                    for serial in range(COLLAR_COUNT)
                )
                # The downlink of a collar that was never heard would wait for the database.
                for serial in range(COLLAR_COUNT):
                    self._send_probe(index, serial, 0)
                    await asyncio.sleep(FIRST_REPORT_INTERVAL_S)
                await ranch.save_edit(EditRequest(herd_id="herd", geometry=FENCE))

    async def _run_phase(self, rate, scheduled_at, end_time):
        probing = asyncio.create_task(self._send_probes())
        await super()._run_phase(rate, scheduled_at, end_time)
        probing.cancel()
        for index in range(RANCH_COUNT):
            times = [*self._enqueue_times[format_dev_eui(index, 0)[:8]], time.time()]
            for earlier, later in itertools.pairwise(times):
                if later - earlier > REPORTED_GAP_S:
                    start = time.strftime("%T", time.localtime(earlier))
                    print(f"{start} probe-{index}: no enqueue for {later - earlier:.1f} s", flush=True)
        print(f"{len(self._enqueue_times)} of {RANCH_COUNT} probe ranches got enqueues", flush=True)

    async def _send_probes(self):
        for tick in self._ticks:
            frame_counter, serial = divmod(tick, COLLAR_COUNT)
            for index in range(RANCH_COUNT):
                self._send_probe(index, serial, frame_counter)
            await asyncio.sleep(PROBE_INTERVAL_S)

    def _send_probe(self, ranch_index, serial, frame_counter):
        dev_eui = format_dev_eui(ranch_index, serial)
        webhook = build_probe_uplink(self._scenario, f"probe-{ranch_index}", dev_eui, frame_counter)
        path = f"/v1/webhooks/tts/{webhook.ranch_id}".encode()
        self._pool.post(path, webhook.body, time.monotonic(), lambda status, scheduled_at: None)

    def _update_queue(self, request):
        if request.dev_eui in self._fleet.devices:
            return super()._update_queue(request)
        if request.items:
            self._enqueue_times[request.dev_eui[:8]].append(time.time())
        return QueueResponse(200)


if __name__ == "__main__":
    # The generator's process imports its class by name.
    os.environ["PYTHONPATH"] = str(Path.cwd())
    run.Generator = importlib.import_module(__spec__.name).ProbingGenerator
    typer.run(bench)
