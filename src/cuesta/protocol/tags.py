"""Collar keys, and the 32-bit AES-CMAC tags that authenticate fences and receipts."""

import hmac
import struct
from enum import Enum

from cryptography.hazmat.primitives.ciphers.algorithms import AES128
from cryptography.hazmat.primitives.cmac import CMAC

from cuesta.protocol.fence import Assignment

KEY_BYTES = 16
TAG_BYTES = 4


class ReceiptKind(Enum):
    CONFIRMED = "confirmed"  # The collar has activated the fence.
    STORED = "stored"  # The collar holds the fence and waits for its activation time.


# Distinct domains keep a downlink's checksum from being replayed as a receipt.
_CHECKSUM_DOMAIN = 1
_RECEIPT_DOMAINS = {ReceiptKind.CONFIRMED: 2, ReceiptKind.STORED: 3}
_PREFIX = struct.Struct(">B8sII")


def derive_collar_key(fleet_key: bytes, dev_eui: str) -> bytes:
    return hmac.digest(fleet_key, b"cuesta collar key" + bytes.fromhex(dev_eui), "sha256")[:KEY_BYTES]


def compute_checksum(key: bytes, dev_eui: str, assignment: Assignment) -> bytes:
    return _compute_tag(_CHECKSUM_DOMAIN, key, dev_eui, assignment)


def compute_receipt_tag(kind: ReceiptKind, key: bytes, dev_eui: str, assignment: Assignment) -> bytes:
    return _compute_tag(_RECEIPT_DOMAINS[kind], key, dev_eui, assignment)


def verify_receipt_tag(
    kind: ReceiptKind, key: bytes, dev_eui: str, assignment: Assignment, tag: bytes
) -> bool:
    return hmac.compare_digest(compute_receipt_tag(kind, key, dev_eui, assignment), tag)


def _compute_tag(domain: int, key: bytes, dev_eui: str, assignment: Assignment) -> bytes:
    cmac = CMAC(AES128(key))
    cmac.update(_PREFIX.pack(domain, bytes.fromhex(dev_eui), assignment.version, assignment.activate_at or 0))
    cmac.update(assignment.fence.to_bytes())
    return cmac.finalize()[:TAG_BYTES]
