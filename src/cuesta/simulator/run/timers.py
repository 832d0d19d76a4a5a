"""Timers of backend nodes on an accelerated cell clock. Each is one connection to a Unix socket.

The node sends the expiry time. The cell answers once when it has stored it, and again on expiry. Its clock
then runs at wall-clock speed until the node closes the connection, so the node's work costs its true
duration.
"""

import asyncio
import contextlib
import socket
import struct
from collections.abc import AsyncIterator, Coroutine
from typing import Any, Protocol

from cuesta.domain.clock import Timer

_TIME = struct.Struct("d")
_SIGNAL = b"\0"
_MAX_WORK_S = 1.0  # A paused node never closes its connection.


class TimerClock(Protocol):
    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> None: ...

    async def sleep_until(self, time_s: float) -> None: ...


@contextlib.asynccontextmanager
async def _wait_for_delay(delay_s: float) -> AsyncIterator[None]:
    await asyncio.sleep(delay_s)
    yield


async def start_remote_timer(address: str, expires_at: float, delay_s: float) -> Timer:
    connection = socket.socket(socket.AF_UNIX)  # uvloop itself accepts no abstract address.
    try:
        connection.connect(address)
    except ConnectionRefusedError:  # No cell sets this ranch's time, so it runs at wall-clock speed.
        connection.close()
        return _wait_for_delay(delay_s)
    reader, writer = await asyncio.open_unix_connection(sock=connection)
    writer.write(_TIME.pack(expires_at))
    await reader.read(len(_SIGNAL))

    @contextlib.asynccontextmanager
    async def wait_for_expiry() -> AsyncIterator[None]:
        with contextlib.closing(writer):
            await reader.read(len(_SIGNAL))
            yield

    return wait_for_expiry()


async def serve_timers(address: str, clock: TimerClock, epoch: float) -> asyncio.Server:
    async def run_timer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(TimeoutError, ConnectionError, EOFError):
            [expires_at] = _TIME.unpack(await asyncio.wait_for(reader.readexactly(_TIME.size), _MAX_WORK_S))
            writer.write(_SIGNAL)
            await clock.sleep_until(expires_at - epoch)
            if not writer.is_closing():
                writer.write(_SIGNAL)
                await asyncio.wait_for(reader.read(), _MAX_WORK_S)

    listener = socket.socket(socket.AF_UNIX)
    listener.bind(address)
    return await asyncio.start_unix_server(
        lambda reader, writer: clock.start_task(run_timer(reader, writer)), sock=listener
    )
