"""One relayed TCP connection, which can be blocked. Its data then waits in the kernel's buffers.

It uses no tasks or streams, because thousands of connections continue at once when a partition heals.
"""

import asyncio
import socket
from collections.abc import Callable

from cuesta.cluster.network.ports import LOOPBACK_HOST

CHUNK_BYTES = 65536


class _Pipe:
    """One direction. `on_end` is called after the end of the stream, and `on_error` after a reset."""

    def __init__(
        self,
        source: socket.socket,
        target: socket.socket,
        on_end: Callable[[], None],
        on_error: Callable[[], None],
    ) -> None:
        self.has_ended = False
        self._source = source
        self._target = target
        self._on_end = on_end
        self._on_error = on_error
        self._unsent = b""

    def start(self) -> None:
        if self._unsent:
            asyncio.get_running_loop().add_writer(self._target.fileno(), self._transfer_chunk)
        elif not self.has_ended:
            asyncio.get_running_loop().add_reader(self._source.fileno(), self._transfer_chunk)

    def stop(self) -> None:
        asyncio.get_running_loop().remove_writer(self._target.fileno())
        asyncio.get_running_loop().remove_reader(self._source.fileno())

    def _transfer_chunk(self) -> None:
        was_congested = bool(self._unsent)
        try:
            self._unsent = self._unsent or self._source.recv(CHUNK_BYTES)
            if self._unsent:
                self._unsent = self._unsent[self._target.send(self._unsent) :]
            else:
                self._target.shutdown(socket.SHUT_WR)
                self.has_ended = True
        except BlockingIOError:
            pass
        except OSError:
            self._on_error()
            return
        if self.has_ended:
            self.stop()
            self._on_end()
        elif was_congested != bool(self._unsent):
            self.stop()
            self.start()


class Relay:
    """Starts blocked, and connects to `target_port` when it is first unblocked."""

    def __init__(self, client: socket.socket, target_port: int, on_close: Callable[[], object]) -> None:
        self._sockets = client, server = client, socket.socket()
        for end in self._sockets:
            end.setblocking(False)
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._pipes = [
            _Pipe(source, target, self._close_if_ended, self._close)
            for source, target in [(client, server), (server, client)]
        ]
        self._target_port = target_port
        self._on_close = on_close
        self._is_blocked = True
        self._is_connected = False

    def set_blocked(self, is_blocked: bool) -> None:
        if is_blocked == self._is_blocked:
            return
        self._is_blocked = is_blocked
        if not self._is_connected:
            self._is_connected = True
            self._sockets[1].connect_ex((LOOPBACK_HOST, self._target_port))  # A pipe sees any failure.
        for pipe in self._pipes:
            if is_blocked:
                pipe.stop()
            else:
                pipe.start()

    def _close_if_ended(self) -> None:
        if all(pipe.has_ended for pipe in self._pipes):
            self._close()

    def _close(self) -> None:
        while self._pipes:
            self._pipes.pop().stop()
        for end in self._sockets:
            end.close()
        self._on_close()
