"""What a benchmark run does, and the proportions of the dawn peak that it reproduces.

At the peak, half of the collars await a fence and report every 30 s, and the others report every 300 s. The
fleet's clock runs as much faster than real time as the requested webhook rate requires, so the mix of idle
reports, transfers, acknowledgements, edits and reads is the same at every rate and fleet size.
"""

from dataclasses import dataclass, field
from random import Random

from cuesta.simulator.world.layout import apportion_count

# The proportions of 60,000 collars, 140 ranches and 420 gateways, rounded as in the design target.
COLLARS_PER_RANCH = 1_000_000 / 2400
COLLARS_PER_GATEWAY = 1_000_000 / 7000
RANCH_SIZE_SIGMA = 0.7
HERD_SIZE = 110

COPY_COUNT = 3  # Webhooks per uplink, from a network server that does not deduplicate.
PENDING_FRACTION = 0.5
TRANSFER_INTERVAL_S = 30
IDLE_INTERVAL_S = 300
EDIT_PERIOD_S = 1800  # Farmers edit PENDING_FRACTION of the herds in this time.
READS_PER_EDIT = 10
WEBHOOKS_PER_COLLAR_SECOND = COPY_COUNT * (
    PENDING_FRACTION / TRANSFER_INTERVAL_S + (1 - PENDING_FRACTION) / IDLE_INTERVAL_S
)


@dataclass(frozen=True)
class RanchPlan:
    ranch_id: str
    first_dev_eui: int
    collar_count: int


@dataclass(frozen=True)
class Target:
    """The cluster under test."""

    urls: list[str]
    admin_token: str = field(repr=False)
    webhook_token: str = field(repr=False)


@dataclass(frozen=True)
class LoadPlan:
    rates: list[float]  # Uplink webhooks per second, in consecutive phases.
    phase_duration_s: int
    has_ranch_in_url: bool


def plan_ranches(collar_count: int, seed: int) -> list[RanchPlan]:
    """Draw log-normal ranch sizes, largest first. Ids contain `seed`, so runs can share a cluster."""
    stream = Random(seed)
    ranch_count = max(1, round(collar_count / COLLARS_PER_RANCH))
    weights = [stream.lognormvariate(0, RANCH_SIZE_SIGMA) for _ in range(ranch_count)]
    sizes = sorted(apportion_count(collar_count, weights), reverse=True)
    # The first byte marks a locally administered EUI, which no manufactured device has.
    return [
        RanchPlan(f"bench{seed}-{index}", int(f"02{seed:04X}{index:04X}000000", 16), size)
        for index, size in enumerate(sizes)
    ]
