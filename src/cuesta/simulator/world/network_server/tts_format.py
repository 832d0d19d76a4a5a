"""The JSON of The Things Stack v3: `ApplicationUp` webhooks out, downlink queue requests in.

As on the real server, a field with a zero value is omitted.
"""

import re
import zlib
from datetime import UTC, datetime
from functools import cache
from typing import Annotated, Literal

import msgspec
from google.protobuf.timestamp_pb2 import Timestamp
from msgspec import Meta, Struct

from cuesta.integrations.tts.gateway_timing import UplinkToken
from cuesta.lorawan.duty_cycle import Priority
from cuesta.lorawan.regions import Channel
from cuesta.simulator.world.air import GatewayReception, UplinkSignal
from cuesta.simulator.world.context import CellContext
from cuesta.simulator.world.messages import EventType, QueueItem, QueueRequest
from cuesta.simulator.world.network_server.base import EncodedEvent
from cuesta.simulator.world.network_server.frames import DataFrame
from cuesta.simulator.world.network_server.session import Session
from cuesta.simulator.world.network_server.tts_messages import (
    DEVICE_ID_PREFIX,
    Device,
    RxMetadata,
    build_session_key_id,
    encode_message,
    encode_uplinks,
)

FailureName = Literal[
    "application_downlink_too_long", "transmission", "absolute_time", "fixed_paths", "downlink_expired"
]

_PATH_CONSTRAINTS = {
    "prefer_other": "DOWNLINK_PATH_CONSTRAINT_PREFER_OTHER",
    "receive_only": "DOWNLINK_PATH_CONSTRAINT_NEVER",
}


class _Downlink(Struct, omit_defaults=True, gc=False):
    f_port: Annotated[int, Meta(ge=1, le=223)]
    frm_payload: bytes = b""
    priority: Priority = "LOWEST"
    f_cnt: int = 0
    correlation_ids: tuple[str, ...] = ()


class _QueueRequestBody(Struct):
    downlinks: tuple[_Downlink, ...] = ()


_decode_queue_request = msgspec.json.Decoder(_QueueRequestBody).decode


def parse_queue_request(device_id: str, operation: str, body: bytes) -> QueueRequest:
    """Parse a request to `down`, `down/push` or `down/replace`. Raise ValueError if `body` is invalid."""
    items = [
        QueueItem(item.f_port, item.frm_payload, item.priority, correlation_ids=item.correlation_ids)
        for item in _decode_queue_request(body or b"{}").downlinks
    ]
    return QueueRequest(device_id.removeprefix(DEVICE_ID_PREFIX).upper(), items, operation == "replace")


def encode_queue(queue: tuple[QueueItem, ...]) -> bytes:
    return msgspec.json.encode({"downlinks": list(map(_build_downlink, queue))} if queue else {})


