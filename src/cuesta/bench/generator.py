"""One load generator process. Arrivals are Poisson, and a latency is measured from the scheduled time."""

import asyncio
import contextlib
import gc
import math
import resource
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial
from http import HTTPStatus
from random import Random

from cuesta.bench import plan
from cuesta.bench.farmers import Farmers
from cuesta.bench.fleet import MAX_DOWNLINKS_PER_MINUTE, Device, Fleet
from cuesta.bench.http_pool import HttpPool
from cuesta.bench.plan import LoadPlan, RanchPlan, Target
from cuesta.bench.samples import OPERATIONS, Operation, Samples
from cuesta.client.api import CuestaClient
from cuesta.client.transport import ClientError
from cuesta.lorawan.duty_cycle import MINUTE_S
from cuesta.simulator.run.errors import SimulationError
from cuesta.simulator.run.queue_api import serve_queue_api
from cuesta.simulator.run.shared_clock import SharedClock
from cuesta.simulator.world.messages import QueueRequest, QueueResponse

TICK_S = 0.001
MAX_UPLINKS_PER_TICK = 50  # A generator that is behind must still read responses.
EXPIRY_INTERVAL_S = 0.25
FINAL_REPORT_ATTEMPTS = 30
# Of all generators. Opening a connection becomes slow once half of Linux's 28,000 ephemeral ports are in use.
MAX_CONNECTION_COUNT = 14_000
_EDITS_PER_UPLINK = (plan.PENDING_FRACTION / plan.EDIT_PERIOD_S / plan.HERD_SIZE) / (
    plan.WEBHOOKS_PER_COLLAR_SECOND / plan.COPY_COUNT
)


@dataclass
class GeneratorResult:
    samples: dict[Operation, Samples]
    failure_statuses: Counter[int]  # Of webhooks; 0 means no response.
    confirmation_count: int = 0
    cpu_time_s: float = 0.0


@dataclass(slots=True)
class _Uplink:
    device: Device
    version: int  # The active one that it reports.
    is_answered: bool = False
    failure_count: int = 0


def _create_result(started_at: float) -> GeneratorResult:
    return GeneratorResult({operation: Samples(started_at) for operation in OPERATIONS}, Counter())


