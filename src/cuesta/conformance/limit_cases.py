"""Test cases at the limits of each field. A refused body has the checksum of a lenient decoder's result."""

from dataclasses import replace
from functools import partial

from cuesta.conformance.script import CENTER, Script, create_rectangle
from cuesta.protocol.bits import BitWriter
from cuesta.protocol.encoding import TIME_BITS, encode_fence, write_point
from cuesta.protocol.fence import (
    HALF_TURN,
    MAX_LATITUDE,
    MAX_VERSION,
    NO_FENCE,
    Fence,
    add_points,
    wrap_longitude,
)
from cuesta.protocol.fragment import plan_move_list, plan_transfer, split_body
from cuesta.protocol.move_list import MoveList
from cuesta.protocol.tags import compute_checksum, compute_move_list_checksum

_RINGS_OF_EQUAL_FINGERPRINT = (((415, 404), (617, 365), (508, 572)), ((386, 399), (613, 410), (480, 610)))


class _UncheckedFence(Fence):
    def __post_init__(self) -> None:
        """Accept corners that are out of range."""


def check_coordinate_ranges(script: Script) -> None:
    """A body with a coordinate out of range fails."""
    for corner in ((HALF_TURN, 0), (0, MAX_LATITUDE + 1), (0, -MAX_LATITUDE - 1), (0, MAX_LATITUDE)):
        for is_raw in (False, True) if corner[1] >= 0 else (False,):
            for longitude in (corner[0], wrap_longitude(corner[0])):
                move = script.create_move(_UncheckedFence((((9, 9), (99, 9), corner),)))
                decoded = replace(move, fence=_UncheckedFence((((9, 9), (99, 9), (longitude, corner[1])),)))
                plan = plan_transfer(move, is_raw=is_raw)
                script.send_plan(
                    plan._replace(compute_checksum=partial(compute_checksum, assignment=decoded))
                )


def check_longest_fields(script: Script) -> None:
    """A collar accepts a body of 376 bytes, long Rice codes, and a small version in the long form."""
    for parameter, turn_count in ((0, 0), (31, 100)):
        writer = BitWriter()
        writer.write(0b00_0001_00000, 11)
        write_point(writer, (0, 0))
        writer.write(parameter << 5 | parameter, 10)
        for value in (1449 + 2 * HALF_TURN * turn_count, 0, 0, 1):
            writer.write_rice(value, parameter)
        move = script.create_move(Fence((((0, 0), (1449, 0), (1449, 1)),)))
        script.send_plan(
            split_body(move.version, writer.to_bytes(), partial(compute_checksum, assignment=move))
        )
    [payload] = script.list_payloads(plan_transfer(script.create_move(script.draw_fence(4))))
    script.send_payloads([b"\x80" + payload])


def check_ring_counts(script: Script) -> None:
    """Each of up to 10 rings is enforced. With 7, the input of a tag fills its last AES block."""
    outer = tuple(add_points(CENTER, offset) for offset in ((-500, -500), (900, -500), (0, 900)))
    zones = [create_rectangle(20 * index, 10, 20 * index + 9, 19)[:3] for index in range(9)]
    for zone_count in range(len(zones) + 1):
        script.send_fence(Fence((outer, *zones[:zone_count])))
        script.check_fixes([CENTER, *(add_points(zone[0], (7, 2)) for zone in zones)])


def check_exact_arithmetic(script: Script) -> None:
    """Products are compared exactly, and fences by their corners and not by their fingerprints."""
    size = 1_000_000
    script.send_fence(Fence((((0, 0), (size, size + 1), (0, size + 1)),)))
    script.check_fixes([(size - 1, size), (size, size), (1, 1), (1, 2)])
    for ring in _RINGS_OF_EQUAL_FINGERPRINT:
        script.send_fence(Fence((ring,)))
        script.check_fixes([(0, 0), (500, 480), (0, 0)])


def check_unusual_deltas(script: Script) -> None:
    """A delta may be in a raw transfer, have no rings, or divide its base's corners into other rings."""
    corners = (*create_rectangle(-90, -90, 90, 90), *create_rectangle(-50, 30, -30, 50)[:3])
    base, regrouped = (Fence((corners[:count], corners[count:])) for count in (4, 3))
    script.send_fence(base)
    for fence in (regrouped, NO_FENCE, base):
        script.check_fixes([add_points(CENTER, (50, 0))])
        move = script.create_move(fence)
        encoded = encode_fence(fence, None, base=base)
        script.send_plan(
            split_body(move.version, encoded, partial(compute_checksum, assignment=move), is_raw=True)
        )
        script.check_fixes([(0, 0)])


def check_move_list_limits(script: Script) -> None:
    """A move list fails if it has a reserved value, or if a version or a time overflows."""
    fence = script.draw_fence(3)
    plan = plan_move_list(MoveList((script.create_move(fence),)))
    for end_bit_offset in (9, 11):  # The first entry's handover and fence fields end at these offsets.
        encoded = int.from_bytes(plan.encoded) | 3 << 8 * len(plan.encoded) - end_bit_offset
        script.send_plan(plan._replace(encoded=encoded.to_bytes(len(plan.encoded))))
    first, wrapped = script.create_move(fence, 100), script.create_move(fence, -100)
    plan = plan_move_list(
        MoveList((first, replace(wrapped, activate_at=script.now - 100 + (1 << TIME_BITS))))
    )
    checksum = partial(compute_move_list_checksum, moves=(first, wrapped), is_first_due=False)
    script.send_plan(plan._replace(compute_checksum=checksum))
    script.version = MAX_VERSION - 1
    script.send_moves(script.create_move(fence), script.create_move(fence, 100))


def check_plan_size(script: Script) -> None:
    """Only moves that remain stored count against the plan size, and a refused move changes no library."""
    script.send_fence(fence := script.draw_fence(3))
    for index in range(script.capabilities.plan_size):
        script.send_moves(script.create_move(fence, 100 + index))
    script.send_moves(script.create_move(refused := script.draw_fence(), 500))
    script.send_fence(refused, base=refused)
    script.send_moves(script.create_move(fence, 600), script.create_move(fence, 700), is_first_due=True)


CASES = [
    check_coordinate_ranges,
    check_longest_fields,
    check_ring_counts,
    check_exact_arithmetic,
    check_unusual_deltas,
]
PROTOCOL_2_CASES = [check_move_list_limits, check_plan_size]
