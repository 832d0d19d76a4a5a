"""Runs batches of `cuesta simulate`, and prints one line of figures for each run.

    python benchmarks/system_runs.py chaos random-faults --output results --jobs 8

The exit status is 1 if any run failed.
"""

import argparse
import json
import random
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path

Run = tuple[str, list[str]]  # A run is a name, and the arguments of `cuesta simulate`.

BASELINE = ["--scheduler", "greedy", "--encoding", "raw"]
TENTH_SIZE = {"fleet.ranch_count": 14, "fleet.collar_count": 6000, "fleet.gateway_count": 42}
CLUSTER_TARGETS = ["backend", "database_primary", "database_replica", "machine"]


def format_overrides(overrides: dict[str, object]) -> list[str]:
    return [f"--set={key}={value}" for key, value in overrides.items()]


def format_faults(faults: list[dict[str, object]]) -> str:
    """Return the override that replaces a scenario's faults."""
    tables = (", ".join(f"{key} = {json.dumps(value)}" for key, value in fault.items()) for fault in faults)
    return "--set=faults=[" + ", ".join(f"{{{table}}}" for table in tables) + "]"


def draw_faults(seed: int) -> list[dict[str, object]]:
    """Draw six faults. Each starts within 40 s of the previous one with probability 0.3, so some overlap."""
    random_generator = random.Random(seed)
    faults: list[dict[str, object]] = []
    at_s = 200
    for _ in range(6):
        at_s += (
            random_generator.randint(0, 40)
            if random_generator.random() < 0.3
            else random_generator.randint(150, 450)
        )
        target = random_generator.choice([*CLUSTER_TARGETS * 3, "network_server", "gateway"])
        action = (
            random_generator.choice(["kill", "pause", "partition", "wipe"])
            if target in CLUSTER_TARGETS
            else "kill"
        )
        count = random_generator.choice([1, 1, 2, 3]) if target in ("backend", "gateway") else 1
        faults.append(
            {
                "at_s": at_s,
                "duration_s": random_generator.randint(2, 45),
                "action": action,
                "target": target,
                "count": count,
            }
        )
    return faults


def list_chaos_runs() -> Iterator[Run]:
    for seed in range(1, 11):
        yield f"chaos-{seed}", ["chaos", f"--seed={seed}"]


def list_random_fault_runs() -> Iterator[Run]:
    for seed in range(1, 11):
        yield f"random-faults-{seed}", ["chaos", f"--seed={100 + seed}", format_faults(draw_faults(seed))]


def list_partition_runs() -> Iterator[Run]:
    """List partitions of the primary's machine that heal before, during and after the failover."""
    for seed in range(1, 9):
        durations_s = random.Random(seed).sample(range(8, 36), 8)
        faults: list[dict[str, object]] = [
            {"at_s": 600 + 200 * index, "duration_s": duration_s, "action": "partition", "target": "machine"}
            for index, duration_s in enumerate(durations_s)
        ]
        yield f"partitions-{seed}", ["chaos", f"--seed={seed}", format_faults(faults)]


def list_machine_failure_runs() -> Iterator[Run]:
    """The backlog of the dawn rush peaks when its last edit is saved."""
    arguments = ["dawn", "--set=backend.database_node_count=3"]
    yield "replicated", arguments
    yield (
        "replicated-machine-killed",
        [*arguments, format_faults([{"at_s": 1700, "action": "kill", "target": "machine"}])],
    )


def list_region_runs() -> Iterator[Run]:
    for dialect, region in product(["tts", "chirpstack"], ["EU868", "US915", "AU915"]):
        arguments = [
            "dawn",
            *format_overrides({**TENTH_SIZE, "network_server.dialect": dialect, "radio.region": region}),
        ]
        yield f"{dialect}-{region}-baseline", [*arguments, *BASELINE]
        yield f"{dialect}-{region}", arguments


def list_clock_runs() -> Iterator[Run]:
    overrides = {
        "fleet.ranch_count": 8,
        "fleet.collar_count": 320,
        "fleet.gateway_count": 32,
        "fleet.ranch_size_sigma": 0,
        "fleet.herd_size": 5,
        "fleet.area_per_gateway_km2": 2,
        "collar.idle_interval_s": 60,
        "collar.transfer_interval_s": 15,
        "network_server.max_replay_delay_s": 20,
        "edits.spread_s": 30,
    }
    for seed, clock in product(range(1, 6), ["accelerated", "real-time"]):
        yield (
            f"{clock}-{seed}",
            [
                "dawn",
                f"--seed={seed}",
                f"--clock={clock}",
                "--scheduler=greedy",
                *format_overrides(overrides),
            ],
        )


SUITES = {
    "chaos": list_chaos_runs,
    "random-faults": list_random_fault_runs,
    "partitions": list_partition_runs,
    "machine-failure": list_machine_failure_runs,
    "regions": list_region_runs,
    "clocks": list_clock_runs,
}


def format_report(report: dict) -> str:
    latencies = "/".join(
        "never" if value is None else f"{value:.0f}" for value in report["latency_s"].values()
    )
    gaps = "".join(
        f"\n    {fault['action']} {fault['target']}: delivery gap {fault['delivery_gap_s']} s, "
        f"write gap {fault['write_gap_s']} s"
        for fault in report["faults"]
    )
    return (
        f"p50/p99/max {latencies} s, {report['downlinks_per_confirmation']} downlinks per confirmation, "
        f"{report['unconfirmed_count']} unconfirmed, {len(report['violations'])} violations, "
        f"wall time {report['wall_time_s']:.0f} s{gaps}"
    )


def execute_run(run: Run, output_directory: Path) -> int:
    name, arguments = run
    directory = output_directory / name
    directory.mkdir(parents=True)
    with (directory / "output.txt").open("w") as log:
        command = [sys.executable, "-m", "cuesta", "simulate", *arguments, f"--output={directory}"]
        exit_status = subprocess.run(command, stdout=log, stderr=subprocess.STDOUT).returncode
    report_path = directory / "report.json"
    summary = (
        format_report(json.loads(report_path.read_text())) if report_path.exists() else f"see {log.name}"
    )
    print(f"{name}: exit status {exit_status}, {summary}", flush=True)
    return exit_status


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `cuesta simulate`.")
    parser.add_argument("suites", nargs="+", choices=SUITES)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--jobs", type=int, default=1, help="concurrent runs; each keeps about 4 cores busy")
    options, extra_arguments = parser.parse_known_args()
    runs = [
        (name, arguments + extra_arguments) for suite in options.suites for name, arguments in SUITES[suite]()
    ]
    with ThreadPoolExecutor(options.jobs) as executor:
        exit_statuses = list(executor.map(lambda run: execute_run(run, options.output), runs))
    sys.exit(any(exit_statuses))


if __name__ == "__main__":
    main()
