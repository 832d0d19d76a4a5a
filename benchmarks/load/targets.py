"""Measures the load targets of docs/performance.md. The largest cases need 32 cores.

    python -m benchmarks.load.targets [--checkout DIRECTORY] [--dialect chirpstack] CASE...

Each line is one phase: the offered and the answered uplinks per second; failed webhooks; failed receipts and
escapes; the p99 of enqueues, the slowest emergency release and the p99 of edits and reads, in ms; the cores
of the nodes, the ingress and the store; the busiest node's main process; and the p50 and p99 of the time
until consoles show a receipt, in ms.
"""

import argparse
import json
import os
import sys
from dataclasses import dataclass, replace
from functools import partial
from itertools import pairwise
from pathlib import Path

import uvloop

from benchmarks.checkouts import use_checkout
from benchmarks.load import disturbances
from benchmarks.load.generator import DisturbedGenerator
from benchmarks.load.timeline import Timeline
from cuesta.bench import run, setups
from cuesta.bench.node_settings import build_node_environment
from cuesta.bench.plan import LoadPlan, Traffic, plan_ranches, split_ranches
from cuesta.bench.run import BenchOptions, run_bench
from cuesta.bench.setups import LocalSetup
from cuesta.integrations.dialect import Dialect
from cuesta.simulator.run import shared_clock


@dataclass(frozen=True)
class Case:
    rates: list[int]  # The uplinks per second, in consecutive phases.
    phase_duration_s: int
    schedule: tuple = ()  # The format is that of `disturbances.run_schedule`.
    collar_count: int = 60_000
    node_count: int = 3
    core_count: int = 3
    large_ranch_size: int = 0
    backlog_at_s: int | None = None
    console_count: int = 0


