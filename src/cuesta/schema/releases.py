"""Releases across ranches."""

from datetime import datetime
from typing import Literal, Self

from pydantic import Field, model_validator

from cuesta.schema.base import (
    EXAMPLE_POLYGON,
    Geometry,
    Name,
    RanchId,
    RequestModel,
    ResourceId,
    ResponseModel,
)
from cuesta.schema.collars import CollarContact, Position, ProbableCause
from cuesta.schema.warnings import AssessedResult

MAX_NAMED_COUNT = 20_000
DEFAULT_RELEASE_NAME = "Emergency"


class HerdName(RequestModel):
    ranch_id: RanchId
    herd_id: ResourceId


class ReleaseTarget(RequestModel):
    """A herd is selected if any of the three fields selects it."""

    geometry: Geometry | None = Field(
        default=None,
        description="A Polygon or MultiPolygon. It selects the herds whose fence or animals it touches.",
        examples=[EXAMPLE_POLYGON],
    )
    ranch_ids: list[RanchId] = Field(default=[], max_length=MAX_NAMED_COUNT, fail_fast=True)
    herds: list[HerdName] = Field(default=[], max_length=MAX_NAMED_COUNT, fail_fast=True)


class CooperativeReleaseRequest(ReleaseTarget):
    name: Name = Field(default=DEFAULT_RELEASE_NAME, description="Farmers see it, also as the hazard's name.")

    @model_validator(mode="after")
    def require_target(self) -> Self:
        if self.geometry is None and not (self.ranch_ids or self.herds):
            raise ValueError("one of geometry, ranch_ids and herds is required")
        return self


class HerdSummary(ResponseModel):
    ranch_id: str
    herd_id: str
    collar_count: int = Field(description="The herd's active collars.")
    position: Position | None = Field(
        description="That of one animal, or else the centre of the herd's fence."
    )


class ReleasedHerd(HerdSummary):
    reason: Literal["fence", "animals", "ranch", "named", "split"] = Field(description="Why it is selected.")
    state: Literal[
        "selected", "pending", "failed", "released", "fenced_again", "no_fence", "resumed", "deleted"
    ] = Field(description="Only a dry run has `selected`.")
    fenced_count: int | None = Field(
        description="The collars that may still hold their animals. Null in the dry run of a selection."
    )


class UnlocatedHerd(HerdSummary):
    is_in_area: bool = Field(description="Whether the area has come to touch it since.")


class FailedRanch(ResponseModel):
    ranch_id: str
    code: str
    message: str


class ReleaseSummary(ResponseModel):
    id: str
    name: str
    author: str
    created_at: datetime
    is_hazard: bool = Field(description="Whether the area is a hazard now.")
    ended_at: datetime | None
    ended_by: str | None
    undone_at: datetime | None
    undone_by: str | None


class CooperativeRelease(ReleaseSummary, AssessedResult):
    geometry: Geometry | None = Field(description="The whole area, as a MultiPolygon.")
    area_ha: float | None
    herds: list[ReleasedHerd] = Field(description="The dry run of an extension has only those that it adds.")
    unlocated_herds: list[UnlocatedHerd] = Field(
        description="Herds that are not released, and have reported no position for 30 minutes."
    )
    ranch_count: int
    collar_count: int
    fenced_count: int | None = Field(description="The sum over `herds`.")
    pending_ranch_ids: list[str] = Field(description="The request is saved, but not yet applied to these.")
    failed_ranches: list[FailedRanch]


class FencedCollar(CollarContact):
    ranch_id: str
    herd_id: str
    cause: Literal["ranch_pending", "ranch_failed", "fenced_again", "gateway_silent"] | ProbableCause
    gateway_id: str | None


class ImportedArea(ResponseModel):
    geometry: Geometry
    area_ha: float
    notes: list[str] = Field(description="What was repaired or left out.")
