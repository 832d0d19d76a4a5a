"""Parses the events of ChirpStack's HTTP integration, in JSON or Protobuf.

The `event` query parameter names the type. Both encodings decode into the same structs, which declare only
the fields in use and default the zero values that ChirpStack omits.
"""

import re
from collections.abc import Callable
from datetime import UTC
from typing import Any, NamedTuple

import msgspec
from chirpstack_api import integration
from google.protobuf.message import DecodeError
from msgspec import Struct

from cuesta.integrations import fields
from cuesta.integrations.chirpstack.queue_items import get_item_id
from cuesta.integrations.errors import WebhookError
from cuesta.lorawan.concentrator_counter import CONTEXT_LENGTHS
from cuesta.lorawan.events import (
    DownlinkFailed,
    DownlinkSent,
    FailureKind,
    Join,
    NetworkEvent,
    Reception,
    Uplink,
    UplinkPreview,
)
from cuesta.lorawan.gps_time import convert_gps_to_unix_s

_PROTOBUF_CONTENT_TYPE = b"application/octet-stream"
_FAILURE_KINDS = {
    "DOWNLINK_PAYLOAD_SIZE": FailureKind.ITEM,
    "F_CNT_DOWN": FailureKind.ITEM,
    "DOWNLINK_GATEWAY": FailureKind.GATEWAY,
    "EXPIRED": FailureKind.EXPIRED,
}
_LOG_CODE_NAMES = {number: name for name, number in integration.LogCode.items()}
_EVENT_PARAMETER = re.compile(rb"(?:^|&)event=([^&]*)")
_UNNAMED_GATEWAY_ID = "roaming"  # A roaming partner may withhold its gateway's id.


class _Message(Struct, frozen=True, gc=False, rename="camel"):
    pass


class _DeviceInfo(_Message, frozen=True):
    dev_eui: fields.Eui

    def is_foreign_item(self, queue_item_id: str) -> bool:
        return bool(queue_item_id) and queue_item_id != get_item_id(self.dev_eui)


class _Lora(_Message, frozen=True):
    spreading_factor: fields.SpreadingFactor
    bandwidth: fields.Bandwidth


class _Modulation(_Message, frozen=True):
    lora: _Lora = _Lora(fields.FALLBACK_SPREADING_FACTOR, fields.FALLBACK_BANDWIDTH_HZ)


class _TxInfo(_Message, frozen=True):
    frequency: fields.Uint32 = 0
    modulation: _Modulation = _Modulation()


class _RxInfo(_Message, frozen=True):
    gateway_id: str = ""
    ns_time: fields.Timestamp | None = None  # This field is absent from a roaming partner's reception.
    time_since_gps_epoch: str | None = None
    context: bytes = b""
    rssi: fields.Decibels = 0.0
    snr: fields.Decibels = 0.0
    location: fields.GatewayLocation | None = None

    def to_reception(self, port: int) -> Reception:
        gateway_id, location = fields.convert_gateway(self.gateway_id or _UNNAMED_GATEWAY_ID, self.location)
        reception = Reception(gateway_id, self.rssi, self.snr, location=location)
        reception.has_gps_time = self.time_since_gps_epoch is not None
        if port != fields.TIMED_UPLINK_PORT:  # Only the uplinks of group members need the timing fields.
            return reception
        if self.time_since_gps_epoch is not None:
            reception.gateway_time = convert_gps_to_unix_s(float(self.time_since_gps_epoch.removesuffix("s")))
        elif self.ns_time and len(self.context) in CONTEXT_LENGTHS:  # A mesh relay's context is no counter.
            reception.context = self.context
        return reception


class _UplinkEvent(_Message, frozen=True):
    device_info: _DeviceInfo
    time: fields.Timestamp | None = None
    rx_info: tuple[_RxInfo, ...] = ()
    tx_info: _TxInfo = _TxInfo()
    f_cnt: fields.Uint32 = 0
    f_port: fields.Port = 0
    data: bytes = b""
    dev_addr: str = ""

    def to_event(self) -> Uplink:
        lora = self.tx_info.modulation.lora
        return Uplink(
            self.device_info.dev_eui.upper(),
            self.device_info.dev_eui,
            self._get_server_time(),
            self.f_cnt,
            self.f_port,
            self.data,
            self.tx_info.frequency,
            lora.spreading_factor,
            lora.bandwidth,
            [info.to_reception(self.f_port) for info in self.rx_info],
            self.dev_addr,
            has_gateway_time=bool(self.rx_info) and not any(info.ns_time for info in self.rx_info),
        )

    def _get_server_time(self) -> float:
        """Only `nsTime` is always the server's clock. The event's own `time` can be a gateway's."""
        for info in self.rx_info:
            if info.ns_time is not None:
                return info.ns_time.timestamp()
        if self.time is None:
            raise ValueError("it has neither `time` nor `nsTime`")
        return self.time.timestamp()


class _Preview(_Message, frozen=True):
    device_info: _DeviceInfo
    f_port: int = 0
    data: bytes = b""


class _TxAckEvent(_Message, frozen=True):
    device_info: _DeviceInfo
    time: fields.Timestamp
    tx_info: _TxInfo
    gateway_id: str = ""
    queue_item_id: str = ""
    f_cnt_down: fields.Uint32 = 0

    def to_event(self) -> DownlinkSent:
        lora = self.tx_info.modulation.lora
        gateway_id, _ = fields.convert_gateway(self.gateway_id or _UNNAMED_GATEWAY_ID, None)
        return DownlinkSent(
            self.device_info.dev_eui.upper(),
            self.time.timestamp(),
            gateway_id,
            self.tx_info.frequency,
            lora.spreading_factor,
            lora.bandwidth,
            self.f_cnt_down,
            has_foreign_id=self.device_info.is_foreign_item(self.queue_item_id),
        )


