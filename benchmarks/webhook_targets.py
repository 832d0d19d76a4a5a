"""Runs `cuesta bench` for the webhook targets of docs/performance.md. It needs 32 cores.

Each line is one phase: offered and answered webhooks per second, p99 of webhooks and of enqueues in
milliseconds, node CPU per answered webhook, the cores of the whole cluster, and node memory per collar.
"""

import argparse
import json
import subprocess
import sys

# Per node: a ramp to saturation, twice the sustainable rate, and the recovery.
RAMP_RATES = [4000, 8000, 10_000, 12_000, 14_000, 24_000, 24_000, 8000]
RECOVERY_WINDOW_S = 20


def run_bench(rates, event_at_s, **options):
    """Print the phases, and the p99 of each second from `event_at_s`."""
    arguments = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
    command = [sys.executable, "-m", "cuesta", "bench", "--json", *arguments]
    result = subprocess.run([*command, *(f"--rate={rate}" for rate in rates)], capture_output=True, text=True)
    print(*arguments)
    if result.stdout:
        report = json.loads(result.stdout)
        for phase in report["phases"]:
            print_phase(phase)
        seconds = report["timeline"][event_at_s : event_at_s + RECOVERY_WINDOW_S]
        print(f"p99 from {event_at_s} s:", *map(format_p99, seconds))
        print(f"failures {report['failure_statuses']}, violations {len(report['violations'])}")
    if result.returncode or "warning" in result.stderr:
        print(result.stderr.splitlines()[-1])


def print_phase(phase):
    operations = phase["operations"]
    print(
        f"{phase['offered_rate']:.0f} -> {phase['webhooks_per_second']:.0f}/s",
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
    parser.add_argument("--ramp", type=int, nargs="+", default=[], metavar="NODES", help="Overload clusters.")
    parser.add_argument("--million", type=int, metavar="MINUTES", help="Run this long, then kill a node.")
    arguments = parser.parse_args()
    for node_count in arguments.ramp:
        rates = [rate * node_count for rate in RAMP_RATES]
        run_bench(rates, 10 * len(rates[:-1]), nodes=node_count, collars=80_000 * node_count, duration=10)
    if minutes := arguments.million:
        options = {"nodes": 12, "collars": 1_000_000, "cores": 16, "duration": 60}
        run_bench([55_000] * (minutes + 1), 60 * minutes, **options, kill_node_at=60 * minutes)


if __name__ == "__main__":
    main()
