"""The staff release a third of the land in the dawn rush, with dead gateways and a killed node."""

import sys

from tests.support.simulation import assert_success, run_scenario
from tests.system.test_planted_defects import DEFECTIVE_NODE

SMALL_FLEET = [
    "fleet.ranch_count=9",
    "fleet.collar_count=540",
    "fleet.gateway_count=27",
    "fleet.herd_size=15",
]


async def test_exactly_the_herds_of_the_area_are_released(tmp_path):
    overrides = [*SMALL_FLEET, "faults.0.count=2", "faults.1.duration_s=10"]
    report = await run_scenario("wildfire", tmp_path, overrides)
    assert_success(report)
    assert 540 / 6 < report.assignment_count < 540 / 2


async def test_checker_reports_a_herd_that_the_selection_missed(tmp_path):
    overrides = [*SMALL_FLEET, "faults=[]", "backend.node_count=1", "max_duration_s=2400"]
    command = [sys.executable, DEFECTIVE_NODE, "P6-area"]
    report = await run_scenario("wildfire", tmp_path, overrides, backend_command=command)
    assert any("the area's herds" in each["message"] for each in report.violations), report.violations
