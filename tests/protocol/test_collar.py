import pytest

from cuesta.protocol.capabilities import MIN_LIBRARY_SIZE
from cuesta.protocol.collar import Collar
from cuesta.protocol.fence import Assignment
from cuesta.protocol.fragment import PollHint
from cuesta.protocol.report import Containment, TransferState, decode_report
from cuesta.protocol.tags import ReceiptKind, compute_receipt_tag
from tests.support.fences import CENTER, DEV_EUI, KEY, build_payloads, create_paddock

FIRST, SECOND = create_paddock(1), create_paddock(2)
OUTSIDE = (0, 0)


@pytest.fixture
def collar():
    return Collar(DEV_EUI, KEY)


def deliver(collar, assignment, now=0, **options):
    for payload in build_payloads(assignment, **options):
        collar.receive_downlink(payload, now)


def read_report(collar, max_payload_bytes=51):
    payload = collar.build_report(CENTER, 80, max_payload_bytes)
    assert len(payload) <= max_payload_bytes
    return decode_report(payload)


def test_newer_version_discards_a_partial_one_and_an_older_is_ignored(collar):
    old, new = build_payloads(Assignment(1, FIRST)), build_payloads(Assignment(2, SECOND))
    for payload in (old[0], new[1], old[1], old[0]):
        collar.receive_downlink(payload, 0)
    progress = read_report(collar).progress
    assert (progress.transfer.version, progress.bitmap, collar.flash.active.version) == (2, 0b10, 0)
    collar.receive_downlink(new[0], 0)
    assert collar.flash.active == Assignment(2, SECOND)


def test_reboot_loses_the_partial_transfer_and_keeps_the_fence(collar):
    deliver(collar, Assignment(1, FIRST))
    collar.receive_downlink(build_payloads(Assignment(2, SECOND))[0], 0)
    collar.reboot()
    assert read_report(collar).progress.state is TransferState.IDLE
    assert collar.flash.active.fence == FIRST


def test_no_downlink_contains_a_receipt_tag():
    assignment = Assignment(1, FIRST, 100)
    tags = {compute_receipt_tag(kind, KEY, DEV_EUI, assignment) for kind in ReceiptKind}
    assert len(tags) == 2
    assert not any(tag in b"".join(build_payloads(assignment)) for tag in tags)


def test_reference_to_an_evicted_fence_fails(collar):
    for version in range(1, MIN_LIBRARY_SIZE + 2):
        deliver(collar, Assignment(version, create_paddock(version)))
    deliver(collar, Assignment(20, FIRST), held_fences=(FIRST,))
    assert read_report(collar).progress.state is TransferState.DELTA_FAILED
    deliver(collar, Assignment(21, SECOND), held_fences=(SECOND,))
    assert collar.flash.active == Assignment(21, SECOND)


def test_scheduled_move_survives_a_reboot_and_activates_at_its_time(collar):
    deliver(collar, Assignment(1, FIRST, activate_at=100))
    collar.reboot()
    collar.advance_time(99.9)
    assert (collar.flash.active.version, read_report(collar).stored.version) == (0, 1)
    collar.advance_time(100)
    assert (collar.flash.active.version, read_report(collar).stored.version) == (1, 0)


def test_late_scheduled_move_activates_on_arrival(collar):
    deliver(collar, Assignment(1, FIRST, activate_at=100), now=500)
    assert collar.flash.active.version == 1


@pytest.mark.parametrize("activate_at", [None, 200])
def test_higher_version_drops_a_stored_move(collar, activate_at):
    deliver(collar, Assignment(1, FIRST, activate_at=100))
    deliver(collar, Assignment(2, SECOND, activate_at))
    collar.advance_time(150)
    assert collar.flash.active.version != 1
    collar.advance_time(200)
    assert collar.flash.active.version == 2


def test_animal_is_not_stimulated_before_it_enters_a_new_fence(collar):
    assert collar.observe_position(OUTSIDE) is Containment.NO_FENCE
    deliver(collar, Assignment(1, FIRST))
    observed = [collar.observe_position(position) for position in (OUTSIDE, CENTER, OUTSIDE)]
    assert observed == [Containment.NOT_ENTERED, Containment.CONTAINED, Containment.ESCAPED]
    deliver(collar, Assignment(2, FIRST))
    assert collar.observe_position(OUTSIDE) is Containment.ESCAPED
    deliver(collar, Assignment(3, SECOND))
    assert collar.observe_position(OUTSIDE) is Containment.NOT_ENTERED


@pytest.mark.parametrize(
    ("hint", "expected_intervals"),
    [(PollHint(), [30, 30, 300, 300]), (PollHint(120, 2), [120, 120, 120, 300])],
)
def test_hint_sets_the_interval_and_the_acknowledgement_count(collar, hint, expected_intervals):
    intervals = []
    for payload in [*build_payloads(Assignment(1, FIRST), hint=hint), b"", b""]:
        collar.receive_downlink(payload, 0)
        intervals.append(collar.get_report_interval(300, 30))
        read_report(collar)
    assert intervals == expected_intervals


@pytest.mark.parametrize("version", [1, 2**27])
def test_short_reports_send_awaited_state_first_and_then_all_sections(collar, version):
    first, second = build_payloads(Assignment(version, FIRST))
    collar.receive_downlink(first, 0)
    assert all(read_report(collar, 11).progress.bitmap == 1 for _ in range(4))
    collar.receive_downlink(second, 0)
    reports = [read_report(collar, 11) for _ in range(2)]
    assert reports[0].active.receipt.version == version
    assert reports[1].telemetry.position == CENTER
