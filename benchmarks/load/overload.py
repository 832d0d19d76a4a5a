"""Overloads a small cluster with three and then ten times its normal load, while API clients repeat.

    python -m benchmarks.load.overload [--dialect chirpstack] [--cores 2] [--rate 1500]

The exit status is 1 if a receipt, an escape or a release fails, if service is not normal 10 s after a burst,
or if a collar ends in a wrong state. `targets.py` describes the line of each phase.
"""

import argparse
import sys

from benchmarks.load.search import MAX_RECOVERY_S
from benchmarks.load.targets import Case, list_recoveries, print_phase, run_case
from cuesta.integrations.dialect import Dialect

LOAD_FACTORS = (1, 3, 1, 10, 1)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dialect", type=Dialect, default=Dialect.TTS)
    parser.add_argument("--cores", type=int, default=2, help="The generators use the other CPUs.")
    parser.add_argument("--rate", type=int, default=1500, help="The uplinks per second that these sustain.")
    parser.add_argument("--collars", type=int, default=20_000)
    parser.add_argument("--duration", type=int, default=20, help="The seconds of each phase.")
    parser.add_argument("--timeline", action="store_true", help="Also print a line for each second.")
    arguments = parser.parse_args()
    rates = [factor * arguments.rate for factor in LOAD_FACTORS]
    case = Case(rates, arguments.duration, collar_count=arguments.collars, core_count=arguments.cores)
    report = run_case(case, arguments.dialect, prints_timeline=arguments.timeline)
    for phase in report.phases:
        print_phase(phase, arguments.duration)
    recoveries_s = [seconds for _, seconds in list_recoveries(case, report)]
    failure_count = sum(
        phase.operations[name].failure_count for phase in report.phases for name in ("receipt", "release")
    )
    print(
        f"{arguments.dialect} on {arguments.cores}: normal after {recoveries_s} s, {failure_count} failed,",
        f"{len(report.violations)} wrong, {report.failure_statuses}, lag {report.max_generator_lag_s:.1f} s",
        *report.violations[:1],
    )
    has_recovered = all(each is not None and each < MAX_RECOVERY_S for each in recoveries_s)
    sys.exit(bool(failure_count or report.violations or not has_recovered))


if __name__ == "__main__":
    main()
