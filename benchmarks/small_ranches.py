"""Runs `cuesta bench` with ranches of 10 collars, so that 70,000 collars have the ranches of three million.

python -m benchmarks.small_ranches --collars 70000 --networks 200
"""

import runpy
import sys

from cuesta.bench import plan

if __name__ == "__main__":
    plan.COLLARS_PER_RANCH = 10
    sys.argv.insert(1, "bench")
    runpy.run_module("cuesta", run_name="__main__")
