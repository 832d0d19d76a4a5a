"""Measures the duty cycle behind a ChirpStack that does not enforce it. Each run is a `cuesta simulate`.

    python -m benchmarks.duty_cycle faults failover backlog --output results --jobs 8

`faults` has three ranches in a cell, whose owner is killed, paused and partitioned while gateways transmit.
`failover` loses a machine with the database primary instead.
`backlog` has one gateway with more than four hours of fragments. The exit status is 1 if any run failed.
"""

import argparse
import json
import sys
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path
from random import Random

from benchmarks.system_runs import execute_run, format_faults, format_overrides
from cuesta.checker.history import read_history
from cuesta.lorawan.airtime import DataRate, compute_airtime_s

NETWORK = {
    "max_duration_s": 86_400,
    "fleet.area_per_gateway_km2": 2,
    "fleet.herd_size": 30,
    "radio.max_downlinks_per_minute": 0,
    "network_server.dialect": "chirpstack",
    "network_server.enforce_duty_cycle": "false",
    "network_server.retry_delays_s": [],
    "edits.herd_fraction": 1.0,
    "edits.spread_s": 60,
}
# The key is the spreading factor, and each collar needs two fragments.
COLLARS_PER_GATEWAY_HOUR = {9: 100, 12: 13}
MEASURED_HOURS = 4
RX1_ALLOWANCE_S = 72


def build_arguments(suite, spreading_factor, seed):
    ranch_count, hour_count = (1, MEASURED_HOURS + 1) if suite == "backlog" else (3, 2)
    overrides = {
        **NETWORK,
        **{f"fleet.{key}": ranch_count for key in ("ranch_count", "gateway_count", "ranches_per_cell")},
        "fleet.collar_count": ranch_count * hour_count * COLLARS_PER_GATEWAY_HOUR[spreading_factor],
        "radio.min_spreading_factor": spreading_factor,
    }
    random_generator = Random(seed)
    faults = [
        {
            "at_s": at_s + random_generator.randint(0, 40),
            "duration_s": 10,
            "action": action,
            "target": "backend",
        }
        for at_s, action in zip(
            (10, 90, 3640), random_generator.sample(["kill", "pause", "partition"], 3), strict=True
        )
        if suite == "faults"
    ]
    if suite == "failover":
        overrides["backend.database_node_count"] = 3
        action = "kill" if seed % 2 else "partition"
        faults = [
            {
                "at_s": random_generator.randint(10, 90),
                "duration_s": 40,
                "action": action,
                "target": "machine",
            }
        ]
    return ["dawn", f"--seed={seed}", *format_overrides(overrides), format_faults(faults)]


def compute_utilization(history_path):
    airtime_s = sum(
        compute_airtime_s(frame.phy_payload_bytes, DataRate(frame.spreading_factor), crc_enabled=False)
        for event in read_history(history_path)
        for frame in getattr(event, "frames", ())
        if frame.start_s < MEASURED_HOURS * 3600 and frame.frequency_hz < 869_000_000
    )
    return airtime_s / (MEASURED_HOURS * RX1_ALLOWANCE_S)


def main():
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `cuesta simulate`.")
    parser.add_argument("suites", nargs="+", choices=["faults", "failover", "backlog"])
    parser.add_argument("--seeds", type=int, nargs="+", default=range(1, 11))
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--jobs", type=int, default=1, help="concurrent runs")
    options, extra_arguments = parser.parse_known_args()

    def execute_case(case):
        name = "{}-sf{}-{}".format(*case)
        exit_status = execute_run((name, [*build_arguments(*case), *extra_arguments]), options.output)
        report = json.loads((options.output / name / "report.json").read_text())
        summary = f"{report['duty_cycle_violation_count']} downlinks beyond the duty cycle"
        if case[0] == "backlog":
            summary += f", {compute_utilization(options.output / name / 'history.jsonl.gz'):.1%} of RX1 used"
        print(f"{name}: {summary}", flush=True)
        return exit_status

    with ThreadPoolExecutor(options.jobs) as executor:
        cases = product(options.suites, COLLARS_PER_GATEWAY_HOUR, options.seeds)
        sys.exit(max(executor.map(execute_case, cases)))


if __name__ == "__main__":
    main()
