"""The uplinks that a gateway expects from collars that wait for it."""

from array import array
from bisect import bisect_left, bisect_right

from msgspec import Struct

from cuesta.protocol.intervals import IDLE_INTERVAL_S


class ExpectedUplink(Struct, gc=False):
    earliest_at: float
    latest_at: float
    priority: float
    success_probability: float
    is_urgent: bool
    is_idle: bool = False  # Without an answer, the collar's next uplink is a whole idle interval later.

    def compute_arrival_probability(self, now: float, until: float) -> float:
        """Return the chance that it comes by `until`, given that it has not come by `now`."""
        start = self.earliest_at if self.earliest_at > now else now
        if until >= self.latest_at:
            return 1.0
        return (until - start) / (self.latest_at - start) if until > start else 0.0


class ExpectedUplinks:
    def __init__(self) -> None:
        self._uplinks: list[ExpectedUplink] = []  # The list is sorted by `earliest_at`.
        self._earliest_times = array("d")  # A search in this copy of those times has few cache misses.

    def add_uplink(self, uplink: ExpectedUplink, now: float) -> None:
        """To withdraw `uplink`, set its `latest_at` to 0."""
        times = self._earliest_times
        if times and times[0] < now - IDLE_INTERVAL_S:
            self.list_uplinks(now, now)
        index = bisect_right(times, uplink.earliest_at)
        self._uplinks.insert(index, uplink)
        times.insert(index, uplink.earliest_at)

    def list_uplinks(self, now: float, until: float) -> list[ExpectedUplink]:
        """List those that can come between `now` and `until`, and remove the earlier ones."""
        count = bisect_left(self._earliest_times, until)
        uplinks = [item for item in self._uplinks[:count] if item.latest_at > now]
        if len(uplinks) < count:
            self._uplinks[:count] = uplinks
            self._earliest_times[:count] = array("d", [item.earliest_at for item in uplinks])
        return uplinks
