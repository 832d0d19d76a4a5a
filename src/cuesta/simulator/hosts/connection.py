"""The connection between a coordinator and `cuesta bench-worker`: one WebSocket message for each step.

The path of a connection selects a service, which has a fixed set of steps. Its session ends with it.
"""

import asyncio
import contextlib
import ssl
from collections.abc import AsyncIterator, Callable, Mapping
from dataclasses import dataclass
from importlib.metadata import version
from typing import Any, Generic, NamedTuple, Protocol, TypeVar

import msgspec
from websockets.asyncio.client import ClientConnection, connect
from websockets.asyncio.server import ServerConnection, serve
from websockets.exceptions import ConnectionClosed, InvalidStatus, WebSocketException
from websockets.typing import Subprotocol

from cuesta.simulator.measurement.machine import MachineMonitor, MachineSnapshot
from cuesta.simulator.run.errors import SimulationError

DEFAULT_WORKER_PORT = 8490
SNAPSHOT_TIMEOUT_S = 20.0
_PING_TIMEOUT_S = 120.0  # Decoding the results of a large fleet blocks an event loop for many seconds.
_SUBPROTOCOLS = [Subprotocol(f"cuesta-{version('cuesta')}")]

Step = TypeVar("Step")
Reply = TypeVar("Reply")


@dataclass(frozen=True)
class Service(Generic[Step, Reply]):
    path: str
    step_type: Any  # A union of tagged structs.
    reply_type: type[Reply]


class Session(Protocol):
    async def run_step(self, step: Any) -> object:
        """Raise SimulationError if the step fails."""

    async def aclose(self) -> None: ...


class WorkerAddress(NamedTuple):
    host: str
    port: int
    tls_context: ssl.SSLContext


class _Answer(msgspec.Struct):
    error: str | None = None
    reply: msgspec.Raw = msgspec.Raw(msgspec.msgpack.encode(None))


class _SnapshotSession(NamedTuple):
    monitor: MachineMonitor

    async def run_step(self, step: None) -> MachineSnapshot:
        return await asyncio.to_thread(self.monitor.take_snapshot)

    async def aclose(self) -> None:
        pass


_SNAPSHOTS = Service[None, MachineSnapshot]("/snapshots", None, MachineSnapshot)


class WorkerConnection(Generic[Step, Reply]):
    """Connects at the first step. Steps must not overlap."""

    def __init__(self, address: WorkerAddress, service: Service[Step, Reply]) -> None:
        self.address = address
        self._service = service
        self._connection: ClientConnection | None = None

    async def aclose(self) -> None:
        if self._connection:
            await self._connection.close()

    async def run_step(self, step: Step) -> Reply:
        try:
            self._connection = self._connection or await self._connect()
            await self._connection.send(msgspec.msgpack.encode(step))
            answer = msgspec.msgpack.decode(await self._connection.recv(decode=False), type=_Answer)
        except ssl.SSLCertVerificationError:
            answer = _Answer("it has another token")
        except InvalidStatus:
            answer = _Answer(f"it does not run release {version('cuesta')}")
        except (OSError, WebSocketException) as error:
            answer = _Answer(f"no connection ({str(error) or type(error).__name__})")
        if answer.error:
            raise _build_error(self.address, answer.error)
        return msgspec.msgpack.decode(answer.reply, type=self._service.reply_type)

    def _connect(self) -> connect:
        host, port, tls_context = self.address
        return connect(
            f"wss://{host}:{port}{self._service.path}",
            ssl=tls_context,
            subprotocols=_SUBPROTOCOLS,
            compression=None,
            ping_timeout=_PING_TIMEOUT_S,
            max_size=None,
            proxy=None,
        )


async def fetch_snapshot(address: WorkerAddress) -> MachineSnapshot:
    """A snapshot has its own connection, so it works during any step and after a partition."""
    try:
        async with (
            asyncio.timeout(SNAPSHOT_TIMEOUT_S),
            contextlib.aclosing(WorkerConnection(address, _SNAPSHOTS)) as connection,
        ):
            return await connection.run_step(None)
    except TimeoutError:
        raise _build_error(address, f"no connection (no answer within {SNAPSHOT_TIMEOUT_S:g} s)") from None


def _build_error(address: WorkerAddress, cause: str) -> SimulationError:
    return SimulationError(f"worker {address.host}:{address.port}: {cause}")


@contextlib.asynccontextmanager
async def serve_worker(
    monitor: MachineMonitor,
    port: int,
    tls_context: ssl.SSLContext,
    session_factories: Mapping[Service[Any, Any], Callable[[MachineMonitor], Session]],
) -> AsyncIterator[None]:
    factories = {**session_factories, _SNAPSHOTS: _SnapshotSession}
    services = {service.path: service for service in factories}

    async def serve_coordinator(connection: ServerConnection) -> None:
        if not (connection.request and (service := services.get(connection.request.path))):
            return
        async with contextlib.aclosing(factories[service](monitor)) as session, asyncio.TaskGroup() as tasks:
            answering = tasks.create_task(_answer_steps(connection, session, service.step_type))
            await connection.wait_closed()
            answering.cancel()  # A load must not outlast its coordinator.

    async with serve(
        serve_coordinator,
        monitor.host,
        port,
        ssl=tls_context,
        subprotocols=_SUBPROTOCOLS,
        ping_timeout=_PING_TIMEOUT_S,
        max_size=None,
    ):
        yield


async def _answer_steps(connection: ServerConnection, session: Session, step_type: Any) -> None:
    with contextlib.suppress(ConnectionClosed):
        while True:
            try:
                step = msgspec.msgpack.decode(await connection.recv(decode=False), type=step_type)
                answer = _Answer(reply=msgspec.Raw(msgspec.msgpack.encode(await session.run_step(step))))
            except (SimulationError, msgspec.DecodeError) as error:
                answer = _Answer(str(error))
            await connection.send(msgspec.msgpack.encode(answer))
