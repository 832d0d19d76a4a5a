"""Serves the gateways' side of ChirpStack's MQTT broker: downlink commands in, acknowledgements out.

It speaks the part of MQTT 3.1.1 that a client needs to publish and subscribe at QoS 0, without wildcards.
"""

import asyncio
import contextlib
import hmac
from collections import defaultdict
from collections.abc import AsyncIterator
from urllib.parse import quote

from chirpstack_api import gw
from google.protobuf.message import DecodeError
from paho.mqtt.enums import ConnackCode, MessageType

from cuesta.cluster.network.ports import LOOPBACK_HOST
from cuesta.lorawan.airtime import DataRate
from cuesta.lorawan.gps_time import convert_gps_to_unix_s
from cuesta.lorawan.regions import Channel
from cuesta.network.mqtt import encode_field, read_field, read_packet, write_packet
from cuesta.simulator.run.queue_api import MulticastHandler
from cuesta.simulator.world.messages import MulticastRequest

_CONNECT_OPTION_BYTES = 4  # The options are the protocol level, the flags and the keep-alive interval.
_PACKET_ID_BYTES = 2
_TOPIC_PREFIX = "simulated"


class Subscriptions(defaultdict[bytes, set[asyncio.StreamWriter]]):
    """The broker's clients, by topic."""

    def __init__(self) -> None:
        super().__init__(set)

    def publish_message(self, topic: bytes, payload: bytes) -> None:
        for writer in self.get(topic, ()):
            write_packet(writer, MessageType.PUBLISH, encode_field(topic) + payload)

    def publish_gateway_message(self, gateway_id: str, suffix: str, payload: bytes) -> None:
        self.publish_message(f"{_TOPIC_PREFIX}/gateway/{gateway_id}/{suffix}".encode(), payload)


@contextlib.asynccontextmanager
async def serve_gateway_broker(
    password: str,
    handle_request: MulticastHandler,
    port: int = 0,
    host: str = LOOPBACK_HOST,
    subscriptions: Subscriptions | None = None,
) -> AsyncIterator[str]:
    """Serve holders of `password`, and yield a broker URL that contains it. Port 0 selects a free port."""
    writers: set[asyncio.StreamWriter] = set()
    topics = Subscriptions() if subscriptions is None else subscriptions

    async def serve_client(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        writers.add(writer)
        with contextlib.closing(writer), contextlib.suppress(ConnectionError, EOFError, DecodeError):
            if await _authenticate_client(reader, writer, password):
                await _answer_packets(reader, writer, handle_request, topics)
        for members in writers, *topics.values():
            members.discard(writer)

    server = await asyncio.start_server(serve_client, host, port)
    try:
        yield format_broker_url(password, host, server.sockets[0].getsockname()[1])
    finally:
        server.close()
        for writer in writers:
            writer.close()


def get_broker_address(queue_address: tuple[str, int]) -> tuple[str, int]:
    host, port = queue_address
    return host, port and port + 1


def format_broker_url(password: str, host: str, port: int) -> str:
    return f"mqtt://cuesta:{quote(password, safe='')}@{host}:{port}/{_TOPIC_PREFIX}"


async def _authenticate_client(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, password: str
) -> bool:
    packet_type, body = await read_packet(reader)
    read_field(body)  # This skips the protocol name.
    body.read(_CONNECT_OPTION_BYTES)
    _client_id, _username, supplied_password = read_field(body), read_field(body), read_field(body)
    is_valid = packet_type == MessageType.CONNECT and hmac.compare_digest(
        supplied_password, password.encode()
    )
    code = ConnackCode.CONNACK_ACCEPTED if is_valid else ConnackCode.CONNACK_REFUSED_NOT_AUTHORIZED
    write_packet(writer, MessageType.CONNACK, bytes([0, code]))
    return is_valid


async def _answer_packets(
    reader: asyncio.StreamReader,
    writer: asyncio.StreamWriter,
    handle_request: MulticastHandler,
    topics: Subscriptions,
) -> None:
    while True:
        packet_type, body = await read_packet(reader)
        if packet_type == MessageType.PUBLISH:
            topic, payload = read_field(body), body.read()
            topics.publish_message(topic, payload)
            if payload and (acknowledgement := _execute_command(payload, handle_request)):
                topics.publish_message(topic.removesuffix(b"command/down") + b"event/ack", acknowledgement)
        elif packet_type == MessageType.SUBSCRIBE:
            reply = body.read(_PACKET_ID_BYTES)
            while topic := read_field(body):
                topics[topic].add(writer)
                reply += body.read(1)  # The requested QoS is granted.
            write_packet(writer, MessageType.SUBACK, reply)
        elif packet_type == MessageType.UNSUBSCRIBE:
            write_packet(writer, MessageType.UNSUBACK, body.read(_PACKET_ID_BYTES))
            while topic := read_field(body):
                topics[topic].discard(writer)
        elif packet_type == MessageType.PINGREQ:
            write_packet(writer, MessageType.PINGRESP, b"")
        else:
            return


def _execute_command(payload: bytes, handle_request: MulticastHandler) -> bytes | None:
    """Return the gateway's acknowledgement, or None if it does not answer."""
    command = gw.DownlinkFrame.FromString(payload)
    item = command.items[0]
    lora = item.tx_info.modulation.lora
    gps_time_s = item.tx_info.timing.gps_epoch.time_since_gps_epoch.ToMilliseconds() / 1000
    request = MulticastRequest(
        phy_payload=item.phy_payload,
        channel=Channel(item.tx_info.frequency, DataRate(lora.spreading_factor, lora.bandwidth)),
        transmit_at=convert_gps_to_unix_s(gps_time_s),
        gateway_ids=(command.gateway_id,),
        context=item.tx_info.context if item.tx_info.timing.HasField("delay") else b"",
        delay_s=item.tx_info.timing.delay.delay.ToSeconds(),
    )
    items = [{"status": status} for status in handle_request(request).gateway_statuses]
    acknowledgement = gw.DownlinkTxAck(
        gateway_id=command.gateway_id, downlink_id=command.downlink_id, items=items
    )
    return acknowledgement.SerializeToString() if items else None
