"""The JSON of The Things Stack v3: `ApplicationUp` webhooks out, downlink queue requests in.

As on the real server, a field with a zero value is omitted.
"""

from datetime import UTC, datetime
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta, Struct

from cuesta.lorawan.duty_cycle import Priority
from cuesta.simulator.world.air import GatewayReception, UplinkSignal
from cuesta.simulator.world.context import CellContext
from cuesta.simulator.world.messages import EventType, QueueItem, QueueRequest
from cuesta.simulator.world.network_server.base import EncodedEvent
from cuesta.simulator.world.network_server.frames import DataFrame
from cuesta.simulator.world.network_server.session import Session

DEVICE_ID_PREFIX = "eui-"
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


class _RxMetadata(Struct, omit_defaults=True, gc=False):
    gateway_ids: dict[str, str]
    received_at: datetime
    uplink_token: bytes
    timestamp: int = 0
    rssi: int = 0
    channel_rssi: int = 0
    snr: float | None = None
    location: msgspec.Raw | None = None
    downlink_path_constraint: str = ""
    packet_broker: dict[str, str] | None = None
    relay: dict[str, str] | None = None


class _UplinkMessage(Struct, omit_defaults=True, gc=False):
    session_key_id: bytes
    rx_metadata: list[_RxMetadata]
    settings: dict[str, Any]
    received_at: datetime
    consumed_airtime: str
    f_cnt: int = 0
    f_port: int = 0
    frm_payload: bytes = b""


_decode_queue_request = msgspec.json.Decoder(_QueueRequestBody).decode


def parse_queue_request(device_id: str, operation: str, body: bytes) -> QueueRequest:
    """Parse a request to `down`, `down/push` or `down/replace`. Raise ValueError if `body` is invalid."""
    items = [
        QueueItem(item.f_port, item.frm_payload, item.priority)
        for item in _decode_queue_request(body or b"{}").downlinks
    ]
    return QueueRequest(device_id.removeprefix(DEVICE_ID_PREFIX).upper(), items, operation == "replace")


def encode_queue(queue: tuple[QueueItem, ...]) -> bytes:
    return msgspec.json.encode({"downlinks": list(map(_build_downlink, queue))} if queue else {})


class TtsEncoder:
    def __init__(self, context: CellContext) -> None:
        self._events = context.events
        self._epoch = context.epoch
        self._stream = context.create_stream("identifiers")
        self._locations = [
            msgspec.Raw(msgspec.json.encode(item)) for item in context.list_gateway_locations()
        ]
        self._encoded_device_ids: dict[tuple[str, int], msgspec.Raw] = {}

    def encode_uplink(
        self, session: Session, frame: DataFrame, signal: UplinkSignal, receptions: list[GatewayReception]
    ) -> EncodedEvent:
        received_at = datetime.fromtimestamp(self._epoch + signal.end_s, UTC)
        counter_us = round(signal.end_s * 1e6) % 2**32
        spreading_factor, bandwidth_hz = signal.data_rate
        lora = {"bandwidth": bandwidth_hz, "spreading_factor": spreading_factor, "coding_rate": "4/5"}
        message = _UplinkMessage(
            session_key_id=_get_session_key_id(session, session.number),
            rx_metadata=[
                _build_rx_metadata(reception, received_at, counter_us, self._locations)
                for reception in receptions
            ],
            settings={"data_rate": {"lora": lora}, "frequency": str(signal.frequency_hz)},
            received_at=received_at,
            consumed_airtime=f"{signal.end_s - signal.start_s:.6f}s",
            f_cnt=frame.frame_counter,
        )
        if frame.payload:
            message.f_port, message.frm_payload = frame.payload.port, frame.payload.data
        return self._encode_message("uplink", session, "uplink_message", message)

    def encode_join_accept(self, session: Session, session_number: int) -> EncodedEvent:
        message = {"session_key_id": _get_session_key_id(session, session_number)}
        return self._encode_message("join", session, "join_accept", message)

    def encode_downlink_sent(self, session: Session, item: QueueItem, frame_counter: int) -> EncodedEvent:
        return self._encode_message(
            "downlink_sent", session, "downlink_sent", _build_downlink(item, frame_counter)
        )

    def encode_downlink_failed(
        self,
        session: Session,
        item: QueueItem,
        error_name: Literal["application_downlink_too_long", "transmission"],
    ) -> EncodedEvent:
        message = {
            "downlink": _build_downlink(item),
            "error": {"namespace": "pkg/networkserver", "name": error_name},
        }
        return self._encode_message("downlink_failed", session, "downlink_failed", message)

    def encode_unknown_event(self, session: Session) -> EncodedEvent:
        field_name = self._stream.choice(("service_data", "location_solved", "future_message"))
        return self._encode_message("unknown", session, field_name, {"service": "simulator"})

    def _encode_message(
        self, event_type: EventType, session: Session, field_name: str, message: object
    ) -> EncodedEvent:
        document = {
            "end_device_ids": self._get_device_ids(session),
            "correlation_ids": [f"gs:uplink:{self._stream.getrandbits(100):026X}"],
            "received_at": datetime.fromtimestamp(self._epoch + self._events.time_s, UTC),
            field_name: message,
        }
        return EncodedEvent(event_type, msgspec.json.encode(document))

    def _get_device_ids(self, session: Session) -> msgspec.Raw:
        key = session.dev_eui, session.number
        if key not in self._encoded_device_ids:
            device_ids = {
                "device_id": DEVICE_ID_PREFIX + session.dev_eui.lower(),
                "application_ids": {"application_id": session.ranch_id},
                "dev_eui": session.dev_eui,
                "dev_addr": session.device_address,
            }
            self._encoded_device_ids[key] = msgspec.Raw(msgspec.json.encode(device_ids))
        return self._encoded_device_ids[key]


def _get_session_key_id(session: Session, session_number: int) -> bytes:
    return bytes.fromhex(session.dev_eui) + session_number.to_bytes(8)


def _build_rx_metadata(
    reception: GatewayReception, received_at: datetime, counter_us: int, locations: list[msgspec.Raw]
) -> _RxMetadata:
    gateway, role = reception.gateway.layout, reception.gateway.role
    metadata = _RxMetadata(
        gateway_ids={"gateway_id": gateway.gateway_id, "eui": gateway.eui},
        received_at=received_at,
        uplink_token=f"{gateway.gateway_id}{gateway.eui}{counter_us}".encode(),
        timestamp=counter_us,
        rssi=reception.rssi_dbm,
        channel_rssi=reception.rssi_dbm,
        snr=reception.snr_db or None,
        location=locations[reception.gateway.index],
        downlink_path_constraint=_PATH_CONSTRAINTS.get(role, ""),
    )
    if role == "packet_broker":
        metadata.gateway_ids = {"gateway_id": "packetbroker"}
        metadata.packet_broker = {
            "forwarder_net_id": "000013",
            "forwarder_tenant_id": "ttn",
            "forwarder_gateway_id": gateway.gateway_id,
            "forwarder_gateway_eui": gateway.eui,
        }
    elif role == "relay":
        metadata.gateway_ids, metadata.relay = {"gateway_id": "relay"}, {"device_id": gateway.gateway_id}
    return metadata


def _build_downlink(item: QueueItem, frame_counter: int = 0) -> _Downlink:
    return _Downlink(item.port, item.payload, item.priority, frame_counter, (f"as:downlink:{item.item_id}",))
