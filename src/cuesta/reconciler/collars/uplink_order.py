"""Decides whether an uplink is a collar's latest, and so which position to show and which uplink to answer.

No promise depends on this decision: receipts count in any order, and a storage loss needs proof.

Frame counters order the uplinks of a session. A lower counter or another session is either a restart of the
collar or a replay. It counts as a restart once enough such uplinks arrive as only a live collar sends them.
"""

from zlib import crc32

import msgspec
from msgspec import Struct

from cuesta.lorawan.events import Uplink
from cuesta.protocol.records import ContainmentReport

MAX_WEBHOOK_LATENCY_S = 5.0  # This includes the skew of synchronised clocks.
RESTART_UPLINK_COUNT = 3
# Retried webhooks also keep pace with the backend's clock, but a live uplink soon interrupts them.
MIN_RESTART_DURATION_S = 540.0  # This is two idle report intervals minus their jitter.
MAX_WEBHOOK_DELAY_S = 3600.0  # A live uplink with an older timestamp shows a wrong clock, not a backlog.
_ENDED_SESSION_COUNT = 16
_FINGERPRINT_BYTES = 4
_FINGERPRINT_COUNT = 16
_MAX_POSSIBLE_RETURN_COUNT = 8


class _Candidate(Struct, frozen=True, gc=False, array_like=True):
    """The last of `uplink_count` uplinks that continue each other, but not the latest uplink."""

    session: int
    frame_counter: int
    timestamp: float
    arrived_at: float
    first_arrived_at: float
    uplink_count: int


