"""The gateway's side of the Semtech UDP packet forwarder protocol, version 2.

Each gateway has its own socket, because a downlink datagram does not name its gateway. A Class A downlink is
timed a whole number of seconds after its uplink's microsecond timestamp, which identifies that uplink. A
multicast frame has a GPS time, or else a timestamp that matches no uplink.
"""

import asyncio
import base64
import contextlib
import itertools
import math
import struct
import time
from collections.abc import AsyncIterator, Callable
from enum import IntEnum
from typing import Annotated, Literal, NamedTuple, cast

import msgspec

from cuesta.integrations.errors import NetworkServerUnavailableError
from cuesta.lorawan.airtime import DataRate
from cuesta.lorawan.regions import Channel

CONNECT_TIMEOUT_S = 12.0  # This allows three keep-alive datagrams.
_KEEP_ALIVE_INTERVAL_S = 5.0  # The reference forwarder uses the same interval.
_STATISTICS_INTERVAL_S = 30.0
_MAX_WINDOW_DELAY_S = 16  # The time of RX2 after the longest RX1 delay.
_TICKS_PER_SECOND = 1_000_000
_TIMESTAMP_MODULUS = 1 << 32
_PROTOCOL_VERSION = 2
_HEADER = struct.Struct(">BHB")  # The fields are the version, the token and the type.


class _Type(IntEnum):
    PUSH_DATA = 0
    PULL_DATA = 2
    PULL_RESP = 3
    PULL_ACK = 4
    TX_ACK = 5


class _TransmitPacket(msgspec.Struct):
    freq: float
    datr: Annotated[str, msgspec.Meta(pattern=r"\ASF([7-9]|1[0-2])BW(125|250|500)\Z")]
    # The limit is 255 bytes in base64, with optional padding.
    data: Annotated[str, msgspec.Meta(max_length=340)]
    tmst: int = 0
    tmms: int | None = None  # GPS time in milliseconds.


class _PullResponse(msgspec.Struct):
    txpk: _TransmitPacket


class DownlinkRequest(NamedTuple):
    delay_s: int  # The delay is measured from the end of the uplink.
    channel: Channel
    frame: bytes


class TimedRequest(NamedTuple):
    """A downlink that answers no uplink."""

    start_s: float  # This time is on the gateway's clock.
    channel: Channel
    frame: bytes


# "NONE" means no error.
TransmitStatus = Literal["NONE", "TOO_LATE", "COLLISION_PACKET", "TX_FREQ", "GPS_UNLOCKED"]
DownlinkHandler = Callable[[DownlinkRequest], TransmitStatus]


class ReceivedPacket(NamedTuple):
    end_s: float  # This time is on the gateway's clock, which must advance in real time.
    channel: Channel
    rssi_dbm: int
    snr_db: float
    frame: bytes


