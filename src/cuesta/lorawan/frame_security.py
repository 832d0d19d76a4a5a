"""The payload encryption and the message integrity code (MIC) of LoRaWAN 1.0 data frames (TS001-1.0.4)."""

import struct
from enum import IntEnum
from typing import NamedTuple

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.cmac import CMAC

BLOCK_BYTES = 16
MIC_BYTES = 4
COUNTER_MODULUS = 1 << 16  # A frame carries only the low 16 bits of its counter.
DATA_HEADER = struct.Struct("<BIBH")  # The fields are MHDR, DevAddr, FCtrl and FCnt.

_CIPHER_BLOCK, _MIC_BLOCK = 0x01, 0x49


class FrameType(IntEnum):
    """The values of MHDR."""

    JOIN_REQUEST = 0x00
    JOIN_ACCEPT = 0x20
    UNCONFIRMED_UP = 0x40
    UNCONFIRMED_DOWN = 0x60
    CONFIRMED_DOWN = 0xA0


class FrameNonce(NamedTuple):
    """The values that make the keystream and the MIC of a frame unique under one key."""

    address: int
    frame_counter: int
    is_downlink: bool


def apply_keystream(key: bytes, nonce: FrameNonce, payload: bytes) -> bytes:
    """Encrypt or decrypt `payload`."""
    blocks = b"".join(
        _build_block(_CIPHER_BLOCK, nonce, 1 + offset // BLOCK_BYTES)
        for offset in range(0, len(payload), BLOCK_BYTES)
    )
    return bytes(left ^ right for left, right in zip(payload, encrypt_blocks(key, blocks), strict=False))


def compute_data_mic(key: bytes, nonce: FrameNonce, message: bytes) -> bytes:
    return compute_mic(key, _build_block(_MIC_BLOCK, nonce, len(message)) + message)


def compute_mic(key: bytes, message: bytes) -> bytes:
    cmac = CMAC(algorithms.AES(key))
    cmac.update(message)
    return cmac.finalize()[:MIC_BYTES]


def encrypt_blocks(key: bytes, blocks: bytes) -> bytes:
    return Cipher(algorithms.AES(key), modes.ECB()).encryptor().update(blocks)


def _build_block(block_type: int, nonce: FrameNonce, suffix: int) -> bytes:
    return struct.pack("<B4xBIIxB", block_type, nonce.is_downlink, nonce.address, nonce.frame_counter, suffix)
