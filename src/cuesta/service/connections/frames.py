"""The binary frames of a connection. The WebSocket library keeps the handshake and all other frames.

Its generators and checks cost as much as several webhooks for each message (journal/idle-uplinks.md).
"""

from collections.abc import Callable

from cuesta.service.connections.messages import MAX_MESSAGE_BYTES

_FINAL_BINARY = 0x82
_MASK_BIT = 0x80
# A random mask protects HTTP proxies from a browser's scripts. These connections have neither.
_ZERO_MASK = bytes(4)
_EXTENDED_LENGTH_BYTES = {126: 2, 127: 8}


def encode_frame(message: bytes, is_masked: bool) -> bytes:
    length, mask_bit = len(message), _MASK_BIT if is_masked else 0
    if length < 126:
        head = bytes((_FINAL_BINARY, mask_bit | length))
    else:
        code = 126 if length < 2**16 else 127
        head = bytes((_FINAL_BINARY, mask_bit | code)) + length.to_bytes(_EXTENDED_LENGTH_BYTES[code])
    return head + _ZERO_MASK + message if is_masked else head + message


class FrameReader:
    """Passes on the message of each frame that `encode_frame` can produce, and every other frame whole."""

    def __init__(
        self, is_masked: bool, handle_message: Callable[[bytes], None], handle_frame: Callable[[bytes], None]
    ) -> None:
        self._mask = _ZERO_MASK if is_masked else b""
        self._handle_message = handle_message
        self._handle_frame = handle_frame
        self._partial_frame = bytearray()
        self._expected_byte_count = 0

    def read_frames(self, data: bytes) -> None:
        if self._partial_frame:
            self._partial_frame += data
            if len(self._partial_frame) < self._expected_byte_count:
                return
            data = bytes(self._partial_frame)
            self._partial_frame.clear()
        start = 0
        while start < len(data):
            end = mask_start = message_start = start + 2
            if end <= len(data):
                length = data[start + 1] & 0x7F
                mask_start += _EXTENDED_LENGTH_BYTES.get(length, 0)
                end = message_start = mask_start + 4 * (data[start + 1] >> 7)
            if end <= len(data):
                if mask_start > start + 2:
                    length = int.from_bytes(data[start + 2 : mask_start])
                if length > MAX_MESSAGE_BYTES:  # The library then closes the connection.
                    self._handle_frame(data[start:])
                    return
                end += length
            if end > len(data):
                self._partial_frame += data[start:]
                self._expected_byte_count = end - start
                return
            if data[start] == _FINAL_BINARY and data[mask_start:message_start] == self._mask:
                self._handle_message(data[message_start:end])
            else:
                self._handle_frame(data[start:end])
            start = end
