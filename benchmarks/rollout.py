"""Compares delivery policies on equal scenarios and seeds, and prints one line of figures for each run.

    python -m benchmarks.rollout dawn rotation storm --seeds 101 102 103 --output results --jobs 6

Each run is a `cuesta simulate` with its own cluster, unless --in-process is given.
"""

import argparse
import json
from concurrent.futures import ThreadPoolExecutor
from multiprocessing import Pool
from pathlib import Path
from typing import NamedTuple

import msgspec

from benchmarks.generated_scenarios import generate_overrides
from benchmarks.hard_scenarios import generate_hard_overrides
from benchmarks.in_process import run_scenario
from benchmarks.system_runs import TENTH_SIZE, execute_run, format_overrides
from cuesta.simulator.run.options import list_default_overrides
from cuesta.simulator.scenario_loading import load_scenario

POLICIES = {
    "baseline": {"scheduler": "greedy", "encoding": "raw"},
    "default": {},
    "raw": {"encoding": "raw"},
    "raw-no-hints": {"encoding": "raw", "poll_hints": False},
    "greedy-compact": {"scheduler": "greedy", "encoding": "compact"},
    "greedy": {"scheduler": "greedy"},
    "window": {"scheduler": "window"},
    "no-hints": {"poll_hints": False},
    "large": {"large_fragments": True},
}


class Case(NamedTuple):
    name: str
    scenario: str
    overrides: dict
    policies: tuple = ("baseline", "default")


