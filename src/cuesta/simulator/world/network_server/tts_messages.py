"""Encodes The Things Stack's `ApplicationUp` messages, with the fields and the size of real ones.

The simulator, its probes and the load generator all use it. As on the real server, a zero value is omitted.
"""

from collections.abc import Iterable
from datetime import UTC, datetime
from typing import Any, NamedTuple

import msgspec
from msgspec import Raw, Struct

from cuesta.lorawan.regions import Channel
from cuesta.simulator.world.network_server.frames import DataFrame

DEVICE_ID_PREFIX = "eui-"

_UPLINK_TOKEN_BYTES = 90
_NETWORK_IDS = Raw(b'{"net_id":"000000","ns_id":"0200000000000002","tenant_id":"cuesta","cluster_id":"main"}')
_VERSION_IDS = Raw(
    b'{"brand_id":"cuesta","model_id":"collar","hardware_version":"1.0","firmware_version":"1.0",'
    b'"band_id":"EU_863_870"}'
)


class Device(NamedTuple):
    application_id: str
    dev_eui: str  # A multicast device has none.
    device_address: str = "00000001"
    multicast_device_id: str = ""


class RxMetadata(Struct, omit_defaults=True, gc=False):
    gateway_ids: dict[str, str]
    rssi: int = 0
    channel_rssi: int = 0
    snr: float | None = None
    location: Raw | None = None
    downlink_path_constraint: str = ""
    packet_broker: dict[str, str] | None = None
    relay: dict[str, str] | None = None
    gps_time: datetime | None = None
    # `encode_uplinks` sets the remaining fields, unless there is a token.
    time: datetime | None = None
    received_at: datetime | None = None
    timestamp: int = 0
    uplink_token: bytes = b""


class _UplinkMessage(Struct, omit_defaults=True, gc=False):
    session_key_id: bytes
    rx_metadata: list[RxMetadata]
    settings: dict[str, Any]
    received_at: datetime
    consumed_airtime: str
    version_ids: Raw
    network_ids: Raw
    f_cnt: int = 0
    f_port: int = 0
    frm_payload: bytes = b""


def build_session_key_id(dev_eui: str, session_number: int) -> bytes:
    return bytes.fromhex(dev_eui) + session_number.to_bytes(8)


def encode_message(device: Device, time: float, field_name: str, message: object) -> bytes:
    return msgspec.json.encode(_build_envelope(device, time, field_name, message))


def encode_uplinks(
    device: Device,
    frame: DataFrame,
    channel: Channel,
    time: float,
    airtime_s: float,
    reception_groups: Iterable[list[RxMetadata]],
) -> list[bytes]:
    """Return one body for each group of receptions. A server that deduplicates has one group."""
    received_at = datetime.fromtimestamp(time, UTC)
    counter_us = round(time * 1e6) % 2**32
    spreading_factor, bandwidth_hz = channel.data_rate
    lora = {"bandwidth": bandwidth_hz, "spreading_factor": spreading_factor, "coding_rate": "4/5"}
    message = _UplinkMessage(
        session_key_id=build_session_key_id(device.dev_eui, frame.session_number),
        rx_metadata=[],
        settings={
            "data_rate": {"lora": lora},
            "frequency": str(channel.frequency_hz),
            "timestamp": counter_us,
        },
        received_at=received_at,
        consumed_airtime=f"{airtime_s:.6f}s",
        version_ids=_VERSION_IDS,
        network_ids=_NETWORK_IDS,
        f_cnt=frame.frame_counter,
    )
    if frame.payload:
        message.f_port = frame.payload.port
        message.frm_payload = frame.payload.data
    envelope = _build_envelope(device, time, "uplink_message", message)
    token = counter_us.to_bytes(_UPLINK_TOKEN_BYTES)
    bodies = []
    for receptions in reception_groups:
        for metadata in receptions:
            if not metadata.uplink_token:
                metadata.time = metadata.received_at = received_at
                metadata.timestamp = counter_us
                metadata.uplink_token = token
        message.rx_metadata = receptions
        bodies.append(msgspec.json.encode(envelope))
    return bodies


def _build_envelope(device: Device, time: float, field_name: str, message: object) -> dict[str, object]:
    euis = {"dev_eui": device.dev_eui, "join_eui": "0200000000000001"} if device.dev_eui else {}
    return {
        "end_device_ids": {
            "device_id": device.multicast_device_id or DEVICE_ID_PREFIX + device.dev_eui.lower(),
            "application_ids": {"application_id": device.application_id},
            **euis,
            "dev_addr": device.device_address,
        },
        "correlation_ids": [f"gs:uplink:{int(time * 1e6):026X}"],
        "received_at": datetime.fromtimestamp(time, UTC),
        field_name: message,
    }
