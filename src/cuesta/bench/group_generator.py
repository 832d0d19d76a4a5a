"""A load generator whose collars have groups.

Bursts and windows have fixed times, so the load runs in real time and the fleet's size sets its rate. A
warm-up first lets the backend form the groups. If the nodes share the fleet's clock, it runs as fast as they
answer, and otherwise in real time too.
"""

import asyncio
import time
from math import inf

from cuesta.bench import plan
from cuesta.bench.fleet import Device
from cuesta.bench.generator import MAX_UPLINKS_PER_TICK, TICK_S, Generator
from cuesta.bench.group_radio import GroupRadio
from cuesta.bench.node_timers import NodeTimers
from cuesta.bench.plan import LoadPlan, RanchPlan, Traffic
from cuesta.reconciler.groups.sender import DECISION_LEAD_S
from cuesta.simulator.run.shared_clock import SharedClock
from cuesta.simulator.run.timers import serve_timers
from cuesta.simulator.world.messages import MulticastRequest, QueueResponse
from cuesta.simulator.world.network_server.multicast import TTS_MIN_LEAD_TIME_S

WARM_MEMBER_FRACTION = 0.99  # The warm-up ends one report after this many capable collars have heard a frame.
_WARMUP_STEP_S = 0.5  # The fleet's clock waits for the nodes at this interval, so that no frame is late.


class GroupGenerator(Generator):
    def __init__(
        self,
        ranch_plans: list[RanchPlan],
        total_collar_count: int,
        traffic: Traffic,
        node_clock: SharedClock | None,
    ) -> None:
        super().__init__(ranch_plans, total_collar_count, traffic, node_clock)
        self._radio = GroupRadio(self._fleet)
        self._timers = NodeTimers()
        self._wall_origin: float | None = None  # In real time, the monotonic time of the fleet's time 0.
        self._unmeasured_traffic: asyncio.Task[None] | None = None

    async def start_warm_up(self, is_whole_fleet: bool) -> None:
        fleet = self._fleet
        self._start_measurement(time.monotonic())
        fleet.epoch = time.time()
        fleet.start_reports()
        self._next_api_call_s = inf
        if self._node_clock:
            for ranch in fleet.ranches:
                address = self._node_clock.get_timer_address(ranch.ranch_id)
                self._cleanup.callback((await serve_timers(address, self._timers, fleet.epoch)).close)
        else:  # The fleet cannot pause, so it reports from now until the end of the load.
            self._wall_origin = time.monotonic() - (time.time() - fleet.epoch)
            self._unmeasured_traffic = asyncio.create_task(self._run_in_real_time(self._wall_origin, inf))
        capable_count = sum(device.collar.capabilities.has_signed_groups for device in fleet.devices.values())
        end_s: float = self._traffic.max_group_warm_up_s
        while fleet.time_s < end_s:
            await self._advance_warm_up()
            if len(self._radio.reached_devices) >= WARM_MEMBER_FRACTION * capable_count:
                end_s = min(end_s, fleet.time_s + 1.1 * plan.IDLE_INTERVAL_S)

    async def finish_warm_up(self, is_whole_fleet: bool) -> None:
        await self._open_consoles()
        await self._farmers.save_pending_edits(self._traffic.pending_fraction)

    async def _advance_warm_up(self) -> None:
        if self._unmeasured_traffic:
            for task in (await asyncio.wait([self._unmeasured_traffic], timeout=_WARMUP_STEP_S))[0]:
                task.result()
            return
        await self._run_events(self._fleet.time_s + _WARMUP_STEP_S)
        while not (self._pool.is_idle and self._timers.is_idle):  # noqa: ASYNC110
            await asyncio.sleep(TICK_S)

    def _align_clock(self, started_at: float) -> None:
        """The bursts are planned in Unix time, so the epoch must not change."""

    async def _measure_phase(self, load: LoadPlan, index: int, start_time: float) -> None:
        await asyncio.sleep(start_time - time.monotonic())
        if not load.edit_rates:
            self._next_api_call_s = self._fleet.time_s
        await super()._measure_phase(load, index, start_time)

    async def _run_phase(self, rate: float, scheduled_at: float, end_time: float) -> None:
        fleet = self._fleet
        if self._unmeasured_traffic:
            self._unmeasured_traffic.cancel()
        origin = self._wall_origin = self._wall_origin or scheduled_at - fleet.time_s
        if self._node_clock:
            for ranch in fleet.ranches:
                self._node_clock.set_time(ranch.ranch_id, fleet.epoch + time.monotonic() - origin)
        await self._run_in_real_time(origin, end_time)
        self._wall_origin = None
        self._result.group_member_count = len(self._radio.reached_devices)

    async def _run_in_real_time(self, origin: float, end_time: float) -> None:
        fleet = self._fleet
        while fleet.time_s < end_time - origin:
            await asyncio.sleep(TICK_S)
            until_s = min(time.monotonic(), end_time) - origin
            await self._run_events(until_s)
            self._result.max_lag_s = max(self._result.max_lag_s, time.monotonic() - origin - until_s)
            while fleet.time_s >= self._next_api_call_s:
                self._start_due_api_call(origin + self._next_api_call_s)

    async def _run_events(self, until_s: float) -> None:
        """Send the uplinks, expire the timers and transmit the group frames that are due by `until_s`."""
        fleet = self._fleet
        event_count = 0
        while (
            time_s := min(fleet.find_next_report_s(), self._timers.next_expiry_s, self._radio.next_frame_s)
        ) <= until_s:
            fleet.time_s = max(fleet.time_s, time_s)
            if time_s == self._radio.next_frame_s:
                self._result.group_fragment_count += self._radio.transmit_next_frame()
            elif time_s == self._timers.next_expiry_s:
                self._expire_timer(self._get_scheduled_time())
            else:
                self._send_report(fleet.pop_transmitter(), self._get_scheduled_time())
            event_count += 1
            if event_count % MAX_UPLINKS_PER_TICK == 0:
                await asyncio.sleep(0)
        fleet.time_s = max(fleet.time_s, until_s)

    def _get_scheduled_time(self) -> float:
        return time.monotonic() if self._wall_origin is None else self._wall_origin + self._fleet.time_s

    def _send_report(self, device: Device, scheduled_at: float) -> None:
        self._radio.open_windows(device)
        super()._send_report(device, scheduled_at)

    def _expire_timer(self, scheduled_at: float) -> None:
        samples = self._result.samples["timer"]
        task = self._timers.expire_next_timer()
        task.add_done_callback(lambda _: samples.record_success(scheduled_at, time.monotonic()))

    def _publish_time(self, device: Device) -> float:
        if self._wall_origin is None:
            return super()._publish_time(device)
        return self._fleet.epoch + self._fleet.time_s

    def _request_multicast(self, request: MulticastRequest) -> QueueResponse:
        if self._wall_origin is not None:
            window_at = self._wall_origin + request.transmit_at - self._fleet.epoch
            samples = self._result.samples["group_frame"]
            if window_at - time.monotonic() < TTS_MIN_LEAD_TIME_S:
                samples.record_failure(window_at - DECISION_LEAD_S)
                return QueueResponse(400, gateway_statuses=("TOO_LATE",))
            samples.record_success(window_at - DECISION_LEAD_S, time.monotonic())
        statuses = tuple(
            self._radio.schedule_frame(request, gateway_id) for gateway_id in request.gateway_ids
        )
        return QueueResponse(200, self._queue_delay_s, gateway_statuses=statuses)
