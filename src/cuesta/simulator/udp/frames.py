"""The end device's side of LoRaWAN frames (TS001-1.0.4): encoding, encryption and MIC."""

import hmac
import struct
from typing import NamedTuple

from cuesta.lorawan.frame_security import (
    BLOCK_BYTES,
    COUNTER_MODULUS,
    DATA_HEADER,
    MIC_BYTES,
    FrameNonce,
    FrameType,
    apply_keystream,
    compute_data_mic,
    compute_mic,
    encrypt_blocks,
)

MAX_OPTIONS_BYTES = 15

_ACK_BIT, _PENDING_BIT = 0x20, 0x10


class Identity(NamedTuple):
    dev_eui: str
    join_eui: str
    app_key: bytes


class SessionKeys(NamedTuple):
    dev_addr: int
    network_key: bytes
    application_key: bytes


class JoinAccept(NamedTuple):
    keys: SessionKeys
    downlink_settings: int
    rx_delay: int


class DataFrame(NamedTuple):
    frame_counter: int
    options: bytes = b""
    port: int | None = None
    payload: bytes = b""


class Downlink(NamedTuple):
    frame: DataFrame
    is_confirmed: bool
    is_more_pending: bool


def encode_join_request(identity: Identity, dev_nonce: int) -> bytes:
    message = struct.pack(
        "<BQQH", FrameType.JOIN_REQUEST, int(identity.join_eui, 16), int(identity.dev_eui, 16), dev_nonce
    )
    return message + compute_mic(identity.app_key, message)


def decode_join_accept(app_key: bytes, dev_nonce: int, data: bytes) -> JoinAccept | None:
    """Return None unless `data` is a join accept with a valid MIC. Its channel list is ignored."""
    if len(data) not in (1 + BLOCK_BYTES, 1 + 2 * BLOCK_BYTES) or data[0] != FrameType.JOIN_ACCEPT:
        return None
    message = data[:1] + encrypt_blocks(app_key, data[1:])  # The server applied AES decryption.
    if not hmac.compare_digest(compute_mic(app_key, message[:-MIC_BYTES]), message[-MIC_BYTES:]):
        return None
    nonce_and_net_id, dev_addr, downlink_settings, rx_delay = struct.unpack_from("<x6sIBB", message)
    network_key, application_key = (
        encrypt_blocks(app_key, struct.pack("<B6sH7x", key_type, nonce_and_net_id, dev_nonce))
        for key_type in (1, 2)
    )
    return JoinAccept(SessionKeys(dev_addr, network_key, application_key), downlink_settings, rx_delay)


def encode_uplink(keys: SessionKeys, frame: DataFrame, *, acknowledges: bool = False) -> bytes:
    control = _ACK_BIT * acknowledges | len(frame.options)
    message = DATA_HEADER.pack(
        FrameType.UNCONFIRMED_UP, keys.dev_addr, control, frame.frame_counter % COUNTER_MODULUS
    )
    message += frame.options
    nonce = FrameNonce(keys.dev_addr, frame.frame_counter, is_downlink=False)
    if frame.port is not None:
        message += bytes([frame.port]) + apply_keystream(
            _get_payload_key(keys, frame.port), nonce, frame.payload
        )
    return message + compute_data_mic(keys.network_key, nonce, message)


def decode_downlink(keys: SessionKeys, min_frame_counter: int, data: bytes) -> Downlink | None:
    """Return None for a frame that is malformed, has an invalid MIC, or repeats a frame counter."""
    if len(data) < DATA_HEADER.size + MIC_BYTES:
        return None
    frame_type, dev_addr, control, counter_bits = DATA_HEADER.unpack_from(data)
    if frame_type not in (FrameType.UNCONFIRMED_DOWN, FrameType.CONFIRMED_DOWN) or dev_addr != keys.dev_addr:
        return None
    frame_counter = min_frame_counter + (counter_bits - min_frame_counter) % COUNTER_MODULUS
    nonce = FrameNonce(dev_addr, frame_counter, is_downlink=True)
    if not hmac.compare_digest(
        compute_data_mic(keys.network_key, nonce, data[:-MIC_BYTES]), data[-MIC_BYTES:]
    ):
        return None
    content = data[DATA_HEADER.size : -MIC_BYTES]
    options_bytes = control & MAX_OPTIONS_BYTES
    options, body = content[:options_bytes], content[options_bytes:]
    frame = DataFrame(frame_counter, options, body[0] if body else None, body[1:])
    frame = frame._replace(payload=apply_keystream(_get_payload_key(keys, frame.port), nonce, frame.payload))
    return Downlink(frame, frame_type == FrameType.CONFIRMED_DOWN, bool(control & _PENDING_BIT))


def read_port(data: bytes) -> int:
    """Return the FPort of a downlink, which is not encrypted; 0 if it has none."""
    if len(data) < DATA_HEADER.size or data[0] == FrameType.JOIN_ACCEPT:
        return 0
    options_bytes = DATA_HEADER.unpack_from(data)[2] & MAX_OPTIONS_BYTES
    return int.from_bytes(data[DATA_HEADER.size + options_bytes : -MIC_BYTES][:1])


def _get_payload_key(keys: SessionKeys, port: int | None) -> bytes:
    return keys.application_key if port else keys.network_key
