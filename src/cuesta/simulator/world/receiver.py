"""When a collar's receiver is on after each uplink: in RX1, in RX2, and in the group windows of a burst."""

from dataclasses import dataclass
from math import inf

from cuesta.lorawan.regions import Channel
from cuesta.protocol.v3.bursts import GroupWindow
from cuesta.simulator.world.interference import Signal
from cuesta.simulator.world.results import RadioUse

CLASS_A_TOLERANCE_S = 0.01  # The timing error for which LoRaMac-node sizes RX1 and RX2 by default.

# The receiver needs this many symbols of a preamble that starts at the end of the tolerance.
_DETECTION_SYMBOL_COUNT = 4
_MIN_SYMBOL_COUNT = 6


@dataclass(slots=True)
class ListeningWindow:
    start_s: float  # The collar expects a preamble to start at this time.
    channel: Channel
    tolerance_s: float = CLASS_A_TOLERANCE_S
    group_window: GroupWindow | None = None  # RX1 and RX2 have none.
    frame_end_s: float = -inf  # A frame keeps the receiver on until its end, even if it is then lost.
    is_cancelled: bool = False
    has_decoded_frame: bool = False

    @property
    def open_s(self) -> float:
        return self.start_s - self.tolerance_s

    @property
    def close_s(self) -> float:
        symbol_s = self.channel.data_rate.symbol_duration_s
        timeout_s = max(
            2 * self.tolerance_s + _DETECTION_SYMBOL_COUNT * symbol_s, _MIN_SYMBOL_COUNT * symbol_s
        )
        return max(self.open_s + timeout_s, self.frame_end_s)


class Receiver:
    """Holds the windows of the latest uplink. An empty window needs no event, and is charged afterwards."""

    __slots__ = ("_use", "_windows")

    def __init__(self, use: RadioUse) -> None:
        self._use = use
        self._windows: list[ListeningWindow] = []

    def plan_windows(self, windows: list[ListeningWindow]) -> None:
        """Charge the previous uplink's windows, and replace them. `windows` are in order of time."""
        for window in self._list_opened_windows():
            self._use.receive_s += window.close_s - window.open_s
        self._windows = windows

    def detect_class_a_frame(self, signal: Signal) -> None:
        if window := self._find_window(signal):
            window.frame_end_s = signal.end_s

    def detect_group_frame(self, signal: Signal) -> ListeningWindow | None:
        """Return the group window in which the receiver detects the preamble of `signal`, if any."""
        window = self._find_window(signal)
        if window is None or window.group_window is None:
            return None
        window.frame_end_s = max(window.frame_end_s, signal.end_s)
        return window

    def cancel_windows(self, time_s: float, *, includes_group_windows: bool) -> None:
        """Cancel the windows after `time_s`, at which a frame was decoded."""
        for window in self._windows:
            if window.start_s > time_s and (includes_group_windows or window.group_window is None):
                window.is_cancelled = True

    def _find_window(self, signal: Signal) -> ListeningWindow | None:
        channel = Channel(signal.frequency_hz, signal.data_rate)
        for window in self._list_opened_windows():
            if window.channel == channel and abs(window.start_s - signal.start_s) <= window.tolerance_s:
                return window
        return None

    def _list_opened_windows(self) -> list[ListeningWindow]:
        """A window is skipped while an earlier one is still open."""
        windows: list[ListeningWindow] = []
        for window in self._windows:
            if not window.is_cancelled and (not windows or windows[-1].close_s <= window.open_s):
                windows.append(window)
        return windows
