"""Keeps an ingress's connections in as few of its processes as the load needs.

Each process that has webhooks exchanges a message with every node in every batch interval, which costs both
ends more than several webhooks (journal/transport-cost.md). So the other processes pass their connections to
the active ones, between two requests. As soon as one is saturated, all become active.
"""

import mmap
import socket
import struct
import time
from collections.abc import Iterator
from contextlib import suppress
from math import ceil

LOAD_WINDOW_S = 0.1
# A load is the fraction of the time in which a process does not wait for webhooks.
SATURATED_LOAD = 0.8
TARGET_LOAD = 0.5
_MAX_MEAN_LOAD = 0.6  # Beyond this, reading a batch delays its first webhooks by many milliseconds.
ADJUSTMENT_INTERVAL_S = 3.0
_LOAD_SMOOTHING_S = 1.0
_KEY = struct.Struct("I")


def _create_shared_floats(count: int) -> "memoryview[float]":
    return memoryview(mmap.mmap(-1, count * struct.calcsize("d"))).cast("d")


class WorkerGroup:
    """Processes that are forked after its construction share it. Each has an index below `worker_count`.

    The shared values need no lock, because any `active_count` is valid and the next window corrects it.
    """

    def __init__(self, worker_count: int) -> None:
        self.worker_count = worker_count
        self._active_count = _create_shared_floats(1)
        self._changed_at = _create_shared_floats(1)
        self._mean_loads = _create_shared_floats(worker_count)
        self._measured_at = _create_shared_floats(worker_count)
        # Each pair has a sending and a receiving end.
        self._channels = [socket.socketpair(type=socket.SOCK_SEQPACKET) for _ in range(worker_count)]
        for channel in self._channels:
            for end in channel:
                end.setblocking(False)
        self._set_active_count(worker_count, time.monotonic())

    @property
    def active_count(self) -> int:
        return int(self._active_count[0])

    def select_worker(self, key: int) -> int:
        """Return the index of a connection's process. That is `key % worker_count` if that one is active."""
        quotient, index = divmod(key, self.worker_count)
        active_count = self.active_count
        return index if index < active_count else quotient % active_count

    def record_load(self, index: int, load: float, now: float) -> None:
        """Call at most once per `LOAD_WINDOW_S`, with the load since the previous call."""
        weight = min((now - self._measured_at[index]) / _LOAD_SMOOTHING_S, 1.0)
        self._mean_loads[index] += weight * (load - self._mean_loads[index])
        self._measured_at[index] = now
        if load > SATURATED_LOAD:
            self._set_active_count(self.worker_count, now)
        elif now > self._changed_at[0] + ADJUSTMENT_INTERVAL_S:
            total_load = sum(
                mean_load
                for mean_load, measured_at in zip(self._mean_loads, self._measured_at, strict=True)
                if measured_at > now - _LOAD_SMOOTHING_S
            )
            is_busy = total_load > _MAX_MEAN_LOAD * self.active_count
            max_count = self.worker_count if is_busy else self.active_count
            self._set_active_count(min(max(ceil(total_load / TARGET_LOAD), 1), max_count), now)

    def send_connection(self, index: int, client_socket: socket.socket, key: int) -> bool:
        """Return False if the process at `index` is behind or has stopped receiving."""
        try:
            socket.send_fds(self._channels[index][0], [_KEY.pack(key)], [client_socket.fileno()])
        except OSError:
            return False
        return True

    def get_receiver(self, index: int) -> socket.socket:
        """Return the socket that is readable while `receive_connections` has a result."""
        return self._channels[index][1]

    def receive_connections(self, index: int) -> Iterator[tuple[socket.socket, int]]:
        """Yield each connection that was sent to `index`, with its key."""
        with suppress(BlockingIOError):
            while (message := socket.recv_fds(self.get_receiver(index), _KEY.size, 1))[0]:
                for descriptor in message[1]:  # There is none if the process lacks descriptors.
                    yield socket.socket(fileno=descriptor), _KEY.unpack(message[0])[0]

    def stop_receiving(self, index: int) -> None:
        """Make `send_connection` fail. What was sent earlier can still be received."""
        self.get_receiver(index).shutdown(socket.SHUT_RD)

    def _set_active_count(self, count: int, now: float) -> None:
        self._active_count[0] = count
        self._changed_at[0] = now
