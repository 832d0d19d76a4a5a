"""The frames that a gateway has recently sent, or that are reserved on it."""

from bisect import bisect_left, bisect_right, insort
from math import inf

from cuesta.lorawan.duty_cycle import MINUTE_S

_HISTORY_S = 300.0
_MAX_AIRTIME_S = 3.0
_TRANSMIT_GAP_S = 0.0325  # The packet forwarder's margin between two transmissions.

Frame = tuple[float, float, int, int]  # Start, airtime, frequency and spreading factor.


class TransmitSchedule:
    def __init__(self) -> None:
        self._frames: list[Frame] = []  # Sorted.

    def add_frame(self, frame: Frame) -> None:
        insort(self._frames, frame)
        if self._frames[0][0] < frame[0] - _HISTORY_S:
            del self._frames[: bisect_left(self._frames, (frame[0] - _HISTORY_S,))]

    def remove_frame(self, frame: Frame) -> None:
        index = bisect_left(self._frames, frame)
        if self._frames[index : index + 1] == [frame]:
            del self._frames[index]

    def count_frames(self, after: float) -> int:
        return len(self._frames) - bisect_right(self._frames, (after, inf))

    def get_next_start(self, after: float) -> float:
        count = self.count_frames(after)
        return self._frames[-count][0] if count else inf

    def has_overlap(self, start: float, airtime_s: float, channel: tuple[int, int] | None = None) -> bool:
        """With `channel`, only frames with that frequency and spreading factor count."""
        for frame in reversed(self._frames):
            offset_s = frame[0] - start
            if offset_s < -_MAX_AIRTIME_S:
                break
            if -frame[1] - _TRANSMIT_GAP_S < offset_s < airtime_s + _TRANSMIT_GAP_S and (
                channel is None or channel == frame[2:]
            ):
                return True
        return False

    def compute_frames_per_minute(self, now: float) -> float:
        return self.count_frames(now - _HISTORY_S) * MINUTE_S / _HISTORY_S
