"""Generates the mornings that are hard for groups: each kind alone, and mixtures of them.

    python -m benchmarks.hard_scenarios 3001     # prints the options of `cuesta simulate`

The seed selects the first kind in turn. Seeds from 4000 on add one or two more. Tune on even seeds only, and
report on odd ones. A run in process omits the faults of the kind `release`.
"""

from random import Random

from benchmarks.generated_scenarios import print_options

FIRST_MIXED_SEED = 4000
BASE_OVERRIDES = {
    "max_duration_s": 86_400,
    "warmup_s": 7200,
    "fleet.collar_count": 3000,
    "fleet.ranch_count": 7,
    "fleet.gateway_count": 21,
    "collar.group_fraction": 1,
}


def draw_missing_gps(random_generator):
    return {
        "network_server.gateway_gps_fraction": random_generator.choice([0, 0.3, 0.7]),
        "network_server.derived_gps_time_fraction": random_generator.choice([0, 0, 0.5]),
        "network_server.backhaul_jitter_s": random_generator.choice([0.01, 0.05, 0.1]),
    }


def draw_crowded_gateways(random_generator):
    return {
        "fleet.ranch_count": 5,
        "fleet.gateway_count": random_generator.randint(5, 10),
        "fleet.area_per_gateway_km2": random_generator.randint(2, 6),
        "fleet.herd_size": random_generator.choice([200, 400]),
        "edits.0.herd_fraction": 1,
        "edits.0.spread_s": 900,
    }


def draw_regrouped_herds(random_generator):
    lead_s = random_generator.choice([60, 1800, 10_800])
    return {
        "warmup_s": 7200 + lead_s,
        "fleet.herd_size": random_generator.choice([20, 40, 110]),
        "fleet.split_herds": random_generator.choice(["true", "false"]),
        "fleet.regrouped_fraction": round(random_generator.uniform(0.1, 0.5), 2),
        "fleet.regrouping_lead_s": lead_s,
    }


def draw_collars_without_groups(random_generator):
    return {
        "collar.group_fraction": round(random_generator.uniform(0.8, 0.95), 2),
        "collar.invalid_clock_fraction": round(random_generator.uniform(0.02, 0.1), 2),
    }


def draw_unreliable_server(random_generator):
    outage_start_s = random_generator.randint(0, 900)
    return {
        "network_server.tx_failure_probability": round(random_generator.uniform(0.02, 0.15), 2),
        "network_server.queue_api_outage_s": [
            outage_start_s,
            outage_start_s + random_generator.randint(30, 180),
        ],
        "network_server.backhaul_delay_s": random_generator.choice([0.05, 0.15, 0.3]),
    }


def draw_busy_consumer(random_generator):
    return {
        "network_server.dialect": "tts",
        "network_server.downlink_task_s": random_generator.choice([0.1, 0.3, 0.5]),
    }


def draw_weak_links(random_generator):
    return {
        "radio.path_loss_1km_db": random_generator.randint(127, 133),
        "radio.frame_loss_probability": round(random_generator.uniform(0.1, 0.25), 2),
        "radio.loss_burst_frames": random_generator.randint(1, 4),
    }


def draw_uneven_ranches(random_generator):
    return {
        "fleet.ranch_size_sigma": round(random_generator.uniform(1.0, 1.5), 2),
        "fleet.gateway_allocation": "equal",
        "fleet.ranches_per_cell": random_generator.choice([1, 2, 4]),
    }


def draw_release(random_generator):
    start_s = random_generator.randint(300, 1200)
    return {
        "collar.group_fraction": 0.9,
        "edits.1.shape": "release",
        "edits.1.start_s": start_s,
        "edits.1.spread_s": 0,
        "edits.1.herd_fraction": 1,
        "faults": f'[{{at_s={start_s - 60}, duration_s=3600, action="kill", target="gateway", count=2}}]',
    }


KINDS = {
    "missing-gps": draw_missing_gps,
    "crowded-gateways": draw_crowded_gateways,
    "regrouped-herds": draw_regrouped_herds,
    "collars-without-groups": draw_collars_without_groups,
    "unreliable-server": draw_unreliable_server,
    "busy-consumer": draw_busy_consumer,
    "weak-links": draw_weak_links,
    "uneven-ranches": draw_uneven_ranches,
    "release": draw_release,
}


def list_kinds(seed):
    names = list(KINDS)
    first_name = names.pop(seed % len(names))
    random_generator = Random(f"kinds-{seed}")
    return [
        first_name,
        *random_generator.sample(names, random_generator.randint(1, 2) if seed >= FIRST_MIXED_SEED else 0),
    ]


def generate_hard_overrides(seed):
    """Return overrides of `dawn` by key. Run them with the same `seed`."""
    random_generator = Random(f"hard-{seed}")
    overrides = BASE_OVERRIDES | {
        "radio.region": random_generator.choice(["EU868", "EU868", "US915", "AU915"]),
        "network_server.dialect": random_generator.choice(["tts", "chirpstack"]),
    }
    for name in list_kinds(seed):
        overrides |= KINDS[name](random_generator)
    return overrides


if __name__ == "__main__":
    print_options(generate_hard_overrides)
