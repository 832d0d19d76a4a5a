"""The one clock that decides what is due. No timestamp of a network server or a collar moves it."""

from contextlib import AbstractAsyncContextManager
from typing import Protocol

# Entering a timer waits for its expiry. The block is the timed work.
Timer = AbstractAsyncContextManager[None]


class Clock(Protocol):
    def get_time(self, ranch_id: str) -> float:
        """Return the present time of `ranch_id` in Unix seconds. All nodes read the same time."""

    async def start_timer(self, ranch_id: str, expires_at: float) -> Timer: ...
