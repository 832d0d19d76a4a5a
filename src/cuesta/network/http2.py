"""One HTTP/2 client connection (RFC 9113), for requests of up to 16 KiB and responses of up to 64 KiB.

It disables the dynamic header table in both directions. A header block then means the same on every stream,
so callers can encode one once, and decode only those that they need.
"""

import asyncio
import struct
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import cast

_MAX_FRAME_BYTES = 16_384
_FRAME_HEAD = struct.Struct("!IBI")  # The fields are the length with the type, the flags and the stream id.
_SETTING = struct.Struct("!HI")
_DATA, _HEADERS, _RST_STREAM, _CONTINUATION = 0, 1, 3, 9
_SETTINGS, _PING, _GOAWAY, _WINDOW_UPDATE = 4, 6, 7, 8
_END_STREAM, _ACK, _END_HEADERS, _PADDED, _PRIORITY = 0x1, 0x1, 0x4, 0x8, 0x20
_HEADER_TABLE_SIZE, _ENABLE_PUSH, _MAX_CONCURRENT_STREAMS, _INITIAL_WINDOW_SIZE = 1, 2, 3, 4
_REFUSED_STREAM, _CANCEL = 7, 8
_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
_PRIORITY_BYTES = 5
_DEFAULT_WINDOW_BYTES = 65_535
_RECEIVE_WINDOW_STEP_BYTES = 2**24
_MAX_STREAM_ID = 2**31 - 1


@dataclass(slots=True, eq=False)
class Exchange:
    """A request and its response. `future` gets the outcome of `read_response`, or raises an OSError."""

    request_headers: bytes
    request_body: bytes
    deadline: float
    future: "asyncio.Future[bytes]"
    read_response: Callable[["Exchange"], bytes]
    header_blocks: list[bytes] = field(default_factory=list)
    body: bytes = b""
    sent_at: float = 0.0
    attempt_count: int = 0

    def finish(self, error: OSError | None) -> None:
        if self.future.done():
            return
        if error:
            self.future.set_exception(error)
            return
        try:
            self.future.set_result(self.read_response(self))
        except Exception as read_error:
            self.future.set_exception(read_error)


def _encode_frame(frame_type: int, flags: int, stream_id: int, payload: bytes) -> bytes:
    return _FRAME_HEAD.pack(len(payload) << 8 | frame_type, flags, stream_id) + payload


