"""Compares forecasts with the simulated dawn that follows them, in process.

    python -m benchmarks.forecast dawn --seed 301 --observed-hours 24 --gateways 10

The backend observes the fleet, forecasts its first wave of edits, and then delivers it. With --gateways, the
dawn is repeated with that many new gateways: placed by the forecast, and by collars per gateway.
"""

import argparse
import json
import pickle
import resource
import subprocess
import sys
import time
from collections import Counter
from multiprocessing import Pool
from statistics import median

from msgspec.structs import replace

from benchmarks.in_process import finish_run, run_cell
from cuesta.forecast.inputs import ForecastInput, HerdMove, ObservedGateway, ObservedHerd, ObservedRanch
from cuesta.protocol.capabilities import Capabilities
from cuesta.protocol.fence import Fence, snap_point
from cuesta.reconciler.settings import DeliverySettings
from cuesta.simulator.in_process import EPOCH, CellRun
from cuesta.simulator.report.summary import build_report
from cuesta.simulator.run.deployment import describe_network
from cuesta.simulator.scenario_loading import load_scenario
from cuesta.simulator.world.edit_plan import plan_edits
from cuesta.simulator.world.layout import GatewayLayout, build_layout


def observe_ranch(run, ranch, edits):
    """Return what a node would collect about `ranch`, with the time and fence of each of `edits`."""
    reconciler, now_s = run.reconcilers[ranch.ranch_id], run.cell.time_s
    survey = reconciler.build_survey(EPOCH + now_s)
    contacts = {contact.dev_eui: contact for contact in reconciler.drain_contacts()}
    moves = {
        edit.herd_id: HerdMove(edit.at_s - now_s, Fence((edit.ring,)))
        for edit in edits
        if edit.ranch_id == ranch.ranch_id
    }
    herds = []
    for herd in ranch.herds:
        heard = {each.dev_eui: contacts[each.dev_eui] for each in herd.collars if each.dev_eui in contacts}
        axes = zip(*filter(None, (contact.position for contact in heard.values())), strict=True)
        herds.append(
            ObservedHerd(
                herd.herd_id,
                [each.capabilities and Capabilities.from_int(each.capabilities) for each in heard.values()],
                [observation for observation in survey.collars if observation.dev_eui in heard],
                tuple(sorted(values)[len(values) // 2] for values in axes) or None,
                (),
                moves.get(herd.herd_id),
            )
        )
    return ObservedRanch(ranch.ranch_id, ranch.name, herds, replace(survey.counts))


def observe_and_deliver(scenario, layout, edits):
    run = CellRun(scenario, layout, edits, DeliverySettings(**describe_network(scenario)))
    run.advance(scenario.edits[0].start_s)
    return [observe_ranch(run, ranch, edits) for ranch in layout.ranches], finish_run(run, scenario, edits)


def build_input(scenario, layouts, cells, deadline_s):
    gateways = {
        gateway_id: ObservedGateway(layout.projection.to_point(gateway.position))
        for layout in layouts
        for ranch in layout.ranches
        for gateway in ranch.gateways
        for gateway_id in (gateway.gateway_id, gateway.eui.lower())
    }
    settings = DeliverySettings(**describe_network(scenario))
    return ForecastInput(settings, list(cells), gateways, scenario.edits[0].spread_s, deadline_s)


def run_forecast(label, forecast, report):
    started_at, cpu_before_s = time.monotonic(), resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
    command = [sys.executable, "-c", "from cuesta.forecast.__main__ import main; main()"]
    ranches = json.loads(subprocess.check_output(command, input=pickle.dumps(forecast)))
    predicted_s = {ranch["ranch_id"]: ranch["p99_s"] for ranch in ranches}
    ratios = [predicted_s[ranch.ranch_id] / ranch.latency_s.p99 for ranch in report.ranches]
    print(
        f"{label}: {sum(abs(ratio - 1) <= 0.2 for ratio in ratios)} of {len(ratios)} ranches within 20%, "
        f"median ratio {median(ratios):.2f}, {sum(ranch['is_late'] for ranch in ranches)} late "
        f"(really {sum(ranch.latency_s.p99 > forecast.deadline_s for ranch in report.ranches)}), "
        f"{time.monotonic() - started_at:.0f} s, "
        f"{resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - cpu_before_s:.0f} s of CPU",
        flush=True,
    )
    return ranches


def remove_move_details(ranch):
    herds = [replace(herd, move=herd.move and HerdMove(None, None)) for herd in ranch.herds]
    return replace(ranch, herds=herds)


def place_by_forecast(scenario, forecasts, count):
    advised = sorted(
        (ranch for ranch in forecasts if ranch["gateway"]),
        key=lambda ranch: ranch["gateway"]["late_collar_count"] - ranch["late_collar_count"],
    )
    locations = {ranch["ranch_id"]: ranch["gateway"]["location"] for ranch in advised[:count]}
    layouts = build_layout(scenario)
    for layout in layouts:
        for ranch in layout.ranches:
            if location := locations.get(ranch.ranch_id):
                position = layout.projection.to_position(snap_point(*location))
                eui = ranch.gateways[0].eui[:-4] + "FFFF"
                ranch.gateways.append(GatewayLayout(f"{ranch.ranch_id}-new", eui, ranch.ranch_id, position))
    return layouts


def place_by_collar_count(scenario, count):
    ranches, extra_counts = (
        [ranch for layout in build_layout(scenario) for ranch in layout.ranches],
        Counter(),
    )
    for _ in range(count):
        busiest = max(
            ranches,
            key=lambda each: len(each.list_devices()) / (len(each.gateways) + extra_counts[each.ranch_id]),
        )
        extra_counts[busiest.ranch_id] += 1
    return build_layout(replace(scenario, fleet=replace(scenario.fleet, extra_gateways=dict(extra_counts))))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--seed", type=int)
    parser.add_argument("--set", action="append", default=[])
    parser.add_argument("--observed-hours", type=float, default=24)
    parser.add_argument("--gateways", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=8)
    options = parser.parse_args()
    start_s = 3600 * options.observed_hours
    scenario = load_scenario(options.scenario, options.set, options.seed)
    scenario = replace(
        scenario, max_duration_s=start_s + 86_400, edits=(replace(scenario.edits[0], start_s=start_s),)
    )
    layouts, all_edits = build_layout(scenario), plan_edits(scenario)
    edits = [[edit for edit in all_edits if edit.cell_index == layout.index] for layout in layouts]
    with Pool(options.jobs) as pool:
        runs = [(scenario, layout, edits[layout.index]) for layout in layouts]
        cells, results = zip(*pool.starmap(observe_and_deliver, runs, chunksize=1), strict=True)
        report = build_report(scenario, results, wall_time_s=0, settings={})
        run_forecast("herds, times and paddocks", build_input(scenario, layouts, cells, 3600), report)
        cells = [list(map(remove_move_details, cell)) for cell in cells]
        # Advice is given only to late ranches, so placing several gateways needs an earlier deadline.
        forecast = build_input(scenario, layouts, cells, 2700 if options.gateways else 3600)
        forecasts = run_forecast("herds only", forecast, report)
        print(f"p99 {report.latency_s.p99 / 60:.1f} min")
        placements = {
            "the forecast": place_by_forecast(scenario, forecasts, options.gateways),
            "collar count": place_by_collar_count(scenario, options.gateways),
        }
        for name, new_layouts in placements.items() if options.gateways else ():
            changed = {new.index: new for new, old in zip(new_layouts, layouts, strict=True) if new != old}
            new_results = pool.starmap(
                run_cell, [(scenario, changed[index], edits[index], {}) for index in changed]
            )
            new_results += [result for index, result in enumerate(results) if index not in changed]
            p99_s = build_report(scenario, new_results, wall_time_s=0, settings={}).latency_s.p99
            print(f"p99 {p99_s / 60:.1f} min with gateways in {len(changed)} cells, placed by {name}")


if __name__ == "__main__":
    main()
