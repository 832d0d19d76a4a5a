"""Finds the devices whose uplinks may have been answered although their webhooks reached no node.

The next webhook of such a device can be minutes away, and fragments must not take that airtime meanwhile
(journal/bugs/answers-without-webhooks.md).
"""

from heapq import heappop, heappush

from msgspec import Struct

from cuesta.lorawan.duty_cycle import HOUR_S
from cuesta.protocol.intervals import IDLE_INTERVAL_S, INTERVAL_JITTER, TRANSFER_INTERVAL_S

READ_DELAY_S = 7.0  # With an RX1 delay of 5 s, RX2 opens 6 s after the uplink.
# A former owner can have stopped before its read for an uplink of this age at the takeover.
MAX_UNREAD_AGE_S = 3 * READ_DELAY_S
_MAX_BATCH_SIZE = 16  # This spreads the reads after a takeover or an outage.


class _Watch(Struct, gc=False, order=True):
    due_at: float
    dev_eui: str
    heard_at: float
    accounted_timestamp: float  # The device's earlier frames are charged, or have a read of their own.
    interval_s: float


class OverdueUplinks:
    def __init__(self) -> None:
        self._watches: dict[str, _Watch] = {}
        self._heap: list[_Watch] = []  # A watch that was replaced or removed stays here until it is due.
        # This has the accounted timestamp of each device whose latest uplink has shown a gap.
        self._gap_timestamps: dict[str, float] = {}

    def watch_device(self, dev_eui: str, heard_at: float, timestamp: float, interval_s: float) -> None:
        """Expect an uplink `interval_s` after `heard_at`, which is `timestamp` on the server's clock."""
        interval_s = min(max(interval_s, TRANSFER_INTERVAL_S), IDLE_INTERVAL_S)
        due_at = heard_at + interval_s * (1 + INTERVAL_JITTER) + READ_DELAY_S
        self._add_watch(_Watch(due_at, dev_eui, heard_at, timestamp + READ_DELAY_S, interval_s))

    def _add_watch(self, watch: _Watch) -> None:
        self._watches[watch.dev_eui] = watch
        heappush(self._heap, watch)

    def inherit_device(self, dev_eui: str, heard_at: float, owned_since: float, is_polling: bool) -> None:
        """Watch a device that only a former owner has heard. With `is_polling` it can be in a transfer."""
        interval_s = TRANSFER_INTERVAL_S if is_polling else IDLE_INTERVAL_S
        if heard_at >= owned_since - MAX_UNREAD_AGE_S:
            self._add_watch(_Watch(heard_at + READ_DELAY_S, dev_eui, heard_at, heard_at, interval_s))
        elif heard_at > owned_since - HOUR_S:
            self.watch_device(dev_eui, heard_at, heard_at, interval_s)

    def is_watched(self, dev_eui: str) -> bool:
        return dev_eui in self._watches

    def remove_device(self, dev_eui: str, has_gap: bool) -> None:
        """With `has_gap`, an uplink or a join had no webhook, so one last read is due at once."""
        if (watch := self._watches.pop(dev_eui, None)) and has_gap:
            self._gap_timestamps.setdefault(dev_eui, watch.accounted_timestamp)

    def pop_due_devices(self, now: float) -> dict[str, float]:
        """Return the accounted timestamp of each device that needs a read, by DevEUI."""
        due: dict[str, _Watch] = {}
        while self._heap and self._heap[0].due_at <= now and len(due) < _MAX_BATCH_SIZE:
            watch = heappop(self._heap)
            if self._watches.get(watch.dev_eui) is watch:
                due[watch.dev_eui] = watch
        for dev_eui, watch in due.items():
            del self._watches[dev_eui]
            if now < watch.heard_at + HOUR_S:
                watch.due_at = now + (
                    watch.interval_s if now < watch.heard_at + IDLE_INTERVAL_S else IDLE_INTERVAL_S
                )
                self._add_watch(watch)
        gap_timestamps, self._gap_timestamps = self._gap_timestamps, {}
        return {dev_eui: watch.accounted_timestamp for dev_eui, watch in due.items()} | gap_timestamps
