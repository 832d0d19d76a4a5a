"""A signed group, a collar's membership in it, and sets of its members."""

from msgspec import Struct, structs

from cuesta.protocol.bits import BitReader, BitWriter, DecodeError
from cuesta.protocol.tags import KEY_BYTES, derive_session_keys
from cuesta.protocol.v3.bursts import (
    BURST_SLOT_DURATIONS_MS,
    CYCLE_MS,
    ROUNDS_PER_CYCLE,
    Burst,
    BurstSchedule,
    GroupWindow,
    hash_pair,
)

MAX_MEMBER_COUNT = 128
MAX_MEMBERS_PER_SLOT = 8
LABEL_BITS = 7
SEED_BITS = 20
TIME_UNIT_MS = 100  # The unit of the phase, the window offset and the window spacing.
SENDER_COUNT = 4  # Each window has this many frame counters, so that two senders need not share one.
SESSION_PERIOD_ROUNDS = 4096  # New session keys then keep all frame counters below 65,536.
MEMBERSHIP_BYTES = 17 + KEY_BYTES

_MAX_WINDOW_COUNT = 4
_INDEX_BITS = 7
_TOLERANCE_UNIT_MS = 2
_FREQUENCY_UNIT_HZ = 100
_MIN_SPREADING_FACTOR = min(BURST_SLOT_DURATIONS_MS)


class Group(Struct, frozen=True, gc=False):
    """The values that all members hold. `key` protects the group's frames, and authorizes nothing."""

    label: int  # Members repeat the label in their reports. It is never 0.
    address: int  # The DevAddr of the LoRaWAN multicast session.
    key: bytes
    schedule: BurstSchedule
    frequency_hz: int  # The frequency of group frames.
    spreading_factor: int  # The spreading factor of group frames, at the region's downlink bandwidth.
    tolerance_ms: int  # A member receives a frame that starts within this time of a window's nominal start.

    def get_session_period(self, round_index: int) -> int:
        return self._locate_round(round_index)[0]

    def derive_session_keys(self, session_period: int) -> tuple[bytes, bytes]:
        """Return the McNwkSKey and the McAppSKey."""
        return derive_session_keys(self.key, session_period)

    def list_windows(self, round_index: int) -> tuple[GroupWindow, ...]:
        schedule = self.schedule
        start_ms = schedule.get_start_ms(round_index) + schedule.window_offset_ms
        session_period, elapsed_round_count = self._locate_round(round_index)
        counter = elapsed_round_count * _MAX_WINDOW_COUNT * SENDER_COUNT
        windows = []
        for _ in range(schedule.window_count):
            windows.append(GroupWindow(start_ms, range(counter, counter + SENDER_COUNT), session_period))
            start_ms += schedule.window_spacing_ms
            counter += SENDER_COUNT
        return tuple(windows)

    def _locate_round(self, round_index: int) -> tuple[int, int]:
        """The address spreads the groups' changes of session period over time."""
        return divmod(round_index + self.address % SESSION_PERIOD_ROUNDS, SESSION_PERIOD_ROUNDS)


class Membership(Struct, frozen=True, gc=False):
    group: Group
    member_index: int

    def plan_burst(self, earliest_ms: int, round_step: int, first_round: int = 0) -> Burst:
        """Return the member's first burst from `earliest_ms`, among every `round_step`-th of each cycle.

        The rounds of a cycle count from `first_round`.
        """
        schedule = self.group.schedule
        slot_offset_ms = schedule.get_slot_offset_ms(self.member_index)
        round_index = schedule.find_next_round(earliest_ms - slot_offset_ms)
        while (round_index - first_round) % ROUNDS_PER_CYCLE % round_step:
            round_index += 1
        return Burst(
            uplink_at_ms=schedule.get_start_ms(round_index) + slot_offset_ms,
            channel_number=(hash_pair(self.group.address, round_index) >> 16) + self.member_index,
            windows=self.group.list_windows(round_index),
        )


