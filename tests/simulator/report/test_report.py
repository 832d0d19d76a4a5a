import json
import re
import shlex
from math import inf

import pytest
from msgspec.structs import replace
from typer import Typer
from typer.testing import CliRunner

from cuesta.cli.simulation import simulate
from cuesta.simulator.report.ideal import compute_ideal_latencies
from cuesta.simulator.report.model import FaultResult
from cuesta.simulator.report.percentiles import Percentiles, compute_percentiles
from cuesta.simulator.report.summary import build_report
from cuesta.simulator.report.writer import write_report
from cuesta.simulator.scenario_loading import load_scenario
from cuesta.simulator.world.edit_plan import PlannedEdit
from cuesta.simulator.world.results import (
    AssignmentResult,
    CellResult,
    EditResult,
    GatewayResult,
    LinkResult,
    PredictedTimes,
    RadioUse,
    TrafficCounts,
)
from tests.support.world import create_driver

DAWN = load_scenario("dawn")


def create_assignment(dev_eui, confirmed_at_s=1000.0, **changes):
    return replace(
        AssignmentResult(dev_eui, True, confirmed_at_s, confirmed_at_s, confirmed_at_s, 2, 0.0, 7), **changes
    )


def create_edit(assignments, estimate_s=None, **changes):
    edit = replace(PlannedEdit(0, 0, "north", "herd", 0.0, (), False, None, True), **changes)
    prediction = estimate_s and PredictedTimes(estimate_s / 2, estimate_s, 0.4 * estimate_s, 1.2 * estimate_s)
    return EditResult(edit, edit.at_s, prediction, 1, assignments)


def create_cell(*edits, gateway_count=1):
    traffic = TrafficCounts(30, 12, 0, 51, {(0, None): 9, (1, "collision"): 1})
    links = {
        each.dev_eui: LinkResult([100.0] * gateway_count, 7) for edit in edits for each in edit.assignments
    }
    return CellResult(
        2000.0, list(edits), [GatewayResult("gateway", "north")] * gateway_count, traffic, links=links
    )


def summarize_edits(*edits, scenario=DAWN, **arguments):
    return build_report(scenario, [create_cell(*edits)], wall_time_s=1.0, settings={}, **arguments)


def render_report(report, output_directory):
    write_report(report, output_directory)
    html = (output_directory / "report.html").read_text(encoding="utf-8")
    return json.loads((output_directory / "report.json").read_bytes()), html


def test_demo_report_suggests_a_complete_command(tmp_path, monkeypatch):
    demo = load_scenario("demo")
    ranch_id = demo.fleet.list_ranch_ids()[0]
    report = summarize_edits(create_edit([create_assignment("a")], ranch_id=ranch_id), scenario=demo)
    [arguments] = re.findall(r"<pre>cuesta simulate (.*?)</pre>", render_report(report, tmp_path)[1])
    fleets = []
    monkeypatch.setattr(simulate, "run_and_print", lambda scenario, *_: fleets.append(scenario.fleet))
    app = Typer()
    app.command()(simulate.simulate_scenario)
    assert CliRunner().invoke(app, shlex.split(arguments)).exit_code == 0
    assert (list(fleets[0].only_ranches), fleets[0].extra_gateways) == ([ranch_id], {ranch_id: 1})


def test_percentiles_use_the_nearest_rank():
    assert compute_percentiles(range(200, 0, -1)) == Percentiles(100, 198, 200)
    assert compute_percentiles([1.0] * 99 + [inf]) == Percentiles(1, 1, inf)
    assert compute_percentiles([1.0] * 98 + [inf]) == Percentiles(1, inf, inf)
    assert compute_percentiles([]) == Percentiles(None, None, None)


