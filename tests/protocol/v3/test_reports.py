from contextlib import suppress

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec import structs

from cuesta.protocol.bits import DecodeError
from cuesta.protocol.fence import HALF_TURN, MAX_LATITUDE, MAX_VERSION, NO_FENCE, Assignment, Fence
from cuesta.protocol.fragment import Transfer, plan_move_list, plan_transfer
from cuesta.protocol.move_list import MoveList
from cuesta.protocol.report import Containment, Receipt, TransferSection, TransferState
from cuesta.protocol.tags import ReceiptKind, compute_receipt_tag
from cuesta.protocol.v3.report import DETAILS, Condition, Format, GroupProgress, Protocol3Report
from cuesta.protocol.v3.report_codec import (
    AuthenticationError,
    authenticate_report,
    decode_report,
    find_area,
    seal_report,
)
from cuesta.protocol.v3.reporter import ANNOUNCEMENT_REPORT_COUNT, MIN_WHOLE_REPORT_LIMIT_BYTES
from tests.protocol.strategies import SEEDED
from tests.support.protocol_3 import (
    INSIDE,
    OUTSIDE,
    SQUARE,
    create_collar,
    get_credentials,
    read_report,
    send_transfer,
    settle_collar,
)

KEY, DEV_EUI = get_credentials(0)
FAR_SQUARE = Fence((((5000, 5000), (5400, 5000), (5400, 5400), (5000, 5400)),))
SIZE_LIMITS = pytest.mark.parametrize("max_payload_bytes", [11, 51])


def create_fenced_collar():
    collar = create_collar()
    send_transfer(collar, plan_transfer(Assignment(3, SQUARE)))
    return collar


@SIZE_LIMITS
def test_idle_report_is_brief_and_refers_to_the_status(max_payload_bytes):
    collar = create_fenced_collar()
    reports = [read_report(collar, INSIDE, max_payload_bytes) for _ in range(130)]
    assert len(collar.build_report(INSIDE, 80, max_payload_bytes)) == 11
    status = collar.get_status()
    assert (reports[-1].format, reports[-1].offset) == (Format.BRIEF, (200, 200))
    assert reports[-1].add_status(status).status == status
    assert reports[-1].add_status(structs.replace(status, active_version=2)).status is None
    for attribute in (*DETAILS.values(), "active_receipt", "condition", "stored_version", "escape_count"):
        assert sum(getattr(report, attribute) is not None for report in reports) >= 3, attribute


def test_idle_report_without_a_fence_has_13_bytes_and_the_exact_position():
    collar, far_position = create_collar(), (INSIDE[0] + 70_000, INSIDE[1])
    settle_collar(collar)
    assert len(collar.build_report(INSIDE, 80)) == 13
    report = read_report(collar, OUTSIDE).add_status(collar.get_status())
    assert (report.position, report.containment, report.active_version) == (OUTSIDE, Containment.NO_FENCE, 0)
    assert [read_report(collar, far_position).position for _ in range(3)] == [far_position] * 3
    with pytest.raises(AuthenticationError):
        read_report(collar, far_position)


@SIZE_LIMITS
def test_any_changed_bit_or_another_key_fails_a_tagged_report(max_payload_bytes):
    collar = create_fenced_collar()
    for index in range(30):
        payload = collar.build_report(OUTSIDE if index % 8 > 4 else INSIDE, 80, max_payload_bytes)
        if authenticate_report(payload, KEY, DEV_EUI, 0, [INSIDE]).counter is None:
            continue
        with pytest.raises(AuthenticationError):
            authenticate_report(payload, bytes(16), DEV_EUI, 0, [INSIDE])
        for bit_index in range(8 * len(payload)):
            changed = (int.from_bytes(payload) ^ 1 << bit_index).to_bytes(len(payload))
            with suppress(DecodeError):
                assert authenticate_report(changed, KEY, DEV_EUI, 0, [INSIDE]).counter is None


def test_counter_rises_through_reboots_storage_losses_and_the_end_of_an_epoch():
    collar, counters = create_fenced_collar(), []
    for action in [collar.reboot, collar.erase_storage] * 20:
        action()
        counters += [read_report(collar).counter for _ in range(2)]
    counters += [read_report(collar).counter for _ in range(4100)]
    assert counters == sorted(set(counters))
    assert counters[-1] == 41 * 4096 + 5


def test_counter_is_completed_in_both_directions_and_the_epoch_field_needs_no_knowledge():
    collar = create_fenced_collar()
    for _ in range(100):
        collar.reboot()
    with_epoch = collar.build_report(INSIDE, 80)
    settle_collar(collar)
    brief, counter = collar.build_report(INSIDE, 80), 100 * 4096 + 1 + ANNOUNCEMENT_REPORT_COUNT
    assert authenticate_report(with_epoch, KEY, DEV_EUI).counter == 100 * 4096
    for distance in (-32_767, 32_767):
        assert authenticate_report(brief, KEY, DEV_EUI, counter + distance).counter == counter
    with pytest.raises(AuthenticationError):
        authenticate_report(brief, KEY, DEV_EUI, counter + 40_000)


def test_escape_count_names_one_escape_until_the_animal_is_contained_or_released():
    collar = create_fenced_collar()

    def get_escape_count(position):
        collar.observe_position(position)
        return collar.get_status().escape_count

    assert list(map(get_escape_count, [OUTSIDE, INSIDE, OUTSIDE, None, OUTSIDE, INSIDE, OUTSIDE])) == [
        0,
        0,
        1,
        1,
        1,
        2,
        3,
    ]
    collar.reboot()
    send_transfer(collar, plan_transfer(Assignment(4, FAR_SQUARE)))
    assert get_escape_count(INSIDE) == 3
    collar.erase_storage()
    assert get_escape_count(INSIDE) == 3
    send_transfer(collar, plan_transfer(Assignment(5, NO_FENCE)))
    assert get_escape_count(None) == 4