class TtsEncoder:
    def __init__(self, context: CellContext) -> None:
        self._events = context.events
        self._epoch = context.epoch
        self._get_server_time = context.get_server_time
        self._get_arrival_time = context.get_arrival_time
        self._random_generator = context.create_stream("identifiers")
        self._locations = [
            msgspec.Raw(msgspec.json.encode(item)) for item in context.list_gateway_locations()
        ]

    def encode_uplink(
        self, session: Session, frame: DataFrame, signal: UplinkSignal, receptions: list[GatewayReception]
    ) -> EncodedEvent:
        end_time = self._epoch + signal.end_s
        rx_metadata = [_build_rx_metadata(reception, self._locations, end_time) for reception in receptions]
        for metadata, reception in zip(rx_metadata, receptions, strict=True):
            if reception.backhaul_delay_s is not None:
                arrived_at = self._get_server_time(signal.end_s + reception.backhaul_delay_s)
                _add_token(metadata, reception, signal.end_s, arrived_at)
        [body] = encode_uplinks(
            identify_device(session),
            frame,
            Channel(signal.frequency_hz, signal.data_rate),
            self._get_arrival_time(signal.end_s),
            signal.end_s - signal.start_s,
            [rx_metadata],
        )
        return EncodedEvent("uplink", body)

    def encode_join_accept(self, session: Session, session_number: int) -> EncodedEvent:
        message = {"session_key_id": build_session_key_id(session.dev_eui, session_number)}
        return self._encode_message("join", identify_device(session), "join_accept", message)

    def encode_downlink_sent(self, device: Device, item: QueueItem, frame_counter: int) -> EncodedEvent:
        return self._encode_message(
            "downlink_sent", device, "downlink_sent", _build_downlink(item, frame_counter)
        )

    def encode_downlink_failed(
        self, device: Device, item: QueueItem, error_name: FailureName, frame_counter: int = 0
    ) -> EncodedEvent:
        message = {
            "downlink": _build_downlink(item, frame_counter),
            "error": {"namespace": "pkg/networkserver", "name": error_name},
        }
        return self._encode_message("downlink_failed", device, "downlink_failed", message)

    def encode_unknown_event(self, session: Session) -> EncodedEvent:
        field_name = self._random_generator.choice(("service_data", "location_solved", "future_message"))
        return self._encode_message("unknown", identify_device(session), field_name, {"service": "simulator"})

    def _encode_message(
        self, event_type: EventType, device: Device, field_name: str, message: object
    ) -> EncodedEvent:
        time = self._get_server_time(self._events.time_s)
        return EncodedEvent(event_type, encode_message(device, time, field_name, message))


def identify_device(session: Session) -> Device:
    return Device(_derive_application_id(session.ranch_id), session.dev_eui, session.device_address)


@cache
def _derive_application_id(ranch_id: str) -> str:
    """A ranch that a user of the interactive demo has created can have an id that the server would refuse."""
    is_valid = re.fullmatch(r"[a-z0-9][a-z0-9-]{1,35}", ranch_id)
    return ranch_id if is_valid else f"ranch-{zlib.crc32(ranch_id.encode()):08x}"


def _build_rx_metadata(
    reception: GatewayReception, locations: list[msgspec.Raw], end_time: float
) -> RxMetadata:
    gateway, role = reception.gateway.layout, reception.gateway.role
    metadata = RxMetadata(
        gateway_ids={"gateway_id": gateway.gateway_id, "eui": gateway.eui},
        rssi=reception.rssi_dbm,
        channel_rssi=reception.rssi_dbm,
        snr=reception.snr_db or None,
        location=locations[reception.gateway.index],
        downlink_path_constraint=_PATH_CONSTRAINTS.get(role, ""),
    )
    if gateway.gps_time_error_s is not None and role != "relay":
        metadata.gps_time = datetime.fromtimestamp(round(end_time + gateway.gps_time_error_s, 3), UTC)
    if role == "packet_broker":
        metadata.gateway_ids = {"gateway_id": "packetbroker"}
        metadata.packet_broker = {
            "forwarder_net_id": "000013",
            "forwarder_tenant_id": "ttn",
            "forwarder_gateway_id": gateway.gateway_id,
            "forwarder_gateway_eui": gateway.eui,
        }
    elif role == "relay":
        metadata.gateway_ids = {"gateway_id": "relay"}
        metadata.relay = {"device_id": gateway.gateway_id}
    return metadata


def _add_token(metadata: RxMetadata, reception: GatewayReception, end_s: float, arrived_at: float) -> None:
    server_time = Timestamp()
    server_time.FromMicroseconds(round(1e6 * arrived_at))
    metadata.timestamp = int.from_bytes(reception.gateway.read_counter(end_s))
    metadata.received_at = datetime.fromtimestamp(arrived_at - reception.round_trip_s / 2, UTC)
    token = UplinkToken(timestamp=metadata.timestamp, server_time=server_time.SerializeToString())
    metadata.uplink_token = token.SerializeToString()


def _build_downlink(item: QueueItem, frame_counter: int = 0) -> _Downlink:
    return _Downlink(
        item.port,
        item.payload,
        item.priority,
        frame_counter,
        (*item.correlation_ids, f"as:downlink:{item.item_id}"),
    )