def test_figures_cover_measured_edits_and_reachable_collars():
    report = summarize_edits(
        create_edit(
            [
                create_assignment("a", 200),
                create_assignment("b", 500),
                create_assignment("c", inf, is_reachable=False),
            ],
            at_s=100,
            estimate_s=590,
        ),
        create_edit([create_assignment("d", 50)], index=1, ranch_id="south", urgent=True, estimate_s=100),
        create_edit([create_assignment("e", 1900)], index=2, measured=False),
    )
    assert (report.assignment_count, report.unconfirmed_count, report.unreachable_count) == (4, 0, 1)
    assert report.latency_s == Percentiles(100, 400, 400)
    assert report.herd_latency_s == Percentiles(50, 400, 400)
    assert sorted(report.herd_latencies_s.values()) == [50, 400]
    assert report.herd_spread_s == Percentiles(0, 300, 300)
    assert report.urgent_latency_s == Percentiles(50, 50, 50)
    assert (report.worst_ranch_p99_s, report.ranches[0].ranch_id) == (400, "north")
    assert (report.downlinks_per_confirmation, report.uplinks_per_confirmation) == (4, 10)
    assert (report.uplink_delivery_ratio, report.max_downlink_payload_bytes, report.refused_edit_count) == (
        0.9,
        51,
        3,
    )
    assert report.completion_estimates.within_25_percent_ratio == 0.5
    assert report.timeline.confirmed_counts[:9] == [1, 1, 1, 2, 2, 2, 2, 2, 3]


def test_a_superseded_edit_is_left_out_of_the_estimates_and_a_missing_one_is_a_miss():
    estimates = summarize_edits(
        create_edit([create_assignment("a", 400)], estimate_s=5000),
        create_edit([create_assignment("a", 400)], estimate_s=900, index=1, at_s=100),
        create_edit([create_assignment("b", 400)], index=2, herd_id="other"),
    ).completion_estimates
    assert (estimates.p90_within_25_percent_ratio, estimates.last_within_range_ratio) == (0.5, 0.5)


def test_estimate_of_a_release_is_compared_with_all_of_its_herds():
    estimates = summarize_edits(
        create_edit([create_assignment("a", 100)], estimate_s=800, is_release=True),
        create_edit([create_assignment("b", 400)], estimate_s=800, is_release=True, index=1, herd_id="other"),
    ).completion_estimates
    assert (estimates.edit_count, estimates.p90_within_25_percent_ratio) == (1, 1)


def test_scheduled_moves_report_their_switch_delay():
    assignments = [
        create_assignment("a", delivered_at_s=100, enforced_at_s=900),
        create_assignment("b", delivered_at_s=1000, enforced_at_s=970),
    ]
    moves = summarize_edits(create_edit(assignments, activate_at_s=900)).scheduled_moves
    assert (moves.switch_delay_s, moves.within_5_s_ratio) == (Percentiles(0, 70, 70), 0.5)
    assert moves.stored_latency_s == Percentiles(100, 1000, 1000)


def test_ideal_latency_of_an_idle_cell_is_the_collars_own_timing():
    cell = create_cell(create_edit([create_assignment("a", fragment_count=5, first_uplink_s=40.0)], at_s=100))
    assert compute_ideal_latencies(DAWN, cell) == {"north": [240 + 4 * 30 + 30]}


@pytest.mark.parametrize("gateway_count", [1, 4])
def test_ideal_latency_of_a_busy_cell_is_set_by_the_pooled_rate(gateway_count):
    cell = create_cell(
        create_edit([create_assignment(str(index)) for index in range(120)]), gateway_count=gateway_count
    )
    assert max(compute_ideal_latencies(DAWN, cell)["north"]) == 240 * 10 / gateway_count + 30


@pytest.mark.parametrize(("model", "expected_hours"), [("off_time", 3), ("sliding_hour", 2)])
def test_ideal_latency_respects_the_duty_cycle(model, expected_hours):
    """At SF12 the three sub-bands of EU868 carry 154 fragments an hour."""
    scenario = load_scenario("dawn", ["radio.rx2_spreading_factor=12", f"radio.duty_cycle_model={model}"])
    assignments = [
        create_assignment(str(index), fragment_count=3, spreading_factor=12) for index in range(154)
    ]
    latencies = compute_ideal_latencies(scenario, create_cell(create_edit(assignments)))["north"]
    assert max(latencies) == pytest.approx(expected_hours * 3600, rel=0.01)


