"""Records what clients send and receive while a real cluster has faults, and checks that history.

    python -m tests.promise_check record history.jsonl --seed 1 --duration-s 600
    python -m tests.promise_check check history.jsonl

`check` exits 1 on a violation, and 2 if the history is incomplete. A history always gives the same result.
A seed fixes the sequence of faults and each client's random numbers, but not the timing of the processes.
Clock faults need `--faketime-library`, the path of libfaketimeMT.so.1 from Debian's package libfaketime.
"""

import argparse
import sys
from pathlib import Path

from tests.promise_check.checker.evaluation import evaluate_rules
from tests.promise_check.checker.history import IncompleteHistoryError
from tests.promise_check.records import read_records

FAULT_KINDS = (
    "backend",
    "database",
    "machine",
    "overlap",
    "restart",
    "ingress",
    "link",
    "release",
    "pending_release",
    "network",
    "token",
    "clock",
)


def parse_arguments(arguments):
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    record = commands.add_parser("record")
    record.add_argument("history_path", type=Path)
    record.add_argument("--seed", type=int, default=1)
    record.add_argument("--duration-s", type=float, default=600)
    record.add_argument("--ranch-count", type=int, default=8)
    record.add_argument("--group-ranch-count", type=int, default=2, help="any adds a warm-up of 6 minutes")
    record.add_argument("--faults", nargs="*", choices=FAULT_KINDS, default=FAULT_KINDS[:-1])
    record.add_argument("--faketime-library", type=Path)
    check = commands.add_parser("check")
    check.add_argument("history_path", type=Path)
    check.add_argument("--example-count", type=int, default=3, help="violations to print for each rule")
    options = parser.parse_args(arguments)
    if options.command == "record" and "clock" in options.faults and not options.faketime_library:
        parser.error("--faults clock requires --faketime-library")
    return options


def check_history(history_path, example_count):
    try:
        results = evaluate_rules(read_records(history_path))
    except IncompleteHistoryError as error:
        print(f"{history_path}: {error}", file=sys.stderr)
        return 2
    for result in results.values():
        print(f"{len(result.violations):5} of {result.check_count:6} failed. {result.description}")
        for violation in result.violations[:example_count]:
            print(f"        {violation}")
    return int(any(result.violations for result in results.values()))


def run_command(arguments):
    options = parse_arguments(arguments)
    if options.command == "check":
        return check_history(options.history_path, options.example_count)
    # The recorder imports the backend, which `check` must not load.
    from tests.promise_check.recorder.recording import record_history

    record_history(options)
    return 0


if __name__ == "__main__":
    sys.exit(run_command(sys.argv[1:]))
