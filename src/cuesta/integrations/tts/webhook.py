"""Parses The Things Stack's `ApplicationUp` messages.

This is the hottest path of a node. The structs declare only the fields in use, so the decoder skips the rest
without allocating. The server omits zero values, so every numeric field has a default.
"""

import re
from sys import intern

import msgspec
from msgspec import Raw, Struct

from cuesta.integrations import fields
from cuesta.integrations.errors import WebhookError
from cuesta.integrations.tts.correlation import find_downlink_id, find_member_dev_eui
from cuesta.integrations.tts.gateway_timing import add_timing
from cuesta.lorawan.events import (
    DownlinkFailed,
    DownlinkSent,
    FailureKind,
    Join,
    NetworkEvent,
    PathRank,
    Reception,
    Uplink,
    UplinkPreview,
)

_NULL = Raw(b"null")


class _Message(Struct, frozen=True, gc=False):
    pass


class _ApplicationIds(_Message, frozen=True):
    application_id: str


class _DeviceIds(_Message, frozen=True):
    device_id: str
    application_ids: _ApplicationIds
    dev_eui: fields.Eui | None = None  # This field is optional for a device activated by personalisation.
    dev_addr: str = ""


class _GatewayIds(_Message, frozen=True):
    gateway_id: str


class _PacketBroker(_Message, frozen=True):
    forwarder_net_id: str = ""
    forwarder_tenant_id: str = ""
    forwarder_gateway_id: str | None = None  # The forwarder may send a Base64 hash of the id, or nothing.
    forwarder_gateway_eui: str | None = None


class _Relay(_Message, frozen=True):
    device_id: str = ""


class _RxMetadata(_Message, frozen=True):
    gateway_ids: _GatewayIds
    rssi: fields.Decibels = 0.0
    channel_rssi: fields.Decibels = 0.0
    snr: fields.Decibels = 0.0
    location: fields.GatewayLocation | None = None
    # These three stay encoded, because only the uplinks of group members need them.
    gps_time: Raw = _NULL
    uplink_token: Raw = _NULL
    received_at: Raw = _NULL
    downlink_path_constraint: str | int = 0
    packet_broker: _PacketBroker | None = None
    relay: _Relay | None = None


class _Lora(_Message, frozen=True):
    spreading_factor: fields.SpreadingFactor
    bandwidth: fields.Bandwidth


class _DataRate(_Message, frozen=True):
    lora: _Lora = _Lora(fields.FALLBACK_SPREADING_FACTOR, fields.FALLBACK_BANDWIDTH_HZ)


class _Settings(_Message, frozen=True):
    data_rate: _DataRate = _DataRate()
    frequency: fields.Uint32 = 0


class _UplinkMessage(_Message, frozen=True):
    received_at: fields.Timestamp | None = None
    f_cnt: fields.Uint32 = 0
    f_port: fields.Port = 0
    frm_payload: bytes = b""
    rx_metadata: tuple[_RxMetadata, ...] = ()
    settings: _Settings = _Settings()
    session_key_id: str = ""


class _Error(_Message, frozen=True):
    name: str = "unknown"


class _Downlink(_Message, frozen=True):
    f_port: fields.Port | None = None
    correlation_ids: tuple[str, ...] = ()


class _DownlinkFailure(_Message, frozen=True):
    downlink: _Downlink = _Downlink()
    error: _Error = _Error()


class _ApplicationUp(_Message, frozen=True):
    end_device_ids: _DeviceIds
    received_at: fields.Timestamp | None = None  # This time is on the Application Server's clock.
    simulated: bool = False  # This marks a test message from the console or the API, which no device sent.
    uplink_message: _UplinkMessage | None = None
    downlink_sent: _Downlink | None = None
    downlink_failed: _DownlinkFailure | None = None
    join_accept: _Message | None = None


class _PreviewIds(_Message, frozen=True):
    dev_eui: str


class _PreviewUplink(_Message, frozen=True):
    f_port: int = 0
    frm_payload: bytes = b""


class _Preview(_Message, frozen=True):
    end_device_ids: _PreviewIds
    uplink_message: _PreviewUplink


# These paths list the fields of the preceding structs as a webhook's filter. The server then neither encodes
# nor sends the others.
FIELD_MASK_PATHS = (
    "end_device_ids",
    "received_at",
    "simulated",
    *(f"up.uplink_message.{name}" for name in _UplinkMessage.__struct_fields__),
    "up.downlink_sent.f_port",
    "up.downlink_sent.correlation_ids",
    "up.downlink_failed.downlink.f_port",
    "up.downlink_failed.downlink.correlation_ids",
    "up.downlink_failed.error.name",
    "up.join_accept.received_at",
)

_CONSTRAINT_RANKS: dict[str | int, PathRank] = {
    "DOWNLINK_PATH_CONSTRAINT_PREFER_OTHER": PathRank.PREFER_OTHER,
    "DOWNLINK_PATH_CONSTRAINT_NEVER": PathRank.NEVER,
}
_DEFAULT_RANK = PathRank.NORMAL
_INVALID_ID_CHARACTER = re.compile(r"[^0-9A-Za-z_@.-]")
_MAX_GATEWAY_ID_LENGTH = 64
_MAX_REASON_LENGTH = 100

