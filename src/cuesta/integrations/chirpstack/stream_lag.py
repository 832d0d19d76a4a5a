"""Decides whether the stream of a frame log has passed its stored entries, whatever the server's clock."""

from math import inf

POLL_INTERVAL_S = 1.0  # The server sends the new entries this often.
_MAX_CLOCK_ERROR_S = 5.0
# The offset from an entry's timestamp to its arrival falls while stored entries arrive, and is then stable.
_MAX_OFFSET_RANGE_S = 2.5
_MIN_STABLE_DURATION_S = 15.0


class StreamLag:
    """A stream is current once its timestamps have matched this machine's clock for `min_duration_s`."""

    def __init__(self, min_duration_s: float) -> None:
        self._min_duration_s = min_duration_s
        self._matching_since = self._stable_since = inf
        self._min_offset_s, self._max_offset_s = inf, -inf

    def record_entry(self, timestamp: float, now: float) -> float | None:
        """Return the age of an entry that arrives at `now`, or None unless the stream is current."""
        offset_s = now - timestamp
        self._matching_since = min(self._matching_since, now) if abs(offset_s) < _MAX_CLOCK_ERROR_S else inf
        self._stable_since = min(self._stable_since, now)
        self._min_offset_s = min(self._min_offset_s, offset_s)
        self._max_offset_s = max(self._max_offset_s, offset_s)
        if self._max_offset_s > self._min_offset_s + _MAX_OFFSET_RANGE_S:
            self._stable_since = now
            self._min_offset_s = self._max_offset_s = offset_s
        if now > self._matching_since + self._min_duration_s:
            return offset_s
        if now > self._stable_since + _MIN_STABLE_DURATION_S:  # The server's clock is wrong.
            return offset_s - self._min_offset_s + POLL_INTERVAL_S
        return None
