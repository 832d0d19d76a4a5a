"""The interface between a ranch's owner and the rules by which one protocol's reports are ordered."""

from typing import Protocol

from msgspec import Struct, field

from cuesta.lorawan.events import Uplink
from cuesta.protocol.fence import Fence
from cuesta.protocol.fragment import Transfer
from cuesta.protocol.records import CollarRecord, ContainmentReport
from cuesta.protocol.report import ActiveSection, Report
from cuesta.reports.observations import Observation


class StoredOrder(Protocol):
    """The part of a tracker that is stored with each contact."""

    frame_counter: int  # The counter of the latest accepted uplink
    queue_address: str  # Set while a fragment may be queued, so that the next owner can remove it
    escaped_at: float  # The latest arrival time of an escaped report that needs a challenge to end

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

    def is_latest(self, uplink: Uplink) -> bool:
        """Return whether `uplink` is a copy or a duplicate of the latest accepted one."""

    def accept_uplink(
        self, collar: "ObservedCollar", uplink: Uplink, report: Report | None, now: float
    ) -> tuple[int, Report | None] | None:
        """Return the frame gap and the credible part of `report`, or None unless `uplink` is the latest.

        The gap is 0 if the number of uplinks since the previous one is unknown. An earlier report is added to
        `collar.observation.unsaved_reports` if the log needs it.
        """

    def observe_report(
        self, collar: "ObservedCollar", uplink: Uplink, report: Report, now: float, frame_gap: int
    ) -> None:
        """Apply the result of `accept_uplink` to `collar.observation`."""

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
    last_seen_at: float = 0.0  # Never decreases
    uplink_timestamp: float = 0.0  # The time of the latest accepted uplink on the network server's clock
    active: ActiveSection | None = None
    reported_transfer: Transfer | None = None  # From the latest report that had a progress section
    observation: Observation = field(default_factory=Observation)

    def find_fence(self, version: int) -> Fence | None:
        if version == self.record.confirmed_version:
            return self.record.confirmed_fence
        assignments = self.record.assignments + self.record.superseded
        return next((item.fence for item in assignments if item.version == version), None)
