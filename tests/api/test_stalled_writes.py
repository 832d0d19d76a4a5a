"""Neither a node's start nor its load counts as a pause."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from cuesta.api import stalled_writes
from cuesta.api.load_balancers import LoadBalancer
from cuesta.service.runtime import loop_monitor


def test_the_first_probe_ends_no_pause():
    assert LoadBalancer("http://load-balancer:80").record_stamp(1000.0) is None


@pytest.mark.parametrize(
    ("stall_s", "runnable_time_s", "was_paused"), [(3, 2.5, False), (3, 0.5, True), (8, 8, True)]
)
async def test_only_a_short_stall_of_a_runnable_node_is_no_pause(
    monkeypatch, stall_s, runnable_time_s, was_paused
):
    clock = SimpleNamespace(monotonic=Mock(return_value=0), time=float)
    for module in (loop_monitor, stalled_writes):
        monkeypatch.setattr(module, "time", clock)
    monkeypatch.setattr(loop_monitor, "_read_runnable_time_s", iter([0, runnable_time_s]).__next__)
    monitor = loop_monitor.LoopMonitor(Mock(), Mock(), Mock())
    clock.monotonic.return_value = stall_s
    scope = {"method": "POST", "path": "/v1/ranches/north/edits", "headers": []}
    arrival = await stalled_writes.determine_arrival(scope, monitor.get_latest_pause(), Mock())
    assert arrival.was_paused == was_paused