# The urgent wave is the first table in both cases, so that it selects the same herds.
URGENT = {
    "edits.0.urgent": "true",
    "edits.0.herd_fraction": 0.02,
    "edits.0.start_s": 1800,
    "edits.0.spread_s": 60,
}
SHARED_CELLS = TENTH_SIZE | {"fleet.ranches_per_cell": 4}
REDRAWS = TENTH_SIZE | {
    "edits.0.spread_s": 600,
    "edits.1.start_s": 600,
    "edits.1.spread_s": 900,
    "edits.1.candidates": "previous",
}
VARIATIONS = {
    "skew": {"fleet.ranch_size_sigma": 1.2, "fleet.gateway_allocation": "equal"},
    "shared-cells": {"fleet.ranches_per_cell": 3},
    "poor-links": {
        "radio.frame_loss_probability": 0.25,
        "radio.loss_burst_frames": 3,
        "radio.path_loss_1km_db": 131,
    },
    "small-fences": {"edits.corner_count": "[4, 6]", "edits.area_ha": "[1, 5]"},
    "separate-copies": {"network_server.deduplicate": "false"},
    "no-rate-limit": {"radio.max_downlinks_per_minute": 0},
    "off-time": {"radio.duty_cycle_model": "off_time"},
    "slow-rx2": {"radio.rx2_spreading_factor": 12, "radio.min_spreading_factor": 9},
    "us915": {"radio.region": "US915"},
    "au915": {"radio.region": "AU915"},
    **{
        f"chirpstack-{region.lower()}": {"network_server.dialect": "chirpstack", "radio.region": region}
        for region in ("EU868", "US915", "AU915")
    },
}
STEPS = ("baseline", "greedy-compact", "greedy", "window", "no-hints", "default", "large")
PROTOCOL_1 = {"collar.protocol_1_fraction": 1}
POOR_CLOCKS = {"collar.clock_error_s": 0.1, "collar.invalid_clock_fraction": 0.1}
# The outage lasts from an hour before the plan's first move until an hour after its last.
WEEK_OUTAGE = {"faults": '[{at_s=244800, duration_s=72000, action="kill", target="gateway", count=12}]'}
WARM_UP = {"warmup_s": 7200}
GROUPS = WARM_UP | {"collar.group_fraction": 1}
RELEASE = {"edits.0.shape": "release", "edits.0.herd_fraction": 1, "edits.0.spread_s": 0}
NO_GPS = {"network_server.gateway_gps_fraction": 0}
CROWDED_FARMS = {
    "fleet.collar_count": 2400,
    "fleet.ranch_count": 4,
    "fleet.gateway_count": 4,
    "fleet.ranch_size_sigma": 0,
    "fleet.area_per_gateway_km2": 4,
    "edits.0.herd_fraction": 1,
}
RELEASE_IN_ROLLOUT = {
    "collar.group_fraction": 0.9,
    "edits.1.shape": "release",
    "edits.1.start_s": 900,
    "edits.1.spread_s": 0,
    "edits.1.herd_fraction": 1,
    "faults": '[{at_s=840, duration_s=3600, action="kill", target="gateway"}]',
}
# Each of these runs with groups, and with unicast after the same warm-up.
GROUP_COMPARISONS = {
    **{name: (name, {}) for name in ("dawn", "storm", "field")},
    **{f"{name}-chirpstack": (name, VARIATIONS["chirpstack-eu868"]) for name in ("dawn", "storm", "field")},
    "us915": ("dawn", VARIATIONS["us915"]),
    "release": ("dawn", RELEASE),
    "no-warm-up": ("dawn", {"warmup_s": 0}),
    "poor-clocks": ("dawn", POOR_CLOCKS),
    "split": ("dawn", {"fleet.split_herds": "true"}),
}
SUITES = {
    "groups": [
        *(
            Case(f"groups-{name}", scenario, GROUPS | overrides, ("default",))
            for name, (scenario, overrides) in GROUP_COMPARISONS.items()
        ),
        Case("groups-half", "dawn", GROUPS | {"collar.group_fraction": 0.5}, ("default",)),
        Case("groups-no-gps", "dawn", GROUPS | NO_GPS, ("default",)),
        Case(
            "groups-no-gps-chirpstack", "dawn", GROUPS | NO_GPS | VARIATIONS["chirpstack-eu868"], ("default",)
        ),
        Case("groups-stolen", "dawn", GROUPS | {"collar.stolen_count": 50}, ("default",)),
        Case("groups-short-warm-up", "dawn", GROUPS | TENTH_SIZE | {"warmup_s": 1800}, ("default",)),
        Case("groups-crowded", "dawn", GROUPS | CROWDED_FARMS, ("default",)),
        Case("groups-release-in-rollout", "dawn", GROUPS | TENTH_SIZE | RELEASE_IN_ROLLOUT, ("default",)),
    ],
    "unicast": [
        Case(f"unicast-{name}", scenario, WARM_UP | overrides, ("default",))
        for name, (scenario, overrides) in GROUP_COMPARISONS.items()
    ],
    "generated-groups": [
        Case("generated-groups", "dawn", GROUPS, ("default",)),
        Case("generated-unicast", "dawn", WARM_UP, ("default",)),
    ],
    "dawn": [Case("dawn", "dawn", {})],
    "field": [Case("field", "field", {})],
    "rotation": [Case("rotation", "rotation", {})],
    "storm": [Case("storm", "storm", {}, ("baseline", "raw", "default"))],
    "urgent": [
        Case("urgent-busy", "dawn", {**URGENT, "edits.1.start_s": 0}, ("default",)),
        Case("urgent-idle", "dawn", URGENT, ("default",)),
    ],
    "urgent-shared": [
        Case("urgent-shared-busy", "dawn", {**SHARED_CELLS, **URGENT, "edits.1.start_s": 0}, ("default",)),
        Case("urgent-shared-idle", "dawn", SHARED_CELLS | URGENT, ("default",)),
    ],
    "season": [
        Case(f"season{name}", "season", overrides, ("default",))
        for name, overrides in {
            "": {},
            "-protocol-1": PROTOCOL_1,
            "-gps-error": {"collar.gps_error_m": 5},
        }.items()
    ],
    "week": [Case("week", "week", {}, ("default",)), Case("week-outage", "week", WEEK_OUTAGE, ("default",))],
    "poor-clocks": [Case("storm-poor-clocks", "storm", POOR_CLOCKS, ("default",))],
    "large-downlinks": [
        Case("dawn-242", "dawn", {"collar.max_downlink_bytes": 242}, ("default",)),
        Case(
            "dawn-242-duty-cycle",
            "dawn",
            {"collar.max_downlink_bytes": 242} | VARIATIONS["no-rate-limit"],
            ("default",),
        ),
    ],
    "mixed": [
        Case(f"{name}-mixed", name, {"collar.protocol_1_fraction": 0.5}, ("default",))
        for name in ("dawn", "season", "week", "storm", "field", "rotation")
    ],
    "generated": [Case("generated", "dawn", {}, ("default",))],  # Each seed is another scenario.
    "hard": [Case("hard", "dawn", {}, ("default",))],  # Each seed is another scenario.
    "learned-limit": [
        Case(
            f"limit-{limit}-{name}",
            "dawn",
            TENTH_SIZE | {"radio.max_downlinks_per_minute": limit, "backend.configure_downlink_limit": value},
            ("default",),
        )
        for limit in (3, 6, 0)
        for name, value in (("configured", "true"), ("learned", "false"))
    ],
    "redraws": [Case("redraws", "dawn", REDRAWS)],
    "no-limit": [
        Case(f"{name}-no-limit", name, VARIATIONS["no-rate-limit"], ("default",))
        for name in ("dawn", "storm", "field", "rotation")
    ],
    "planned": [Case("planned", "planned", {}, ("default",))],
    "variations": [Case(name, "dawn", TENTH_SIZE | overrides) for name, overrides in VARIATIONS.items()],
    "steps": [
        Case("dawn-tenth", "dawn", TENTH_SIZE, STEPS),
        Case("rotation-steps", "rotation", {}, STEPS),
        Case("rotation-sent-ahead", "rotation", {"edits.4.shape": "return"}, ("default",)),
        Case("storm-steps", "storm", {}, ("baseline", "raw-no-hints", "raw", *STEPS[2:-1])),
    ],
}


