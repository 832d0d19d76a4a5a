"""Unary gRPC calls with small messages, at a third of the CPU time of grpcio (journal/http-clients.md).

The calls of one event loop iteration share one write. A call is repeated only if the server states that it
has not run it, as a proxy does when it closes an old connection.
"""

import asyncio
import time
from collections import deque
from functools import cache, lru_cache
from urllib.parse import unquote

import hpack

from cuesta.network.http2 import Exchange, Http2Connection
from cuesta.network.origin import DEADLINE_CHECK_INTERVAL_S, Origin

MAX_ATTEMPT_COUNT = 3
_MESSAGE_PREFIX_BYTES = 5  # The prefix is a compression flag, which is 0, and the length.
_EMPTY_HEADER_TABLE = b"\x20"  # An HPACK dynamic table size update to 0.
_UNKNOWN = 2
# This maps a proxy's HTTP status to a gRPC code as in gRPC's http-grpc-status-mapping.md, except that 429 is
# RESOURCE_EXHAUSTED.
_CODES_BY_HTTP_STATUS = {"401": 16, "403": 7, "404": 12, "429": 8, "502": 14, "503": 14, "504": 14}


class GrpcError(Exception):
    def __init__(self, code: int, details: str) -> None:
        super().__init__(details)
        self.code = code


@lru_cache(maxsize=64)
def _decode_headers(block: bytes) -> dict[str, str]:
    try:
        return {str(name): str(value) for name, value in hpack.Decoder().decode(block)}
    except hpack.HPACKError as error:
        raise ConnectionError(f"the response has invalid headers: {error}") from None


def _read_response(exchange: Exchange) -> bytes:
    blocks = exchange.header_blocks or [b""]
    trailers = _decode_headers(blocks[-1])
    status = trailers.get("grpc-status", "")
    if status == "0":
        return exchange.body[_MESSAGE_PREFIX_BYTES:]
    if status.isdecimal():
        raise GrpcError(int(status), unquote(trailers.get("grpc-message", "")))
    http_status = _decode_headers(blocks[0]).get(":status", "")
    raise GrpcError(_CODES_BY_HTTP_STATUS.get(http_status, _UNKNOWN), f"HTTP status {http_status}, not gRPC")


class GrpcClient:
    """Connects on first use, with TLS if `url` is https. Every call has `token` as its bearer token.

    While calls are unanswered, the socket is read only every `read_delay_s`, so that they share a wake-up.
    """

    def __init__(self, url: str, token: str, timeout_s: float, read_delay_s: float = 0.0) -> None:
        self._read_delay_s = read_delay_s
        self._origin = Origin(url, alpn_protocol="h2")
        self._token = token
        self._timeout_s = timeout_s
        self._get_headers = cache(self._encode_headers)
        self._waiting: deque[Exchange] = deque()
        # New calls use the last connection. The others only finish their calls.
        self._connections: list[Http2Connection] = []
        self._connect_task: asyncio.Task[None] | None = None
        self._timer: asyncio.TimerHandle | None = None

    def call(self, method_path: str, message: bytes) -> asyncio.Future[bytes]:
        """Return the future response message. It raises GrpcError for its status, or OSError without one."""
        future: asyncio.Future[bytes] = asyncio.Future()
        body = len(message).to_bytes(_MESSAGE_PREFIX_BYTES) + message
        deadline = time.monotonic() + self._timeout_s
        exchange = Exchange(self._get_headers(method_path), body, deadline, future, _read_response)
        if not self._waiting:
            future.get_loop().call_soon(self._send_waiting, [])
        if self._timer is None:
            self._timer = future.get_loop().call_later(DEADLINE_CHECK_INTERVAL_S, self._check_deadlines)
        self._waiting.append(exchange)
        return future

    def close(self) -> None:
        self._fail_waiting(ConnectionError("the client was closed"))
        if self._connect_task:
            self._connect_task.cancel()
        for connection in self._connections:
            connection.transport.abort()

    def _encode_headers(self, method_path: str) -> bytes:
        headers = {
            ":method": "POST",
            ":scheme": self._origin.scheme,
            ":authority": self._origin.authority,
            ":path": method_path,
            "te": "trailers",
            "content-type": "application/grpc",
            "grpc-timeout": f"{round(1000 * self._timeout_s)}m",
            "authorization": f"Bearer {self._token}",
        }
        fields = [hpack.NeverIndexedHeaderTuple(*header) for header in headers.items()]
        return _EMPTY_HEADER_TABLE + hpack.Encoder().encode(fields, huffman=False)

    def _send_waiting(self, refused: list[Exchange]) -> None:
        for exchange in reversed(refused):
            if exchange.attempt_count < MAX_ATTEMPT_COUNT:
                self._waiting.appendleft(exchange)
            else:
                exchange.finish(ConnectionError("the server refused the stream"))
        if self._waiting and not self._connect_task:
            self._write_waiting()
        if self._read_delay_s and self._connections and self._connections[-1].exchanges:
            self._connections[-1].pause_reading(self._read_delay_s)

    def _write_waiting(self) -> None:
        connection = self._connections[-1] if self._connections else None
        if connection is None or not connection.is_usable or connection.transport.is_closing():
            self._connect_task = asyncio.create_task(self._connect())
            return
        output = []
        while self._waiting and (frames := connection.start_exchange(self._waiting[0])):
            self._waiting.popleft()
            output.append(frames)
        connection.transport.write(b"".join(output))

    async def _connect(self) -> None:
        try:
            connection = await self._origin.connect(
                lambda: Http2Connection(self._send_waiting), self._timeout_s
            )
            self._connections.append(connection)
            await connection.handshake_ended.wait()
            if not connection.is_usable:
                raise ConnectionError("the server did not accept an HTTP/2 connection")
        except OSError as error:
            self._fail_waiting(error)
        self._connect_task = None
        self._send_waiting([])

    def _fail_waiting(self, error: OSError) -> None:
        while self._waiting:
            self._waiting.popleft().finish(error)

    def _check_deadlines(self) -> None:
        now = time.monotonic()
        is_stalled = False
        while self._waiting and self._waiting[0].deadline < now:
            self._waiting.popleft().finish(TimeoutError("timed out"))
            is_stalled = True
        for connection in list(self._connections):
            connection.expire_exchanges(now)
            if not connection.exchanges and (is_stalled or not connection.is_usable):
                connection.transport.abort()
                self._connections.remove(connection)
        self._timer = None
        if self._waiting or any(connection.exchanges for connection in self._connections):
            self._timer = asyncio.get_running_loop().call_later(
                DEADLINE_CHECK_INTERVAL_S, self._check_deadlines
            )
