"""Counts the runs of `EscapeWorld` with each kind of error, and exits with status 1 if any is unsafe.

python -m tests.reconciler.escape_search --first-seed 0 --count 5000 --jobs 8 --protocol 3
"""

import argparse
import sys
from collections import defaultdict
from functools import partial
from multiprocessing import Pool

from tests.reconciler.counted_escape_world import COUNTED_FAULTS, CountedEscapeWorld
from tests.reconciler.test_escape_order import list_errors, run_worlds


def classify_run(faults, seed):
    [(_, world)] = run_worlds(faults, [seed])
    kinds = {
        f"{name}, uncertain" if any(each.is_uncertain for each in escapes) else f"UNSAFE: {name}, certain"
        for name, escapes in list_errors(world)
    }
    if world.hidden_escapes:
        kinds.add("UNSAFE: hidden escape")
    if world.store.is_escaped != world.is_escaped:
        kinds.add("UNSAFE: wrong final state")
    if world.list_unannounced_escapes():
        kinds.add("escape without an event of its own")
    return kinds


def classify_counted_run(faults, seed):
    [(_, world)] = run_worlds(faults, [seed], CountedEscapeWorld)
    return {f"UNSAFE: {name}" for name in world.list_errors()}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=5000)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--faults", nargs="+", choices=COUNTED_FAULTS, default=COUNTED_FAULTS)
    parser.add_argument("--protocol", type=int, choices=(1, 3), default=1)
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.count)
    classify = partial(classify_counted_run if options.protocol == 3 else classify_run, options.faults)
    seeds_by_kind = defaultdict(list)
    with Pool(options.jobs) as pool:
        for seed, kinds in zip(seeds, pool.map(classify, seeds), strict=True):
            for kind in kinds:
                seeds_by_kind[kind].append(seed)
    for kind, failed_seeds in sorted(seeds_by_kind.items()):
        print(f"{kind}: {len(failed_seeds)} of {options.count} runs, first seeds {failed_seeds[:8]}")
    return any(kind.startswith("UNSAFE") for kind in seeds_by_kind)


if __name__ == "__main__":
    sys.exit(main())
