from math import inf

import pytest
from msgspec.structs import replace

from cuesta.simulator.world.edit_plan import plan_edits
from cuesta.simulator.world.event_queue import EventQueue
from cuesta.simulator.world.layout import build_layout
from cuesta.simulator.world.messages import ReportedState
from cuesta.simulator.world.rollout import RolloutTracker
from tests.support.world import load_small_scenario

SCENARIO = load_small_scenario(
    "fleet.collar_count=1", "edits=[{start_s=10, spread_s=0}, {start_s=20, spread_s=0}]"
)
FIRST_EDIT, SECOND_EDIT = plan_edits(SCENARIO)
(LAYOUT,) = build_layout(SCENARIO)
DEV_EUI = LAYOUT.ranches[0].list_devices()[0].dev_eui


@pytest.fixture
def events():
    return EventQueue()


@pytest.fixture
def tracker(events):
    return RolloutTracker(LAYOUT, [FIRST_EDIT, SECOND_EDIT], events)


def list_confirmation_times(tracker):
    return [result.assignments[0].confirmed_at_s for result in tracker.get_edit_results({DEV_EUI: 7})]


def test_later_version_confirms_a_superseded_edit(events, tracker):
    events.advance(30)
    tracker.record_saved_edit(FIRST_EDIT, 4)
    tracker.record_saved_edit(SECOND_EDIT, 7)
    tracker.record_ingestion(DEV_EUI, ReportedState(3, 7))
    assert not tracker.is_converged()
    for time_s in (50, 60):
        events.advance(time_s)
        tracker.record_ingestion(DEV_EUI, ReportedState(7, 0))
    assert list_confirmation_times(tracker) == [50, 50]
    assert tracker.is_converged() and tracker.count_confirmations() == 2
    assert [tracker.count_confirmations(time_s) for time_s in (49, 50)] == [0, 2]


def test_acknowledgement_may_precede_the_response_to_the_farmer(events, tracker):
    events.advance(30)
    tracker.record_ingestion(DEV_EUI, ReportedState(4, 0))
    events.advance(90)
    tracker.record_saved_edit(FIRST_EDIT, 4)
    assert list_confirmation_times(tracker) == [30, inf]
    assert not tracker.is_converged()


def test_traffic_counts_from_the_first_attempt_even_while_refused(events, tracker):
    tracker.record_uplink(DEV_EUI, None)
    events.advance(10)
    tracker.record_refusal(FIRST_EDIT)
    tracker.record_uplink(DEV_EUI, "collision")
    assert tracker.traffic.measured_uplink_count == 1
    assert tracker.traffic.uplink_outcomes == {(0, "collision"): 1}


def test_a_run_waits_for_a_scheduled_move_that_a_reissued_fence_has_overtaken(events):
    move = replace(FIRST_EDIT, activate_at_s=100.0)
    tracker = RolloutTracker(LAYOUT, [move], events)
    events.advance(30)
    tracker.record_saved_edit(move, 7)
    for time_s, version in [(50, 16), (120, 17)]:
        assert not tracker.is_converged()
        events.advance(time_s)
        tracker.record_enforcement(DEV_EUI, version)
        tracker.record_ingestion(DEV_EUI, ReportedState(version, 0))
    assert tracker.is_converged()
