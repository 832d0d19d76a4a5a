"""Runs many seeds of the downlink simulation: `python -m tests.downlinks --count 10000 --jobs 8`."""

import argparse
import logging
import sys
from collections import Counter
from functools import partial
from multiprocessing import Pool

import structlog

from tests.downlinks.lost_webhooks import LostWebhookWorld
from tests.downlinks.world import Protocol3World, World


def run_seed(world_class, seed):
    world = world_class(seed).run()
    return seed, world.violations, world.counts


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=1000)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--lost-webhooks", action="store_true", help="Run LostWebhookWorld instead of World.")
    parser.add_argument("--protocol-3", action="store_true", help="Run Protocol3World instead of World.")
    options = parser.parse_args()
    structlog.configure(wrapper_class=structlog.make_filtering_bound_logger(logging.CRITICAL))
    seeds = range(options.first_seed, options.first_seed + options.count)
    world_class = (
        LostWebhookWorld if options.lost_webhooks else Protocol3World if options.protocol_3 else World
    )
    totals = Counter()
    with Pool(options.jobs) as pool:
        for seed, violations, counts in pool.imap(partial(run_seed, world_class), seeds, chunksize=10):
            totals.update(counts, seeds=1, failures=bool(violations))
            if violations:
                print(f"seed {seed}: {violations[0]}", flush=True)
    print(", ".join(f"{count:,} {name}" for name, count in totals.items()))
    sys.exit(totals["failures"] > 0)


if __name__ == "__main__":
    main()