class UplinkOrder(Struct, gc=False, array_like=True):
    """An instance is stored with each contact, so add fields only at the end."""

    # This is the highest timestamp of all accepted uplinks, on the network server's clock.
    max_timestamp: float = 0.0
    session: int = -1  # This is the CRC-32 of the session id.
    frame_counter: int = 0
    # This is the highest counter of this session. It exceeds `frame_counter` after a counter reset.
    max_frame_counter: int = 0
    ended_sessions: tuple[int, ...] = ()
    fingerprints: bytes = b""  # These are the fingerprints of the latest accepted uplinks.
    candidate: _Candidate | None = None
    # Until this time, the latest uplinks can be a replay that no live uplink has interrupted yet.
    provisional_until: int = 0
    # This is set while a fragment may be queued, so that the next owner can remove it.
    queue_address: str = ""
    # These are the highest counters of `ended_sessions`. Release 0.2.0 stored none, so the last ones can be
    # missing.
    ended_frame_counters: tuple[int, ...] = ()
    escape_timestamp: float = 0.0  # This is the network server's timestamp of the latest escaped report.
    # These inside reports do not directly follow another one, so each can end an escape that arrives late.
    possible_returns: tuple[ContainmentReport, ...] = ()

    @property
    def may_be_replay(self) -> bool:
        """Return whether the latest uplink is from a counter reset or a replay, which look the same."""
        return self.frame_counter < self.max_frame_counter or self.provisional_until > 0

    @property
    def latest_fingerprint(self) -> bytes | None:
        return self.fingerprints[:_FINGERPRINT_BYTES] or None

    def is_latest(self, uplink: Uplink) -> bool:
        """Return whether `uplink` is a copy or a duplicate of the latest accepted one."""
        return (
            uplink.frame_counter == self.frame_counter and crc32(uplink.session_id.encode()) == self.session
        )

    def is_new_session(self, session: int) -> bool:
        return session != self.session and session not in self.ended_sessions

    def accept_uplink(self, uplink: Uplink, now: float) -> int | None:
        """Return the increase of the frame counter, 0 after a restart, or None if `uplink` is old."""
        session = crc32(uplink.session_id.encode())
        counter = uplink.frame_counter
        fingerprint = crc32(uplink.payload, session ^ counter).to_bytes(_FINGERPRINT_BYTES)
        frame_gap = max(counter - self.frame_counter, 0) if session == self.session else 0
        max_counter = self.max_frame_counter if session == self.session else self._get_ended_counter(session)
        is_unseen = counter > max_counter
        # The live session continues at once after a replay of another session has displaced it.
        if is_unseen and (frame_gap or (self.may_be_replay and session in self.ended_sessions)):
            self.candidate = None
        elif fingerprint in self.fingerprints or not self._detect_restart(uplink, session, frame_gap, now):
            return None
        if is_unseen:
            self.provisional_until = 0
        if session != self.session:
            self.ended_sessions = (self.session, *self.ended_sessions)[:_ENDED_SESSION_COUNT]
            ended_counters = self.max_frame_counter, *self.ended_frame_counters
            self.ended_frame_counters = ended_counters[:_ENDED_SESSION_COUNT]
        self.session = session
        self.frame_counter = counter
        self.max_frame_counter = max(max_counter, counter)
        self.max_timestamp = max(self.max_timestamp, uplink.received_at)
        self.fingerprints = (fingerprint + self.fingerprints)[: _FINGERPRINT_COUNT * _FINGERPRINT_BYTES]
        return frame_gap

    def add_possible_return(self, report: ContainmentReport) -> None:
        if all(each.digest != report.digest for each in self.possible_returns):
            self.possible_returns = (*self.possible_returns, report)[-_MAX_POSSIBLE_RETURN_COUNT:]

    def expire_possible_returns(self, now: float) -> None:
        """Remove the leading `possible_returns` that are older than `MAX_WEBHOOK_DELAY_S`."""
        while self.possible_returns and now - self.possible_returns[0].reported_at > MAX_WEBHOOK_DELAY_S:
            self.possible_returns = self.possible_returns[1:]

    def _get_ended_counter(self, session: int) -> int:
        """Return the highest counter of an earlier `session`, or -1 if that session is unknown."""
        if session not in self.ended_sessions:
            return -1
        index = self.ended_sessions.index(session)
        return self.ended_frame_counters[index] if index < len(self.ended_frame_counters) else 2**32

    def _detect_restart(self, uplink: Uplink, session: int, frame_gap: int, now: float) -> bool:
        """Return whether `uplink` begins or continues a new sequence of frame counters."""
        timestamp = uplink.received_at
        is_recent = timestamp > self.max_timestamp or abs(timestamp - now) <= MAX_WEBHOOK_LATENCY_S
        is_new_session = self.is_new_session(session)
        if is_recent and (is_new_session or 0 < frame_gap <= ContainmentReport.MAX_FRAME_GAP):
            self.candidate = None
            if is_new_session:
                self.provisional_until = 0
            return True
        previous = self.candidate
        first_arrived_at = now
        uplink_count = 1
        if previous and previous.session == session and previous.frame_counter <= uplink.frame_counter:
            if previous.frame_counter == uplink.frame_counter:
                return False
            # The timestamps of a wrong clock advance at the rate of the backend's. Those of a replay do not.
            elapsed_s = now - previous.arrived_at
            drift_s = abs(timestamp - previous.timestamp - elapsed_s)
            if is_recent or drift_s <= MAX_WEBHOOK_LATENCY_S <= elapsed_s / 2:
                first_arrived_at = previous.first_arrived_at
                uplink_count = previous.uplink_count + 1
        self.candidate = _Candidate(
            session, uplink.frame_counter, timestamp, now, first_arrived_at, uplink_count
        )
        is_live = is_recent or now - first_arrived_at >= MIN_RESTART_DURATION_S
        if not is_live or uplink_count < RESTART_UPLINK_COUNT:
            return False
        self.provisional_until = int(first_arrived_at + MIN_RESTART_DURATION_S - MAX_WEBHOOK_LATENCY_S)
        return True


encode_order = msgspec.msgpack.Encoder().encode
decode_order = msgspec.msgpack.Decoder(UplinkOrder).decode


def convert_timestamp(timestamp: float, now: float) -> float:
    """Return an uplink's time on the backend's clock: its `timestamp` if that is plausible, else `now`."""
    return timestamp if now - MAX_WEBHOOK_LATENCY_S <= timestamp <= now else now
