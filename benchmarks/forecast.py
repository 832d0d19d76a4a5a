"""Compares a real cluster's forecasts with the simulated dawn that it then delivers.

    python -m benchmarks.forecast dawn --seed 401 --observed-hours 24 --gateways 10 --output results

The cluster observes the fleet, and its API forecasts the first wave of edits. With --gateways, new clusters
repeat the dawn with that many more gateways: placed by the forecast, and by collars per gateway.
"""

import argparse
import asyncio
import time
from collections import Counter
from functools import partial
from pathlib import Path
from statistics import median
from types import SimpleNamespace

from msgspec.structs import replace

from cuesta.schema.features import FeatureRequest
from cuesta.schema.forecasts import ForecastMove, ForecastRequest
from cuesta.simulator.run.options import RunOptions
from cuesta.simulator.run.simulation import run_simulation
from cuesta.simulator.scenario_loading import load_scenario
from cuesta.simulator.world.edit_plan import plan_edits
from cuesta.simulator.world.layout import build_layout

OBSERVER = SimpleNamespace(show_message=lambda message: None, show_progress=lambda *counts: None)
# Only late ranches get advice, so placing several gateways needs an earlier deadline than the default.
PLACEMENT_DEADLINE_S = 2100
PLACEMENT_LABEL = "herds and an early deadline"


async def request_forecasts(scenario, forecasts, access):
    """Add each forecast's ranches to `forecasts`, by a label that says what it was given."""
    wave = scenario.edits[0]
    edits = plan_edits(scenario)
    moves = [ForecastMove(ranch_id=edit.ranch_id, herd_id=edit.herd_id) for edit in edits]
    detailed_moves = [
        move.model_copy(update={"paddock_id": edit.herd_id, "start_s": edit.at_s - wave.start_s})
        for move, edit in zip(moves, edits, strict=True)
    ]
    requests = {
        "herds": ForecastRequest(moves=moves, spread_s=wave.spread_s),
        "herds, times and paddocks": ForecastRequest(moves=detailed_moves),
        PLACEMENT_LABEL: ForecastRequest(
            moves=moves, spread_s=wave.spread_s, deadline_s=PLACEMENT_DEADLINE_S
        ),
    }
    async with access.create_client() as client:
        for edit in edits:
            paddock = FeatureRequest(name=edit.herd_id, geometry=edit.to_geojson())
            await client.select_ranch(edit.ranch_id).put_feature("paddock", edit.herd_id, paddock)
        for label, request in requests.items():
            started_at = time.monotonic()
            forecast = await client.wait_for_forecast((await client.start_forecast(request)).id)
            print(f"given {label}: {forecast.status} after {time.monotonic() - started_at:.0f} s", flush=True)
            forecasts[label] = forecast.ranches


def place_by_forecast(ranches, count):
    advised = sorted(
        (ranch for ranch in ranches if ranch.gateway),
        key=lambda ranch: ranch.gateway.late_collar_count - ranch.late_collar_count,
    )
    return {"gateway_sites": {ranch.ranch_id: tuple(ranch.gateway.location) for ranch in advised[:count]}}


def place_by_collar_count(scenario, count):
    ranches = [ranch for layout in build_layout(scenario) for ranch in layout.ranches]
    extra_counts = Counter()
    for _ in range(count):
        busiest = max(
            ranches,
            key=lambda each: len(each.list_devices()) / (len(each.gateways) + extra_counts[each.ranch_id]),
        )
        extra_counts[busiest.ranch_id] += 1
    return {"extra_gateways": dict(extra_counts)}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--seed", type=int)
    parser.add_argument("--set", action="append", default=[])
    parser.add_argument("--observed-hours", type=float, default=24)
    parser.add_argument("--gateways", type=int, default=0)
    parser.add_argument("--output", type=Path, required=True)
    options = parser.parse_args()

    def simulate_dawn(name, scenario, pause=None):
        directory = options.output / name
        report = asyncio.run(run_simulation(scenario, RunOptions(pause=pause), directory, OBSERVER))
        print(
            f"{name}: p99 {report.latency_s.p99 / 60:.1f} min, {len(report.violations)} violations,",
            f"{report.wall_time_s:.0f} s",
            flush=True,
        )
        return report

    dawn = load_scenario(options.scenario, options.set, options.seed)
    start_s = 3600 * options.observed_hours
    dawn = replace(dawn, edits=dawn.edits[:1])
    forecasts = {}
    day = replace(dawn, max_duration_s=start_s + 86_400, edits=(replace(dawn.edits[0], start_s=start_s),))
    report = simulate_dawn("observed", day, (start_s, partial(request_forecasts, day, forecasts)))
    for label, ranches in forecasts.items():
        predicted_s = {ranch.ranch_id: ranch.p99_s or 0 for ranch in ranches}
        ratios = [predicted_s[ranch.ranch_id] / ranch.latency_s.p99 for ranch in report.ranches]
        print(
            f"given {label}: {sum(abs(ratio - 1) <= 0.2 for ratio in ratios)} of {len(ratios)} ranches",
            f"within 20%, median ratio {median(ratios):.2f}",
            flush=True,
        )
    if options.gateways:
        for name, placement in (
            ("placed-by-forecast", place_by_forecast(forecasts[PLACEMENT_LABEL], options.gateways)),
            ("placed-by-collar-count", place_by_collar_count(dawn, options.gateways)),
        ):
            print(placement)
            simulate_dawn(name, replace(dawn, fleet=replace(dawn.fleet, **placement)))


if __name__ == "__main__":
    main()
