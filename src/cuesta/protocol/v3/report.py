"""The content of a protocol 3 report. A value is None if the report lacks it."""

import zlib
from enum import IntEnum
from functools import lru_cache

from msgspec import Struct, structs

from cuesta.protocol.bits import DecodeError
from cuesta.protocol.capabilities import Capabilities
from cuesta.protocol.fence import Point
from cuesta.protocol.report import Containment, HandoverState, Receipt, TransferSection

REPORT_PORT = 11
SEQUENCE_COUNT = 4096  # The report counter is the epoch times this value, plus the sequence.
MAX_EPOCH = 2**20 - 1
ESCAPE_COUNT_MODULUS = 1 << 8
CUE_COUNT_MODULUS = 1 << 18
PULSE_COUNT_MODULUS = 1 << 14
WIDE_BRIEF_BYTES = 13
DIGEST_BITS = 15
CONDITION_BITS = 13


class Format(IntEnum):
    """Each value below 15 is the id of the only field of a report."""

    GROUP_PROGRESS = 0
    CONDITION = 1
    STORED_VERSION = 2
    POSITION = 3
    AREA = 4
    EPOCH = 5
    CAPABILITIES = 6
    FIRMWARE = 7
    STIMULI = 8
    COMMAND_COUNTER = 9
    PUBLIC_KEY_ID = 10
    ACTIVE_RECEIPT = 11
    STORED_RECEIPT = 12
    PROGRESS = 13
    WIDE_BRIEF = 14
    ENFORCEMENT = 16
    BRIEF = 17
    WHOLE = 18


# The fields that a whole report can add, each with the report's attribute that shows its presence.
DETAILS = {
    Format.EPOCH: "battery_percent",
    Format.CAPABILITIES: "capabilities",
    Format.FIRMWARE: "firmware_version",
    Format.STIMULI: "stimuli",
    Format.COMMAND_COUNTER: "command_counter",
    Format.PUBLIC_KEY_ID: "public_key_id",
}
# These formats have only the low bits of the position, and their tag covers all of it.
PARTIAL_POSITION_FORMATS = frozenset({Format.POSITION, Format.WIDE_BRIEF})
UNTAGGED_FORMATS = frozenset({Format.ACTIVE_RECEIPT, Format.STORED_RECEIPT, Format.PROGRESS})


class Condition(Struct, frozen=True, gc=False):
    has_valid_time: bool = True
    handover: HandoverState = HandoverState.NONE
    group_label: int = 0  # The label is 0 if the collar is in no group.
    has_heard_group: bool = False  # The collar has received a frame of that group since it joined or booted.
    is_pulse_limit_reached: bool = False
    is_motionless: bool = False

    def to_int(self) -> int:
        return (
            self.has_valid_time << 12
            | self.handover << 10
            | self.group_label << 3
            | self.has_heard_group << 2
            | self.is_pulse_limit_reached << 1
            | self.is_motionless
        )

    @classmethod
    @lru_cache(1 << CONDITION_BITS)
    def from_int(cls, value: int) -> "Condition":
        handover = value >> 10 & 3
        if handover >= len(HandoverState):
            raise DecodeError(f"handover state {handover} is reserved")
        flags = bool(value & 4), bool(value & 2), bool(value & 1)
        return cls(bool(value >> 12), HandoverState(handover), value >> 3 & 0x7F, *flags)


class Status(Struct, frozen=True, gc=False):
    """The state that rarely changes. An idle report has only its digest."""

    escape_count: int
    active_version: int
    condition: Condition
    stored_version: int

    @property
    def digest(self) -> int:
        value = (self.escape_count << 28 | self.active_version) << CONDITION_BITS | self.condition.to_int()
        return zlib.crc32(((value << 28 | self.stored_version) << 3).to_bytes(10)) % (1 << DIGEST_BITS)


class GroupProgress(Struct, frozen=True, gc=False):
    message_id: int
    missing_count: int  # The count is 0 if the message has failed.
    has_body: bool


class FirmwareVersion(Struct, frozen=True, gc=False, order=True):
    major: int
    minor: int
    patch: int

    def __str__(self) -> str:
        return f"{self.major}.{self.minor}.{self.patch}"


class Stimuli(Struct, frozen=True, gc=False):
    """Both counts are cumulative, and wrap."""

    cue_count: int = 0
    pulse_count: int = 0


class Protocol3Report(Struct, frozen=True, gc=False, kw_only=True, repr_omit_defaults=True):
    format: Format
    # Until a report is authenticated, this has only the low 16 bits, unless the report has the epoch field.
    counter: int | None = None
    status_digest: int | None = None
    containment: Containment | None = None
    escape_count: int | None = None
    active_version: int | None = None
    condition: Condition | None = None
    stored_version: int | None = None
    # Until a report is authenticated, the tags of its receipts are masked. No receipt has version 0.
    active_receipt: Receipt | None = None
    stored_receipt: Receipt | None = None
    earlier_receipts: tuple[Receipt, ...] = ()
    progress: TransferSection | None = None
    group_progress: GroupProgress | None = None
    # Until a report with a partial position is authenticated, only the low 16 bits of each half are right.
    position: Point | None = None
    offset: Point | None = None  # It replaces `position`, and is relative to the active fence's first corner.
    area: Point | None = None  # The center of a square of about 9 km that contains the position.
    battery_percent: int | None = None  # It is present exactly with the epoch field.
    capabilities: Capabilities | None = None
    firmware_version: FirmwareVersion | None = None
    stimuli: Stimuli | None = None
    command_counter: int | None = None
    public_key_id: int | None = None

    @property
    def status(self) -> Status | None:
        """Return the status if the report has all of it."""
        count, active, stored = self.escape_count, self.active_version, self.stored_version
        if count is None or active is None or stored is None or self.condition is None:
            return None
        return Status(count, active, self.condition, stored)

    def add_status(self, known_status: Status) -> "Protocol3Report":
        """Return the report with the values of `known_status`, if its digest refers to that status."""
        if self.status_digest != known_status.digest:
            return self
        return structs.replace(self, **structs.asdict(known_status))
