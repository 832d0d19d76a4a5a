"""The fleet as a node has observed it, and the moves to predict."""

from msgspec import Struct

from cuesta.protocol.capabilities import Capabilities
from cuesta.protocol.fence import Fence, Point
from cuesta.reconciler.links.survey import CollarObservation, LinkCounts
from cuesta.reconciler.settings import DeliverySettings


class HerdMove(Struct, frozen=True):
    start_s: float | None  # If this is None, the forecast assumes a time.
    fence: Fence | None  # If this is None, the forecast draws a new paddock like the herd's present one.


class ObservedHerd(Struct, frozen=True):
    herd_id: str
    capabilities: list[Capabilities | None]  # There is one entry for each collar.
    observations: list[CollarObservation]  # These cover a sample of the herd's collars.
    center: Point | None
    held_fences: tuple[Fence, ...]  # The latest fence is first.
    move: HerdMove | None
    is_planned: bool = False


class ObservedRanch(Struct, frozen=True):
    ranch_id: str
    name: str
    herds: list[ObservedHerd]
    link_counts: LinkCounts
    settings: DeliverySettings | None = None  # The settings of its network. None stands for the default one.


class ObservedGateway(Struct, frozen=True):
    location: Point | None = None
    learned_downlink_limit: int | None = None


class ForecastInput(Struct, frozen=True):
    settings: DeliverySettings
    cells: list[list[ObservedRanch]]  # Each cell lists the ranches that share gateways.
    gateways: dict[str, ObservedGateway]
    spread_s: float
    deadline_s: float
