"""The API requests that concern the whole cluster, and not one generator's share of the fleet."""

import asyncio
import time

import msgspec
from msgspec import Struct

from cuesta.bench.plan import HERD_SIZE, RELEASE_INTERVAL_S, Target
from cuesta.bench.samples import Samples
from cuesta.client.transport import ClientError, Request, RetryPolicy, Transport

_SETTLING_TIME_S = 3.0  # This exceeds the interval at which the backend reconsiders its placement.
_MAX_SETTLING_TIME_S = 90.0
_FENCE = {"type": "Polygon", "coordinates": [[[0, 0], [0.01, 0], [0.01, 0.01], [0, 0.01], [0, 0]]]}


class _Node(Struct):
    ranch_count: int


class _NodePage(Struct):
    items: list[_Node]


class Operator:
    def __init__(self, target: Target, seed: int) -> None:
        self._transport = Transport(target.urls, target.admin_token, RetryPolicy(), None)
        self._seed = seed
        self._ranch_path = f"/ranches/bench{seed}-release"

    async def aclose(self) -> None:
        await self._transport.close()

    async def create_release_ranch(self) -> None:
        """Create a ranch whose collars never report, so that releasing them does not change the traffic."""
        collars = [
            {"dev_eui": f"02{self._seed:04X}FFFF{index:06X}", "herd_id": "herd"} for index in range(HERD_SIZE)
        ]
        await self._call_api("PUT", self._ranch_path, {"name": "Emergency releases"})
        await self._call_api("POST", f"{self._ranch_path}/collars", {"collars": collars})
        await self._call_api("POST", f"{self._ranch_path}/edits", {"herd_id": "herd", "geometry": _FENCE})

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
        await asyncio.sleep(started_at - time.monotonic())
        while (sent_at := time.monotonic()) < started_at + duration_s:
            try:
                await self._call_api("POST", f"{self._ranch_path}/release", {})
                samples.record_success(sent_at, time.monotonic())
                await self._call_api("POST", f"{self._ranch_path}/release/undo", {})
            except ClientError:
                samples.record_failure(sent_at)
            await asyncio.sleep(sent_at + RELEASE_INTERVAL_S - time.monotonic())
        return samples

    async def _call_api(self, method: str, path: str, body: object) -> bytes:
        content = None if body is None else msgspec.json.encode(body)
        return await self._transport.send_request(Request(method, f"/v1{path}", {}, content))
