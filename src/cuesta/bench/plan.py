"""What a benchmark run does, and the proportions of the dawn peak that it reproduces.

Collars and farmers act on the fleet's own clock, which runs as fast as the requested rate requires. The mix
of idle reports, transfers, acknowledgements, edits and reads is then the same at every rate and fleet size.
"""

from collections import Counter
from dataclasses import dataclass, field, replace
from enum import StrEnum
from random import Random

from cuesta.integrations.dialect import Dialect
from cuesta.simulator.world.layout import apportion_count

# The proportions of 60,000 collars, 140 ranches and 420 gateways, rounded as in the design target.
COLLARS_PER_RANCH = 1_000_000 / 2400
COLLARS_PER_GATEWAY = 1_000_000 / 7000
RANCH_SIZE_SIGMA = 0.7
HERD_SIZE = 110
RANCHES_PER_CELL = 3  # The neighbouring ranches that share a gateway.

RECEPTION_COUNT = 3  # The gateways that hear each uplink.
TRANSFER_INTERVAL_S = 30
IDLE_INTERVAL_S = 300
EDITS_PER_HERD_SECOND = 0.5 / 1800  # Farmers move half of the herds in half an hour.
READS_PER_EDIT = 10
RANCH_ACTIVITY_SIGMA = 1.5  # The busiest tenth of the ranches make about 60% of the edits and reads.
ESCAPES_PER_REPORT = 0.0005
RELEASE_INTERVAL_S = 1.0  # The real time between the emergency releases of one small ranch.
MAX_GROUP_WARM_UP_S = 7200
BACKLOG_DURATION_S = 600


class Mix(StrEnum):
    # The peak of the simulated `dawn` (journal/benchmark-load.md). Collars follow the backend's poll
    # hints.
    DAWN = "dawn"
    # Half of the fleet is in a transfer and reports every 30 s, so nine uplinks in ten can take a fragment.
    ENQUEUE_HEAVY = "enqueue-heavy"


@dataclass(frozen=True)
class Traffic:
    mix: Mix = Mix.DAWN
    dialect: Dialect = Dialect.TTS
    is_deduplicated: bool = True  # Otherwise each gateway's copy is a webhook.
    max_downlinks_per_minute: int = 6  # The limit applies to each gateway, and 0 means no limit.
    protocol_1_fraction: float = 0.0
    has_ranch_in_url: bool = True
    group_fraction: float = 0.0  # The share of the other collars that has protocol 3, and so groups.
    max_group_warm_up_s: int = MAX_GROUP_WARM_UP_S  # On the fleet's clock.
    network_count: int = 0  # The cells are spread over this many stored networks. 0 uses the default one.
    public_key: bytes | None = (
        None  # Without it, the backend must first send it to each collar of protocol 3.
    )

    @property
    def copy_count(self) -> int:
        return 1 if self.is_deduplicated else RECEPTION_COUNT

    @property
    def needs_broker(self) -> bool:
        return self.dialect == Dialect.CHIRPSTACK

    @property
    def pending_fraction(self) -> float:
        """Return the share of herds that await a fence at the start."""
        if self.mix == Mix.ENQUEUE_HEAVY:
            return 0.5
        return 0.2 if self.max_downlinks_per_minute and not self.group_fraction else 0.08


@dataclass(frozen=True)
class RanchPlan:
    ranch_id: str
    first_dev_eui: int
    collar_count: int
    cell_index: int
    console_count: int = 0


@dataclass(frozen=True)
class Target:
    """The cluster under test."""

    urls: list[str]
    webhook_urls: list[str]
    admin_token: str = field(repr=False)
    webhook_token: str = field(repr=False)


@dataclass(frozen=True)
class LoadPlan:
    rates: list[float]  # The uplink webhooks per second, in consecutive phases. 0 is a pause.
    phase_duration_s: int
    # The edits per real second in each phase. Without them, farmers edit on the fleet's clock.
    edit_rates: list[float] | None = None
    release_rate: int = 1
    # From then, the reports of `backlog_duration_s` on the fleet's clock are sent beside the live ones.
    backlog_at_s: int | None = None
    backlog_duration_s: int = BACKLOG_DURATION_S

    @property
    def duration_s(self) -> int:
        return len(self.rates) * self.phase_duration_s


def plan_ranches(
    collar_count: int, seed: int, ranches_per_cell: int = RANCHES_PER_CELL, large_ranch_size: int = 0
) -> list[RanchPlan]:
    """Draw log-normal ranch sizes, largest first. Ids contain `seed`, so runs can share a cluster.

    One further ranch has `large_ranch_size` of the collars, unless that is 0.
    """
    random_generator = Random(seed)
    drawn_count = collar_count - large_ranch_size
    ranch_count = max(1, round(drawn_count / COLLARS_PER_RANCH)) if drawn_count else 0
    weights = [random_generator.lognormvariate(0, RANCH_SIZE_SIGMA) for _ in range(ranch_count)]
    sizes = sorted(filter(None, [large_ranch_size, *apportion_count(drawn_count, weights)]), reverse=True)
    positions = random_generator.sample(range(len(sizes)), len(sizes))
    # The first byte marks a locally administered EUI, which no manufactured device has.
    return [
        RanchPlan(
            f"bench{seed}-{index}",
            int(f"02{seed:04X}{index:04X}000000", 16),
            size,
            positions[index] // ranches_per_cell,
        )
        for index, size in enumerate(sizes)
    ]


def assign_consoles(ranches: list[RanchPlan], console_count: int, seed: int) -> list[RanchPlan]:
    """Give each console to a ranch, drawn in proportion to its size."""
    weights = [ranch.collar_count for ranch in ranches]
    counts = Counter(Random(seed).choices(ranches, weights, k=console_count))
    return [replace(ranch, console_count=counts[ranch]) for ranch in ranches]


def format_ranch_prefix(generator_index: int) -> str:
    return f"gen{generator_index}-"


def split_ranches(ranches: list[RanchPlan], max_share_count: int) -> list[list[RanchPlan]]:
    """Divide whole cells into shares with about equal numbers of collars. An id then names its share."""
    cells: dict[int, list[RanchPlan]] = {}
    for ranch in ranches:
        cells.setdefault(ranch.cell_index, []).append(ranch)
    shares: list[list[RanchPlan]] = [[] for _ in range(min(max_share_count, len(cells)))]
    for cell in sorted(cells.values(), key=_count_collars, reverse=True):
        min(shares, key=_count_collars).extend(cell)
    return [
        [replace(ranch, ranch_id=format_ranch_prefix(index) + ranch.ranch_id) for ranch in share]
        for index, share in enumerate(shares)
    ]


def _count_collars(ranches: list[RanchPlan]) -> int:
    return sum(ranch.collar_count for ranch in ranches)
