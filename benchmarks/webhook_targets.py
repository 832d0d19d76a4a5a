"""Runs `cuesta bench` for the webhook targets of docs/performance.md. It needs 32 cores.

    python -m benchmarks.webhook_targets [--checkout DIRECTORY] CASE... [OPTION OF cuesta bench]...

Each line is one phase: uplinks answered per second, failed webhooks, enqueues per uplink, p99 of webhooks and
of enqueues, node CPU per uplink (and without the API), the busiest node's main process, and the cores of the
nodes, the load balancers and the store. Collars speak protocol 1, which every checkout supports. For the
conditions of production, add `--protocol-1-fraction=0 --tls`.
"""

import argparse
import os
from pathlib import Path

import typer

from benchmarks.checkouts import use_checkout
from cuesta.cli.simulation import bench as bench_command

RAMP_RATES = [2000, 3000, 3400, 3800, 4200, 4600, 5000]  # Per node.


def list_rates(*rates):
    return [f"--rate={rate}" for rate in rates]


def build_ramp(node_count):
    rates = list_rates(*(rate * node_count for rate in RAMP_RATES))
    return [f"--nodes={node_count}", f"--collars={60_000 * node_count}", "--duration=4", *rates]


HEAVY = ["--mix=enqueue-heavy", "--duration=25"]
# A step from idle, a steady phase, and a phase that starts with the loss of a node.
MILLION = ["--collars=1000000", "--nodes=12", "--cores=16", "--duration=20", "--kill-node-at=40"]
CASES = {
    "heavy-tts": HEAVY,
    "heavy-chirpstack": [*HEAVY, "--dialect=chirpstack"],
    "million": [*MILLION, *list_rates(18_000) * 3],
    "million-copies": [*MILLION, "--no-deduplicate", *list_rates(54_000) * 3],
    "ramp-2": build_ramp(2),
    "ramp-8": build_ramp(8),
    "default": [],
}


def print_report(report):
    duration_s = len(report.timeline) // len(report.phases)
    for phase in report.phases:
        print_phase(phase, duration_s)
    if len(report.phases[0].services) > len(report.phases[-1].services):
        for name, start_s in [("start", 0), ("kill", len(report.timeline) - duration_s)]:
            for operation, timeline in [("webhook", report.timeline), ("enqueue", report.enqueue_timeline)]:
                seconds = timeline[start_s : start_s + duration_s]
                print(f" {operation} p99 from the {name}:", *map(format_p99, seconds))
    print(
        f" failures {report.failure_statuses}, slow path {report.slow_path_count},",
        f"wrong {len(report.violations)},",
        f"confirmed {report.confirmation_count}, queue calls {report.queue_request_count},",
        f"generator {report.max_generator_cpu_cores:.2f}, {report.phases[-1].backend_bytes_per_collar:.0f} B",
    )


def print_phase(phase, duration_s):
    operations = phase.operations
    uplink_count = operations["uplink"].success_count or 1
    main_cores = [each.main_process_cpu_cores for name, each in phase.services.items() if "backend" in name]
    nodes, balancers, total = (
        sum(each.cpu_cores for name, each in phase.services.items() if kind in name)
        for kind in ("backend", "nginx", "")
    )
    print(
        f" {uplink_count // duration_s}/s, {operations['webhook'].failure_count} failed,",
        f"{operations['enqueue'].success_count / uplink_count:.2f} enq,",
        f"p99 {format_p99(operations['webhook'])} {format_p99(operations['enqueue'])},",
        f"{phase.backend_cpu_us_per_uplink or 0:.0f}",
        f"({1e6 * sum(main_cores) * duration_s / uplink_count:.0f}) us,",
        f"{max(main_cores):.2f}, {nodes:.1f}+{balancers:.1f}+{total - nodes - balancers:.1f} cores",
    )


def format_p99(summary):
    return "-" if summary.p99_ms is None else f"{summary.p99_ms:.0f}"


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--checkout", type=Path, default=Path(), help="Whose nodes and load balancer to run.")
    parser.add_argument("--env", action="append", default=[], help="NAME=VALUE, for the nodes.")
    parser.add_argument("cases", nargs="+", choices=CASES)
    arguments, options = parser.parse_known_args()
    use_checkout(arguments.checkout, arguments.env)
    bench_command._print_report = print_report
    app = typer.Typer(pretty_exceptions_enable=False)
    app.command()(bench_command.bench)
    cpus = os.sched_getaffinity(0)
    for case in arguments.cases:
        print(case, *options)
        os.sched_setaffinity(0, cpus)
        app(["--protocol-1-fraction=1", *CASES[case], *options], standalone_mode=False)


if __name__ == "__main__":
    main()