class Http2Connection(asyncio.Protocol):
    """Calls `on_change` when its capacity may have changed, with the requests that the server did not run."""

    def __init__(self, on_change: Callable[[list[Exchange]], None]) -> None:
        self.is_usable = True
        # Set when the server's settings arrive or the connection ends.
        self.handshake_ended = asyncio.Event()
        self.exchanges: dict[int, Exchange] = {}  # The key is the stream id.
        self._on_change = on_change
        self._refused: list[Exchange] = []
        self._buffer = b""
        self._next_stream_id = 1
        self._settings = {
            _MAX_CONCURRENT_STREAMS: _MAX_STREAM_ID,
            _INITIAL_WINDOW_SIZE: _DEFAULT_WINDOW_BYTES,
        }
        self._is_last_header_block = False
        self._is_reading = True
        self._send_window_bytes = self._receive_window_bytes = _DEFAULT_WINDOW_BYTES
        self._received_at = 0.0

    def start_exchange(self, exchange: Exchange) -> bytes | None:
        """Return the frames that the caller must write, or None if the server has no capacity for them."""
        stream_id = self._next_stream_id
        size = len(exchange.request_body)
        if not (
            self.is_usable
            and len(self.exchanges) < self._settings[_MAX_CONCURRENT_STREAMS]
            and size <= min(self._send_window_bytes, self._settings[_INITIAL_WINDOW_SIZE])
        ):
            return None
        self._send_window_bytes -= size
        self._next_stream_id += 2
        self.is_usable = self._next_stream_id < _MAX_STREAM_ID
        self.exchanges[stream_id] = exchange
        exchange.sent_at = time.monotonic()
        exchange.attempt_count += 1
        headers = _encode_frame(_HEADERS, _END_HEADERS, stream_id, exchange.request_headers)
        return headers + _encode_frame(_DATA, _END_STREAM, stream_id, exchange.request_body)

    def pause_reading(self, duration_s: float) -> None:
        def resume_reading() -> None:
            self._is_reading = True
            if not self.transport.is_closing():
                self.transport.resume_reading()

        if self._is_reading and not self.transport.is_closing():
            self._is_reading = False
            self.transport.pause_reading()
            asyncio.get_running_loop().call_later(duration_s, resume_reading)

    def expire_exchanges(self, now: float) -> None:
        """Cancel late requests. If the server has been silent since one of them, retire the connection."""
        for stream_id in [key for key, exchange in self.exchanges.items() if exchange.deadline < now]:
            exchange = self.exchanges.pop(stream_id)
            exchange.finish(TimeoutError("timed out"))
            self._write_frame(_RST_STREAM, 0, stream_id, _CANCEL.to_bytes(4))
            self.is_usable &= self._received_at > exchange.sent_at

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        settings = _SETTING.pack(_HEADER_TABLE_SIZE, 0) + _SETTING.pack(_ENABLE_PUSH, 0)
        self.transport.write(_PREFACE + _encode_frame(_SETTINGS, 0, 0, settings))

    def connection_lost(self, error: Exception | None) -> None:
        self.is_usable = False
        self.handshake_ended.set()
        while self.exchanges:
            self.exchanges.popitem()[1].finish(ConnectionError(str(error or "the connection was closed")))
        self._on_change([])

    def data_received(self, data: bytes) -> None:
        self._received_at = time.monotonic()
        data = self._buffer + data
        start = 0
        while (payload_start := start + _FRAME_HEAD.size) <= len(data):
            length_and_type, flags, stream_id = _FRAME_HEAD.unpack_from(data, start)
            length, frame_type = length_and_type >> 8, length_and_type & 0xFF
            if length > _MAX_FRAME_BYTES:  # This happens, for example, at the start of an HTTP/1.1 response.
                self.transport.abort()
                return
            if payload_start + length > len(data):
                break
            start = payload_start + length
            if stream_id:
                self._handle_stream_frame(frame_type, flags, stream_id, data[payload_start:start])
            else:
                self._handle_connection_frame(frame_type, flags, data[payload_start:start])
        self._buffer = data[start:]
        refused = self._refused
        self._refused = []
        self._on_change(refused)

    def _handle_stream_frame(self, frame_type: int, flags: int, stream_id: int, payload: bytes) -> None:
        if frame_type == _DATA:
            self._consume_receive_window(len(payload))
        exchange = self.exchanges.get(stream_id)
        if exchange is None:
            return
        if flags & _PADDED and frame_type in (_DATA, _HEADERS):
            payload = payload[1 : len(payload) - payload[0]]
        is_complete = False
        if frame_type == _DATA:
            exchange.body += payload
            is_complete = bool(flags & _END_STREAM)
        elif frame_type in (_HEADERS, _CONTINUATION):
            if frame_type == _HEADERS:
                exchange.header_blocks.append(payload[_PRIORITY_BYTES:] if flags & _PRIORITY else payload)
                self._is_last_header_block = bool(flags & _END_STREAM)
            else:
                exchange.header_blocks[-1] += payload
            is_complete = self._is_last_header_block and bool(flags & _END_HEADERS)
        elif frame_type == _RST_STREAM:
            del self.exchanges[stream_id]
            if (code := int.from_bytes(payload)) == _REFUSED_STREAM:
                self._refused.append(exchange)
            else:
                exchange.finish(ConnectionError(f"the server reset the stream with error code {code}"))
        if is_complete:
            self.exchanges.pop(stream_id).finish(None)

    def _handle_connection_frame(self, frame_type: int, flags: int, payload: bytes) -> None:
        if frame_type == _WINDOW_UPDATE:
            self._send_window_bytes += int.from_bytes(payload) & _MAX_STREAM_ID
        elif frame_type == _PING and not flags & _ACK:
            self._write_frame(_PING, _ACK, 0, payload)
        elif frame_type == _SETTINGS and not flags & _ACK:
            self.handshake_ended.set()
            self._settings.update(_SETTING.iter_unpack(payload))
            self._write_frame(_SETTINGS, _ACK, 0, b"")
        elif frame_type == _GOAWAY:
            self.is_usable = False
            last_stream_id = int.from_bytes(payload[:4]) & _MAX_STREAM_ID
            self._refused += map(self.exchanges.pop, [key for key in self.exchanges if key > last_stream_id])

    def _consume_receive_window(self, byte_count: int) -> None:
        self._receive_window_bytes -= byte_count
        if self._receive_window_bytes < _RECEIVE_WINDOW_STEP_BYTES:
            self._receive_window_bytes += _RECEIVE_WINDOW_STEP_BYTES
            self._write_frame(_WINDOW_UPDATE, 0, 0, _RECEIVE_WINDOW_STEP_BYTES.to_bytes(4))

    def _write_frame(self, frame_type: int, flags: int, stream_id: int, payload: bytes) -> None:
        if not self.transport.is_closing():
            self.transport.write(_encode_frame(frame_type, flags, stream_id, payload))
