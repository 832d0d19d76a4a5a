"""A collar that has lost its fences is detected whichever versions it ignores, and a healthy one never is."""

import pytest
from msgspec import structs

from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.protocol.fence import Assignment
from cuesta.protocol.report import TransferState, decode_report
from cuesta.reconciler.collars.challenges import MIN_REISSUE_INTERVAL_S
from tests.reconciler.harness import START, Ranch
from tests.support.fences import build_payloads, create_paddock

FIRST = Assignment(1, create_paddock(1))
MOVE = Assignment(2, create_paddock(2), int(START) + 86_400)
LOST_IN_RESTORE = Assignment(50, create_paddock(3))
REISSUED = Assignment(100, FIRST.fence)


@pytest.fixture(params=[51, 11], ids=["whole_reports", "partial_reports"])
def ranch(request):
    ranch = Ranch()
    ranch.max_report_bytes = request.param
    return ranch


@pytest.fixture(params=[None, REFERENCE_CAPABILITIES], ids=["protocol_1", "protocol_2"])
def collar(ranch, request):
    return ranch.add_collar(FIRST, capabilities=request.param)


def deliver_unreported(ranch, collar, assignment, fragment_count=None):
    for payload in build_payloads(assignment, dev_eui=collar.dev_eui)[:fragment_count]:
        collar.receive_downlink(payload, ranch.now)


def run_until_loss(ranch, collar, uplink_count):
    """Exchange at most `uplink_count` frames. Resolve and return the first storage loss."""
    for _ in range(uplink_count):
        ranch.exchange_frames(collar, after_s=300)
        if loss := ranch.storage_loss:
            ranch.reconciler.resolve_storage_loss(loss)
            return loss
    return None


def check_reissue_is_delivered(ranch, collar):
    ranch.update_record(collar, assignments=(REISSUED,))
    assert (run_until_loss(ranch, collar, 30), collar.flash.active) == (None, REISSUED)


@pytest.mark.parametrize("fragment_count", [1, None])
def test_loss_is_proved_although_a_later_move_arrived_after_it(ranch, collar, fragment_count):
    ranch.update_record(collar, assignments=(FIRST, MOVE))
    assert run_until_loss(ranch, collar, 20) is None
    collar.erase_storage()
    deliver_unreported(ranch, collar, MOVE, fragment_count)
    loss = run_until_loss(ranch, collar, 15)
    assert (loss.confirmed_version, loss.spent_version, loss.is_new) == (FIRST.version, MOVE.version, True)
    check_reissue_is_delivered(ranch, collar)


@pytest.mark.parametrize("has_confirmed", [True, False])
def test_collar_that_activated_an_unknown_version_before_its_loss_is_repaired(ranch, collar, has_confirmed):
    assert run_until_loss(ranch, collar, 10 * has_confirmed) is None
    deliver_unreported(ranch, collar, LOST_IN_RESTORE)
    collar.erase_storage()
    ranch.update_record(collar, may_be_ahead_of_backup=True)
    assert run_until_loss(ranch, collar, 30).is_new == has_confirmed
    check_reissue_is_delivered(ranch, collar)


def test_challenge_discards_the_part_of_a_lost_fence_that_blocks_an_unfenced_collar(ranch, collar):
    lost = Assignment(2**23, LOST_IN_RESTORE.fence)
    deliver_unreported(ranch, collar, lost, fragment_count=1)
    ranch.update_record(collar, may_be_ahead_of_backup=True)
    assert (run_until_loss(ranch, collar, 15), collar.flash.active) == (None, FIRST)


def test_reissues_that_do_not_help_are_rate_limited(ranch, collar):
    deliver_unreported(ranch, collar, LOST_IN_RESTORE)
    collar.erase_storage()
    ranch.update_record(collar, may_be_ahead_of_backup=True)
    first, second = (run_until_loss(ranch, collar, 100) for _ in range(2))
    assert second.received_at - first.received_at > MIN_REISSUE_INTERVAL_S


def test_new_collar_that_was_deaf_needs_no_reissue(ranch, collar):
    ranch.update_record(collar, assignments=(FIRST, MOVE))
    for _ in range(20):
        ranch.exchange_frames(collar, is_lost=True, after_s=300)
    assert (run_until_loss(ranch, collar, 30), collar.flash.active) == (None, FIRST)


def test_healthy_collar_that_answers_a_challenge_has_no_loss(ranch, collar):
    old_uplinks = [ranch.build_uplink(collar) for _ in range(12)]
    assert run_until_loss(ranch, collar, 10) is None

    def send_uplinks(uplinks, session_id):
        for uplink in uplinks:
            ranch.now += 30
            ranch.exchange_frames(
                collar, uplink=structs.replace(uplink, received_at=ranch.now, session_id=session_id)
            )
            assert ranch.storage_loss is None

    send_uplinks(old_uplinks, "first replay")
    answers = [ranch.build_uplink(collar) for _ in range(6)]
    sections = (decode_report(uplink.payload).progress for uplink in answers)
    assert TransferState.DELTA_FAILED in {section.state for section in sections if section}
    send_uplinks(answers, "live")
    send_uplinks(old_uplinks, "second replay")
    ranch.update_record(collar, assignments=(MOVE,))
    assert (run_until_loss(ranch, collar, 20), collar.flash.stored) == (None, MOVE)
