"""A local cluster whose nodes reach the store through a relay that lengthens each round trip."""

import asyncio
import contextlib
import multiprocessing
import socket
from unittest.mock import patch

import uvloop

from cuesta.cluster.local import LocalCluster
from cuesta.cluster.network.ports import LOOPBACK_HOST


async def forward_stream(reader, writer, delay_s):
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while data := await reader.read(2**20):
            await asyncio.sleep(delay_s)
            writer.write(data)


async def serve_relay(listener, address, delay_s):
    async def relay_connection(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            server_reader, server_writer = await asyncio.open_connection(*address.split(":"))
            await asyncio.gather(
                forward_stream(reader, server_writer, delay_s), forward_stream(server_reader, writer, 0)
            )

    await (await asyncio.start_server(relay_connection, sock=listener)).serve_forever()


def run_relay(listener, address, delay_s):
    uvloop.run(serve_relay(listener, address, delay_s))


class DistantStoreCluster(LocalCluster):
    """Replication, and the connections between nodes, have no delay."""

    def __init__(self, config, delay_s):
        super().__init__(config)
        self._delay_s = delay_s
        self._relayed_url = None

    def _create_node(self, index):
        self._relayed_url = self._relayed_url or self._start_relays()
        with patch.object(self.database, "url", self._relayed_url):
            return super()._create_node(index)

    def _start_relays(self):
        """Return the URL through the relays, which exit with this process."""
        url = self.database.url
        for address in [node.endpoint.address for node in self.database.nodes if self._delay_s]:
            listener = socket.create_server((LOOPBACK_HOST, 0))
            arguments = listener, address, self._delay_s
            multiprocessing.get_context("spawn").Process(
                target=run_relay, args=arguments, daemon=True
            ).start()
            url = url.replace(address, f"{LOOPBACK_HOST}:{listener.getsockname()[1]}")
        return url
