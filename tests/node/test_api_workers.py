"""The API runs on some of the nodes, and does no work that the database or the client cannot take."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import psutil
import pytest

from cuesta.api.stalled_writes import Arrival
from cuesta.cluster import supervisor
from cuesta.cluster.local import ClusterConfig
from cuesta.cluster.spec import Host, Layout
from cuesta.node.workers import worker
from cuesta.service import overload
from cuesta.service.settings import DEFAULT_API_WORKER_COUNT
from cuesta.storage.connection.admission import WorkClass
from tests.support.node_harness import start_harness


def test_a_cluster_reserves_the_connections_of_every_pool():
    node_count = overload.DELIVERY_POOL_SIZE + 1
    assert node_count + overload.SOLE_WORKER_POOL_SIZE + 1 == supervisor.CONNECTIONS_PER_NODE
    worker_count = DEFAULT_API_WORKER_COUNT + len(["urgent", "bulk", "streams"])
    assert node_count + worker_count * (overload.WORKER_POOL_SIZE + 1) == supervisor.CONNECTIONS_PER_API_NODE


@pytest.mark.parametrize(("node_count", "expected_count"), [(3, 3), (10, 4), (64, 11)])
def test_few_nodes_of_a_large_local_cluster_have_api_workers(tmp_path, node_count, expected_count):
    assert sum(map(ClusterConfig(tmp_path, node_count).has_api_workers, range(node_count))) == expected_count


def test_a_layout_names_the_nodes_with_api_workers():
    hosts = [
        Host("192.0.2.1", database=True, nodes=3),
        Host("192.0.2.2", database=True, nodes=2, api_nodes=0, ingress_workers=1),
        Host("192.0.2.3", database=True, nodes=3, api_nodes=2, generators=1),
    ]
    assert Layout(hosts).list_api_node_indexes() == [0, 5, 6]
    assert Layout(hosts).list_hosts("nginx") == [hosts[0], hosts[2]]


async def test_a_node_without_api_workers_still_answers_in_one_process(tmp_path):
    async with start_harness(tmp_path, node_count=1, settings={"CUESTA_API_WORKERS": "0"}) as harness:
        collar = await harness.create_collar()
        await collar.confirm_new_edit()
        [node] = harness.cluster.nodes
        token = harness.cluster.secrets.admin_token
        assert (
            await harness.post(f"{node.url}/v1/ranches/{collar.ranch_id}/release", b"{}", token)
        ).status == 201
        [fork_server] = psutil.Process(node.pid).children()
        assert len(fork_server.children()) == 1


@pytest.fixture
def run_request(monkeypatch):
    """Provide a function that passes a request to a worker, and returns the messages of the response."""

    async def run_in_worker(app, method, queue_delays_s=(), is_abandoned=False, **scope):
        database = Mock(
            create_view=lambda work_class: SimpleNamespace(
                queue_delay_s=dict(queue_delays_s).get(work_class, 0)
            )
        )
        monkeypatch.setattr(worker, "Database", lambda *_: database)
        monkeypatch.setattr(worker, "Channel", lambda _: Mock(call=AsyncMock(return_value=is_abandoned)))
        monkeypatch.setattr(worker, "create_app", lambda *_: app)
        monkeypatch.setattr(worker, "load_edit_code", Mock())
        scope |= {
            "method": method,
            "path": "/v1/ranches/north",
            "headers": [],
            "arrival": Arrival(float("inf")),
        }
        return await worker.ApiWorker(Mock(), Mock()).handle_request(1, scope, (0, 0))

    return run_in_worker


@pytest.mark.parametrize(
    ("method", "is_urgent", "late_classes", "is_refused"),
    [
        ("GET", False, [WorkClass.READ], True),
        ("POST", False, [WorkClass.READ], False),
        ("POST", False, [WorkClass.NORMAL], True),
        ("POST", True, list(WorkClass), False),
    ],
)
async def test_a_request_is_refused_unrun_behind_a_standing_queue(
    run_request, method, is_urgent, late_classes, is_refused
):
    app = AsyncMock()
    messages = await run_request(app, method, dict.fromkeys(late_classes, 1), is_urgent=is_urgent)
    assert app.await_count == (not is_refused)
    if is_refused:
        assert (messages[0]["status"], dict(messages[0]["headers"])[b"retry-after"]) == (503, b"1")


@pytest.mark.parametrize(
    ("method", "is_abandoned", "is_finished"),
    [("GET", True, False), ("GET", False, True), ("POST", True, True)],
)
async def test_only_an_abandoned_read_is_cancelled(
    run_request, monkeypatch, method, is_abandoned, is_finished
):
    monkeypatch.setattr(worker, "LATE_API_REQUEST_DELAY_S", 0)

    async def run_slowly(scope, receive, send):
        for _ in range(50):
            await asyncio.sleep(0.001)
        await send({"type": "http.response.start", "status": 200})

    assert bool(await run_request(run_slowly, method, is_abandoned=is_abandoned)) == is_finished
