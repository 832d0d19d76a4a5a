"""What the backend knows about a collar: the values that storage and the reconciler exchange.

Times are Unix seconds on the backend's clock.
"""

from enum import Enum, IntEnum

from msgspec import Struct

from cuesta.protocol.capabilities import Capabilities
from cuesta.protocol.fence import MAX_VERSION, Assignment, Fence, Point
from cuesta.protocol.report import Containment, HandoverState
from cuesta.protocol.tags import ReceiptKind

# After a counter reset, an uplink continues another only if its counter is at most this much higher.
MAX_FRAME_GAP = 32


class CollarRecord(Struct, frozen=True, gc=False):
    """A collar's durable state. Collars of one herd should share their `Assignment` and `Fence` objects."""

    dev_eui: str
    key: bytes
    confirmed_version: int = 0
    confirmed_at: float = 0.0  # The `received_at` of the receipt of `confirmed_version`.
    stored_version: int = 0
    last_seen_at: float = 0.0
    # These assignments are above `confirmed_version` and neither superseded nor cancelled, in ascending
    # version order.
    assignments: tuple[Assignment, ...] = ()
    # The distinct fences with a receipt, the latest first. They are needed only if there are
    # assignments.
    held_fences: tuple[Fence, ...] = ()
    # The collar has activated a move at the wrong time, so it must not store one.
    has_wrong_clock: bool = False
    is_escaped: bool = False
    uplink_order: bytes = b""  # The uplink order of the collar's latest contact.
    gateway_id: str | None = None  # The gateway of the collar's latest contact.
    # None for a protocol 1 collar, or one that has not been heard.
    capabilities: Capabilities | None = None
    # The collar has acknowledged no version from after the latest restore.
    may_be_ahead_of_backup: bool = False
    confirmed_fence: Fence | None = None  # None if the fence is unknown.
    reported_version: int = 0  # The active version in the collar's latest contact.
    # These assignments are above `confirmed_version` and no longer in the plan, in ascending order. The
    # collar can hold these.
    superseded: tuple[Assignment, ...] = ()
    herd_id: str = ""  # The id is empty for a retired collar.
    is_retired: bool = False  # Such a collar is loaded only until it has confirmed an emergency release.
    # This was the ranch's plan time when the record was read. Moves up to this time are due.
    plan_time: float = 0.0
    # The time of a restore that lost the order of uplinks; 0 if a report is known to be from after it.
    order_lost_at: float = 0.0
    has_valid_time: bool = True  # From the collar's latest contact.
    # The assignments up to this version repeat a restored backup's plan, and must not replace a lost version.
    restored_version: int = 0
    # The collar had these of `held_fences` only as stored moves, and replaced those before their time.
    unactivated_fences: tuple[Fence, ...] = ()
    # Each pair is an activated fence and the fingerprint of its only predecessor, the latest first. It omits
    # the fences whose handover is known to have ended before the confirmed version.
    confirmed_predecessors: tuple[tuple[Fence, int], ...] = ()
    # Higher versions are from after the latest restore, so no report that it has lost can name them.
    version_floor: int = MAX_VERSION
    is_key_rotation_pending: bool = False  # The collar is to be sent the key that follows `key`.
    is_stolen: bool = False  # The collar is retired, but it stays loaded and its position is recorded.

    @property
    def last_version(self) -> int:
        """Return the highest version that this record can have delivered."""
        return self.assignments[-1].version if self.assignments else self.confirmed_version


class ReceiptClaim(Struct, frozen=True, gc=False):
    """A collar's acknowledgement, not yet verified."""

    dev_eui: str
    kind: ReceiptKind
    version: int
    tag: bytes
    received_at: float
    gateway_ids: tuple[str, ...]
    has_new_key: bool = False  # The collar uses a key that follows the stored one.
    may_show_rollback: bool = (
        False  # The receipt is from a report of protocol 1 or 2, after one of protocol 3.
    )


class KeyChange(Struct, frozen=True, gc=False):
    """A report has shown that the collar has replaced `former_key`."""

    dev_eui: str
    former_key: bytes
    key: bytes


class ClaimResult(Enum):
    RECORDED = "recorded"  # The receipt is durable, through this claim or an earlier one.
    INVALID_TAG = "invalid_tag"
    # The version was never assigned to this collar, so it is forged or was lost in a restore.
    UNKNOWN_VERSION = "unknown_version"


class StorageLoss(Struct, frozen=True, gc=False):
    """A report that answers a downlink sent after `confirmed_version` shows that the collar has lost it."""

    dev_eui: str
    confirmed_version: int
    received_at: float
    spent_version: int = 0  # The collar may have activated this version, and then ignores all lower ones.
    # False if `confirmed_version` is 0 or its loss is known, and the collar ignores its assigned
    # versions.
    is_new: bool = True
    is_proven: bool = (
        True  # If false, the plan is only reissued, so that a rolled-back collar sends a receipt.
    )


class Condition(Enum):
    """A fault of a collar that transmits. Most of them stop its delivery."""

    NOT_RECEIVING = "not_receiving"
    KEY_MISMATCH = "key_mismatch"
    MALFORMED_REPORT = "malformed_report"
    IMPLAUSIBLE_POSITION = "implausible_position"


