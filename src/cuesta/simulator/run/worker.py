"""The share of a run that one process performs: some cells, their queue API, farmers and status readers.

The coordinator calls `start_queue_api`, `start_gateway_broker`, `register_ranches` and `create_cells`, then
`run_until` any number of times, and finally `finish` and `check_segment`.
"""

import asyncio
import contextlib
import gc
from collections.abc import Callable, Coroutine
from functools import partial
from pathlib import Path
from typing import Any

from msgspec import Struct, structs

from cuesta.checker.history import Segment, read_segment
from cuesta.checker.promises import Verdict, check_history
from cuesta.cluster.network.ports import LOOPBACK_HOST
from cuesta.cluster.tasks import run_concurrently
from cuesta.domain.network_ids import DEFAULT_NETWORK_ID
from cuesta.schema.networks import NetworkRequest
from cuesta.simulator.run.access import BULK_RETRY, SINGLE_ATTEMPT, BackendAccess
from cuesta.simulator.run.cell_runner import CellRunner
from cuesta.simulator.run.clock import CellClock, CellLimiter
from cuesta.simulator.run.deferral import Deferral
from cuesta.simulator.run.deployment import build_network_request
from cuesta.simulator.run.errors import SimulationError
from cuesta.simulator.run.farmer import register_ranch
from cuesta.simulator.run.gateway_broker import get_broker_address, serve_gateway_broker
from cuesta.simulator.run.network_move import MovingSender, declare_shared_gateways
from cuesta.simulator.run.options import RealServer
from cuesta.simulator.run.queue_api import serve_queue_api
from cuesta.simulator.run.readers import poll_status, read_back_animals, read_back_ranch, wait_for_contacts
from cuesta.simulator.run.record_readers import read_back_records
from cuesta.simulator.run.recorder import Recorder
from cuesta.simulator.run.replay import Replayer
from cuesta.simulator.run.shared_clock import SharedClock
from cuesta.simulator.run.staff import Staff
from cuesta.simulator.run.timers import serve_timers
from cuesta.simulator.run.webhooks import WebhookSender
from cuesta.simulator.scenario import NetworkMoveSettings, Scenario
from cuesta.simulator.world.cell import Cell, RadioCell
from cuesta.simulator.world.context import CellContext
from cuesta.simulator.world.edit_plan import PlannedEdit
from cuesta.simulator.world.layout import CellLayout, RanchLayout
from cuesta.simulator.world.messages import GatewayStatistics, MulticastRequest, QueueRequest, QueueResponse
from cuesta.simulator.world.results import CellResult

FAST_WARMUP_DOWNLINKS_PER_MINUTE = 60
FAST_WARMUP_END_S = -60.0  # The nodes then reload the network's ranches.
_YOUNG_OBJECT_COUNT = 20_000  # Most of a webhook's objects are freed before a collection visits them.


class WorkerPlan(Struct, frozen=True):
    scenario: Scenario  # It has the settings of the one network that all of `layouts` are on.
    layouts: list[CellLayout]
    edits: list[PlannedEdit]
    segment_path: Path
    queue_api_key: str
    concurrent_cell_count: int  # This many accelerated cells may have requests outstanding at once.
    status_interval_s: float  # The mean time between this worker's reads from one node.
    replays_webhooks: bool
    real_server: RealServer | None
    node_clock: SharedClock | None  # None in real time, when the nodes read the system clock.
    network_id: str = DEFAULT_NETWORK_ID  # The network's id in the scenario.
    # The backend knows this worker's server under this id. None selects the nodes' variables.
    stored_network_id: str | None = None
    queue_address: tuple[str, int] = (LOOPBACK_HOST, 0)  # Port 0 selects a free one.


class WorkerResult(Struct, frozen=True):
    cells: list[CellResult]
    segment: Segment


