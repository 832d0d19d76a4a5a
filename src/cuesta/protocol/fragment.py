"""Downlink fragments, and the division of an assignment into them.

A body is split evenly, so the collar and a header's `Transfer` determine every byte of a fence body on any
node. A delta depends on the base that a node chose, so it is never split. Two nodes can encode a handover
differently; the checksum then fails, and the transfer is repeated.
"""

from collections.abc import Callable
from functools import lru_cache, partial
from typing import NamedTuple

from cuesta.protocol.bits import SHORT_VERSION_BITS, BitReader, BitWriter, DecodeError
from cuesta.protocol.bodies import BodyContent
from cuesta.protocol.capabilities import MIN_DOWNLINK_BYTES
from cuesta.protocol.encoding import encode_fence, list_delta_bases
from cuesta.protocol.fence import Assignment, Fence
from cuesta.protocol.move_list import DUE_NOTICE_PREFIX, MoveList, encode_move_list
from cuesta.protocol.tags import TAG_BYTES, compute_due_notice_checksum

PORT = 10  # The LoRaWAN FPort of all downlinks, and of the reports of protocols 1 and 2.
MAX_FRAGMENT_BYTES = MIN_DOWNLINK_BYTES  # Every collar accepts this size.
SHORT_HEADER_BYTES = 4  # A long version takes one byte more.
TIMED_HINT_BYTES = 2
HINT_INTERVALS_S = (None, 60, 120, 300)
HINT_ACKNOWLEDGEMENT_COUNTS = (1, 2, 4, 8)
POWER_REDUCTION_DB = 10
LOW_POWER_REPORT_COUNT = 12  # The count starts at the hint, and includes the acknowledgements.

_INDEX_BITS = 3
_HINT_FIELD_BITS = 2
_NEXT_UPLINK_BITS = 11


class Transfer(NamedTuple):
    """Identifies the fragments that belong together."""

    version: int
    is_raw: bool
    fragment_count: int


class PollHint(NamedTuple):
    """When the collar reports after this fragment."""

    interval_s: int | None = None  # None selects the collar's own transfer interval.
    # The collar sends this many reports at `interval_s` once the transfer is complete.
    acknowledgement_count: int = 1
    # These two need the `timed_hints` capability, and TIMED_HINT_BYTES more in the fragment.
    # The exact first interval, from the start of the answered uplink.
    next_uplink_s: int | None = None
    lowers_power: bool = False  # The reports after the acknowledgements use POWER_REDUCTION_DB less power.


NO_HINT = PollHint()
_TIMED_HINT_MARKER = PollHint(HINT_INTERVALS_S[-1], HINT_ACKNOWLEDGEMENT_COUNTS[-1])


class Fragment(NamedTuple):
    transfer: Transfer
    fragment_index: int
    hint: PollHint
    data: bytes


class TransferPlan(NamedTuple):
    """An encoded body. It lacks only the checksum, which differs for each collar."""

    compute_checksum: Callable[[bytes, str], bytes]  # The function takes a key and a DevEUI.
    transfer: Transfer
    encoded: bytes
    data_bytes: int  # Each fragment has this many bytes of the body. The last one may have fewer.
    payload_bytes: int  # `data_bytes` plus the size of the header.
    content: BodyContent | None = None  # What `encoded` decodes to, if it is a fence body or a move list.

    def build_payload(self, key: bytes, dev_eui: str, fragment_index: int, hint: PollHint = NO_HINT) -> bytes:
        header = _encode_header(self.transfer, fragment_index, hint)
        return header + self.build_data(key, dev_eui, fragment_index)

    def build_data(self, key: bytes, dev_eui: str, fragment_index: int) -> bytes:
        body, size = self.encoded, self.data_bytes
        if (fragment_index + 1) * size > len(body):
            body += self.compute_checksum(key, dev_eui)
        return body[fragment_index * size : (fragment_index + 1) * size]


