"""Compares variants of the scheduler's constants in process, on equal scenarios and seeds.

    python -m benchmarks.sweep field:1-3 generated:1-24 --variants "" links.routes._MIN_RX2_GAIN=1

A variant is a comma-separated list of MODULE.CONSTANT=VALUE for a module of `cuesta.reconciler`, and of
scenario overrides. Each figure is the geometric mean over the seeds.
"""

import argparse
from ast import literal_eval
from contextlib import ExitStack
from multiprocessing import Pool
from statistics import geometric_mean
from unittest.mock import patch

from benchmarks.generated_scenarios import generate_overrides
from benchmarks.in_process import run_cell
from benchmarks.rollout import SUITES
from cuesta.simulator.report.summary import build_report
from cuesta.simulator.scenario_loading import load_scenario
from cuesta.simulator.world.edit_plan import plan_edits
from cuesta.simulator.world.layout import build_layout

CASES = {case.name: case for cases in SUITES.values() for case in cases}


def measure_run(name, seed, variant):
    source, overrides = ("dawn", generate_overrides(seed)) if name == "generated" else CASES[name][1:3]
    overrides = [f"{key}={value}" for key, value in overrides.items()]
    with ExitStack() as stack:
        for setting in filter(None, variant.split(",")):
            key, value = setting.split("=")
            if key.rpartition(".")[2].isupper():
                stack.enter_context(patch(f"cuesta.reconciler.{key}", literal_eval(value)))
            else:
                overrides.append(setting)
        scenario = load_scenario(source, overrides, seed)
        edits = plan_edits(scenario)
        cells = [
            run_cell(scenario, layout, [edit for edit in edits if edit.cell_index == layout.index], {})
            for layout in build_layout(scenario)
        ]
    report = build_report(scenario, cells, wall_time_s=0, settings={})
    latency = report.urgent_latency_s if any(edit.urgent for edit in edits) else report.latency_s
    return {
        **{key: (getattr(latency, key) or scenario.max_duration_s) / 60 for key in ("p50", "p99", "max")},
        "downlinks": report.downlinks_per_confirmation,
        "uplinks": report.uplinks_per_confirmation,
        "percent heard": 100 * report.uplink_delivery_ratio,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", metavar="CASE:FIRST_SEED-LAST_SEED")
    parser.add_argument("--variants", nargs="+", default=[""])
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--each", action="store_true", help="also print each seed's p99")
    options = parser.parse_args()
    with Pool(options.jobs) as pool:
        batches = []
        for variant in options.variants:
            for case in options.cases:
                name, seed_range = case.split(":")
                first_seed, last_seed = map(int, seed_range.split("-"))
                runs = [(name, seed, variant) for seed in range(first_seed, last_seed + 1)]
                batches.append((case, variant, pool.starmap_async(measure_run, runs, chunksize=1)))
        for case, variant, batch in batches:
            results = batch.get()
            means = [f"{key} {geometric_mean(result[key] for result in results):.2f}" for key in results[0]]
            each = [f"{result['p99']:.1f}" for result in results if options.each]
            print(case, f"[{variant}]", *means, *each, flush=True)


if __name__ == "__main__":
    main()
