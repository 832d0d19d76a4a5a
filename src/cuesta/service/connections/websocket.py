"""A WebSocket client with callbacks. The library's own client costs two task switches for each message."""

import asyncio
from collections.abc import Callable
from typing import cast

from websockets.client import ClientProtocol
from websockets.frames import Frame, Opcode
from websockets.protocol import State
from websockets.uri import WebSocketURI

from cuesta.service.connections.messages import MAX_MESSAGE_BYTES


class WebSocketClient(asyncio.Protocol):
    """`failure` gets the exception that ends the connection, also one that `handle_message` raises."""

    def __init__(self, uri: WebSocketURI, token: str, handle_message: Callable[[bytes], None]) -> None:
        self.failure: asyncio.Future[Exception] = asyncio.Future()
        self._handle_message = handle_message
        self._protocol = ClientProtocol(uri, max_size=MAX_MESSAGE_BYTES)
        request = self._protocol.connect()
        request.headers["Authorization"] = f"Bearer {token}"
        self._protocol.send_request(request)

    @property
    def is_open(self) -> bool:
        return self._protocol.state is State.OPEN and not self._transport.is_closing()

    def send_message(self, data: bytes) -> None:
        self._protocol.send_binary(data)
        self._write_output()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._write_output()

    def connection_lost(self, error: Exception | None) -> None:
        self._fail(error or EOFError("the connection was closed"))

    def data_received(self, data: bytes) -> None:
        protocol = self._protocol
        protocol.receive_data(data)
        self._write_output()  # This answers a ping or a close frame.
        try:
            for event in protocol.events_received():
                if isinstance(event, Frame) and event.opcode is Opcode.BINARY:  # Nodes fragment no message.
                    self._handle_message(bytes(event.data))
        except Exception as error:
            self._fail(error)
        if protocol_error := protocol.handshake_exc or protocol.parser_exc:
            self._fail(protocol_error)
        elif protocol.close_rcvd:
            self._fail(EOFError("the node has closed the connection"))

    def _write_output(self) -> None:
        for data in self._protocol.data_to_send():
            self._transport.write(data)

    def _fail(self, error: Exception) -> None:
        if not self.failure.done():
            self.failure.set_result(error)