def split_body(
    version: int,
    encoded: bytes,
    compute_checksum: Callable[[bytes, str], bytes],
    is_raw: bool = False,
    max_payload_bytes: int = MAX_FRAGMENT_BYTES,
) -> TransferPlan:
    """Fragments exceed `max_payload_bytes` only if the body would need more than a transfer can have."""
    header_bytes = SHORT_HEADER_BYTES + (version >= 1 << SHORT_VERSION_BITS)
    body_bytes = len(encoded) + TAG_BYTES
    max_fragment_count = (1 << _INDEX_BITS) - is_raw  # 8 raw fragments identify the storage probe.
    fragment_count = min(-(-body_bytes // (max_payload_bytes - header_bytes)), max_fragment_count)
    data_bytes = -(-body_bytes // fragment_count)
    transfer = Transfer(version, is_raw, fragment_count)
    return TransferPlan(compute_checksum, transfer, encoded, data_bytes, header_bytes + data_bytes)


def _split_content(
    content: BodyContent, encoded: bytes, is_raw: bool, max_payload_bytes: int
) -> TransferPlan:
    plan = split_body(content.moves[0].version, encoded, content.compute_checksum, is_raw, max_payload_bytes)
    return plan._replace(content=content)


@lru_cache(4096)  # A herd's collars share one plan. A million collars are about 9,000 herds.
def plan_transfer(
    assignment: Assignment,
    *,
    is_raw: bool = False,
    held_fences: tuple[Fence, ...] = (),
    max_payload_bytes: int = MAX_FRAGMENT_BYTES,
) -> TransferPlan:
    """Plan the shortest fence body: a one-fragment delta on one of `held_fences`, or the full fence."""

    def plan_encoding(base: Fence | None) -> TransferPlan:
        encoded = encode_fence(assignment.fence, assignment.activate_at, is_raw=is_raw, base=base)
        return _split_content(
            BodyContent((assignment.remove_handover(),)), encoded, is_raw, max_payload_bytes
        )

    deltas = map(plan_encoding, list_delta_bases(assignment.fence, () if is_raw else held_fences))
    short_deltas = (delta for delta in deltas if delta.transfer.fragment_count == 1)
    return min([plan_encoding(None), *short_deltas], key=lambda plan: len(plan.encoded))


@lru_cache(4096)
def plan_move_list(
    move_list: MoveList,
    *,
    is_raw: bool = False,
    held_fences: tuple[Fence, ...] = (),
    preceding_fingerprint: int | None = None,
    max_payload_bytes: int = MAX_FRAGMENT_BYTES,
) -> TransferPlan:
    """Plan as many of the moves as fit in one fragment, or else the first one in full."""
    moves, is_first_due = move_list

    def plan_prefix(move_count: int, library: tuple[Fence, ...]) -> TransferPlan:
        prefix = MoveList(moves[:move_count], is_first_due)
        encoded = encode_move_list(prefix, is_raw, library, preceding_fingerprint)
        content = BodyContent(prefix.moves, is_move_list=True, is_first_due=is_first_due)
        return _split_content(content, encoded, is_raw, max_payload_bytes)

    longest = None
    for move_count in range(1, len(moves) + 1):
        plan = plan_prefix(move_count, held_fences)
        if plan.transfer.fragment_count > 1:
            break
        longest = plan
    return longest or plan_prefix(1, ())


def plan_due_notice(version: int) -> TransferPlan:
    return split_body(version, DUE_NOTICE_PREFIX, partial(compute_due_notice_checksum, version=version))


@lru_cache(1024)
def remove_timing(hint: PollHint) -> PollHint:
    """Return the nearest hint that needs no extra bytes, and that every collar reads alike."""
    hint = PollHint(hint.interval_s, hint.acknowledgement_count)
    return PollHint(hint.interval_s) if hint == _TIMED_HINT_MARKER else hint


def write_transfer(writer: BitWriter, transfer: Transfer) -> None:
    writer.write_version(transfer.version)
    _write_division(writer, transfer)


def read_transfer(reader: BitReader) -> Transfer:
    return _read_division(reader, reader.read_version())


def write_fragment_fields(writer: BitWriter, transfer: Transfer, fragment_index: int, hint: PollHint) -> None:
    """Write the fields that follow the version in the header of a unicast or a group fragment."""
    _write_division(writer, transfer)
    writer.write(fragment_index, _INDEX_BITS)
    write_hint(writer, hint)


def read_fragment_fields(reader: BitReader, version: int) -> tuple[Transfer, int, PollHint]:
    transfer = _read_division(reader, version)
    fragment_index = reader.read(_INDEX_BITS)
    if fragment_index >= transfer.fragment_count:
        raise DecodeError(f"fragment index {fragment_index} is not below count {transfer.fragment_count}")
    return transfer, fragment_index, read_hint(reader)


def encode_fragment(fragment: Fragment) -> bytes:
    return _encode_header(fragment.transfer, fragment.fragment_index, fragment.hint) + fragment.data


@lru_cache(4096)  # A herd's collars share a few results.
def _encode_header(transfer: Transfer, fragment_index: int, hint: PollHint) -> bytes:
    writer = BitWriter()
    is_timed = bool(hint.next_uplink_s or hint.lowers_power)
    writer.write_version(transfer.version)
    write_fragment_fields(writer, transfer, fragment_index, _TIMED_HINT_MARKER if is_timed else hint)
    if is_timed:
        writer.write(hint.next_uplink_s or 0, _NEXT_UPLINK_BITS)
        writer.write(hint.lowers_power, 1)
        write_hint(writer, hint)
    return writer.to_bytes()


def decode_fragment(payload: bytes, has_timed_hints: bool = False) -> Fragment:
    """`has_timed_hints` is the receiving collar's capability."""
    reader = BitReader(payload)
    transfer, fragment_index, hint = read_fragment_fields(reader, reader.read_version())
    if has_timed_hints and hint == _TIMED_HINT_MARKER:
        next_uplink_s = reader.read(_NEXT_UPLINK_BITS) or None
        lowers_power = bool(reader.read(1))
        hint = read_hint(reader)._replace(next_uplink_s=next_uplink_s, lowers_power=lowers_power)
    return Fragment(transfer, fragment_index, hint, reader.read_remaining_bytes())


def _write_division(writer: BitWriter, transfer: Transfer) -> None:
    writer.write(transfer.is_raw, 1)
    writer.write(transfer.fragment_count - 1, _INDEX_BITS)


def _read_division(reader: BitReader, version: int) -> Transfer:
    return Transfer(version, bool(reader.read(1)), reader.read(_INDEX_BITS) + 1)


def write_hint(writer: BitWriter, hint: PollHint) -> None:
    writer.write(HINT_INTERVALS_S.index(hint.interval_s), _HINT_FIELD_BITS)
    writer.write(HINT_ACKNOWLEDGEMENT_COUNTS.index(hint.acknowledgement_count), _HINT_FIELD_BITS)


def read_hint(reader: BitReader) -> PollHint:
    interval_s = HINT_INTERVALS_S[reader.read(_HINT_FIELD_BITS)]
    return PollHint(interval_s, HINT_ACKNOWLEDGEMENT_COUNTS[reader.read(_HINT_FIELD_BITS)])
