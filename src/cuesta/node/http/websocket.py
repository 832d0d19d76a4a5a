"""Lets an application exchange the binary messages of an accepted WebSocket through callbacks.

Through ASGI, each message costs two task switches and a second read of the TLS stream
(journal/transport-cost.md). The handshake, the pings and the shutdown remain uvicorn's.
"""

from collections.abc import Callable
from typing import Any, cast

from uvicorn.protocols.websockets.websockets_sansio_impl import WebSocketsSansIOProtocol
from websockets.frames import Frame
from websockets.http11 import Request
from websockets.protocol import State

from cuesta.service.connections.frames import FrameReader, encode_frame

CHANNEL_KEY = "cuesta.channel"  # This key of a connection's ASGI `state` has its protocol.


class CallbackProtocol(WebSocketsSansIOProtocol):
    """Implements `inbound.Channel`."""

    handle_message: Callable[[bytes], None] | None = None
    _reader: FrameReader | None = None

    @property
    def is_writable(self) -> bool:
        return self.writable.is_set() and self.conn.state is State.OPEN and not self.transport.is_closing()

    def send_message(self, data: bytes) -> None:
        self.transport.write(encode_frame(data, is_masked=False))

    def close_channel(self) -> None:
        self.transport.abort()

    def data_received(self, data: bytes) -> None:
        if self._reader:
            self._reader.read_frames(data)
        else:
            super().data_received(data)

    def handle_connect(self, event: Request) -> None:
        self._reader = FrameReader(True, self._pass_message, super().data_received)
        self.app_state = cast(dict[str, Any], self.app_state | {CHANNEL_KEY: self})
        super().handle_connect(event)

    def handle_bytes(self, event: Frame) -> None:
        if event.fin:
            self._pass_message(bytes(event.data))
        else:  # Senders fragment no message.
            self.close_channel()

    def _pass_message(self, message: bytes) -> None:
        if self.handle_message:
            self.handle_message(message)
        else:  # Senders await the first status.
            self.close_channel()