# The decoder is not strict, because 64-bit integers such as `frequency` arrive as JSON strings.
_decode_message = msgspec.json.Decoder(_ApplicationUp, strict=False).decode
_decode_preview = msgspec.json.Decoder(_Preview, strict=False).decode


def preview_uplink(body: bytes, content_type: bytes, query: bytes) -> UplinkPreview | None:
    """Return None unless `body` is an uplink. This validates less than `parse_webhook`, and costs less."""
    try:
        message = _decode_preview(body)
    except (ValueError, RecursionError):
        return None
    uplink = message.uplink_message
    return message.end_device_ids.dev_eui.upper(), uplink.f_port, uplink.frm_payload


def parse_webhook(body: bytes, content_type: bytes, query: bytes) -> NetworkEvent | None:
    """Return the event in `body`; None for another type, a test message, or a device that is no collar."""
    try:
        message = _decode_message(body)
    except (ValueError, RecursionError) as error:
        raise WebhookError(f"body is not a JSON message of The Things Stack: {error}") from None
    ids = message.end_device_ids
    if message.simulated:
        return None
    if ids.dev_eui is None:
        failure = message.downlink_failed
        member_dev_eui = failure and find_member_dev_eui(failure.downlink.correlation_ids)
        if not (failure and member_dev_eui):
            return None
        return _convert_failure(member_dev_eui, message, failure, FailureKind.GROUP_FRAME)
    dev_eui = ids.dev_eui.upper()
    if (uplink := message.uplink_message) is not None:
        lora = uplink.settings.data_rate.lora
        return Uplink(
            dev_eui,
            # A colon would select another network. The identifier stays invalid, so it gets no downlink.
            f"{ids.application_ids.application_id}/{ids.device_id}".replace(":", "?"),
            _get_server_time(uplink.received_at or message.received_at),
            uplink.f_cnt,
            uplink.f_port,
            uplink.frm_payload,
            uplink.settings.frequency,
            lora.spreading_factor,
            lora.bandwidth,
            [_convert_reception(metadata, uplink.f_port) for metadata in uplink.rx_metadata],
            uplink.session_key_id + ids.dev_addr,
        )
    if (item := message.downlink_sent) is not None:
        return DownlinkSent(
            dev_eui,
            _get_server_time(message.received_at),
            port=item.f_port,
            downlink_id=find_downlink_id(item.correlation_ids),
        )
    if (failure := message.downlink_failed) is not None:
        kind = FailureKind.GATEWAY if failure.error.name == "transmission" else FailureKind.ITEM
        return _convert_failure(dev_eui, message, failure, kind)
    if message.join_accept is not None:
        return Join(dev_eui)
    return None


def _convert_failure(
    dev_eui: str, message: _ApplicationUp, failure: _DownlinkFailure, kind: FailureKind
) -> DownlinkFailed:
    return DownlinkFailed(
        dev_eui,
        _get_server_time(message.received_at),
        failure.error.name[:_MAX_REASON_LENGTH],
        kind,
        port=failure.downlink.f_port,
        downlink_id=find_downlink_id(failure.downlink.correlation_ids),
    )


def _convert_reception(metadata: _RxMetadata, port: int) -> Reception:
    gateway_id, location = fields.convert_gateway(metadata.gateway_ids.gateway_id, metadata.location)
    rank = _CONSTRAINT_RANKS.get(metadata.downlink_path_constraint, _DEFAULT_RANK)
    if forwarder := metadata.packet_broker or metadata.relay:
        gateway_id = intern(_build_forwarder_id(forwarder))
        rank = min(rank, PathRank.FORWARDED)
    rssi_dbm = metadata.channel_rssi or metadata.rssi
    reception = Reception(gateway_id, rssi_dbm, metadata.snr, rank, location, metadata.gps_time != _NULL)
    if port == fields.TIMED_UPLINK_PORT and not forwarder:
        add_timing(reception, metadata.gps_time, metadata.uplink_token, metadata.received_at)
    return reception


def _build_forwarder_id(forwarder: _PacketBroker | _Relay) -> str:
    """All forwarded receptions have the gateway id `packetbroker` or `relay`."""
    if isinstance(forwarder, _Relay):
        forwarder_id = f"{forwarder.device_id}@relay"
    else:
        gateway_id = forwarder.forwarder_gateway_id or forwarder.forwarder_gateway_eui or "unnamed"
        forwarder_id = f"{gateway_id}@{forwarder.forwarder_tenant_id}.{forwarder.forwarder_net_id}"
    return _INVALID_ID_CHARACTER.sub("_", forwarder_id[:_MAX_GATEWAY_ID_LENGTH])


def _get_server_time(received_at: fields.Timestamp | None) -> float:
    if received_at is None:
        raise WebhookError("message has no `received_at`")
    return received_at.timestamp()