@SIZE_LIMITS
def test_escape_is_in_the_next_report_even_during_a_transfer(max_payload_bytes):
    collar = create_fenced_collar()
    read_report(collar, INSIDE, max_payload_bytes)
    collar.receive_downlink(
        plan_transfer(Assignment(4, SQUARE), max_payload_bytes=10).build_payload(KEY, DEV_EUI, 0), 0
    )
    report = read_report(collar, OUTSIDE, max_payload_bytes)
    assert (report.containment, report.escape_count, report.active_version) == (Containment.ESCAPED, 1, 3)


def test_changed_condition_precedes_the_pending_details_in_small_reports():
    collar = create_fenced_collar()
    for _ in range(6):
        read_report(collar, INSIDE, 11)
    collar.clock_offset_s = None
    conditions = [read_report(collar, INSIDE, 11).condition for _ in range(2)]
    assert Condition(has_valid_time=False) in conditions


def test_long_transfer_with_small_reports_still_has_tagged_ones():
    collar = create_fenced_collar()
    collar.receive_downlink(
        plan_transfer(Assignment(4, SQUARE), max_payload_bytes=10).build_payload(KEY, DEV_EUI, 0), 0
    )
    formats = []
    for now in range(0, 1800, 300):
        collar.advance_time(now)
        formats.append(read_report(collar, INSIDE, 11).format)
    assert formats == [Format.PROGRESS, Format.PROGRESS, Format.ENFORCEMENT] * 2


@SIZE_LIMITS
def test_receipt_is_masked_on_the_air(max_payload_bytes):
    payload = create_fenced_collar().build_report(INSIDE, 80, max_payload_bytes)
    tag = compute_receipt_tag(ReceiptKind.CONFIRMED, KEY, DEV_EUI, Assignment(3, SQUARE))
    assert decode_report(payload).active_receipt.tag != tag
    assert authenticate_report(payload, KEY, DEV_EUI).active_receipt == Receipt(3, tag)


def test_reports_carry_the_receipts_of_all_stored_moves():
    collar = create_fenced_collar()
    settle_collar(collar)
    moves = tuple(Assignment(4 + index, SQUARE, 1000 + index) for index in range(5))
    send_transfer(collar, plan_move_list(MoveList(moves), held_fences=(SQUARE,)))
    reports = [read_report(collar) for _ in range(6)]
    receipts = {
        receipt for report in reports for receipt in (report.stored_receipt, *report.earlier_receipts)
    }
    assert receipts == {
        Receipt(move.version, compute_receipt_tag(ReceiptKind.STORED, KEY, DEV_EUI, move)) for move in moves
    }


def test_refresh_repeats_the_battery_and_changed_cue_count():
    collar = create_fenced_collar()
    settle_collar(collar)
    collar.give_stimulus(is_pulse=False)
    assert read_report(collar).format is Format.BRIEF
    collar.advance_time(3600)
    report = read_report(collar)
    assert (report.battery_percent, report.stimuli.cue_count, report.position) == (80, 1, INSIDE)
    assert read_report(collar).format is Format.BRIEF
    collar.give_stimulus(is_pulse=True)
    assert read_report(collar).stimuli.pulse_count == 1


@SEEDED
@given(st.integers(-HALF_TURN, HALF_TURN - 1), st.integers(-MAX_LATITUDE, MAX_LATITUDE))
def test_position_field_is_completed_from_its_area_and_never_wrongly(longitude, latitude):
    position = longitude, latitude
    area_report = Protocol3Report(format=Format.AREA, counter=1, area=find_area(position))
    area = authenticate_report(seal_report(area_report, KEY, DEV_EUI), KEY, DEV_EUI).area
    payload = seal_report(Protocol3Report(format=Format.POSITION, counter=2, position=position), KEY, DEV_EUI)
    far_point = longitude, latitude + (70_000 if latitude < 0 else -70_000)
    assert authenticate_report(payload, KEY, DEV_EUI, 0, [far_point, area]).position == position
    with pytest.raises(AuthenticationError):
        authenticate_report(payload, KEY, DEV_EUI, 0, [far_point])


def test_largest_whole_report_fits_its_limit():
    report = Protocol3Report(
        format=Format.WHOLE,
        counter=1,
        containment=Containment.ESCAPED,
        escape_count=255,
        active_version=MAX_VERSION,
        condition=Condition(),
        stored_version=MAX_VERSION,
        active_receipt=Receipt(MAX_VERSION, b"abcd"),
        stored_receipt=Receipt(MAX_VERSION, b"efgh"),
        progress=TransferSection(TransferState.CHECKSUM_FAILED, Transfer(MAX_VERSION, False, 8)),
        group_progress=GroupProgress(4095, 7, True),
        position=INSIDE,
    )
    payload = seal_report(report, KEY, DEV_EUI)
    assert len(payload) == MIN_WHOLE_REPORT_LIMIT_BYTES
    assert authenticate_report(payload, KEY, DEV_EUI) == report


@SEEDED
@given(st.binary(max_size=60))
def test_arbitrary_payload_is_never_authentic(payload):
    with suppress(DecodeError):
        assert authenticate_report(payload, KEY, DEV_EUI, 0, [INSIDE]).counter is None
