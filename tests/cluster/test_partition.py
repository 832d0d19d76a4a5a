"""A partition is silent in both directions, and its connections continue when it heals."""

import asyncio
import random
import socket

import pytest

from cuesta.cluster.local import LocalCluster
from cuesta.cluster.network.relay import Relay
from cuesta.deploy.errors import ClusterError
from tests.support.cluster import send_request

OBSERVATION_PERIOD_S = 0.5


async def assert_pending(*tasks):
    finished, _ = await asyncio.wait(tasks, timeout=OBSERVATION_PERIOD_S)
    assert not finished


async def open_connection(node):
    """Return the streams of a connection on which a request has been answered."""
    reader, writer = await asyncio.open_connection(*node.endpoint.address.split(":"))
    writer.write(b"GET / HTTP/1.1\r\n\r\n")
    await reader.readuntil(b"}")
    return reader, writer


async def test_inbound_connections_stall_and_then_continue(create_config):
    async with LocalCluster(create_config(node_count=1, partitionable=True)) as cluster:
        reader, writer = await open_connection(cluster.nodes[0])
        fault = await cluster.inject_fault("partition", "backend")
        writer.write(b"GET / HTTP/1.1\r\n\r\n")
        on_old_connection = asyncio.create_task(reader.readuntil(b"}"))
        on_new_connection = asyncio.create_task(send_request(cluster.nodes[0].url))
        await assert_pending(on_old_connection, on_new_connection)
        await cluster.recover_fault(fault)
        assert (await on_old_connection).startswith(b"HTTP/1.1 200")
        assert (await on_new_connection)[0] == 200

        # Not even the death of the peer is visible through a partition.
        fault = await cluster.inject_fault("partition", "backend")
        await cluster.inject_fault("kill", "backend")
        end_of_stream = asyncio.create_task(reader.read())
        await assert_pending(end_of_stream)
        await cluster.recover_fault(fault)
        assert await end_of_stream == b""
        writer.close()


async def test_relay_keeps_every_byte_across_congestion_and_blocking():
    data = random.Random(1).randbytes(2**24)
    received = asyncio.Future()
    closed = asyncio.Event()

    async def handle_connection(reader, writer):
        first_byte = await reader.readexactly(1)
        relay.set_blocked(True)
        remainder = asyncio.create_task(reader.read())
        await asyncio.wait([remainder], timeout=OBSERVATION_PERIOD_S)
        was_blocked = not remainder.done()
        relay.set_blocked(False)
        received.set_result((was_blocked, first_byte + await remainder))
        writer.close()

    async with await asyncio.start_server(handle_connection, "127.0.0.1") as server:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            _, client = await asyncio.open_connection(*listener.getsockname())
            relay = Relay(listener.accept()[0], server.sockets[0].getsockname()[1], closed.set)
        client.write(data)
        client.close()
        relay.set_blocked(False)
        assert await received == (True, data)
        await closed.wait()


async def test_only_the_isolated_node_loses_the_network_server(create_config):
    received = []

    async def handle_connection(reader, writer):
        received.append(await reader.read(1))
        writer.close()

    async with await asyncio.start_server(handle_connection, "127.0.0.1") as server:
        environment = {"CUESTA_NETWORK_SERVER_URL": f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/"}
        config = create_config(node_count=2, partitionable=True, environment=environment)
        async with LocalCluster(config) as cluster:
            fault = await cluster.inject_fault("partition", "backend", 0)
            relay = asyncio.create_task(send_request(f"{cluster.nodes[0].direct_url}/relay"))
            await send_request(f"{cluster.nodes[1].url}/relay")
            await assert_pending(relay)
            assert received == [b"x"]
            await cluster.recover_fault(fault)
            await relay
            assert received == [b"x", b"x"]


async def test_impossible_faults_are_refused(create_config):
    cases = [
        (("partition", "backend"), "partitionable=True"),
        (("kill", "backend", 1), "from 0 to 0, not 1"),
        (("kill", "database_replica"), "has no replica"),
        (("wipe", "database_primary"), "requires 3 database nodes"),
    ]
    async with LocalCluster(create_config(node_count=1)) as cluster:
        for arguments, expected_message in cases:
            with pytest.raises(ClusterError, match=expected_message):
                await cluster.inject_fault(*arguments)
