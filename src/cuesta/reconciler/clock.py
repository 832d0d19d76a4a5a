"""A ranch's clock: the network server's newest timestamp, plus the time elapsed since."""

# Three idle report intervals. A timestamp that is wrong by less delays one collar by at most this long.
MAX_STEP_S = 900.0


class RanchClock:
    """A timestamp far ahead of both this clock and the node's is believed only if the next one agrees."""

    def __init__(self) -> None:
        self._newest = 0.0
        self._observed_at: float | None = None
        self._suspect = 0.0

    def restore(self, timestamp: float) -> None:
        """Accept a timestamp from the database."""
        self._newest = max(self._newest, timestamp)

    def observe(self, timestamp: float, wall_time: float) -> bool:
        """Advance the clock, and return whether `timestamp` is plausible."""
        if timestamp <= self._newest:
            return True
        if timestamp > self._newest + MAX_STEP_S:
            is_corroborated = 1 < abs(timestamp - self._suspect) < MAX_STEP_S
            if timestamp > max(self.get_time(wall_time), wall_time) + MAX_STEP_S and not is_corroborated:
                self._suspect = timestamp
                return False
        self._newest, self._observed_at, self._suspect = timestamp, wall_time, 0.0
        return True

    def get_time(self, wall_time: float) -> float:
        if self._observed_at is None:
            return max(self._newest, wall_time)
        return self._newest + wall_time - self._observed_at
