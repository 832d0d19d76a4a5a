"""Performs the I/O of one cell: sends its webhooks, runs its farmers, and records what happens."""

import asyncio
import time
from functools import partial
from math import inf

from cuesta.client.api import CuestaClient
from cuesta.simulator.run.clock import CellClock, CellLimiter, TimePublisher
from cuesta.simulator.run.deferral import Deferral
from cuesta.simulator.run.farmer import Farmer
from cuesta.simulator.run.operator import Operator
from cuesta.simulator.run.readers import are_collars_synced
from cuesta.simulator.run.recorder import Recorder
from cuesta.simulator.run.staff import Staff
from cuesta.simulator.run.webhooks import WebhookSender, is_success
from cuesta.simulator.scenario import Scenario
from cuesta.simulator.world.cell import Cell, RadioCell
from cuesta.simulator.world.edit_plan import PlannedEdit
from cuesta.simulator.world.layout import CellLayout, RanchLayout
from cuesta.simulator.world.messages import (
    AnimalObserved,
    CollarFault,
    FenceEnforced,
    GatewayStatistics,
    MulticastRequest,
    Output,
    QueueRequest,
    QueueResponse,
    Webhook,
)

_POLL_INTERVAL_S = 180
_FOLLOW_UP_FACTOR = 1.1  # This covers the time until the next request of the same queue update.


class ConnectedCell:
    """A cell with a clock, whose network server is connected to the backend."""

    def __init__(
        self, cell: RadioCell, layout: CellLayout, sender: WebhookSender, publish_time: TimePublisher
    ) -> None:
        self.cell = cell
        self.layout = layout
        self.clock = CellClock(cell, self._handle_output, publish_time)
        self.ranch_ids = {  # The keys are the DevEUIs of all devices that the network server knows.
            collar.dev_eui: ranch.ranch_id
            for ranch in layout.ranches
            for collar in (
                *(collar for herd in ranch.herds for collar in herd.collars),
                *(replacement.collar for replacement in ranch.replacements),
                *ranch.unregistered_devices,
            )
        }
        self.deferral = Deferral()
        self._sender = sender

    def update_queue(self, request: QueueRequest) -> QueueResponse:
        self.clock.synchronize()
        response = self.cell.update_queue(request) if isinstance(self.cell, Cell) else QueueResponse(404)
        if response.delay_s:  # The webhook may be answered first, and the clock must not skip ahead then.
            self.clock.start_task(asyncio.sleep(_FOLLOW_UP_FACTOR * response.delay_s))
        return response

    def request_multicast(self, request: MulticastRequest) -> QueueResponse:
        self.clock.synchronize()
        return self.cell.request_multicast(request) if isinstance(self.cell, Cell) else QueueResponse(404)

    def list_statistics(self, gateway_eui: str) -> list[GatewayStatistics]:
        self.clock.synchronize()
        return self.cell.list_statistics(gateway_eui) if isinstance(self.cell, Cell) else []

    def list_gateway_ids(self) -> list[str]:
        """List the ids under which either network server knows the gateways."""
        return [
            gateway_id
            for ranch in self.layout.ranches
            for gateway in ranch.gateways
            for gateway_id in (gateway.gateway_id, gateway.eui.lower())
        ]

    def _handle_output(self, output: Output) -> None:
        if not isinstance(output, Webhook):
            return
        if max_delay_s := self.deferral.get_max_delay_s(output, self.cell.rollout):
            self.clock.defer_task(partial(self._deliver_webhook, output), max_delay_s)
        else:
            self.clock.start_task(self._deliver_webhook(output))

    async def _deliver_webhook(self, webhook: Webhook) -> None:
        self._complete_webhook(webhook, await self._sender.send_webhook(webhook))

    def _complete_webhook(self, webhook: Webhook, status: int | None) -> None:
        self.clock.synchronize()
        self.cell.complete_webhook(webhook, is_success(status))


