"""Finds out which version the backend's group frames carry, which a member learns only at the end."""

from contextlib import suppress
from typing import NamedTuple

from cuesta.protocol.bits import DecodeError
from cuesta.protocol.fragment import MAX_FRAGMENT_BYTES, SHORT_HEADER_BYTES
from cuesta.protocol.tags import TAG_BYTES
from cuesta.protocol.v3.group_frames import decode_group_frame
from cuesta.protocol.v3.group_messages import MAX_BODY_BYTES, decode_message
from cuesta.protocol.v3.membership import Membership


class MessageHeader(NamedTuple):
    version: int
    member_bitmap: int
    unicast_fragment_count: int  # The same body takes this many fragments by unicast.


class GroupMessageLog:
    """A message is known once any member of the cell has decoded its fragment 0."""

    def __init__(self) -> None:
        self._headers: dict[tuple[bytes, int], MessageHeader] = {}  # By group key and message id.

    def read_header(self, membership: Membership, payload: bytes) -> MessageHeader | None:
        """Return the header of the message of which `payload` is a fragment, if it names the member."""
        with suppress(DecodeError):
            frame = decode_group_frame(payload)
            key = membership.group.key, frame.message_id
            if frame.data and not frame.fragment_index:
                message = decode_message(frame.data + bytes(MAX_BODY_BYTES))
                fragment_count = -(
                    -(len(message.body) + TAG_BYTES) // (MAX_FRAGMENT_BYTES - SHORT_HEADER_BYTES)
                )
                self._headers[key] = MessageHeader(message.version, message.member_bitmap, fragment_count)
            header = self._headers.get(key)
            if frame.data and header and header.member_bitmap >> membership.member_index & 1:
                return header
        return None
