"""Remote procedure calls, in both directions, over the socket pair between a node and one of its workers."""

import asyncio
import pickle
import struct
from collections.abc import Awaitable, Callable, Iterable
from itertools import count
from typing import Any, cast

from cuesta.service.logs import logger
from cuesta.service.overload import MAX_WORKER_MESSAGES_PER_ITERATION

_LENGTH = struct.Struct("!I")
_RESULT, _FAILURE = "<result>", "<failure>"


class ChannelError(Exception):
    """The other process has exited, or its procedure raised an exception."""


class Channel(asyncio.Protocol):
    """Serves `procedures` under their names. Both ends are the same program, so messages are pickled."""

    def __init__(self, procedures: Iterable[Callable[..., Awaitable[object]]]) -> None:
        self.closed = asyncio.Event()
        self._procedures = {procedure.__name__: procedure for procedure in procedures}
        self._buffer = bytearray()
        self._call_ids = count()
        self._replies: dict[int, asyncio.Future[Any]] = {}
        self._tasks: set[asyncio.Task[None]] = set()

    async def call(self, procedure_name: str, *arguments: object) -> Any:
        if self.transport.is_closing():
            raise ChannelError("the process has exited")
        call_id = next(self._call_ids)
        reply = self._replies[call_id] = asyncio.Future()
        try:
            self._send_message(call_id, procedure_name, arguments)
            return await reply
        finally:
            del self._replies[call_id]

    def start_call(self, procedure_name: str, *arguments: object) -> None:
        """Send a call at once, and ignore its result."""
        self._send_message(next(self._call_ids), procedure_name, arguments)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def connection_lost(self, error: Exception | None) -> None:
        self.closed.set()
        for call_id in self._replies:
            self._handle_message(call_id, _FAILURE, "the process has exited")

    def data_received(self, data: bytes) -> None:
        self._buffer += data
        self._read_messages()

    def _read_messages(self) -> None:
        buffer = self._buffer
        for _ in range(MAX_WORKER_MESSAGES_PER_ITERATION):
            if self.transport.is_closing():
                return
            if len(buffer) < _LENGTH.size or len(buffer) < (
                end := _LENGTH.size + _LENGTH.unpack_from(buffer)[0]
            ):
                self.transport.resume_reading()
                return
            message = pickle.loads(buffer[_LENGTH.size : end])
            del buffer[:end]
            self._handle_message(*message)
        self.transport.pause_reading()
        asyncio.get_running_loop().call_soon(self._read_messages)

    def _handle_message(self, call_id: int, name: str, value: Any) -> None:
        if name in self._procedures:
            task = asyncio.create_task(self._run_procedure(call_id, name, value))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)
        elif (reply := self._replies.get(call_id)) and not reply.done():
            if name == _RESULT:
                reply.set_result(value)
            else:
                reply.set_exception(ChannelError(value))

    async def _run_procedure(self, call_id: int, name: str, arguments: tuple[object, ...]) -> None:
        try:
            self._send_message(call_id, _RESULT, await self._procedures[name](*arguments))
        except Exception as error:
            logger.exception("procedure_failed", procedure=name)
            self._send_message(call_id, _FAILURE, f"{name} raised {error!r}")

    def _send_message(self, *message: object) -> None:
        data = pickle.dumps(message)
        if not self.transport.is_closing():
            self.transport.write(_LENGTH.pack(len(data)) + data)
