"""Spreads a forecast's cells over the idle CPU time of all nodes. The worker that accepted it coordinates."""

import asyncio
from collections import deque
from contextlib import suppress
from datetime import timedelta
from math import inf
from typing import Any

import msgspec

from cuesta.api.context import ApiContext
from cuesta.api.forecasts.observation import FleetObserver
from cuesta.forecast.processes import PredictionError, list_usable_cpus
from cuesta.service.logs import logger
from cuesta.storage.cooperative import forecasts
from cuesta.storage.errors import RequestError, StoreUnavailableError

_RENEWAL_INTERVAL_S = forecasts.LEASE.total_seconds() / 6
_OBSERVATION_ATTEMPT_COUNT = 12  # This outlasts a failover of the database.
_RETRY_DELAY_S = 3.0


async def compute_forecast(context: ApiContext, forecast_id: str, observer: FleetObserver) -> None:
    task = asyncio.create_task(_Computation(context, observer).predict_ranches())
    ranches = None
    try:
        while not (await asyncio.wait([task], timeout=_RENEWAL_INTERVAL_S))[0]:
            with suppress(StoreUnavailableError):
                await forecasts.update_forecast(context.database, forecast_id, forecasts.LEASE)
        ranches = task.result()
    except* (PredictionError, RequestError, StoreUnavailableError) as errors:
        logger.error("forecast_failed", forecast_id=forecast_id, output=str(errors.exceptions[0]))
    finally:
        task.cancel()
        context.prediction_processes.stop_idle_processes()
    await forecasts.update_forecast(context.database, forecast_id, timedelta(), ranches)


class _Computation:
    def __init__(self, context: ApiContext, observer: FleetObserver) -> None:
        self._context = context
        self._observer = observer
        self._cells = deque(observer.cells)
        self._ranches: list[dict[str, Any]] = []
        self._observation_lock = asyncio.Lock()  # A forecast uses one database connection at a time.

    async def predict_ranches(self) -> list[dict[str, Any]]:
        """Return the forecasts of all ranches, the slowest first."""
        addresses: list[str | None] = [None] * len(list_usable_cpus())
        for peer_address, cpu_count in (await self._context.live_view.count_other_cpus()).items():
            addresses += [peer_address] * cpu_count
        while self._cells:  # A node that fails returns its cells, possibly after the others have finished.
            async with asyncio.TaskGroup() as tasks:
                for address in addresses:
                    tasks.create_task(self._predict_cells(address))
            addresses = [address for address in addresses if address is None]
        self._ranches.sort(
            key=lambda each: (-(each["p99_s"] or (inf if each["is_late"] else 0)), each["ranch_id"])
        )
        return self._ranches

    async def _predict_cells(self, address: str | None) -> None:
        """Keep one CPU of the node at `address` busy, or one of this node."""
        while self._cells:
            ranch_ids = self._cells.popleft()
            cell = await self._observe_cell(ranch_ids)
            if address is None:
                result = await self._context.prediction_processes.predict_cell(cell)
            elif remote_result := await self._context.live_view.predict_cell(address, cell):
                result = remote_result
            else:
                self._cells.appendleft(ranch_ids)
                return
            self._ranches += msgspec.json.decode(result)

    async def _observe_cell(self, ranch_ids: list[str]) -> bytes:
        async with self._observation_lock:
            for _ in range(_OBSERVATION_ATTEMPT_COUNT - 1):
                with suppress(StoreUnavailableError):
                    return msgspec.msgpack.encode(await self._observer.observe_cell(ranch_ids))
                await asyncio.sleep(_RETRY_DELAY_S)
            return msgspec.msgpack.encode(await self._observer.observe_cell(ranch_ids))
