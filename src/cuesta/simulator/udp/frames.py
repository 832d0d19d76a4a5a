"""The end device's side of LoRaWAN frames (TS001-1.0.4): encoding, encryption and MIC."""

import hmac
import struct
from typing import NamedTuple

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.cmac import CMAC

MAX_OPTIONS_BYTES = 15

_JOIN_REQUEST, _JOIN_ACCEPT, _UNCONFIRMED_UP, _UNCONFIRMED_DOWN, _CONFIRMED_DOWN = (
    0x00,
    0x20,
    0x40,
    0x60,
    0xA0,
)
_UPLINK, _DOWNLINK = 0, 1
_CIPHER_BLOCK, _MIC_BLOCK = 0x01, 0x49
_ACK_BIT, _PENDING_BIT = 0x20, 0x10
_BLOCK_BYTES = 16
_MIC_BYTES = 4
_COUNTER_MODULUS = 1 << 16  # A frame carries only the low 16 bits of its counter.
_DATA_HEADER = struct.Struct("<B4sBH")  # MHDR, DevAddr, FCtrl and FCnt.


class Identity(NamedTuple):
    dev_eui: str
    join_eui: str
    app_key: bytes


class SessionKeys(NamedTuple):
    dev_addr: bytes  # In transmission order.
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
        "<BQQH", _JOIN_REQUEST, int(identity.join_eui, 16), int(identity.dev_eui, 16), dev_nonce
    )
    return message + _compute_mic(identity.app_key, message)


def decode_join_accept(app_key: bytes, dev_nonce: int, data: bytes) -> JoinAccept | None:
    """Return None unless `data` is a join accept with a valid MIC. Its channel list is ignored."""
    if len(data) not in (1 + _BLOCK_BYTES, 1 + 2 * _BLOCK_BYTES) or data[0] != _JOIN_ACCEPT:
        return None
    message = data[:1] + _encrypt_blocks(app_key, data[1:])  # The server applied AES decryption.
    if not _has_valid_mic(app_key, message):
        return None
    nonce_and_net_id, dev_addr, downlink_settings, rx_delay = struct.unpack_from("<x6s4sBB", message)
    network_key, application_key = (
        _encrypt_blocks(app_key, struct.pack("<B6sH7x", key_type, nonce_and_net_id, dev_nonce))
        for key_type in (1, 2)
    )
    return JoinAccept(SessionKeys(dev_addr, network_key, application_key), downlink_settings, rx_delay)


def encode_uplink(keys: SessionKeys, frame: DataFrame, *, acknowledges: bool = False) -> bytes:
    control = _ACK_BIT * acknowledges | len(frame.options)
    message = _DATA_HEADER.pack(
        _UNCONFIRMED_UP, keys.dev_addr, control, frame.frame_counter % _COUNTER_MODULUS
    )
    message += frame.options
    if frame.port is not None:
        message += bytes([frame.port]) + _apply_keystream(keys, _UPLINK, frame)
    prefix = _build_block(_MIC_BLOCK, keys, _UPLINK, frame.frame_counter, len(message))
    return message + _compute_mic(keys.network_key, prefix + message)


def decode_downlink(keys: SessionKeys, min_frame_counter: int, data: bytes) -> Downlink | None:
    """Return None for a frame that is malformed, has an invalid MIC, or repeats a frame counter."""
    if len(data) < _DATA_HEADER.size + _MIC_BYTES:
        return None
    frame_type, dev_addr, control, counter_bits = _DATA_HEADER.unpack_from(data)
    if frame_type not in (_UNCONFIRMED_DOWN, _CONFIRMED_DOWN) or dev_addr != keys.dev_addr:
        return None
    frame_counter = min_frame_counter + (counter_bits - min_frame_counter) % _COUNTER_MODULUS
    prefix = _build_block(_MIC_BLOCK, keys, _DOWNLINK, frame_counter, len(data) - _MIC_BYTES)
    if not _has_valid_mic(keys.network_key, prefix + data):
        return None
    content, options_bytes = data[_DATA_HEADER.size : -_MIC_BYTES], control & MAX_OPTIONS_BYTES
    options, body = content[:options_bytes], content[options_bytes:]
    frame = DataFrame(frame_counter, options, body[0] if body else None, body[1:])
    frame = frame._replace(payload=_apply_keystream(keys, _DOWNLINK, frame))
    return Downlink(frame, frame_type == _CONFIRMED_DOWN, bool(control & _PENDING_BIT))


def read_port(data: bytes) -> int:
    """Return the FPort of a downlink, which is not encrypted; 0 if it has none."""
    if len(data) < _DATA_HEADER.size or data[0] == _JOIN_ACCEPT:
        return 0
    options_bytes = _DATA_HEADER.unpack_from(data)[2] & MAX_OPTIONS_BYTES
    return int.from_bytes(data[_DATA_HEADER.size + options_bytes : -_MIC_BYTES][:1])


def _apply_keystream(keys: SessionKeys, direction: int, frame: DataFrame) -> bytes:
    """Encrypt or decrypt the payload of `frame`."""
    blocks = b"".join(
        _build_block(_CIPHER_BLOCK, keys, direction, frame.frame_counter, 1 + offset // _BLOCK_BYTES)
        for offset in range(0, len(frame.payload), _BLOCK_BYTES)
    )
    keystream = _encrypt_blocks(keys.application_key if frame.port else keys.network_key, blocks)
    return bytes(left ^ right for left, right in zip(frame.payload, keystream, strict=False))


def _build_block(
    block_type: int, keys: SessionKeys, direction: int, frame_counter: int, suffix: int
) -> bytes:
    return struct.pack("<B4xB4sIxB", block_type, direction, keys.dev_addr, frame_counter, suffix)


def _encrypt_blocks(key: bytes, blocks: bytes) -> bytes:
    return Cipher(algorithms.AES(key), modes.ECB()).encryptor().update(blocks)


def _compute_mic(key: bytes, message: bytes) -> bytes:
    cmac = CMAC(algorithms.AES(key))
    cmac.update(message)
    return cmac.finalize()[:_MIC_BYTES]


def _has_valid_mic(key: bytes, data: bytes) -> bool:
    return hmac.compare_digest(_compute_mic(key, data[:-_MIC_BYTES]), data[-_MIC_BYTES:])
