"""The farmer who performs a scenario's `[operations]` on one ranch, after all its edits and replacements."""

import asyncio
import contextlib
import json
import time
from http import HTTPStatus
from math import ceil

from cuesta.checker import events
from cuesta.checker.intent import collect_shapes, replay_edits
from cuesta.checker.model.operations import Operation
from cuesta.checker.model.state import RanchModel, RefusalError, UnspecifiedError
from cuesta.checker.model.transitions import apply_operation
from cuesta.client.api import CuestaClient
from cuesta.client.transport import ApiError, ClientError, Request
from cuesta.protocol.fence import Point
from cuesta.schema.base import MAX_PAGE_SIZE
from cuesta.simulator.operations.generator import OperationGenerator
from cuesta.simulator.operations.shapes import ROAD_NAMES, build_roads, build_shapes
from cuesta.simulator.operations.translation import Json, Translator, parse_warnings
from cuesta.simulator.run.farmer import Clock, Farmer, wait_for_retry
from cuesta.simulator.run.recorder import Recorder
from cuesta.simulator.scenario import Scenario
from cuesta.simulator.world.layout import RanchLayout
from cuesta.simulator.world.randomness import create_stream

_READ_INTERVAL_S = 180
# Nodes save what collars report by the wall clock, which an accelerated run would otherwise outpace.
_CONTACT_DELAY_S = 1.5
_MAP_CHANGE_PROBABILITY = 0.15  # This applies before each operation.
_FAULT_OFFSETS_S = (-0.05, 0.5)
# This exceeds the difference between the cell's clock and the nodes' reading of it.
_MIN_OPERATION_INTERVAL_S = 1


