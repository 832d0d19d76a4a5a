"""The API requests that concern the whole cluster, and not one generator's share of the fleet."""

import asyncio
import time

import msgspec
from msgspec import Struct

from cuesta.bench.plan import HERD_SIZE, RELEASE_INTERVAL_S, Target
from cuesta.client.transport import ClientError, Request, RetryPolicy, Transport
from cuesta.simulator.measurement.samples import Samples

_SETTLING_TIME_S = 3.0  # Above the interval at which the backend reconsiders its placement.
_MAX_SETTLING_TIME_S = 90.0
_FENCE = {"type": "Polygon", "coordinates": [[[0, 0], [0.01, 0], [0.01, 0.01], [0, 0.01], [0, 0]]]}


class _Node(Struct):
    ranch_count: int


class _NodePage(Struct):
    items: list[_Node]


class Operator:
    def __init__(self, target: Target, seed: int, release_rate: int) -> None:
        self._transport = Transport(target.urls, target.admin_token, RetryPolicy(), None)
        self._seed = seed
        self._ranch_paths = [f"/ranches/bench{seed}-release-{index}" for index in range(release_rate)]

    async def aclose(self) -> None:
        await self._transport.close()

    async def create_release_ranches(self) -> None:
        """Create ranches whose collars never report, so that releasing them does not change the traffic."""
        for ranch_index, path in enumerate(self._ranch_paths):
            prefix = f"02{self._seed:04X}FFFF{ranch_index:03X}"
            collars = [{"dev_eui": f"{prefix}{index:03X}", "herd_id": "herd"} for index in range(HERD_SIZE)]
            await self._call_api("PUT", path, {"name": f"Emergency releases {self._seed}-{ranch_index}"})
            await self._call_api("POST", f"{path}/collars", {"collars": collars})
            await self._call_api("POST", f"{path}/edits", {"herd_id": "herd", "geometry": _FENCE})

    async def wait_for_placement(self) -> None:
        """Wait until ranches no longer move between the nodes."""
        deadline = time.monotonic() + _MAX_SETTLING_TIME_S
        previous_nodes = None
        while time.monotonic() < deadline:
            nodes = msgspec.json.decode(await self._call_api("GET", "/nodes", None), type=_NodePage).items
            if len(nodes) == 1 or nodes == previous_nodes:
                return
            previous_nodes = nodes
            await asyncio.sleep(_SETTLING_TIME_S)

    async def measure_releases(self, started_at: float, duration_s: int) -> Samples:
        """Time each emergency release from its first attempt until it is saved."""
        samples = Samples(started_at)
        async with asyncio.TaskGroup() as tasks:
            for index, path in enumerate(self._ranch_paths):
                first_time = started_at + RELEASE_INTERVAL_S * index / len(self._ranch_paths)
                tasks.create_task(self._repeat_release(path, samples, first_time, started_at + duration_s))
        return samples

    async def _repeat_release(self, path: str, samples: Samples, first_time: float, end_time: float) -> None:
        await asyncio.sleep(first_time - time.monotonic())
        while (sent_at := max(first_time, time.monotonic())) < end_time:
            try:
                await self._call_api("POST", f"{path}/release", {})
                samples.record_success(sent_at, time.monotonic())
                await self._call_api("POST", f"{path}/release/undo", {})
            except ClientError:
                samples.record_failure(sent_at)
            await asyncio.sleep(sent_at + RELEASE_INTERVAL_S - time.monotonic())

    async def _call_api(self, method: str, path: str, body: object) -> bytes:
        content = None if body is None else msgspec.json.encode(body)
        return await self._transport.send_request(Request(method, f"/v1{path}", {}, content))
