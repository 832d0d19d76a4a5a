"""Collar keys, and the 32-bit AES-CMAC tags that authenticate fences and receipts."""

import hmac
import struct
from collections.abc import Sequence
from enum import Enum

from cryptography.hazmat.primitives.ciphers.algorithms import AES128
from cryptography.hazmat.primitives.cmac import CMAC

from cuesta.protocol.fence import Assignment, get_reference

KEY_BYTES = 16
TAG_BYTES = 4


class ReceiptKind(Enum):
    CONFIRMED = "confirmed"  # The collar has activated the fence.
    STORED = "stored"  # The collar holds the fence and waits for its activation time.


# Distinct domains keep a downlink's checksum from being replayed as a receipt.
_CHECKSUM_DOMAIN = 1
_RECEIPT_DOMAINS = {ReceiptKind.CONFIRMED: 2, ReceiptKind.STORED: 3}
_MOVE_LIST_DOMAIN = 4
_DUE_NOTICE_DOMAIN = 5
_GROUP_LEAVE_DOMAIN = 6
_NETWORK_SESSION_DOMAIN = 8
_APPLICATION_SESSION_DOMAIN = 9
_MEMBERSHIP_ID_DOMAIN = _COMMAND_DOMAIN = 10  # The first is under a group's key, the second under a collar's.
_SECRET_MASK_DOMAIN = 11
_REPORT_DOMAIN = 12
_RECEIPT_MASK_DOMAIN = 13
_PREFIX = struct.Struct(">B8sII")
# A ring starts with a corner count of at least 3, so the bytes 0 to 2 can mark what follows the last ring.
_HANDOVER_SUFFIX = struct.Struct(">xI")
_SET_MARKER, _CORRECTION_MARKER = 1, 2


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


def compute_move_list_checksum(
    key: bytes, dev_eui: str, moves: Sequence[Assignment], is_first_due: bool
) -> bytes:
    checksums = b"".join(compute_checksum(key, dev_eui, move) for move in moves)
    return _compute_cmac(_MOVE_LIST_DOMAIN, key, dev_eui, moves[0].version, is_first_due, checksums)


def compute_due_notice_checksum(key: bytes, dev_eui: str, version: int) -> bytes:
    return _compute_cmac(_DUE_NOTICE_DOMAIN, key, dev_eui, version, 0, b"")


def compute_group_leave_checksum(key: bytes, dev_eui: str) -> bytes:
    return _compute_cmac(_GROUP_LEAVE_DOMAIN, key, dev_eui, 0, 0, b"")


def derive_session_keys(group_key: bytes, session_period: int) -> tuple[bytes, bytes]:
    """Return the McNwkSKey and the McAppSKey. Neither reveals `group_key` to the network server."""
    period = session_period.to_bytes(4)
    network_key = _compute_full_cmac(group_key, bytes([_NETWORK_SESSION_DOMAIN]) + period)
    return network_key, _compute_full_cmac(group_key, bytes([_APPLICATION_SESSION_DOMAIN]) + period)


def derive_membership_id(group_key: bytes) -> bytes:
    return _compute_full_cmac(group_key, bytes([_MEMBERSHIP_ID_DOMAIN]))


def compute_command_tag(key: bytes, dev_eui: str, counter: int, kind_and_content: bytes) -> bytes:
    return _compute_cmac(_COMMAND_DOMAIN, key, dev_eui, 0, counter, kind_and_content)


def apply_secret_mask(key: bytes, dev_eui: str, counter: int, command_tag: bytes, secret: bytes) -> bytes:
    """Encrypt or decrypt `secret`. The tag covers it, so no two secrets get the same mask."""
    prefix = _PREFIX.pack(_SECRET_MASK_DOMAIN, bytes.fromhex(dev_eui), 0, counter)
    return _xor_bytes(secret, _compute_full_cmac(key, prefix + command_tag))


def compute_report_tag(key: bytes, dev_eui: str, report_counter: int, data: bytes) -> bytes:
    return _compute_cmac(_REPORT_DOMAIN, key, dev_eui, 0, report_counter, data)


def apply_receipt_mask(kind: ReceiptKind, key: bytes, dev_eui: str, version: int, tag: bytes) -> bytes:
    """Convert a receipt's `tag` to or from its form in a report of protocol 3."""
    mask = _compute_cmac(_RECEIPT_MASK_DOMAIN, key, dev_eui, version, kind is ReceiptKind.STORED, b"")
    return _xor_bytes(tag, mask)


def encode_move_data(assignment: Assignment) -> bytes:
    """Return the fence and the handover of a move, as tags and signatures cover them."""
    data = assignment.fence.to_bytes()
    if assignment.previous_fingerprint is not None:
        data += _HANDOVER_SUFFIX.pack(assignment.previous_fingerprint)
    elif references := list(map(get_reference, assignment.predecessor_set)):
        marker = _CORRECTION_MARKER if assignment.is_correction else _SET_MARKER
        data += struct.pack(f">B{len(references)}H", marker, *references)
    return data


def _xor_bytes(left: bytes, right: bytes) -> bytes:
    return (int.from_bytes(left) ^ int.from_bytes(right)).to_bytes(len(left))


def _compute_tag(domain: int, key: bytes, dev_eui: str, assignment: Assignment) -> bytes:
    data = encode_move_data(assignment)
    return _compute_cmac(domain, key, dev_eui, assignment.version, assignment.activate_at or 0, data)


def _compute_cmac(domain: int, key: bytes, dev_eui: str, version: int, argument: int, data: bytes) -> bytes:
    prefix = _PREFIX.pack(domain, bytes.fromhex(dev_eui), version, argument)
    return _compute_full_cmac(key, prefix + data)[:TAG_BYTES]


def _compute_full_cmac(key: bytes, message: bytes) -> bytes:
    cmac = CMAC(AES128(key))
    cmac.update(message)
    return cmac.finalize()
