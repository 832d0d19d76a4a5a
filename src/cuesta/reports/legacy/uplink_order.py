"""Decides whether an uplink is a collar's latest, and so which position to show and which uplink to answer.

No promise depends on this decision: receipts count in any order, and a storage loss needs proof.

Frame counters order the uplinks of a session. A lower counter or another session is either a restart of the
collar or a replay. It counts as a restart once enough such uplinks arrive as only a live collar sends them.
"""

from zlib import crc32

from msgspec import Struct

from cuesta.domain.clock_leads import ClockLead
from cuesta.domain.timestamps import MAX_WEBHOOK_DELAY_S, MAX_WEBHOOK_LATENCY_S, MIN_RESTART_DURATION_S
from cuesta.lorawan.events import Uplink
from cuesta.protocol.intervals import MIN_INTERVAL_S
from cuesta.protocol.records import MAX_FRAME_GAP, ContainmentReport
from cuesta.reports.reading import FINGERPRINT_BYTES, compute_fingerprint

RESTART_UPLINK_COUNT = 3
_ENDED_SESSION_COUNT = 16
_EARLIER_FINGERPRINT_BYTES = 15 * FINGERPRINT_BYTES
_MIN_TIME_INCREMENT_S = 0.001
_DEFAULT_LOST_DURATION_S = 86400.0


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

    # The highest timestamp of all accepted uplinks, on the network server's clock.
    max_timestamp: float = 0.0
    session: int = -1  # The CRC-32 of the session id.
    frame_counter: int = 0
    # The highest counter of this session. It exceeds `frame_counter` after a counter reset.
    max_frame_counter: int = 0
    ended_sessions: tuple[int, ...] = ()
    fingerprints: bytes = b""  # The fingerprints of the latest accepted uplinks.
    candidate: _Candidate | None = None
    # Until this time, the latest uplinks can be a replay that no live uplink has interrupted yet.
    provisional_until: int = 0
    # Set while a fragment may be queued, so that the next owner can remove it.
    queue_address: str = ""
    # The highest counters of `ended_sessions`. Release 0.2.0 stored none, so the last ones can be
    # missing.
    ended_frame_counters: tuple[int, ...] = ()
    # The time of the latest report on the backend's clock. It rises with every report.
    reported_at: float = 0.0
    clock_offset_s: float = 0.0  # The latest report's time minus its timestamp.
    escaped_at: float = 0.0  # The latest arrival time of an escaped report.
    # The recent inside reports that can be the first after an escape which has yet to arrive.
    possible_returns: tuple[ContainmentReport, ...] = ()
    next_return_at: int = 0  # The first inside report from this time on is added to `possible_returns`.
    lost_until: float = 0.0
    lost_frame_count: int = 0  # Restores can have lost this many uplinks.
    max_lost_frame_counter: int = -1  # The highest counter that those can have had in this session.
    malformed_score: int = 0  # `credibility` keeps this measure of doubt about the session key.
    # The age of a timestamp that no backlog can explain, or 0 if the clock is not known to be slow.
    slow_clock_s: float = 0.0
    # A previous owner can have accepted uplinks up to this counter before a restart, and not saved them.
    max_unsaved_frame_counter: int = -1
    # After a rollback from protocol 3: the number of its last report, and its encoded order
    report_number: int | None = None
    counter_order: bytes = b""

    @property
    def may_be_unsaved_uplink(self) -> bool:
        """Return whether the latest uplink can be a replay of one that a previous owner has not saved."""
        return self.frame_counter <= self.max_unsaved_frame_counter

    @property
    def may_be_lost_uplink(self) -> bool:
        """Return whether the latest uplink can be a replay of one that a restore has lost."""
        return self.frame_counter <= self.max_lost_frame_counter

    @property
    def may_be_replay(self) -> bool:
        """Return whether the latest uplink is from a counter reset or a replay, which look the same."""
        return self.frame_counter < self.max_frame_counter or self.provisional_until > 0

    @property
    def latest_fingerprint(self) -> bytes | None:
        return self.fingerprints[:FINGERPRINT_BYTES] or None

    def record_lost_period(self, start: float, end: float) -> None:
        """Record that a restore has lost the uplinks from `start`, which is 0 if it is unknown, to `end`."""
        self.lost_until = end
        self.lost_frame_count += int((end - start if start else _DEFAULT_LOST_DURATION_S) / MIN_INTERVAL_S)
        self.max_lost_frame_counter = self.max_frame_counter + self.lost_frame_count

    def correct_times(self, lead: ClockLead, now: float) -> None:
        reported_at = lead.correct_time(self.reported_at, now)
        self.clock_offset_s += reported_at - self.reported_at
        self.reported_at = reported_at
        self.escaped_at = lead.correct_time(self.escaped_at, now)
        self.provisional_until = min(self.provisional_until, int(now + MIN_RESTART_DURATION_S))
        self.possible_returns = tuple(lead.correct_report(report, now) for report in self.possible_returns)
        self.candidate, self.next_return_at = None, 0

    def is_latest(self, uplink: Uplink) -> bool:
        """Return whether `uplink` is a copy or a duplicate of the latest accepted one."""
        return uplink.frame_counter == self.frame_counter and self.fingerprints.startswith(
            compute_fingerprint(uplink)
        )

    def is_new_session(self, session: int) -> bool:
        return session != self.session and session not in self.ended_sessions

    def is_duplicate(self, uplink: Uplink) -> bool:
        return compute_fingerprint(uplink) in self.fingerprints

    def precedes_latest(self, timestamp: float) -> bool:
        return timestamp + self.clock_offset_s < self.reported_at

    def has_slow_clock(self, age_s: float) -> bool:
        """Return whether a proven error of the clock explains a timestamp that is `age_s` old."""
        return self.slow_clock_s > 0 and abs(age_s - self.slow_clock_s) <= MAX_WEBHOOK_LATENCY_S

    def choose_next_time(self, timestamp: float, now: float) -> float:
        """Return a time after `reported_at`: the `timestamp` if that is plausible, else `now`."""
        is_prompt = abs(now - timestamp) <= MAX_WEBHOOK_LATENCY_S
        for time in (timestamp,) if is_prompt else (timestamp + self.clock_offset_s, timestamp):
            if self.reported_at < time <= now < time + MAX_WEBHOOK_DELAY_S:
                return time
        return max(now, self.reported_at + _MIN_TIME_INCREMENT_S)

    def accept_uplink(self, uplink: Uplink, now: float) -> int | None:
        """Return the increase of the frame counter, 0 after a restart, or None if `uplink` is old."""
        session = crc32(uplink.session_id.encode())
        counter = uplink.frame_counter
        fingerprint = compute_fingerprint(uplink)
        frame_gap = counter - self.frame_counter
        if frame_gap < 0 or session != self.session:
            frame_gap = 0
        max_counter = self.max_frame_counter if session == self.session else self._get_ended_counter(session)
        is_unseen = counter > max_counter
        # The live session continues at once after a replay of another session has displaced it.
        if is_unseen and (frame_gap or (self.may_be_replay and session in self.ended_sessions)):
            self.candidate = None
            # A delayed uplink from before a counter reset also has the highest counter.
            timestamp = uplink.received_at
            if timestamp > now - MAX_WEBHOOK_LATENCY_S or not self.precedes_latest(timestamp):
                self.provisional_until = 0
        elif fingerprint in self.fingerprints or not self._detect_restart(uplink, session, frame_gap, now):
            return None
        elif is_unseen:
            self.provisional_until = 0
        if frame_gap != 1:
            self.next_return_at = 0
        if session != self.session:
            if self.is_new_session(session):
                self.max_unsaved_frame_counter = -1
            self.ended_sessions = (self.session, *self.ended_sessions)[:_ENDED_SESSION_COUNT]
            ended_counters = self.max_frame_counter, *self.ended_frame_counters
            self.ended_frame_counters = ended_counters[:_ENDED_SESSION_COUNT]
            self.max_lost_frame_counter = max_counter + self.lost_frame_count if self.lost_frame_count else -1
        elif self.lost_frame_count and counter > self.max_lost_frame_counter:
            self.lost_frame_count, self.max_lost_frame_counter = 0, -1
        self.session = session
        self.frame_counter = counter
        self.max_frame_counter = counter if is_unseen else max_counter
        if uplink.received_at > self.max_timestamp:
            self.max_timestamp = uplink.received_at
        self.fingerprints = fingerprint + self.fingerprints[:_EARLIER_FINGERPRINT_BYTES]
        return frame_gap

    def accept_next_uplink(self, uplink: Uplink, now: float) -> float:
        """Accept the prompt successor of the latest uplink of a settled collar, and return its time.

        The result is that of `accept_uplink` and `choose_next_time`.
        """
        self.frame_counter = self.max_frame_counter = counter = uplink.frame_counter
        self.candidate = None
        if (timestamp := uplink.received_at) > self.max_timestamp:
            self.max_timestamp = timestamp
        fingerprint = crc32(uplink.payload, self.session ^ counter).to_bytes(FINGERPRINT_BYTES)
        self.fingerprints = fingerprint + self.fingerprints[:_EARLIER_FINGERPRINT_BYTES]
        time = timestamp if self.reported_at < timestamp <= now else self.choose_next_time(timestamp, now)
        self.reported_at, self.clock_offset_s = time, time - timestamp
        return time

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
        if is_recent and (is_new_session or 0 < frame_gap <= MAX_FRAME_GAP):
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
