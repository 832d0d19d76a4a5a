import itertools
from contextlib import suppress

import pytest
import shapely
from hypothesis import given
from hypothesis import strategies as st

from cuesta.protocol.bits import DecodeError
from cuesta.protocol.encoding import decode_fence, encode_fence
from cuesta.protocol.fence import HALF_TURN, MAX_VERSION, NO_FENCE, Assignment, Fence
from cuesta.protocol.fragment import Transfer
from cuesta.protocol.report import (
    MAX_PROTOCOL_1_REPORT_BYTES,
    ActiveSection,
    Containment,
    HandoverState,
    Receipt,
    Report,
    StatusSection,
    TelemetrySection,
    TransferSection,
    TransferState,
    decode_report,
    encode_report,
    peek_short_report,
)
from tests.protocol.strategies import SEEDED, draw_fence
from tests.support.fences import CENTER, advance_strip, build_payloads, create_paddock

MAX_ACTIVATE_AT = 2**32 - 1

PADDOCK = create_paddock(1)
LONGEST_REPORT = Report(
    ActiveSection(Receipt(MAX_VERSION - 2, b"abcd"), Containment.ESCAPED),
    TransferSection(TransferState.RECEIVING, Transfer(MAX_VERSION, True, 8), 0b1010_0001),
    Receipt(MAX_VERSION - 1, b"efgh"),
    TelemetrySection(CENTER, 100),
)


@SEEDED
@given(draw_fence(), st.none() | st.integers(1, MAX_ACTIVATE_AT), draw_fence())
def test_every_encoding_is_lossless(fence, activate_at, unrelated):
    expected = fence, activate_at
    assert Fence.from_bytes(fence.to_bytes()) == fence
    assert decode_fence(encode_fence(*expected, is_raw=True), True, []) == expected
    assert decode_fence(encode_fence(*expected), False, []) == expected
    for base in (fence, advance_strip(fence), unrelated):
        assert decode_fence(encode_fence(*expected, base=base), False, [base]) == expected


@SEEDED
@given(draw_fence(), st.booleans())
def test_every_fence_fits_in_fragments_of_51_bytes(fence, is_raw):
    payloads = build_payloads(Assignment(MAX_VERSION, fence, MAX_ACTIVATE_AT), is_raw=is_raw)
    assert max(map(len, payloads)) <= 51


@pytest.mark.parametrize(
    ("fence", "options", "expected_count"),
    [
        (PADDOCK, {"is_raw": True}, 5),
        (PADDOCK, {}, 2),
        (create_paddock(1, radius=800), {}, 2),
        (create_paddock(1, radius=25_000), {}, 3),
        (PADDOCK, {"held_fences": (create_paddock(2), PADDOCK)}, 1),
        (advance_strip(PADDOCK), {"held_fences": (NO_FENCE, PADDOCK)}, 1),
        (PADDOCK, {"held_fences": (create_paddock(2),)}, 2),
        (PADDOCK, {"is_raw": True, "max_payload_bytes": 242}, 1),
        (NO_FENCE, {"held_fences": (PADDOCK,)}, 1),
    ],
)
def test_fragment_count(fence, options, expected_count):
    assert len(build_payloads(Assignment(9, fence), **options)) == expected_count


def test_longest_report_has_the_stated_size_and_round_trips():
    payload = encode_report(LONGEST_REPORT)
    assert len(payload) == MAX_PROTOCOL_1_REPORT_BYTES
    assert decode_report(payload) == LONGEST_REPORT


def test_truncated_and_extended_reports_are_malformed():
    payload = encode_report(LONGEST_REPORT)
    for malformed in [payload + b"\0", *(payload[:length] for length in range(len(payload)))]:
        with pytest.raises(DecodeError):
            decode_report(malformed)


@SEEDED
@given(st.binary(max_size=60))
def test_arbitrary_bytes_decode_consistently_or_raise_decode_error(payload):
    with suppress(DecodeError):
        report = decode_report(payload)
        assert decode_report(encode_report(report)) == report
    with suppress(DecodeError):
        decoded = decode_fence(payload, False, [PADDOCK])
        assert decode_fence(encode_fence(*decoded), False, []) == decoded


def test_peeking_at_a_short_report_agrees_with_decoding_it():
    for containment, label, version, tag, state in itertools.product(
        Containment, (0, 1, 127), (1, 8191, 8192), (b"", b"abcd"), TransferState
    ):
        report = Report(
            ActiveSection(Receipt(version, tag), containment),
            TransferSection(state, Transfer(version, False, 2) if state else None),
            Receipt(),
            TelemetrySection(None, None),
            StatusSection(True, HandoverState.STRAGGLING, group_label=label, has_heard_group=bool(label)),
        )
        expected = None if tag or version >= 8192 else (containment, state)
        assert peek_short_report(encode_report(report) + bytes(4)) == expected


def test_containment_agrees_with_shapely_for_a_fence_with_a_hole():
    outer = PADDOCK.rings[0][::2]
    hole = create_paddock(2, radius=150).rings[0][::2]
    fence = Fence((outer, hole))
    polygon = shapely.Polygon(outer, [hole])
    points = [(CENTER[0] + x, CENTER[1] + y) for x in range(-600, 600, 37) for y in range(-600, 600, 41)]
    for point in points:
        if not polygon.touches(shapely.Point(point)):
            assert fence.contains(point) == polygon.contains(shapely.Point(point))


def test_fence_across_the_antimeridian_contains_only_the_short_side():
    fence = Fence((((HALF_TURN - 9, -9), (9 - HALF_TURN, -9), (9 - HALF_TURN, 9), (HALF_TURN - 9, 9)),))
    assert fence.contains((HALF_TURN - 1, 0))
    assert fence.contains((-HALF_TURN, 0))
    assert not fence.contains((0, 0))
