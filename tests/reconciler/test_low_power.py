from copy import deepcopy

import pytest
from msgspec import structs

from cuesta.lorawan.events import Reception
from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.protocol.fragment import POWER_REDUCTION_DB, decode_fragment
from tests.reconciler.harness import Ranch
from tests.reconciler.test_scheduler import NEW


def deliver_fence(ranch, signal_dbm=-100, spreading_factor=11, frame_gap=2, waiting_count=50):
    """Return the first collar of a herd to get its fence, and the hint of its last fragment."""
    link = {
        "receptions": [Reception("near", signal_dbm, 12)],
        "spreading_factor": spreading_factor,
        "frame_gap": frame_gap,
    }
    collars = [ranch.add_collar(capabilities=REFERENCE_CAPABILITIES) for _ in range(waiting_count + 1)]
    for collar in collars * 2:
        ranch.exchange_frames(collar, **link)
    for collar in collars:
        ranch.update_record(collar, assignments=(NEW,))
    payloads = [ranch.exchange_frames(collars[0], **link) for _ in range(2)]
    assert collars[0].flash.active.version == NEW.version
    return collars[0], decode_fragment(payloads[-1], True).hint


@pytest.mark.parametrize(
    "exception", [{}, {"signal_dbm": -120}, {"spreading_factor": 7}, {"frame_gap": 1}, {"waiting_count": 5}]
)
def test_only_a_strong_collar_lowers_its_power_and_only_while_others_lose_collisions(exception):
    _, hint = deliver_fence(Ranch(), **exception)
    assert hint.lowers_power == (not exception)


@pytest.mark.parametrize("has_separate_copies", [False, True])
def test_the_survey_reports_the_signals_of_full_power(has_separate_copies):
    ranch = Ranch()
    low_power_count = 0
    collar, _ = deliver_fence(ranch)
    for _ in range(15):
        uplink = ranch.build_uplink(collar, spreading_factor=11)
        low_power_count += collar.is_low_power
        signal_dbm = -100 - POWER_REDUCTION_DB * collar.is_low_power
        receptions = [Reception("near", signal_dbm, 12), Reception("far", signal_dbm - 3, 12)]
        for group in (
            (receptions[:1], receptions[1:], receptions[1:]) if has_separate_copies else [receptions]
        ):
            ranch.request_payload(collar, structs.replace(uplink, receptions=deepcopy(group)))
        observation = ranch.reconciler.build_survey(ranch.now).collars[0]
        assert observation.signals_dbm == {"near": -100, "far": -103}
    assert 0 < low_power_count < 12
