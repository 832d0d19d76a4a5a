"""The inputs of an assessment."""

import json
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

from cuesta.domain.holdings import Holdings
from cuesta.domain.suspensions import ForfeitedMove
from cuesta.domain.timelines import Move
from cuesta.geometry.boundaries import Boundary
from cuesta.geometry.geojson import parse_fence
from cuesta.geometry.hazards import HazardIndex
from cuesta.protocol.fence import NO_FENCE, Fence
from cuesta.risk.warnings import MoveReference


class MapFeature(NamedTuple):
    kind: str
    feature_id: str
    name: str
    geojson_text: str


@dataclass(frozen=True)
class Paddock:
    name: str
    geojson_text: str

    @cached_property
    def fence(self) -> Fence:
        return parse_fence(json.loads(self.geojson_text))


class RanchMap:
    """The hazards, the paddocks and the boundary of a ranch. It is immutable."""

    def __init__(self, features: Iterable[MapFeature] = ()) -> None:
        features = list(features)
        hazards = [feature for feature in features if feature.kind == "hazard"]
        self.hazards = HazardIndex(
            [hazard.name for hazard in hazards], [hazard.geojson_text for hazard in hazards]
        )
        self.paddocks = {
            feature.feature_id: Paddock(feature.name, feature.geojson_text)
            for feature in features
            if feature.kind == "paddock"
        }
        self.boundary = Boundary([feature.geojson_text for feature in features if feature.kind == "boundary"])
        self.geojson_length = sum(len(feature.geojson_text) for feature in features)


class MoveContent(NamedTuple):
    """What the edit of a move assigns."""

    fence: Fence = NO_FENCE
    requests_handover: bool = False
    paddock_name: str | None = None
    paddock_id: str | None = None


@dataclass(frozen=True)
class Circumstances:
    """What an assessment needs besides the plans and the map."""

    contents: Mapping[str, MoveContent]  # The key is the edit id.
    holdings: Holdings
    suspended_moves: Mapping[str, Sequence[Move]]  # The keys are those of the released herds.
    forfeited_moves: Sequence[ForfeitedMove]
    # These collars were never heard, on a ranch where other collars speak protocol 1.
    uncertain_dev_euis: frozenset[str]

    def refer_to_move(self, move: Move, now: float) -> MoveReference:
        activate_at = move.starts_at if move.starts_at > now else None
        return MoveReference(move.key, activate_at, self.contents[move.edit_id].paddock_name, move.edit_id)

    @cached_property
    def paddock_names(self) -> dict[Fence, str | None]:
        """The mapping is built on demand, because the first hash of a fence encodes it."""
        return {content.fence: content.paddock_name for content in self.contents.values()}
