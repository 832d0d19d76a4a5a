"""An MQTT 3.1.1 client for QoS 0, which reads all pending messages in one event loop iteration.

aiomqtt takes several iterations for each, so a busy node would fall behind (journal/broker-accounting.md).
"""

import asyncio
import io
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, closing

from paho.mqtt.enums import MessageType
from paho.mqtt.properties import VariableByteIntegers

KEEP_ALIVE_S = 30  # The caller must send a packet at least this often.
_PROTOCOL = b"\0\4MQTT\4"
_CLEAN_SESSION, _HAS_PASSWORD, _HAS_USERNAME = 0x02, 0x40, 0x80
_SUBSCRIPTION_FLAGS = 0x02
_MAX_PACKET_ID = 0xFFFF


async def read_packet(reader: asyncio.StreamReader) -> tuple[int, io.BytesIO]:
    header = await reader.readexactly(2)
    while header[-1] & 0x80:  # The high bit means that the length field continues.
        header += await reader.readexactly(1)
    body_bytes, _ = VariableByteIntegers.decode(header[1:])  # type: ignore[no-untyped-call]
    return header[0] & 0xF0, io.BytesIO(await reader.readexactly(body_bytes))


def write_packet(writer: asyncio.StreamWriter, first_byte: int, body: bytes) -> None:
    length = VariableByteIntegers.encode(len(body))  # type: ignore[no-untyped-call]
    writer.write(bytes([first_byte]) + length + body)


def read_field(body: io.BytesIO) -> bytes:
    return body.read(int.from_bytes(body.read(2)))


def encode_field(value: bytes) -> bytes:
    return len(value).to_bytes(2) + value


class MqttClient:
    """No method waits for an acknowledgement, so a refused subscription only delivers no messages."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader = reader
        self._writer = writer
        self._packet_id = 0

    def subscribe_topics(self, *topics: bytes) -> None:
        self._send_filters(MessageType.SUBSCRIBE, [encode_field(topic) + b"\0" for topic in topics])

    def unsubscribe_topics(self, *topics: bytes) -> None:
        self._send_filters(MessageType.UNSUBSCRIBE, [encode_field(topic) for topic in topics])

    def publish_message(self, topic: bytes, payload: bytes) -> None:
        write_packet(self._writer, MessageType.PUBLISH, encode_field(topic) + payload)

    async def read_message(self) -> tuple[bytes, bytes]:
        """Return the topic and the payload. Raise OSError or EOFError once the connection has ended."""
        while True:
            packet_type, body = await read_packet(self._reader)
            if packet_type == MessageType.PUBLISH:
                return read_field(body), body.read()

    def _send_filters(self, packet_type: MessageType, filters: list[bytes]) -> None:
        self._packet_id = self._packet_id % _MAX_PACKET_ID + 1
        body = self._packet_id.to_bytes(2) + b"".join(filters)
        write_packet(self._writer, packet_type | _SUBSCRIPTION_FLAGS, body)


@asynccontextmanager
async def connect_client(
    host: str, port: int, uses_tls: bool, username: str | None, password: str | None, timeout_s: float
) -> AsyncIterator[MqttClient]:
    """Raise OSError or EOFError unless the broker accepts the connection."""
    async with asyncio.timeout(timeout_s):
        reader, writer = await asyncio.open_connection(host, port, ssl=uses_tls)
    with closing(writer):
        flags, fields = _CLEAN_SESSION, encode_field(b"")  # The broker assigns the client id.
        for flag, value in (_HAS_USERNAME, username), (_HAS_PASSWORD, password):
            if value is not None:
                flags |= flag
                fields += encode_field(value.encode())
        options = bytes([flags]) + KEEP_ALIVE_S.to_bytes(2)
        write_packet(writer, MessageType.CONNECT, _PROTOCOL + options + fields)
        async with asyncio.timeout(timeout_s):
            packet_type, body = await read_packet(reader)
        if packet_type != MessageType.CONNACK or body.read()[1:] != b"\0":
            raise ConnectionRefusedError("the broker refuses the connection, the user name or the password")
        yield MqttClient(reader, writer)
