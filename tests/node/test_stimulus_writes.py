"""No stimulus reading is lost to an error of its batch."""

from contextlib import suppress
from types import SimpleNamespace

import pytest

from cuesta.node.commits import stimulus_writes
from cuesta.protocol.stimulus_records import StimulusReading
from cuesta.storage.errors import StoreUnavailableError

READINGS = [StimulusReading(f"{index:016X}", 1, 0.0, 1, 0) for index in range(500)]


class Store:
    def __init__(self, monkeypatch):
        self.written, self.failing_readings, self.error_type = [], set(), RuntimeError
        self.new_readings = list(READINGS)
        ranch = SimpleNamespace(
            ranch_id="north", reconciler=SimpleNamespace(stimulus_readings=self.new_readings)
        )
        self.writes = stimulus_writes.StimulusWrites(None, SimpleNamespace(list_all=lambda: [ranch]))
        monkeypatch.setattr(stimulus_writes, "write_stimuli", self.write_stimuli)

    async def write_stimuli(self, _database, readings):
        if self.failing_readings.intersection(readings["north"]):
            raise self.error_type("the write has failed")
        self.written += readings["north"]


@pytest.mark.parametrize("error_type", [RuntimeError, StoreUnavailableError])
async def test_all_readings_are_written_after_an_error_has_ended(monkeypatch, error_type):
    store = Store(monkeypatch)
    store.failing_readings, store.error_type = set(READINGS), error_type
    for _ in range(20):
        with pytest.raises(error_type):
            await store.writes.write_readings()
    store.failing_readings.clear()
    await store.writes.write_readings()
    assert sorted(store.written, key=READINGS.index) == READINGS


async def test_a_reading_that_always_fails_blocks_no_other(monkeypatch):
    store = Store(monkeypatch)
    store.failing_readings = {READINGS[7], READINGS[300]}
    for _ in range(10):
        with suppress(RuntimeError):
            await store.writes.write_readings()
    assert set(store.written) == set(READINGS) - store.failing_readings
