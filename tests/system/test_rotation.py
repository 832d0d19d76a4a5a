"""Rotations on the real cluster."""

from tests.support.simulation import assert_success, run_scenario


async def test_mixed_herd_follows_moves_and_a_plan(tmp_path):
    report = await run_scenario("mixed_rotation", tmp_path, replays_webhooks=True)
    assert_success(report)
    handovers = report.handovers
    assert report.protocol_1_latency_s.max and handovers.completed_count
    assert (handovers.premature_closing_count, handovers.walking_stimulus_count) == (0, 0)
    assert handovers.closing_delay_s.max <= 600


async def test_plan_continues_without_gateways_and_leaves_no_animal_unfenced(tmp_path):
    overrides = [
        "collar.protocol_1_fraction=0",
        "collar.invalid_clock_fraction=0",
        'faults=[{at_s=11800, duration_s=5000, action="kill", target="gateway", count=2}]',
    ]
    report = await run_scenario("mixed_rotation", tmp_path, overrides)
    assert_success(report)
    assert (report.scheduled_moves.within_5_s_ratio, report.unfenced_animal_s) == (1, 0)
    assert report.latency_s.max > 6700


async def test_release_of_one_herd_reaches_its_whole_ranch_and_suspends_the_plan(tmp_path):
    waves = [
        '{spread_s=0, herd_fraction=1, shape="rotate", measured=false}',
        '{start_s=600, spread_s=0, herd_fraction=1, shape="rotate", activate_at_s=9000, measured=false}',
        '{start_s=1800, spread_s=0, herd_fraction=0.01, shape="release"}',
    ]
    overrides = ["fleet.ranch_count=1", "fleet.collar_count=12", "fleet.herd_size=4"]
    report = await run_scenario("mixed_rotation", tmp_path, [*overrides, f"edits=[{','.join(waves)}]"])
    assert_success(report)
    assert report.assignment_count == 12
    assert report.urgent_latency_s == report.latency_s
    assert report.simulated_time_s < 9000
