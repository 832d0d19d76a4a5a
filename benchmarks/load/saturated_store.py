"""Overloads a primary that has few cores through many nodes, and shows whether it recovers.

    python -m benchmarks.load.saturated_store [--nodes 16] [--store-cores 2] [--edit-rate 2 --edit-rate 30]

Each line is one phase. Latencies are the p50 and the p99 in ms, and the slowest for releases.
"""

import argparse
import os
from functools import partial

import uvloop

from benchmarks.load.disturbances import set_affinity
from benchmarks.load.targets import format_ms
from cuesta.bench.plan import LoadPlan, Traffic
from cuesta.bench.run import BenchOptions, run_bench
from cuesta.bench.setups import LocalSetup

COLLARS_PER_NODE = 3000
UPLINK_RATE_PER_NODE = 60


async def confine_primary(core_count, cluster, generators, started_at):
    primary = cluster.database.nodes[await cluster.database.find_primary()]
    set_affinity([primary], sorted(os.sched_getaffinity(0))[-core_count:])


def format_operation(summary):
    failed = f"{summary.failure_count}/{summary.failure_count + summary.success_count}"
    return f"{format_ms(summary.p50_ms)};{format_ms(summary.p99_ms)} failed {failed}"


def print_phase(phase, edit_rate):
    store, nodes = (
        sum(each.cpu_cores for name, each in phase.services.items() if name.startswith(kind))
        for kind in ("database", "backend")
    )
    print(
        f"{edit_rate:g} edits/s:",
        *(
            f"{name} {format_operation(phase.operations[name])} |"
            for name in ("edit", "read", "release", "receipt", "enqueue")
        ),
        f"cores {nodes:.1f}+{store:.1f}",
    )
    if database := phase.database:
        sessions = [f"{name} {count:.0f}" for name, count in database.mean_sessions.items() if count >= 0.5]
        print(
            f"    {database.max_connection_count} connections, {database.commits_per_second:.0f} commits/s,",
            *sessions,
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--store-cores", type=int, default=2)
    parser.add_argument("--edit-rate", type=float, action="append", help="One for each phase.")
    parser.add_argument("--duration", type=int, default=10, help="The seconds of each phase.")
    arguments = parser.parse_args()
    edit_rates = arguments.edit_rate or [2, 40, 2, 2, 2]
    load = LoadPlan(
        [UPLINK_RATE_PER_NODE * arguments.nodes] * len(edit_rates), arguments.duration, edit_rates
    )
    setup = LocalSetup(arguments.nodes, 3, 2, None, True, partial(confine_primary, arguments.store_cores))
    options = BenchOptions(COLLARS_PER_NODE * arguments.nodes, 1, load, Traffic(), setup, warms_up=True)
    report = uvloop.run(run_bench(options, lambda description, elapsed_s: None))
    for phase, edit_rate in zip(report.phases, edit_rates, strict=True):
        print_phase(phase, edit_rate)
    print(f"statuses {report.failure_statuses}, wrong {len(report.violations)}", *report.violations[:1])


if __name__ == "__main__":
    main()
