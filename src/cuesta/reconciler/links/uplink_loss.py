"""Estimates how many frames a collar transmits for each one that is heard, from frame counter gaps.

A weak signal loses every collision, so loss differs widely within a herd. A collar reports too rarely for its
own gaps to show that in time, so they are blended with those of all collars of similar signal strength.
"""

from collections import defaultdict

from msgspec import Struct, field

_MAX_FRAME_GAP = 20  # A longer gap is an outage or a new session, and says nothing about the link.
_SIGNAL_CLASS_WIDTH_DB = 4
_CLASS_SAMPLE_LIMIT = 100
_COLLAR_SAMPLE_LIMIT = 8
_CLASS_WEIGHT = 3  # The weight equals this many of the collar's own samples.


class RecentMean(Struct, gc=False):
    """An arithmetic mean up to `sample_limit` samples, and an exponential one from there on."""

    value: float = 1.0
    sample_count: int = 0

    def add_sample(self, sample: float, sample_limit: int) -> None:
        if self.sample_count < sample_limit:
            self.sample_count += 1
        self.value += (sample - self.value) / self.sample_count


class LinkHistory(Struct, gc=False):
    signal_dbm: RecentMean = field(default_factory=RecentMean)  # This is the signal at the best gateway.
    frame_gap: RecentMean = field(default_factory=RecentMean)
    interval_s: float = 0.0  # This is the time between the latest two frames.
    # This is the age of the latest uplink on its arrival, or 0 if its timestamp was plausible.
    timestamp_age_s: float = 0.0
    is_webhook_late: bool = False  # The latest webhook arrived after the receive windows had closed.
    uplink_records: bytes = b""  # The delivery trace reads these records.


class UplinkLossModel:
    def __init__(self) -> None:
        self._class_gaps: defaultdict[float, RecentMean] = defaultdict(RecentMean)

    def record_uplink(
        self, link: LinkHistory, gateway_gap: RecentMean, signal_dbm: float, frame_gap: int
    ) -> None:
        link.signal_dbm.add_sample(signal_dbm, _COLLAR_SAMPLE_LIMIT)
        if 0 < frame_gap <= _MAX_FRAME_GAP:
            link.frame_gap.add_sample(frame_gap, _COLLAR_SAMPLE_LIMIT)
            gateway_gap.add_sample(frame_gap, _CLASS_SAMPLE_LIMIT)
            self._get_class_gap(link).add_sample(frame_gap, _CLASS_SAMPLE_LIMIT)

    def estimate_frames_per_uplink(self, link: LinkHistory) -> float:
        own = link.frame_gap
        total = own.value * own.sample_count + self._get_class_gap(link).value * _CLASS_WEIGHT
        return total / (own.sample_count + _CLASS_WEIGHT)

    def _get_class_gap(self, link: LinkHistory) -> RecentMean:
        return self._class_gaps[link.signal_dbm.value // _SIGNAL_CLASS_WIDTH_DB]
