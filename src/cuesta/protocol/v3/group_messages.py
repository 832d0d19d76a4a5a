"""The message that group frames carry: a body, its members, and a signature or a tag for each of them."""

from collections.abc import Mapping
from typing import NamedTuple

from cuesta.protocol.bits import BitReader, BitWriter, DecodeError
from cuesta.protocol.fragment import TransferPlan, split_body
from cuesta.protocol.tags import TAG_BYTES, derive_membership_id
from cuesta.protocol.v3 import signatures
from cuesta.protocol.v3.membership import MAX_MEMBER_COUNT, Group, read_members, write_members

MAX_BODY_BYTES = 255
# With more members, a signature is shorter than their tags.
MAX_TAGGED_MEMBER_COUNT = signatures.SIGNATURE_BYTES // TAG_BYTES - 1
COMPLETION_PREFIX = bytes([0x30])


class GroupMessage(NamedTuple):
    has_tags: bool
    is_raw: bool
    version: int
    member_bitmap: int
    body: bytes
    authenticator: bytes  # The signature or the tags, and then padding. It can be incomplete.

    @property
    def authenticator_bytes(self) -> int:
        return TAG_BYTES * self.member_bitmap.bit_count() if self.has_tags else signatures.SIGNATURE_BYTES

    def has_valid_signature(self, public_key: bytes | None, group: Group, content: bytes) -> bool:
        if self.has_tags or public_key is None:
            return False
        data = build_signed_data(group, self.member_bitmap, content)
        return signatures.verify_signature(public_key, data, self.authenticator[: self.authenticator_bytes])


def fits_group_message(plan: TransferPlan) -> bool:
    return plan.content is not None and len(plan.encoded) <= MAX_BODY_BYTES


def build_signed_message(
    signing_key: signatures.SigningKey, group: Group, member_bitmap: int, plan: TransferPlan
) -> bytes:
    """`plan` must satisfy `fits_group_message`."""
    assert plan.content
    signature = signing_key.sign(build_signed_data(group, member_bitmap, plan.content.to_bytes()))
    version, is_raw, _ = plan.transfer
    return encode_message(GroupMessage(False, is_raw, version, member_bitmap, plan.encoded, signature))


def build_tagged_message(members: Mapping[int, tuple[bytes, str]], plan: TransferPlan) -> bytes:
    """`members` has the key and the DevEUI for each member index."""
    tags = b"".join(plan.compute_checksum(*members[index]) for index in sorted(members))
    version, is_raw, _ = plan.transfer
    member_bitmap = sum(1 << index for index in members)
    return encode_message(GroupMessage(True, is_raw, version, member_bitmap, plan.encoded, tags))


def plan_completion(plan: TransferPlan) -> TransferPlan:
    """Plan the unicast fragment with only the checksum of `plan`, for a member that has its body."""
    return split_body(plan.transfer.version, COMPLETION_PREFIX, plan.compute_checksum, plan.transfer.is_raw)


def encode_message(message: GroupMessage) -> bytes:
    writer = BitWriter()
    writer.write(message.has_tags, 1)
    writer.write(message.is_raw, 1)
    writer.write_small_version(message.version)
    writer.write(len(message.body), 8)
    write_members(writer, message.member_bitmap)
    return writer.to_bytes() + message.body + message.authenticator


def decode_message(data: bytes) -> GroupMessage:
    """`data` may end anywhere after the body."""
    reader = BitReader(data)
    has_tags, is_raw = bool(reader.read(1)), bool(reader.read(1))
    version, body_bytes = reader.read_small_version(), reader.read(8)
    if not body_bytes:
        raise DecodeError("group message has an empty body")
    member_bitmap, body = read_members(reader), reader.read_bytes(body_bytes)
    authenticator = reader.read_bytes(reader.remaining_byte_count)
    return GroupMessage(has_tags, is_raw, version, member_bitmap, body, authenticator)


def build_signed_data(group: Group, member_bitmap: int, content: bytes) -> bytes:
    members = member_bitmap.to_bytes(MAX_MEMBER_COUNT // 8)
    return b"cuesta group" + derive_membership_id(group.key) + members + content
