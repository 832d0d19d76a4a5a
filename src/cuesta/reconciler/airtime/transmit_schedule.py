"""The frames that a gateway has recently sent, or that are reserved on it."""

from bisect import bisect_left, bisect_right, insort
from math import inf
from typing import NamedTuple

from cuesta.lorawan.duty_cycle import HOUR_S, MINUTE_S
from cuesta.lorawan.regions import RX2_OFFSET_S

_RATE_INTERVAL_S = 300.0
_MAX_AIRTIME_S = 3.0
_TRANSMIT_GAP_S = 0.0325  # This is the packet forwarder's margin between two transmissions.


class Frame(NamedTuple):
    start: float
    airtime_s: float
    sub_band_hz: int  # This is the lower edge of the sub-band.
    channel: tuple[int, int]  # A channel is a frequency and a spreading factor.
    is_multicast: bool


class TransmitSchedule:
    def __init__(self, has_off_times: bool) -> None:
        self._frames: list[Frame] = []  # The list is sorted.
        self._history_s = HOUR_S if has_off_times else _RATE_INTERVAL_S

    def add_frame(self, frame: Frame) -> None:
        insort(self._frames, frame)
        del self._frames[: self._count_until(frame.start - self._history_s)]

    def remove_frame(self, frame: Frame) -> None:
        index = bisect_left(self._frames, frame)
        if self._frames[index : index + 1] == [frame]:
            del self._frames[index]

    def count_busiest_minute(self, time: float) -> int:
        """Count the frames of the busiest minute that contains `time`. The frames in RX2 count as present."""
        end_index = self._count_until(time + RX2_OFFSET_S)
        count = end_index - self._count_until(time - MINUTE_S)
        for index, frame in enumerate(self._frames[end_index:], start=end_index + 1):
            if frame.start < time + MINUTE_S:
                count = max(count, index - self._count_until(frame.start - MINUTE_S))
        return count

    def get_next_start(self, after: float) -> float:
        index = self._count_until(after)
        return self._frames[index].start if index < len(self._frames) else inf

    def find_overlap(
        self, start: float, airtime_s: float, channel: tuple[int, int] | None = None
    ) -> Frame | None:
        """With `channel`, only frames with that frequency and spreading factor count."""
        for frame in reversed(self._frames):
            offset_s = frame.start - start
            if offset_s < -_MAX_AIRTIME_S:
                break
            if -frame.airtime_s - _TRANSMIT_GAP_S < offset_s < airtime_s + _TRANSMIT_GAP_S and (
                channel is None or channel == frame.channel
            ):
                return frame
        return None

    def breaks_off_time(self, frame: Frame, factor: float) -> bool:
        """Each frame blocks its sub-band for `factor` times its airtime."""
        return factor > 0 and any(
            other.sub_band_hz == frame.sub_band_hz
            and -other.airtime_s * factor < other.start - frame.start < frame.airtime_s * factor
            for other in self._frames
        )

    def compute_frames_per_minute(self, now: float) -> float:
        return (len(self._frames) - self._count_until(now - _RATE_INTERVAL_S)) * MINUTE_S / _RATE_INTERVAL_S

    def _count_until(self, time: float) -> int:
        return bisect_right(self._frames, (time, inf))