class Worker:
    def __init__(self, plan: WorkerPlan) -> None:
        self._plan = plan
        self._ranches = [ranch for layout in plan.layouts for ranch in layout.ranches]
        self._recorder = Recorder(plan.segment_path, retains_webhooks=plan.replays_webhooks)
        self._resources = contextlib.AsyncExitStack()
        self._runners: list[CellRunner] = []
        self._runners_by_dev_eui: dict[str, CellRunner] = {}
        self._runners_by_gateway_id: dict[str, CellRunner] = {}
        self._readers: list[asyncio.Task[None]] = []
        self._stop_readers = asyncio.Event()
        self._clock_tasks: list[asyncio.Task[None]] = []
        self._limiter: CellLimiter | None = None
        self._replayer: Replayer | None = None
        self._queue_url = ""
        self._broker_url: str | None = None
        self._webhook_token: str | None = None  # None stands for that of the default network.

    async def start_queue_api(self) -> str:
        """Return the URL of the queue API for this worker's ranches."""
        if self._plan.real_server:
            return self._plan.real_server.url
        server = serve_queue_api(
            self._plan.scenario.network_server.dialect,
            self._plan.queue_api_key,
            self._update_queue,
            self._plan.queue_address,
            handle_multicast=self._request_multicast,
            list_statistics=self._list_statistics,
        )
        self._queue_url = await self._resources.enter_async_context(server)
        return self._queue_url

    async def start_gateway_broker(self) -> str | None:
        """Return the URL of the MQTT broker for this worker's ranches, if their network has one."""
        if self._plan.real_server:
            return self._plan.real_server.broker_url
        if self._plan.scenario.network_server.dialect != "chirpstack":
            return None
        host, port = get_broker_address(self._plan.queue_address)
        broker = serve_gateway_broker(self._plan.queue_api_key, self._request_multicast, port, host)
        self._broker_url = await self._resources.enter_async_context(broker)
        return self._broker_url

    async def register_ranches(self, access: BackendAccess) -> None:
        queue_limit = self._plan.scenario.backend.ranch_queue_limit
        async with access.create_client(BULK_RETRY) as client:
            if network_id := self._plan.stored_network_id:
                request = self._build_network_request()
                if self._plan.scenario.fast_warmup:
                    request = request.model_copy(
                        update={"max_downlinks_per_minute": FAST_WARMUP_DOWNLINKS_PER_MINUTE}
                    )
                self._webhook_token = (await client.networks.put_network(network_id, request)).webhook_token
                if self._webhook_token is None:
                    raise SimulationError(
                        f"network {network_id} exists already; start with an empty database"
                    )
            for ranch in self._ranches:
                created = await register_ranch(
                    client.select_ranch(ranch.ranch_id), ranch, queue_limit, network_id
                )
                self._recorder.record_ranch(ranch, created.queue_limit)

    async def create_cells(self, access: BackendAccess, epoch: float) -> None:
        """Create the cells, with stopped clocks. `epoch` is the Unix time of simulated time 0."""
        plan, recorder, self._epoch = self._plan, self._recorder, epoch
        sender = self._create_sender(self._select_token(access))
        self._resources.push_async_callback(sender.aclose)
        client = await self._resources.enter_async_context(access.create_client(SINGLE_ATTEMPT))
        staff = Staff(client)
        move_ranch = None
        if move := plan.scenario.network_move:
            sender, move_ranch = await self._prepare_move(access, sender, move)
        for layout in plan.layouts:
            edits = [edit for edit in plan.edits if edit.cell_index == layout.index]
            cell = await self._create_cell(layout, edits, access.fleet_key, epoch)
            runner = CellRunner(cell, layout, sender, partial(self._publish_time, layout, epoch), recorder)
            if clock := plan.node_clock:
                runner.deferral = Deferral.from_scenario(plan.scenario)
                for ranch in layout.ranches:
                    server = await serve_timers(clock.get_timer_address(ranch.ranch_id), runner.clock, epoch)
                    self._resources.callback(server.close)
            runner.start_farmers(client, plan.scenario, edits, epoch, staff)
            if move_ranch:
                for ranch in layout.ranches:
                    runner.clock.start_task(move_ranch(runner.clock, ranch))
            self._runners.append(runner)
            self._runners_by_dev_eui |= dict.fromkeys(runner.ranch_ids, runner)
            self._runners_by_gateway_id |= dict.fromkeys(runner.list_gateway_ids(), runner)
        self._readers = [
            asyncio.create_task(
                poll_status(
                    url,
                    access,
                    recorder,
                    self._ranches,
                    plan.status_interval_s,
                    self._stop_readers,
                )
            )
            for url in access.node_urls
        ]
        # A full collection of all collars would pause this process, and count as latency of the backend.
        gc.freeze()
        gc.set_threshold(_YOUNG_OBJECT_COUNT)

    async def run_until(self, until_s: float, *, is_accelerated: bool) -> None:
        """Return when every cell has reached `until_s` or has finished, or when a later call takes over."""
        await _cancel_tasks(self._clock_tasks)
        self._limiter = limiter = CellLimiter(self._plan.concurrent_cell_count) if is_accelerated else None
        runs = (runner.run_until(until_s, limiter) for runner in self._runners)
        self._clock_tasks = [asyncio.create_task(run_concurrently(runs))]
        await _join_tasks(self._clock_tasks)

    async def set_horizon(self, horizon_s: float) -> None:
        """Make the accelerated cells wait beyond `horizon_s`, until the next call or `run_until`."""
        if self._limiter:
            self._limiter.set_horizon(horizon_s)

    async def list_cell_times(self) -> list[tuple[float, bool]]:
        """Return each cell's time, and whether the cell has finished."""
        return [(runner.cell.time_s, runner.is_finished) for runner in self._runners]

    async def count_confirmations(self, until_s: float) -> int:
        return sum(runner.cell.rollout.count_confirmations(until_s) for runner in self._runners)

    async def end_fast_warmup(self, access: BackendAccess) -> None:
        """Tell the backend the gateways' true limit, which applies again from time 0."""
        assert self._plan.stored_network_id
        async with access.create_client() as client:
            await client.networks.put_network(self._plan.stored_network_id, self._build_network_request())

    async def set_network_server_state(self, network_id: str, is_online: bool, is_paused: bool) -> None:
        for runner in self._runners if network_id == self._plan.network_id else ():
            if isinstance(runner.cell, Cell):
                runner.clock.synchronize()
                runner.cell.set_network_server_online(is_online)
                runner.cell.set_network_server_paused(is_paused)

    async def set_gateway_online(self, gateway_id: str, is_online: bool) -> None:
        for runner in self._runners:
            if any(
                gateway.gateway_id == gateway_id
                for ranch in runner.layout.ranches
                for gateway in ranch.gateways
            ):
                runner.clock.synchronize()
                runner.cell.set_gateway_online(gateway_id, is_online)

    async def finish(self, access: BackendAccess) -> WorkerResult:
        """Stop all activity, read everything back, and close the history segment."""
        await run_concurrently(runner.clock.stop() for runner in self._runners)
        results = [runner.cell.get_result() for runner in self._runners]
        async with self._resources, access.create_client(BULK_RETRY) as client:
            self._replayer = Replayer(self._plan.scenario, self._select_token(access))
            async for replay in self._replayer.replay_webhooks(client, self._recorder.retained_webhooks):
                self._recorder.write_event(replay)
            self._stop_readers.set()
            await asyncio.gather(*self._readers)
            for ranch in self._ranches:
                await read_back_ranch(client, self._recorder, ranch)
            await wait_for_contacts(client, self._recorder, self._ranches)
            for runner in self._runners:
                for ranch in runner.layout.ranches:
                    await read_back_animals(
                        client, self._recorder, self._plan.scenario, ranch.ranch_id, runner.cell.time_s
                    )
                    if self._plan.scenario.animals.duration_s:
                        ranch_client = client.select_ranch(ranch.ranch_id)
                        await read_back_records(
                            ranch_client, self._recorder, ranch, self._epoch, runner.cell.time_s
                        )
        self._recorder.record_gateways(gateway for result in results for gateway in result.gateways)
        for runner in self._runners:
            runner.record_radio_logs()
        return WorkerResult(results, self._recorder.close())

    async def check_segment(self) -> Verdict:
        """Free the cells first, so that the checker reuses their memory."""
        for references in (self._runners, self._runners_by_dev_eui, self._runners_by_gateway_id):
            references.clear()
        gc.unfreeze()
        gc.collect()
        gc.disable()  # The index has no cycles, and each collection would visit all of it.
        return check_history(read_segment(self._plan.segment_path))

    def _build_network_request(self) -> NetworkRequest:
        plan = self._plan
        return build_network_request(plan.scenario, self._queue_url, plan.queue_api_key, self._broker_url)

    async def _prepare_move(
        self, access: BackendAccess, previous_sender: WebhookSender, move: NetworkMoveSettings
    ) -> tuple[WebhookSender, Callable[[CellClock, RanchLayout], Coroutine[Any, Any, None]]]:
        """Create the second network. Return the sender for both, and the function that moves a ranch."""
        client = await self._resources.enter_async_context(access.create_client())
        network_id = f"new-{self._ranches[0].ranch_id}"
        previous_id = self._plan.stored_network_id or DEFAULT_NETWORK_ID
        request = declare_shared_gateways(self._build_network_request(), previous_id, self._ranches)
        self._webhook_token = (await client.networks.put_network(network_id, request)).webhook_token
        sender = MovingSender(previous_sender, self._select_token(access), self._plan.scenario)
        self._resources.push_async_callback(sender.aclose)
        return sender, partial(sender.move_ranch, client, network_id=network_id, move=move)

    def _create_sender(self, access: BackendAccess) -> WebhookSender:
        return WebhookSender(access.webhook_url, access, self._plan.scenario.network_server)

    def _select_token(self, access: BackendAccess) -> BackendAccess:
        return structs.replace(access, webhook_token=self._webhook_token or access.webhook_token)

    async def _create_cell(
        self, layout: CellLayout, edits: list[PlannedEdit], fleet_key: bytes, epoch: float
    ) -> RadioCell:
        plan = self._plan
        runner_index = len(self._runners)
        if plan.real_server is None:
            return Cell(plan.scenario, layout, edits, fleet_key, epoch)
        context = CellContext(plan.scenario, layout, edits, fleet_key, epoch)
        return await self._resources.enter_async_context(
            plan.real_server.open_cell(context, lambda: self._runners[runner_index].clock.synchronize())
        )

    def _publish_time(self, layout: CellLayout, epoch: float, time_s: float, is_running: bool) -> None:
        if clock := self._plan.node_clock:
            for ranch in layout.ranches:
                clock.set_time(ranch.ranch_id, epoch + time_s, is_running=is_running)

    def _update_queue(self, request: QueueRequest) -> QueueResponse:
        runner = self._runners_by_dev_eui.get(request.dev_eui)
        if runner is None:
            return QueueResponse(404)
        if self._replayer and request.items:
            self._replayer.record_enqueue(runner.ranch_ids[request.dev_eui], request.dev_eui)
        return runner.update_queue(request)

    def _list_statistics(self, gateway_eui: str) -> list[GatewayStatistics]:
        runner = self._runners_by_gateway_id.get(gateway_eui)
        return runner.list_statistics(gateway_eui) if runner else []

    def _request_multicast(self, request: MulticastRequest) -> QueueResponse:
        for gateway_id in request.gateway_ids:
            if runner := self._runners_by_gateway_id.get(gateway_id):
                return runner.request_multicast(request)
        return QueueResponse(200)  # The Things Stack accepts it, and drops it later.


async def _cancel_tasks(tasks: list[asyncio.Task[None]]) -> None:
    for task in tasks:
        task.cancel()
    await _join_tasks(tasks)


async def _join_tasks(tasks: list[asyncio.Task[None]]) -> None:
    """Wait for `tasks`, and raise the first failure other than a cancellation."""
    for outcome in await asyncio.gather(*tasks, return_exceptions=True):
        if isinstance(outcome, Exception):
            raise outcome
