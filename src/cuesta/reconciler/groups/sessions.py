"""What a node needs before it may send a group's frames: a session on the network server, and a sender lease.

A group's session keys change every 34 hours, which keeps its frame counters below 65,536. A frame counter
follows from the window and the sender index, and the database leases each index to one node at a time.
"""

from functools import lru_cache

from cuesta.lorawan.airtime import DataRate
from cuesta.lorawan.multicast import MulticastSession
from cuesta.lorawan.regions import Channel, Region
from cuesta.protocol.group_records import GroupRecord, SenderLease
from cuesta.protocol.v3.bursts import ROUND_MS, GroupWindow
from cuesta.protocol.v3.membership import Group

LEASE_DURATION_S = 900.0
_LEASE_RENEWAL_LEAD_S = 300.0  # A rollout in progress outlasts a database outage of this duration.
_LEASE_RETRY_INTERVAL_S = 10.0
_SESSION_LEAD_S = 4 * 3600.0  # The next session is created this long ahead, which allows several attempts.

_derive_session_keys = lru_cache(4096)(Group.derive_session_keys)


class GroupSessions:
    __slots__ = (
        "_lease",
        "_lease_retry_at",
        "_record",
        "channel",
        "is_lease_refused",
        "is_verified",
        "periods",
    )

    def __init__(self, record: GroupRecord, region: Region) -> None:
        group = record.group
        self.channel = Channel(
            group.frequency_hz, DataRate(group.spreading_factor, region.downlink_bandwidth_hz)
        )
        self.periods = record.session_periods  # The network server has the sessions of these periods.
        self.is_verified = True  # False after a refused frame, because the server can have lost a session.
        self.is_lease_refused = False
        self._record = record
        self._lease: SenderLease | None = None
        self._lease_retry_at = 0.0

    def build_session(self, period: int) -> MulticastSession:
        group = self._record.group
        keys = _derive_session_keys(group, period)
        return MulticastSession(self._record.queue_address, group.address, *keys, self.channel)

    def get_needed_periods(self, now: float) -> frozenset[int]:
        return frozenset(map(self._get_period, (now - 2 * ROUND_MS / 1000, now + _SESSION_LEAD_S)))

    def has_session(self, now: float) -> bool:
        return self._get_period(now) in self.periods

    def needs_update(self, now: float) -> bool:
        return not self.is_verified or self.periods != self.get_needed_periods(now)

    def record_periods(self, periods: frozenset[int]) -> None:
        self.periods = periods
        self.is_verified = True

    def needs_lease(self, now: float) -> bool:
        lease = self._lease
        is_current = lease and lease.covers(now) and lease.covers(now + _LEASE_RENEWAL_LEAD_S)
        return not is_current and now >= self._lease_retry_at

    def record_lease_request(self, now: float) -> None:
        self._lease_retry_at = now + _LEASE_RETRY_INTERVAL_S

    def record_lease(self, lease: SenderLease | None) -> None:
        self._lease = lease or self._lease
        self.is_lease_refused = lease is None

    def find_frame_counter(self, window: GroupWindow) -> int | None:
        """Return None if this node cannot send a frame in `window`."""
        lease = self._lease
        if lease and lease.covers(window.start_ms / 1000) and window.session_period in self.periods:
            return window.frame_counters[lease.sender_index]
        return None

    def expects_frame_counter(self, window: GroupWindow) -> bool:
        """A lease that has only just been requested normally arrives before the frame is decided."""
        is_awaited = window.session_period in self.periods and not self.is_lease_refused
        return is_awaited or self.find_frame_counter(window) is not None

    def _get_period(self, time: float) -> int:
        group = self._record.group
        return group.get_session_period((round(1000 * time) - group.schedule.phase_ms) // ROUND_MS)
