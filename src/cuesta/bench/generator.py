"""One load generator process. Arrivals are Poisson, and a latency is measured from the scheduled time."""

import asyncio
import contextlib
import gc
import math
import os
import resource
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial
from http import HTTPStatus
from random import Random

from msgspec import structs

from cuesta.bench import plan
from cuesta.bench.backlog import Backlog
from cuesta.bench.farmers import Farmers
from cuesta.bench.first_reads import FirstReads
from cuesta.bench.fleet import Device, Fleet
from cuesta.bench.gateway_reports import GatewayReports
from cuesta.bench.http_pool import HttpPool
from cuesta.bench.network_server import NetworkServer
from cuesta.bench.networks import create_networks
from cuesta.bench.plan import LoadPlan, RanchPlan, Target, Traffic
from cuesta.bench.results import GeneratorResult
from cuesta.client.transport import ClientError, RetryPolicy, Transport
from cuesta.cluster.tasks import run_concurrently
from cuesta.integrations.dialect import Dialect
from cuesta.simulator.measurement.consoles import MAX_OPENING_COUNT, Consoles
from cuesta.simulator.measurement.samples import OPERATIONS, Operation, Samples
from cuesta.simulator.run.errors import SimulationError
from cuesta.simulator.run.gateway_broker import serve_gateway_broker
from cuesta.simulator.run.queue_api import serve_queue_api
from cuesta.simulator.run.shared_clock import SharedClock
from cuesta.simulator.world.messages import MulticastRequest, QueueRequest, QueueResponse

TICK_S = 0.001
MAX_UPLINKS_PER_TICK = 50  # A generator that is behind must still read responses.
EXPIRY_INTERVAL_S = 0.25
WARM_UP_CONCURRENCY = 1000  # For all generators together.
FIRST_REPORT_ATTEMPTS = 3  # The warm-up saturates the nodes, so some of its reports are shed.
FINAL_REPORT_ATTEMPTS = 30
# For all generators together. Opening a connection becomes slow once half of Linux's 28,000
# ephemeral ports are in use.
MAX_CONNECTION_COUNT = 14_000
_FULL_COLLECTION_THRESHOLD = 2**30
API_RETRY_POLICY = RetryPolicy(wait_for_queue=True)


@dataclass(slots=True)
class _Uplink:
    device: Device
    version: int  # The uplink acknowledges this version.
    is_escaped: bool
    is_answered: bool = False
    failure_count: int = 0


