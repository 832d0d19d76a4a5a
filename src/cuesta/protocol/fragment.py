"""Downlink fragments, and the division of an assignment into them.

A body is split evenly, so the collar and a header's `Transfer` determine every byte of a multi-fragment
transfer on any node. A delta depends on the base that a node chose, so it is never split.
"""

from functools import lru_cache
from typing import NamedTuple

from cuesta.protocol.bits import SHORT_VERSION_BITS, BitReader, BitWriter, DecodeError
from cuesta.protocol.encoding import encode_compact, encode_delta, encode_raw
from cuesta.protocol.fence import Assignment, Fence
from cuesta.protocol.tags import TAG_BYTES, compute_checksum

PORT = 10  # The LoRaWAN FPort of protocol version 1, in both directions.
MAX_FRAGMENT_BYTES = 51  # Fits every downlink data rate of EU868, US915 and AU915.
HINT_INTERVALS_S = (None, 60, 120, 300)
HINT_ACKNOWLEDGEMENT_COUNTS = (1, 2, 4, 8)

_INDEX_BITS = 3
_HINT_FIELD_BITS = 2


class Transfer(NamedTuple):
    """Identifies the fragments that belong together."""

    version: int
    is_raw: bool
    fragment_count: int


class PollHint(NamedTuple):
    """When the collar reports after this fragment."""

    interval_s: int | None = None  # None selects the collar's own transfer interval.
    acknowledgement_count: int = 1  # Reports at that interval once the transfer is complete.


NO_HINT = PollHint()


class Fragment(NamedTuple):
    transfer: Transfer
    fragment_index: int
    hint: PollHint
    data: bytes


class TransferPlan(NamedTuple):
    """An encoded assignment. It lacks only the checksum, which differs for each collar."""

    assignment: Assignment
    transfer: Transfer
    encoded: bytes
    data_bytes: int  # Of the body in each fragment; the last one may have fewer.
    payload_bytes: int  # The same with the header.

    def build_payload(self, key: bytes, dev_eui: str, fragment_index: int, hint: PollHint = NO_HINT) -> bytes:
        body = self.encoded + compute_checksum(key, dev_eui, self.assignment)
        size = self.data_bytes
        data = body[fragment_index * size : (fragment_index + 1) * size]
        return encode_fragment(Fragment(self.transfer, fragment_index, hint, data))


@lru_cache(4096)  # A herd's collars share one plan. A million collars are about 9,000 herds.
def plan_transfer(
    assignment: Assignment,
    *,
    is_raw: bool = False,
    held_fences: tuple[Fence, ...] = (),
    max_payload_bytes: int = MAX_FRAGMENT_BYTES,
) -> TransferPlan:
    """Choose the shortest encoding: a one-fragment delta on one of `held_fences`, or the full fence."""
    fence, activate_at = assignment.fence, assignment.activate_at
    header_bytes = 4 if assignment.version < 1 << SHORT_VERSION_BITS else 5
    capacity = max_payload_bytes - header_bytes
    if is_raw:
        encoded = encode_raw(fence, activate_at)
    else:
        deltas = (encode_delta(fence, activate_at, base) for base in held_fences if base.rings)
        short_deltas = (delta for delta in deltas if len(delta) + TAG_BYTES <= capacity)
        encoded = min([encode_compact(fence, activate_at), *short_deltas], key=len)
    body_bytes = len(encoded) + TAG_BYTES
    transfer = Transfer(assignment.version, is_raw, fragment_count=-(-body_bytes // capacity))
    data_bytes = -(-body_bytes // transfer.fragment_count)
    return TransferPlan(assignment, transfer, encoded, data_bytes, header_bytes + data_bytes)


def write_transfer(writer: BitWriter, transfer: Transfer) -> None:
    writer.write_version(transfer.version)
    writer.write(transfer.is_raw, 1)
    writer.write(transfer.fragment_count - 1, _INDEX_BITS)


def read_transfer(reader: BitReader) -> Transfer:
    return Transfer(reader.read_version(), bool(reader.read(1)), reader.read(_INDEX_BITS) + 1)


def encode_fragment(fragment: Fragment) -> bytes:
    writer = BitWriter()
    write_transfer(writer, fragment.transfer)
    writer.write(fragment.fragment_index, _INDEX_BITS)
    writer.write(HINT_INTERVALS_S.index(fragment.hint.interval_s), _HINT_FIELD_BITS)
    writer.write(HINT_ACKNOWLEDGEMENT_COUNTS.index(fragment.hint.acknowledgement_count), _HINT_FIELD_BITS)
    return writer.to_bytes() + fragment.data


def decode_fragment(payload: bytes) -> Fragment:
    reader = BitReader(payload)
    transfer = read_transfer(reader)
    fragment_index = reader.read(_INDEX_BITS)
    interval_s = HINT_INTERVALS_S[reader.read(_HINT_FIELD_BITS)]
    hint = PollHint(interval_s, HINT_ACKNOWLEDGEMENT_COUNTS[reader.read(_HINT_FIELD_BITS)])
    data = payload[reader.bit_offset // 8 :]
    if fragment_index >= transfer.fragment_count:
        raise DecodeError(f"fragment index {fragment_index} is not below count {transfer.fragment_count}")
    if not data:
        raise DecodeError("fragment has no data")
    return Fragment(transfer, fragment_index, hint, data)
