"""The uplinks that a gateway expects from collars that wait for it."""

from bisect import bisect_left, insort
from operator import attrgetter

from msgspec import Struct

IDLE_INTERVAL_S = 300.0
TRANSFER_INTERVAL_S = 30.0
INTERVAL_JITTER = 0.1

_get_earliest_time = attrgetter("earliest_at")


class ExpectedUplink(Struct, gc=False):
    earliest_at: float
    latest_at: float
    priority: float
    success_probability: float
    is_urgent: bool

    def compute_arrival_probability(self, now: float, until: float) -> float:
        """Return the chance that it comes by `until`, given that it has not come by `now`."""
        start = max(self.earliest_at, now)
        return min(max((until - start) / (self.latest_at - start), 0.0), 1.0)


class ExpectedUplinks:
    def __init__(self) -> None:
        self._uplinks: list[ExpectedUplink] = []  # The list is sorted by `earliest_at`.

    def add_uplink(self, uplink: ExpectedUplink, now: float) -> None:
        """To withdraw `uplink`, set its `latest_at` to 0."""
        while self._uplinks and self._uplinks[0].latest_at <= now:
            del self._uplinks[0]
        insort(self._uplinks, uplink, key=_get_earliest_time)

    def list_uplinks(self, now: float, until: float) -> list[ExpectedUplink]:
        """List those that can come between `now` and `until`."""
        count = bisect_left(self._uplinks, until, key=_get_earliest_time)
        self._uplinks[:count] = uplinks = [item for item in self._uplinks[:count] if item.latest_at > now]
        return uplinks
