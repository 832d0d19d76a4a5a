"""The connection between a coordinator and `cuesta bench-worker`: one WebSocket message for each step."""

import asyncio
import contextlib
import ssl
from collections.abc import AsyncIterator
from importlib.metadata import version

import msgspec
from websockets.asyncio.client import ClientConnection, connect
from websockets.asyncio.server import ServerConnection, serve
from websockets.exceptions import ConnectionClosed, InvalidStatus, WebSocketException
from websockets.typing import Subprotocol

from cuesta.bench.hosts.local import LocalHost
from cuesta.bench.hosts.messages import Reply, Step, TakeSnapshot
from cuesta.bench.usage.machine import MachineMonitor
from cuesta.simulator.run.errors import SimulationError

DEFAULT_WORKER_PORT = 8490
SNAPSHOT_TIMEOUT_S = 20.0
_SUBPROTOCOLS = [Subprotocol(f"cuesta-{version('cuesta')}")]


class RemoteHost:
    def __init__(self, name: str, port: int, tls_context: ssl.SSLContext) -> None:
        self.name = name
        self._port = port
        self._tls_context = tls_context
        self._connection: ClientConnection | None = None  # The worker's generators end with it.

    async def aclose(self) -> None:
        if self._connection:
            await self._connection.close()

    async def run_step(self, step: Step) -> Reply:
        """A snapshot has its own connection, so it works during the load and after a partition."""
        try:
            if isinstance(step, TakeSnapshot):
                async with asyncio.timeout(SNAPSHOT_TIMEOUT_S), self._connect() as connection:
                    reply = await _exchange_step(connection, step)
            else:
                self._connection = self._connection or await self._connect()
                reply = await _exchange_step(self._connection, step)
        except ssl.SSLCertVerificationError:
            reply = Reply(error="it has another token")
        except InvalidStatus:
            reply = Reply(error=f"it does not run release {version('cuesta')}")
        except (OSError, WebSocketException) as error:
            reply = Reply(error=f"no connection ({str(error) or type(error).__name__})")
        if reply.error:
            raise SimulationError(f"worker {self.name}:{self._port}: {reply.error}")
        return reply

    def _connect(self) -> connect:
        url = f"wss://{self.name}:{self._port}"
        return connect(url, ssl=self._tls_context, subprotocols=_SUBPROTOCOLS, max_size=None, proxy=None)


async def _exchange_step(connection: ClientConnection, step: Step) -> Reply:
    await connection.send(msgspec.msgpack.encode(step))
    return msgspec.msgpack.decode(await connection.recv(decode=False), type=Reply)


@contextlib.asynccontextmanager
async def serve_worker(
    monitor: MachineMonitor, port: int, tls_context: ssl.SSLContext
) -> AsyncIterator[None]:
    async def serve_coordinator(connection: ServerConnection) -> None:
        async with contextlib.aclosing(LocalHost(monitor)) as host, asyncio.TaskGroup() as tasks:
            answering = tasks.create_task(_answer_steps(connection, host))
            await connection.wait_closed()
            answering.cancel()  # A load must not outlast its coordinator.

    async with serve(
        serve_coordinator, monitor.host, port, ssl=tls_context, subprotocols=_SUBPROTOCOLS, max_size=None
    ):
        yield


async def _answer_steps(connection: ServerConnection, host: LocalHost) -> None:
    with contextlib.suppress(ConnectionClosed):
        while True:
            try:
                reply = await host.run_step(
                    msgspec.msgpack.decode(await connection.recv(decode=False), type=Step)
                )
            except (SimulationError, msgspec.DecodeError) as error:
                reply = Reply(error=str(error))
            await connection.send(msgspec.msgpack.encode(reply))
