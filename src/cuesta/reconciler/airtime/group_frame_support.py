"""Whether a gateway can transmit group frames at their time, as far as its latest events show."""

from msgspec import Struct

from cuesta.reconciler.airtime.gateway_clock import GatewayClock

# Fewer refusals, or refusals within a shorter time, are usually conflicts with other downlinks.
_MAX_REFUSAL_COUNT = 3
_MIN_REFUSAL_DURATION_S = 60.0
_REFUSAL_BLOCK_S = 120.0
# A gateway's time counts as inexact once this many members in a row have missed this many of its test frames.
_MAX_FAILED_MEMBER_COUNT = 12
_MAX_FAILED_FRAME_COUNT = 3
_INEXACT_TIME_BLOCK_S = 86_400.0


class GroupFrameSupport(Struct, gc=False):
    clock: GatewayClock
    _blocked_until: float = 0.0
    _refusal_count: int = 0  # This counts consecutive frames.
    _first_refusal_at: float = 0.0
    _failed_member_count: int = 0
    _failed_frame_ids: frozenset[int] = frozenset()

    def is_available(self, now: float) -> bool:
        return self.clock.has_time_source and now >= self._blocked_until

    def needs_keep_alive(self, now: float) -> bool:
        return self.clock.needs_keep_alive(now, self._first_refusal_at)

    def record_submission(self, is_refused: bool, now: float) -> None:
        self._refusal_count = self._refusal_count + 1 if is_refused else 0
        if self._refusal_count == 1:
            self._first_refusal_at = now
        if (
            self._refusal_count >= _MAX_REFUSAL_COUNT
            and now >= self._first_refusal_at + _MIN_REFUSAL_DURATION_S
        ):
            self._blocked_until = max(self._blocked_until, now + _REFUSAL_BLOCK_S)

    def record_test(self, downlink_id: int, has_passed: bool, now: float) -> None:
        """Record whether one member has heard the first test frame that this gateway has sent to it."""
        self._failed_member_count += 1
        self._failed_frame_ids |= {downlink_id}
        is_inexact = (
            not has_passed
            and self._failed_member_count >= _MAX_FAILED_MEMBER_COUNT
            and len(self._failed_frame_ids) >= _MAX_FAILED_FRAME_COUNT
        )
        if is_inexact:
            self._blocked_until = now + _INEXACT_TIME_BLOCK_S
        if has_passed or is_inexact:
            self._failed_member_count, self._failed_frame_ids = 0, frozenset()
