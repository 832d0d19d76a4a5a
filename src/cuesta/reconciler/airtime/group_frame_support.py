"""Whether a gateway can transmit group frames at their time, as far as its latest events show."""

from msgspec import Struct


class GroupFrameSupport(Struct, gc=False):
    has_gps_time: bool = False  # The gateway's latest reception had GPS time.

    def is_available(self, now: float) -> bool:
        return self.has_gps_time
