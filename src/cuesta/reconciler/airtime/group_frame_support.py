"""Whether a gateway can transmit group frames at their time, as far as its latest events show."""

from msgspec import Struct

_MAX_REFUSAL_COUNT = 3  # A single refusal is usually a conflict with another downlink.
_REFUSAL_BLOCK_S = 120.0


class GroupFrameSupport(Struct, gc=False):
    has_gps_time: bool = False  # The gateway's latest reception had GPS time.
    _blocked_until: float = 0.0
    _refusal_count: int = 0  # This counts consecutive frames.

    def is_available(self, now: float) -> bool:
        return self.has_gps_time and now >= self._blocked_until

    def record_submission(self, is_refused: bool, now: float) -> None:
        self._refusal_count = self._refusal_count + 1 if is_refused else 0
        if self._refusal_count >= _MAX_REFUSAL_COUNT:
            self._blocked_until = max(self._blocked_until, now + _REFUSAL_BLOCK_S)
