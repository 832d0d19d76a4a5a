"""A forecast's cells are spread over this node and its peers."""

import asyncio
import json
from collections import Counter
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest

from cuesta.api.forecasts import computation
from cuesta.forecast.processes import PredictionError, PredictionProcesses
from cuesta.storage.errors import StoreUnavailableError

CELLS = [[f"ranch-{index:02}"] for index in range(40)]


class FakeCluster:
    """It stands for the live view, the local processes and the observer."""

    def __init__(self, failing_address=None):
        self.cells = CELLS
        self.cell_counts = Counter()
        self._failing_address = failing_address
        self._has_store_failed = False

    async def count_other_cpus(self):
        return {"a:1": 3, "b:1": 2, "on-this-machine:1": 0}

    async def observe_cell(self, ranch_ids):
        if not self._has_store_failed:
            self._has_store_failed = True
            raise StoreUnavailableError("failover")
        return ranch_ids

    async def predict_cell(self, address, cell):
        if address == self._failing_address:
            await asyncio.sleep(0.2)  # The others finish first.
            return None
        await asyncio.sleep(0.001)
        self.cell_counts[address] += 1
        [ranch_id] = msgspec.msgpack.decode(cell)
        return json.dumps([{"ranch_id": ranch_id, "p99_s": int(ranch_id[-2:]), "is_late": False}]).encode()


@pytest.mark.parametrize(
    ("failing_address", "expected_addresses"), [(None, {"local", "a:1", "b:1"}), ("b:1", {"local", "a:1"})]
)
async def test_each_cell_is_predicted_once(monkeypatch, failing_address, expected_addresses):
    cluster = FakeCluster(failing_address)
    results = []

    async def record_update(database, forecast_id, lease, ranches=None):
        results.append(ranches)

    monkeypatch.setattr(computation.forecasts, "update_forecast", record_update)
    monkeypatch.setattr(computation, "_RETRY_DELAY_S", 0)
    monkeypatch.setattr(computation, "list_usable_cpus", lambda: ["0", "1"])
    processes = Mock(predict_cell=lambda cell: cluster.predict_cell("local", cell))
    context = SimpleNamespace(database=None, live_view=cluster, prediction_processes=processes)
    await computation.compute_forecast(context, "id", cluster)
    assert [[each["ranch_id"]] for each in results[-1]] == CELLS[::-1]
    assert cluster.cell_counts.keys() == expected_addresses


async def test_a_failed_process_reports_its_output():
    with pytest.raises(PredictionError, match="ValidationError"):
        await PredictionProcesses().predict_cell(msgspec.msgpack.encode(1))
