"""The parts of the API's answers that are compared with the model."""

from typing import Any, NamedTuple

from msgspec import Struct

Geometry = dict[str, Any] | None  # A GeoJSON Polygon, or None for "no fence".


class ListedMove(NamedTuple):
    time_s: float
    has_fence: bool
    paddock_name: str | None  # None for a transit fence.


class FenceChange(Struct, frozen=True):
    dev_euis: list[str]
    before: Geometry
    after: Geometry


class ChangeSet(Struct, frozen=True):
    fences: list[FenceChange]
    added_moves: list[ListedMove]
    dropped_moves: list[ListedMove]
    penned_dev_euis: list[str]


class HerdAnswer(Struct, frozen=True):
    readiness: str
    collar_count: int
    is_released: bool
    geometry: Geometry
    moves: list[ListedMove]


class RiskWarning(Struct, frozen=True, omit_defaults=True):
    code: str
    herd_id: str | None = None
    dev_euis: tuple[str, ...] = ()  # An empty tuple means all collars of the herd.
    move_times_s: tuple[float | None, ...] = ()  # None stands for the fence that is due.
    hazard_names: tuple[str, ...] = ()
