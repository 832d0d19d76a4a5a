import asyncio
import json
import subprocess
import sys
from datetime import UTC, datetime, timedelta

import pytest
from msgspec.structs import replace

from benchmarks.in_process import finish_run
from cuesta.forecast.link_model import estimate_loss
from cuesta.forecast.prediction import predict_cell
from cuesta.reconciler.links.survey import LinkCounts
from cuesta.reconciler.settings import DeliverySettings
from cuesta.schema.edits import EditRequest
from cuesta.schema.features import FeatureRequest
from cuesta.schema.forecasts import ForecastMove, ForecastRequest
from cuesta.simulator.in_process import CellRun
from cuesta.simulator.report.summary import build_report
from cuesta.simulator.run.deployment import describe_network
from cuesta.simulator.scenario import RadioSettings
from cuesta.simulator.world.air import Air
from cuesta.simulator.world.edit_plan import plan_edits
from cuesta.simulator.world.layout import build_layout
from tests.forecast.observation import build_input, observe_and_deliver
from tests.support.api import WEST_PADDOCK, expect_refusal
from tests.support.node_harness import start_harness
from tests.support.world import load_small_scenario


def test_forecast_matches_the_next_dawn_and_its_remedies_help(monkeypatch):
    monkeypatch.setattr("cuesta.forecast.prediction._MAX_RUN_COUNT", 1)
    scenario = load_small_scenario("fleet.collar_count=120", "edits.start_s=1200", "edits.herd_fraction=1")
    (layout,) = build_layout(scenario)
    ranches, result = observe_and_deliver(scenario, layout, plan_edits(scenario))
    forecast = build_input(scenario, [layout], [ranches], deadline_s=1800)
    (predicted,) = predict_cell(forecast, ranches)
    actual_s = build_report(scenario, [result], wall_time_s=0, settings={}).latency_s.p99
    assert predicted.is_late and predicted.p99_s == pytest.approx(actual_s, rel=0.1)
    assert predicted.gateway.p99_s < 0.7 * predicted.p99_s
    assert predicted.advice == "plan_ahead" and 0.9 < predicted.planning_lead_s / actual_s < 2

    (herd,) = ranches[0].herds
    rotating = replace(ranches[0], herds=[replace(herd, held_fences=(herd.move.fence,))])
    assert predict_cell(forecast, [rotating])[0].p99_s < 0.7 * predicted.p99_s


def test_forecast_uses_groups_only_where_the_real_collars_hear_them(monkeypatch):
    monkeypatch.setattr("cuesta.forecast.prediction._MAX_RUN_COUNT", 1)
    scenario = load_small_scenario(
        "fleet.collar_count=60", "edits.start_s=3600", "edits.herd_fraction=1", "collar.group_fraction=1"
    )
    (layout,) = build_layout(scenario)
    ranches, result = observe_and_deliver(scenario, layout, plan_edits(scenario))
    forecast = build_input(scenario, [layout], [ranches], deadline_s=7200)
    actual_s = build_report(scenario, [result], wall_time_s=0, settings={}).latency_s.p99
    # The last collar of so small a herd differs between runs by up to one report interval.
    assert predict_cell(forecast, ranches)[0].p99_s == pytest.approx(actual_s, abs=330)

    (herd,) = ranches[0].herds
    observations = [replace(each, has_heard_group=False) for each in herd.observations]
    ungrouped = replace(ranches[0], herds=[replace(herd, observations=observations)])
    assert predict_cell(forecast, [ungrouped])[0].p99_s > 2 * actual_s


def test_muted_collars_interfere_as_often_and_get_their_fences_as_fast(monkeypatch):
    scenario = load_small_scenario("fleet.collar_count=120", "edits.start_s=1800", "edits.herd_fraction=1")
    (layout,) = build_layout(scenario)
    edits = plan_edits(scenario)
    signals = []
    start_uplink = Air.start_uplink
    monkeypatch.setattr(
        Air, "start_uplink", lambda air, signal: signals.append(signal) or start_uplink(air, signal)
    )

    def measure_run(mutes_idle_collars):
        signals.clear()
        run = CellRun(scenario, layout, edits, DeliverySettings(**describe_network(scenario)))
        run.mutes_idle_collars = mutes_idle_collars
        run.advance(1800)
        signal_count = len(signals)
        heard_count = run.reconcilers[layout.ranches[0].ranch_id].link_survey.counts.heard_count
        report = build_report(scenario, [finish_run(run, scenario, edits)], wall_time_s=0, settings={})
        return heard_count, (signal_count, report.latency_s.p50, report.latency_s.p99)

    (muted_count, muted_figures), (heard_count, figures) = measure_run(True), measure_run(False)
    assert muted_count < heard_count / 10
    assert muted_figures == pytest.approx(figures, rel=0.1)


def test_collisions_that_the_simulation_explains_are_not_counted_as_link_loss():
    collisions = LinkCounts(heard_count=700, lost_count=300, burst_count=210)
    assert estimate_loss(RadioSettings(), collisions, collisions).frame_loss_probability == 0
    # A further 10% of loss in bursts of 3, which a link enters with probability 1/27.
    both = LinkCounts(heard_count=630, lost_count=370, burst_count=630 * (1 - 0.7 * 26 / 27))
    radio = estimate_loss(RadioSettings(), both, collisions)
    assert (radio.frame_loss_probability, radio.loss_burst_frames) == pytest.approx((0.1, 3))


async def test_cluster_forecasts_the_herds_that_it_has_heard(tmp_path):
    async with start_harness(tmp_path, 2) as harness:
        *heard, planned, unheard = [await harness.create_collar() for _ in range(6)]
        for collar in (*heard, planned):
            await collar.confirm_new_edit()
        activate_at = datetime.now(UTC) + timedelta(hours=9)
        await planned.ranch.save_edit(
            EditRequest(
                herd_id="herd", geometry=WEST_PADDOCK, activate_at=activate_at, confirm_far_fence=True
            )
        )
        started = await harness.client.start_forecast(ForecastRequest())
        with expect_refusal(409, "forecast_running"):
            await harness.client.start_forecast(ForecastRequest())
        ranches = {
            each.ranch_id: each for each in (await harness.client.wait_for_forecast(started.id)).ranches
        }
        assert all(0 < ranches[collar.ranch_id].p99_s < 1800 for collar in heard)
        assert ranches[planned.ranch_id].planned_collar_count == 1
        assert ranches[unheard.ranch_id].unobserved_collar_count == 1

        await heard[0].ranch.put_feature(
            "paddock", "west", FeatureRequest(name="West", geometry=WEST_PADDOCK)
        )
        command = [
            sys.executable,
            "-m",
            "cuesta",
            "forecast",
            f"{heard[0].ranch_id}/herd/West",
            "--deadline-minutes=0",
        ]
        command += ["--url", harness.cluster.url, f"--token={harness.cluster.secrets.admin_token}"]
        assert b"need over 0 min: 1 of 1" in await asyncio.to_thread(subprocess.check_output, command)
        output = await asyncio.to_thread(subprocess.check_output, [*command, "--json"])
        assert [ranch["advice"] for ranch in json.loads(output)["ranches"]] == ["plan_ahead"]
        with expect_refusal(404, "not_found"):
            await harness.client.start_forecast(
                ForecastRequest(moves=[ForecastMove(ranch_id=unheard.ranch_id, herd_id="typo")])
            )