class Generator:
    def __init__(
        self, ranch_plans: list[RanchPlan], total_collar_count: int, node_clock: SharedClock | None
    ) -> None:
        """`node_clock` is None for a cluster on its system clock. The fleet then runs in real time."""
        self._node_clock = node_clock
        gc.disable()  # A collection of the fleet's objects would be measured as the backend's latency.
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        self._stream = Random(ranch_plans[0].ranch_id)
        self._fleet = Fleet(ranch_plans, self._stream)
        self._transmitters = self._fleet.iterate_transmitters()
        self._total_collar_count = total_collar_count
        self._cleanup = contextlib.AsyncExitStack()
        self._result = _create_result(0.0)
        self._fleet_time = 0.0

    async def start_queue_api(self, key: str, address: tuple[str, int]) -> str:
        try:
            server = serve_queue_api("tts", key, self._update_queue, address)
            return await self._cleanup.enter_async_context(server)
        except OSError as error:
            raise SimulationError(f"cannot serve the queue API: {error.strerror}") from None

    async def register_fleet(self, target: Target) -> None:
        share = len(self._fleet.devices) / self._total_collar_count
        self._pool = HttpPool(target.urls, target.webhook_token, math.ceil(share * MAX_CONNECTION_COUNT))
        self._farmers = Farmers(CuestaClient(target.urls, target.admin_token), self._fleet, self._stream)
        await self._farmers.register_fleet()

    async def start_transfers(self, load: LoadPlan) -> None:
        """Fill each ranch's gateways at its own time within one minute, unmeasured.

        Otherwise all gateways would send their six downlinks at the start, and again together every minute.
        """
        self._paths = {
            ranch: b"/v1/webhooks/tts" + (f"/{ranch.ranch_id}".encode() if load.has_ranch_in_url else b"")
            for ranch in self._fleet.ranches
        }
        self._fleet_time = time.time() - (0 if self._node_clock else MINUTE_S)
        self._expiry_task = asyncio.create_task(self._expire_requests())
        for ranch in self._stream.sample(self._fleet.ranches, len(self._fleet.ranches)):
            self._fleet_time += MINUTE_S / len(self._fleet.ranches)
            pending = [device for device in ranch.devices if device.is_pending]
            for device in pending[: MAX_DOWNLINKS_PER_MINUTE * len(ranch.gateways)]:
                self._send_uplink(device, time.monotonic())
                await asyncio.sleep(3 * TICK_S)
        await self._wait_for_responses()

    async def generate_load(self, load: LoadPlan, started_at: float) -> GeneratorResult:
        """Run the phases of `load`. All processes of a machine share the monotonic clock of `started_at`."""
        self._result = _create_result(started_at)
        initial_cpu_time_s = time.process_time()
        async with asyncio.TaskGroup() as self._api_calls:
            for index, rate in enumerate(load.rates):
                phase_start = started_at + index * load.phase_duration_s
                await self._run_phase(rate, phase_start, phase_start + load.phase_duration_s)
            self._result.cpu_time_s = time.process_time() - initial_cpu_time_s
        await self._wait_for_responses()
        return self._result

    async def verify_fleet(self) -> list[str]:
        """Repeat each acknowledgement that got no 2xx, as the collar would, and then check every collar."""
        for _ in range(FINAL_REPORT_ATTEMPTS):
            devices = self._fleet.devices.values()
            unacknowledged = [d for d in devices if d.acknowledged_version < d.collar.flash.active.version]
            if not unacknowledged:
                break
            self._fleet_time += plan.TRANSFER_INTERVAL_S
            for device in unacknowledged:
                device.collar.reboot()  # Its next report is then a full one.
                self._send_uplink(device, time.monotonic())
                device.is_window_open = False
                await asyncio.sleep(TICK_S)
            await self._wait_for_responses()
        return await self._farmers.verify_fleet()

    async def _run_phase(self, rate: float, scheduled_at: float, end_time: float) -> None:
        rate_per_collar = rate / self._total_collar_count
        uplink_rate = rate_per_collar * len(self._fleet.devices) / plan.COPY_COUNT
        time_scale = rate_per_collar / plan.WEBHOOKS_PER_COLLAR_SECOND if self._node_clock else 1.0
        while scheduled_at < end_time:
            await asyncio.sleep(TICK_S if scheduled_at > time.monotonic() else 0)
            due_time = min(time.monotonic(), end_time)
            for _ in range(MAX_UPLINKS_PER_TICK):
                if scheduled_at > due_time:
                    break
                device = next(self._transmitters)
                self._send_uplink(device, scheduled_at)
                self._send_downlink(device, scheduled_at)
                self._draw_api_call(scheduled_at)
                interval_s = self._stream.expovariate(uplink_rate)
                scheduled_at += interval_s
                self._fleet_time += interval_s * time_scale

    def _send_uplink(self, device: Device, scheduled_at: float) -> None:
        device.uplink_scheduled_at = scheduled_at
        if self._node_clock:
            self._node_clock.set_time(device.herd.ranch.ranch_id, self._fleet_time, is_running=False)
        bodies = device.transmit_uplink(self._fleet_time, self._stream)
        on_end = partial(self._record_copy, _Uplink(device, device.reported_version))
        for body in bodies:
            self._pool.post(self._paths[device.herd.ranch], body, scheduled_at, on_end)

    def _send_downlink(self, device: Device, scheduled_at: float) -> None:
        if body := device.transmit_downlink(self._fleet_time):
            self._pool.post(self._paths[device.herd.ranch], body, scheduled_at, self._record_webhook)

    def _update_queue(self, request: QueueRequest) -> QueueResponse:
        device = self._fleet.devices.get(request.dev_eui)
        if device is None:
            return QueueResponse(404)
        device.queued_payload = request.items[0].payload if request.items else None
        if request.items:
            self._result.samples["enqueue"].record_success(device.uplink_scheduled_at, time.monotonic())
            self._send_downlink(device, time.monotonic())
        return QueueResponse(200)

    def _record_webhook(self, status: int, scheduled_at: float) -> None:
        if status == HTTPStatus.NO_CONTENT:
            self._result.samples["webhook"].record_success(scheduled_at, time.monotonic())
        else:
            self._result.samples["webhook"].record_failure(scheduled_at)
            self._result.failure_statuses[status] += 1

    def _record_copy(self, uplink: _Uplink, status: int, scheduled_at: float) -> None:
        self._record_webhook(status, scheduled_at)
        if status != HTTPStatus.NO_CONTENT:
            uplink.failure_count += 1
            if uplink.failure_count == plan.COPY_COUNT:
                self._result.samples["uplink"].record_failure(scheduled_at)
        elif not uplink.is_answered:
            uplink.is_answered = True
            self._result.samples["uplink"].record_success(scheduled_at, time.monotonic())
            if uplink.version > uplink.device.acknowledged_version:
                uplink.device.acknowledged_version = uplink.version
                self._result.confirmation_count += 1

    def _draw_api_call(self, scheduled_at: float) -> None:
        draw = self._stream.random() / _EDITS_PER_UPLINK
        if draw < 1:
            self._api_calls.create_task(self._time_call("edit", self._farmers.edit_random_herd, scheduled_at))
        elif draw < 1 + plan.READS_PER_EDIT:
            self._api_calls.create_task(
                self._time_call("read", self._farmers.read_random_status, scheduled_at)
            )

    async def _time_call(
        self, operation: Operation, call: Callable[[], Awaitable[None]], scheduled_at: float
    ) -> None:
        try:
            await call()
        except ClientError:
            self._result.samples[operation].record_failure(scheduled_at)
        else:
            self._result.samples[operation].record_success(scheduled_at, time.monotonic())

    async def _expire_requests(self) -> None:
        while True:
            await asyncio.sleep(EXPIRY_INTERVAL_S)
            self._pool.expire_requests()

    async def _wait_for_responses(self) -> None:
        while not self._pool.is_idle:  # noqa: ASYNC110 - An event would add work to every response.
            await asyncio.sleep(EXPIRY_INTERVAL_S)
        for device in self._fleet.devices.values():
            device.is_window_open = False
