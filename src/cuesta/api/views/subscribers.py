"""The messages that wait for one stream of a ranch's view."""

import asyncio
import time
from collections import deque
from collections.abc import AsyncIterator

from cuesta.api.event_streams import HEARTBEAT
from cuesta.storage.collars.change_feed import Position
from cuesta.storage.people.grants import Grant

HEARTBEAT_INTERVAL_S = 2.0  # The console distrusts statuses that are 4.5 s old.
_MAX_QUEUE_LENGTH = 16  # A slower client reconnects, and gets each collar only once.


class Subscriber:
    def __init__(self, position: Position, grants: frozenset[Grant], duration_s: float) -> None:
        self.position = position
        self.grants = grants
        self.is_closed = False
        self.error: Exception | None = None  # Why the first message could not be read.
        self._opened_at = time.monotonic()
        self._duration_s = duration_s
        self._messages: deque[bytes] = deque()
        self._wakeup = asyncio.Event()

    def send_update(self, body: bytes, read_at: float) -> None:
        """Queue a JSON object, whose statuses were read after the monotonic time `read_at`."""
        elapsed_s = read_at - self._opened_at
        if len(self._messages) >= _MAX_QUEUE_LENGTH:
            self.close()
        if not self.is_closed:
            self._messages.append(b'data: {"elapsed_s":%.3f,%b\n\n' % (elapsed_s, body[1:]))
            self._wakeup.set()
        if elapsed_s >= self._duration_s:
            self.close()

    def send_heartbeat(self) -> None:
        """Show that the node runs, without vouching for any status."""
        if not self._messages:
            self._messages.append(HEARTBEAT)
            self._wakeup.set()

    def close(self, error: Exception | None = None) -> None:
        self.is_closed, self.error = True, error
        self._wakeup.set()

    async def wait_for_start(self) -> None:
        """Raise the error of a first read that fails at once, so that the response has its status."""
        try:
            await self._wakeup.wait()
        except asyncio.CancelledError:
            self.close()
            raise
        if self.error:
            raise self.error

    async def generate_messages(self) -> AsyncIterator[bytes]:
        while True:
            while self._messages:
                yield self._messages.popleft()
            if self.is_closed:
                return
            self._wakeup.clear()
            await self._wakeup.wait()
