"""When the members of a group transmit and listen. Collars and the backend compute the same times.

All times are Unix milliseconds. A group has one burst per round, and idle members use every tenth.
"""

from msgspec import Struct

# By spreading factor. A slot holds a whole report with a receipt; journal/protocol-3.md has the reason.
BURST_SLOT_DURATIONS_MS = {7: 100, 8: 160, 9: 260, 10: 480, 11: 1020, 12: 1840}
# A compact slot holds a wide brief; journal/compact-groups.md has the reason.
COMPACT_SLOT_DURATIONS_MS = {7: 80, 8: 130, 9: 230, 10: 430, 11: 840, 12: 1670}
# A report of low priority starts this late, so that the others of its slot get the gateways' demodulators.
LOW_PRIORITY_DELAY_MS = 17
ROUND_MS = 30_000
ROUNDS_PER_CYCLE = 10
CYCLE_MS = ROUND_MS * ROUNDS_PER_CYCLE
MAX_JITTER_MS = 11_500  # With the longest slot, this keeps consecutive bursts 27 to 33 s apart.
MIN_REPORT_GAP_MS = 27_000
# The longest delay from the end of an uplink to a Class A receive window.
MAX_LISTEN_DELAY_MS = 16_000


class GroupWindow(Struct, frozen=True, gc=False):
    start_ms: int  # The nominal start of a frame's preamble.
    frame_counters: range  # A frame with any other LoRaWAN frame counter is a replay.
    session_period: int


class Burst(Struct, frozen=True, gc=False):
    """One member's part in a burst."""

    uplink_at_ms: int
    channel_number: int  # Modulo the count of enabled uplink channels, it is an index by ascending frequency.
    windows: tuple[GroupWindow, ...]


class BurstSchedule(Struct, frozen=True, gc=False):
    seed: int  # Groups with one seed have the same jitter, so the distance between their bursts is stable.
    phase_ms: int
    slot_spreading_factor: int
    members_per_slot: int
    window_offset_ms: int  # The time from the start of the burst to the first group window.
    window_spacing_ms: int
    window_count: int
    is_compact: bool = False  # For full channels: small reports, short slots, and progress at low priority

    @property
    def slot_ms(self) -> int:
        return get_slot_ms(self.slot_spreading_factor, self.is_compact)

    def get_start_ms(self, round_index: int) -> int:
        nominal_ms = round_index * ROUND_MS + self.phase_ms
        cycle_index, elapsed_ms = divmod(nominal_ms, CYCLE_MS)
        first_jitter_ms = hash_pair(self.seed, cycle_index) % MAX_JITTER_MS
        last_jitter_ms = hash_pair(self.seed, cycle_index + 1) % MAX_JITTER_MS
        jitter_ms = (first_jitter_ms * (CYCLE_MS - elapsed_ms) + last_jitter_ms * elapsed_ms) // CYCLE_MS
        earliest_ms = nominal_ms + jitter_ms
        return earliest_ms + -earliest_ms % self.slot_ms

    def get_slot_offset_ms(self, member_index: int) -> int:
        return member_index // self.members_per_slot * self.slot_ms

    def find_next_round(self, earliest_start_ms: int) -> int:
        """Return the index of the first round whose burst starts at or after `earliest_start_ms`."""
        round_index = (earliest_start_ms - self.phase_ms) // ROUND_MS
        return round_index + (self.get_start_ms(round_index) < earliest_start_ms)


def get_slot_ms(spreading_factor: int, is_compact: bool) -> int:
    return (COMPACT_SLOT_DURATIONS_MS if is_compact else BURST_SLOT_DURATIONS_MS)[spreading_factor]


def hash_pair(first: int, second: int) -> int:
    """Mix two integers into 32 pseudo-random bits, with the finalizer of MurmurHash3."""
    value = (first * 0x9E3779B1 + second) & 0xFFFFFFFF
    value = (value ^ value >> 16) * 0x85EBCA6B & 0xFFFFFFFF
    value = (value ^ value >> 13) * 0xC2B2AE35 & 0xFFFFFFFF
    return value ^ value >> 16
