"""Runs a worker object in a child process, and calls its methods from the parent.

Calls and results are pickled over a socket pair. The child exits when that socket closes, so it never
outlives its parent.
"""

import asyncio
import contextlib
import itertools
import os
import pickle
import socket
import struct
import sys
import traceback
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from typing import Any, Concatenate, Generic, ParamSpec, TypeVar

import uvloop

from cuesta.simulator.run.errors import SimulationError, translate_errors

_LENGTH = struct.Struct(">Q")
_STANDARD_ERROR_DESCRIPTOR = 2

Worker = TypeVar("Worker")
Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")


class WorkerProcess(Generic[Worker]):
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._writer = writer
        self._call_ids = itertools.count()
        self._results: dict[int, asyncio.Future[Any]] = {}
        self._receiver = asyncio.create_task(self._receive_results(reader))

    async def call(
        self,
        method: Callable[Concatenate[Worker, Parameters], Awaitable[Result]],
        *args: Parameters.args,
        **kwargs: Parameters.kwargs,
    ) -> Result:
        """Await `method` in the child process. Calls may overlap."""
        call_id = next(self._call_ids)
        future = self._results[call_id] = asyncio.get_running_loop().create_future()
        if not self._receiver.done():
            _write_message(self._writer, (call_id, method, args, kwargs))
        await asyncio.wait([future, self._receiver], return_when=asyncio.FIRST_COMPLETED)
        if not future.done():
            raise SimulationError("a simulator worker process exited unexpectedly")
        result: Result | SimulationError = future.result()
        if isinstance(result, SimulationError):
            raise result
        return result

    async def _receive_results(self, reader: asyncio.StreamReader) -> None:
        async for call_id, result in _read_messages(reader):
            self._results.pop(call_id).set_result(result)


class WorkerPool(Generic[Worker]):
    def __init__(self, processes: list[WorkerProcess[Worker]]) -> None:
        self.processes = processes

    async def call_all(
        self,
        method: Callable[Concatenate[Worker, Parameters], Awaitable[Result]],
        *args: Parameters.args,
        **kwargs: Parameters.kwargs,
    ) -> list[Result]:
        return await asyncio.gather(*(process.call(method, *args, **kwargs) for process in self.processes))


@contextlib.asynccontextmanager
async def start_worker_pool(factories: Sequence[Callable[[], Worker]]) -> AsyncIterator[WorkerPool[Worker]]:
    """Start one process for each factory, which must be picklable."""
    async with contextlib.AsyncExitStack() as stack:
        yield WorkerPool([await stack.enter_async_context(_start_process(factory)) for factory in factories])


@contextlib.asynccontextmanager
async def _start_process(factory: Callable[[], Worker]) -> AsyncIterator[WorkerProcess[Worker]]:
    parent_socket, child_socket = socket.socketpair()
    with child_socket:
        # In its own session, the child does not receive the terminal's SIGINT.
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-P", "-m", __name__),
            stdin=child_socket.fileno(),
            stdout=_STANDARD_ERROR_DESCRIPTOR,  # The parent's standard output has only its result.
            start_new_session=True,
        )
    reader, writer = await asyncio.open_connection(sock=parent_socket)
    try:
        _write_message(writer, factory)
        yield WorkerProcess(reader, writer)
    finally:
        writer.close()
        await process.wait()


def _write_message(writer: asyncio.StreamWriter, message: object) -> None:
    data = pickle.dumps(message)
    writer.write(_LENGTH.pack(len(data)) + data)


async def _read_messages(reader: asyncio.StreamReader) -> AsyncIterator[Any]:
    with contextlib.suppress(asyncio.IncompleteReadError, ConnectionError):
        while True:
            (length,) = _LENGTH.unpack(await reader.readexactly(_LENGTH.size))
            yield pickle.loads(await reader.readexactly(length))


async def _answer_call(writer: asyncio.StreamWriter, call_id: int, call: Awaitable[object]) -> None:
    try:
        with translate_errors():
            result = await call
    except SimulationError as error:
        result = error
    except Exception:
        result = SimulationError(f"a simulator worker failed:\n{traceback.format_exc()}")
    _write_message(writer, (call_id, result))


async def _serve_parent() -> None:
    reader, writer = await asyncio.open_connection(sock=socket.socket(fileno=sys.stdin.fileno()))
    messages = _read_messages(reader)
    create_worker = await anext(messages)
    worker = create_worker()
    async with asyncio.TaskGroup() as calls:
        async for call_id, method, args, kwargs in messages:
            calls.create_task(_answer_call(writer, call_id, method(worker, *args, **kwargs)))
        # The parent has all results or is gone, and the worker holds only sockets.
        os._exit(0)


if __name__ == "__main__":
    uvloop.run(_serve_parent())
