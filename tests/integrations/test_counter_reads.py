"""Reads of downlink counters, against a server on a real socket."""

import asyncio
from collections import deque
from contextlib import aclosing
from types import SimpleNamespace

from cuesta.cluster.tasks import wait_until
from cuesta.lorawan.server_records import DownlinkCounters
from cuesta.node.delivery.network_server import NetworkServer
from cuesta.node.gateways.counter_queue import MAX_BATCH_SIZE, CounterQueue
from cuesta.node.gateways.counter_reads import CounterReads
from cuesta.node.networks.table import NetworkTable
from cuesta.node.observability.metrics import Metrics
from cuesta.reconciler.settings import DeliverySettings
from cuesta.service.networks import Network
from cuesta.service.runtime.clock import SystemClock
from cuesta.service.runtime.tasks import BackgroundTasks
from tests.support.network_servers import API_KEY


async def test_ranches_of_one_server_share_one_batch_in_flight(chirpstack):
    networks = NetworkTable(Network("default", DeliverySettings("chirpstack"), chirpstack.url, API_KEY), b"")
    dev_euis = [f"{index:016X}" for index in range(100)]
    read_dev_euis = []

    async def has_full_batch():
        return len(chirpstack.requests) >= MAX_BATCH_SIZE

    async def has_all_counters():
        return len(read_dev_euis) == len(dev_euis)

    tasks = BackgroundTasks()
    async with aclosing(NetworkServer(networks, tasks, Metrics())) as server, aclosing(tasks):
        reads = CounterReads(None, server, tasks, SystemClock())
        for ranch_id, new_dev_euis in [("north", dev_euis[:50]), ("south", dev_euis[50:])]:
            downlinks = SimpleNamespace(
                network_id="default",
                new_dev_euis=new_dev_euis,
                due_reads=deque(),
                record_counters=lambda dev_eui, *_: read_dev_euis.append(dev_eui),
            )
            reads.start_reads(ranch_id, downlinks)
        await wait_until("the server has a full batch", has_full_batch)
        await asyncio.sleep(0.05)
        assert len(chirpstack.requests) == MAX_BATCH_SIZE
        chirpstack.answers_reads.set()
        await wait_until("all counters are read", has_all_counters)
    assert read_dev_euis == dev_euis


async def test_reads_without_a_result_fail_and_late_ones_are_not_sent(monkeypatch):
    batches = []

    async def fetch_first_slowly(dev_euis):
        batches.append(dev_euis)
        await asyncio.sleep(1.1)
        return [DownlinkCounters(0, 0)]

    monkeypatch.setattr("cuesta.node.gateways.counter_queue.MAX_WAIT_S", 1.0)
    dev_euis = [f"{index:016X}" for index in range(3 * MAX_BATCH_SIZE)]
    results = []
    queue = CounterQueue(fetch_first_slowly, BackgroundTasks())
    await queue.read_counters(dev_euis, lambda *result: results.append(result))
    assert batches == [dev_euis[:MAX_BATCH_SIZE]]
    assert results == [(dev_euis[0], DownlinkCounters(0, 0)), *((each, None) for each in dev_euis[1:])]