class CellRunner(ConnectedCell):
    """A connected cell that follows a scenario to its end and records a history."""

    def __init__(
        self,
        cell: RadioCell,
        layout: CellLayout,
        sender: WebhookSender,
        publish_time: TimePublisher,
        recorder: Recorder,
    ) -> None:
        super().__init__(cell, layout, sender, publish_time)
        self.is_finished = False
        self.stops_when_converged = True
        self._recorder = recorder
        self._unfinished_ranch_ids: set[str] = set()
        self._are_collars_stopped = False
        self._min_duration_s = -inf

    def start_farmers(
        self, client: CuestaClient, scenario: Scenario, edits: list[PlannedEdit], epoch: float, staff: Staff
    ) -> None:
        self._min_duration_s = scenario.animals.duration_s or -inf
        for ranch in self.layout.ranches:
            ranch_client = client.select_ranch(ranch.ranch_id)
            ranch_edits = [edit for edit in edits if edit.ranch_id == ranch.ranch_id]
            farmer = Farmer(ranch_client, self._recorder, self.clock, self.cell.rollout, ranch, epoch, staff)
            for task in farmer.create_tasks(ranch_edits):
                self.clock.start_task(task)
            collar = scenario.collar
            if scenario.operations.count or collar.wrong_clock_fraction or collar.storage_loss_fraction:
                self._unfinished_ranch_ids.add(ranch.ranch_id)
                self.clock.start_task(self._finish_ranch(client, scenario, ranch, farmer, epoch))

    async def _finish_ranch(
        self,
        client: CuestaClient,
        scenario: Scenario,
        ranch: RanchLayout,
        farmer: Farmer,
        epoch: float,
    ) -> None:
        """Perform the operations, then wait for new and reissued versions, which only the API knows."""
        while farmer.unfinished_task_count:
            await self.clock.sleep_until(self.clock.synchronize() + _POLL_INTERVAL_S)
        if scenario.operations.count:
            operator = Operator(client, self._recorder, self.clock, scenario, ranch)
            await operator.perform_operations(
                farmer, self.layout.projection.to_point(ranch.herds[0].center), epoch
            )
        while not await are_collars_synced(client, ranch):
            await self.clock.sleep_until(self.clock.synchronize() + _POLL_INTERVAL_S)
        self._unfinished_ranch_ids.remove(ranch.ranch_id)

    def is_converged(self) -> bool:
        is_due = self.cell.time_s >= self._min_duration_s and not self._unfinished_ranch_ids
        return is_due and self.cell.is_converged()

    def stop_collars(self) -> None:
        self._are_collars_stopped = True
        self.cell.stop_collars()

    async def run_until(
        self, until_s: float, limiter: CellLimiter | None, wall_origin: float | None = None
    ) -> None:
        """Run until `until_s` or until completion: in real time, or accelerated under `limiter`."""
        if limiter is None:
            await self.clock.run_paced(self._check_completion, until_s, wall_origin)
        else:
            await self.clock.run_accelerated(until_s, limiter, self._check_completion)

    def record_radio_logs(self) -> None:
        for logger in self.cell.list_radio_loggers():
            if logger.dev_eui in self._recorder.registered_dev_euis:
                ranch_id = self.ranch_ids[logger.dev_eui]
                self._recorder.write_event(logger.build_event(time.monotonic(), ranch_id))

    def _check_completion(self) -> bool:
        """Stop the collars once the cell has converged, and return whether no webhook remains."""
        if not self._are_collars_stopped and self.stops_when_converged and self.is_converged():
            self.stop_collars()
        self.is_finished = (
            self._are_collars_stopped and not self.clock.tasks and self.cell.get_next_event_time() == inf
        )
        return self.is_finished

    def _handle_output(self, output: Output) -> None:
        match output:
            case Webhook(report=report) if report is not None:
                self._recorder.record_report(output.ranch_id, output.dev_eui, report)
            case CollarFault():
                self._recorder.record_collar_fault(self.ranch_ids[output.dev_eui], output)
            case AnimalObserved():
                self._recorder.record_animal(self.ranch_ids[output.dev_eui], output)
            case FenceEnforced():
                self._recorder.record_enforcement(self.ranch_ids[output.dev_eui], output)
        super()._handle_output(output)

    def _complete_webhook(self, webhook: Webhook, status: int | None) -> None:
        self._recorder.record_webhook_response(webhook, status)
        super()._complete_webhook(webhook, status)
