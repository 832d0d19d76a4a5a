"""The frames of a connection must be those of the WebSocket library."""

import pytest
from websockets.frames import Frame, Opcode
from websockets.protocol import Protocol, Side

from cuesta.service.connections.frames import FrameReader, encode_frame
from cuesta.service.connections.messages import MAX_MESSAGE_BYTES

MESSAGES = [bytes(index % 251 for index in range(length)) for length in (0, 1, 125, 126, 65535, 65536, 7)]


@pytest.mark.parametrize("is_masked", [False, True])
def test_the_library_reads_encoded_frames(is_masked):
    protocol = Protocol(Side.SERVER if is_masked else Side.CLIENT)
    protocol.receive_data(b"".join(encode_frame(message, is_masked) for message in MESSAGES))
    assert protocol.events_received() == [Frame(Opcode.BINARY, message) for message in MESSAGES]


@pytest.mark.parametrize("is_masked", [False, True])
@pytest.mark.parametrize("chunk_size", [1, 2, 3, 131, 4096, 2**20])
def test_messages_and_other_frames_are_passed_on_in_order_however_they_are_split(is_masked, chunk_size):
    other_frames = [
        Frame(Opcode.PING, b"ping").serialize(mask=is_masked),
        Frame(Opcode.BINARY, bytes(200), fin=False).serialize(mask=is_masked),
        b"\x82\x81\x01\x02\x03\x04x",
    ]
    stream, expected, received = b"", [], []
    for message, frame in zip(MESSAGES, other_frames * 3, strict=False):
        stream += encode_frame(message, is_masked) + frame
        expected += [message, ("frame", frame)]
    reader = FrameReader(is_masked, received.append, lambda frame: received.append(("frame", frame)))
    for start in range(0, len(stream), chunk_size):
        reader.read_frames(stream[start : start + chunk_size])
    assert received == expected


def test_an_oversized_frame_is_not_buffered():
    frames, head = [], b"\x82\x7f" + (MAX_MESSAGE_BYTES + 1).to_bytes(8)
    FrameReader(False, print, frames.append).read_frames(head)
    assert frames == [head]
