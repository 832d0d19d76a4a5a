"""Runs `cuesta bench` for the webhook targets of docs/performance.md. It needs 32 cores.

Each line is one phase: webhooks offered and answered, uplinks of which a copy was answered, p99 of webhooks
and of enqueues in milliseconds, node CPU per answered webhook, total cores, and node memory per collar.
"""

import argparse
import json
import subprocess
import sys

# Rates per node. The first phase of the ramp opens the connections.
RAMP_RATES = [4000, 7000, 8000, 9000, 10_000, 11_000, 12_000]
OVERLOAD_RATES = [22_000, 22_000, 7000]  # Twice the sustainable rate, and then the recovery.
RECOVERY_WINDOW_S = 15


def run_bench(rates, event_at_s, **options):
    """Print the phases, and the p99 of each second from `event_at_s`."""
    arguments = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
    command = [sys.executable, "-m", "cuesta", "bench", "--json", *arguments]
    result = subprocess.run([*command, *(f"--rate={rate}" for rate in rates)], capture_output=True, text=True)
    print(*arguments)
    if result.stdout:
        report = json.loads(result.stdout)
        for phase in report["phases"]:
            print_phase(phase, options["duration"])
        seconds = report["timeline"][event_at_s : event_at_s + RECOVERY_WINDOW_S]
        print(f"p99 from {event_at_s} s:", *map(format_p99, seconds))
        print(f"failures {report['failure_statuses']}, violations {len(report['violations'])}")
    if result.returncode or "warning" in result.stderr:
        print(result.stderr.splitlines()[-1])


def print_phase(phase, duration_s):
    operations = phase["operations"]
    print(
        f"{phase['offered_rate']:.0f} -> {phase['webhooks_per_second']:.0f}/s",
        f"{operations['uplink']['success_count'] // duration_s} uplinks/s",
        f"p99 {format_p99(operations['webhook'])} {format_p99(operations['enqueue'])}",
        f"{1e6 / (phase['webhooks_per_backend_cpu_second'] or 1):.0f} us",
        f"{sum(service['cpu_cores'] for service in phase['services'].values()):.1f} cores",
        f"{phase['backend_bytes_per_collar']:.0f} B",
        sep=", ",
    )


def format_p99(summary):
    return "-" if summary["p99_ms"] is None else f"{summary['p99_ms']:.0f}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ramp", type=int, metavar="NODES", help="Saturate this many nodes.")
    parser.add_argument("--overload", action="store_true", help="After the ramp, overload them.")
    parser.add_argument("--million", type=int, metavar="MINUTES", help="Run this long, then kill a node.")
    arguments = parser.parse_args()
    if node_count := arguments.ramp:
        rates = [rate * node_count for rate in RAMP_RATES + (OVERLOAD_RATES if arguments.overload else [])]
        run_bench(rates, 10 * (len(rates) - 1), nodes=node_count, collars=80_000 * node_count, duration=10)
    if minutes := arguments.million:
        options = {"nodes": 12, "collars": 1_000_000, "cores": 16, "duration": 60}
        kill_at_s = 60 * (minutes + 1)  # The first minute, at half the rate, opens the connections.
        run_bench([27_500, *[55_000] * (minutes + 1)], kill_at_s, **options, kill_node_at=kill_at_s)


if __name__ == "__main__":
    main()
