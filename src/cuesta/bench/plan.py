"""What a benchmark run does, and the proportions of the dawn peak that it reproduces.

Collars and farmers act on the fleet's own clock, which runs as fast as the requested rate requires. The mix
of idle reports, transfers, acknowledgements, edits and reads is then the same at every rate and fleet size.
"""

from dataclasses import dataclass, field
from enum import StrEnum
from random import Random

from cuesta.integrations.dialect import Dialect
from cuesta.simulator.world.layout import apportion_count

# The proportions of 60,000 collars, 140 ranches and 420 gateways, rounded as in the design target.
COLLARS_PER_RANCH = 1_000_000 / 2400
COLLARS_PER_GATEWAY = 1_000_000 / 7000
RANCH_SIZE_SIGMA = 0.7
HERD_SIZE = 110

RECEPTION_COUNT = 3  # Gateways that hear each uplink.
TRANSFER_INTERVAL_S = 30
IDLE_INTERVAL_S = 300
EDITS_PER_HERD_SECOND = 0.5 / 1800  # Farmers move half of the herds in half an hour.
READS_PER_EDIT = 10


class Mix(StrEnum):
    # The peak of the simulated `dawn` (journal/benchmark-load.md). Collars follow the backend's poll hints.
    DAWN = "dawn"
    # Half of the fleet is in a transfer and reports every 30 s, so nine uplinks in ten can take a fragment.
    ENQUEUE_HEAVY = "enqueue-heavy"


@dataclass(frozen=True)
class Traffic:
    mix: Mix = Mix.DAWN
    dialect: Dialect = Dialect.TTS
    is_deduplicated: bool = True  # Otherwise each gateway's copy is a webhook.
    max_downlinks_per_minute: int = 6  # Per gateway; 0 means no limit.
    protocol_1_fraction: float = 0.5
    has_ranch_in_url: bool = True

    @property
    def copy_count(self) -> int:
        return 1 if self.is_deduplicated else RECEPTION_COUNT

    @property
    def pending_fraction(self) -> float:
        """The share of herds that await a fence at the start."""
        if self.mix == Mix.ENQUEUE_HEAVY:
            return 0.5
        return 0.2 if self.max_downlinks_per_minute else 0.08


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
    rates: list[float]  # Uplink webhooks per second, in consecutive phases. 0 is a pause.
    phase_duration_s: int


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
