"""An import outlasts the idle timeout of its transaction."""

import asyncio
import json
import time

from cuesta.api.imports import collars, maps
from tests.support.api import EAST_PADDOCK, allocate_dev_euis

DELAY_S = 4.5  # Above idle_in_transaction_session_timeout.


def delay_function(monkeypatch, module, name):
    function = getattr(module, name)

    def call_after_delay(*arguments, **keywords):
        time.sleep(DELAY_S)
        return function(*arguments, **keywords)

    monkeypatch.setattr(module, name, call_after_delay)


async def test_imports_are_saved_after_slow_matching(ranch, monkeypatch):
    delay_function(monkeypatch, collars, "match_rows")
    delay_function(monkeypatch, maps, "_build_result")
    monkeypatch.setattr(collars, "TIMEOUT_PER_COLLAR_S", 10)  # The timeout of 10,000 rows.
    feature = {"type": "Feature", "properties": {"name": "Slow"}, "geometry": EAST_PADDOCK}
    async with asyncio.timeout(20):
        collar_result, map_result = await asyncio.gather(
            ranch.client.import_collars(f"dev_eui,herd\n{allocate_dev_euis(1)[0]},calves".encode()),
            ranch.client.import_paddocks("slow.geojson", json.dumps(feature).encode()),
        )
    assert (collar_result.created_count, len(map_result.features)) == (1, 1)
