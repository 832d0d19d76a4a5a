"""When a node hands over its ranches because of the database."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from cuesta.node.membership import dependencies
from cuesta.node.membership.dependencies import DATABASE, Dependencies
from cuesta.service.connections.messages import NodeStatus


@pytest.mark.parametrize(
    ("is_overloaded", "duration_s", "expected"),
    [(False, 6, {DATABASE}), (True, 15, set()), (True, 25, {DATABASE})],
)
async def test_failed_probes_move_ranches_later_while_the_database_is_slow_for_all(
    monkeypatch, is_overloaded, duration_s, expected
):
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(dependencies, "time", clock)
    tasks = Mock()
    node = Dependencies(tasks)
    node.start_probe(DATABASE, AsyncMock(return_value=False))
    [run_probe, _] = tasks.start_periodic.call_args.args
    status = NodeStatus(
        "peer:1",
        True,
        0,
        0,
        False,
        0,
        reachable_dependencies=[DATABASE],
        is_database_overloaded=is_overloaded,
    )
    for _ in range(duration_s):
        clock.now += 1
        await run_probe()
        node.record_peer_status(status)
        node.compare_with_peers()
    assert node.missing_names == expected