class _LogContext(Struct, frozen=True, gc=False):
    queue_item_id: str = ""


class _LogEvent(_Message, frozen=True):
    device_info: _DeviceInfo
    time: fields.Timestamp
    code: str | None = None
    context: _LogContext = _LogContext()

    def to_event(self) -> DownlinkFailed | None:
        if self.code not in _FAILURE_KINDS:
            return None
        dev_eui = self.device_info.dev_eui.upper()
        is_foreign = self.device_info.is_foreign_item(self.context.queue_item_id)
        return DownlinkFailed(
            dev_eui, self.time.timestamp(), self.code, _FAILURE_KINDS[self.code], has_foreign_id=is_foreign
        )


class _JoinEvent(_Message, frozen=True):
    device_info: _DeviceInfo

    def to_event(self) -> Join:
        return Join(self.device_info.dev_eui.upper())


def _read_common_fields(message: Any) -> dict[str, Any]:
    return {"deviceInfo": {"devEui": message.device_info.dev_eui}, "time": message.time.ToDatetime(UTC)}


def _read_tx_info(tx_info: Any) -> dict[str, Any]:
    lora = tx_info.modulation.lora
    modulation = {"lora": {"spreadingFactor": lora.spreading_factor, "bandwidth": lora.bandwidth}}
    return {"frequency": tx_info.frequency, "modulation": modulation if lora.bandwidth else {}}


def _read_uplink(body: bytes) -> dict[str, Any]:
    message = integration.UplinkEvent.FromString(body)
    return {
        "deviceInfo": {"devEui": message.device_info.dev_eui},
        "time": message.time.ToDatetime(UTC) if message.HasField("time") else None,
        "rxInfo": [
            {
                "gatewayId": info.gateway_id,
                "nsTime": info.ns_time.ToDatetime(UTC) if info.HasField("ns_time") else None,
                "timeSinceGpsEpoch": (
                    info.time_since_gps_epoch.ToJsonString()
                    if info.HasField("time_since_gps_epoch")
                    else None
                ),
                "context": info.context,
                "rssi": info.rssi,
                "snr": info.snr,
                "location": {"longitude": info.location.longitude, "latitude": info.location.latitude},
            }
            for info in message.rx_info
        ],
        "txInfo": _read_tx_info(message.tx_info),
        "devAddr": message.dev_addr,
        "fCnt": message.f_cnt,
        "fPort": message.f_port,
        "data": message.data,
    }


def _read_tx_ack(body: bytes) -> dict[str, Any]:
    message = integration.TxAckEvent.FromString(body)
    return _read_common_fields(message) | {
        "gatewayId": message.gateway_id,
        "fCntDown": message.f_cnt_down,
        "queueItemId": message.queue_item_id,
        "txInfo": _read_tx_info(message.tx_info),
    }


def _read_log(body: bytes) -> dict[str, Any]:
    message = integration.LogEvent.FromString(body)
    return _read_common_fields(message) | {
        "code": _LOG_CODE_NAMES.get(message.code),
        "context": dict(message.context),
    }


def _read_join(body: bytes) -> dict[str, Any]:
    return _read_common_fields(integration.JoinEvent.FromString(body))


_Event = _UplinkEvent | _TxAckEvent | _LogEvent | _JoinEvent


class _EventCodec(NamedTuple):
    json_decoder: msgspec.json.Decoder[_Event]
    read_protobuf: Callable[[bytes], dict[str, Any]]


_CODECS = {
    b"up": _EventCodec(msgspec.json.Decoder(_UplinkEvent), _read_uplink),
    b"txack": _EventCodec(msgspec.json.Decoder(_TxAckEvent), _read_tx_ack),
    b"log": _EventCodec(msgspec.json.Decoder(_LogEvent), _read_log),
    b"join": _EventCodec(msgspec.json.Decoder(_JoinEvent), _read_join),
}
_decode_preview = msgspec.json.Decoder(_Preview).decode


def preview_uplink(body: bytes, content_type: bytes, query: bytes) -> UplinkPreview | None:
    """Return None unless `body` is an uplink. This validates less than `parse_webhook`, and costs less."""
    parameter = _EVENT_PARAMETER.search(query)
    if parameter is None or parameter[1] != b"up":
        return None
    is_protobuf = content_type.startswith(_PROTOBUF_CONTENT_TYPE)
    try:
        message = integration.UplinkEvent.FromString(body) if is_protobuf else _decode_preview(body)
    except (ValueError, RecursionError, DecodeError):
        return None
    return message.device_info.dev_eui.upper(), message.f_port, message.data


def parse_webhook(body: bytes, content_type: bytes, query: bytes) -> NetworkEvent | None:
    """Return the event in `body`, or None for an event type or log code that delivery does not use."""
    parameter = _EVENT_PARAMETER.search(query)
    if parameter is None:
        raise WebhookError("query parameter `event` is missing")
    codec = _CODECS.get(parameter[1])
    if codec is None:
        return None
    try:
        if content_type.startswith(_PROTOBUF_CONTENT_TYPE):
            message: _Event = msgspec.convert(codec.read_protobuf(body), codec.json_decoder.type)
        else:
            message = codec.json_decoder.decode(body)
        return message.to_event()
    except (ValueError, RecursionError, DecodeError) as error:
        raise WebhookError(f"body is not a ChirpStack `{parameter[1].decode()}` event: {error}") from None
