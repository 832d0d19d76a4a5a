"""The one clock that decides what is due. No timestamp of a network server or a collar moves it."""

from typing import Protocol


class Clock(Protocol):
    def get_time(self, ranch_id: str) -> float:
        """Return the present time of `ranch_id` in Unix seconds. All nodes read the same time."""
