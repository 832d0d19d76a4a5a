"""Group delivery keeps all promises while nodes fail, members leave coverage, and thieves forge frames."""

from cuesta.checker.events import Theft
from cuesta.checker.history import read_history
from cuesta.simulator.run.output import HISTORY_FILENAME
from tests.support.simulation import assert_success, run_scenario

OVERRIDES = [
    "fleet={ranch_count=2, collar_count=48, gateway_count=4, herd_size=12, area_per_gateway_km2=3}",
    "backend={node_count=2}",
    "warmup_s=3000",
    "collar.group_fraction=0.9",
    "collar.coverage_gaps_per_day=12",
    "collar.coverage_gap_s=600",
    # A paused owner resumes beside its successor, so a ranch briefly has two.
    'faults=[{at_s=400, duration_s=4, action="pause", target="backend"},'
    '{at_s=700, duration_s=1, action="kill", target="backend", count=2}]',
]


async def test_promises_hold_with_groups_under_faults(tmp_path):
    report = await run_scenario("short_chaos", tmp_path, OVERRIDES)
    assert_success(report)
    assert min(report.groups.received_fragment_count, report.groups.received_unicast_fragment_count) > 0


async def test_herds_with_stolen_collars_confirm_only_their_own_fences(tmp_path):
    overrides = [*OVERRIDES, "backend={node_count=1}", "faults=[]", "collar.stolen_count=4"]
    overrides.append("fleet.unregistered_devices_per_ranch=2")  # The history has no radio log of these.
    report = await run_scenario("short_chaos", tmp_path, overrides)
    assert_success(report)
    assert report.forged_fragment_count > 0
    assert sum(isinstance(event, Theft) for event in read_history(tmp_path / HISTORY_FILENAME)) == 4
