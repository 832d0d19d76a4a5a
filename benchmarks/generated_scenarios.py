"""Generates dawn rushes that vary skew, sharing, loss, region and network server together.

    python -m benchmarks.generated_scenarios 1001     # prints the options of `cuesta simulate`

Only keys of release 0.1.0 are used, so that it runs the same scenarios. The scheduler was tuned on seeds
below 1000. Report on others.
"""

import shlex
import sys
from random import Random

COLLAR_COUNT = 3000


def generate_overrides(seed):
    """Return overrides of `dawn` by key. Run them with the same `seed`."""
    random_generator = Random(f"scenario-{seed}")
    region = random_generator.choice(["EU868", "EU868", "US915", "AU915"])
    dialect = random_generator.choice(["tts", "tts", "chirpstack"])
    overrides = {
        "max_duration_s": 86_400,
        "fleet.collar_count": COLLAR_COUNT,
        "fleet.ranch_count": random_generator.choice([3, 5, 7, 7, 10]),
        "fleet.gateway_count": random_generator.randint(16, 28),
        "fleet.ranch_size_sigma": round(random_generator.uniform(0.3, 1.2), 2),
        "fleet.gateway_allocation": random_generator.choice(["proportional"] * 4 + ["equal"]),
        "fleet.ranches_per_cell": random_generator.choice([1, 2, 3, 4, 5]),
        "fleet.area_per_gateway_km2": random_generator.randint(6, 18),
        "fleet.herd_size": random_generator.choice([50, 110, 110, 200]),
        "radio.region": region,
        "radio.rx2_spreading_factor": random_generator.choice([9, 9, 12]) if region == "EU868" else 12,
        "radio.max_downlinks_per_minute": random_generator.choice([0, 0, 4, 6, 6, 6, 10]),
        "radio.path_loss_exponent": round(random_generator.uniform(2.6, 3.0), 2),
        "radio.shadowing_sigma_db": random_generator.randint(3, 6),
        "radio.fading_sigma_db": random_generator.randint(3, 4),
        "radio.frame_loss_probability": round(random_generator.uniform(0.02, 0.2), 2),
        "radio.loss_burst_frames": random_generator.choice([1, 1, 2, 3, 4]),
        "network_server.dialect": dialect,
        "edits.0.herd_fraction": round(random_generator.uniform(0.3, 0.8), 2),
        "edits.0.spread_s": random_generator.choice([600, 1800, 1800, 3600]),
        "edits.0.corner_count": random_generator.choice([[32, 32], [8, 32], [4, 16]]),
    }
    if random_generator.random() < 0.5:
        overrides |= {
            "edits.1.start_s": overrides["edits.0.spread_s"],
            "edits.1.spread_s": 900,
            "edits.1.herd_fraction": 0.15,
            "edits.1.candidates": "previous",
            "edits.1.shape": random_generator.choice(["strip", "new"]),
        }
    return overrides


def print_options(generate):
    seed = int(sys.argv[1])
    options = [f"--set={key}={value}" for key, value in generate(seed).items()]
    print(shlex.join(["dawn", f"--seed={seed}", *options]))


if __name__ == "__main__":
    print_options(generate_overrides)
