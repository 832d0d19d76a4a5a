"""The interface between a ranch's owner and the rules by which one protocol's reports are ordered."""

from enum import Enum, auto
from typing import Protocol

from msgspec import Struct, field

from cuesta.domain.collar_keys import Keyring
from cuesta.lorawan.events import Uplink
from cuesta.protocol.capabilities import Capabilities
from cuesta.protocol.fence import Fence, Point
from cuesta.protocol.fragment import Transfer
from cuesta.protocol.records import CollarRecord, ContainmentReport, KeyChange
from cuesta.protocol.report import ActiveSection, Receipt, Report, StatusSection
from cuesta.protocol.stimulus_records import StimulusReading
from cuesta.protocol.v3.report import GroupProgress, Protocol3Report
from cuesta.reports.observations import Observation

_MIN_CONTACT_INTERVAL_S = 1e-6  # The database keeps the contact with the highest time.


class Novelty(Enum):
    COPY = auto()  # Another copy of the latest new uplink
    EARLIER = auto()  # Only its receipts and its entry in the log count.
    LATEST = auto()  # It is the collar's contact.
    UNVERIFIED = auto()  # It seems new and can be answered, but it changes no status.


class Reading(Struct, gc=False):
    novelty: Novelty
    report: Report | None  # Its receipts count, whatever the novelty.
    frame_gap: int = 0  # The increase of the frame counter, or 0 after a rejoin or a reset
    credible_report: Report | None = None  # The part of a new uplink's report that guides the delivery
    source: Protocol3Report | None = None  # The authentic form of the latest report
    stimuli: tuple[StimulusReading, ...] = ()  # An earlier report can have the latest counters too.


class StoredOrder(Protocol):
    """The part of a tracker that is stored with each contact."""

    report_number: int | None  # That of the latest report of protocol 3
    queue_address: str  # Set while a fragment may be queued, so that the next owner can remove it

    @property
    def escaped_at(self) -> float:
        """Return the latest arrival time of an escaped report whose return can need a challenge."""

    @property
    def latest_fingerprint(self) -> bytes | None:
        """Return the part of the encoded order that identifies the latest accepted uplink."""

    @property
    def possible_returns(self) -> tuple[ContainmentReport, ...]:
        """Return the unsaved inside reports that can end an escape which has yet to arrive."""


class ReportTracker(Protocol):
    """Orders one collar's uplinks, applies them to its observation, and selects the reports for its log."""

    # The digest of an inside report that can end an escape which another node has committed
    unchecked_return: int | None

    @property
    def order(self) -> StoredOrder: ...

    def update_record(self, collar: "ObservedCollar") -> None:
        """Call after `collar.record` has changed."""

    def read_uplink(self, collar: "ObservedCollar", uplink: Uplink, now: float) -> Reading:
        """Order `uplink`. If the log needs an earlier report, add it to the observation's unsaved ones."""

    def observe_report(self, collar: "ObservedCollar", uplink: Uplink, reading: Reading, now: float) -> None:
        """Apply the latest report to `collar.observation`, after the rest of `collar` reflects it."""

    def is_settled(self, collar: "ObservedCollar") -> bool:
        """Return whether the next report, if it repeats the status of the latest one, can be routine."""

    def accept_routine_uplink(self, collar: "ObservedCollar", uplink: Uplink, now: float) -> int:
        """Apply the next report of a settled collar if only its position and its battery level are new.

        Return its frame gap, which is positive. The result is that of `read_uplink` and `observe_report`.
        For any other uplink, return 0 and change nothing.
        """

    def needs_return_challenge(self, collar: "ObservedCollar") -> bool:
        """Return whether only a challenge can prove that the latest report ends the escape in progress."""

    def resolve_escape(self, collar: "ObservedCollar") -> None:
        """Call after the log has been written, and `collar.record.is_escaped` has its result."""

    def record_foreign_escape(self, collar: "ObservedCollar", read_at: float) -> None:
        """Record that an escape which this node has not committed was in progress at `read_at`."""


class ObservedCollar(Struct, gc=False):
    """The part of a collar's state that a tracker reads."""

    record: CollarRecord
    owned_since: float
    tracker: ReportTracker
    keyring: Keyring
    last_seen_at: float = 0.0  # The time of the latest new uplink. It never decreases.
    contact_at: float = 0.0  # The same, without the unverified uplinks
    # Tracks the uplinks of protocol 3, until the first authentic one makes it the `tracker`
    upgrade_tracker: ReportTracker | None = None
    key_change: KeyChange | None = None  # `record` has this new key, but the database may not.
    announced_capabilities: Capabilities | None = None
    status: StatusSection | None = None  # None unless the collar has reported in protocol 2.
    stored: Receipt | None = None
    group_progress: GroupProgress | None = None
    uplink_timestamp: float = 0.0  # The time of the latest accepted uplink on the network server's clock
    active: ActiveSection | None = None
    reported_transfer: Transfer | None = None  # From the latest report that had a progress section
    observation: Observation = field(default_factory=Observation)

    def advance_time(self, received_at: float) -> float:
        """Return `last_seen_at` after a new uplink."""
        min_seen_at = self.last_seen_at + _MIN_CONTACT_INTERVAL_S
        self.last_seen_at = received_at if received_at > min_seen_at else min_seen_at
        return self.last_seen_at

    def apply_routine_fix(self, position: Point, timestamp: float, sent_at: float, now: float) -> None:
        """Apply a prompt report that repeats both versions."""
        observation, received_at = self.observation, timestamp if timestamp < now else now
        observation.delay_s = now - received_at
        observation.version_reported_at = observation.stored_reported_at = received_at
        observation.position, observation.position_sent_at = position, sent_at
        observation.position_at = self.contact_at = self.advance_time(received_at)

    def find_fence(self, version: int) -> Fence | None:
        if version == self.record.confirmed_version:
            return self.record.confirmed_fence
        assignments = self.record.assignments + self.record.superseded
        return next((item.fence for item in assignments if item.version == version), None)