class Arrival(IntEnum):
    """What the owner knew of a report's order when it arrived."""

    HIGHEST = 0  # It had the highest frame counter of the live session.
    OLD = 1  # It was a duplicate, had an earlier version, or had a lower counter that no reset explained.
    LATEST = 2  # It was the latest of a sequence that is either a counter reset or a replay.
    LATE = 3  # Its timestamp was before the latest uplink's. The log checks that its counter agrees.
    UNORDERED = 4  # It can be an old report or the newest one.


class ContainmentReport(Struct, frozen=True, gc=False, array_like=True):
    """A report in a collar's log of escapes.

    It is stored as JSON, so add fields only at the end.
    """

    digest: int  # The digest is equal for all copies and replays of the uplink.
    session: int
    frame_counter: int
    is_time_estimated: bool  # The report can be an old one, and `reported_at` is not its timestamp.
    reported_at: float
    version: int
    containment: Containment
    position: Point | None
    arrival: Arrival = Arrival.HIGHEST
    # A restore can have lost an inside report after this one.
    may_precede_lost_return: bool = False
    timestamp: float = 0.0  # This time is on the network server's clock.
    arrived_at: float = 0.0
    is_answer: bool = False  # It answers a challenge, so it follows each escaped report that arrived earlier.
    may_be_lost_report: bool = False  # It can be a replay of a report that a restore or a crash has lost.
    fence_fingerprint: int | None = None  # None if the fence of `version` was unknown.
    returns_known_since: float = 0.0  # The backend can have accepted and forgotten earlier inside reports.
    may_be_carried: bool = False  # A reused collar can have left this fence without its present animal.
    has_slow_clock: bool = False  # The server's clock is proven to be slow, probably by the timestamp's age.
    # The owner has accepted this many directly preceding counters, including reports without a containment.
    preceding_report_count: int = 0
    # In protocol 3: the report counter, plus 2**32 for each earlier key of the collar
    report_number: int | None = None
    escape_count: int = 0
    is_unreported: bool = False  # The entry stands for an escape that only the rise of the count has shown.
    change_lag: int = 0  # That escape began this many changes before `escape_count`.
    previous_report_number: int = 0  # The last report that was known to precede it
    previous_reported_at: float = 0.0

    @property
    def is_escaped(self) -> bool:
        return self.containment is Containment.ESCAPED

    @property
    def is_inside(self) -> bool:
        """Return whether the animal is contained, or a farmer has removed its fence."""
        is_removed = self.containment is Containment.NO_FENCE and self.version > 0
        return is_removed or self.containment is Containment.CONTAINED


class CollarDetails(Struct, frozen=True, gc=False, array_like=True):
    """What only protocol 3 reports. None means unknown: keep the earlier value."""

    firmware_version: int | None = None  # Major, minor and patch version, 8 bits each
    is_pulse_limit_reached: bool | None = None
    is_motionless: bool | None = None
    public_key_id: int | None = None


class Rejection(Struct, frozen=True, gc=False):
    """A collar that is overdue since `contact_at` has uplinks, but none of them is authentic."""

    dev_eui: str
    condition: Condition
    contact_at: float


class Contact(Struct, frozen=True, gc=False):
    """A collar's latest uplink. None in the telemetry or a version means unknown: keep the earlier value."""

    dev_eui: str
    seen_at: float
    position: Point | None
    battery_percent: int | None
    containment: Containment | None
    reported_version: int | None  # The unverified active version that `containment` refers to.
    # The unverified version of the collar's scheduled move, or 0 for none.
    reported_stored_version: int | None
    gateway_id: str | None  # The gateway with the strongest signal.
    fragment_count: int  # 0 unless the collar awaited a fragment.
    condition: Condition | None
    position_at: float | None = None  # The time of the uplink that reported `position`.
    uplink_order: bytes = b""  # Only the reconciler interprets these bytes.
    # The protocol's capabilities field. It is 0 for protocol 1, and None if it is unknown.
    capabilities: int | None = None
    has_valid_time: bool | None = None
    handover: HandoverState | None = None
    late_activation_s: int = 0  # The span of the reports that have shown a due move as not active.
    reported_at: float | None = None  # The collar had `reported_version` active at this time or later.
    # These reports must be added to the collar's log, even if the contact is not the latest.
    containment_reports: tuple[ContainmentReport, ...] = ()
    # Added too, but only with `containment_reports` or during an escape.
    inside_reports: tuple[ContainmentReport, ...] = ()
    ranch_id: str = ""  # The ranch that handled the uplink. The server sets it before a write.
    uplink_fingerprint: bytes | None = None  # This part of `uplink_order` identifies the latest uplink.
    stored_reported_at: float | None = None  # The collar had `reported_stored_version` at this time or later.
    position_sent_at: float | None = None  # This precedes `position_at` if that webhook was delayed.
    report_number: int | None = None  # That of the collar's latest authentic report, even before a rollback
    details: CollarDetails | None = None  # Present exactly if the collar runs protocol 3
    status: bytes = b""  # Set by storage, which recognizes an unchanged status by it