def test_ideal_superseded_edit_ends_with_its_successor():
    assignments = [create_assignment("a", first_uplink_s=200.0)]
    cell = create_cell(create_edit(assignments), create_edit(assignments, index=1, at_s=50))
    assert sorted(compute_ideal_latencies(DAWN, cell)["north"]) == [210, 260]


def test_report_of_a_real_rollout_has_seven_plots_and_loads_nothing(tmp_path):
    driver = create_driver()
    report = build_report(
        driver.scenario, [driver.run_rollout()], wall_time_s=1.0, settings={"scheduler": "greedy"}
    )
    document, html = render_report(report, tmp_path / "new")
    assert document["timeline"]["confirmed_counts"][-1] == document["assignment_count"] == 10
    assert 0 < document["ideal_latency_s"]["p50"] < document["latency_s"]["max"]
    assert html.count("<svg") == 7 and "Passed." in html
    assert not re.search(r'(src|href)="(?!#)', html)


def test_phases_of_a_real_rollout_follow_the_collars_reports():
    driver = create_driver("edits.start_s=400", "fleet.collar_count=1", "collar.interval_jitter=0")
    report = build_report(driver.scenario, [driver.run_rollout()], wall_time_s=1.0, settings={})
    first_uplink_s = driver.layout.ranches[0].herds[0].collars[0].first_uplink_s
    phases = report.phase_latency_s
    assert phases.saved.max == 0
    assert phases.first_report.p50 == pytest.approx((first_uplink_s - 400) % 300, abs=0.5)
    assert phases.first_fragment.p90 - phases.first_report.p90 == pytest.approx(5.2, abs=0.2)
    assert phases.complete.p99 - phases.first_fragment.p99 == pytest.approx(30, abs=0.5)
    assert phases.confirmed.p99 == report.latency_s.p99
    assert report.slowest_percent_causes == {"report_interval": 1}


def test_only_the_slowest_percent_is_counted_by_cause():
    causes = ["no_group"] * 297 + ["lost_receipt", "lost_frame", "lost_frame"]
    assignments = [
        create_assignment(str(index), index, delay_cause=cause) for index, cause in enumerate(causes)
    ]
    report = summarize_edits(create_edit(assignments))
    assert list(report.slowest_percent_causes.items()) == [("lost_frame", 2), ("lost_receipt", 1)]


def test_failed_run_writes_null_and_keeps_text_as_text(tmp_path):
    report = summarize_edits(
        create_edit([create_assignment("a", 60), create_assignment("b", inf)]),
        scenario=replace(load_scenario("chaos"), name="<script>name</script>"),
        violations=[{"message": "<script>violation</script>"}],
        faults=[FaultResult("kill", "backend", 1.5, None)],
    )
    document, html = render_report(report, tmp_path)
    assert document["latency_s"] == {"p50": 60, "p99": None, "max": None}
    assert document["phase_latency_s"]["complete"] == {"p50": 60, "p90": None, "p99": None, "max": None}
    assert (document["unconfirmed_count"], document["worst_ranch_p99_s"]) == (1, None)
    assert document["faults"] == [
        {"action": "kill", "target": "backend", "delivery_gap_s": 1.5, "write_gap_s": None}
    ]
    assert "Failed." in html and "<script>" not in html


@pytest.mark.parametrize(
    "edits", [[], [create_edit([create_assignment("a", inf)])]], ids=["no edit", "no confirmation"]
)
def test_run_without_confirmations_still_has_a_report(tmp_path, edits):
    document, _ = render_report(summarize_edits(*edits), tmp_path)
    assert document["latency_s"]["p50"] is document["downlinks_per_confirmation"] is None


def test_radio_use_is_scaled_to_one_collar_and_day():
    use = RadioUse(collar_s=43_200, transmit_s=18, receive_s=36)
    cell = replace(create_cell(create_edit([create_assignment("a")])), radio_use=use)
    report = build_report(DAWN, [cell], wall_time_s=1.0, settings={})
    assert (report.transmit_s_per_collar_day, report.receive_s_per_collar_day) == (36, 72)
    assert report.radio_mah_per_collar_day == pytest.approx(0.255 + 0.092)
