"""What a collar of protocol 2 or 3 announces. The defaults describe a protocol 1 collar."""

from functools import lru_cache

from msgspec import Struct, structs

from cuesta.protocol.bits import DecodeError

CAPABILITY_BITS = 24
GROUPS_BIT = 1
PROTOCOL_3_BIT = 1 << CAPABILITY_BITS  # The FPort announces protocol 3, so only the stored form has this bit.
MIN_LIBRARY_SIZE = 8  # The capabilities field counts the library size in multiples of this value.
MIN_DOWNLINK_BYTES = 51  # This size fits every downlink data rate, except SF10 under a dwell time limit.
MAX_DOWNLINK_BYTES = 242


class Capabilities(Struct, frozen=True, gc=False):
    library_size: int = MIN_LIBRARY_SIZE  # The size is a number of fences.
    plan_size: int = 1  # The size is a number of stored moves.
    max_downlink_bytes: int = MIN_DOWNLINK_BYTES
    handover: bool = False
    slotted_uplinks: bool = False
    short_reports: bool = False
    timed_hints: bool = False
    corrections: bool = False
    groups: bool = False  # Without `is_protocol_3`, these are groups with a shared key.
    is_protocol_3: bool = False

    @property
    def has_signed_groups(self) -> bool:
        return self.groups and self.is_protocol_3

    @property
    def known_fence_count(self) -> int:
        """Return how many fences the backend relies on. Unacknowledged ones may have evicted the others."""
        return max(self.library_size // 2, self.library_size - MIN_LIBRARY_SIZE)

    def to_int(self) -> int:
        return (
            self.library_size // MIN_LIBRARY_SIZE << 19
            | self.plan_size << 14
            | self.max_downlink_bytes << 6
            | self.handover << 5
            | self.slotted_uplinks << 4
            | self.short_reports << 3
            | self.timed_hints << 2
            | self.corrections << 1
            | self.groups * GROUPS_BIT
            | self.is_protocol_3 * PROTOCOL_3_BIT
        )

    @classmethod
    @lru_cache(maxsize=64)  # A fleet has few firmware versions, and its collars share the result.
    def from_int(cls, value: int) -> "Capabilities":
        library_size, plan_size = (value >> 19 & 0x1F) * MIN_LIBRARY_SIZE, value >> 14 & 0x1F
        max_downlink_bytes = value >> 6 & 0xFF
        if not (
            library_size and plan_size and MIN_DOWNLINK_BYTES <= max_downlink_bytes <= MAX_DOWNLINK_BYTES
        ):
            raise DecodeError(
                f"capabilities are out of range: {library_size=}, {plan_size=}, {max_downlink_bytes=}"
            )
        return cls(
            library_size=library_size,
            plan_size=plan_size,
            max_downlink_bytes=max_downlink_bytes,
            handover=bool(value & 1 << 5),
            slotted_uplinks=bool(value & 1 << 4),
            short_reports=bool(value & 1 << 3),
            timed_hints=bool(value & 1 << 2),
            corrections=bool(value & 1 << 1),
            groups=bool(value & GROUPS_BIT),
            is_protocol_3=bool(value & PROTOCOL_3_BIT),
        )


NO_CAPABILITIES = Capabilities()
# Cuesta's strict Class A firmware, which fits in 32 KiB of flash.
REFERENCE_CAPABILITIES = Capabilities(
    library_size=80, plan_size=24, handover=True, slotted_uplinks=True, short_reports=True, timed_hints=True
)
# Released firmware that adds corrections, and groups with a shared key, which the backend does not use.
GROUP_CAPABILITIES = structs.replace(REFERENCE_CAPABILITIES, corrections=True, groups=True)
PROTOCOL_3_CAPABILITIES = structs.replace(
    REFERENCE_CAPABILITIES, corrections=True, groups=True, is_protocol_3=True
)