class Operator:
    """`client` must not retry. The operator repeats a failed request, with its key, until it is answered."""

    def __init__(
        self, client: CuestaClient, recorder: Recorder, clock: Clock, scenario: Scenario, ranch: RanchLayout
    ) -> None:
        self._client = client
        self._recorder = recorder
        self._clock = clock
        self._scenario = scenario
        self._ranch = ranch
        self._random_generator = create_stream(scenario.seed, ranch.ranch_id, "operations")
        self._recorded_road_names: set[str] = set()

    async def perform_operations(self, farmer: Farmer, origin: Point, epoch: float) -> None:
        """`origin` is the centre of the first shape, and `epoch` the Unix time of simulated time 0."""
        self._epoch, self._roads = epoch, build_roads(origin)
        await asyncio.sleep(_CONTACT_DELAY_S)
        model = await self._start_model(farmer, origin, epoch)
        # If the backend saves what the model refuses, no further result is known. The checker reports it.
        with contextlib.suppress(RefusalError, UnspecifiedError):
            for index in range(self._scenario.operations.count):
                await self._poll_herds(model, self._draw_interval())
                if self._random_generator.random() < _MAP_CHANGE_PROBABILITY:
                    await self._change_map(f"map-{index}")
                present = model.advance_time(self._clock.synchronize())
                response = await self._send_operation(*self._draw_operation(present, f"operation-{index}"))
                self._recorder.write_event(response)
                if not response.refusal:
                    model = apply_operation(model.advance_time(response.simulated_s), response.operation)
        end_s = max((move.time_s for moves in model.timelines.values() for move in moves), default=0)
        await self._poll_herds(model, max(0, end_s - self._clock.synchronize()) + _READ_INTERVAL_S)

    def _draw_interval(self) -> float:
        """An interval ends early at the start of a fault, so that every fault meets operations."""
        now_s = self._clock.synchronize()
        interval_s = self._scenario.operations.mean_interval_s
        delays_s = [
            fault.at_s + self._random_generator.uniform(*_FAULT_OFFSETS_S) - now_s
            for fault in self._scenario.faults
        ]
        return min(
            [
                self._random_generator.expovariate(1 / interval_s),
                *(delay_s for delay_s in delays_s if delay_s > 0),
            ]
        )

    async def _start_model(self, farmer: Farmer, origin: Point, epoch: float) -> RanchModel:
        ranch_id = self._ranch.ranch_id
        shapes = build_shapes(origin)
        edits = farmer.saved_edits
        self._translator = Translator(ranch_id, {**collect_shapes(edits), **shapes}, epoch)
        change_ids = [change["id"] for change in await self._list_items("/changes")]
        version = max(herd["version"] for herd in await self._list_items("/herds"))
        self._recorder.write_event(
            events.OperationsStart(time.monotonic(), ranch_id, shapes, change_ids, version)
        )
        self._recorder.operated_ranch_ids.add(ranch_id)
        *_, model = replay_edits(farmer.herd_ids, edits)
        return model

    def _draw_operation(self, model: RanchModel, label: str) -> tuple[Operation, Request]:
        """Draw one that the model accepts: an unanswered attempt of a refused one could succeed later."""
        while True:
            operation = OperationGenerator(self._random_generator, model, label).draw_operation()
            with contextlib.suppress(RefusalError, UnspecifiedError):
                apply_operation(model, operation)
                return operation, self._translator.build_request(operation)

    async def _send_operation(self, operation: Operation, request: Request) -> events.OperationResponse:
        ranch_id = self._ranch.ranch_id
        translator = self._translator
        try:
            response = await self._send_request(request)
        except ApiError as error:
            time_s = self._clock.synchronize()
            return events.OperationResponse(time.monotonic(), ranch_id, operation, time_s, error.problem.code)
        translator.record_ids(operation.label, response)
        changes = response["changes"]
        time_s = translator.parse_time(changes["created_at"])
        change_set = translator.parse_change_set(changes)
        return events.OperationResponse(
            time.monotonic(),
            ranch_id,
            operation,
            time_s,
            None,
            changes["id"],
            change_set,
            parse_warnings(response, self._epoch),
        )

    async def _change_map(self, label: str) -> None:
        """Record a random road, or delete it if it is recorded."""
        name = self._random_generator.choice(ROAD_NAMES)
        self._recorded_road_names ^= {name}
        geometry = self._roads[name] if name in self._recorded_road_names else None
        start_s = self._clock.synchronize()
        response = {}
        try:
            response = await self._send_request(self._translator.build_hazard_request(name, geometry, label))
        except ApiError as error:  # An earlier attempt can have deleted it.
            if geometry or error.attempt.status != HTTPStatus.NOT_FOUND:
                raise
        self._recorder.write_event(
            events.HazardResponse(
                time.monotonic(),
                self._ranch.ranch_id,
                name,
                geometry,
                self._clock.synchronize() if geometry else start_s,
                parse_warnings(response, self._epoch),
            )
        )

    async def _poll_herds(self, model: RanchModel, duration_s: float) -> None:
        read_count = ceil(duration_s / _READ_INTERVAL_S)
        for _ in range(read_count):
            await self._sleep(max(_MIN_OPERATION_INTERVAL_S, duration_s / read_count))
            start_s = self._clock.synchronize()
            started_at = time.monotonic()
            items = await self._list_items("/herds")
            end_s = self._clock.synchronize()
            herds = self._translator.parse_herds(items)
            self._translator.record_copied_ids(model, items)
            self._recorder.write_event(
                events.HerdRead(time.monotonic(), self._ranch.ranch_id, started_at, start_s, end_s, herds)
            )

    async def _list_items(self, path: str) -> list[Json]:
        items: list[Json] = []
        query = {"limit": str(MAX_PAGE_SIZE)}
        while True:
            page = await self._send_request(Request("GET", self._translator.ranch_path + path, query))
            items += page["items"]
            if page["next_cursor"] is None:
                return items
            query["cursor"] = page["next_cursor"]

    async def _send_request(self, request: Request) -> Json:
        while True:
            try:
                response: Json = json.loads(await self._client.send_request(request) or "{}")
                return response
            except ClientError as error:
                if isinstance(error, ApiError) and error.attempt.status != HTTPStatus.TOO_MANY_REQUESTS:
                    raise
                await wait_for_retry(self._clock, error)

    async def _sleep(self, duration_s: float) -> None:
        await self._clock.sleep_until(self._clock.synchronize() + duration_s)