def encode_membership(membership: Membership) -> bytes:
    """Return the parameters, followed by the group's key."""
    group = membership.group
    schedule = group.schedule
    writer = BitWriter()
    writer.write(schedule.is_compact, 1)
    writer.write(schedule.seed, SEED_BITS)
    writer.write(schedule.phase_ms // TIME_UNIT_MS, 12)
    writer.write(schedule.slot_spreading_factor - _MIN_SPREADING_FACTOR, 3)
    writer.write(schedule.members_per_slot - 1, 3)
    writer.write(schedule.window_offset_ms // TIME_UNIT_MS, 8)
    writer.write(schedule.window_spacing_ms // TIME_UNIT_MS, 6)
    writer.write(schedule.window_count - 1, 2)
    writer.write(group.label, LABEL_BITS)
    writer.write(group.address, 32)
    writer.write(group.frequency_hz // _FREQUENCY_UNIT_HZ, 24)
    writer.write(group.spreading_factor - _MIN_SPREADING_FACTOR, 3)
    writer.write(group.tolerance_ms // _TOLERANCE_UNIT_MS, 8)
    writer.write(membership.member_index, _INDEX_BITS)
    return writer.to_bytes() + group.key


def decode_membership(data: bytes) -> Membership:
    if len(data) != MEMBERSHIP_BYTES:
        raise DecodeError(f"membership has {len(data)} bytes instead of {MEMBERSHIP_BYTES}")
    reader = BitReader(data[:-KEY_BYTES])
    schedule = BurstSchedule(
        is_compact=bool(reader.read(1)),
        seed=reader.read(SEED_BITS),
        phase_ms=reader.read(12) * TIME_UNIT_MS,
        slot_spreading_factor=reader.read(3) + _MIN_SPREADING_FACTOR,
        members_per_slot=reader.read(3) + 1,
        window_offset_ms=reader.read(8) * TIME_UNIT_MS,
        window_spacing_ms=reader.read(6) * TIME_UNIT_MS,
        window_count=reader.read(2) + 1,
    )
    group = Group(
        label=reader.read(LABEL_BITS),
        address=reader.read(32),
        key=data[-KEY_BYTES:],
        schedule=schedule,
        frequency_hz=reader.read(24) * _FREQUENCY_UNIT_HZ,
        spreading_factor=reader.read(3) + _MIN_SPREADING_FACTOR,
        tolerance_ms=reader.read(8) * _TOLERANCE_UNIT_MS,
    )
    if not (
        group.label
        and schedule.phase_ms < CYCLE_MS
        and schedule.slot_spreading_factor in BURST_SLOT_DURATIONS_MS
        and group.spreading_factor in BURST_SLOT_DURATIONS_MS
    ):
        raise DecodeError(f"{structs.replace(group, key=b'')} is out of range")
    return Membership(group, reader.read(_INDEX_BITS))


def write_members(writer: BitWriter, member_bitmap: int) -> None:
    """Bit i of `member_bitmap`, which is not 0, names the member with index i."""
    index_count = member_bitmap.bit_length()
    has_gaps = member_bitmap.bit_count() < index_count
    writer.write(has_gaps, 1)
    writer.write(index_count - 1, _INDEX_BITS)
    if has_gaps:
        writer.write(member_bitmap, index_count + -index_count % 8)


def read_members(reader: BitReader) -> int:
    has_gaps, index_count = reader.read(1), reader.read(_INDEX_BITS) + 1
    member_bitmap = reader.read(index_count + -index_count % 8) if has_gaps else (1 << index_count) - 1
    if member_bitmap >> index_count:
        raise DecodeError(f"member bitmap {member_bitmap:#x} has more than {index_count} bits")
    return member_bitmap


def count_members_below(member_bitmap: int, member_index: int) -> int:
    return (member_bitmap & (1 << member_index) - 1).bit_count()
