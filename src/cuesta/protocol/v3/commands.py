"""The commands that change a collar's membership and keys. A rising counter stops replays."""

from enum import IntEnum

from msgspec import Struct

from cuesta.protocol.bits import DecodeError
from cuesta.protocol.fragment import NO_HINT, Fragment, Transfer, encode_fragment
from cuesta.protocol.tags import KEY_BYTES, TAG_BYTES, apply_secret_mask, compute_command_tag
from cuesta.protocol.v3.membership import Membership, decode_membership, encode_membership
from cuesta.protocol.v3.signatures import PUBLIC_KEY_BYTES

COMMAND_TRANSFER = Transfer(version=0, is_raw=False, fragment_count=1)
MAX_COMMAND_COUNTER = 2**32 - 1
# The collar answers with its whole state, and acknowledges as the hint says.
STATE_REQUEST_DATA = bytes(1)
# The collar answers with only its status and capabilities, because long reports are lost on full channels.
CAPABILITIES_REQUEST_DATA = bytes([1])

_HEAD_BYTES = 5


class _Kind(IntEnum):
    MEMBERSHIP = 0x2C
    PUBLIC_KEY = 0x2D
    COLLAR_KEY = 0x2E


class SetMembership(Struct, frozen=True):
    membership: Membership | None  # With None, the collar leaves its group.


class SetPublicKey(Struct, frozen=True):
    public_key: bytes


class SetCollarKey(Struct, frozen=True):
    key: bytes


Command = SetMembership | SetPublicKey | SetCollarKey


def is_command(data: bytes) -> bool:
    return _Kind.MEMBERSHIP <= data[0] <= _Kind.COLLAR_KEY


def build_command_payload(key: bytes, dev_eui: str, counter: int, command: Command) -> bytes:
    """Return the unicast downlink with `command`."""
    data = _encode_command(counter, command)
    tag = compute_command_tag(key, dev_eui, counter, data[:1] + data[_HEAD_BYTES:])
    return encode_fragment(Fragment(COMMAND_TRANSFER, 0, NO_HINT, _apply_mask(key, dev_eui, data, tag) + tag))


def open_command(key: bytes, dev_eui: str, data: bytes) -> tuple[int, Command]:
    """Return the counter and the command in a unicast fragment's `data`, or raise `DecodeError`."""
    tag = data[-TAG_BYTES:]
    data = _apply_mask(key, dev_eui, data[:-TAG_BYTES], tag)
    counter, command = _decode_command(data)
    if tag != compute_command_tag(key, dev_eui, counter, data[:1] + data[_HEAD_BYTES:]):
        raise DecodeError(f"command with counter {counter} has a wrong tag")
    return counter, command


def _encode_command(counter: int, command: Command) -> bytes:
    """Return the kind, the counter and the unmasked content."""
    match command:
        case SetMembership(membership):
            kind, content = _Kind.MEMBERSHIP, encode_membership(membership) if membership else b""
        case SetPublicKey(public_key):
            kind, content = _Kind.PUBLIC_KEY, public_key
        case SetCollarKey(key):
            kind, content = _Kind.COLLAR_KEY, key
    return bytes([kind]) + counter.to_bytes(4) + content


def _decode_command(data: bytes) -> tuple[int, Command]:
    if len(data) < _HEAD_BYTES:
        raise DecodeError(f"command has only {len(data)} bytes")
    kind, counter, content = data[0], int.from_bytes(data[1:_HEAD_BYTES]), data[_HEAD_BYTES:]
    if kind == _Kind.MEMBERSHIP:
        return counter, SetMembership(decode_membership(content) if content else None)
    if kind == _Kind.PUBLIC_KEY and len(content) == PUBLIC_KEY_BYTES:
        return counter, SetPublicKey(content)
    if kind == _Kind.COLLAR_KEY and len(content) == KEY_BYTES:
        return counter, SetCollarKey(content)
    raise DecodeError(f"command of kind {kind:#x} with {len(content)} bytes of content is unknown")


def _apply_mask(key: bytes, dev_eui: str, data: bytes, tag: bytes) -> bytes:
    """Encrypt or decrypt the secret of the command in `data`, if it has one."""
    if len(data) < _HEAD_BYTES + KEY_BYTES or data[0] not in (_Kind.MEMBERSHIP, _Kind.COLLAR_KEY):
        return data
    counter = int.from_bytes(data[1:_HEAD_BYTES])
    return data[:-KEY_BYTES] + apply_secret_mask(key, dev_eui, counter, tag, data[-KEY_BYTES:])