def build_pause_case(duration_s):
    return Case([1100] * (3 + duration_s // 10), 10, ((disturbances.pause_all_nodes, 5, duration_s),))


def build_ramp(node_count):
    rates = [rate * node_count for rate in range(1250, 4001, 250)]
    return Case(rates, 4, collar_count=60_000 * node_count, node_count=node_count, core_count=24)


build_million_case = partial(Case, collar_count=1_000_000, node_count=10, core_count=16)
# A stream worker has 233 views, and inherits as many as when 2 of 12 fail with three million collars.
build_console_case = partial(Case, collar_count=300_000, core_count=6, console_count=1000)
CASES = {
    "consoles-takeover": build_console_case([1500] * 10, 5, ((disturbances.kill_node, 20, 0),)),
    "consoles-failover": build_console_case([1500] * 16, 5, ((disturbances.pause_primary, 20, 40),)),
    "burst": Case([1100, 11_000, 1100], 16),
    **{f"pause-{duration_s}": build_pause_case(duration_s) for duration_s in (4, 8, 30)},
    "ingress-restart": Case([1100] * 2, 10, ((disturbances.restart_ingress, 5, 0),)),
    "peak": Case([1100] * 3, 15, ((disturbances.kill_node, 15, 0),)),
    "takeover": Case([2700] * 3, 10, ((disturbances.kill_node, 10, 0),), collar_count=300_000, core_count=7),
    "backlog": Case([1100] * 4, 12, backlog_at_s=12),
    "million-steady": build_million_case([15_000] * 2, 20),
    "million": build_million_case([18_000] * 3, 20, ((disturbances.kill_node, 40, 0),)),
    "million-large-ranch": build_million_case([18_000] * 2, 15, large_ranch_size=50_000),
    # Registering a million collars takes minutes, so one run has several disturbances in turn.
    "million-overload": build_million_case(
        [*[18_000] * 6, *[54_000] * 6, *[18_000] * 5],
        10,
        (
            (disturbances.send_copies, 29, 20),
            (disturbances.withhold_half_of_the_cpus, 130, 20),
            (disturbances.kill_node, 160, 0),
        ),
    ),
    "million-capacity": build_million_case(
        [*range(10_000, 20_001, 2000), *range(18_000, 42_001, 4000)],
        5,
        ((disturbances.withhold_half_of_the_cpus, 0, 30),),
    ),
    "ramp-2": build_ramp(2),
    "ramp-8": build_ramp(8),
}


def build_environment_by_ranch(ranches, traffic, key, queue_urls, broker_urls):
    """Name every ranch, because the nodes of a checkout before 0.5.0 match no prefixes."""
    shares = zip(split_ranches(ranches, len(queue_urls)), queue_urls, strict=True)
    urls = json.dumps(
        {ranch.ranch_id: url for share, url in shares for ranch in share}, separators=(",", ":")
    )
    return build_node_environment(traffic, key, queue_urls, broker_urls) | {
        "CUESTA_NETWORK_SERVER_URLS": urls
    }


def run_case(case, dialect, seed=1, prints_timeline=False, group_fraction=0.0, warms_up=True):
    cpus = os.sched_getaffinity(0)
    timeline = Timeline()
    duration_s = len(case.rates) * case.phase_duration_s
    schedule = *case.schedule, (timeline.record_usage, 0, duration_s)
    os.environ["PYTHONPATH"] = str(Path.cwd())  # A generator's process imports its class by name.
    run.Generator = DisturbedGenerator
    ranches = plan_ranches(case.collar_count, seed, large_ranch_size=case.large_ranch_size)
    setups.build_node_environment = partial(build_environment_by_ranch, ranches)
    options = BenchOptions(
        collar_count=case.collar_count,
        seed=seed,
        load=LoadPlan(case.rates, case.phase_duration_s, backlog_at_s=case.backlog_at_s),
        traffic=Traffic(dialect=dialect, group_fraction=group_fraction),
        setup=LocalSetup(
            node_count=case.node_count,
            database_node_count=3,
            core_count=case.core_count,
            generator_count=len(cpus) - case.core_count,
            is_encrypted=True,
            disturb_cluster=partial(disturbances.run_schedule, schedule),
        ),
        large_ranch_size=case.large_ranch_size,
        warms_up=warms_up,
        console_count=case.console_count,
    )
    try:
        report = uvloop.run(run_bench(options, timeline.record_step))
    finally:
        os.sched_setaffinity(0, cpus)
    if prints_timeline:
        timeline.print_seconds(report)
    print(f"the host withheld {timeline.get_stolen_cores():.1f} cores")
    return report


def list_recoveries(case, report):
    """Return the name of each burst and disturbance, with the seconds from its end to normal service."""
    ends = [(disturb.__name__, start_s + duration_s) for disturb, start_s, duration_s in case.schedule]
    if report.backlog_end_s is not None:
        ends.append(("backlog", report.backlog_end_s))
    for index, (earlier, later) in enumerate(pairwise(case.rates), 1):
        if later < earlier:
            ends.append(("burst", index * case.phase_duration_s))
    return [(name, disturbances.measure_recovery_s(report.timeline, end_s)) for name, end_s in ends]


def print_phase(phase, duration_s):
    operations, services = phase.operations, phase.services
    nodes, ingress, store = (
        sum(each.cpu_cores for name, each in services.items() if name.startswith(prefixes))
        for prefixes in ("backend", ("ingress", "nginx"), ("database", "etcd"))
    )
    receipts, console = operations["receipt"], operations.get("console")
    print(
        f"{phase.offered_rate:.0f}>{operations['uplink'].success_count // duration_s}",
        f"f{operations['webhook'].failure_count}",
        f"r{receipts.failure_count}/{receipts.failure_count + receipts.success_count}",
        f"e{format_ms(operations['enqueue'].p99_ms)} R{format_ms(operations['release'].p999_ms)}",
        f"a{format_ms(operations['edit'].p99_ms)}/{format_ms(operations['read'].p99_ms)}",
        f"{nodes:.1f}+{ingress:.1f}+{store:.1f}",
        f"{max(each.main_process_cpu_cores for name, each in services.items() if 'backend' in name):.2f}",
        *(
            [f"c{format_ms(console.p50_ms)}/{format_ms(console.p99_ms)}"]
            if console and console.success_count
            else []
        ),
    )


def format_ms(milliseconds):
    return "-" if milliseconds is None else f"{milliseconds:.0f}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--checkout", type=Path, default=Path(), help="Whose nodes and ingress to run.")
    parser.add_argument("--env", action="append", default=[], help="NAME=VALUE, for both.")
    parser.add_argument("--dialect", type=Dialect, default=Dialect.TTS)
    parser.add_argument("--nodes", type=int, help="Overrides the case's number of nodes.")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--timeline", action="store_true", help="Also print a line for each second.")
    parser.add_argument("--library-clients", action="store_true", help="Run library_node.py.")
    parser.add_argument("cases", nargs="+", choices=CASES)
    arguments = parser.parse_args()
    if arguments.library_clients:
        shared_clock._NODE_COMMAND = sys.executable, "-P", str(Path(__file__).with_name("library_node.py"))
    use_checkout(arguments.checkout, arguments.env)
    for name in arguments.cases:
        case = replace(CASES[name], node_count=arguments.nodes or CASES[name].node_count)
        print(name, arguments.dialect, flush=True)
        report = run_case(case, arguments.dialect, arguments.seed, arguments.timeline)
        for phase in report.phases:
            print_phase(phase, case.phase_duration_s)
        print(
            *(f"{cause}: normal after {seconds} s;" for cause, seconds in list_recoveries(case, report)),
            f"statuses {report.failure_statuses}, wrong {len(report.violations)},",
            f"generator {report.max_generator_cpu_cores:.2f}, lag {report.max_generator_lag_s:.1f} s",
            *report.violations[:1],
            flush=True,
        )


if __name__ == "__main__":
    main()
