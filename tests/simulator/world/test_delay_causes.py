import pytest

from cuesta.simulator.world.edit_plan import plan_edits
from tests.support.world import create_driver

ONE_COLLAR = ("fleet.collar_count=1", "edits.corner_count=[3, 3]")
GATEWAY_ID = "ranch-001-gateway-1"


def get_assignment(driver):
    [assignment] = driver.cell.get_result().edits[0].assignments
    return assignment


def create_saved_driver(*overrides):
    """The edit is saved, but nothing is enqueued before `run_rollout`."""
    driver = create_driver(*ONE_COLLAR, *overrides)
    driver.advance_by(0.001)
    driver.cell.rollout.record_saved_edit(plan_edits(driver.scenario)[0], 1)
    return driver


@pytest.mark.parametrize(
    ("overrides", "is_accepted", "expected_cause"),
    [
        ([], True, "no_airtime"),
        (["collar.group_fraction=1"], True, "no_group"),
        ([], False, "backend_fault"),
        (
            ["network_server.reorder_probability=1", "network_server.max_replay_delay_s=1e6"],
            True,
            "late_webhook",
        ),
        (["radio.path_loss_1km_db=200"], True, "lost_frame"),
    ],
)
def test_cause_of_reports_without_a_fragment(overrides, is_accepted, expected_cause):
    driver = create_saved_driver(*overrides)
    driver.advance_by(1000, is_accepted)
    assignment = get_assignment(driver)
    assert assignment.delay_cause == expected_cause
    assert assignment.first_report_at_s == pytest.approx(assignment.first_uplink_s, abs=2)


@pytest.mark.parametrize(("is_refused", "expected_cause"), [(True, "refused_edit"), (False, "backend_fault")])
def test_cause_of_a_late_save(is_refused, expected_cause):
    driver = create_driver(*ONE_COLLAR)
    driver.advance_by(1000)
    if is_refused:
        driver.cell.rollout.record_refusal(plan_edits(driver.scenario)[0])
    driver.run_rollout()
    assignment = get_assignment(driver)
    assert assignment.delay_cause == expected_cause
    assert 1000 < assignment.first_report_at_s < assignment.first_fragment_at_s < assignment.confirmed_at_s


@pytest.mark.parametrize(("delay_s", "expected_cause"), [(2, "lost_frame"), (10, "lost_receipt")])
def test_outage_after_the_first_report_loses_the_frame_or_the_receipt(delay_s, expected_cause):
    driver = create_driver(*ONE_COLLAR)
    events = driver.cell.rollout._events
    start_s = driver.layout.ranches[0].herds[0].collars[0].first_uplink_s + delay_s
    events.schedule(start_s, driver.cell.set_gateway_online, GATEWAY_ID, False)
    events.schedule(start_s + 60, driver.cell.set_gateway_online, GATEWAY_ID, True)
    driver.run_rollout()
    assert get_assignment(driver).delay_cause == expected_cause


def test_scheduled_move_is_complete_once_stored_and_its_wait_is_no_delay():
    driver = create_driver(*ONE_COLLAR, "edits.activate_at_s=3000")
    driver.run_rollout()
    assignment = get_assignment(driver)
    assert assignment.complete_at_s < 400 < 3000 < assignment.confirmed_at_s
    assert assignment.delay_cause == "report_interval"
