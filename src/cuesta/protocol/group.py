"""A group of collars, and the set-up message that makes a collar a member.

See docs/firmware/protocol-groups.md.
"""

from msgspec import Struct, structs

from cuesta.protocol.bits import LONG_VERSION_BITS, BitReader, BitWriter, DecodeError
from cuesta.protocol.bursts import CYCLE_MS, ROUNDS_PER_CYCLE, Burst, BurstSchedule, hash_pair
from cuesta.protocol.fragment import NO_HINT, Fragment, Transfer, encode_fragment
from cuesta.protocol.slots import SLOT_DURATIONS_MS
from cuesta.protocol.tags import (
    KEY_BYTES,
    TAG_BYTES,
    apply_group_key_mask,
    compute_group_setup_checksum,
    derive_multicast_keys,
)

MAX_MEMBER_COUNT = 32
LABEL_BITS = 7
SEED_BITS = 23
TIME_UNIT_MS = 100  # This is the unit of the phase, the window offset and the window spacing.
SETUP_TRANSFER = Transfer(version=0, is_raw=False, fragment_count=1)

_SETUP_PREFIX = bytes([0x34])
_PARAMETER_BYTES = 21
_TOLERANCE_UNIT_MS = 2
_FREQUENCY_UNIT_HZ = 100
_MIN_SPREADING_FACTOR = min(SLOT_DURATIONS_MS)


class Group(Struct, frozen=True, gc=False):
    """All members of a group hold these values. A group never changes; the backend replaces it."""

    label: int  # Members repeat the label in their reports. It is never 0.
    address: int  # This is the DevAddr of the LoRaWAN multicast session.
    key: bytes
    max_version: int  # This is the highest version that `key` can authorize.
    member_count: int
    schedule: BurstSchedule
    frequency_hz: int  # This is the frequency of group frames.
    spreading_factor: int  # This is the spreading factor of group frames, at the region's downlink bandwidth.
    tolerance_ms: int  # A member receives a frame that starts within this time of a window's nominal start.

    def derive_session_keys(self) -> tuple[bytes, bytes]:
        """Return the McNwkSKey and the McAppSKey. Neither reveals `key` to the network server."""
        return derive_multicast_keys(self.key)


class Membership(Struct, frozen=True, gc=False):
    group: Group
    member_index: int

    def plan_burst(self, earliest_ms: int, round_step: int) -> Burst:
        """Return the member's first burst from `earliest_ms`, among every `round_step`-th of each cycle."""
        schedule = self.group.schedule
        slot_offset_ms = schedule.get_slot_offset_ms(self.member_index)
        round_index = schedule.find_next_round(earliest_ms - slot_offset_ms)
        while round_index % ROUNDS_PER_CYCLE % round_step:
            round_index += 1
        return Burst(
            uplink_at_ms=schedule.get_start_ms(round_index) + slot_offset_ms,
            channel_number=(hash_pair(self.group.address, round_index) >> 16) + self.member_index,
            windows=schedule.list_windows(round_index),
        )


def build_setup_payload(collar_key: bytes, dev_eui: str, membership: Membership | None) -> bytes:
    """Return the downlink that gives a collar `membership`. With None, the collar leaves its group."""
    content = b""
    if membership:
        parameters = encode_parameters(membership)
        content = parameters + apply_group_key_mask(collar_key, dev_eui, parameters, membership.group.key)
    data = _SETUP_PREFIX + content + compute_group_setup_checksum(collar_key, dev_eui, content)
    return encode_fragment(Fragment(SETUP_TRANSFER, 0, NO_HINT, data))


def decode_setup(collar_key: bytes, dev_eui: str, data: bytes) -> Membership | None:
    """Decode the data of a fragment of version 0. Raise DecodeError unless it is a valid set-up."""
    content = data[len(_SETUP_PREFIX) : -TAG_BYTES]
    if data != _SETUP_PREFIX + content + compute_group_setup_checksum(collar_key, dev_eui, content):
        raise DecodeError("group set-up has a wrong prefix or checksum")
    if not content:
        return None
    if len(content) != _PARAMETER_BYTES + KEY_BYTES:
        raise DecodeError(f"group set-up has {len(content)} bytes of content")
    parameters, masked_key = content[:_PARAMETER_BYTES], content[_PARAMETER_BYTES:]
    return decode_parameters(parameters, apply_group_key_mask(collar_key, dev_eui, parameters, masked_key))


def encode_parameters(membership: Membership) -> bytes:
    """Encode everything in `membership` except the group's key."""
    group = membership.group
    schedule = membership.group.schedule
    writer = BitWriter()
    writer.write(schedule.seed, SEED_BITS)
    writer.write(schedule.phase_ms // TIME_UNIT_MS, 12)
    writer.write(schedule.slot_spreading_factor - _MIN_SPREADING_FACTOR, 3)
    writer.write(schedule.members_per_slot - 1, 2)
    writer.write(schedule.window_offset_ms // TIME_UNIT_MS, 8)
    writer.write(schedule.window_spacing_ms // TIME_UNIT_MS, 6)
    writer.write(schedule.window_count - 1, 2)
    writer.write(group.label, LABEL_BITS)
    writer.write(group.address, 32)
    writer.write(group.max_version, LONG_VERSION_BITS)
    writer.write(group.member_count - 1, 5)
    writer.write(group.frequency_hz // _FREQUENCY_UNIT_HZ, 24)
    writer.write(group.spreading_factor - _MIN_SPREADING_FACTOR, 3)
    writer.write(group.tolerance_ms // _TOLERANCE_UNIT_MS, 8)
    writer.write(membership.member_index, 5)
    return writer.to_bytes()


def decode_parameters(parameters: bytes, group_key: bytes) -> Membership:
    reader = BitReader(parameters)
    schedule = BurstSchedule(
        seed=reader.read(SEED_BITS),
        phase_ms=reader.read(12) * TIME_UNIT_MS,
        slot_spreading_factor=reader.read(3) + _MIN_SPREADING_FACTOR,
        members_per_slot=reader.read(2) + 1,
        window_offset_ms=reader.read(8) * TIME_UNIT_MS,
        window_spacing_ms=reader.read(6) * TIME_UNIT_MS,
        window_count=reader.read(2) + 1,
    )
    group = Group(
        label=reader.read(LABEL_BITS),
        address=reader.read(32),
        key=group_key,
        max_version=reader.read(LONG_VERSION_BITS),
        member_count=reader.read(5) + 1,
        schedule=schedule,
        frequency_hz=reader.read(24) * _FREQUENCY_UNIT_HZ,
        spreading_factor=reader.read(3) + _MIN_SPREADING_FACTOR,
        tolerance_ms=reader.read(8) * _TOLERANCE_UNIT_MS,
    )
    member_index = reader.read(5)
    if not (
        group.label
        and member_index < group.member_count
        and schedule.phase_ms < CYCLE_MS
        and schedule.slot_spreading_factor in SLOT_DURATIONS_MS
        and group.spreading_factor in SLOT_DURATIONS_MS
    ):
        raise DecodeError(f"member {member_index} of {structs.replace(group, key=b'')} is out of range")
    return Membership(group, member_index)
