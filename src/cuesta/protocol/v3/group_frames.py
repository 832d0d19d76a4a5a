"""The payload of a group frame: a fragment of a message, or a prompt to repeat a receipt."""

import zlib
from typing import NamedTuple

from cuesta.protocol.bits import BitReader, BitWriter, DecodeError
from cuesta.protocol.fragment import MAX_FRAGMENT_BYTES, NO_HINT, PollHint, read_hint, write_hint
from cuesta.protocol.v3.erasure_code import compute_fragment, split_message
from cuesta.protocol.v3.membership import read_members, write_members

MESSAGE_ID_BITS = 12
FRAGMENT_INDEX_COUNT = 16
MAX_FRAGMENT_COUNT = 8
# Members ignore this payload, and only report that they have heard a frame.
TEST_FRAME_PAYLOAD = bytes(1)


class GroupFrame(NamedTuple):
    message_id: int
    fragment_count: int
    fragment_index: int
    hint: PollHint
    addressed_bitmap: int  # Other members ignore the frame. With 0, all members process it.
    data: bytes  # A prompt has none.


class DividedMessage(NamedTuple):
    """A member needs any `fragment_count` different fragments of it."""

    message_id: int
    blocks: tuple[bytes, ...]

    @property
    def fragment_count(self) -> int:
        return len(self.blocks)

    def build_payload(
        self, fragment_index: int, hint: PollHint = NO_HINT, addressed_bitmap: int = 0
    ) -> bytes:
        """The members that `addressed_bitmap` names must fit the header for which the message was divided."""
        data = compute_fragment(dict(enumerate(self.blocks)), fragment_index)
        frame = GroupFrame(self.message_id, self.fragment_count, fragment_index, hint, addressed_bitmap, data)
        return encode_group_frame(frame)


def divide_message(message: bytes, max_addressed_index: int | None = None) -> DividedMessage | None:
    """Return None if `message` needs too many fragments.

    With `max_addressed_index`, each frame has room to be addressed to members up to that index.
    """
    header_bytes = 3 if max_addressed_index is None else 5 + max_addressed_index // 8
    blocks = split_message(message, MAX_FRAGMENT_BYTES - header_bytes)
    if len(blocks) > MAX_FRAGMENT_COUNT:
        return None
    return DividedMessage(zlib.crc32(message, len(blocks)) % (1 << MESSAGE_ID_BITS), blocks)


def build_prompt_payload(message_id: int, addressed_bitmap: int, hint: PollHint = NO_HINT) -> bytes:
    """Return the frame that makes the named members repeat their receipts of a finished message."""
    return encode_group_frame(GroupFrame(message_id, 1, 0, hint, addressed_bitmap, b""))


def encode_group_frame(frame: GroupFrame) -> bytes:
    writer = BitWriter()
    writer.write(frame.message_id, MESSAGE_ID_BITS)
    writer.write(frame.fragment_count - 1, 3)
    writer.write(frame.fragment_index, 4)
    write_hint(writer, frame.hint)
    writer.write(frame.addressed_bitmap > 0, 1)
    if frame.addressed_bitmap:
        write_members(writer, frame.addressed_bitmap)
    return writer.to_bytes() + frame.data


def decode_group_frame(payload: bytes) -> GroupFrame:
    if len(payload) > MAX_FRAGMENT_BYTES:
        raise DecodeError(f"group frame has {len(payload)} bytes, more than {MAX_FRAGMENT_BYTES}")
    reader = BitReader(payload)
    message_id, fragment_count, index = reader.read(MESSAGE_ID_BITS), reader.read(3) + 1, reader.read(4)
    hint = read_hint(reader)
    addressed_bitmap = 0
    if reader.read(1) and not (addressed_bitmap := read_members(reader)):
        raise DecodeError("group frame is addressed to no member")
    data = reader.read_bytes(reader.remaining_byte_count)
    return GroupFrame(message_id, fragment_count, index, hint, addressed_bitmap, data)
