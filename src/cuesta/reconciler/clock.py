"""A ranch's clock: the network server's newest timestamp, plus the time elapsed since."""

MAX_STEP_S = 900.0  # Three idle report intervals.
_MAX_LEAD_S = 60.0  # Correct timestamps overtake a smaller error, so it needs no rewind.
_AGREEMENT_TOLERANCE_S = 5.0  # Webhook latency, plus the skew of synchronised clocks.
_REWIND_AGREEMENT_COUNT = 3
_COPY_TOLERANCE_S = 1.0  # Timestamps this close may belong to copies of one uplink.


class RanchClock:
    """A timestamp far ahead of both this clock and the node's is believed only if the next one agrees.

    An older timestamp is normally a replay, so it never sets the clock back. But a replay does not keep pace
    with the node's clock: a series of timestamps that does shows that the newest one was wrong.
    """

    def __init__(self) -> None:
        self._newest = 0.0
        self._observed_at: float | None = None
        self._suspect = 0.0
        self._agreement_count = 0  # Timestamps that matched the node's clock since the last one ahead of it.
        self._agreed_at = 0.0
        self._first_copy_timestamp = 0.0  # Of the newest uplink.
        self._previous_offset_s: float | None = None  # This clock minus the node's, before that uplink.

    @property
    def needs_rewind(self) -> bool:
        """Whether this clock, and all state that holds its times, must be rebuilt from the node's clock."""
        return self._agreement_count >= _REWIND_AGREEMENT_COUNT

    def restore(self, timestamp: float) -> None:
        """Accept a timestamp from the database."""
        self._newest = max(self._newest, timestamp)

    def observe(self, timestamp: float, wall_time: float) -> bool:
        """Advance the clock, and return whether `timestamp` is plausible."""
        if self._newest > wall_time + _MAX_LEAD_S:
            self._count_agreement(timestamp, wall_time)
        if timestamp <= self._newest:
            return True
        if timestamp > self._newest + MAX_STEP_S:
            distance_s = abs(timestamp - self._suspect)
            is_corroborated = _COPY_TOLERANCE_S < distance_s < MAX_STEP_S
            if timestamp > max(self.get_time(wall_time), wall_time) + MAX_STEP_S and not is_corroborated:
                if distance_s > _COPY_TOLERANCE_S:  # Otherwise frequent uplinks would all count as copies.
                    self._suspect = timestamp
                return False
        if timestamp > self._first_copy_timestamp + _COPY_TOLERANCE_S:
            self._first_copy_timestamp = timestamp
            if self._observed_at is not None:
                self._previous_offset_s = self._newest - self._observed_at
        self._newest, self._observed_at, self._suspect = timestamp, wall_time, 0.0
        return True

    def get_time(self, wall_time: float) -> float:
        if self._observed_at is None:
            return max(self._newest, wall_time)
        return self._newest + wall_time - self._observed_at

    def get_corroborated_time(self, wall_time: float) -> float | None:
        """Return the latest time that two uplinks support, or None until two have advanced the clock."""
        if self._previous_offset_s is None:
            return None
        return min(self.get_time(wall_time), wall_time + self._previous_offset_s)

    def _count_agreement(self, timestamp: float, wall_time: float) -> None:
        if timestamp > wall_time + _AGREEMENT_TOLERANCE_S:
            self._agreement_count = 0
        elif timestamp > max(wall_time - _AGREEMENT_TOLERANCE_S, self._agreed_at + _AGREEMENT_TOLERANCE_S):
            self._agreement_count += 1
            self._agreed_at = timestamp
