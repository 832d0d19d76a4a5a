"""The fragment in a group frame.

It divides a body exactly as a unicast fragment does, so a collar combines fragments of both kinds. Only the
checksum at the end of the last fragment differs.
"""

from cuesta.protocol.bits import BitReader, BitWriter, DecodeError
from cuesta.protocol.fragment import (
    MAX_FRAGMENT_BYTES,
    SHORT_HEADER_BYTES,
    Fragment,
    PollHint,
    TransferPlan,
    read_fragment_fields,
    write_fragment_fields,
)
from cuesta.protocol.group import Group

_VERSION_DISTANCE_BITS = 13
_FIXED_HEADER_BYTES = 3

AUTHORIZED_VERSION_COUNT = 1 << _VERSION_DISTANCE_BITS
# This payload is no fragment. Members only report that they have heard a frame.
TEST_FRAME_PAYLOAD = bytes(1)


def get_max_unicast_bytes(group: Group) -> int:
    """Return the size of the largest unicast fragment whose data also fits a frame of `group`."""
    return _get_max_data_bytes(group) + SHORT_HEADER_BYTES


def fits_group_frame(group: Group, plan: TransferPlan) -> bool:
    is_authorized = 0 <= group.max_version - plan.transfer.version < AUTHORIZED_VERSION_COUNT
    return is_authorized and plan.data_bytes <= _get_max_data_bytes(group)


def build_checksum_identity(group: Group, member_bitmap: int) -> str:
    """Return what replaces the DevEUI in a checksum under the group's key."""
    return f"{group.address:08X}{member_bitmap:08X}"


def build_group_payload(
    group: Group, member_bitmap: int, plan: TransferPlan, fragment_index: int, hint: PollHint
) -> bytes:
    data = plan.build_data(group.key, build_checksum_identity(group, member_bitmap), fragment_index)
    return encode_group_fragment(group, member_bitmap, Fragment(plan.transfer, fragment_index, hint, data))


def encode_group_fragment(group: Group, member_bitmap: int, fragment: Fragment) -> bytes:
    """Bit i of `member_bitmap` names the member with index i."""
    writer = BitWriter()
    writer.write(group.max_version - fragment.transfer.version, _VERSION_DISTANCE_BITS)
    write_fragment_fields(writer, fragment.transfer, fragment.fragment_index, fragment.hint)
    writer.write(member_bitmap, 8 * _get_bitmap_bytes(group))
    return writer.to_bytes() + fragment.data


def decode_group_fragment(group: Group, payload: bytes) -> tuple[Fragment, int]:
    """Return the fragment, and the bitmap of the members that it names."""
    if len(payload) > MAX_FRAGMENT_BYTES:
        raise DecodeError(f"group fragment has {len(payload)} bytes, more than {MAX_FRAGMENT_BYTES}")
    reader = BitReader(payload)
    version = group.max_version - reader.read(_VERSION_DISTANCE_BITS)
    if version < 1:
        raise DecodeError(f"version {version} of a group fragment is below 1")
    transfer, fragment_index, hint = read_fragment_fields(reader, version)
    member_bitmap = reader.read(8 * _get_bitmap_bytes(group))
    return Fragment(transfer, fragment_index, hint, reader.read_remaining_bytes()), member_bitmap


def _get_max_data_bytes(group: Group) -> int:
    return MAX_FRAGMENT_BYTES - _FIXED_HEADER_BYTES - _get_bitmap_bytes(group)


def _get_bitmap_bytes(group: Group) -> int:
    return (group.member_count + 7) // 8
