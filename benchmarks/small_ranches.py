"""Runs `cuesta bench` with ranches of 10 collars, so that 70,000 collars have the ranches of three million.

python -m benchmarks.small_ranches --collars 70000 --networks 200
"""

import sys

from cuesta.bench import plan
from cuesta.cli.main import main
from cuesta.cli.simulation import bench

if __name__ == "__main__":
    plan.COLLARS_PER_RANCH = 10
    bench.COLLARS_PER_GENERATOR = 7000  # A generator registers one ranch at a time.
    sys.argv.insert(1, "bench")
    main()
