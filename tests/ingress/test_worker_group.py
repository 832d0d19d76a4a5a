"""An ingress keeps its connections in as few processes as its load needs, and loses no request by that."""

import asyncio
import socket
import time
from contextlib import asynccontextmanager

import pytest

from cuesta.ingress import worker_group
from cuesta.ingress.http_server import HttpServer
from cuesta.ingress.worker_group import ADJUSTMENT_INTERVAL_S, LOAD_WINDOW_S, WorkerGroup

REQUEST = b"POST /north HTTP/1.1\r\nContent-Length: 2\r\n\r\n{}"


def record_loads(group, total_load, start, duration_s):
    """Spread `total_load` over the active processes, and return the time at the end."""
    for step in range(1, round(duration_s / LOAD_WINDOW_S) + 1):
        now = start + step * LOAD_WINDOW_S
        active_count = group.active_count
        for index in range(active_count):
            group.record_load(index, min(total_load / active_count, 1.0), now)
    return now


@pytest.mark.parametrize(("total_load", "expected_count"), [(0.0, 1), (0.4, 1), (1.2, 3), (2.8, 6), (9.0, 6)])
def test_the_load_decides_how_many_processes_stay_active(total_load, expected_count):
    group = WorkerGroup(6)
    record_loads(group, total_load, time.monotonic(), 4 * ADJUSTMENT_INTERVAL_S)
    assert group.active_count == expected_count
    assert {group.select_worker(key) for key in range(100)} == set(range(expected_count))


@pytest.mark.parametrize(("total_load", "expected_count"), [(0.55, 1), (0.75, 2)])
def test_a_high_mean_load_activates_another_process_before_saturation(total_load, expected_count):
    group = WorkerGroup(6)
    now = record_loads(group, 0.1, time.monotonic(), 2 * ADJUSTMENT_INTERVAL_S)
    record_loads(group, total_load, now, 4 * ADJUSTMENT_INTERVAL_S)
    assert group.active_count == expected_count


def test_one_saturated_window_activates_all_processes_for_seconds():
    group = WorkerGroup(6)
    now = record_loads(group, 0.1, time.monotonic(), 2 * ADJUSTMENT_INTERVAL_S)
    assert group.active_count == 1
    now = record_loads(group, 1.0, now, LOAD_WINDOW_S)
    record_loads(group, 0.1, now, ADJUSTMENT_INTERVAL_S / 2)
    assert group.active_count == 6


@asynccontextmanager
async def connect_to_second_server(monkeypatch):
    """Yield the group, a function that finds which server answers, and one that stops a server."""
    monkeypatch.setattr(worker_group.WorkerGroup, "record_load", lambda *_: None)
    group = WorkerGroup(2)
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(2)]
    exits = [asyncio.Event(), asyncio.Event()]
    servers = [
        HttpServer(
            listener,
            lambda _, connection, index=index: connection.respond_with_json(b"%d" % index),
            lambda: 0.0,
            group,
            index,
        )
        for index, listener in enumerate(listeners)
    ]
    runs = [
        asyncio.create_task(server.serve_until(event)) for server, event in zip(servers, exits, strict=True)
    ]
    reader, writer = await asyncio.open_connection(*listeners[1].getsockname())

    async def find_server(data=REQUEST):
        writer.write(data)
        await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), 30)
        return int(await reader.readexactly(1))

    async def stop_server(index):
        exits[index].set()
        await runs[index]

    try:
        yield group, find_server, stop_server
    finally:
        writer.close()
        await asyncio.gather(stop_server(0), stop_server(1))


async def test_a_connection_follows_the_active_processes_after_its_next_response(monkeypatch):
    async with connect_to_second_server(monkeypatch) as (group, find_server, _):
        assert [await find_server() for _ in range(2)] == [1, 1]
        group._set_active_count(1, 0.0)
        assert [await find_server() for _ in range(3)] == [1, 0, 0]
        group._set_active_count(2, 0.0)
        assert [await find_server() for _ in range(3)] == [0, 1, 1]


async def test_a_connection_stays_while_a_request_is_partly_read(monkeypatch):
    async with connect_to_second_server(monkeypatch) as (group, find_server, _):
        group._set_active_count(1, 0.0)
        parts = [REQUEST + REQUEST[:10], REQUEST[10:] + REQUEST, b"", REQUEST]
        assert [await find_server(data) for data in parts] == [1, 1, 1, 0]


async def test_a_process_that_has_stopped_gets_no_connection(monkeypatch):
    async with connect_to_second_server(monkeypatch) as (group, find_server, stop_server):
        await stop_server(0)
        group._set_active_count(1, 0.0)
        assert [await find_server() for _ in range(3)] == [1, 1, 1]
