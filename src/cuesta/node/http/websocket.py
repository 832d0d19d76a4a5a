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

CHANNEL_KEY = "cuesta.channel"  # This key of a connection's ASGI `state` has its protocol.


class CallbackProtocol(WebSocketsSansIOProtocol):
    """Implements `inbound.Channel`."""

    handle_message: Callable[[bytes], None] | None = None

    @property
    def is_writable(self) -> bool:
        return self.writable.is_set() and self.conn.state is State.OPEN and not self.transport.is_closing()

    def send_message(self, data: bytes) -> None:
        self.conn.send_binary(data)
        self.transport.write(b"".join(self.conn.data_to_send()))

    def close_channel(self) -> None:
        self.transport.abort()

    def handle_connect(self, event: Request) -> None:
        self.app_state = cast(dict[str, Any], self.app_state | {CHANNEL_KEY: self})
        super().handle_connect(event)

    def handle_bytes(self, event: Frame) -> None:
        if self.handle_message and event.fin:
            self.handle_message(bytes(event.data))
        else:  # Senders fragment no message, and await the first status. This ends the connection.
            super().handle_bytes(event)