class PacketForwarder(asyncio.DatagramProtocol):
    _transport: asyncio.DatagramTransport

    def __init__(self, eui: str) -> None:
        self.is_online = True
        self.connected = asyncio.Event()
        self.gps_origin_s: float | None = None  # The GPS time at which the gateway's clock showed 0.
        self.handle_timed_request: Callable[[TimedRequest], TransmitStatus] = lambda request: "TOO_LATE"
        self._last_uplink_s = 0.0
        self._eui = bytes.fromhex(eui)
        self._tokens = itertools.count()
        self._handlers: dict[int, DownlinkHandler] = {}  # The key is the timestamp of a recent uplink.

    def forward_uplink(self, packet: ReceivedPacket, handle_downlink: DownlinkHandler) -> None:
        """Send `packet` to the server. `handle_downlink` receives each downlink that answers it."""
        timestamp = round(packet.end_s * _TICKS_PER_SECOND) % _TIMESTAMP_MODULUS
        self._last_uplink_s = packet.end_s
        self._handlers[timestamp] = handle_downlink
        asyncio.get_running_loop().call_later(_MAX_WINDOW_DELAY_S, self._handlers.pop, timestamp, None)
        frequency_hz, data_rate = packet.channel
        fields = {
            "tmst": timestamp,
            "freq": frequency_hz / 1e6,
            "chan": 0,
            "rfch": 0,
            "stat": 1,
            "modu": "LORA",
            "datr": f"SF{data_rate.spreading_factor}BW{data_rate.bandwidth_hz // 1000}",
            "codr": "4/5",
            "rssi": packet.rssi_dbm,
            "lsnr": packet.snr_db,
            "size": len(packet.frame),
            "data": packet.frame,
        }
        if self.gps_origin_s is not None:
            fields["tmms"] = round(1000 * (self.gps_origin_s + packet.end_s))
        self._send_datagram(_Type.PUSH_DATA, next(self._tokens), msgspec.json.encode({"rxpk": [fields]}))

    async def send_keep_alives(self) -> None:
        while True:
            self._send_datagram(_Type.PULL_DATA, next(self._tokens))
            await asyncio.sleep(_KEEP_ALIVE_INTERVAL_S)

    async def send_statistics(self) -> None:
        """They have no counts, because the servers count the frames that they forward."""
        while True:
            await asyncio.sleep(_STATISTICS_INTERVAL_S)
            fields = {"time": time.strftime("%Y-%m-%d %H:%M:%S GMT", time.gmtime())}
            self._send_datagram(_Type.PUSH_DATA, next(self._tokens), msgspec.json.encode({"stat": fields}))

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.DatagramTransport, transport)

    def datagram_received(self, data: bytes, addr: object) -> None:
        if len(data) < _HEADER.size or not self.is_online:
            return
        _, token, packet_type = _HEADER.unpack_from(data)
        if packet_type == _Type.PULL_ACK:
            self.connected.set()
        elif packet_type == _Type.PULL_RESP:
            try:
                packet = msgspec.json.decode(data[_HEADER.size :], type=_PullResponse).txpk
                frame = base64.b64decode(packet.data + "==")
            except ValueError:
                return  # The reference forwarder also drops a malformed request without an acknowledgement.
            status = self._dispatch_downlink(packet, frame)
            self._send_datagram(_Type.TX_ACK, token, msgspec.json.encode({"txpk_ack": {"error": status}}))

    def _dispatch_downlink(self, packet: _TransmitPacket, frame: bytes) -> TransmitStatus:
        spreading_factor, bandwidth_khz = map(int, packet.datr.removeprefix("SF").split("BW"))
        channel = Channel(round(packet.freq * 1e6), DataRate(spreading_factor, 1000 * bandwidth_khz))
        if packet.tmms is not None:
            if self.gps_origin_s is None:
                return "GPS_UNLOCKED"
            return self.handle_timed_request(
                TimedRequest(packet.tmms / 1000 - self.gps_origin_s, channel, frame)
            )
        for delay_s in range(1, _MAX_WINDOW_DELAY_S + 1):
            if handler := self._handlers.get(
                (packet.tmst - delay_s * _TICKS_PER_SECOND) % _TIMESTAMP_MODULUS
            ):
                return handler(DownlinkRequest(delay_s, channel, frame))
        period_s = _TIMESTAMP_MODULUS / _TICKS_PER_SECOND
        elapsed_s = math.remainder(packet.tmst / _TICKS_PER_SECOND - self._last_uplink_s, period_s)
        return self.handle_timed_request(TimedRequest(self._last_uplink_s + elapsed_s, channel, frame))

    def _send_datagram(self, packet_type: _Type, token: int, body: bytes = b"") -> None:
        if self.is_online:
            self._transport.sendto(
                _HEADER.pack(_PROTOCOL_VERSION, token & 0xFFFF, packet_type) + self._eui + body
            )


@contextlib.asynccontextmanager
async def connect_forwarder(eui: str, address: tuple[str, int]) -> AsyncIterator[PacketForwarder]:
    """Yield the forwarder of gateway `eui` once the server at `address` has acknowledged it."""
    loop = asyncio.get_running_loop()
    with contextlib.ExitStack() as stack:
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                transport, forwarder = await loop.create_datagram_endpoint(
                    lambda: PacketForwarder(eui), remote_addr=address
                )
                stack.callback(transport.close)
                stack.callback(loop.create_task(forwarder.send_keep_alives()).cancel)
                stack.callback(loop.create_task(forwarder.send_statistics()).cancel)
                await forwarder.connected.wait()
        except OSError as error:
            cause = str(error) or f"no PULL_ACK within {CONNECT_TIMEOUT_S:g} s"
            raise NetworkServerUnavailableError(
                f"cannot reach UDP port {address[1]} of {address[0]}: {cause}"
            ) from None
        yield forwarder
