"""Searches for a state that outlasts its cause, with random bursts and disturbances that overlap.

    python -m benchmarks.load.search FIRST_SEED RUN_COUNT

Each run has 60,000 collars on 3 cores. The exit status is 1 if one is not normal 10 s after its last cause
has ended, refuses a webhook after that, or leaves a collar in a wrong state.
"""

import argparse
import sys
from random import Random

from benchmarks.load import disturbances
from benchmarks.load.targets import Case, run_case
from cuesta.integrations.dialect import Dialect

PEAK_RATE = 1100
PHASE_DURATION_S = 4
DISTURBED_PHASE_COUNT, QUIET_PHASE_COUNT = 5, 4
MAX_RECOVERY_S = 10
DISTURBANCES = [
    disturbances.pause_all_nodes,
    disturbances.pause_one_node,
    disturbances.pause_ingress,
    disturbances.slow_database,
    disturbances.slow_network_server,
    disturbances.withhold_half_of_the_cpus,
]


def draw_case(random_generator):
    """Return the case, and the second at which its last cause ends."""
    rates = [PEAK_RATE * random_generator.choice([1, 1, 3, 6, 10, 14]) for _ in range(DISTURBED_PHASE_COUNT)]
    ends_s = [index * PHASE_DURATION_S for index, rate in enumerate(rates, 1) if rate > PEAK_RATE]
    schedule = []
    for disturb in random_generator.sample(DISTURBANCES, random_generator.randint(1, 3)):
        duration_s = random_generator.randint(1, 12)
        start_s = random_generator.randint(0, DISTURBED_PHASE_COUNT * PHASE_DURATION_S - duration_s)
        schedule.append((disturb, start_s, duration_s))
        ends_s.append(start_s + duration_s)
    return Case(rates + [PEAK_RATE] * QUIET_PHASE_COUNT, PHASE_DURATION_S, tuple(schedule)), max(ends_s)


def run_seed(seed, prints_timeline):
    """Print the result of one run, and return whether it has passed."""
    random_generator = Random(seed)
    dialect = random_generator.choice(list(Dialect))
    case, end_s = draw_case(random_generator)
    report = run_case(case, dialect, seed, prints_timeline)
    recovery_s = disturbances.measure_recovery_s(report.timeline, end_s)
    late_failure_count = sum(second.failure_count for second in report.timeline[end_s + MAX_RECOVERY_S :])
    causes = [f"{disturb.__name__} {start_s}+{duration_s}" for disturb, start_s, duration_s in case.schedule]
    print(
        f"seed {seed}: normal after {recovery_s} s, {late_failure_count} late failures,",
        f"{len(report.violations)} wrong; {dialect} {case.rates[:DISTURBED_PHASE_COUNT]} {causes}",
        flush=True,
    )
    has_recovered = recovery_s is not None and recovery_s < MAX_RECOVERY_S
    return has_recovered and not late_failure_count and not report.violations


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first_seed", type=int)
    parser.add_argument("run_count", type=int)
    parser.add_argument("--timeline", action="store_true", help="Also print a line for each second.")
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.run_count)
    results = [run_seed(seed, arguments.timeline) for seed in seeds]
    sys.exit(not all(results))


if __name__ == "__main__":
    main()
