"""The packaged scenario of random operations, with a small fleet and one short fault."""

import pytest

from cuesta.checker.events import OperationResponse
from cuesta.checker.history import read_history
from tests.support.simulation import assert_success, run_scenario

OVERRIDES = [
    "fleet={ranch_count=2, collar_count=12, gateway_count=2, herd_size=3, area_per_gateway_km2=2}",
    "backend={node_count=2}",
    "operations={count=40, mean_interval_s=90}",
    'faults=[{at_s=1799, duration_s=2, action="kill", target="backend"}]',
]


@pytest.mark.parametrize("dialect", ["tts", "chirpstack"])
async def test_operations_keep_all_promises_through_a_node_failure(tmp_path, dialect):
    assert_success(
        await run_scenario("operations", tmp_path, [*OVERRIDES, f"network_server.dialect={dialect}"])
    )
    history = read_history(tmp_path / "history.jsonl.gz")
    assert sum(isinstance(event, OperationResponse) for event in history) == 80