def simulate_in_process(pool, case, seed, policy, directory):
    overrides = list_default_overrides(policy) + [f"{key}={value}" for key, value in case.overrides.items()]
    report = run_scenario(pool, load_scenario(case.scenario, overrides, seed), policy)
    directory.mkdir(parents=True)
    (directory / "report.json").write_bytes(msgspec.json.encode(report))


def simulate_on_cluster(extra_arguments, case, seed, policy, directory):
    options = [
        {True: f"--{name}", False: f"--no-{name}"}.get(value, f"--{name}={value}").replace("_", "-")
        for name, value in policy.items()
    ]
    arguments = [
        case.scenario,
        f"--seed={seed}",
        *format_overrides(case.overrides),
        *options,
        *extra_arguments,
    ]
    execute_run((directory.name, arguments), directory.parent)


def format_figures(report):
    def format_minutes(*values):
        return "/".join("-" if value is None else f"{value / 60:.1f}" for value in values)

    return (
        f"p50/p99/max {format_minutes(*report['latency_s'].values())} min, "
        f"ideal {format_minutes(report['ideal_latency_s']['p99'])}, "
        f"bound/reference {format_minutes(report['lower_bound_p99_s'], report['server_routing_p99_s'])}, "
        f"worst ranch {format_minutes(report['worst_ranch_p99_s'])}, "
        f"urgent {format_minutes(report['urgent_latency_s']['p99'])}, "
        f"spread {format_minutes(report['herd_spread_s']['p50'])}, "
        f"downlinks {report['downlinks_per_confirmation'] or 0:.2f}, "
        f"uplinks {report['uplinks_per_confirmation'] or 0:.1f}, "
        f"per minute {report['confirmations_per_minute'] or 0:.0f}, "
        f"estimates {report['completion_estimates']['p90_within_25_percent_ratio']:.2f}, "
        f"on time {report['scheduled_moves']['within_5_s_ratio']}, "
        f"protocol 1 {format_minutes(report['protocol_1_latency_s']['p99'])}, "
        f"unfenced {report['unfenced_animal_s']:.0f} s, "
        f"closing {report['handovers']['closing_delay_s']['max']} s, "
        f"stimuli {report['handovers']['walking_stimulus_count']}, "
        f"slowest 1% {report['slowest_percent_causes']}, "
        f"unconfirmed {report['unconfirmed_count']}, violations {len(report['violations'])}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `cuesta simulate`.")
    parser.add_argument("suites", nargs="+", choices=SUITES)
    parser.add_argument("--seeds", type=int, nargs="+", default=[101, 102, 103])
    parser.add_argument("--policies", nargs="+", choices=POLICIES, help="replaces each suite's policies")
    parser.add_argument("--cases", nargs="+", help="runs only the cases with these names")
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--jobs", type=int, default=1, help="concurrent runs")
    parser.add_argument("--in-process", action="store_true")
    options, extra_arguments = parser.parse_known_args()
    if options.in_process and extra_arguments:
        parser.error(f"--in-process cannot pass on {extra_arguments}")

    def execute_case(case, seed, policy_name):
        directory = options.output / f"{case.name}-{policy_name}-{seed}"
        if case.name.startswith("generated"):
            case = case._replace(overrides=generate_overrides(seed) | case.overrides)
        elif case.name == "hard":
            case = case._replace(overrides=generate_hard_overrides(seed))
        if options.in_process:
            simulate_in_process(pool, case, seed, POLICIES[policy_name], directory)
        else:
            simulate_on_cluster(extra_arguments, case, seed, POLICIES[policy_name], directory)
        report = json.loads((directory / "report.json").read_text())
        print(f"{directory.name}: {format_figures(report)}", flush=True)

    with Pool(None if options.in_process else 1) as pool, ThreadPoolExecutor(options.jobs) as executor:
        futures = [
            executor.submit(execute_case, case, seed, policy_name)
            for suite in options.suites
            for case in SUITES[suite]
            if not options.cases or case.name in options.cases
            for policy_name in options.policies or case.policies
            for seed in options.seeds
        ]
    for future in futures:
        future.result()


if __name__ == "__main__":
    main()
