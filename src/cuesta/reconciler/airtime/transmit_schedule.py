"""The frames that a gateway has recently sent, or that are reserved on it."""

from array import array
from bisect import bisect_left, bisect_right
from math import inf

from msgspec import Struct

from cuesta.lorawan.duty_cycle import HOUR_S, MINUTE_S
from cuesta.lorawan.regions import RX2_OFFSET_S

_RATE_INTERVAL_S = 300.0
_MAX_AIRTIME_S = 3.0
_TRANSMIT_GAP_S = 0.0325  # The packet forwarder's margin between two transmissions.


class Frame(Struct, frozen=True, order=True, gc=False):
    start: float
    airtime_s: float
    sub_band_hz: int  # The lower edge of the sub-band.
    channel: tuple[int, int]  # A channel is a frequency and a spreading factor.
    is_multicast: bool


class TransmitSchedule:
    def __init__(self, has_off_times: bool) -> None:
        self._frames: list[Frame] = []  # The list is sorted.
        self._starts = array("d")  # A search in this copy of the start times has few cache misses.
        self.last_group_frame_at = -inf  # The latest start that a group frame has had, even if cancelled.
        self.set_off_times(has_off_times)

    def set_off_times(self, has_off_times: bool) -> None:
        self._history_s = HOUR_S if has_off_times else _RATE_INTERVAL_S

    def extend_history(self, duration_s: float) -> None:
        self._history_s = max(self._history_s, duration_s)

    def add_frame(self, frame: Frame) -> None:
        if frame.is_multicast:
            self.last_group_frame_at = max(self.last_group_frame_at, frame.start)
        index = self._find_index(frame)
        self._frames.insert(index, frame)
        self._starts.insert(index, frame.start)
        expired_count = bisect_right(self._starts, frame.start - self._history_s)
        del self._frames[:expired_count], self._starts[:expired_count]

    def remove_frame(self, frame: Frame) -> None:
        index = self._find_index(frame)
        if self._frames[index : index + 1] == [frame]:
            del self._frames[index], self._starts[index]

    def count_frames(self, since: float, until: float) -> int:
        return bisect_right(self._starts, until) - bisect_left(self._starts, since)

    def count_busiest_minute(self, time: float) -> int:
        """Count the frames of the busiest minute that contains `time`. The frames in RX2 count as present."""
        starts = self._starts
        index = bisect_right(starts, time + RX2_OFFSET_S)
        count = index - bisect_right(starts, time - MINUTE_S)
        while index < len(starts) and (start := starts[index]) < time + MINUTE_S:
            index += 1
            count = max(count, index - bisect_right(starts, start - MINUTE_S))
        return count

    def count_submitted_frames(self, time: float) -> int:
        """Count the frames from a minute before `time`, without group frames that the server lacks yet."""
        first_index = bisect_right(self._starts, time - MINUTE_S)
        frames = self._frames[first_index : bisect_right(self._starts, time + MINUTE_S)]
        return sum(not frame.is_multicast or frame.start < time - RX2_OFFSET_S for frame in frames)

    def get_next_start(self, after: float) -> float:
        index = bisect_right(self._starts, after)
        return self._starts[index] if index < len(self._starts) else inf

    def find_overlap(
        self, start: float, airtime_s: float, channel: tuple[int, int] | None = None
    ) -> Frame | None:
        """With `channel`, only frames with that frequency and spreading factor count."""
        for frame in reversed(self._frames[bisect_left(self._starts, start - _MAX_AIRTIME_S) :]):
            offset_s = frame.start - start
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
        frame_count = len(self._starts) - bisect_right(self._starts, now - _RATE_INTERVAL_S)
        return frame_count * MINUTE_S / _RATE_INTERVAL_S

    def _find_index(self, frame: Frame) -> int:
        return bisect_left(self._frames, frame, bisect_left(self._starts, frame.start))
