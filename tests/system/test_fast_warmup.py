"""A fast warm-up forms the groups that the frame limit would delay, and then restores that limit."""

from collections import Counter

from cuesta.checker.events import GatewayLog
from cuesta.checker.history import read_history
from cuesta.simulator.run.output import HISTORY_FILENAME
from tests.support.simulation import assert_success, run_scenario

OVERRIDES = [
    "fleet={ranch_count=1, collar_count=200, gateway_count=1, area_per_gateway_km2=4}",
    "backend.node_count=1",
    "collar.group_fraction=1",
    "edits.spread_s=300",
    "warmup_s=900",
    "fast_warmup=true",
]


async def test_a_fast_warmup_exceeds_the_frame_limit_only_before_time_0(tmp_path):
    report = await run_scenario("dawn", tmp_path, OVERRIDES)
    assert_success(report)
    assert report.groups.assignment_count > 0.8 * report.assignment_count
    [log] = [event for event in read_history(tmp_path / HISTORY_FILENAME) if isinstance(event, GatewayLog)]
    frame_counts = Counter(frame.start_s // 60 for frame in log.frames)
    assert max(count for minute, count in frame_counts.items() if minute < 0) > 12
    assert max(count for minute, count in frame_counts.items() if minute > 0) <= 6