class Generator:
    def __init__(
        self,
        ranch_plans: list[RanchPlan],
        total_collar_count: int,
        traffic: Traffic,
        node_clock: SharedClock | None,
    ) -> None:
        """`node_clock` is None for a cluster on its system clock."""
        # A full collection traverses the fleet, and would be measured as the backend's latency.
        gc.set_threshold(*gc.get_threshold()[:2], _FULL_COLLECTION_THRESHOLD)
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        self._node_clock = node_clock
        self._traffic = traffic
        self._ranch_plans = ranch_plans
        self._random_generator = Random(ranch_plans[0].ranch_id)
        self._fleet = Fleet(ranch_plans, traffic, self._random_generator)
        self._reports = GatewayReports(self._fleet)
        self._server = NetworkServer(traffic, self._random_generator, self._reports)
        self._consoles = Consoles(self._random_generator)
        self._share = len(self._fleet.devices) / total_collar_count
        self._cleanup = contextlib.AsyncExitStack()
        self._next_api_call_s = 0.0  # On the fleet's clock.
        self._queue_delay_s = 0.0
        self._first_reads = FirstReads()

    async def get_pid(self) -> int:
        return os.getpid()

    async def start_queue_api(self, key: str, address: tuple[str, int]) -> str:
        dialect = self._traffic.dialect
        url = await self._start_server(
            serve_queue_api(dialect, key, self._update_queue, address, self._request_multicast), address
        )
        self._server_access = {"url": url, "key": key}
        return url

    async def start_gateway_broker(self, password: str, address: tuple[str, int]) -> str:
        host, port = address
        url = self._server_access["gateway_broker_url"] = await self._start_server(
            serve_gateway_broker(password, self._request_multicast, port, host, self._reports.subscriptions),
            address,
        )
        return url

    async def _start_server(
        self, server: contextlib.AbstractAsyncContextManager[str], address: tuple[str, int]
    ) -> str:
        try:
            return await self._cleanup.enter_async_context(server)
        except (OSError, RuntimeError) as error:  # gRPC raises the latter.
            raise SimulationError(f"cannot listen on {address[0]}:{address[1]}: {error}") from None

    async def register_fleet(self, target: Target) -> None:
        self._pool = HttpPool(
            target.webhook_urls, target.webhook_token, math.ceil(self._share * MAX_CONNECTION_COUNT)
        )
        self._backlog = Backlog(target, self._share)
        # A transport keeps to its first URL while that answers.
        self._api_urls = Random(self._ranch_plans[0].ranch_id).sample(target.urls, len(target.urls))
        transport = Transport(self._api_urls, target.admin_token, API_RETRY_POLICY, None)
        self._farmers = Farmers(transport, self._fleet, self._random_generator)
        if network_count := math.ceil(self._share * self._traffic.network_count):
            ranches = zip(self._ranch_plans, self._fleet.ranches, strict=True)
            await create_networks(target, self._traffic, self._server_access, ranches, network_count)
        await self._farmers.register_fleet()
        self._periodic_task = asyncio.create_task(self._run_periodic_work())

    async def start_warm_up(self, is_whole_fleet: bool) -> None:
        """Let one collar of each herd report, or all of them. A backend in service has heard them before."""
        await self._farmers.save_pending_edits(self._traffic.pending_fraction)
        self._fleet.start_reports()
        devices = list(self._fleet.devices.values())
        if not is_whole_fleet:
            devices = list({device.herd: device for device in devices}.values())
        await self._send_unmeasured_reports(devices)

    async def finish_warm_up(self, is_whole_fleet: bool) -> None:
        """Let the collars that await a fence report again, because a new owner may not have heard them."""
        await self._open_consoles()
        if is_whole_fleet:
            devices = self._fleet.devices.values()
            await self._send_unmeasured_reports([device for device in devices if device.herd.latest_edit_id])

    async def _open_consoles(self) -> None:
        ranches = zip(self._fleet.ranches, self._ranch_plans, strict=True)

        async def open_remaining_consoles() -> None:  # The calls share the iterator.
            for ranch, ranch_plan in ranches:
                if count := ranch_plan.console_count:
                    token = await self._farmers.create_token(ranch)
                    await self._consoles.open_consoles(self._api_urls, token, ranch.ranch_id, count)

        await run_concurrently(open_remaining_consoles() for _ in range(MAX_OPENING_COUNT))

    async def _send_unmeasured_reports(self, devices: list[Device]) -> None:
        self._start_measurement(time.monotonic())
        self._random_generator.shuffle(devices)
        for _ in range(FIRST_REPORT_ATTEMPTS):
            uplinks = []
            for device in devices:
                if not device.frame_counter:
                    self._first_reads.expect_read(device.collar.dev_eui)
                uplinks.append(self._send_uplink(device, time.monotonic()))
                # An item then leaves with the first measured uplink. Behind ChirpStack, the nodes would
                # conclude that enqueues are late, and write eight items ahead of each uplink.
                if self._traffic.dialect == Dialect.TTS:
                    device.open_window = None
                while self._count_unfinished_uplinks() > self._share * WARM_UP_CONCURRENCY:  # noqa: ASYNC110
                    await asyncio.sleep(TICK_S)
            await self._wait_for_responses()
            devices = [uplink.device for uplink in uplinks if not uplink.is_answered]

    def _count_unfinished_uplinks(self) -> int:
        return max(self._pool.unanswered_count, self._first_reads.count_expected_reads())

    async def collect_backlog(self, duration_s: int) -> None:
        """Let the collars report for `duration_s` of the fleet's time, and keep the webhooks."""
        fleet = self._fleet
        end_s = fleet.time_s + duration_s
        while fleet.time_s < end_s:
            device = fleet.pop_transmitter()
            now = self._publish_time(device)
            payload, _, _ = device.build_report(now, self._random_generator)
            path, bodies = self._server.receive_uplink(device, payload, now)
            self._backlog.webhooks += [(path, body, device.herd.ranch.webhook_token) for body in bodies]
            device.open_window = None
            fleet.schedule_report(device)
        self._next_api_call_s = fleet.time_s

    async def set_queue_delay(self, delay_s: float) -> None:
        """Delay the responses of the queue API, like a slow network server."""
        self._queue_delay_s = delay_s

    def _start_measurement(self, started_at: float) -> None:
        self._result = GeneratorResult({operation: Samples(started_at) for operation in OPERATIONS}, {})
        self._align_clock(started_at)

    def _align_clock(self, started_at: float) -> None:
        self._fleet.epoch = time.time() + started_at - time.monotonic()

    async def generate_load(self, load: LoadPlan, started_at: float) -> GeneratorResult:
        """Run the phases of `load`. All processes of a machine share the monotonic clock of `started_at`."""
        self._start_measurement(started_at)
        gc.freeze()  # Python's incremental collector ignores the threshold.
        if load.edit_rates:
            self._next_api_call_s = math.inf
        async with self._consoles.measure_consoles(self._result.samples["console"]):
            async with asyncio.TaskGroup() as self._api_calls:
                if load.backlog_at_s is not None:
                    times = started_at + load.backlog_at_s, started_at + load.duration_s
                    self._api_calls.create_task(
                        self._backlog.send_webhooks(self._result.samples["backlog"], *times)
                    )
                for index in range(len(load.rates)):
                    await self._measure_phase(load, index, started_at + index * load.phase_duration_s)
            await self._wait_for_responses()
        return self._result

    async def _measure_phase(self, load: LoadPlan, index: int, start_time: float) -> None:
        end_time = start_time + load.phase_duration_s
        if edit_rate := load.edit_rates and load.edit_rates[index]:
            self._api_calls.create_task(self._send_api_calls(edit_rate * self._share, start_time, end_time))
        initial_cpu_time_s = time.process_time()
        if rate := load.rates[index]:
            await self._run_phase(rate, start_time, end_time)
        cpu_cores = (time.process_time() - initial_cpu_time_s) / load.phase_duration_s
        self._result.max_cpu_cores = max(self._result.max_cpu_cores, cpu_cores)

    async def verify_fleet(self) -> list[str]:
        """Repeat each acknowledgement that got no 2xx, as the collar would, and then check every collar."""
        for _ in range(FINAL_REPORT_ATTEMPTS):
            devices = self._fleet.devices.values()
            unacknowledged = [d for d in devices if d.acknowledged_version < d.collar.flash.active.version]
            if not unacknowledged:
                break
            self._fleet.time_s += plan.IDLE_INTERVAL_S
            for device in unacknowledged:
                device.collar.reboot()  # Its next report then has the receipt.
                self._send_uplink(device, time.monotonic())
                device.open_window = None
                await asyncio.sleep(TICK_S)
            await self._wait_for_responses()
        return await self._farmers.verify_fleet()

    async def _run_phase(self, rate: float, scheduled_at: float, end_time: float) -> None:
        uplink_rate = rate * self._share / self._traffic.copy_count
        while scheduled_at < end_time:
            await asyncio.sleep(TICK_S if scheduled_at > time.monotonic() else 0)
            self._result.max_lag_s = max(self._result.max_lag_s, time.monotonic() - scheduled_at)
            due_time = min(time.monotonic(), end_time)
            for _ in range(MAX_UPLINKS_PER_TICK):
                if scheduled_at > due_time:
                    break
                self._send_report(self._fleet.pop_transmitter(), scheduled_at)
                if self._fleet.time_s >= self._next_api_call_s:
                    self._start_due_api_call(scheduled_at)
                scheduled_at += self._random_generator.expovariate(uplink_rate)

    def _publish_time(self, device: Device) -> float:
        """Return the time of an event of `device` on the clock of the nodes. A shared clock is set to it."""
        if self._node_clock is None:
            return time.time()
        now = self._fleet.epoch + self._fleet.time_s
        self._node_clock.set_time(device.herd.ranch.ranch_id, now, is_running=False)
        return now

    def _send_report(self, device: Device, scheduled_at: float) -> None:
        self._send_uplink(device, scheduled_at)
        self._fleet.schedule_report(device)
        if device.queue:
            self._send_downlink(device, scheduled_at)

    def _send_uplink(self, device: Device, scheduled_at: float) -> _Uplink:
        device.uplink_scheduled_at, now = scheduled_at, self._publish_time(device)
        payload, version, is_escaped = device.build_report(now, self._random_generator)
        uplink = _Uplink(device, version, is_escaped)
        on_end = partial(self._record_copy, uplink)
        target, bodies = self._server.receive_uplink(device, payload, now)
        for body in bodies:
            self._pool.post(target, body, scheduled_at, on_end, device.herd.ranch.webhook_token)
        return uplink

    def _send_downlink(self, device: Device, scheduled_at: float) -> None:
        if sent_event := self._server.transmit_downlink(device, self._publish_time(device)):
            target, (body,) = sent_event
            self._pool.post(target, body, scheduled_at, self._record_webhook, device.herd.ranch.webhook_token)
            self._fleet.schedule_report(device)

    def _update_queue(self, request: QueueRequest) -> QueueResponse:
        device = self._fleet.devices.get(request.dev_eui)
        if device is None:
            return QueueResponse(404)
        if request.reads_counter:
            self._first_reads.record_read(request.dev_eui)
            return QueueResponse(200, downlink_counter=device.downlink_counter)
        response = self._server.update_queue(device, request)
        self._result.queue_request_count += 1
        if request.items:
            self._result.samples["enqueue"].record_success(device.uplink_scheduled_at, time.monotonic())
            self._send_downlink(device, time.monotonic())
        return structs.replace(response, delay_s=self._queue_delay_s)

    def _request_multicast(self, request: MulticastRequest) -> QueueResponse:
        return QueueResponse(404)

    def _record_webhook(self, status: int, scheduled_at: float) -> None:
        if status == HTTPStatus.NO_CONTENT:
            self._result.samples["webhook"].record_success(scheduled_at, time.monotonic())
        else:
            self._result.samples["webhook"].record_failure(scheduled_at)
            self._result.failure_statuses[status] = self._result.failure_statuses.get(status, 0) + 1

    def _record_copy(self, uplink: _Uplink, status: int, scheduled_at: float) -> None:
        self._record_webhook(status, scheduled_at)
        # A collar repeats its receipt, which is no longer new once any of those uplinks has succeeded.
        is_new = uplink.is_escaped or uplink.version > uplink.device.acknowledged_version
        operations: tuple[Operation, ...] = ("uplink", "receipt") if is_new else ("uplink",)
        if status != HTTPStatus.NO_CONTENT:
            uplink.failure_count += 1
            if uplink.failure_count == self._traffic.copy_count:
                for operation in operations:
                    self._result.samples[operation].record_failure(scheduled_at)
        elif not uplink.is_answered:
            uplink.is_answered = True
            for operation in operations:
                self._result.samples[operation].record_success(scheduled_at, time.monotonic())
            if uplink.version > uplink.device.acknowledged_version:
                self._record_receipt(uplink.device, uplink.version, scheduled_at)

    def _record_receipt(self, device: Device, version: int, scheduled_at: float) -> None:
        device.acknowledged_version = version
        self._result.confirmation_count += 1
        self._consoles.expect_receipt(
            device.herd.ranch.ranch_id, device.collar.dev_eui, version, scheduled_at
        )

    async def _send_api_calls(self, edit_rate: float, scheduled_at: float, end_time: float) -> None:
        while (scheduled_at := scheduled_at + self._draw_call_interval_s(edit_rate)) < end_time:
            await asyncio.sleep(scheduled_at - time.monotonic())
            self._start_api_call(scheduled_at)

    def _start_due_api_call(self, scheduled_at: float) -> None:
        """Start the call that is due on the fleet's clock, and schedule the next."""
        self._next_api_call_s += self._draw_call_interval_s(
            plan.EDITS_PER_HERD_SECOND * len(self._fleet.herds)
        )
        self._start_api_call(scheduled_at)

    def _draw_call_interval_s(self, edit_rate: float) -> float:
        return self._random_generator.expovariate((1 + plan.READS_PER_EDIT) * edit_rate)

    def _start_api_call(self, scheduled_at: float) -> None:
        if self._random_generator.randrange(1 + plan.READS_PER_EDIT):
            call = self._time_call("read", self._farmers.read_random_status, scheduled_at)
        else:
            call = self._time_call("edit", self._farmers.edit_random_herd, scheduled_at)
        self._api_calls.create_task(call)

    async def _time_call(
        self, operation: Operation, call: Callable[[], Awaitable[None]], scheduled_at: float
    ) -> None:
        try:
            await call()
        except ClientError:
            self._result.samples[operation].record_failure(scheduled_at)
        else:
            self._result.samples[operation].record_success(scheduled_at, time.monotonic())

    async def _run_periodic_work(self) -> None:
        while True:
            await asyncio.sleep(EXPIRY_INTERVAL_S)
            self._pool.expire_requests()
            self._backlog.pool.expire_requests()
            if self._reports.subscriptions:
                self._reports.publish_due_statistics()

    async def _wait_for_responses(self) -> None:
        # An event would add work to every response.
        while not (self._pool.is_idle and self._backlog.pool.is_idle):  # noqa: ASYNC110
            await asyncio.sleep(EXPIRY_INTERVAL_S)
        for device in self._fleet.devices.values():
            device.open_window = None
