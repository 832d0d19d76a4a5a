"""The challenge that proves a return competes with fences for the collar's queue and its gateway."""

import pytest

from cuesta.protocol.fence import NO_FENCE, Assignment
from cuesta.protocol.fragment import decode_fragment
from tests.reconciler.harness import START, Ranch
from tests.support.fences import create_paddock


def create_escaped_collar():
    ranch = Ranch()
    collar = ranch.add_collar(Assignment(1, create_paddock(1)))
    ranch.run_transfer(collar)
    ranch.update_record(collar, assignments=(), is_escaped=True)
    return ranch, collar


def is_return_proven(ranch, collar):
    ranch.exchange_frames(collar, frame_gap=10)
    return ranch.handle_event(ranch.build_uplink(collar)).escape_contact.containment_reports[-1].is_answer


def test_a_gateway_with_a_rollout_sends_the_challenge():
    ranch, collar = create_escaped_collar()
    assert ranch.exchange_frames(ranch.add_collar(Assignment(2, create_paddock(2))))
    assert is_return_proven(ranch, collar)


def test_the_challenge_precedes_a_distant_move():
    ranch, collar = create_escaped_collar()
    ranch.update_record(
        collar, assignments=(Assignment(2, create_paddock(2), activate_at=int(START) + 86400),)
    )
    assert is_return_proven(ranch, collar)
    for _ in range(5):
        ranch.exchange_frames(collar)
    assert ranch.claims[-1].version == 2


@pytest.mark.parametrize(
    "assignment", [Assignment(2, NO_FENCE), Assignment(2, create_paddock(2), activate_at=int(START) + 1800)]
)
def test_the_challenge_delays_no_release_and_no_imminent_move(assignment):
    ranch, collar = create_escaped_collar()
    ranch.update_record(collar, assignments=(assignment,))
    assert decode_fragment(ranch.request_payload(collar, frame_gap=10)).transfer.version == 2
