"""Measures completion estimates in process.

    python -m benchmarks.estimates --seeds 1001 1030 --jobs 8

It runs those generated scenarios, and a tenth of dawn, storm, field and rotation with and without a limit on
downlinks. With --observed-minutes, the backend first hears the fleet for that long.
"""

import argparse
from multiprocessing import Pool

from msgspec.structs import replace

from benchmarks.generated_scenarios import generate_overrides
from benchmarks.in_process import run_cell
from cuesta.simulator.report.estimates import summarize_estimates
from cuesta.simulator.scenario_loading import load_scenario
from cuesta.simulator.world.edit_plan import plan_edits
from cuesta.simulator.world.layout import build_layout

TENTH = ["fleet.ranch_count=14", "fleet.collar_count=6000", "fleet.gateway_count=42"]


def list_runs(scenario, delay_s):
    waves = tuple(replace(wave, start_s=wave.start_s + delay_s) for wave in scenario.edits)
    scenario = replace(scenario, edits=waves)
    edits = plan_edits(scenario)
    return [
        (scenario, layout, [edit for edit in edits if edit.cell_index == layout.index], {})
        for layout in build_layout(scenario)
    ]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs=2, default=[1001, 1030])
    parser.add_argument("--observed-minutes", type=float, default=0)
    parser.add_argument("--jobs", type=int)
    options = parser.parse_args()
    first_seed, last_seed = options.seeds
    groups = {
        "generated": [
            load_scenario("dawn", [f"{key}={value}" for key, value in generate_overrides(seed).items()], seed)
            for seed in range(first_seed, last_seed + 1)
        ]
    }
    for name, overrides in [("dawn", TENTH), ("storm", []), ("field", []), ("rotation", [])]:
        groups[name] = [load_scenario(name, overrides, first_seed)]
        groups[f"{name}, no limit"] = [
            load_scenario(name, [*overrides, "radio.max_downlinks_per_minute=0"], first_seed)
        ]
    with Pool(options.jobs) as pool:
        batches = {
            name: pool.starmap_async(
                run_cell,
                [run for each in scenarios for run in list_runs(each, 60 * options.observed_minutes)],
                1,
            )
            for name, scenarios in groups.items()
        }
        for name, batch in batches.items():
            accuracy = summarize_estimates(batch.get())
            print(
                f"{name}: {accuracy.edit_count} edits,",
                f"90% time within 25% {accuracy.p90_within_25_percent_ratio:.0%},",
                f"last collar in range {accuracy.last_within_range_ratio:.0%}",
                flush=True,
            )


if __name__ == "__main__":
    main()
