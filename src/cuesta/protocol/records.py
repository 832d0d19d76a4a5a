"""What the backend knows about a collar: the values that storage and the reconciler exchange.

Times are Unix seconds on the backend's clock.
"""

from enum import Enum
from typing import ClassVar

from msgspec import Struct

from cuesta.protocol.capabilities import Capabilities
from cuesta.protocol.fence import Assignment, Fence, Point
from cuesta.protocol.report import Containment, HandoverState
from cuesta.protocol.tags import ReceiptKind


class CollarRecord(Struct, frozen=True, gc=False):
    """A collar's durable state. Collars of one herd should share their `Assignment` and `Fence` objects."""

    dev_eui: str
    key: bytes
    confirmed_version: int = 0
    confirmed_at: float = 0.0  # `received_at` of the receipt of `confirmed_version`.
    stored_version: int = 0
    last_seen_at: float = 0.0
    # Above `confirmed_version` and neither superseded nor cancelled, in ascending version order.
    assignments: tuple[Assignment, ...] = ()
    # The distinct fences with a receipt, the latest first. Needed only if there are assignments.
    held_fences: tuple[Fence, ...] = ()
    has_wrong_clock: bool = False  # It has activated a move at the wrong time, so it must not store one.
    is_escaped: bool = False
    uplink_order: bytes = b""  # Of its latest contact.
    gateway_id: str | None = None  # The same.
    capabilities: Capabilities | None = None  # None for a protocol 1 collar, or one that has not been heard.
    may_be_ahead_of_backup: bool = False  # It has acknowledged no version from after the latest restore.
    confirmed_fence: Fence | None = None  # None if it is unknown.
    reported_version: int = 0  # The active version in its latest contact.
    # Above `confirmed_version` and no longer in the plan, in ascending order. The collar can hold these.
    superseded: tuple[Assignment, ...] = ()
    herd_id: str = ""  # It is empty for a retired collar.
    plan_time: float = 0.0  # Its ranch's, when the record was read. Moves up to this time are due.
    # The time of a restore that lost the order of uplinks; 0 if a report is known to be from after it.
    order_lost_at: float = 0.0

    @property
    def last_version(self) -> int:
        """The highest version that this record can have delivered."""
        return self.assignments[-1].version if self.assignments else self.confirmed_version


class ReceiptClaim(Struct, frozen=True, gc=False):
    """A collar's acknowledgement, not yet verified."""

    dev_eui: str
    kind: ReceiptKind
    version: int
    tag: bytes
    received_at: float
    gateway_ids: tuple[str, ...]


class ClaimResult(Enum):
    RECORDED = "recorded"  # Durable, by this claim or an earlier one.
    INVALID_TAG = "invalid_tag"
    UNKNOWN_VERSION = "unknown_version"  # Never assigned to this collar: forged, or lost in a restore.


class StorageLoss(Struct, frozen=True, gc=False):
    """A report that answers a downlink sent after `confirmed_version` shows that the collar has lost it."""

    dev_eui: str
    confirmed_version: int
    received_at: float
    spent_version: int = 0  # The collar may have activated this version, and then ignores all lower ones.
    # False if `confirmed_version` is 0 or its loss is known, and the collar ignores its assigned versions.
    is_new: bool = True


class Condition(Enum):
    """A fault of a collar that transmits. Most of them stop its delivery."""

    NOT_RECEIVING = "not_receiving"
    KEY_MISMATCH = "key_mismatch"
    MALFORMED_REPORT = "malformed_report"
    IMPLAUSIBLE_POSITION = "implausible_position"


class ContainmentReport(Struct, frozen=True, gc=False, array_like=True):
    """A report of an escape, or an *inside report*: one of a contained animal or of a removed fence.

    It is stored as JSON, so add fields only at the end.
    """

    # After a counter reset, an uplink continues another only if its counter is at most this much higher.
    MAX_FRAME_GAP: ClassVar[int] = 32

    digest: int  # Equal for all copies and replays of the uplink.
    session: int
    frame_counter: int
    may_be_replay: bool  # False if it was the collar's latest uplink, with its session's highest counter.
    reported_at: float
    version: int
    containment: Containment
    position: Point | None
    # For an escaped report that arrived late: the counter of the first inside report after it, if known.
    return_counter: int | None = None
    is_late: bool = False  # It was not the collar's latest uplink when it arrived.
    answers_challenge: bool = False  # The collar certainly sent it after its latest known escaped report.

    @property
    def is_escaped(self) -> bool:
        return self.containment is Containment.ESCAPED


class Contact(Struct, frozen=True, gc=False):
    """A collar's latest uplink. None in the telemetry or a version means unknown: keep the earlier value."""

    dev_eui: str
    seen_at: float
    position: Point | None
    battery_percent: int | None
    containment: Containment | None
    reported_version: int | None  # The unverified active version that `containment` refers to.
    reported_stored_version: int | None  # The unverified version of its scheduled move; 0 for none.
    gateway_id: str | None  # The gateway with the strongest signal.
    rssi_dbm: float | None
    received_fragment_count: int
    fragment_count: int  # 0 unless the collar awaited a fragment.
    condition: Condition | None
    position_at: float | None = None  # The time of the uplink that reported `position`.
    uplink_order: bytes = b""  # Only the reconciler interprets it.
    capabilities: int | None = None  # The protocol's field. None replaces an earlier value.
    has_valid_time: bool | None = None
    handover: HandoverState | None = None
    late_activation_s: int = 0  # The span of the reports that have shown a due move as not active.
    reported_at: float | None = None  # The collar had `reported_version` active at this time or later.
    # Only these start or end an escape. They count even if the contact is not the latest.
    containment_reports: tuple[ContainmentReport, ...] = ()
    ranch_id: str = ""  # The ranch that handled the uplink. The server sets it before a write.
